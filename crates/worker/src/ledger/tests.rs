//! Scenario tests of one worker with sixteen slots, in which the test plays the partitions.

use super::crowding::{REVIEW, TURN_PATIENCE, WIDENING};
use super::flight::BRIEF_STAY;
use super::linger::LINGER;
use super::slowness::{FIRST_REST, YOUNG};
use super::*;
use session::{DEAFNESS, HOLD};
use std::cell::Cell;
use std::iter;
use std::ops::Range;
use std::rc::Rc;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::exchange::{Assignment, Exchange, Outcome};
use tablestack_protocol::frames::Wait;
use tablestack_protocol::limits::GATHER;
use tablestack_protocol::limits::{HEARTBEAT, RESERVE_PATIENCE, SELF_FENCE};
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Format, JobId, LeaseId};

const SLOTS: u64 = 16;
const FIRST: PartitionId = PartitionId(1);
const SECOND: PartitionId = PartitionId(2);

struct Scenario {
    ledger: Ledger<Rc<Tasks>>,
    now: Instant,
    /// Each running task holds a clone.
    task: Rc<Tasks>,
    started: Vec<LeaseId>,
}

#[derive(Default)]
struct Tasks {
    can_be_held: Cell<bool>,
    held: Cell<usize>,
    have_processes: Cell<bool>,
    await_turns: bool,
    waited_until: Cell<Option<Instant>>,
}

impl Task for Rc<Tasks> {
    fn can_be_held(&self) -> bool {
        self.can_be_held.get()
    }

    fn awaits_turn(&self) -> bool {
        self.await_turns
    }

    fn waited_until(&self, now: Instant) -> Option<Instant> {
        self.waited_until.get().map(|until| until.min(now))
    }

    fn hold(&mut self) {
        self.held.update(|held| held + 1);
    }

    fn resume(&mut self) {
        self.held.update(|held| held - 1);
    }

    fn stop(&mut self, ending: Piece) -> Option<Piece> {
        (!self.have_processes.get()).then_some(ending)
    }
}

impl Scenario {
    fn new() -> Scenario {
        let identity =
            Identity { node: "node".into(), index: 17, slots: SLOTS as u32, equipment: Default::default() };
        let ledger = Ledger::new(identity, vec![FIRST, SECOND], 1);
        Scenario { ledger, now: Instant::now(), task: Rc::default(), started: Vec::new() }
    }

    /// The first session is open, and runs the leases with these ids.
    fn running(lease_ids: Range<LeaseId>) -> (Scenario, SessionId) {
        let mut scenario = Scenario::new();
        let session = scenario.exchange().session;
        scenario.on_assignments(assignments(session, lease_ids));
        (scenario, session)
    }

    /// It has two tasks, which have just been held.
    fn on_hold() -> (Scenario, SessionId) {
        let (mut scenario, session) = Scenario::running(0..2);
        scenario.task.can_be_held.set(true);
        scenario.pass(SELF_FENCE);
        assert_eq!((scenario.tasks_alive(), scenario.task.held.get()), (2, 2));
        (scenario, session)
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        self.ledger.advance(self.now);
    }

    fn send(&mut self) -> Option<Dispatch> {
        self.ledger.dispatch(self.now, || Time(1))
    }

    /// Sends the exchange that is due, and has it answered.
    fn exchange(&mut self) -> Exchange {
        let exchange = self.send().expect("an exchange is due").exchange;
        self.ledger.answered(exchange.session, exchange.renewals + 1, self.now);
        exchange
    }

    fn on_assignments(&mut self, assignments: Assignments) {
        self.ledger.on_assignments(assignments, self.now);
        self.start_waiting();
    }

    fn start_waiting(&mut self) {
        self.ledger.start_waiting(self.now, |_, _, assignment, _| {
            self.started.push(assignment.lease_id);
            self.task.clone()
        });
    }

    fn finish(&mut self, session: SessionId, lease_id: LeaseId) {
        self.ledger.report(session, Piece::ending(lease_id, 0, Outcome::Done { result: [0; 32] }), self.now);
        self.start_waiting();
    }

    fn tasks_alive(&self) -> usize {
        Rc::strong_count(&self.task) - 1
    }
}

fn assignments(session: SessionId, lease_ids: Range<LeaseId>) -> Assignments {
    let assignment = |lease_id| Assignment {
        lease_id,
        job: JobId(1),
        task: lease_id as u32,
        id: "task".into(),
        attempt: 1,
        slots: 1,
        priority: 0,
        poison: false,
        probation: None,
        work: Default::default(),
        receivers: Default::default(),
        inputs: Vec::new(),
        mail: Encoded::new(&Vec::new()),
        more_sections: 0,
        messages: 0,
        particulars: Default::default(),
        values: None,
        reuses: false,
        given: Box::default(),
        lineage: None,
        rights: None,
        realm: None,
        undone: None,
        runs_once: false,
        is_capped: false,
        needs: Default::default(),
    };
    let (from, upto, assignments) = (lease_ids.start, lease_ids.end, lease_ids.map(assignment).collect());
    Assignments {
        session,
        from,
        upto,
        assignments,
        released: 0,
        drained: false,
        move_to: None,
        cancelled: Vec::new(),
        withdrawn: Vec::new(),
        dismissed: false,
        has_separate_holders: false,
        released_amounts: Default::default(),
        format: Default::default(),
    }
}

fn sent_on(session: SessionId, upto: LeaseId, released: u64) -> Assignments {
    Assignments {
        released,
        drained: released == SLOTS,
        move_to: Some(SECOND),
        ..assignments(session, upto..upto)
    }
}

