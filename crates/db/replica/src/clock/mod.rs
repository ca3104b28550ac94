//! A replica thread's clock, and which sources may move it.
//!
//! As in a hybrid logical clock (Kulkarni et al., 2014), messages carry the sender's time, and the receiver moves up to
//! it. Ours has no logical counter, and between messages it runs with the monotonic clock.
//!
//! The time and the epoch come from other stores and from the log. A client's stamp moves neither. It only says what a
//! call must come after, and a leader refuses the call until it has heard that time and epoch from a store. So a client
//! that lies harms only itself.
//!
//! Stores tell each other what their wall clocks say, and the clock moves up to the time that a majority of them have
//! reached. So wrong clocks on a minority of the stores change nothing. A store that hears no majority goes on from the
//! end of its log, and so is behind until it does. If so many stores are dead that no majority is left, all the living
//! may set a clock that has only just started. An empty folder knows only the initial stores, which may be few of all by
//! now. So its store follows no wall clock until it has a later map.
//!
//! The clock never goes back, so it would keep whatever it gained from the fastest monotonic clock, and NTP speeds
//! those up to correct a wall clock. So each store [brakes](brake) its clock while that is ahead of the wall clocks.
//! Leases and timeouts count ticks of the monotonic clock, and snapshots count epochs, so braking changes neither.
//! Braking a large lead takes long, so files are dated by a [calendar], which can be set back.
//!
//! The stores cannot know one thing: how long they were all down, if the cluster's clock was ahead of their
//! wall clocks. Work that ran meanwhile would seem too short. So when no store has kept the time, clients
//! may bring the clock to [`OUTAGE`] beyond the end of the log, and no further.

mod bounds;
mod brake;
mod calendar;
#[cfg(test)]
mod tests;

use bounds::{FORGOTTEN_AFTER, LARGEST_BRAKED, LATENESS, TOLERATED, WARNED_OF};
use brake::Brake;
use calendar::{Calendar, Comparison};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::cluster::{Alert, ClusterMap, Health, StoreState};
use tablestack_wire::planted::Bug;
use tablestack_wire::{NodeId, PartitionId, Refusal, Stamp, Time};

/// No client works on for longer than this without a store.
const OUTAGE: Duration = Duration::from_secs(15);
/// A wall clock that has not been heard for this long cannot move the clock up. Its machine may be another store's by now.
const STALE_AFTER: Duration = Duration::from_secs(1);
/// A wall clock that is asked for this often does not become stale.
const BETWEEN_POLLS: Duration = STALE_AFTER.checked_div(3).unwrap();
/// A replica thread asks others for their clocks no more often than this.
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(10);

/// A replica thread's clock, as each of its messages tells it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    stamp: Stamp,
    pub wall: Time,
    has_kept_time: bool,
}

#[derive(Default)]
pub(crate) struct Clock {
    /// It is ahead of the time by all that the brake has taken off.
    running: tablestack_wire::Clock,
    brake: Brake,
    calendar: Calendar,
    started_at: Duration,
    /// What each store's wall clock showed when `now` was zero here, this store's among them, and when that was heard.
    wall_origins: BTreeMap<NodeId, (Time, Duration)>,
    /// The latest time in what the disk held at the start.
    stopped_at: Time,
    /// Whether this clock, or one that it has heard, has run for longer than an [`OUTAGE`].
    has_kept_time: bool,
    /// Whether it has ever come up to the wall clocks.
    is_set: bool,
    polled_at: Option<Duration>,
    asked_at: Option<Duration>,
    /// The last partition whose replicas were asked beside the map's.
    asked: PartitionId,
}

impl Clock {
    pub fn stamp(&self, now: Duration) -> Stamp {
        let stamp = self.running.stamp(now);
        let time = stamp.time.before(self.brake.lost(now));
        Stamp { time, lead_micros: self.calendar.lead(time, now).as_micros() as u64, ..stamp }
    }

    fn move_up(&mut self, stamp: Stamp, now: Duration) {
        self.running.hear(Stamp { time: stamp.time.after(self.brake.lost(now)), ..stamp }, now);
    }

    /// Moves the clock up to a stamp that came from a store or from the log.
    pub fn hear(&mut self, stamp: Stamp, now: Duration) {
        self.move_up(stamp, now);
        self.has_kept_time |= now >= self.started_at + OUTAGE;
    }

