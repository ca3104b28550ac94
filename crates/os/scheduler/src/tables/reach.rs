//! What a partition has learned of volumes whose first holders are all down.

use tablestack_protocol::volumes::VolumeId;
use tablestack_tables::{Tables, Tree};

/// When the tasks that wait for holders are looked at again.
#[derive(Clone, Default, Tables)]
pub(crate) struct Reach {
    /// The volumes about which their owners have been asked.
    #[table(key(volume))]
    pub doubted_volumes: Tree<VolumeId, ()>,
    /// The volumes for whose first holders no task need wait, as their owners have said.
    #[table(key(volume))]
    pub moved_volumes: Tree<VolumeId, ()>,
    /// The tick at which the questions began anew.
    pub asked_since: u64,
    /// Whether an owner has answered since the last look.
    pub has_news: bool,
}