/// Each report's lease id, and whether it was abandoned.
fn reports(exchange: &Exchange) -> Vec<(LeaseId, bool)> {
    exchange
        .reports
        .iter()
        .map(|report| (report.lease_id, matches!(report.outcome, Some(Outcome::Abandoned))))
        .collect()
}

#[test]
fn a_new_worker_lends_all_its_slots_and_then_only_beats() {
    let mut scenario = Scenario::new();
    let first = scenario.exchange();
    assert_eq!(first.lent, SLOTS);
    assert!(first.opening.unwrap().worker.name.starts_with("node/17."));
    assert!(scenario.send().is_none());
    assert_eq!(scenario.ledger.wake_at(), Some(scenario.now + HEARTBEAT));

    scenario.pass(HEARTBEAT);
    let beat = scenario.send().unwrap();
    assert_eq!((beat.can_wait, beat.exchange.lent), (Wait::ForTick, SLOTS));
    assert!(beat.exchange.opening.is_none());
}

#[test]
fn a_lone_report_goes_at_once_and_overtakes_a_heartbeat_but_not_another_report() {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.pass(HEARTBEAT);
    assert_eq!(scenario.send().unwrap().can_wait, Wait::ForTick);
    scenario.finish(session, 0);
    assert_ne!(scenario.send().unwrap().can_wait, Wait::ForTick);

    scenario.finish(session, 1);
    assert!(scenario.send().is_none());
    scenario.ledger.answered(session, 1, scenario.now);
    let next = scenario.exchange();
    assert_eq!((reports(&next), next.lent), (vec![(1, false)], SLOTS), "freed slots stay lent");
}

#[test]
fn a_report_that_no_store_takes_fails_its_task_and_the_session_goes_on() {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.finish(session, 0);
    scenario.send().unwrap();
    scenario.ledger.too_large(session, "too large".into());
    let next = scenario.exchange();
    assert_eq!(reports(&next), [(0, false)]);
    assert!(matches!(&next.reports[0].outcome, Some(Outcome::Failed { error, .. }) if error == "too large"));
    assert_eq!(scenario.ledger.running(), 1);
}

#[test]
fn a_crowded_worker_gathers_its_reports() {
    let (mut scenario, session) = Scenario::running(0..SLOTS);
    scenario.finish(session, 0);
    scenario.pass(LINGER / 2);
    scenario.finish(session, 1);
    assert!(scenario.send().is_none());
    scenario.pass(LINGER / 2);
    assert_eq!(reports(&scenario.exchange()), [(0, false), (1, false)]);
}

#[test]
fn only_the_reports_of_long_tasks_gather_and_they_leave_just_before_the_leaders_log() {
    let (mut scenario, session) = Scenario::running(0..SLOTS);
    scenario.finish(session, 0);
    scenario.pass(LINGER);
    assert_eq!(scenario.send().unwrap().can_wait, Wait::No);

    let (mut scenario, session) = Scenario::running(0..SLOTS);
    scenario.pass(8 * GATHER);
    scenario.finish(session, 0);
    scenario.pass(GATHER + GATHER / 2);
    assert!(scenario.send().is_none());
    scenario.pass(GATHER / 4);
    assert_eq!(scenario.send().unwrap().can_wait, Wait::ToGather);
}

#[test]
fn a_worker_with_long_tasks_says_at_once_that_it_leaves_but_that_may_gather() {
    let (mut scenario, session) = Scenario::running(0..SLOTS);
    scenario.pass(8 * GATHER);
    scenario.finish(session, 0);
    scenario.ledger.leave();
    let dispatch = scenario.send().unwrap();
    assert_eq!((dispatch.exchange.leaving, dispatch.can_wait), (true, Wait::ToGather));
}

#[test]
fn a_report_lets_at_most_two_departures_pass_and_none_if_a_brief_task_has_ended() {
    let cases =
        [(false, false, 2 * GATHER + GATHER / 2), (true, false, LINGER / 2), (true, true, GATHER / 2)];
    for (has_brief_task, long_one_ends_last, wait) in cases {
        let (mut scenario, session) = Scenario::running(0..SLOTS - 1);
        scenario.pass(24 * GATHER);
        (0..4).for_each(|lease_id| scenario.finish(session, lease_id));
        if has_brief_task {
            scenario.on_assignments(assignments(session, SLOTS - 1..SLOTS));
            scenario.finish(session, SLOTS - 1);
        }
        if long_one_ends_last {
            scenario.finish(session, 4);
        }
        scenario.pass(wait);
        assert!(scenario.send().is_none());
        scenario.pass(GATHER / 4);
        assert!(scenario.send().is_some());
    }
}

#[test]
fn the_end_of_a_task_can_wait_for_its_report_unless_its_slot_is_wanted_or_there_is_no_crowd() {
    for (tasks, wait) in [(SLOTS, LINGER), (SLOTS + 1, Duration::ZERO), (1, Duration::ZERO)] {
        let (scenario, _) = Scenario::running(0..tasks);
        assert_eq!(scenario.ledger.must_hear_by(scenario.now), scenario.now + wait);
    }
}

#[test]
fn assignments_that_are_lost_repeated_or_late_start_each_task_once() {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.finish(session, 0);
    scenario.exchange();
    scenario.on_assignments(assignments(session, 0..2));
    scenario.on_assignments(assignments(session, 4..5));
    assert_eq!(scenario.exchange().resend_from, Some(2));
    scenario.on_assignments(assignments(session, 2..5));
    scenario.on_assignments(assignments(session, 2..4));
    assert_eq!(scenario.started, [0, 1, 2, 3, 4]);
    scenario.pass(HEARTBEAT);
    assert_eq!(scenario.exchange().resend_from, None);
}

