//! Counting the bytes of the teams that have a ceiling on them.
//!
//! No partition knows under which directory of the root its names lie, so no commit could keep a sum. The store that
//! leads the map partition asks the view `teams`, and marks in the map the directories that are full.
//!
//! Each team is counted by itself, and those whose counts are slow have a lane of their own. So no team lifts another's ceiling.

use crate::global::connect;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, mem, thread};
use tablestack_client::Client;
use tablestack_net::Access;
use tablestack_protocol::steering::NoteBytes;
use tablestack_protocol::teams::Teams;
use tablestack_protocol::{Name, PartitionId};
use tablestack_sql::Sessions;
use tablestack_sql::client::{self as sql, Error};
use tablestack_store::Instruments;

const LEAST_REST: Duration = Duration::from_millis(500);
/// The rest after a slow count, or a round of quick ones, is so many times as long, so that large directories slow nobody down.
const REST_FACTOR: u32 = 10;
const PATIENCE: Duration = Duration::from_secs(10);
/// A team whose last two counts took longer than this is in the slow lane.
const SLOW: Duration = Duration::from_millis(250);
/// A directory that so many counts in a row could not cope with is taken for full.
const MOST_FAILURES: u32 = 3;
/// The SQLSTATEs of a query that has passed the limit on memory, or on time.
const TOO_LARGE: [&str; 2] = ["53200", "57014"];

struct Counter {
    access: Access,
    sessions: Sessions,
    store: Instruments,
    /// By directory.
    counts: RefCell<BTreeMap<Name, Count>>,
}

#[derive(Clone, Copy, Default)]
struct Count {
    /// Only a team in the slow lane has a rest of its own.
    rests_until: Option<Instant>,
    took: Duration,
    failures: u32,
}

pub fn count_in_background(access: Access, sessions: Sessions, store: Instruments) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let keep_counting = move || {
        let counter = Counter { access, sessions, store, counts: RefCell::default() };
        runtime.block_on(futures::future::join(counter.run_lane(false), counter.run_lane(true)));
    };
    thread::Builder::new().name("team bytes".into()).spawn(keep_counting).map(drop)
}

impl Counter {
    async fn run_lane(&self, is_slow: bool) {
        let (mut client, mut rest, mut took) = (None, LEAST_REST, Duration::ZERO);
        loop {
            tokio::time::sleep(mem::replace(&mut rest, LEAST_REST)).await;
            let Some(map) = self.store.map_if_leading() else { continue };
            let teams = &map.teams;
            self.counts.borrow_mut().retain(|directory, _| teams.ceiling_of(directory).is_some());
            let is_due = |directory: &&Name| {
                let until = self.count_of(directory).rests_until;
                teams.ceiling_of(directory).is_some()
                    && until.map_or(!is_slow, |it| is_slow && it <= Instant::now())
            };
            let (mut session, mut round) = (None, Duration::ZERO);
            for directory in Vec::from_iter(teams.directories.keys().filter(is_due)) {
                let began = Instant::now();
                match self.count(&mut session, &mut client, teams, directory).await {
                    Ok(()) if self.count_of(directory).rests_until.is_none() => round += began.elapsed(),
                    Ok(()) => {}
                    Err(error) => {
                        tracing::debug!(%directory, "cannot count a team's bytes: {error:#}");
                        break;
                    }
                }
            }
            let before = mem::replace(&mut took, round);
            rest = LEAST_REST.max(took.min(before) * REST_FACTOR);
        }
    }

    fn count_of(&self, directory: &Name) -> Count {
        self.counts.borrow().get(directory).copied().unwrap_or_default()
    }

    /// An error is the cluster's, and would befall the next team's count too.
    async fn count(
        &self,
        session: &mut Option<sql::Client>,
        client: &mut Option<Client>,
        teams: &Teams,
        directory: &Name,
    ) -> anyhow::Result<()> {
        let (row, credential) = (&teams.directories[directory], self.access.credential()?);
        let mut open = session.take().unwrap_or_else(|| self.sessions.open(credential));
        // To start a session takes a while, which says nothing about the team.
        open.rows("").await?;
        // A team's name has no quote.
        let query = format!("select bytes from teams where team = '{}' and directory is not null", row.team);
        let (began, mut count) = (Instant::now(), self.count_of(directory));
        let bytes = match open.rows(&query).await {
            Ok(rows) => {
                (*session, count.failures) = (Some(open), 0);
                rows.into_iter().flatten().flatten().next().and_then(|bytes| bytes.parse().ok())
            }
            Err(Error::Statement { state, message }) if TOO_LARGE.contains(&state.as_str()) => {
                tracing::warn!(%directory, "cannot count a team's bytes, and will take it for full: {message}");
                count.failures = count.failures.saturating_add(1);
                (count.failures >= MOST_FAILURES).then_some(u64::MAX)
            }
            Err(error) => return Err(error.into()),
        };
        // One count may have been slow because of a failover.
        let took = mem::replace(&mut count.took, began.elapsed()).min(count.took);
        count.rests_until = (took > SLOW || count.failures > 0).then(|| Instant::now() + took * REST_FACTOR);
        self.counts.borrow_mut().insert(directory.clone(), count);
        if let Some(bytes) = bytes
            .filter(|&bytes| row.is_full != teams.ceiling_of(directory).is_some_and(|most| bytes >= most))
        {
            let client = match client {
                Some(client) => client,
                None => client.insert(connect(&self.access, PATIENCE).await?),
            };
            client.call(PartitionId::MAP, NoteBytes(vec![(directory.clone(), bytes)])).await?;
        }
        Ok(())
    }
}
