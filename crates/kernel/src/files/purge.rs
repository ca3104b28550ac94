//! Freeing what a deleted directory held.
//!
//! Deleting a directory removes one row, after which no path reaches the rest. They are freed here, a
//! few at a time, on whichever partitions have them.

use super::{Key, in_directory};
use crate::Kernel;
use crate::record::Record;
use tablestack_protocol::Inode;
use tablestack_protocol::files::Node;

const NAMES_A_STEP: usize = 1024;

impl Kernel {
    /// Frees a node that no longer has a name.
    pub(super) fn destroy(&mut self, node: Node) {
        match node.content {
            Some(content) => self.free(content),
            None => self.post(node.inode.maker(), Record::Purge(node.inode)),
        }
    }

    pub(crate) fn begin_purge(&mut self, directory: Inode) {
        let here = self.partition;
        self.files.visits.remove(&directory);
        if let Some(spread) = self.files.spreads.remove(&directory) {
            for &partition in spread.over.iter().filter(|&&other| directory.maker() == here && other != here)
            {
                self.post(partition, Record::Purge(directory));
            }
            // Its names have a new home. If that is here, no loan will come to wake those who wait for them.
            self.files.touch_claims_in(directory);
            self.resume_parked();
        }
        self.post(here, Record::ContinuePurge(directory));
    }

    pub(crate) fn continue_purge(&mut self, directory: Inode) {
        let first = Key::first_in(directory);
        let (mut seen, mut nodes) = (0, Vec::new());
        let in_this_step = |key: &Key| {
            seen += 1;
            key.directory == directory && seen <= NAMES_A_STEP
        };
        self.files.entries.drain_from(&first, in_this_step, |key, node| {
            self.shortcuts.disturb(&key);
            nodes.push(node)
        });
        self.streams.spend(nodes.len());
        nodes.into_iter().for_each(|node| self.destroy(node));

        if in_directory(&self.files.entries, &first).next().is_some() {
            return self.post(self.partition, Record::ContinuePurge(directory));
        }
        for key in in_directory(&self.files.lent, &first).map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            if let Some(lent) = self.files.lent.get_mut(&key) {
                lent.purged = true;
            }
        }
        self.forget_seal(directory);
    }
}