#[test]
fn a_session_whose_assignments_never_come_is_fenced_though_its_heartbeats_are_answered() {
    let (mut scenario, session) = Scenario::running(0..1);
    let ask_in_vain = |scenario: &mut Scenario, from| {
        let until = scenario.now + DEAFNESS - HEARTBEAT;
        while scenario.now < until {
            scenario.on_assignments(assignments(session, 3..3));
            assert_eq!(scenario.exchange().resend_from, Some(from));
            scenario.pass(HEARTBEAT);
        }
    };
    ask_in_vain(&mut scenario, 1);
    // Any that does come earns it more time.
    scenario.on_assignments(assignments(session, 1..2));
    ask_in_vain(&mut scenario, 2);
    assert_eq!(scenario.tasks_alive(), 2);
    scenario.pass(HEARTBEAT);
    assert!(scenario.tasks_alive() == 0 && scenario.ledger.renewal(session).is_none());
}

#[test]
fn a_cancelled_task_stops_or_never_starts() {
    let (mut scenario, session) = Scenario::running(0..1);
    scenario.on_assignments(Assignments { cancelled: vec![0, 1], ..assignments(session, 1..2) });
    scenario.finish(session, 0);
    assert_eq!((scenario.tasks_alive(), &scenario.started[..]), (0, &[0][..]));
    assert_eq!(reports(&scenario.exchange()), [(1, true), (0, true)]);
}

#[test]
fn a_stopped_task_keeps_its_lease_and_its_slots_until_its_processes_have_gone() {
    let (mut scenario, old) = Scenario::running(0..2);
    scenario.task.have_processes.set(true);
    let gone = |scenario: &mut Scenario, lease_id| {
        scenario.ledger.report(old, Piece::ending(lease_id, 0, Outcome::Abandoned), scenario.now)
    };
    scenario.on_assignments(Assignments { cancelled: vec![0], ..assignments(old, 2..2) });
    scenario.pass(HEARTBEAT);
    assert_eq!(reports(&scenario.exchange()), []);
    gone(&mut scenario, 0);
    assert_eq!(reports(&scenario.exchange()), [(0, true)]);

    scenario.pass(SELF_FENCE);
    assert_eq!(reports(&scenario.exchange()), []);
    assert_eq!(scenario.exchange().lent, 0);
    gone(&mut scenario, 1);
    assert_eq!(reports(&scenario.exchange()), [(1, true)]);
    assert_eq!(scenario.exchange().lent, SLOTS);
}

#[test]
fn slots_follow_a_worker_only_as_they_are_released() {
    let (mut scenario, old) = Scenario::running(0..2);
    scenario.on_assignments(sent_on(old, 2, SLOTS - 2));
    let opening = scenario.send().unwrap();
    let new = opening.exchange.session;
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS - 2));
    assert_eq!(new, SessionId { stay: 2, ..old });
    scenario.ledger.answered(new, 1, scenario.now);

    scenario.finish(old, 0);
    scenario.finish(old, 1);
    assert_eq!(scenario.exchange().session, old);
    assert!(scenario.send().is_none(), "a report frees nothing by itself");

    scenario.on_assignments(sent_on(old, 2, SLOTS));
    scenario.on_assignments(sent_on(old, 2, SLOTS - 1));
    assert_eq!(scenario.exchange().lent, SLOTS);
    assert!(!scenario.ledger.has(old));
}

#[test]
fn stays_open_in_order() {
    let mut scenario = Scenario::new();
    let old = scenario.send().unwrap().exchange.session;
    scenario.on_assignments(assignments(old, 0..1));
    scenario.on_assignments(sent_on(old, 1, SLOTS - 1));
    assert!(scenario.send().is_none());
    scenario.ledger.answered(old, 1, scenario.now);
    assert_eq!(scenario.exchange().session.stay, 2);
}

#[test]
fn a_closed_session_stops_its_tasks_and_gives_back_its_slots() {
    let (mut scenario, old) = Scenario::running(0..3);
    scenario.ledger.closed(old, scenario.now);
    let next = scenario.exchange();
    assert_eq!((scenario.tasks_alive(), next.session, next.lent), (0, SessionId { stay: 2, ..old }, SLOTS));
}

#[test]
fn the_fence_counts_from_when_the_answered_exchange_was_sent() {
    let (mut scenario, session) = Scenario::running(0..1);
    scenario.pass(HEARTBEAT);
    scenario.send().unwrap();
    scenario.pass(SELF_FENCE - HEARTBEAT - Duration::from_millis(1));
    scenario.ledger.answered(session, 1, scenario.now);
    scenario.pass(HEARTBEAT);
    assert_eq!(scenario.tasks_alive(), 1);
    scenario.pass(Duration::from_millis(1));
    assert_eq!(scenario.tasks_alive(), 0);
}

#[test]
fn a_fenced_worker_is_reborn_elsewhere_and_still_delivers_what_it_finished() {
    let (mut scenario, old) = Scenario::running(0..2);
    scenario.finish(old, 0);
    scenario.pass(SELF_FENCE);
    scenario.on_assignments(assignments(old, 2..3));
    assert_eq!((scenario.tasks_alive(), &scenario.started[..]), (0, &[0, 1][..]));

    let last_words = scenario.exchange();
    assert!(last_words.leaving);
    assert_eq!(reports(&last_words), [(0, false), (1, true), (2, true)]);
    let opening = scenario.send().unwrap();
    assert_ne!(opening.exchange.session.worker, old.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS));
}

