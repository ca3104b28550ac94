//! What one worker has beside slots, and which of its GPUs a task is given.

use tablestack_protocol::limits::MAX_GPUS;
use tablestack_protocol::resources::Equipment;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outfit {
    pub equipment: Equipment,
    /// The name by which CUDA knows each of its GPUs. A task sees only those that it is given. `None` leaves the machine's
    /// GPUs open to every task.
    pub gpus: Option<Vec<String>>,
}

/// A set of positions in [`Outfit::gpus`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gpus(u64);

impl Gpus {
    pub fn positions(self) -> impl Iterator<Item = usize> {
        (0..MAX_GPUS as usize).filter(move |position| self.0 >> position & 1 == 1)
    }

    /// The first `count` GPUs that are in none of the `taken` sets.
    pub(crate) fn first_free(count: u32, taken: impl Iterator<Item = Gpus>) -> Gpus {
        if count == 0 {
            return Gpus::default();
        }
        let free = Gpus(!taken.fold(0, |all, set| all | set.0));
        Gpus(free.positions().take(count as usize).map(|position| 1 << position).sum())
    }
}
