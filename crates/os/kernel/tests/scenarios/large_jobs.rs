//! No row, and no entry's work, grows with a job.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Call, JOB, Kernel, Scenario};
use crate::sizes::{HERE, THERE};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Blame, Effects, Outcome};
use tablestack_protocol::resources::Demand;
use tablestack_protocol::tasks::{Backlog, ListTasks, NewTask, Spec, Submit, TaskFilter, TaskState};
use tablestack_protocol::{Format, PartitionId, TaskNumber, TaskRef, Time, codec};
use tablestack_scheduler::Part;
use tablestack_tables::{Sweep, weigh_unpacking};

const MANY: TaskNumber = 100_000;

fn task(number: TaskNumber, spec: Spec) -> NewTask {
    NewTask { number, id: number.to_string().into(), slots: 1, spec }
}

fn submit(scenario: &mut Scenario, chunk: u32, tasks: Vec<NewTask>, edges: Vec<(u32, TaskRef)>) -> Backlog {
    let answer = scenario.call(HERE, Submit { job: JOB, reuses: false, chunk, tasks, edges });
    codec::decode(&answer.unwrap()).unwrap()
}

fn part(scenario: &Scenario) -> &Part {
    &scenario.databases[HERE].os().scheduler.parts[&JOB]
}

fn pass(scenario: &mut Scenario, at: usize, ticks: u8, held: bool) {
    let mut header = Header { ticks, held, ..*scenario.databases[at].header() };
    header.stamp.time = Time(header.stamp.time.0 + 1000);
    scenario.entry_with(at, header, None::<Call>);
}

/// The start of 1970 stands for never.
fn begun() -> Scenario {
    let mut scenario = Scenario::new(2);
    pass(&mut scenario, HERE, 0, false);
    scenario
}

fn at(partition: usize, number: TaskNumber) -> TaskRef {
    TaskRef { partition: PartitionId(partition as u16), number }
}

fn count(scenario: &Scenario, state: TaskState) -> TaskNumber {
    part(scenario).tasks.iter_from(1).filter(|(_, it)| it.is_defined() && it.state == state).count() as u32
}

/// Task 0 has ended with this outcome, and many come after it.
fn behind_one_task(outcome: Option<Outcome>) -> Scenario {
    let mut scenario = begun();
    submit(&mut scenario, 0, vec![task(0, Spec::default())], Vec::new());
    for chunk in 0..MANY / 1000 {
        let numbers = 1 + chunk * 1000..=(chunk + 1) * 1000;
        let later = |number| task(number, Spec { after: 1, ..Spec::default() });
        let edges = numbers.clone().map(|number| (0, at(HERE, number))).collect();
        submit(&mut scenario, 1 + chunk, numbers.map(later).collect(), edges);
    }
    let first = part(&scenario).tasks.get(0).unwrap();
    assert!(codec::encode(first).len() < 8 << 10, "the row has all the followers");
    assert_eq!(part(&scenario).followers_of(0, first.pending().unwrap()).count(), MANY as usize);
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let lease = worker.leases(&scenario).remove(0);
    pass(&mut scenario, HERE, 0, false);
    worker.report(&mut scenario, &lease, 0, Effects::default(), outcome);
    (0..30).for_each(|_| pass(&mut scenario, HERE, 0, false));
    assert!(!scenario.databases[HERE].has_chores());
    scenario
}

#[test]
fn each_of_many_followers_hears_once_that_its_task_is_done_and_when() {
    let scenario = behind_one_task(DONE);
    let done_at = part(&scenario).tasks.get(0).unwrap().finished_at;
    for (_, later) in part(&scenario).tasks.iter_from(1).take(MANY as usize) {
        assert_eq!((later.pending().unwrap().satisfied, later.ready_at), (1, done_at));
    }
}

#[test]
fn each_of_many_followers_is_skipped_when_its_task_fails() {
    let scenario = behind_one_task(Some(Outcome::Failed { error: "no".into(), blame: Blame::Task }));
    assert_eq!(count(&scenario, TaskState::Skipped), MANY);
}

#[test]
fn a_wide_graph_is_skipped_without_a_queue_of_messages() {
    let mut scenario = begun();
    let mut tasks = vec![task(0, Spec::default())];
    tasks.extend((1..=MANY).map(|number| task(number, Spec { after: 1, ..Spec::default() })));
    let earlier = |number| if number % 500 == 1 { 0 } else { number - (number - 1) % 500 };
    submit(&mut scenario, 0, tasks, (1..=MANY).map(|number| (earlier(number), at(HERE, number))).collect());
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let (lease, failed) =
        (worker.leases(&scenario).remove(0), Outcome::Failed { error: "no".into(), blame: Blame::Task });
    worker.report(&mut scenario, &lease, 0, Effects::default(), Some(failed));
    while scenario.databases[HERE].has_chores() {
        assert!(!scenario.databases[HERE].has_backlog());
        pass(&mut scenario, HERE, 0, false);
    }
    assert_eq!(count(&scenario, TaskState::Skipped), MANY);
}

#[test]
fn a_search_for_failed_tasks_leaves_no_page_unpacked() {
    let mut scenario = behind_one_task(DONE);
    Sweep::default().step(&mut scenario.databases[HERE], usize::MAX);
    let list = ListTasks { job: JOB, from: 0, filter: TaskFilter::InState(TaskState::Failed) };
    let unpacked = [(); 2].map(|()| weigh_unpacking(|| scenario.databases[HERE].ask(&list).unwrap()).1);
    assert!(unpacked[1] > unpacked[0] / 2, "{unpacked:?}");
}