#[test]
fn a_new_incarnation_gets_only_the_slots_that_the_old_one_cannot_use() {
    let (mut scenario, lost) = Scenario::running(0..6);
    scenario.on_assignments(sent_on(lost, 6, SLOTS - 6));
    scenario.pass(SELF_FENCE / 2);
    assert_eq!(scenario.send().unwrap().exchange.session, lost);
    let healthy = scenario.exchange().session;
    scenario.on_assignments(assignments(healthy, 0..1));
    scenario.pass(SELF_FENCE / 2);
    assert_eq!(scenario.tasks_alive(), 1);

    let sent: Vec<_> = std::iter::from_fn(|| scenario.send()).collect();
    let [.., leaving, opening] = &sent[..] else { panic!("two exchanges are due") };
    assert_eq!((leaving.exchange.session, leaving.exchange.leaving), (healthy, true));
    assert_eq!(leaving.exchange.lent, SLOTS - 6);
    assert_ne!(opening.exchange.session.worker, lost.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, 6));
}

#[test]
fn a_leaving_worker_finishes_its_tasks_and_goes_nowhere() {
    let (mut scenario, session) = Scenario::running(0..1);
    scenario.ledger.leave();
    assert!(scenario.exchange().leaving);
    scenario.on_assignments(sent_on(session, 1, SLOTS - 1));
    scenario.finish(session, 0);
    assert_eq!(reports(&scenario.exchange()), [(0, false)]);
    scenario.on_assignments(sent_on(session, 1, SLOTS));
    assert!(scenario.send().is_none() && !scenario.ledger.has_sessions());
}

#[test]
fn held_tasks_go_on_only_after_a_prompt_answer_and_nothing_starts_before() {
    let (mut scenario, session) = Scenario::on_hold();
    scenario.on_assignments(assignments(session, 2..3));
    scenario.send().unwrap();
    scenario.pass(HOLD - HEARTBEAT);
    scenario.ledger.answered(session, 1, scenario.now);
    scenario.pass(HOLD - HEARTBEAT);
    assert_eq!((scenario.task.held.get(), &scenario.started[..]), (2, &[0, 1][..]));

    let renewal = scenario.exchange();
    assert_eq!((renewal.session, renewal.resend_from, reports(&renewal)), (session, Some(2), vec![]));
    scenario.on_assignments(assignments(session, 2..3));
    assert_eq!((scenario.task.held.get(), scenario.tasks_alive()), (0, 3));
}

#[test]
fn renewals_keep_the_leases_of_a_session_whose_exchange_waits_each_from_when_it_was_sent() {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.finish(session, 0);
    let waiting = scenario.send().unwrap().exchange;
    let step = SELF_FENCE / 4;
    for _ in 0..10 {
        let (renewal, sent_at) = (scenario.ledger.renewal(session).unwrap(), scenario.now);
        assert!(renewal.can_wait == Wait::ForTick && renewal.exchange.reports.is_empty());
        scenario.pass(step);
        scenario.ledger.renewed(session, sent_at, scenario.now);
        assert!(scenario.send().is_none());
    }
    // The late answer takes nothing from what the renewals have gained.
    scenario.ledger.answered(session, waiting.renewals + 1, scenario.now);
    scenario.pass(2 * step);
    assert_eq!(scenario.tasks_alive(), 1);
    scenario.pass(step);
    assert_eq!(scenario.tasks_alive(), 0);
}

#[test]
fn a_hold_keeps_its_slots_until_it_ends_in_a_fence() {
    let (mut scenario, old) = Scenario::on_hold();
    assert_eq!(scenario.send().unwrap().exchange.session, old);
    assert!(scenario.send().is_none());
    scenario.pass(HOLD);
    assert_eq!(scenario.tasks_alive(), 0);
    let opening = scenario.send().unwrap();
    assert_ne!(opening.exchange.session.worker, old.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS));
}

#[test]
fn free_slots_go_to_a_refuge_and_held_tasks_keep_theirs() {
    let (mut scenario, old) = Scenario::on_hold();
    assert!(scenario.ledger.needs_refuge(scenario.now));
    assert_eq!(scenario.ledger.possible_refuges(scenario.now), [SECOND]);
    scenario.ledger.found_refuge(SECOND, scenario.now);
    scenario.send().expect("the silent partition is still asked");
    assert_eq!(scenario.ledger.wake_at(), Some(scenario.now + REFUGE_AFTER));
    scenario.pass(REFUGE_AFTER);
    let Dispatch { partition, exchange, .. } = scenario.send().unwrap();
    assert_eq!((partition, exchange.lent), (SECOND, SLOTS - 2));
    assert_ne!(exchange.session.worker, old.worker);

    // The first partition comes back, and has given out the slots that it knew of.
    scenario.on_assignments(assignments(exchange.session, 0..SLOTS - 2));
    scenario.ledger.renewed(old, scenario.now, scenario.now);
    scenario.on_assignments(assignments(old, 2..SLOTS));
    assert_eq!((scenario.tasks_alive(), scenario.task.held.get()), (SLOTS as usize, 0));
}

#[test]
fn a_worker_keeps_its_name_if_the_silence_ends_soon_after_another_partition_has_answered() {
    let (mut scenario, session) = Scenario::on_hold();
    let name = scenario.ledger.name();
    scenario.ledger.found_refuge(SECOND, scenario.now);
    scenario.pass(REFUGE_AFTER / 2);
    scenario.ledger.renewed(session, scenario.now, scenario.now);
    scenario.pass(REFUGE_AFTER);
    assert_eq!((scenario.ledger.name(), scenario.task.held.get()), (name, 0));
}

