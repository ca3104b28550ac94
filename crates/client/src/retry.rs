//! Getting one request to a partition's leader, through failovers and silence.
//!
//! A store that is paused looks just like one that is busy, and the first must be left quickly while
//! the second must not be sent more. So an overdue request is not repeated. The client asks the
//! partition's replicas who leads, and moves when they name another. Only after a much longer silence,
//! which grows each time, does it take the request for lost and send it to the same store again.

use crate::directory::Route;
use crate::link::{Broken, DEAF, Link};
use crate::{Client, Error, Result};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, Either};
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_protocol::limits::MAX_FRAME_BYTES;
use tablestack_protocol::procedures::{Answer, Class};
use tablestack_protocol::wire::Ask;
use tablestack_protocol::{NodeId, PartitionId, Refusal};
use tokio::time::{Instant, sleep, timeout_at};

/// After this long without an answer, the client starts asking who leads.
const OVERDUE: Duration = Duration::from_millis(400);
/// A request that has been turned away for this long has the client ask for the map.
const MOVED: Duration = Duration::from_millis(50);
/// How often an overdue request looks at what has been learned.
const RECHECK: Duration = Duration::from_millis(100);
/// After this long a request is taken for lost. A lease must outlast two such losses in a row.
const LOST: Duration = Duration::from_millis(1200);
/// Calls that bring new work queue behind all others, and are costly to repeat.
const LOST_GROWTH: Duration = Duration::from_secs(5);
/// The slowest rate, in bytes a second, at which a large request is still given time to arrive.
const SLOWEST_TRANSFER: f64 = 2e6;
/// Leaves room in a frame for what surrounds the call.
const MAX_CALL_BYTES: usize = MAX_FRAME_BYTES - 1024;

pub(crate) fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_TRANSFER)
}

/// Pauses that double from 2 ms to a quarter of a second, jittered so that clients don't move in step.
#[derive(Default)]
pub(crate) struct Backoff(u32);

impl Backoff {
    fn has_paused(&self) -> bool {
        self.0 > 0
    }

    pub fn next(&mut self, random: u64) -> Duration {
        let longest = 2_000 << self.0;
        self.0 = (self.0 + 1).min(7);
        Duration::from_micros(longest / 2 + random % (longest / 2))
    }
}

/// All the tries of one request.
pub(crate) struct Errand<'a> {
    client: &'a Client,
    partition: PartitionId,
    started: Instant,
    backoff: Backoff,
    /// Whether some try may have been logged without our hearing its answer.
    in_doubt: bool,
}

/// How one try ended.
enum Try {
    Answered(Answer),
    Broken(Broken),
    Silent,
}

