//! Stories of one worker with sixteen slots, in which the test plays the partitions.

use super::*;
use grant::HOLD;
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::exchange::{Exchange, Outcome};
use tablestack_protocol::limits::{HEARTBEAT, SELF_FENCE};
use tablestack_protocol::procedures::Class;
use tablestack_protocol::{JobId, Ticket};

const SLOTS: u64 = 16;
const FIRST: PartitionId = PartitionId(1);
const SECOND: PartitionId = PartitionId(2);

struct Story {
    ledger: Ledger<Rc<Tasks>>,
    now: Instant,
    /// Each running task holds a clone.
    task: Rc<Tasks>,
    started: Vec<Ticket>,
}

#[derive(Default)]
struct Tasks {
    can_be_held: Cell<bool>,
    held: Cell<usize>,
}

impl Task for Rc<Tasks> {
    fn can_be_held(&self) -> bool {
        self.can_be_held.get()
    }

    fn hold(&mut self) {
        self.held.update(|held| held + 1);
    }

    fn resume(&mut self) {
        self.held.update(|held| held - 1);
    }
}

impl Story {
    fn new() -> Story {
        let identity = Identity { node: "node".into(), index: 17, slots: SLOTS as u32 };
        let ledger = Ledger::new(identity, vec![FIRST, SECOND], 1);
        Story { ledger, now: Instant::now(), task: Rc::default(), started: Vec::new() }
    }

    /// The first stay is open, and runs these tickets.
    fn running(tickets: Range<Ticket>) -> (Story, GrantId) {
        let mut story = Story::new();
        let grant = story.exchange().grant;
        story.hear(orders(grant, tickets));
        (story, grant)
    }

    /// It has two tasks, which have just been held.
    fn on_hold() -> (Story, GrantId) {
        let (mut story, grant) = Story::running(0..2);
        story.task.can_be_held.set(true);
        story.pass(SELF_FENCE);
        assert_eq!((story.tasks_alive(), story.task.held.get()), (2, 2));
        (story, grant)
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
        self.ledger.answered(exchange.grant, exchange.renewals + 1, self.now);
        exchange
    }

    fn hear(&mut self, orders: Orders) {
        self.ledger.hear(orders, |_, assignment| {
            self.started.push(assignment.ticket);
            self.task.clone()
        });
    }

    fn finish(&mut self, grant: GrantId, ticket: Ticket) {
        self.ledger.report(grant, Piece::ending(ticket, 0, Outcome::Done { result: [0; 32] }), self.now);
    }

    fn tasks_alive(&self) -> usize {
        Rc::strong_count(&self.task) - 1
    }
}

fn orders(grant: GrantId, tickets: Range<Ticket>) -> Orders {
    let assignment = |ticket| Assignment {
        ticket,
        job: JobId(1),
        task: ticket as u32,
        id: "task".into(),
        attempt: 1,
        slots: 1,
        suspect: false,
        work: Default::default(),
        receivers: Default::default(),
        inputs: Vec::new(),
        mail: Encoded::new(&Vec::new()),
        messages: 0,
        step: None,
    };
    let (from, upto, assignments) = (tickets.start, tickets.end, tickets.map(assignment).collect());
    Orders {
        grant,
        from,
        upto,
        assignments,
        released: 0,
        move_to: None,
        cancelled: Vec::new(),
        dismissed: false,
    }
}

fn sent_on(grant: GrantId, upto: Ticket, released: u64) -> Orders {
    Orders { released, move_to: Some(SECOND), ..orders(grant, upto..upto) }
}

/// Each report's ticket, and whether it was abandoned.
fn reports(exchange: &Exchange) -> Vec<(Ticket, bool)> {
    exchange
        .reports
        .iter()
        .map(|report| (report.ticket, matches!(report.outcome, Some(Outcome::Abandoned))))
        .collect()
}

#[test]
fn a_new_worker_lends_all_its_slots_and_then_only_beats() {
    let mut story = Story::new();
    let first = story.exchange();
    assert_eq!(first.lent, SLOTS);
    assert!(first.opening.unwrap().worker.name.starts_with("node/17."));
    assert!(story.send().is_none());
    assert_eq!(story.ledger.wake_at(), Some(story.now + HEARTBEAT));

    story.pass(HEARTBEAT);
    let beat = story.send().unwrap();
    assert_eq!((beat.class, beat.exchange.lent), (Class::Heartbeat, SLOTS));
    assert!(beat.exchange.opening.is_none());
}