/// Each stay is answered for so long, and then falls silent. Returns the sessions, and the opening after the last.
fn flee(times: usize, answered_for: Duration) -> (Scenario, Vec<SessionId>, Exchange) {
    let (mut scenario, mut left) = (Scenario::new(), Vec::new());
    let mut opening = scenario.send().unwrap().exchange;
    for _ in 0..times {
        left.push(opening.session);
        scenario.ledger.answered(opening.session, 1, scenario.now);
        let until = scenario.now + answered_for;
        while scenario.now < until {
            scenario.pass(HEARTBEAT);
            scenario.ledger.renewed(opening.session, scenario.now, scenario.now);
        }
        scenario.pass(SELF_FENCE - REFUGE_AFTER);
        let refuge = scenario.ledger.possible_refuges(scenario.now)[0];
        scenario.ledger.found_refuge(refuge, scenario.now);
        scenario.pass(REFUGE_AFTER);
        opening = iter::from_fn(|| scenario.send()).last().unwrap().exchange;
    }
    (scenario, left, opening)
}

#[test]
fn a_worker_stops_asking_and_rests_only_once_two_refuges_in_a_row_have_failed_at_once() {
    let (scenario, left, opening) = flee(3, Duration::ZERO);
    assert!(opening.lent == 0 && !left.iter().any(|&session| scenario.ledger.has(session)));
    for (scenario, left, opening) in [flee(2, Duration::ZERO), flee(3, BRIEF_STAY)] {
        assert!(opening.lent == SLOTS && scenario.ledger.has(*left.last().unwrap()));
    }
}

#[test]
fn a_session_that_has_lost_its_slots_returns_the_leases_that_it_never_heard_of() {
    let (mut scenario, old) = Scenario::on_hold();
    scenario.on_assignments(assignments(old, 4..4));
    scenario.ledger.found_refuge(SECOND, scenario.now);
    scenario.pass(REFUGE_AFTER);
    scenario.on_assignments(assignments(old, 5..5));
    let exchange = scenario.exchange();
    assert_eq!((exchange.resend_from, reports(&exchange)), (None, vec![(2, false), (3, false), (4, false)]));
    scenario.on_assignments(assignments(old, 2..5));
    assert_eq!((&scenario.started[..], scenario.ledger.waiting(old).count()), (&[0, 1][..], 0));
}

#[test]
fn a_session_whose_returns_do_not_get_through_is_fenced_though_its_renewals_are_answered() {
    for (gets_through, alive) in [(true, 2), (false, 0)] {
        let (mut scenario, old) = Scenario::on_hold();
        scenario.on_assignments(assignments(old, 4..4));
        scenario.ledger.found_refuge(SECOND, scenario.now);
        scenario.pass(REFUGE_AFTER);
        assert_eq!(scenario.send().unwrap().exchange.session, old);
        let until = scenario.now + DEAFNESS;
        while scenario.now < until {
            if gets_through {
                scenario.ledger.answered(old, 2, scenario.now);
            }
            scenario.ledger.renewed(old, scenario.now, scenario.now);
            while scenario.send().is_some() {}
            scenario.pass(HEARTBEAT);
        }
        assert_eq!(scenario.tasks_alive(), alive);
    }
}

#[test]
fn held_tasks_whose_leases_have_expired_never_go_on() {
    let (mut scenario, old) = Scenario::on_hold();
    scenario.ledger.closed(old, scenario.now);
    assert_eq!((scenario.tasks_alive(), scenario.task.held.get()), (0, 2));
    assert_ne!(scenario.exchange().session.worker, old.worker);
}

#[test]
fn an_exchange_repeats_the_last_answer_and_an_undone_session_ends_the_incarnation() {
    let (mut scenario, old) = Scenario::running(0..2);
    scenario.pass(HEARTBEAT);
    assert_eq!(scenario.send().unwrap().exchange.renewals, 1);
    scenario.ledger.undone(old);
    let next = scenario.exchange();
    assert_eq!((scenario.tasks_alive(), next.renewals, next.lent), (0, 0, SLOTS));
    assert_ne!(next.session.worker, old.worker);
}

#[test]
fn a_worker_keeps_its_name_if_a_session_that_it_had_moved_on_from_closes_after_a_stall() {
    let (mut scenario, old) = Scenario::running(0..0);
    scenario.on_assignments(sent_on(old, 0, 0));
    let name = scenario.ledger.name();
    scenario.pass(SELF_FENCE);
    scenario.ledger.closed(old, scenario.now);
    assert_eq!(scenario.ledger.name(), name);
}

#[test]
fn a_worker_that_is_reborn_says_that_it_goes_on_and_under_a_name_that_leads_back() {
    let (mut scenario, _) = Scenario::running(0..1);
    let first_name = scenario.ledger.name();
    assert_eq!(Worker::split_name(&first_name), (&*first_name, 0));
    scenario.pass(SELF_FENCE);
    let [last_words, opening] = [scenario.exchange(), scenario.exchange()];
    assert!(last_words.leaving && last_words.goes_on);
    assert_eq!(Worker::split_name(&opening.opening.unwrap().worker.name), (&*first_name, 1));
}

