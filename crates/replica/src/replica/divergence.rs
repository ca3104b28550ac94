//! A replica whose tables differ from its leader's.
//!
//! Equal logs give equal tables, and a patch fits all tables between its two images. So one that does not
//! fit shows a bug, or memory that has gone bad. Nobody can tell on which side. But clients have seen the
//! leader's tables, so those count, and the follower is *diverged* until it has taken them as a checkpoint.
//!
//! Its log is sound, so it goes on saving entries and voting, even if all followers have diverged. Only its
//! tables are out of use: it runs no entry, and takes no checkpoint. It may have the longest log, so it must
//! still be able to win an election. It then serves nothing, and hands over as soon as another has that log.

use super::Replica;
use crate::context::Context;
use tablestack_tables::LoadError;

impl Replica {
    pub(super) fn is_diverged(&self) -> bool {
        self.raft.store().state.diverged
    }

    pub(super) fn diverge(&mut self, cx: &mut Context, error: &LoadError) {
        tracing::error!(
            partition = %self.partition,
            "{error}, so they differ from the leader's, which will replace them; please report this"
        );
        cx.divergences += 1;
        self.set_diverged(true);
    }

    /// The log records it, since this replica's checkpoint may be as wrong as its memory.
    pub(super) fn set_diverged(&mut self, diverged: bool) {
        let log = self.raft.mut_store();
        log.must_write |= std::mem::replace(&mut log.state.diverged, diverged) != diverged;
    }
}
