//! A replica thread's clock, and which sources may move it.
//!
//! As in a hybrid logical clock (Kulkarni et al., 2014), messages carry the sender's time, and the receiver moves up to
//! it. Ours has no logical counter, and between messages it runs with the monotonic clock.
//!
//! The time and the epoch come from other stores and from the log. A client's stamp moves neither. It only says what a
//! call must come after, and a leader refuses the call until it has heard that time and epoch from a store. So a client
//! that lies harms only itself.
//!
//! Stores tell each other what their wall clocks say, and the clock moves up to the second highest. So one
//! machine whose clock is wrong changes nothing. A store that hears no other goes on from the end of its log, and so is
//! behind until it does. Only a cluster's sole store believes its own wall clock.
//!
//! The stores cannot know one thing: how long they were all down, if the cluster's clock was ahead of their
//! wall clocks. Work that ran meanwhile would seem too short. So when no store has kept the time, clients
//! may bring the clock to [`OUTAGE`] beyond the end of the log, and no further.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::planted::Bug;
use tablestack_wire::{NodeId, PartitionId, Refusal, Stamp, Time};

/// No client works on for longer than this without a store.
const OUTAGE: Duration = Duration::from_secs(15);
/// A wall clock that has not been heard for this long seconds no other. Its machine may be that other's by now.
const STALE_AFTER: Duration = Duration::from_secs(1);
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
    running: tablestack_wire::Clock,
    started_at: Duration,
    /// What each store's wall clock showed when `now` was zero here, this store's among them, and when that was heard.
    wall_origins: BTreeMap<NodeId, (Time, Duration)>,
    /// The latest time in what the disk held at the start.
    stopped_at: Time,
    /// Whether this clock, or one that it has heard, has run for longer than an [`OUTAGE`].
    has_kept_time: bool,
    asked_at: Option<Duration>,
    /// The last partition whose replicas were asked beside the map's.
    asked: PartitionId,
}

impl Clock {
    pub fn stamp(&self, now: Duration) -> Stamp {
        self.running.stamp(now)
    }

    /// Moves the clock up to a stamp that came from a store or from the log.
    pub fn hear(&mut self, stamp: Stamp, now: Duration) {
        self.running.hear(stamp, now);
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

    fn on_wall_clock(&mut self, map: &ClusterMap, here: NodeId, store: NodeId, wall: Time, now: Duration) {
        self.wall_origins.insert(store, (wall.before(now), now));
        if wall <= self.stamp(now).time {
            return;
        }
        let is_current =
            |other, heard_at| other == here || now < heard_at + STALE_AFTER && !map.is_removed(other);
        let others =
            self.wall_origins.iter().filter(|&(&other, &(_, at))| other != store && is_current(other, at));
        let seconded = others.map(|(_, (origin, _))| origin.after(now).min(wall)).max();
        let is_alone = map.members().nth(1).is_none();
        if let Some(time) = seconded.or(is_alone.then_some(wall)) {
            self.hear(Stamp { time, ..Stamp::default() }, now);
        }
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
            self.running.hear(Stamp { time: claimed.min(latest), ..Stamp::default() }, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::cluster::Store;

    const TODAY: Time = Time(1_800_000_000_000_000);
    const YEAR: Duration = Duration::from_secs(365 * 86_400);
    const START: Duration = Duration::ZERO;
    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn map() -> ClusterMap {
        ClusterMap::bootstrap(NODES.map(|node| Store::new(node, &node.to_string(), "")).into(), 3, 1, 1)
    }

    fn start(node: NodeId, wall: Time) -> Clock {
        let mut clock = Clock::default();
        clock.start(&map(), node, wall, START);
        clock
    }

    #[test]
    fn one_wrong_wall_clock_changes_nothing() {
        for wrong in [TODAY.after(YEAR), TODAY.before(YEAR)] {
            let mut clocks = [start(NODES[0], wrong), start(NODES[1], TODAY), start(NODES[2], TODAY)];
            for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
                let reading = clocks[from].read(NODES[from], START);
                clocks[to].on_reading(&map(), NODES[to], NODES[from], reading, START);
            }
            assert_eq!(clocks.map(|clock| clock.stamp(START).time), [TODAY; 3]);
        }
    }

    #[test]
    fn nor_does_it_where_each_partition_has_one_replica() {
        let map = ClusterMap { copies: 1, ..map() };
        let mut clock = Clock::default();
        clock.start(&map, NODES[0], TODAY.after(YEAR), START);
        assert_eq!(clock.stamp(START).time, Time::default());
        clock.on_reading(&map, NODES[0], NODES[1], start(NODES[1], TODAY).read(NODES[1], START), START);
        assert_eq!(clock.stamp(START).time, TODAY);
    }

    #[test]
    fn a_store_that_is_left_alone_believes_its_own() {
        let mut clock = start(NODES[0], TODAY);
        clock.review(&map(), NODES[0], START);
        assert_eq!(clock.stamp(START).time, Time::default());
        clock.review(&map().abandon(&NODES[1..], &[]).unwrap(), NODES[0], START);
        assert_eq!(clock.stamp(START).time, TODAY);
    }

    #[test]
    fn a_wall_clock_that_is_no_longer_heard_seconds_no_other() {
        for (later, expected) in [(STALE_AFTER, TODAY), (STALE_AFTER / 2, TODAY.after(YEAR))] {
            let mut clock = start(NODES[0], TODAY);
            for (node, at) in [(NODES[1], START), (NODES[2], later)] {
                clock.on_reading(&map(), NODES[0], node, start(node, TODAY.after(YEAR)).read(node, at), at);
            }
            assert_eq!(clock.stamp(later).time, expected.after(later));
        }
    }

    #[test]
    fn a_client_makes_up_for_an_outage_only_so_far_and_only_if_no_store_kept_the_time() {
        let claim = |clock: &mut Clock, time| {
            clock.require_reached(Stamp { time, ..Stamp::default() }, START).is_ok()
        };
        let restart = || {
            let mut clock = start(NODES[0], TODAY.before(YEAR));
            clock.hear(Stamp { time: TODAY, ..Stamp::default() }, START);
            clock.recall(TODAY);
            clock
        };
        let mut clock = restart();
        assert!(claim(&mut clock, TODAY.after(OUTAGE / 3)));
        assert!(!claim(&mut clock, TODAY.after(YEAR)) && !claim(&mut clock, TODAY.after(2 * OUTAGE)));
        assert_eq!(clock.stamp(START).time, TODAY.after(OUTAGE));

        let (mut clock, mut running) = (restart(), start(NODES[1], TODAY.before(YEAR)));
        running.hear(Stamp { time: TODAY, ..Stamp::default() }, OUTAGE);
        clock.on_reading(&map(), NODES[0], NODES[1], running.read(NODES[1], OUTAGE), START);
        assert!(!claim(&mut clock, TODAY.after(OUTAGE / 3)));
        assert_eq!(clock.stamp(START).time, TODAY);
    }
}
