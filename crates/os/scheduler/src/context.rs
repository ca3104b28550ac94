//! What the scheduler can reach besides its own tables.

use crate::tables::Scheduler;
use tablestack_engine::Txn;
use tablestack_files::Namespace;
use tablestack_lineage::Recorder;
use tablestack_mail::Post;
use tablestack_tables::Persist;

/// What the scheduler's procedures get besides its tables. Functions that need only the transaction take only that.
pub struct Context<'a> {
    pub txn: &'a mut Txn,
    pub files: Namespace<'a>,
    pub mail: Post<'a>,
    pub lineage: Recorder<'a>,
}

impl Scheduler {
    /// Work that can touch rows all over the tables calls this between its steps. It changes no row.
    pub(crate) fn pack_if_swollen(&mut self, Context { txn, files, .. }: &mut Context) {
        txn.pack_if_swollen(|sweep| {
            self.pack(sweep);
            files.pack(sweep);
        });
    }
}
