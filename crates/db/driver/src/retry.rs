//! Getting one request to a partition's leader, through failovers and silence.
//!
//! A paused store looks just like a busy one. The client must leave a paused store quickly, but must not add to a
//! busy store's load. So an overdue request is not repeated. The client asks the partition's replicas who leads,
//! and moves when they name another. Only after a much longer silence, which grows each time, does it take the
//! request for lost and send it to the same store again. Time in which its [line](crate::line) moves is no silence.

use crate::backoff::{Backoff, jittered, transfer_time};
use crate::directory::Route;
use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::link::{Broken, DEAF, Link};
use crate::task::Owned;
use crate::{discovery, epoch};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Either};
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::cluster::GetEpoch;
use tablestack_wire::cost::Class;
use tablestack_wire::frames::{Ask, Wait};
use tablestack_wire::procedure::{Answer, Invocation};
use tablestack_wire::tickets::{Reaches, Shown};
use tablestack_wire::{NodeId, PartitionId, Refusal, Stamp, Time, codec, limits};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

/// A timer that is this late shows that the client was stopped, as by Ctrl-Z.
const STANDSTILL: Duration = Duration::from_secs(1);
/// A call may expire this long before its caller would give up, since the two go by different clocks.
const LAST_MOMENT: Duration = Duration::from_secs(1);
/// After this long without an answer, the client starts asking who leads.
const OVERDUE: Duration = Duration::from_millis(400);
/// A request that has been turned away for this long has the client ask for the map.
const MOVED: Duration = Duration::from_millis(50);
/// How often an overdue request looks at what has been learned.
const RECHECK: Duration = Duration::from_millis(100);
/// After this long a request is taken for lost. What heartbeats keep alive must outlast two such losses in a row.
const LOST: Duration = Duration::from_millis(1200);
/// Like [`LOST`], for calls that bring new work. Those queue behind all others, and are costly to repeat.
const LOST_GROWTH: Duration = Duration::from_secs(5);
/// A vital call of at most this size does not wait behind large frames.
const HEARTBEAT_BYTES: usize = 4 << 10;
/// A stamp that a leader has not reached after this long is given up. Stores hear from each other sooner.
const UNREACHED: Duration = Duration::from_millis(500);

/// All the tries of one request.
pub(crate) struct Errand<'a> {
    driver: &'a Driver,
    partition: PartitionId,
    /// Whether it brings new work, and so queues behind all other calls.
    is_growth: bool,
    /// Whether it is an [unsure save](epoch). A partition that is busy may be holding that back, so its caller is told.
    pub is_unsure: bool,
    /// Whether it holds [steady times](Driver::steady_time). It then waits for those, and its caller is told if they go back.
    pub is_dated: bool,
    is_vital: bool,
    /// Whether it changes nothing, so that it does not matter what became of an earlier try.
    is_lookup: bool,
    shown: Shown,
    /// When the first try began, or last made progress.
    started: Instant,
    /// Whether a try has been long on its way over a link that kept moving.
    has_crawled: bool,
    /// Whether a try has come with time to spare, and expired while it was parked. No link excuses it from then on.
    pub is_held_up: bool,
    /// What was full when the call last expired. Its next id may expire before it is refused again.
    lack_of_room: Option<Refusal>,
    backoff: Backoff,
    /// Whether some try may have been logged without our hearing its answer.
    in_doubt: bool,
    /// The time and epoch that a leader must have reached before it logs the call. The stamp does not advance
    /// between tries, so a store whose clock is behind does reach it.
    stamp: Stamp,
    /// When a leader first said that it had not reached `stamp`.
    ahead_since: Option<Instant>,
}

/// How one try ended.
enum Try {
    Answered(Answer),
    Broken(Broken),
    Silent,
}

impl<'a> Errand<'a> {
    pub fn new(driver: &'a Driver, partition: PartitionId) -> Errand<'a> {
        Errand {
            driver,
            partition,
            is_growth: false,
            is_unsure: false,
            is_dated: false,
            is_vital: false,
            is_lookup: false,
            shown: Shown::default(),
            started: Instant::now(),
            has_crawled: false,
            is_held_up: false,
            lack_of_room: None,
            backoff: Backoff::default(),
            in_doubt: false,
            stamp: Stamp::default(),
            ahead_since: None,
        }
    }

    pub fn of_class(self, class: Class) -> Errand<'a> {
        let [is_growth, is_vital, is_lookup] =
            [Class::Growth, Class::Vital, Class::Lookup].map(|it| it == class);
        Errand { is_growth, is_vital, is_lookup, ..self }
    }

