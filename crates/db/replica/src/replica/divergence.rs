//! A replica whose tables differ from its leader's.
//!
//! Equal logs give equal tables, and a delta fits all tables between its two snapshots. So a delta that does not fit
//! shows a bug, or memory that has gone bad. Nobody can tell on which side. But clients have seen the leader's tables,
//! so those count, and the follower is *diverged* until it has taken them as a checkpoint. The [audit](super::audit)
//! finds what no delta shows. It goes by a majority, so it can also find that the leader has diverged.
//!
//! A diverged replica's log is sound, so it goes on saving entries and voting, even if all followers have diverged.
//! Only its tables are out of use: it runs no entry, and takes no checkpoint. It may have the longest log, so it must
//! still be able to win an election. It then serves nothing, and transfers its leadership as soon as another replica
//! has that log.

use super::Replica;
use crate::context::Context;
use std::fmt::Display;

impl Replica {
    pub(super) fn is_diverged(&self) -> bool {
        self.raft.store().state.diverged
    }

    pub(super) fn diverge(&mut self, cx: &mut Context, why: impl Display) {
        tracing::error!(
            partition = %self.partition,
            "{why}. They differ from the leader's or the majority's, and will be replaced; please report this"
        );
        cx.divergences += 1;
        self.set_diverged(true);
        // The samples so far were of the tables that are to be replaced.
        self.audit = Default::default();
        if self.leader.is_some() {
            self.step_down(cx);
        }
    }

    /// The mark is saved with the log, since this replica's checkpoint may be as wrong as its memory.
    pub(super) fn set_diverged(&mut self, diverged: bool) {
        let log = self.raft.mut_store();
        log.must_write |= std::mem::replace(&mut log.state.diverged, diverged) != diverged;
    }
}
