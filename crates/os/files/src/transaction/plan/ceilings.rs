//! A team's ceiling on bytes. A full directory takes any transaction that does not make it larger.

use super::Plan;
use tablestack_protocol::Path;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::teams::top_of;

impl<'p> Plan<'_, 'p> {
    #[inline]
    pub(super) fn count_added(&mut self, path: &'p Path, node: &Node) {
        self.count(path, node, 1);
    }

    /// A directory counts for nothing, since its tree is not at hand.
    #[inline]
    pub(super) fn count_removed(&mut self, path: &'p Path, node: &Node) {
        self.count(path, node, -1);
    }

    #[inline]
    fn count(&mut self, path: &'p Path, node: &Node, sign: i128) {
        let teams = &self.system.map().teams;
        let counts = !teams.directories.is_empty() && self.system.format().has::<15>();
        if counts && teams.ceiling_of(top_of(path.as_str())).is_some() {
            let bytes = node.content.as_ref().map_or(0, Content::size);
            *self.growth.entry(top_of(path.as_str())).or_default() += sign * i128::from(bytes);
        }
    }

    /// Names a directory that would grow though it is full, or by more than its whole ceiling.
    pub(super) fn lack_of_room(&self) -> Option<FileError> {
        let teams = &self.system.map().teams;
        self.growth.iter().find_map(|(&name, &growth)| {
            let (directory, max_bytes) = (teams.directories.get(name)?, teams.ceiling_of(name)?);
            let room = if directory.is_full { 0 } else { max_bytes };
            let full = || FileError::Full { directory: name.into(), team: directory.team.clone(), max_bytes };
            (growth > room.into()).then(full)
        })
    }
}