impl<'a> Errand<'a> {
    pub fn new(client: &'a Client, partition: PartitionId) -> Errand<'a> {
        let backoff = Backoff::default();
        Errand { client, partition, started: Instant::now(), backoff, in_doubt: false }
    }

    pub async fn run(&mut self, mut ask: Ask) -> Result<Bytes> {
        let (partition, is_call) = (self.partition, matches!(ask, Ask::Call { .. }));
        if size(&ask) > MAX_CALL_BYTES {
            return Err(Error::TooLarge { what: "a call", size: size(&ask), limit: MAX_CALL_BYTES });
        }
        let mut has_broken = false;
        loop {
            let (node, route) = self.find_leader().await?;
            let link = self.client.link(&route);
            if link.heard_at().is_none() {
                hurry(&mut ask);
            }
            let turn = |named| self.client.directory().turn_from(partition, node, named);
            let cause = match self.try_store(node, &link, &ask).await {
                Try::Answered(Ok(output)) => return Ok(output),
                Try::Answered(Err(refusal)) => {
                    match refusal {
                        Refusal::NotLeader { leader } => turn(leader),
                        Refusal::LeaderChanged { leader } => {
                            turn(leader);
                            self.in_doubt |= is_call;
                        }
                        Refusal::Busy if route.bulk => self.client.throttle().refused(size(&ask)),
                        Refusal::Busy => {}
                        Refusal::Full(_) if self.in_doubt || !self.out_of_time() => {}
                        Refusal::Forgotten if self.in_doubt => return Err(self.give_up(refusal.to_string())),
                        _ => return Err(refusal.into()),
                    }
                    refusal.to_string()
                }
                Try::Broken(Broken { refusal: Some(refusal), .. }) => {
                    return Err(if self.in_doubt {
                        self.give_up(refusal.to_string())
                    } else {
                        refusal.into()
                    });
                }
                Try::Broken(broken) => {
                    // One broken connection says little of its store, and when thousands break at once,
                    // turning away would have each shake hands with every replica.
                    if mem::replace(&mut has_broken, true) || !broken.was_connected {
                        turn(None);
                    }
                    self.in_doubt |= is_call && broken.was_connected;
                    broken.cause
                }
                Try::Silent => {
                    self.in_doubt |= is_call;
                    format!("{} is silent", route.address)
                }
            };
            // The replicas may have moved, and every status brings the latest map.
            if self.started.elapsed() >= MOVED {
                self.client.survey(partition);
            }
            self.pause(cause).await?;
            hurry(&mut ask);
        }
    }

    async fn find_leader(&mut self) -> Result<(NodeId, Route)> {
        loop {
            if let Some(found) = self.client.directory().route_to_leader(self.partition) {
                return Ok(found);
            }
            // The partition may be newer than our map, and every status brings the latest.
            self.client.survey(PartitionId::MAP);
            self.pause("it is not in the cluster's map").await?;
        }
    }

    /// Waits a little before the next try, unless it is time to give up.
    pub async fn pause(&mut self, cause: impl ToString) -> Result<()> {
        if self.out_of_time() {
            return Err(self.give_up(cause.to_string()));
        }
        sleep(self.backoff.next(self.client.random())).await;
        Ok(())
    }

    /// Asks one store until it answers, or there is reason to turn elsewhere. The first copy of the request
    /// stays awaited beside the latest, so a store that is only slow is not made to start over.
    async fn try_store(&mut self, node: NodeId, link: &Arc<Link>, ask: &Ask) -> Try {
        let sent_at = Instant::now();
        let (held, mut lost) = patience(ask);
        // After a first try the store may be a guess, whose silence is no sign that it holds the request.
        let overdue = if self.backoff.has_paused() { OVERDUE } else { held + OVERDUE };
        let (mut check_at, mut lost_at) = (sent_at + overdue, sent_at + held + lost);
        let mut first = pin!(link.ask(ask.clone()));
        let mut repeat = Either::Left(future::pending());
        loop {
            let answer = future::select(&mut first, &mut repeat).map(|either| either.factor_first().0);
            match timeout_at(check_at, answer).await {
                Ok(Ok(answer)) => return Try::Answered(answer),
                Ok(Err(broken)) => return Try::Broken(broken),
                Err(_) => {}
            }
            let now = Instant::now();
            if self.out_of_time() || self.client.directory().leader(self.partition) != Some(node) {
                return Try::Silent;
            }
            if now >= lost_at {
                if now >= sent_at + held + DEAF && link.heard_at().is_none_or(|at| at + DEAF <= now) {
                    self.client.retire(link);
                    return Try::Silent;
                }
                self.in_doubt |= matches!(ask, Ask::Call { .. });
                repeat = Either::Right(Box::pin(link.ask(ask.clone())));
                lost += lost.min(LOST_GROWTH);
                lost_at = now + held + lost;
            }
            // Any other request is soon repeated, which shows as much.
            if matches!(ask, Ask::Call { class: Class::Growth, .. })
                && now >= sent_at + OVERDUE + transfer_time(size(ask))
            {
                link.probe(now - OVERDUE);
            }
            self.client.survey(self.partition);
            check_at = now + RECHECK;
        }
    }

    fn out_of_time(&self) -> bool {
        self.started.elapsed() >= self.client.timeout()
    }

    fn give_up(&self, cause: String) -> Error {
        match self.in_doubt {
            true => Error::OutcomeUnknown { partition: self.partition, cause },
            false => Error::Unavailable { partition: self.partition, cause },
        }
    }
}

fn size(ask: &Ask) -> usize {
    match ask {
        Ask::Call { invocation, attachment, .. } => invocation.bytes().len() + attachment.len(),
        _ => 0,
    }
}

/// How long the leader is asked to hold a request, and how much longer it takes to count as lost.
fn patience(ask: &Ask) -> (Duration, Duration) {
    match ask {
        Ask::Call { class, .. } => {
            let lost = if *class == Class::Growth { LOST_GROWTH } else { LOST };
            (Duration::ZERO, lost + transfer_time(size(ask)))
        }
        Ask::Read { wait_ms, .. } => (Duration::from_millis((*wait_ms).into()), LOST),
        Ask::Fetch { .. } | Ask::Status { .. } | Ask::Impose(_) => (Duration::ZERO, LOST),
    }
}

/// A heartbeat that is looking for its leader is no longer in no hurry: orders wait for it.
fn hurry(ask: &mut Ask) {
    if let Ask::Call { class: class @ Class::Heartbeat, .. } = ask {
        *class = Class::Vital;
    }
}
