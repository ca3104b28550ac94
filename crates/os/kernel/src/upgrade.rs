//! From format 11 to the current format. This is the only place that sees both the frozen code and the live code.
//!
//! Tables, columns and partition messages that both formats have need nothing here. `docs/formats.md` has the rules.

use crate::Os;
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{Translation, Txn, Upgrade};
use tablestack_format11 as format11;

impl Upgrade for Os {
    type From = format11::Partition;

    /// It has a step for each `#[dropped]` table or column whose contents still matter.
    fn convert(&mut self, _old: &format11::Partition, _txn: &mut Txn) {}

    /// It has an arm for each message that the live services no longer read as it was sent. [`format11::decode`] reads those.
    fn translate(_message: RawMessage) -> Option<Vec<Translation>> {
        None
    }
}