#[test]
fn a_lone_report_goes_at_once_and_overtakes_a_heartbeat_but_not_another_report() {
    let (mut story, grant) = Story::running(0..2);
    story.pass(HEARTBEAT);
    assert_eq!(story.send().unwrap().class, Class::Heartbeat);
    story.finish(grant, 0);
    assert_eq!(story.send().unwrap().class, Class::Vital);

    story.finish(grant, 1);
    assert!(story.send().is_none());
    story.ledger.answered(grant, 1, story.now);
    let next = story.exchange();
    assert_eq!((reports(&next), next.lent), (vec![(1, false)], SLOTS), "freed slots stay lent");
}

#[test]
fn a_crowded_worker_gathers_its_reports() {
    let (mut story, grant) = Story::running(0..SLOTS);
    story.finish(grant, 0);
    story.pass(LINGER / 2);
    story.finish(grant, 1);
    assert!(story.send().is_none());
    story.pass(LINGER / 2);
    assert_eq!(reports(&story.exchange()), [(0, false), (1, false)]);
}

#[test]
fn orders_that_are_lost_repeated_or_late_start_each_task_once() {
    let (mut story, grant) = Story::running(0..2);
    story.finish(grant, 0);
    story.exchange();
    story.hear(orders(grant, 0..2));
    story.hear(orders(grant, 4..5));
    assert_eq!(story.exchange().resend_from, Some(2));
    story.hear(orders(grant, 2..5));
    story.hear(orders(grant, 2..4));
    assert_eq!(story.started, [0, 1, 2, 3, 4]);
    story.pass(HEARTBEAT);
    assert_eq!(story.exchange().resend_from, None);
}

#[test]
fn a_cancelled_task_stops_or_never_starts() {
    let (mut story, grant) = Story::running(0..1);
    story.hear(Orders { cancelled: vec![0, 1], ..orders(grant, 1..2) });
    story.finish(grant, 0);
    assert_eq!((story.tasks_alive(), &story.started[..]), (0, &[0][..]));
    assert_eq!(reports(&story.exchange()), [(1, true), (0, true)]);
}

#[test]
fn slots_follow_a_worker_only_as_they_are_released() {
    let (mut story, old) = Story::running(0..2);
    story.hear(sent_on(old, 2, SLOTS - 2));
    let opening = story.send().unwrap();
    let new = opening.exchange.grant;
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS - 2));
    assert_eq!(new, GrantId { stay: 2, ..old });
    story.ledger.answered(new, 1, story.now);

    story.finish(old, 0);
    story.finish(old, 1);
    assert_eq!(story.exchange().grant, old);
    assert!(story.send().is_none(), "a report frees nothing by itself");

    story.hear(sent_on(old, 2, SLOTS));
    story.hear(sent_on(old, 2, SLOTS - 1));
    assert_eq!(story.exchange().lent, SLOTS);
    assert!(!story.ledger.has(old));
}

#[test]
fn stays_open_in_order() {
    let mut story = Story::new();
    let old = story.send().unwrap().exchange.grant;
    story.hear(orders(old, 0..1));
    story.hear(sent_on(old, 1, SLOTS - 1));
    assert!(story.send().is_none());
    story.ledger.answered(old, 1, story.now);
    assert_eq!(story.exchange().grant.stay, 2);
}

#[test]
fn a_closed_grant_stops_its_tasks_and_gives_back_its_slots() {
    let (mut story, old) = Story::running(0..3);
    story.ledger.closed(old, story.now);
    let next = story.exchange();
    assert_eq!((story.tasks_alive(), next.grant, next.lent), (0, GrantId { stay: 2, ..old }, SLOTS));
}

#[test]
fn the_fence_counts_from_when_the_answered_exchange_was_sent() {
    let (mut story, grant) = Story::running(0..1);
    story.pass(HEARTBEAT);
    story.send().unwrap();
    story.pass(SELF_FENCE - HEARTBEAT - Duration::from_millis(1));
    story.ledger.answered(grant, 1, story.now);
    story.pass(HEARTBEAT);
    assert_eq!(story.tasks_alive(), 1);
    story.pass(Duration::from_millis(1));
    assert_eq!(story.tasks_alive(), 0);
}