    /// Notes a time that was on the disk when the store started.
    pub fn recall(&mut self, time: Time) {
        self.stopped_at = self.stopped_at.max(time);
    }

    pub fn start(&mut self, map: &ClusterMap, here: NodeId, wall: Time, now: Duration) {
        self.started_at = now;
        self.on_wall_clock(map, here, here, wall, now);
    }

    /// The map has changed, and may have left this store alone.
    pub fn review(&mut self, map: &ClusterMap, here: NodeId, now: Duration) {
        if let Some(&(origin, _)) = self.wall_origins.get(&here) {
            self.on_wall_clock(map, here, here, origin.after(now), now);
        }
    }

    pub fn read(&self, here: NodeId, now: Duration) -> Reading {
        let (origin, _) = self.wall_origins.get(&here).copied().unwrap_or_default();
        Reading { stamp: self.stamp(now), wall: origin.after(now), has_kept_time: self.has_kept_time }
    }

    pub fn on_reading(
        &mut self,
        map: &ClusterMap,
        here: NodeId,
        from: NodeId,
        reading: Reading,
        now: Duration,
    ) {
        self.hear(reading.stamp, now);
        self.has_kept_time |= reading.has_kept_time;
        if from != here && !map.is_removed(from) {
            self.on_wall_clock(map, here, from, reading.wall, now);
        }
    }

    pub fn on_wall_clock(
        &mut self,
        map: &ClusterMap,
        here: NodeId,
        store: NodeId,
        wall: Time,
        now: Duration,
    ) {
        if self.wall_origins.insert(store, (wall.before(now), now)).is_none() {
            // The first entry after a start can come before the next beat.
            self.regulate(map, here, now);
        }
        if wall <= self.stamp(now).time {
            return;
        }
        let needed = if self.is_set { majority(map) } else { majority(map).min(living(map)) };
        let reached = self.origins(map, here, STALE_AFTER, now).into_iter().nth_back(needed - 1);
        if let Some(origin) = reached {
            self.hear(Stamp { time: origin.after(now), ..Stamp::default() }, now);
        }
    }

    /// Brakes the clock, or lets it run, and corrects the date. This is called at each beat.
    pub fn regulate(&mut self, map: &ClusterMap, here: NodeId, now: Duration) {
        let Reading { stamp: Stamp { time, .. }, wall: own_wall, .. } = self.read(here, now);
        let agreed = self.agreed_wall(map, here, now);
        self.is_set |= agreed.is_some_and(|wall| wall.since(time) <= LATENESS);
        let lead =
            agreed.map(|wall| time.since(wall)).filter(|&lead| lead <= LARGEST_BRAKED).unwrap_or_default();
        self.brake.set(lead.saturating_sub(TOLERATED), now);
        // Of wall clocks that are close together all stores take the highest, so that their dates agree.
        let walls = self.origins(map, here, FORGOTTEN_AFTER, now).into_iter().map(|origin| origin.after(now));
        if let Some(wall) = agreed.and_then(|agreed| walls.filter(|&it| it <= agreed.after(LATENESS)).max()) {
            self.calendar.review(Comparison { time, wall, own_wall }, now);
        }
    }

    /// The origins of the wall clocks that count and have been heard `within` this long, in ascending order.
    fn origins(&self, map: &ClusterMap, here: NodeId, within: Duration, now: Duration) -> Vec<Time> {
        if map.history().is_none() && self.stopped_at == Time::default() {
            return Vec::new();
        }
        let is_known = |node, heard_at| (node == here || now < heard_at + within) && counts(map, node);
        let known = self.wall_origins.iter().filter(|&(&node, &(_, at))| is_known(node, at));
        let mut origins: Vec<_> = known.map(|(_, &(origin, _))| origin).collect();
        origins.sort_unstable();
        origins
    }

    /// The earliest time that a majority of the wall clocks have not passed. A minority cannot make it too early.
    fn agreed_wall(&self, map: &ClusterMap, here: NodeId, now: Duration) -> Option<Time> {
        let &(own, _) = self.wall_origins.get(&here)?;
        let &agreed =
            self.origins(map, here, FORGOTTEN_AFTER, now).get(majority(map).min(living(map)) - 1)?;
        Some(own.clamp(agreed, agreed.after(LATENESS)).after(now))
    }

