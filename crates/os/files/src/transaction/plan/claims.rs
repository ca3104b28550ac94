//! The commit's rule for the copies of URLs: a later job replaces an earlier one's, and the copy keeps their
//! [claims](tablestack_protocol::claims). It holds with and without reuse.

use super::{Found, Halt, Plan};
use crate::tables::Need;
use tablestack_protocol::claims::Claims;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::outside::{is_copy, name_of};
use tablestack_protocol::seals::Imprint;
use tablestack_protocol::{JobId, Path};

impl<'p> Plan<'_, 'p> {
    /// The job of the program or export that commits, if `path` is a copy.
    fn claimant(&self, path: &Path) -> Option<JobId> {
        let applies = self.has_seals && is_copy(path) && self.system.format().has::<15>();
        self.writer.filter(|_| applies).map(|(job, _)| job)
    }

    /// Whether a write at `path` replaces an earlier job's copy.
    pub(super) fn replaces_copy(&mut self, path: &'p Path) -> Result<bool, Halt> {
        let Some(job) = self.claimant(path) else { return Ok(false) };
        let key = self.locate(path.as_str(), (Need::Create, Need::Write))?;
        let Some(Found { node, .. }) = self.get_last(&key, Need::Write)? else { return Ok(false) };
        if let Some(why) = node.objection_to_replacing(job) {
            return Err(FileError::Claimed(format!("{why} {}", name_of(path.as_str()))).into());
        }
        self.replaced_copies.insert(path.as_str(), node);
        Ok(true)
    }

    /// The claims of a copy that is being sealed. The `imprint` inherits what the old copy had displaced.
    pub(super) fn claim(
        &mut self,
        path: &'p Path,
        node: &Node,
        imprint: &mut Imprint,
    ) -> Option<Box<Claims>> {
        let job = self.claimant(path)?;
        let replaced = self.replaced_copies.remove(path.as_str());
        let old = replaced.as_ref().unwrap_or(node);
        let mut claims = Claims::of(old);
        if old.sealed().is_some_and(|it| it.imprint.hash != imprint.hash) {
            claims.lose_all();
        }
        imprint.displaced = imprint.displaced.max(old.displaced());
        // A folder without a maker is no output. It only records whose file has made way for it.
        if imprint.maker.is_some() {
            claims.add(job, node);
        }
        Some(Box::new(claims))
    }
}
