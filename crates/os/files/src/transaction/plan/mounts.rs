//! The steps that mounts need: making links and pipes, setting attributes, and appending to large files.

use super::{Found, Halt, Heritage, Plan};
use crate::tables::Need;
use tablestack_protocol::Path;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Mark, Node};
use tablestack_protocol::unix::{Attributes, Special, Unix};

impl Heritage {
    /// A file that replaces a link or a pipe is no version of that, and inherits nothing.
    pub fn of(node: &Node) -> Option<Heritage> {
        let attributes = Attributes { accessed_at: None, ..node.attributes() };
        let unix = node.unix().map(|_| Box::new(Unix { attributes, special: None }));
        node.special().is_none().then(|| Heritage { first: node.first_version(), unix, displaced: None })
    }
}

impl<'p> Plan<'_, 'p> {
    pub(super) fn make_special(&mut self, path: &'p Path, special: &Special) -> Result<(), Halt> {
        let (key, _) = self.vacate(path, false, false)?;
        let unix = Unix { special: Some(special.clone()), ..Unix::default() };
        let node = self.new_node(Some(Content::Empty)).with_unix(unix, self.system.stamp());
        self.note_name(&key);
        self.changes.rows.insert(key, Some(node));
        Ok(())
    }

    pub(super) fn set_attributes(&mut self, path: &'p Path, attributes: Attributes) -> Result<(), Halt> {
        let (key, Found { node, .. }) = self.existing(path.as_str(), Need::Write)?;
        let unix = Unix { attributes: attributes.over(node.attributes()), special: node.special().cloned() };
        let now = self.system.stamp();
        let node = match self.system.format().has::<15>() && node.is_output() && !node.is_directory() {
            // It is no edit, so the file stays its task's. Only its ctime moves, as at a task's rename.
            true => {
                let mut node = node.renamed(now.date());
                match &mut node.mark {
                    Mark::Sealed(sealed) => sealed.unix = Some(Box::new(unix)),
                    Mark::Revision(revision) => revision.unix = Some(Box::new(unix)),
                    _ => {}
                }
                node
            }
            false => node.with_unix(unix, now),
        };
        self.changes.rows.insert(key, Some(node));
        Ok(())
    }

    /// The old version is not freed, since its reference passes to the new one.
    pub(super) fn extend(&mut self, path: &'p Path, tail: &Content) -> Result<(), Halt> {
        let (key, Found { node, .. }) = self.existing(path.as_str(), Need::Write)?;
        let extended = node.content.as_ref().and_then(|head| self.system.plan_extension(head, tail));
        let extended = extended.filter(|_| self.changes.shared.is_empty());
        let (content, extension) = extended.ok_or_else(|| FileError::NotExtensible(path.to_string()))?;
        // Like any write, this ends the watches on the way to the file.
        self.locate(path.as_str(), (Need::Create, Need::Write))?;
        self.changes.extensions.push(extension);
        self.count_removed(path, &node);
        self.add_version(path, key, content, Heritage::of(&node));
        Ok(())
    }
}
