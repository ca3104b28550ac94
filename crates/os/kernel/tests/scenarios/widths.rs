//! Wide and narrow tasks in one job.

use crate::crew::{Crew, HERE};
use tablestack_protocol::tasks::TaskState::{Done, Ready, Reserved, Running};

#[test]
fn a_backlog_of_wide_tasks_runs_widest_first_when_the_first_of_them_has_its_turn() {
    let mut crew = Crew::new();
    crew.submit_of_widths(HERE, [1, 1, 1, 1, 5, 8, 7], 0);
    crew.hire(HERE, 8, 0);
    assert_eq!(crew.states([3, 4, 5, 6]), [Running, Ready, Ready, Ready]);
    [0, 1, 2, 3, 5, 6, 4].into_iter().for_each(|task| crew.finish(task));
}

#[test]
fn a_wider_task_that_comes_later_does_not_put_off_those_that_wait() {
    let mut crew = Crew::new();
    crew.submit_of_widths(HERE, [5, 6, 7], 0);
    crew.hire(HERE, 8, 0);
    crew.wait(1);
    let [late] = crew.submit(HERE, 8, 0);
    crew.finish(2);
    assert_eq!(crew.states([1, late]), [Running, Ready]);
}

#[test]
fn narrow_tasks_use_the_slots_that_a_waiting_wide_one_does_not_need() {
    let mut crew = Crew::new();
    let [first] = crew.submit(HERE, 5, 0);
    crew.hire(HERE, 8, 0);
    let wide = crew.submit_of_widths(HERE, [6, 1, 1, 1], 0);
    assert_eq!(crew.states([wide, wide + 1, wide + 2, wide + 3]), [Ready, Running, Running, Ready]);
    crew.finish(first);
    assert_eq!(crew.states([wide]), [Running]);
}

#[test]
fn a_reserve_that_is_full_of_wide_tasks_takes_narrow_ones_for_the_gaps() {
    let mut crew = Crew::new();
    let wide: [_; 9] = crew.submit(HERE, 7, 0);
    let narrow: [_; 9] = crew.submit(HERE, 1, 0);
    crew.hire(HERE, 8, 14);
    crew.wait(3);
    crew.finish(narrow[0]);
    crew.wait(1);
    crew.finish(narrow[1]);
    assert_eq!(crew.states([wide[0], wide[2], wide[4]]), [Running, Reserved, Ready]);
    assert_eq!(crew.states([narrow[1], narrow[2], narrow[3]]), [Done, Running, Reserved]);
}