#[test]
fn a_worker_that_is_dismissed_as_its_stay_ends_opens_another_to_say_that_it_leaves() {
    for has_heard_of_the_end in [true, false] {
        let (mut scenario, old) = Scenario::running(0..0);
        if has_heard_of_the_end {
            scenario.on_assignments(Assignments { dismissed: true, ..sent_on(old, 0, SLOTS) });
        } else {
            scenario.on_assignments(Assignments { dismissed: true, ..assignments(old, 0..0) });
            scenario.send().unwrap();
            scenario.ledger.closed(old, scenario.now);
        }
        assert!(!scenario.ledger.has_left());
        let farewell = scenario.exchange();
        assert_eq!((farewell.session.stay, farewell.lent, farewell.reserve), (2, 0, 0));
        assert!(farewell.leaving && !farewell.goes_on);
        scenario.on_assignments(Assignments { drained: true, ..assignments(farewell.session, 0..0) });
        assert!(scenario.send().is_none() && scenario.ledger.has_left());
    }
}

#[test]
fn a_worker_that_has_said_that_it_leaves_does_not_take_that_back_when_it_is_fenced() {
    let (mut scenario, session) = Scenario::running(0..1);
    scenario.on_assignments(Assignments { dismissed: true, ..assignments(session, 1..1) });
    assert!(scenario.exchange().leaving);
    scenario.pass(SELF_FENCE);
    let last_words = scenario.exchange();
    assert!(last_words.leaving && !last_words.goes_on);
}

fn returned(exchange: &Exchange) -> Vec<LeaseId> {
    let returned = exchange.reports.iter().filter(|report| matches!(report.outcome, Some(Outcome::Returned)));
    returned.map(|report| report.lease_id).collect()
}

#[test]
fn a_waiting_task_starts_the_moment_that_a_slot_is_free_and_an_urgent_one_first() {
    let (mut scenario, session) = Scenario::running(0..SLOTS + 2);
    let mut urgent = assignments(session, 18..19);
    urgent.assignments[0].priority = 1;
    scenario.on_assignments(urgent);
    assert_eq!(scenario.tasks_alive(), 16);
    (0..2).for_each(|lease_id| scenario.finish(session, lease_id));
    assert_eq!((scenario.tasks_alive(), &scenario.started[16..]), (16, &[18, 16][..]));
}

#[test]
fn a_task_that_vacates_its_slot_lets_the_next_start_and_the_slot_is_not_lent_twice() {
    let (mut scenario, session) = Scenario::running(0..SLOTS + 2);
    scenario.pass(RESERVE_PATIENCE / 2);
    for _ in 0..2 {
        scenario.ledger.vacate(session, 0, scenario.now);
        scenario.start_waiting();
    }
    assert_eq!(scenario.tasks_alive(), 17);
    scenario.pass(2 * HEARTBEAT);
    let exchange = scenario.exchange();
    assert_eq!((exchange.lent, exchange.reserve, returned(&exchange)), (SLOTS, 1, vec![17]));

    scenario.on_assignments(assignments(session, 18..19));
    scenario.finish(session, 0);
    assert_eq!((scenario.tasks_alive(), scenario.started.len()), (16, 17));
    scenario.pass(3 * GATHER);
    let exchange = scenario.exchange();
    assert_eq!((exchange.reserve, exchange.reports.len()), (0, 1));
}

#[test]
fn a_stay_that_could_not_name_its_machine_is_followed_by_one_that_does() {
    Format(13).as_process(|| {
        let (mut scenario, first) = Scenario::running(0..2);
        assert!(scenario.send().is_none());
        Format(14).agree();
        scenario.on_assignments(Assignments { format: Format(14), ..assignments(first, 2..2) });
        let [leaving, opening] = [(); 2].map(|()| scenario.exchange());
        assert!(leaving.leaving && leaving.goes_on && opening.opening.is_some());
        scenario.on_assignments(Assignments { format: Format(14), ..assignments(opening.session, 0..0) });
        assert!(scenario.send().is_none());
        assert_eq!(scenario.tasks_alive(), 2);
    });
}

/// Two tasks are at work, and six wait for their turns.
fn crowded() -> (Scenario, SessionId) {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.task = Rc::new(Tasks { await_turns: true, ..Tasks::default() });
    scenario.on_assignments(assignments(session, 2..8));
    (scenario, session)
}

#[test]
fn a_crowded_worker_returns_what_waits_and_lends_fewer_slots_for_a_while() {
    let (mut scenario, first) = crowded();
    scenario.pass(TURN_PATIENCE - REVIEW);
    assert!(returned(&scenario.exchange()).is_empty());
    scenario.pass(REVIEW);
    let (last, opening) = (scenario.exchange(), scenario.exchange());
    assert_eq!((returned(&last), last.leaving, last.goes_on), (vec![2, 3, 4, 5, 6, 7], true, true));
    assert_eq!((opening.session.worker, opening.lent), (first.worker, 0));

    scenario.on_assignments(Assignments { released: SLOTS - 2, ..assignments(first, 8..8) });
    let mut lent_after = |time: Duration| {
        let mut lent = 0;
        for _ in 0..time.div_duration_f64(REVIEW).round() as u32 {
            scenario.pass(REVIEW);
            while let Some(Dispatch { exchange, .. }) = scenario.send() {
                scenario.ledger.answered(exchange.session, exchange.renewals + 1, scenario.now);
                lent = if exchange.session == opening.session { exchange.lent } else { lent };
            }
        }
        lent
    };
    assert_eq!([WIDENING - REVIEW, WIDENING, WIDENING, WIDENING].map(&mut lent_after), [0, 2, 6, 14]);
}

