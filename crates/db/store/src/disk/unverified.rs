//! The part of a blob log whose extents are not known to be on the disk. The [refill](crate::damage) works it off.
//!
//! None of this is saved, because every start puts all that its checkpoint covers here.

use parking_lot::Mutex;
use std::ops::Range;
use tablestack_wire::content::Address;

/// The extents that begin at these addresses, in the tables of entry `index` or any later one.
pub struct Stretch {
    pub addresses: Range<Address>,
    pub index: u64,
}

#[derive(Default)]
pub struct Unverified(Mutex<State>);

#[derive(Default)]
struct State {
    /// It covers all that were added since the last pass began.
    waiting: Option<Stretch>,
    is_in_pass: bool,
}

impl Unverified {
    pub fn is_empty(&self) -> bool {
        let state = self.0.lock();
        state.waiting.is_none() && !state.is_in_pass
    }

    pub fn add(&self, new: Stretch) {
        let waiting = &mut self.0.lock().waiting;
        *waiting = Some(match waiting.take() {
            Some(old) => old.cover(new),
            None => new,
        });
    }

    /// Gives all that waits to `pass`, which must add again what it could not settle. Only one thread may call this.
    pub fn work_off<E>(&self, pass: impl FnOnce(Stretch) -> Result<(), E>) -> Result<(), E> {
        let mut state = self.0.lock();
        let Some(stretch) = state.waiting.take() else { return Ok(()) };
        state.is_in_pass = true;
        drop(state);
        pass(stretch)?;
        self.0.lock().is_in_pass = false;
        Ok(())
    }
}

impl Stretch {
    fn cover(self, other: Stretch) -> Stretch {
        let start = self.addresses.start.min(other.addresses.start);
        let end = self.addresses.end.max(other.addresses.end);
        Stretch { addresses: start..end, index: self.index.max(other.index) }
    }
}
