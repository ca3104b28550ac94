//! Transactions on names.
//!
//! A transaction runs on one partition, at one instant. It is [planned](plan) against the rows at hand, and its
//! [`changes`] are applied if those were enough. Otherwise it is [`parked`], with a lock request for each row that it
//! missed, and planned again when the rows have arrived.
//!
//! Every path is resolved from the root, so a move has its destination's ancestors at hand, and two moves can never
//! make a loop.

mod changes;
mod parked;
mod plan;

pub(crate) use changes::Changes;
pub(crate) use plan::{Plan, Stop};

use crate::tables::{Files, PathCache, Trail, TxnTimestamp};
use tablestack_engine::System;
use tablestack_protocol::{JobId, TaskRef};

impl Files {
    /// Plans a transaction, whose steps `give` adds. `parked` identifies it if it has waited before.
    /// Only a task has `trails`, and only a task sends walks.
    #[inline]
    pub(crate) fn plan<'p>(
        &mut self,
        system: &System,
        parked: Option<TxnTimestamp>,
        writer: Option<(JobId, TaskRef)>,
        trails: Option<&[Trail]>,
        give: impl FnMut(&mut Plan<'_, 'p>),
    ) -> Result<Changes, Stop> {
        let mut cache = self.names.swap_cache(PathCache::default());
        let planned = Plan::new(self, &mut cache, system, writer).run(parked, trails, give);
        self.names.swap_cache(cache);
        planned
    }
}
