//! A partition's state in the repair that follows an unsafe recovery.
//!
//! The recovery undoes the last entries of some partitions, on which others have already acted. Rows that span
//! partitions may then contradict each other. As with `fsck`, the whole cluster serves nothing until they agree again.
//!
//! A service joins the repair by handling [`Occasion::Repair`](crate::Occasion::Repair), which announces each
//! [`Phase`]. The service does long work in steps, by messages to itself, and may send messages to other partitions.
//! It is told of no tick meanwhile, and nothing that it frees is freed: it must [count](crate::Txn::count) every
//! reference that it still holds instead.
//!
//! Another unsafe recovery may come at any moment, and starts the repair again. The old repair's messages then arrive
//! during [`Phase::End`], where a service must drop them, unless they carry the only copy of a row.

use std::collections::BTreeSet;
use tablestack_tables::Tables;
use tablestack_wire::PartitionId;
use tablestack_wire::limits::MAX_UNSAFE_RECOVERIES;
use tablestack_wire::repair::{Findings, Phase, Progress};

/// One step of a scan works through this many rows.
pub const ROWS_A_STEP: usize = 1024;
/// Serial numbers have 48 bits, of which each unsafe recovery gets a range of this size.
const SERIALS_A_RECOVERY: u64 = (1 << 48) / (MAX_UNSAFE_RECOVERIES as u64 + 1);

/// How far the partition has come in the repair after an unsafe recovery.
#[derive(Clone, Default, Tables)]
pub struct Repair {
    /// The number of the unsafe recovery that the latest repair follows.
    pub(crate) recovery: u32,
    /// The same for the repair before.
    pub(crate) recovery_before: u32,
    /// The phase of the latest repair, if there has been one.
    pub(crate) phase: Option<Phase>,
    /// The partitions that have forgotten batches which this one had received from them.
    pub(crate) ahead_of: BTreeSet<PartitionId>,
    /// Whether partition 0 waits for this partition's report.
    pub(crate) is_polled: bool,
    /// Whether the partition has done any work since its last report.
    pub(crate) has_worked: bool,
    /// The partition's share of a checksum. All shares add up to 0 if the partitions agree.
    pub(crate) balance: u64,
    /// How many rows have failed the check.
    pub(crate) flaws: u64,
    #[column(flatten)]
    pub(crate) findings: Findings,
    /// On partition 0: the partitions that have yet to report in this wave.
    pub(crate) awaited: BTreeSet<PartitionId>,
    /// On partition 0: whether any report of this wave has told of work.
    pub(crate) any_worked: bool,
    /// On partition 0: the sum of the balances in this wave.
    pub(crate) all_balances: u64,
    /// On partition 0: the sum of the flaws in this wave.
    pub(crate) all_flaws: u64,
    /// On partition 0: whether the check has failed.
    pub(crate) has_failed: bool,
}

impl Repair {
    /// The phase, while a repair is under way.
    #[inline]
    pub fn phase(&self) -> Option<Phase> {
        self.phase.filter(|&phase| phase != Phase::Serve)
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        self.phase().is_some()
    }

    /// Whether entries may just have been lost. If not, the repair only cleans up after an earlier release's recovery.
    pub fn follows_loss(&self) -> bool {
        self.recovery > 0
    }

    /// Whether `other` has forgotten something that it told this partition. Its rows may then be older than those here.
    pub fn is_ahead_of(&self, other: PartitionId) -> bool {
        self.ahead_of.contains(&other)
    }

    /// Moves a 48-bit counter past every number that it may have given out in the lost time.
    ///
    /// The lost time may include earlier recoveries and their leaps, so the leap grows with the recoveries since the
    /// last one that this partition remembers.
    pub fn leap(&self, serial: u64) -> u64 {
        let recoveries = u64::from(self.recovery - self.recovery_before);
        let own_range = u64::from(self.recovery) * SERIALS_A_RECOVERY;
        own_range.max(serial + recoveries * SERIALS_A_RECOVERY / 2)
    }

    pub fn progress(&self) -> Option<Progress> {
        Some(Progress { phase: self.phase?, has_failed: self.has_failed, findings: self.findings })
    }
}

/// Copies the rows for one step of a scan. Also returns the key at which the next step begins, if rows are left.
pub fn step_of<'a, K: Clone + 'a, V: Clone + 'a>(
    mut rows: impl Iterator<Item = &'a (K, V)>,
) -> (Vec<(K, V)>, Option<K>) {
    let step = rows.by_ref().take(ROWS_A_STEP).cloned().collect();
    (step, rows.next().map(|(key, _)| key.clone()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_leaps_however_far_it_has_come_and_past_any_leap_that_was_undone() {
        let leap = |recovery, serial| Repair { recovery, ..Repair::default() }.leap(serial);
        for serial in [0, SERIALS_A_RECOVERY - 1, 5 * SERIALS_A_RECOVERY] {
            let lost = 1 << 30;
            assert!(leap(1, serial) > serial + lost);
            assert!(leap(2, serial) > leap(1, serial + lost) + lost);
        }
    }
}