    /// For a request that goes on with a wait which others have begun.
    pub fn with_time_left(self, left: Duration) -> Errand<'a> {
        let started = self.started.checked_sub(self.driver.timeout().saturating_sub(left));
        Errand { started: started.unwrap_or(self.started), ..self }
    }

    /// Has each try show the tickets for what the request reaches for.
    pub fn reaching(self, request: impl FnOnce(Reaches)) -> Errand<'a> {
        let shown = self.driver.directory().wallet.show(self.driver.acts_for.clone(), request);
        Errand { shown, ..self }
    }

    pub async fn run(&mut self, mut ask: Ask) -> Result<Bytes> {
        let partition = self.partition;
        limits::CALL.check(size(&ask))?;
        self.stamp = self.fresh_stamp();
        let (mut has_broken, mut pushed_back) = (false, self.lack_of_room.take());
        loop {
            let (node, mut route) = self.find_leader().await?;
            let mut link = self.driver.link(&route);
            if self.is_vital && size(&ask) <= HEARTBEAT_BYTES && link.line.is_crowded() {
                route.spare = true;
                link = self.driver.link(&route);
            }
            if link.heard_at().is_none() {
                hurry(&mut ask);
                discovery::consult_list(self.driver).await;
                if self.driver.directory().leader(partition) != Some(node) {
                    continue;
                }
            }
            // Until a store is trusted, it is asked only for its status.
            let check = (!link.is_trusted()).then(|| Ask::Status { known_map: self.driver.map().version });
            let sent = check.as_ref().unwrap_or(&ask);
            let is_call = matches!(sent, Ask::Call { .. });
            let turn = |named| self.driver.directory().turn_from(partition, node, named);
            let cause = match self.try_store(node, &route, &link, sent).await {
                Try::Answered(Ok(status)) if check.is_some() => {
                    codec::decode(&status).into_iter().for_each(|status| link.learn(status));
                    if link.is_trusted() {
                        continue;
                    }
                    turn(None);
                    match self.driver.directory().is_undone() {
                        true => {
                            "a backup was restored after this client had used the cluster; restart the client"
                                .into()
                        }
                        false => format!(
                            "{} has an old map, or is of another history than this client",
                            route.address
                        ),
                    }
                }
                Try::Answered(Ok(output)) => {
                    if self.backoff.has_paused() {
                        self.driver.directory().vacancies.end(partition);
                    }
                    return Ok(output);
                }
                Try::Answered(Err(refusal)) => {
                    if matches!(refusal, Refusal::Busy | Refusal::Full(_)) {
                        pushed_back = Some(refusal.clone());
                    }
                    match refusal {
                        // The last try has come after the call's deadline. The caller wants to know what kept the others out.
                        // A leap of the cluster's clock can end a call long before its caller's time is up.
                        Refusal::Expired if let Some(reason) = pushed_back.take() => {
                            (self.in_doubt, self.has_crawled) = (false, false);
                            self.lack_of_room = matches!(reason, Refusal::Full(_)).then(|| reason.clone());
                            match reason {
                                Refusal::Full(_) if self.time_left() < LAST_MOMENT => {
                                    return Err(reason.into());
                                }
                                _ => return self.pause(reason).await.and(Err(refusal.into())),
                            }
                        }
                        Refusal::NotLeader { leader } => turn(leader),
                        Refusal::LeaderChanged { leader } => {
                            turn(leader);
                            self.in_doubt |= is_call;
                        }
                        Refusal::Busy => {
                            if self.is_unsure {
                                return Err(refusal.into());
                            }
                        }
                        Refusal::OutOfStep | Refusal::Repairing | Refusal::Restoring => {}
                        Refusal::Unconfirmed => self.confirm(node, &link).await,
                        // The store is the leader, so this skips `hurry`, and a heartbeat may still wait.
                        Refusal::Ahead { time } => {
                            let claimed = self.stamp.time;
                            self.fall_back(time).await;
                            if self.is_dated && self.stamp.time < claimed {
                                return Err(refusal.into());
                            }
                            self.pause(refusal).await?;
                            continue;
                        }
                        Refusal::Full(_) if self.in_doubt || !self.out_of_time() => {}
                        Refusal::Barred(_) if self.is_lookup => return Err(refusal.into()),
                        Refusal::Forgotten | Refusal::TooLarge(_) | Refusal::Barred(_) if self.in_doubt => {
                            return Err(self.give_up(refusal.to_string()));
                        }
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
                self.driver.survey(partition);
            }
            self.pause(cause).await?;
            hurry(&mut ask);
        }
    }

    fn fresh_stamp(&self) -> Stamp {
        if self.is_dated { self.driver.clock().steady_stamp() } else { self.driver.stamp() }
    }

    /// Handles a leader whose clock shows `time`, and which has not reached the call's stamp. It usually catches up
    /// in a moment. If it does not, the stamp came from a store that died before it told others, or from before a
    /// restore.
    async fn fall_back(&mut self, time: Time) {
        let clock = self.driver.clock();
        if self.ahead_since.get_or_insert_with(Instant::now).elapsed() < UNREACHED {
            if time < self.stamp.time {
                clock.pause_for(time);
            }
            return;
        }
        if time < self.stamp.time {
            clock.set_back(time);
        } else {
            catch_up_with_epoch(self.driver).await;
        }
        self.stamp = self.fresh_stamp();
        self.ahead_since = None;
    }

    /// Tells a leader that may be a retired store to go ahead, unless a newer map names another.
    async fn confirm(&self, node: NodeId, link: &Link) {
        discovery::confirm_map(self.driver).await;
        if self.driver.directory().leader(self.partition) == Some(node) {
            // If this is lost, the next try is refused in the same way.
            let _ = timeout(OVERDUE, link.ask(Ask::Confirm { partition: self.partition })).await;
        }
    }

    async fn find_leader(&mut self) -> Result<(NodeId, Route)> {
        loop {
            if let Some(found) = self.driver.directory().route_to_leader(self.partition) {
                return Ok(found);
            }
            // The partition may be newer than our map, and every status brings the latest.
            self.driver.survey(PartitionId::MAP);
            self.pause("it is not in the cluster's map").await?;
        }
    }

    /// Waits a little before the next try, unless it is time to give up.
    pub async fn pause(&mut self, cause: impl ToString) -> Result<()> {
        if self.out_of_time() {
            return Err(self.give_up(cause.to_string()));
        }
        let (random, rest) = (self.driver.random(), self.driver.rest_from(self.partition));
        let due_at =
            Instant::now() + self.backoff.next(random).max(jittered(rest, random).min(self.time_left()));
        sleep_until(due_at).await;
        self.leave_out_standstill(due_at);
        Ok(())
    }

    /// Comes after a wait that was to end by `due_at`. Time in which the client itself stood still is no store's silence.
    fn leave_out_standstill(&mut self, due_at: Instant) {
        if due_at.elapsed() >= STANDSTILL {
            self.started = Instant::now().min(self.started + due_at.elapsed());
        }
    }

    /// Asks one store until it answers, or there is reason to turn elsewhere. The first copy of the request
    /// stays awaited beside the latest, so a store that is only slow is not made to start over.
    async fn try_store(&mut self, node: NodeId, route: &Route, link: &Arc<Link>, ask: &Ask) -> Try {
        let (mut sent_at, place) = (Instant::now(), link.line.end());
        let (held, mut lost) = patience(ask, self.is_growth);
        // After a first try the store may be a guess, whose silence is no sign that it holds the request.
        let overdue = if self.backoff.has_paused() { OVERDUE } else { held + OVERDUE };
        let (mut check_at, mut lost_at) = (sent_at + overdue, sent_at + held + lost);
        let mut first = pin!(link.ask_after(self.stamp, ask.clone(), self.shown.clone(), 0));
        let mut repeat = Either::Left(future::pending());
        loop {
            let answer = future::select(&mut first, &mut repeat).map(|either| either.factor_first().0);
            let answer = timeout_at(check_at, answer).await;
            self.leave_out_standstill(check_at);
            match answer {
                Ok(Ok(answer)) => return Try::Answered(answer),
                Ok(Err(broken)) => return Try::Broken(broken),
                Err(_) => {}
            }
            let now = Instant::now();
            // Progress is no excuse once the request has been taken for lost, or its own repeats would excuse it for ever.
            let moved_at = link.line.moved_at(place).filter(|_| matches!(repeat, Either::Left(_)));
            if let Some(moved_at) = moved_at.filter(|&at| at > sent_at) {
                (sent_at, lost_at) = (moved_at, lost_at + (moved_at - sent_at));
                self.has_crawled = true;
                // Likewise for tries that are refused.
                self.started = if self.backoff.has_paused() { self.started } else { moved_at };
            }
            let is_moving = moved_at.is_some_and(|at| now < at + DEAF);
            if self.out_of_time() && !is_moving
                || self.driver.directory().leader(self.partition) != Some(node)
            {
                return Try::Silent;
            }
            // A heartbeat cannot afford the wait for a second loss.
            let due_at = sent_at + held + transfer_time(size(ask));
            let is_deaf = link.heard_at().is_some_and(|at| at.max(due_at) + DEAF <= now);
            if is_deaf && self.driver.find_cut(node, route, due_at) {
                self.driver.retire(link);
                return Try::Silent;
            }
            if now >= lost_at {
                if now >= sent_at + held + DEAF && link.heard_at().is_none_or(|at| at + DEAF <= now) {
                    self.driver.retire(link);
                    return Try::Silent;
                }
                self.in_doubt |= matches!(ask, Ask::Call { .. });
                repeat =
                    Either::Right(Box::pin(link.ask_after(self.stamp, ask.clone(), self.shown.clone(), 0)));
                lost += lost.min(LOST_GROWTH);
                lost_at = now + held + lost;
            }
            // Probe for a dead connection. Other requests need no probe: they are soon repeated, which tests it too.
            if self.is_growth && now >= sent_at + OVERDUE + transfer_time(size(ask)) {
                link.probe(now - OVERDUE);
            }
            self.driver.survey(self.partition);
            check_at = now + RECHECK;
        }
    }

    /// The partition has said that no try so far has taken effect, or ever will. If a slow link is to blame, the call
    /// begins anew, and this returns true.
    pub fn note_expiry(&mut self) -> bool {
        self.in_doubt = false;
        self.has_crawled &= !self.is_held_up;
        if self.has_crawled {
            (self.started, self.backoff) = (Instant::now(), Backoff::default());
        }
        mem::take(&mut self.has_crawled)
    }

    /// Only a link that keeps moving lets a wait outlast its `patience`. What comes of that wait then has a timeout of its own.
    pub fn renew_if_outlasted(&mut self, began: Instant, patience: Duration) {
        if !self.is_held_up && began.elapsed() > patience.saturating_add(LAST_MOMENT) {
            self.started = Instant::now();
        }
    }

    pub fn time_left(&self) -> Duration {
        self.driver.timeout().saturating_sub(self.started.elapsed())
    }

    fn out_of_time(&self) -> bool {
        self.started.elapsed() >= self.driver.timeout()
            || self.driver.gives_up_early(self.partition, self.started)
    }

    fn give_up(&self, cause: String) -> Error {
        match self.in_doubt {
            true => Error::OutcomeUnknown { partition: self.partition, cause },
            false => Error::Unavailable { partition: self.partition, cause },
        }
    }
}

/// Has the driver learn of [every epoch](epoch) that has been opened, and says whether it has. The future is boxed because it makes a request and
/// is also awaited inside one, so its type would contain itself.
pub(crate) fn catch_up_with_epoch(driver: &Driver) -> BoxFuture<'_, bool> {
    Box::pin(driver.apart(|driver| async move {
        let watch = || Owned::spawn(await_map_partition(driver.sibling()));
        driver.epoch_questions().catch_up(ask_for_epoch(&driver), watch).await
    }))
}