fn abandoned(exchange: &Exchange) -> Vec<LeaseId> {
    let reports = exchange.reports.iter().filter(|it| matches!(it.outcome, Some(Outcome::Abandoned)));
    reports.map(|report| report.lease_id).collect()
}

impl Scenario {
    fn pass_in_touch(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(HEARTBEAT).ceil() as u32 {
            self.pass(HEARTBEAT);
            while let Some(Dispatch { exchange, .. }) = self.send() {
                self.ledger.answered(exchange.session, exchange.renewals + 1, self.now);
            }
        }
    }
}

#[test]
fn a_slow_worker_abandons_what_is_cheap_to_repeat_and_may_be_repeated() {
    let (mut scenario, session) = Scenario::running(0..2);
    scenario.pass_in_touch(2 * YOUNG);
    scenario.ledger.vacate(session, 1, scenario.now);
    let mut young = assignments(session, 2..5);
    (young.assignments[0].runs_once, young.assignments[1].attempt) = (true, 3);
    scenario.on_assignments(young);
    scenario.ledger.on_slowness(scenario.now);
    let exchange = scenario.exchange();
    assert!(exchange.leaving && exchange.goes_on);
    assert_eq!(abandoned(&exchange), [4]);
    scenario.exchange();

    scenario.pass_in_touch(2 * YOUNG);
    scenario.ledger.on_slowness(scenario.now);
    assert_eq!((abandoned(&scenario.exchange()), scenario.tasks_alive()), (vec![1], 3));
}

#[test]
fn a_slow_worker_does_not_take_a_wait_for_inputs_for_work() {
    for (wait, left) in [(5 * YOUNG, 0), (5 * YOUNG / 2, 0), (YOUNG, 1)] {
        let (mut scenario, _) = Scenario::running(0..1);
        scenario.task.waited_until.set(Some(scenario.now + wait));
        scenario.pass_in_touch(3 * YOUNG);
        scenario.ledger.on_slowness(scenario.now);
        assert_eq!(scenario.tasks_alive(), left, "{wait:?}");
    }
}

#[test]
fn a_slow_worker_abandons_a_built_in_task_that_has_moved_bytes_for_longer_than_it_sleeps() {
    let (mut scenario, session) = Scenario::running(0..0);
    let mut tasks = assignments(session, 0..3);
    let sim = |sleep_ms| Work::Sim { sleep_ms, outputs: Default::default() };
    let works = [sim(2000), sim(15_000), Work::Collect { outputs: Default::default() }];
    iter::zip(&mut tasks.assignments, &works).for_each(|(task, work)| task.work = Encoded::new(work));
    scenario.on_assignments(tasks);
    scenario.pass_in_touch(2 * YOUNG);
    scenario.ledger.on_slowness(scenario.now);
    assert_eq!(abandoned(&scenario.exchange()), [0, 2]);
}

#[test]
fn a_slow_worker_rests_ever_longer_and_comes_back_with_one_slot() {
    let (mut scenario, mut session) = Scenario::running(0..0);
    for rest in [FIRST_REST, 2 * FIRST_REST] {
        scenario.ledger.on_slowness(scenario.now);
        assert!(scenario.exchange().goes_on);
        scenario.ledger.closed(session, scenario.now);
        let resting = scenario.exchange();
        assert!(resting.opening.unwrap().rests && resting.lent == 0);
        for _ in 1..rest.as_secs() {
            scenario.pass(Duration::from_secs(1));
            let exchange = scenario.exchange();
            assert!(exchange.lent == 0 && !exchange.leaving && scenario.send().is_none());
        }
        scenario.pass(Duration::from_secs(1));
        let farewell = scenario.exchange();
        assert!(farewell.leaving && farewell.goes_on && farewell.lent == 0);
        scenario.ledger.closed(resting.session, scenario.now);
        let exchange = scenario.exchange();
        assert_eq!((exchange.opening.map(|it| it.rests), exchange.lent), (Some(false), 1));
        session = exchange.session;
    }
}

#[test]
fn a_slow_worker_keeps_a_task_that_no_other_has_taken_during_its_rest() {
    let (mut scenario, _) = Scenario::running(0..1);
    scenario.ledger.on_slowness(scenario.now);
    scenario.pass_in_touch(FIRST_REST + HEARTBEAT);
    assert_eq!(scenario.tasks_alive(), 0);
    scenario.ledger.sessions.retain(Session::is_current);
    scenario.pass_in_touch(HEARTBEAT);
    scenario.on_assignments(assignments(scenario.ledger.last_stay, 0..1));
    scenario.ledger.on_slowness(scenario.now);
    assert!(scenario.tasks_alive() == 1 && !scenario.ledger.rest.lasts(scenario.now));
}

#[test]
fn a_slow_worker_rests_only_once_its_long_task_has_saved_for_longer_than_it_worked() {
    let (mut scenario, session) = Scenario::running(0..1);
    scenario.pass_in_touch(2 * YOUNG);
    scenario.ledger.vacate(session, 0, scenario.now);
    for (saving, is_too_long) in [(YOUNG, false), (2 * YOUNG, true)] {
        scenario.pass_in_touch(saving);
        scenario.ledger.on_slowness(scenario.now);
        let rests = scenario.ledger.rest.lasts(scenario.now);
        assert_eq!((rests, scenario.tasks_alive() == 0), (is_too_long, is_too_long));
    }
}