#[test]
fn senders_come_back_gradually_when_an_outbox_has_room_and_count_in_the_backlog() {
    let mut scenario = Scenario::new(2);
    pass(&mut scenario, THERE, 0, true);
    scenario.deliver(THERE, HERE);
    let sender = Spec { receivers: [at(THERE, 0)].into_iter().collect(), ..Spec::default() };
    submit(&mut scenario, 0, (0..10_000).map(|number| task(number, sender.clone())).collect(), Vec::new());
    let worker = Puppet::hire(&mut scenario, HERE, 1);
    let deferred = |scenario: &Scenario| scenario.databases[HERE].os().scheduler.deferred.len();
    assert_eq!(deferred(&scenario), 10_000);
    assert_eq!(submit(&mut scenario, 1, Vec::new(), Vec::new()).ready, 10_000);

    while deferred(&scenario) == 10_000 {
        worker.beat(&mut scenario);
        pass(&mut scenario, HERE, 1, false);
    }
    assert!(deferred(&scenario) > 9000);
    assert_eq!(worker.leases(&scenario).len(), 1);
    (0..20).for_each(|_| pass(&mut scenario, HERE, 1, false));
    assert_eq!(deferred(&scenario), 0);
}

/// Each of so many tasks needs a label of its own, which no worker has.
fn with_labels(numbers: std::ops::Range<TaskNumber>) -> Vec<NewTask> {
    let needs = |number| Demand { labels: [format!("label-{number}").into()].into(), ..Demand::default() };
    numbers.map(|number| task(number, Spec { needs: needs(number).into(), ..Spec::default() })).collect()
}

fn needing_disk(numbers: std::ops::Range<TaskNumber>) -> Vec<NewTask> {
    let needs = |number| {
        let mut demand = Demand::default();
        demand.amounts.disk_mb = 1 + number;
        demand.into()
    };
    numbers.map(|number| task(number, Spec { needs: needs(number), ..Spec::default() })).collect()
}

fn leased(scenario: &Scenario) -> Vec<TaskNumber> {
    let tasks = part(scenario).tasks.iter_from(0);
    tasks.filter(|(_, it)| it.is_leased()).map(|(number, _)| number).collect()
}

fn claims(scenario: &Scenario) -> usize {
    scenario.databases[HERE].os().scheduler.claims.widths_and_ticks().count()
}

#[test]
fn a_thousand_kinds_that_suit_no_worker_make_few_claims_and_hold_up_no_other() {
    let mut scenario = begun();
    let tasks = [with_labels(0..1000), needing_disk(1000..1001), vec![task(1001, Spec::default())]].concat();
    submit(&mut scenario, 0, tasks, Vec::new());
    let worker = Puppet::hire_with_disk(&mut scenario, HERE, 4, 1 << 20);
    assert!(leased(&scenario).contains(&1001));
    for _ in 0..2 {
        pass(&mut scenario, HERE, 1, false);
        worker.beat(&mut scenario);
        assert!(claims(&scenario) <= 64);
    }
    assert_eq!(leased(&scenario), [1000, 1001]);
}

#[test]
fn tasks_of_a_thousand_kinds_fill_a_worker_at_once_in_their_order_also_if_they_were_queued_in_format_14() {
    for format in [Format(14), Format::CURRENT] {
        let mut scenario = Scenario::new(2);
        scenario.entry_with(HERE, Header { format, term: 1, ..Header::default() }, None::<Call>);
        submit(&mut scenario, 0, needing_disk(0..1000), Vec::new());
        let header = Header { format: Format::CURRENT, ..*scenario.databases[HERE].header() };
        scenario.entry_with(HERE, header, None::<Call>);
        pass(&mut scenario, HERE, 1, false);
        assert!(claims(&scenario) <= 64);
        Puppet::hire_with_disk(&mut scenario, HERE, 200, 1 << 20);
        let leased = leased(&scenario);
        assert_eq!(leased.len(), 200);
        assert!(leased.iter().all(|&number| number < 232), "{leased:?}");
    }
}

#[test]
fn a_wide_task_keeps_its_claim_behind_many_kinds_that_suit_no_worker() {
    let mut scenario = begun();
    let worker = Puppet::hire_with_disk(&mut scenario, HERE, 2, 1 << 20);
    submit(&mut scenario, 0, vec![task(0, Spec::default())], Vec::new());
    let wide = NewTask { slots: 2, ..needing_disk(200..201).remove(0) };
    let narrow = (201..210).map(|number| task(number, Spec::default()));
    submit(&mut scenario, 1, [with_labels(1..200), vec![wide], narrow.collect()].concat(), Vec::new());
    for _ in 0..20 {
        pass(&mut scenario, HERE, 1, false);
        worker.beat(&mut scenario);
    }
    assert_eq!(leased(&scenario), [0], "the free slot is kept for the wide task");
}

#[test]
fn an_eased_entry_starts_few_tasks_however_many_slots_are_free() {
    let mut scenario = begun();
    let worker = Puppet::hire(&mut scenario, HERE, 1000);
    pass(&mut scenario, HERE, 0, true);
    submit(&mut scenario, 0, (0..1000).map(|number| task(number, Spec::default())).collect(), Vec::new());
    let mut leases_after = |easing| {
        let header = Header { easing, held: false, ..*scenario.databases[HERE].header() };
        scenario.entry_with(HERE, header, None::<Call>);
        worker.leases(&scenario).len()
    };
    assert_eq!([leases_after(4), leases_after(0)], [128, 1000]);
}