async fn ask_for_epoch(driver: &Driver) -> Result<()> {
    let believed = driver.clock().epoch();
    let ask = Ask::Read { partition: PartitionId::MAP, read: Invocation::new(None, &GetEpoch), wait_ms: 0 };
    let current = codec::decode(&Errand::new(driver, PartitionId::MAP).run(ask).await?)?;
    driver.clock().correct_epoch(believed, current);
    Ok(())
}

async fn await_map_partition(driver: Driver) {
    while ask_for_epoch(&driver).await.is_err() {
        sleep(epoch::PATIENCE).await;
    }
}

fn size(ask: &Ask) -> usize {
    match ask {
        Ask::Call { invocation, blob, .. } => invocation.0.len() + blob.len(),
        _ => 0,
    }
}

/// How long the leader is asked to hold a request, and how much longer it takes to count as lost.
fn patience(ask: &Ask, is_growth: bool) -> (Duration, Duration) {
    match ask {
        Ask::Call { .. } => {
            let lost = if is_growth { LOST_GROWTH } else { LOST };
            (Duration::ZERO, lost + transfer_time(size(ask)))
        }
        Ask::Read { wait_ms, .. } => (Duration::from_millis((*wait_ms).into()), LOST),
        _ => (Duration::ZERO, LOST),
    }
}

/// Clears `can_wait`, which lets the leader hold a heartbeat until its next tick. After a retry or on a new
/// connection, the leader cannot push to the subscriber until this heartbeat is handled.
fn hurry(ask: &mut Ask) {
    if let Ask::Call { can_wait, .. } = ask {
        *can_wait = Wait::No;
    }
}
