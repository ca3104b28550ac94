//! Whether one task waits for another, directly or through others.
//!
//! This is a bidirectional search (Pohl, 1971), which always extends the side that has cost less. A barrier between
//! thousands of writers and thousands of readers is then met from both sides, and never crossed. The forward side is
//! kept while questions are about the same earlier task, so all readers of one file share a search.

use crate::graph::Index;
use rayon::slice::ParallelSliceMut;
use std::collections::VecDeque;

pub(crate) struct Reach {
    forward: Side,
    backward: Side,
    steps_left: usize,
}

/// A breadth-first search along the edges, or against them.
struct Side {
    /// The neighbours of task `n` are `neighbours[starts[n]..starts[n + 1]]`.
    neighbours: Vec<Index>,
    starts: Vec<usize>,
    origin: Option<Index>,
    /// A task has been seen if its mark is the number of this search.
    marks: Vec<u32>,
    search: u32,
    queue: VecDeque<Index>,
}

impl Reach {
    /// Each edge is `(earlier, later)`. All questions together may follow `steps` edges.
    pub fn new(tasks: usize, edges: Vec<(Index, Index)>, steps: usize) -> Reach {
        let backward = Side::new(tasks, edges.iter().map(|&(earlier, later)| (later, earlier)).collect());
        Reach { forward: Side::new(tasks, edges), backward, steps_left: steps }
    }

    /// There is no answer once the steps are used up. No task waits for itself.
    pub fn waits_for(&mut self, later: Index, earlier: Index) -> Option<bool> {
        let Reach { forward, backward, steps_left } = self;
        if forward.origin != Some(earlier) {
            forward.restart(earlier);
        }
        backward.restart(later);
        let (mut have_met, mut ahead, mut behind) = (forward.has_seen(later), 0, 0);
        while !have_met && let Some((next_ahead, next_behind)) = forward.next_cost().zip(backward.next_cost())
        {
            have_met = if ahead + next_ahead <= behind + next_behind {
                ahead += next_ahead;
                forward.extend(backward)
            } else {
                behind += next_behind;
                backward.extend(forward)
            };
        }
        *steps_left = steps_left.checked_sub(1 + ahead + behind)?;
        Some(have_met && later != earlier)
    }
}

impl Side {
    fn new(tasks: usize, mut edges: Vec<(Index, Index)>) -> Side {
        edges.par_sort_unstable();
        let mut starts = vec![0; tasks + 1];
        edges.iter().for_each(|&(from, _)| starts[from as usize + 1] += 1);
        (0..tasks).for_each(|task| starts[task + 1] += starts[task]);
        let neighbours = edges.into_iter().map(|(_, to)| to).collect();
        Side { neighbours, starts, origin: None, marks: vec![0; tasks], search: 0, queue: VecDeque::new() }
    }

    fn restart(&mut self, origin: Index) {
        (self.origin, self.search) = (Some(origin), self.search + 1);
        self.marks[origin as usize] = self.search;
        self.queue.clear();
        self.queue.push_back(origin);
    }

    fn has_seen(&self, task: Index) -> bool {
        self.marks[task as usize] == self.search
    }

    fn next_cost(&self) -> Option<usize> {
        self.queue.front().map(|&task| 1 + self.starts[task as usize + 1] - self.starts[task as usize])
    }

    /// Visits the next task's neighbours, and returns whether the `other` side has seen any of them.
    fn extend(&mut self, other: &Side) -> bool {
        let Some(task) = self.queue.pop_front() else { return false };
        let neighbours = &self.neighbours[self.starts[task as usize]..self.starts[task as usize + 1]];
        for &next in neighbours {
            if std::mem::replace(&mut self.marks[next as usize], self.search) != self.search {
                self.queue.push_back(next);
            }
        }
        neighbours.iter().any(|&next| other.has_seen(next))
    }
}
