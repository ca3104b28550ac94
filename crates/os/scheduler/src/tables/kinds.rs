//! Which of a job's queues a dispatch looks at, if there are very many.
//!
//! Each set of labels, resources and scratch room is a *kind*, and has queues of its own. With a folder for each sample,
//! every task has another kind. A dispatch must not cost more for that, so it sees only a *window* of those queues. The window has three
//! panes. One has the queues that go first. Since those may suit no worker, another has the first *candidates*: the queues that
//! have not been found unsuited to all of the partition's workers. The third moves on at each tick, so that every queue asks
//! other partitions for workers in time.

use super::queue::QueueKey;
use std::cmp::Reverse;
use tablestack_protocol::TaskNumber;
use tablestack_tables::{Tables, Tree};

pub(crate) const PANE: usize = 16;

/// A task's priority and number.
type Turn = (Reverse<i8>, TaskNumber);

/// The position of each job's window on its queues, if it has very many.
#[derive(Clone, Default, Tables)]
#[variables(name = "part_windows")]
pub(crate) struct Kinds {
    /// The first task of each queue whose tasks need labels, resources or scratch room.
    #[table(name = "queue_heads", key(priority, number), value(place))]
    heads: Tree<Turn, QueueKey>,
    /// Those of `queue_heads` that have not been found unsuited to all of the partition's workers.
    #[table(name = "candidate_heads", key(priority, number), value(place))]
    candidates: Tree<Turn, QueueKey>,
    /// Where the moving pane of the window begins, unless that is right behind the first.
    moved_to: Option<Turn>,
}

fn turn(place: QueueKey) -> Turn {
    (place.priority, place.number)
}

impl Kinds {
    /// The first task of a queue has changed.
    pub fn replace(&mut self, old: Option<QueueKey>, new: Option<QueueKey>) {
        if old != new {
            for tree in [&mut self.heads, &mut self.candidates] {
                old.into_iter().for_each(|old| _ = tree.remove(&turn(old)));
                new.into_iter().for_each(|new| _ = tree.insert(turn(new), new));
            }
        }
    }

    pub fn is_candidate(&self, head: QueueKey) -> bool {
        self.candidates.contains(&turn(head))
    }

    pub fn set_candidate(&mut self, head: QueueKey, is_candidate: bool) {
        match is_candidate {
            true => self.candidates.insert(turn(head), head),
            false => self.candidates.remove(&turn(head)),
        };
    }

    pub fn candidates_from(&self, from: Option<QueueKey>) -> impl Iterator<Item = QueueKey> {
        self.candidates.iter_from(&from.map_or((Reverse(i8::MAX), 0), turn)).map(|&(_, place)| place)
    }

    pub fn exceed_window(&self) -> bool {
        self.heads.len() > 2 * PANE
    }

    /// The first task of each queue, in the order of their turns. They begin with the first that is not ahead of `from`.
    pub fn heads_from(&self, from: Option<QueueKey>) -> impl Iterator<Item = QueueKey> {
        self.heads.iter_from(&from.map_or((Reverse(i8::MAX), 0), turn)).map(|&(_, place)| place)
    }

    /// A queue may be in two panes, and then comes twice.
    pub fn window(&self) -> impl Iterator<Item = QueueKey> {
        let first = self.heads_from(None).take(PANE).chain(self.candidates_from(None).take(PANE));
        first.chain(self.behind_first_pane().take(PANE))
    }

    pub fn move_window(&mut self) {
        let next = self.behind_first_pane().nth(PANE);
        self.moved_to = next.map(turn);
    }

    fn behind_first_pane(&self) -> impl Iterator<Item = QueueKey> {
        let from = self.heads_from(None).nth(PANE).map(|it| Some(turn(it)).max(self.moved_to));
        from.flatten().into_iter().flat_map(|from| self.heads.iter_from(&from)).map(|&(_, place)| place)
    }
}