    /// The stores to ask for their wall clocks. A replica thread hears only the stores of its own partitions, and those
    /// may be a minority. So while any wall clock differs from the clock, it asks those that it has not heard lately.
    pub fn take_unheard(&mut self, map: &ClusterMap, here: NodeId, now: Duration) -> Vec<NodeId> {
        let time = self.stamp(now).time;
        let differs =
            |origin: Time| time.since(origin.after(now)).max(origin.after(now).since(time)) > TOLERATED;
        if self.polled_at.is_some_and(|at| now < at + BETWEEN_POLLS)
            || !self.origins(map, here, STALE_AFTER, now).into_iter().any(differs)
        {
            return Vec::new();
        }
        self.polled_at = Some(now);
        let is_unheard = |node| self.wall_origins.get(&node).is_none_or(|&(_, at)| now >= at + BETWEEN_POLLS);
        map.members()
            .map(|(node, _)| node)
            .filter(|&node| node != here && counts(map, node) && is_unheard(node))
            .collect()
    }

    /// Warns if the clock differs from this store's wall clock, and says which of the two is wrong.
    pub fn alert(&self, map: &ClusterMap, here: NodeId, now: Duration) -> Option<Alert> {
        let Reading { stamp: Stamp { time, .. }, wall, .. } = self.read(here, now);
        if time.since(wall).max(wall.since(time)) <= WARNED_OF {
            return None;
        }
        let (kind, subject, detail) = match time.since(self.agreed_wall(map, here, now)?) {
            lead if lead > LARGEST_BRAKED => (
                "clock_ahead",
                "the cluster's clock".into(),
                "it is over a day ahead of the stores' wall clocks, and stays so. If those are right, tasks and \
                 events are dated in the future",
            ),
            lead if lead > WARNED_OF => (
                "clock_ahead",
                "the cluster's clock".into(),
                "it is over a second ahead of the stores' wall clocks, so tasks and events are dated in the \
                 future. It runs an eighth slow until they have caught up; `select now()` shows it",
            ),
            _ => (
                "clock_skew",
                map.stores.get(&here)?.name.clone(),
                "its wall clock differs from the cluster's by over a second; check NTP on the stores' machines",
            ),
        };
        Some(Alert { kind: kind.into(), subject, detail: detail.into() })
    }

    /// Refuses a call that must come after something of which this replica thread has not heard.
    pub fn require_reached(&mut self, claimed: Stamp, now: Duration) -> Result<(), Refusal> {
        if Bug::BelieveClients.is_planted() {
            self.hear(claimed, now);
        }
        self.make_up_for_outage(claimed.time, now);
        let own = self.stamp(now);
        if claimed.time <= own.time && claimed.epoch <= own.epoch {
            return Ok(());
        }
        Err(Refusal::Ahead { time: own.time })
    }

    /// The partitions whose replicas are to be asked for their clocks, unless some have just been asked. The map
    /// partition's replicas open epochs. In case those are down, the other partitions take turns beside it.
    pub fn take_turn_to_ask(&mut self, map: &ClusterMap, now: Duration) -> Option<[PartitionId; 2]> {
        if self.asked_at.is_some_and(|at| now.saturating_sub(at) < BETWEEN_QUESTIONS) {
            return None;
        }
        let next = map.partitions.keys().copied().find(|&partition| partition > self.asked);
        self.asked = next.unwrap_or(PartitionId::MAP);
        self.asked_at = Some(now);
        Some([PartitionId::MAP, self.asked])
    }

    fn make_up_for_outage(&mut self, claimed: Time, now: Duration) {
        if !self.has_kept_time {
            let latest = self.stopped_at.after(OUTAGE);
            self.move_up(Stamp { time: claimed.min(latest), ..Stamp::default() }, now);
        }
    }
}

/// Whether a store's wall clock has a say.
fn counts(map: &ClusterMap, node: NodeId) -> bool {
    !map.is_removed(node) && map.stores.get(&node).is_none_or(|store| store.health != Health::Dead)
}

/// How many wall clocks are a majority of the stores, dead or not. One that was drained and switched off is left out.
fn majority(map: &ClusterMap) -> usize {
    let is_gone = |state, health| state == StoreState::Draining && health != Health::Up;
    map.members().filter(|(_, store)| !is_gone(store.state, store.health)).count() / 2 + 1
}

/// How many wall clocks have a say. Only a cluster's sole store believes its own.
fn living(map: &ClusterMap) -> usize {
    map.members().filter(|&(node, _)| counts(map, node)).count().max(2)
}
