//! A task whose turn has come keeps it: while slots gather for it, and while it fetches the names of its inputs.

use crate::crew::{Crew, HERE, THERE};
use std::ops::Range;
use tablestack_protocol::exchange::{Blame, Outcome};
use tablestack_protocol::tasks::TaskState::{Done, Ready, Running};
use tablestack_protocol::{JobId, TaskNumber};

const URGENT: i8 = 100;
const FILE: &str = "/ref/genome";

/// Narrow tasks in a job of their own, more than any test gets through.
struct Stream(Range<TaskNumber>);

impl Stream {
    fn submit(crew: &mut Crew, at: usize) -> Stream {
        let job = std::mem::replace(&mut crew.job, JobId(2));
        let first = crew.submit_of_widths(at, [1; 3000], 0);
        crew.job = job;
        Stream(first..first + 3000)
    }

    /// Ends up to so many of its running tasks, one by one, and returns how many.
    fn finish(&self, crew: &mut Crew, most: usize) -> usize {
        let running = self.0.clone().filter(|&task| crew.states([task]) == [Running]);
        let running: Vec<_> = running.take(most).collect();
        running.iter().for_each(|&task| crew.finish(task));
        running.len()
    }

    /// Lets its tasks end every third tick, and returns whether `task` has started within so many ticks.
    fn lets_start(&self, crew: &mut Crew, task: TaskNumber, ticks: u64) -> bool {
        (0..ticks / 3).any(|_| {
            self.finish(crew, usize::MAX);
            crew.wait(3);
            crew.states([task]) == [Running]
        })
    }
}

#[test]
fn a_wide_task_keeps_its_turn_though_its_job_holds_more_slots_than_another() {
    let mut crew = Crew::new();
    crew.submit::<1>(HERE, 2, 0);
    crew.hire(HERE, 2, 0);
    let stream = Stream::submit(&mut crew, HERE);
    crew.hire(HERE, 8, 0);
    let [wide] = crew.submit(HERE, 8, 0);
    assert!(stream.lets_start(&mut crew, wide, 9));
    crew.finish(wide);
    assert_eq!(stream.finish(&mut crew, usize::MAX), 8);
}

/// So many workers of 4 slots, each with so many tasks that never end.
fn hire_with_long_tasks(crew: &mut Crew, workers: usize, long: usize) {
    for _ in 0..workers {
        crew.submit_of_widths(HERE, [long as u32], 0);
        crew.hire(HERE, 4, 0);
        // The rest of its slots must not go to the next long task.
        let rest = crew.submit_of_widths(HERE, vec![1; 4 - long], 0);
        assert!(long == 4 || crew.states([rest]) == [Running]);
    }
}

#[test]
fn a_wide_task_does_not_wait_for_a_long_task_while_another_worker_could_be_emptied() {
    for (priority, at, reserve) in [0, URGENT].into_iter().flat_map(|priority| {
        [(HERE, 0), (HERE, 4), (THERE, 0), (THERE, 4)].map(|(at, reserve)| (priority, at, reserve))
    }) {
        for (stuck, long) in [(1, 1), (1, 4), (5, 1)] {
            let mut crew = Crew::new();
            hire_with_long_tasks(&mut crew, stuck, long);
            let stream = Stream::submit(&mut crew, at);
            crew.hire(at, 4, reserve);
            crew.job = JobId(3);
            let [wide] = crew.submit(HERE, 4, priority);
            let short =
                (0..stuck).flat_map(|worker| (1..5 - long).map(move |task| worker * (5 - long) + task));
            short.for_each(|task| crew.finish(task as TaskNumber));
            assert!(stream.lets_start(&mut crew, wide, 170), "{:?}", (priority, at, reserve, stuck, long));
        }
    }
}

#[test]
fn nor_does_one_that_waits_for_a_second_opinion() {
    for at in [HERE, THERE] {
        let mut crew = Crew::new();
        hire_with_long_tasks(&mut crew, 1, 1);
        let [wide] = crew.submit(HERE, 4, 0);
        let broken = crew.hire(HERE, 4, 0);
        let stream = Stream::submit(&mut crew, at);
        crew.hire(at, 4, 0);
        crew.report(wide, Outcome::Failed { error: "not found".into(), blame: Blame::Unclear }, None);
        crew.kill(broken);
        (1..4).for_each(|task| crew.finish(task));
        // Its tasks end one at a time, so that their worker is never the emptiest by chance.
        let has_started = (0..90).any(|_| {
            stream.finish(&mut crew, 1);
            crew.wait(1);
            crew.states([wide]) == [Running]
        });
        assert!(has_started, "at partition {at}");
    }
}

