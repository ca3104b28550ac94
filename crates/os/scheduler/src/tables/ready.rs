//! One job's [queues](super::queue) of ready tasks.

use super::descent::Descent;
use super::part::Part;
use super::queue::{Footprint, QueueKey};
use super::task::Task;
use std::iter::successors;
use std::mem;
use tablestack_engine::OrBroken;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Format, TaskNumber, Time};
use tablestack_tables::Tree;

impl Part {
    /// How many of its tasks are queued for slots.
    pub fn queued(&self) -> usize {
        self.ready.len()
    }

    pub(crate) fn places(&self) -> impl Iterator<Item = QueueKey> {
        self.ready.iter().map(|&(place, ())| place)
    }

    pub(crate) fn is_queued(&self, place: QueueKey) -> bool {
        self.ready.contains(&place)
    }

    pub(crate) fn enqueue(&mut self, number: TaskNumber) {
        let task = self.tasks.edit(number);
        if task.pending().or_broken("a task that becomes ready is not done").is_some() {
            task.follow(&self.steering);
            task.state = TaskState::Ready;
            let place = QueueKey::of(number, task);
            self.take_place(place);
        }
    }

    /// Changes the queue that has this place, and keeps the index of [kinds](super::kinds) true.
    #[inline]
    fn edit_queue<R>(&mut self, place: QueueKey, edit: impl FnOnce(&mut Tree<QueueKey, ()>) -> R) -> R {
        if !place.class.has_kind() || !Format::in_force().has::<15>() {
            return edit(&mut self.ready);
        }
        let first = place.footprint().first_place();
        let old_head = self.first_from(first);
        let result = edit(&mut self.ready);
        let new_head = self.first_from(first);
        self.kinds.replace(old_head, new_head);
        result
    }

    pub(crate) fn index_kinds(&mut self) {
        for head in Vec::from_iter(self.all_heads().filter(|head| head.class.has_kind())) {
            self.kinds.replace(None, Some(head));
        }
    }

    pub(crate) fn take_place(&mut self, place: QueueKey) {
        if self.edit_queue(place, |ready| ready.insert(place, ()).is_none()) {
            self.levels.add((place.class.has_needs(), place.priority.0), 1);
            if place.class.has_memory() {
                self.ready_sizes.insert(place.by_size(), ());
            }
        }
    }

    /// Returns whether the task was queued.
    pub(crate) fn leave_place(&mut self, place: QueueKey) -> bool {
        let was_queued = self.edit_queue(place, |ready| ready.remove(&place).is_some());
        if was_queued {
            self.levels.add((place.class.has_needs(), place.priority.0), -1);
            if place.class.has_memory() {
                self.ready_sizes.remove(&place.by_size());
            }
        }
        was_queued
    }

    pub(crate) fn clear_queues(&mut self) {
        (self.ready, self.ready_sizes, self.levels, self.kinds) = Default::default();
    }

    /// Format 11 had the places in another order, and no counts.
    pub(crate) fn sort_queues(&mut self) {
        let unsorted = mem::take(&mut self.ready);
        self.clear_queues();
        unsorted.iter().for_each(|&(place, ())| self.take_place(place));
    }

    /// The first place of each queue that a dispatch looks at, in their order.
    pub(crate) fn heads(&self) -> impl Iterator<Item = QueueKey> {
        let is_windowed = self.kinds.exceed_window();
        let all = (!is_windowed).then(|| self.all_heads()).into_iter().flatten();
        all.chain(if is_windowed { self.heads_in_window() } else { Vec::new() })
    }

    fn heads_in_window(&self) -> Vec<QueueKey> {
        let first_from = |from: Footprint| Some(self.ready.iter_from(&from.first_place()).next()?.0);
        let next = |head: &QueueKey| match head.class.has_kind() {
            true => first_from(Footprint { slots: head.slots.checked_add(1)?, ..Footprint::default() }),
            false => first_from(head.footprint().next()?),
        };
        let plain = successors(first_from(Footprint::default()), next).filter(|head| !head.class.has_kind());
        let mut heads = Vec::from_iter(plain.chain(self.kinds.window()));
        heads.sort_unstable();
        heads.dedup();
        heads
    }

    pub(crate) fn all_heads(&self) -> impl Iterator<Item = QueueKey> {
        let first = self.ready.first().map(|&(first, ())| first);
        successors(first, |head| {
            Some(self.ready.iter_from(&head.footprint().next()?.first_place()).next()?.0)
        })
    }

    /// The first place of the same queue, from this one on.
    pub(crate) fn first_from(&self, from: QueueKey) -> Option<QueueKey> {
        self.ready
            .iter_from(&from)
            .next()
            .map(|&(place, ())| place)
            .filter(|it| it.footprint() == from.footprint())
    }

    pub(crate) fn is_in_descent(&self, place: &QueueKey) -> bool {
        Descent::could_have(place)
            && self.tasks.get(place.number).is_some_and(|task| self.descent.has(place.number, task))
    }

    /// A new descent, if the last has nothing left to put in order, and a new one would.
    pub(crate) fn next_descent(&self, now: Time) -> Option<Descent> {
        let wide = || self.heads().filter(Descent::could_have);
        let is_due =
            wide().filter(|head| self.is_in_descent(head)).nth(1).is_none() && wide().nth(1).is_some();
        is_due.then(|| Some(Descent::new(wide().map(|head| head.number).min()?, now)))?
    }

    /// The task of this footprint that needs the least memory, if they need any.
    pub(crate) fn smallest(&self, footprint: Footprint) -> Option<QueueKey> {
        let (key, ()) = self.ready_sizes.iter_from(&footprint.first_place().by_size()).next()?;
        Some(QueueKey::from_size(key)).filter(|place| place.footprint() == footprint)
    }

    /// Whether a queued task differs from this place in its number at most.
    pub(crate) fn has_one_like(&self, place: QueueKey) -> bool {
        let first = QueueKey { number: 0, ..place };
        let found = match place.class.has_memory() {
            true => {
                self.ready_sizes.iter_from(&first.by_size()).next().map(|(key, ())| QueueKey::from_size(key))
            }
            false => self.first_from(first),
        };
        found.is_some_and(|found| QueueKey { number: 0, ..found } == first)
    }

    /// The largest task of each queue whose tasks do not fit every worker.
    pub fn demanding_tasks(&self) -> impl Iterator<Item = &Task> {
        let largest = |head: QueueKey| {
            let last =
                self.ready_sizes.floor(&head.footprint().last_size()).filter(|_| head.class.has_memory());
            last.map_or(head, |(key, ())| QueueKey::from_size(key))
        };
        let heads = self.all_heads().filter(|head| head.slots > 1 || head.class.has_needs());
        heads.filter_map(move |head| self.tasks.get(largest(head).number))
    }
}
