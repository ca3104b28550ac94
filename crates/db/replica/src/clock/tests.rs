use super::*;
use tablestack_wire::cluster::Store;

const TODAY: Time = Time(1_800_000_000_000_000);
const YEAR: Duration = Duration::from_secs(365 * 86_400);
const START: Duration = Duration::ZERO;
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn map() -> ClusterMap {
    begun(3)
}

fn begun(stores: u32) -> ClusterMap {
    let stores = (1..=stores).map(NodeId).map(|node| Store::new(node, &node.to_string(), ""));
    ClusterMap { version: 2, ..ClusterMap::bootstrap(stores.collect(), 3, 1, 1) }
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

fn nine_stores() -> ClusterMap {
    begun(9)
}

fn hear_wall(clock: &mut Clock, map: &ClusterMap, from: NodeId, wall: Time, now: Duration) {
    let reading = Reading { stamp: Stamp::default(), wall: wall.after(now), has_kept_time: false };
    clock.on_reading(map, NODES[0], from, reading, now);
}

/// Four of nine are wrong, and they are the only ones that this replica thread hears unasked.
#[test]
fn a_minority_of_wrong_wall_clocks_moves_neither_the_time_nor_the_date() {
    for wrong in [TODAY.after(YEAR), TODAY.before(YEAR)] {
        let (map, mut clock) = (nine_stores(), Clock::default());
        clock.start(&map, NODES[0], wrong, START);
        clock.hear(Stamp { time: TODAY, ..Stamp::default() }, START);
        for now in (0..100).map(|beats| beats * BEAT) {
            (2..=4).for_each(|from| hear_wall(&mut clock, &map, NodeId(from), wrong, now));
            clock.regulate(&map, NODES[0], now);
            let stamp = clock.stamp(now);
            assert_eq!([stamp.time, stamp.date()], [TODAY.after(now); 2]);
            if now >= 5 * SECOND {
                let asked = clock.take_unheard(&map, NODES[0], now);
                asked.into_iter().for_each(|from| hear_wall(&mut clock, &map, from, TODAY, now));
            }
        }
        assert_eq!(clock.alert(&map, NODES[0], 10 * SECOND).unwrap().kind, "clock_skew");
    }
}

#[test]
fn a_replica_thread_asks_for_a_majority_only_while_a_wall_clock_differs() {
    let (map, mut clock) = (nine_stores(), Clock::default());
    clock.start(&map, NODES[0], TODAY, START);
    (2..=4).for_each(|from| hear_wall(&mut clock, &map, NodeId(from), TODAY, START));
    assert_eq!(clock.stamp(START).time, Time::default());
    assert_eq!(clock.take_unheard(&map, NODES[0], START), Vec::from_iter((5..=9).map(NodeId)));
    hear_wall(&mut clock, &map, NodeId(9), TODAY, START);
    assert_eq!(clock.stamp(START).time, TODAY);
    assert_eq!(clock.take_unheard(&map, NODES[0], 5 * SECOND), []);
}

#[test]
fn dead_stores_are_not_waited_for_and_have_no_say_when_they_return() {
    let (mut map, mut clock) = (nine_stores(), Clock::default());
    (5..=9).for_each(|node| map.stores.get_mut(&NodeId(node)).unwrap().health = Health::Dead);
    clock.start(&map, NODES[0], TODAY, START);
    (5..=8).for_each(|from| hear_wall(&mut clock, &map, NodeId(from), TODAY.after(YEAR), START));
    (2..=4).for_each(|from| hear_wall(&mut clock, &map, NodeId(from), TODAY, START));
    assert_eq!(clock.stamp(START).time, TODAY);
}

#[test]
fn two_wrong_wall_clocks_of_five_move_nothing_however_many_stores_are_dead() {
    for first_dead in [4, 3] {
        let (mut map, mut clock) = (begun(5), Clock::default());
        clock.start(&map, NODES[0], TODAY, START);
        (2..=5).for_each(|from| hear_wall(&mut clock, &map, NodeId(from), TODAY, START));
        clock.regulate(&map, NODES[0], START);
        (first_dead..=5).for_each(|node| map.stores.get_mut(&NodeId(node)).unwrap().health = Health::Dead);
        clock.on_wall_clock(&map, NODES[0], NODES[0], TODAY.after(YEAR), START);
        hear_wall(&mut clock, &map, NODES[1], TODAY.after(YEAR), START);
        assert_eq!(clock.stamp(START).time, TODAY);
    }
}

#[test]
fn a_sole_store_of_the_bootstrap_map_believes_its_wall_clock_only_once_its_cluster_has_begun() {
    let (bootstrap, mut clock) = (ClusterMap { version: 1, ..begun(1) }, Clock::default());
    clock.start(&bootstrap, NODES[0], TODAY, START);
    clock.review(&begun(3), NODES[0], START);
    assert_eq!(clock.stamp(START).time, Time::default());
    clock.review(&begun(1), NODES[0], START);
    assert_eq!(clock.stamp(START).time, TODAY);
}

#[test]
fn a_store_that_is_drained_and_switched_off_is_not_waited_for() {
    let (mut map, mut clock) = (begun(2), Clock::default());
    let other = map.stores.get_mut(&NODES[1]).unwrap();
    (other.state, other.health) = (StoreState::Draining, Health::Dead);
    clock.start(&map, NODES[0], TODAY, START);
    assert_eq!(clock.stamp(START).time, TODAY);
}

#[test]
fn one_wrong_wall_clock_changes_nothing_where_each_partition_has_one_replica() {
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
    clock.review(&map().after_unsafe_recovery(&NODES[1..], 0).unwrap(), NODES[0], START);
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
    let claim =
        |clock: &mut Clock, time| clock.require_reached(Stamp { time, ..Stamp::default() }, START).is_ok();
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

const BEAT: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

/// Three stores that hear each other at every beat.
struct Stores {
    clocks: [Clock; 3],
    /// The true time since the start.
    elapsed: Duration,
    /// What the first store's monotonic and wall clocks have gained on that.
    gained: Duration,
}

impl Stores {
    /// `lead` is how far the log is ahead of the true time.
    fn new(first_wall: Time, lead: Duration) -> Stores {
        let mut clocks = [start(NODES[0], first_wall), start(NODES[1], TODAY), start(NODES[2], TODAY)];
        clocks
            .iter_mut()
            .for_each(|it| it.hear(Stamp { time: TODAY.after(lead), ..Stamp::default() }, START));
        Stores { clocks, elapsed: START, gained: START }
    }

    /// Runs the first `up` stores, and returns the second store's lead over the true time.
    fn run(&mut self, up: usize, time: Duration, gain_each_beat: Duration) -> Duration {
        let (map, end) = (map(), self.elapsed + time);
        while self.elapsed < end {
            let before = self.clocks[1].stamp(self.elapsed).time;
            (self.elapsed, self.gained) = (self.elapsed + BEAT, self.gained + gain_each_beat);
            let now = [self.elapsed + self.gained, self.elapsed, self.elapsed];
            for from in 0..up {
                self.clocks[from].regulate(&map, NODES[from], now[from]);
                let reading = self.clocks[from].read(NODES[from], now[from]);
                (0..up).for_each(|to| {
                    self.clocks[to].on_reading(&map, NODES[to], NODES[from], reading, now[to])
                });
            }
            let time = self.clocks[1].stamp(self.elapsed).time;
            assert!(time >= before.after(BEAT * 7 / 8) && time >= TODAY.after(self.elapsed));
        }
        self.clocks[1].stamp(self.elapsed).time.since(TODAY.after(self.elapsed))
    }

    fn warnings(&self) -> [Option<String>; 2] {
        let warning = |at: usize, now| Some(self.clocks[at].alert(&map(), NODES[at], now)?.kind.to_string());
        [warning(0, self.elapsed + self.gained), warning(1, self.elapsed)]
    }
}

#[test]
fn one_clock_that_is_slewed_does_not_drag_the_cluster_along() {
    for (first_wall, at_most) in [(TODAY.before(50 * SECOND), 3 * BEAT), (TODAY, 7 * BEAT)] {
        let mut stores = Stores::new(first_wall, START);
        (0..600).for_each(|_| assert!(stores.run(3, SECOND, BEAT / 12) < at_most));
    }
}

#[test]
fn a_clock_that_is_ahead_is_warned_of_and_loses_its_lead() {
    let mut stores = Stores::new(TODAY, 5 * SECOND);
    stores.run(3, 10 * SECOND, START);
    assert_eq!(stores.warnings(), [(); 2].map(|()| Some("clock_ahead".into())));
    assert_eq!(stores.run(3, 33 * SECOND, START), TOLERATED);
    assert_eq!(stores.warnings(), [None, None]);
}

#[test]
fn one_wall_clock_that_is_behind_is_warned_of_and_slows_nothing() {
    for up in [2, 3] {
        let mut stores = Stores::new(TODAY.before(60 * SECOND), START);
        assert_eq!(stores.run(up, 20 * SECOND, START), START);
        assert_eq!(stores.warnings(), [Some("clock_skew".into()), None]);
    }
}

#[test]
fn the_date_is_right_whatever_the_lead_and_one_wall_clock() {
    for lead in [100 * SECOND, YEAR] {
        for first_wall in [TODAY, TODAY.before(YEAR), TODAY.after(lead)] {
            let mut stores = Stores::new(first_wall, lead);
            for _ in 0..300 {
                stores.run(3, 3 * SECOND, START);
                let dates = stores.clocks.each_ref().map(|it| it.stamp(stores.elapsed).date());
                let today = TODAY.after(stores.elapsed);
                assert!(dates == [dates[0]; 3] && (today..=today.after(BEAT)).contains(&dates[0]));
            }
            let has_lead = stores.clocks[1].stamp(stores.elapsed).lead_micros > 0;
            assert!(has_lead == (lead == YEAR) || first_wall > TODAY);
        }
    }
}

#[test]
fn late_readings_do_not_set_the_date_back() {
    for lead in [START, YEAR] {
        let mut stores = Stores::new(TODAY, lead);
        stores.run(3, SECOND, START);
        let mut last = TODAY.after(SECOND);
        for now in (2..30).map(|seconds| seconds * SECOND) {
            for from in [1, 2] {
                let late = stores.clocks[from].read(NODES[from], SECOND);
                stores.clocks[0].on_reading(&map(), NODES[0], NODES[from], late, now);
            }
            stores.clocks[0].regulate(&map(), NODES[0], now);
            // They do brake the clock, which keeps all order.
            let stamp = stores.clocks[0].stamp(now);
            assert_eq!(stamp.date(), if lead.is_zero() { stamp.time } else { TODAY.after(now) });
            assert!((last.after(SECOND * 7 / 8)..=TODAY.after(now)).contains(&stamp.date()));
            last = stamp.date();
        }
    }
}
