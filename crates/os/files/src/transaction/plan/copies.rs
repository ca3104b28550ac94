//! Copying a file without moving its bytes.

use super::{Found, Halt, Plan};
use crate::tables::Need;
use tablestack_protocol::Path;
use tablestack_protocol::files::FileError;

impl<'p> Plan<'_, 'p> {
    /// The name `from` holds its reference while the plan has it, so the bytes cannot be freed before the copy has its own.
    pub(super) fn copy(&mut self, from: &'p Path, to: &'p Path, replace: bool) -> Result<(), Halt> {
        let source = self.existing(from.as_str(), Need::Read);
        if let Err(Halt::Missing) = source {
            let _ = self.vacate(to, true, replace);
        }
        let (_, Found { node, .. }) = source?;
        if !self.system.format().has::<15>() {
            node.require_not_temporary(from.as_str(), None)?;
        }
        let content = node.into_bytes(from.as_str())?;
        // An extension changes blocks that it takes for its file's alone.
        if !self.system.can_share(&content) || !self.changes.extensions.is_empty() {
            return Err(FileError::Changed(from.to_string()).into());
        }
        self.write(to, &content, replace)?;
        self.changes.shared.push(content);
        Ok(())
    }
}