#[test]
fn a_fenced_worker_is_reborn_elsewhere_and_still_delivers_what_it_finished() {
    let (mut story, old) = Story::running(0..2);
    story.finish(old, 0);
    story.pass(SELF_FENCE);
    story.hear(orders(old, 2..3));
    assert_eq!((story.tasks_alive(), &story.started[..]), (0, &[0, 1][..]));

    let last_words = story.exchange();
    assert!(last_words.leaving);
    assert_eq!(reports(&last_words), [(0, false), (1, true), (2, true)]);
    let opening = story.send().unwrap();
    assert_ne!(opening.exchange.grant.worker, old.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS));
}

#[test]
fn a_new_life_gets_only_the_slots_that_the_old_one_cannot_use() {
    let (mut story, lost) = Story::running(0..6);
    story.hear(sent_on(lost, 6, SLOTS - 6));
    story.pass(SELF_FENCE / 2);
    assert_eq!(story.send().unwrap().exchange.grant, lost);
    let healthy = story.exchange().grant;
    story.hear(orders(healthy, 0..1));
    story.pass(SELF_FENCE / 2);
    assert_eq!(story.tasks_alive(), 1);

    let sent: Vec<_> = std::iter::from_fn(|| story.send()).collect();
    let [.., leaving, opening] = &sent[..] else { panic!("two exchanges are due") };
    assert_eq!((leaving.exchange.grant, leaving.exchange.leaving), (healthy, true));
    assert_eq!(leaving.exchange.lent, SLOTS - 6);
    assert_ne!(opening.exchange.grant.worker, lost.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, 6));
}

#[test]
fn a_leaving_worker_finishes_its_tasks_and_goes_nowhere() {
    let (mut story, grant) = Story::running(0..1);
    story.ledger.leave();
    assert!(story.exchange().leaving);
    story.hear(sent_on(grant, 1, SLOTS - 1));
    story.finish(grant, 0);
    assert_eq!(reports(&story.exchange()), [(0, false)]);
    story.hear(sent_on(grant, 1, SLOTS));
    assert!(story.send().is_none() && !story.ledger.has_grants());
}

#[test]
fn held_tasks_go_on_only_after_a_prompt_answer_and_nothing_starts_before() {
    let (mut story, grant) = Story::on_hold();
    story.hear(orders(grant, 2..3));
    story.send().unwrap();
    story.pass(HOLD - HEARTBEAT);
    story.ledger.answered(grant, 1, story.now);
    story.pass(HOLD - HEARTBEAT);
    assert_eq!((story.task.held.get(), &story.started[..]), (2, &[0, 1][..]));

    let renewal = story.exchange();
    assert_eq!((renewal.grant, renewal.resend_from, reports(&renewal)), (grant, Some(2), vec![]));
    story.hear(orders(grant, 2..3));
    assert_eq!((story.task.held.get(), story.tasks_alive()), (0, 3));
}

#[test]
fn a_hold_keeps_its_slots_until_it_ends_in_a_fence() {
    let (mut story, old) = Story::on_hold();
    assert_eq!(story.send().unwrap().exchange.grant, old);
    assert!(story.send().is_none());
    story.pass(HOLD);
    assert_eq!(story.tasks_alive(), 0);
    let opening = story.send().unwrap();
    assert_ne!(opening.exchange.grant.worker, old.worker);
    assert_eq!((opening.partition, opening.exchange.lent), (SECOND, SLOTS));
}

#[test]
fn held_tasks_whose_leases_have_expired_never_go_on() {
    let (mut story, old) = Story::on_hold();
    story.ledger.closed(old, story.now);
    assert_eq!((story.tasks_alive(), story.task.held.get()), (0, 2));
    assert_ne!(story.exchange().grant.worker, old.worker);
}

#[test]
fn an_exchange_repeats_the_last_answer_and_a_worker_whose_grant_was_undone_is_reborn() {
    let (mut story, old) = Story::running(0..2);
    story.pass(HEARTBEAT);
    assert_eq!(story.send().unwrap().exchange.renewals, 1);
    story.ledger.undone(old);
    let next = story.exchange();
    assert_eq!((story.tasks_alive(), next.renewals, next.lent), (0, 0, SLOTS));
    assert_ne!(next.grant.worker, old.worker);
}
