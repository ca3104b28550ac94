//! How far a scrub is with a [`ReadBack`](tablestack_replica::Effect::ReadBack).

use parking_lot::Mutex;

/// Damage that outlasts so many passes is left to the usual slow ones.
const HURRIED_PASSES: u32 = 100;

/// It ends with the first pass that begins after it was raised, and meets no damage that could be mended.
#[derive(Default)]
pub struct Doubt(Mutex<State>);

#[derive(Default, PartialEq)]
enum State {
    #[default]
    Cleared,
    Raised,
    /// With the number of passes that have met damage.
    Reading(u32),
}

impl Doubt {
    pub fn raise(&self) {
        *self.0.lock() = State::Raised;
    }

    pub fn begin_pass(&self) {
        let mut state = self.0.lock();
        if *state == State::Raised {
            *state = State::Reading(0);
        }
    }

    pub fn end_pass(&self, met_damage: bool) {
        let mut state = self.0.lock();
        if let State::Reading(failed) = *state {
            *state = if met_damage { State::Reading(failed.saturating_add(1)) } else { State::Cleared };
        }
    }

    pub fn is_open(&self) -> bool {
        *self.0.lock() != State::Cleared
    }

    pub fn is_hurried(&self) -> bool {
        matches!(*self.0.lock(), State::Raised | State::Reading(..HURRIED_PASSES))
    }

    pub fn awaits_mending(&self) -> bool {
        matches!(*self.0.lock(), State::Reading(1..))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_pass_without_damage_clears_a_doubt() {
        let doubt = Doubt::default();
        doubt.begin_pass();
        doubt.raise();
        doubt.end_pass(false);
        for _ in 0..HURRIED_PASSES {
            assert!(doubt.is_open() && doubt.is_hurried());
            doubt.begin_pass();
            doubt.end_pass(true);
        }
        assert!(doubt.is_open() && doubt.awaits_mending() && !doubt.is_hurried());
        doubt.begin_pass();
        doubt.end_pass(false);
        assert!(!doubt.is_open() && !doubt.awaits_mending());
    }
}
