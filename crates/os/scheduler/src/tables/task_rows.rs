//! A job's tasks on one partition, by number.
//!
//! An honest submitter numbers them densely, so they lie in an array. But a call or a partition message may name any
//! number. That must cost only one row, not a page and a list of all the pages before it. So a row begins as a *stray*,
//! in a tree, and moves into the array once enough of its neighbours exist. A small job has only strays.

use super::task::Task;
use std::iter;
use std::ops::Range;
use tablestack_protocol::TaskNumber;
use tablestack_tables::{Array, Portion, Tables, Tree};

const PAGE_ROWS: TaskNumber = Array::<Task>::PAGE_ROWS as TaskNumber;
/// A page of the array is made once this many of its rows exist as strays.
const STRAYS_A_PAGE: usize = 16;

/// How each part's tasks are laid out in memory.
#[derive(Clone, Default, Tables)]
#[variables(name = "task_layout")]
pub struct TaskRows {
    /// The tasks, with those that others have only mentioned. A task that is done keeps no specification.
    #[table(name = "tasks", key(number), filter = Task::is_mentioned)]
    dense: Array<Task>,
    /// The rows whose page of the array has not been made.
    #[table(name = "tasks", key(number), filter = Task::is_mentioned)]
    strays: Tree<TaskNumber, Task>,
    /// How many rows have begun as strays. The array's list of pages grows no longer than that.
    strayed: u32,
}

impl TaskRows {
    /// A task that nobody has mentioned may or may not have a row.
    pub fn get(&self, number: TaskNumber) -> Option<&Task> {
        self.dense.get(number).or_else(|| self.strays.get(&number))
    }

    /// The row, if it is in the array and unpacked. It is for warming.
    pub(crate) fn peek(&self, number: TaskNumber) -> Option<&Task> {
        self.dense.peek(number)
    }

    pub(crate) fn edit(&mut self, number: TaskNumber) -> &mut Task {
        if !self.dense.has(number) && !self.make_page_for(number) {
            return self.strays.get_or_insert_with(&number, || {
                self.strayed += 1;
                Task::default()
            });
        }
        self.dense.edit(number)
    }

    /// Moves the strays around `number` into a new page of the array, if that is worthwhile. Returns whether it did.
    fn make_page_for(&mut self, number: TaskNumber) -> bool {
        let page = number / PAGE_ROWS;
        let is_on_page = |other: &TaskNumber| other / PAGE_ROWS == page;
        let first = page * PAGE_ROWS;
        let strays = self.strays.iter_from(&first).take_while(|(other, _)| is_on_page(other)).count();
        let is_worth_it = page <= self.strayed && strays >= STRAYS_A_PAGE;
        if is_worth_it {
            self.strays.drain_from(&first, is_on_page, |number, task| *self.dense.edit(number) = task);
        }
        is_worth_it
    }

    /// A number above that of every row. It is the start of a page.
    pub fn end(&self) -> TaskNumber {
        let last_stray = self.strays.floor(&TaskNumber::MAX);
        self.dense.end().max(last_stray.map_or(0, |(last, _)| (last + 1).next_multiple_of(PAGE_ROWS)))
    }

    /// In the order of their numbers.
    pub fn iter_from(&self, from: TaskNumber) -> impl Iterator<Item = (TaskNumber, &Task)> {
        merge(self.dense.iter_from(from), self.strays.iter_from(&from))
    }

    /// A snapshot for one look at these rows, which leaves them packed or evicted here.
    pub(crate) fn to_look_at(&self, rows: Range<TaskNumber>) -> TaskRows {
        TaskRows { dense: self.dense.to_look_at(rows), strays: self.strays.clone(), strayed: self.strayed }
    }

    /// The rows of one portion, in the order of their numbers.
    pub fn iter_portion(&self, portion: Portion) -> impl Iterator<Item = (TaskNumber, &Task)> {
        merge(self.dense.iter_portion(portion), self.strays.window(portion).iter())
    }

    /// Drops the rows from `end` on, which is the start of a page.
    pub(crate) fn truncate(&mut self, end: TaskNumber) {
        self.dense.truncate(end);
        self.strays.drain_from(&end, |_| true, |_, _| {});
    }
}

fn merge<'a>(
    dense: impl Iterator<Item = (TaskNumber, &'a Task)>,
    strays: impl Iterator<Item = &'a (TaskNumber, Task)>,
) -> impl Iterator<Item = (TaskNumber, &'a Task)> {
    let mut dense = dense.peekable();
    let mut strays = strays.map(|(number, task)| (*number, task)).peekable();
    iter::from_fn(move || match strays.peek() {
        Some(&(stray, _)) => dense.next_if(|&(number, _)| number < stray).or_else(|| strays.next()),
        None => dense.next(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows_of(numbers: &[TaskNumber]) -> TaskRows {
        let mut rows = TaskRows::default();
        numbers.iter().for_each(|&number| rows.edit(number).slots = number + 1);
        rows
    }

    #[test]
    fn rows_are_found_and_listed_in_order_wherever_they_lie() {
        let mut numbers: Vec<_> = (0..3).chain(64..200).chain([1000, 70_000]).chain(256..300).collect();
        let mut rows = rows_of(&numbers);
        numbers.sort_unstable();
        assert!(numbers.iter().all(|&number| rows.get(number).unwrap().slots == number + 1));
        let listed = rows.iter_from(2).filter(|(_, task)| task.slots > 0).map(|(number, _)| number);
        assert!(listed.eq(numbers[2..].iter().copied()));
        rows.truncate(1024);
        assert_eq!(rows.end(), 1024);
        rows.truncate(256);
        assert_eq!(rows.end(), 256);
    }

    #[test]
    fn dense_numbers_end_up_in_pages_and_sparse_ones_make_none() {
        assert!(rows_of(&(0..6400).collect::<Vec<_>>()).strays.is_empty());
        assert_eq!(rows_of(&(0..1000).map(|row| row * PAGE_ROWS).collect::<Vec<_>>()).dense.end(), 0);
        assert_eq!(rows_of(&(1 << 27..(1 << 27) + 1000).collect::<Vec<_>>()).dense.end(), 0);
    }
}
