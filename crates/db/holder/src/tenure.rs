//! Whether this process is the one that acts as its holder. Another may run on a clone of its folder.
//!
//! A process that has been replaced never acts again. The owners have counted the other's copies since, and only a new
//! start compares this disk with their rows.

use tablestack_wire::holders::{Life, Standing};

/// The random half of a life.
const RANDOM: Life = u32::MAX as Life;
/// A rival is alive once so many of its heartbeats have been seen. The first ones may be a dead process's last.
const RIVALS_BEATS: u8 = 4;

#[derive(Clone, Copy, Default)]
pub struct Tenure {
    pub life: Life,
    /// The map partition has accepted this process.
    pub has_begun: bool,
    /// How many heartbeats of another process have kept this one out, and the tick of the last.
    rivals_beats: u8,
    rival_heard_at: Option<u64>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Claim {
    Accepted,
    /// The life was too low, and has been raised.
    Raised,
    /// The other process may be dead.
    Waiting,
    /// The other process is alive.
    Refused,
    Replaced,
}

impl Tenure {
    pub fn new(random: u64) -> Tenure {
        Tenure { life: (random & RANDOM).max(1), ..Tenure::default() }
    }

    /// Whether another process has been seen to beat on. After a power cut every holder waits for a dead one, and must
    /// take blocks meanwhile.
    pub fn is_kept_out(&self) -> bool {
        !self.has_begun && self.rivals_beats > 1
    }

    /// Takes in the answer to a heartbeat.
    pub fn hear(&mut self, standing: Standing) -> Claim {
        if standing.life == self.life {
            self.has_begun = true;
            return Claim::Accepted;
        }
        let successor = (standing.life | RANDOM).saturating_add(1 + (self.life & RANDOM));
        match (self.has_begun, self.life < successor) {
            (true, true) => return Claim::Replaced,
            (false, true) => {
                self.life = successor;
                return Claim::Raised;
            }
            // If this life has begun, an unsafe recovery has brought an earlier one back.
            (_, false) => {}
        }
        if self.rival_heard_at.replace(standing.heard_at) != Some(standing.heard_at) {
            self.rivals_beats = self.rivals_beats.saturating_add(1);
        }
        match (self.rivals_beats < RIVALS_BEATS, self.has_begun) {
            (true, _) => Claim::Waiting,
            (false, false) => Claim::Refused,
            (false, true) => Claim::Replaced,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::cluster::StoreState;

    fn row(life: Life, heard_at: u64) -> Standing {
        Standing {
            state: StoreState::Active,
            map_version: 0,
            news: Default::default(),
            bulletin: 0,
            life,
            heard_at,
            is_restoring: false,
        }
    }

    #[test]
    fn a_process_outwaits_a_dead_one_and_gives_way_for_good_to_a_later_one() {
        let mut tenure = Tenure::new(5);
        assert_eq!(tenure.hear(row(9, 100)), Claim::Raised);
        (0..50).for_each(|_| assert_eq!(tenure.hear(row(9, 100)), Claim::Waiting));
        assert!(tenure.life > 9 && !tenure.is_kept_out());
        let mut beside_a_rival = tenure;
        assert_eq!(beside_a_rival.hear(row(9, 120)), Claim::Waiting);
        assert!(beside_a_rival.is_kept_out());
        assert_eq!(tenure.hear(row(tenure.life, 180)), Claim::Accepted);
        assert!(!tenure.is_kept_out());
        assert_eq!(tenure.hear(row(tenure.life + 1, 300)), Claim::Replaced);
    }
}