#[test]
fn a_wide_task_that_no_worker_can_be_emptied_for_stops_the_others_only_for_spells() {
    let mut crew = Crew::new();
    hire_with_long_tasks(&mut crew, 2, 3);
    let stream = Stream::submit(&mut crew, HERE);
    let [wide] = crew.submit(HERE, 4, URGENT);
    [1, 3].into_iter().for_each(|task| crew.finish(task));
    let mut busy_ticks = 0;
    for _ in 0..300 {
        busy_ticks += stream.finish(&mut crew, usize::MAX);
        crew.wait(1);
    }
    assert!(busy_ticks > 150, "{busy_ticks}");
    crew.finish(0);
    stream.lets_start(&mut crew, wide, 3);
    assert_eq!(crew.states([wide]), [Running]);
}

#[test]
fn a_wide_or_urgent_task_keeps_its_slots_while_it_fetches_its_inputs() {
    for (slots, priority) in [(4, URGENT), (4, 0), (1, URGENT)] {
        let mut crew = Crew::new();
        crew.write(FILE);
        let stream = Stream::submit(&mut crew, THERE);
        crew.hire(THERE, slots, 0);
        crew.reads = Some(FILE);
        let [reader] = crew.submit(THERE, slots, priority);
        stream.finish(&mut crew, usize::MAX);
        crew.wait(10);
        assert_eq!(crew.states([reader]), [Running], "{:?}", (slots, priority));
    }
}

#[test]
fn tasks_whose_inputs_have_gone_again_by_their_next_turn_start_all_the_same() {
    let mut crew = Crew::new();
    crew.write(FILE);
    crew.reads = Some(FILE);
    let readers: [_; 3] = crew.submit(THERE, 1, 0);
    crew.reads = None;
    let others: [_; 8] = crew.submit(THERE, 1, 0);
    crew.hire(THERE, 1, 0);
    for _ in 0..6 {
        // Longer than an idle loan or read lock lasts.
        crew.wait(150);
        let running = readers.into_iter().chain(others).find(|&task| crew.states([task]) == [Running]);
        crew.finish(running.unwrap());
    }
    assert_eq!(crew.states(readers), [Done; 3]);
}

#[test]
fn inputs_on_a_partition_that_is_down_hold_slots_only_once() {
    let mut crew = Crew::new();
    crew.write(FILE);
    crew.is_split = true;
    crew.reads = Some(FILE);
    let readers: [_; 50] = crew.submit(THERE, 2, URGENT);
    crew.reads = None;
    let stream = Stream::submit(&mut crew, THERE);
    crew.hire(THERE, 2, 0);
    crew.wait(25);
    assert_eq!((crew.states(readers), stream.finish(&mut crew, usize::MAX)), ([Ready; 50], 2));
    crew.is_split = false;
    assert!(stream.lets_start(&mut crew, readers[0], 30));
}

#[test]
fn many_jobs_with_inputs_on_a_partition_that_is_down_do_not_hold_slots_in_turn() {
    let mut crew = Crew::new();
    crew.write(FILE);
    crew.is_split = true;
    let stream = Stream::submit(&mut crew, THERE);
    crew.reads = Some(FILE);
    for job in 3..20 {
        crew.job = JobId(job);
        crew.submit::<1>(THERE, 2, URGENT);
    }
    crew.hire(THERE, 2, 0);
    crew.wait(25);
    assert_eq!(stream.finish(&mut crew, usize::MAX), 2);
}

#[test]
fn a_task_on_a_partition_without_workers_gets_memory_that_a_backlog_fills() {
    for memory_mb in [10, 1000, 4000] {
        let mut crew = Crew::new();
        crew.memory_mb = 4000;
        crew.hire(HERE, 8, 0);
        crew.memory_mb = 1000;
        let Stream(backlog) = Stream::submit(&mut crew, HERE);
        crew.memory_mb = memory_mb;
        let [late] = crew.submit(THERE, 1, 0);
        for oldest in backlog.take(40) {
            if crew.states([oldest]) == [Running] {
                crew.finish(oldest);
            }
            crew.wait(1);
        }
        assert_eq!(crew.states([late]), [Running], "with {memory_mb} MB");
    }
}

#[test]
fn a_worker_that_has_come_for_a_task_with_needs_is_filled_before_it_goes_to_the_next_rival() {
    let mut crew = Crew::new();
    crew.memory_mb = 1000;
    let here = crew.submit::<8>(HERE, 1, 0);
    let there = crew.submit::<4>(THERE, 1, 0);
    crew.wait(20);
    crew.memory_mb = 4000;
    crew.hire(HERE, 8, 0);
    assert_eq!(crew.states(here)[..4], [Running; 4]);
    crew.wait(1);
    here[..4].iter().for_each(|&task| crew.finish(task));
    crew.wait(3);
    assert_eq!(crew.states(there), [Running; 4]);
}
