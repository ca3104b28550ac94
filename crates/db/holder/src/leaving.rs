//! Whether a holder that is being drained may be erased.
//!
//! An owner knows only the holders that its rows name. One that it has relieved may still have the file, and by now the last
//! good copy of a block. Only the holder can say that it has not.

use crate::holder::Holder;
use crate::review::Standing;
use tablestack_driver::Result;
use tablestack_wire::Refusal;

impl Holder {
    /// Whether the owners' fresh verdicts leave nothing to be had from any file here. It stops at the first file that is
    /// wanted or has yet to be deleted, since the reviews deal with many files faster.
    pub(crate) async fn is_spent(&self) -> Result<bool> {
        let driver = self.driver.lock().clone().ok_or(Refusal::Mending)?;
        let files = self.volumes.lock().clone();
        for (volume, held) in files {
            if !self.may_own(volume.owner) || held.state.lock().unknown_since.is_some() {
                continue;
            }
            let is_spent = match self.look_up(&driver, volume).await? {
                Standing::Open { .. } => false,
                // A volume with a lost block keeps its pieces, and its owner says whether they are needed.
                Standing::Closed { listing, .. } => {
                    listing.part.is_some() && listing.is_leaving && !listing.is_spare()
                }
                Standing::Elsewhere if held.state.lock().is_deleted => false,
                Standing::Elsewhere => {
                    let lacks_what_is_wanted = held.state.lock().revision != 0;
                    lacks_what_is_wanted || self.occupied(volume).await?.is_empty()
                }
            };
            if !is_spent {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
