//! Counting the bytes of the teams that have a ceiling on them.
//!
//! No partition knows under which directory of the root its names lie, so no commit could keep a sum. The store that
//! leads the map partition asks the view `teams`, and marks in the map the directories that are full.

use crate::global::connect;
use std::time::{Duration, Instant};
use std::{io, thread};
use tablestack_client::Client;
use tablestack_net::Access;
use tablestack_protocol::steering::NoteBytes;
use tablestack_protocol::teams::Teams;
use tablestack_protocol::{Name, PartitionId};
use tablestack_sql::Sessions;
use tablestack_store::Instruments;

const LEAST_REST: Duration = Duration::from_millis(500);
/// The rest after a count is so many times as long as the count, so that large directories slow nobody down.
const REST_FACTOR: u32 = 10;
const PATIENCE: Duration = Duration::from_secs(10);

pub fn count_in_background(access: Access, sessions: Sessions, store: Instruments) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let keep_counting = move || {
        runtime.block_on(async {
            let (mut client, mut rest, mut took) = (None, LEAST_REST, Duration::ZERO);
            loop {
                tokio::time::sleep(std::mem::replace(&mut rest, LEAST_REST)).await;
                let Some(map) = store.map_if_leading().filter(|map| has_ceiling(&map.teams)) else {
                    continue;
                };
                let began = Instant::now();
                match count(&access, &sessions, &mut client, &map.teams).await {
                    Ok(()) => {
                        // One count may have been slow because of a failover.
                        let before = std::mem::replace(&mut took, began.elapsed());
                        rest = LEAST_REST.max(took.min(before) * REST_FACTOR);
                    }
                    Err(error) => tracing::debug!("cannot count the teams' bytes: {error:#}"),
                }
            }
        })
    };
    thread::Builder::new().name("team bytes".into()).spawn::<_, ()>(keep_counting).map(drop)
}

fn has_ceiling(teams: &Teams) -> bool {
    teams.directories.keys().any(|directory| teams.ceiling_of(directory).is_some())
}

async fn count(
    access: &Access,
    sessions: &Sessions,
    client: &mut Option<Client>,
    teams: &Teams,
) -> anyhow::Result<()> {
    // A team's name has no quote.
    let limited = teams.directories.iter().filter(|(name, _)| teams.ceiling_of(name).is_some());
    let query = |team| format!("select directory, bytes from teams where team = '{team}';");
    let queries = String::from_iter(limited.map(|(_, directory)| query(&directory.team)));
    let rows = sessions.open(access.credential()?).rows(&queries).await?;
    let news = |row: Vec<Option<String>>| {
        let [Some(path), Some(bytes)] = &row[..] else { return None };
        let (name, bytes) = (Name::new(path.strip_prefix('/')?), bytes.parse::<u64>().ok()?);
        (teams.directories.get(&name)?.is_full != (bytes >= teams.ceiling_of(&name)?))
            .then_some((name, bytes))
    };
    let news = Vec::from_iter(rows.into_iter().filter_map(news));
    if !news.is_empty() {
        let client = match client {
            Some(client) => client,
            None => client.insert(connect(access, PATIENCE).await?),
        };
        client.call(PartitionId::MAP, NoteBytes(news)).await?;
    }
    Ok(())
}