#[test]
fn tasks_that_wait_for_turns_make_way_for_an_urgent_one() {
    let (mut scenario, session) = crowded();
    let mut urgent = assignments(session, 8..9);
    urgent.assignments[0].priority = 1;
    scenario.on_assignments(urgent);
    scenario.pass(REVIEW);
    assert_eq!((returned(&scenario.exchange()), scenario.tasks_alive()), (vec![2, 3, 4, 5, 6, 7], 1));
}

#[test]
fn a_wide_task_is_not_overtaken_until_it_is_returned() {
    let (mut scenario, session) = Scenario::running(0..SLOTS);
    let mut wide = assignments(session, 16..17);
    wide.assignments[0].slots = 2;
    scenario.on_assignments(wide);
    scenario.pass(RESERVE_PATIENCE / 2);
    scenario.on_assignments(assignments(session, 17..18));
    scenario.finish(session, 0);
    assert_eq!(scenario.started.len(), 16);
    scenario.pass(RESERVE_PATIENCE / 2);
    scenario.start_waiting();
    assert_eq!((returned(&scenario.exchange()), &scenario.started[16..]), (vec![16], &[17][..]));
}

#[test]
fn a_worker_that_leaves_returns_the_tasks_that_wait() {
    let (mut scenario, session) = Scenario::running(0..SLOTS + 2);
    scenario.ledger.leave();
    scenario.finish(session, 0);
    assert_eq!((returned(&scenario.exchange()), scenario.started.len()), (vec![16, 17], 16));
}

#[test]
fn a_worker_asks_for_a_reserve_only_while_its_tasks_are_short_and_keep_ending() {
    let reserve_after = |length| {
        let (mut scenario, session) = Scenario::running(0..SLOTS);
        scenario.pass(length);
        (0..SLOTS).for_each(|lease_id| scenario.finish(session, lease_id));
        scenario.on_assignments(assignments(session, SLOTS..2 * SLOTS));
        scenario.pass(GATHER);
        let at_once = scenario.exchange().reserve;
        scenario.pass(4 * HEARTBEAT);
        [at_once, scenario.exchange().reserve].map(|reserve| reserve > 0)
    };
    assert_eq!(reserve_after(Duration::from_millis(50)), [true, false]);
    assert_eq!(reserve_after(Duration::from_secs(4)), [false, false]);
}

/// Its sixteen slots have each run a program of 20 ms, and now run the next. Returns the reserve that it then asks for.
fn after_a_wave_of_programs(waiting: u64) -> (Scenario, SessionId, u32) {
    let (mut scenario, session) = Scenario::running(0..0);
    let mut programs = assignments(session, 0..2 * SLOTS + waiting);
    programs.assignments.iter_mut().for_each(|it| it.work = Encoded::new(&Work::Exec(Box::default())));
    scenario.on_assignments(programs);
    scenario.pass(Duration::from_millis(20));
    (0..SLOTS).for_each(|lease_id| scenario.finish(session, lease_id));
    scenario.ledger.disconnected();
    let reserve = scenario.exchange().reserve;
    (scenario, session, reserve)
}

#[test]
fn the_first_tasks_that_end_tell_the_whole_pace() {
    let (.., reserve) = after_a_wave_of_programs(1);
    let a_second = SLOTS as f64 / 0.02;
    assert!(f64::from(reserve) > a_second * WHILE_AHEAD.as_secs_f64(), "{reserve}");
}

#[test]
fn reports_wait_longer_only_while_many_programs_are_ahead() {
    let reports_after = |waiting, time| {
        let (mut scenario, session, _) = after_a_wave_of_programs(waiting);
        scenario.finish(session, SLOTS);
        scenario.pass(time);
        scenario.send().map_or(0, |it| it.exchange.reports.len())
    };
    assert_eq!(
        [reports_after(2, GATHER), reports_after(60, GATHER), reports_after(60, WHILE_AHEAD)],
        [1, 0, 1]
    );
}

#[test]
fn a_session_whose_task_has_taken_an_earlier_ones_slot_is_lent_it_even_if_the_worker_has_moved_on() {
    let (mut scenario, first) = Scenario::running(0..SLOTS);
    scenario.on_assignments(sent_on(first, SLOTS, 0));
    let second = scenario.exchange().session;
    scenario.on_assignments(assignments(second, 0..1));
    scenario.on_assignments(sent_on(second, 1, 0));
    assert_eq!(scenario.exchange().lent, 0);
    scenario.finish(first, 0);
    assert_eq!(scenario.tasks_alive(), 16);
    scenario.pass(LINGER);
    assert_eq!(scenario.exchange().session, first);
    scenario.on_assignments(sent_on(first, SLOTS, 1));
    assert!(scenario.send().is_none());
    scenario.pass(LINGER);
    let exchange = scenario.exchange();
    assert_eq!((exchange.session, exchange.lent), (second, 1));
}

#[test]
fn a_worker_that_abandons_its_tasks_lends_no_slot_that_the_rows_may_still_count() {
    let (mut scenario, first) = Scenario::running(0..SLOTS);
    scenario.on_assignments(sent_on(first, SLOTS, 0));
    let second = scenario.exchange().session;
    scenario.on_assignments(assignments(second, 0..1));
    scenario.finish(first, 0);
    scenario.task.have_processes.set(true);
    scenario.ledger.abandon();
    (1..SLOTS).for_each(|lease_id| scenario.finish(first, lease_id));
    let sent: Vec<_> = iter::from_fn(|| scenario.send()).map(|it| it.exchange).collect();
    let lent: Vec<_> = sent.iter().map(|exchange| (exchange.session, exchange.lent)).collect();
    assert_eq!(lent, [(first, SLOTS), (second, 0)]);
}
