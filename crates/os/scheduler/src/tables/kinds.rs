//! Which of a job's queues a dispatch looks at, if there are very many.
//!
//! Each set of labels, resources and scratch room is a *kind*, and has queues of its own. With a folder for each sample,
//! every task has another kind. A dispatch must not cost more for that, so it sees only a *window* of those queues. Half
//! of the window has the queues that go first. The other half moves on at each tick, since those may fit no worker.

use super::queue::QueueKey;
use std::cmp::Reverse;
use tablestack_protocol::TaskNumber;
use tablestack_tables::{Tables, Tree};

const HALF_WINDOW: usize = 16;

/// A task's priority and number.
type Turn = (Reverse<i8>, TaskNumber);

/// The position of each job's window on its queues, if it has very many.
#[derive(Clone, Default, Tables)]
#[variables(name = "part_windows")]
pub(crate) struct Kinds {
    /// The first task of each queue whose tasks need labels, resources or scratch room.
    #[table(name = "queue_heads", key(priority, number), value(place))]
    heads: Tree<Turn, QueueKey>,
    /// Where the moving half of the window begins, unless that is right behind the other half.
    moved_to: Option<Turn>,
}

fn turn(place: QueueKey) -> Turn {
    (place.priority, place.number)
}

impl Kinds {
    /// The first task of a queue has changed.
    pub fn replace(&mut self, old: Option<QueueKey>, new: Option<QueueKey>) {
        if old != new {
            old.into_iter().for_each(|old| _ = self.heads.remove(&turn(old)));
            new.into_iter().for_each(|new| _ = self.heads.insert(turn(new), new));
        }
    }

    pub fn exceed_window(&self) -> bool {
        self.heads.len() > 2 * HALF_WINDOW
    }

    /// The first task of each queue, in the order of their turns. They begin with the first that is not ahead of `from`.
    pub fn heads_from(&self, from: Option<QueueKey>) -> impl Iterator<Item = QueueKey> {
        self.heads.iter_from(&from.map_or((Reverse(i8::MAX), 0), turn)).map(|&(_, place)| place)
    }

    pub fn window(&self) -> impl Iterator<Item = QueueKey> {
        self.heads_from(None).take(HALF_WINDOW).chain(self.behind_fixed_half().take(HALF_WINDOW))
    }

    pub fn move_window(&mut self) {
        let next = self.behind_fixed_half().nth(HALF_WINDOW);
        self.moved_to = next.map(turn);
    }

    fn behind_fixed_half(&self) -> impl Iterator<Item = QueueKey> {
        let from = self.heads_from(None).nth(HALF_WINDOW).map(|it| Some(turn(it)).max(self.moved_to));
        from.flatten().into_iter().flat_map(|from| self.heads.iter_from(&from)).map(|&(_, place)| place)
    }
}
