//! Which bytes on the tape are still wanted.
//!
//! Each attachment that some file, message or block refers to has a row with a count of references.
//! A [`Content`] value *is* one reference: it moves from row to row, across partitions too, and
//! whoever drops it must [`free`](Kernel::free) it. The store gives back the disk between the rows.

mod adopt;
mod uploads;

pub use uploads::Upload;

use crate::Kernel;
use crate::record::Record;
use serde::{Deserialize, Serialize};
use tablestack_protocol::content::{Address, Content, Extent};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::Body;
use tablestack_protocol::planted::Bug;
use tablestack_protocol::{Inode, Time};
use tablestack_tables::Tree;

#[derive(Clone, Default, Serialize)]
pub struct Storage {
    pub attachments: Tree<Address, Attachment>,
    /// On a work partition: uploads that have begun, and are not yet linked.
    pub uploads: Tree<Inode, Upload>,
    /// On a bulk partition: blocks, by upload and number.
    pub blocks: Tree<(Inode, u64), Extent>,
    /// On a bulk partition: uploads whose blocks are not known to be linked, and when it last asked.
    pub unlinked: Tree<Inode, Time>,
    /// The attachment of the call that is running.
    #[serde(skip)]
    pub(crate) attachment: Option<Extent>,
}

tablestack_tables::persist!(Storage { values: ; tables: attachments, uploads, blocks, unlinked; scratch: attachment });

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attachment {
    pub len: u32,
    pub checksum: u32,
    pub references: u32,
}

impl Storage {
    fn refer(&mut self, Extent { address, len, checksum }: Extent, references: u32) {
        self.attachments
            .get_or_insert_with(&address, || Attachment { len, checksum, references: 0 })
            .references += references;
    }

    /// Drops one reference to the attachment that holds `address`.
    pub(crate) fn free_extent(&mut self, address: Address) {
        let Some(&(start, row)) = self.attachments.floor(&address) else { return };
        match row.references - 1 {
            0 => self.attachments.remove(&start),
            references => self.attachments.insert(start, Attachment { references, ..row }),
        };
    }
}

impl Kernel {
    /// The attachments that are still referred to, in order of address.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.extents_from(Address::default())
    }

    /// Those that end after `from`.
    pub fn extents_from(&self, from: Address) -> impl Iterator<Item = Extent> {
        let attachments = &self.content.attachments;
        let holder = attachments
            .floor(&from)
            .filter(|(start, row)| start.segment == from.segment && from.offset - start.offset < row.len);
        let rows = attachments.iter_from(&holder.map_or(from, |&(start, _)| start));
        rows.map(|&(address, row)| Extent { address, len: row.len, checksum: row.checksum })
    }

    /// The attachment that holds `address`, if it is still referred to.
    pub fn extent_at(&self, address: Address) -> Option<Extent> {
        self.extents_from(address).next().filter(|extent| extent.address <= address)
    }

    pub(crate) fn free(&mut self, content: Content) {
        match content {
            Content::Empty => {}
            _ if Bug::SkipFree.is_planted() => {}
            Content::Small { partition, extent } => self.post(partition, Record::FreeExtent(extent.address)),
            Content::Large(striped) => {
                striped
                    .stripes
                    .iter()
                    .for_each(|&stripe| self.post(stripe, Record::UploadFreed(striped.upload)));
            }
        }
    }

    pub(crate) fn free_body(&mut self, body: Body) {
        if let Body::Stored(content) = body {
            self.free(content);
        }
    }

    pub(crate) fn free_ops(&mut self, ops: Vec<FileOp<Content>>) {
        for op in ops {
            if let FileOp::Write { content, .. } = op {
                self.free(content);
            }
        }
    }

    pub(crate) fn free_effects(&mut self, effects: Effects<Content>) {
        self.free_ops(effects.files);
        effects.sends.into_iter().for_each(|send| self.free_body(send.body));
        if let Some(log) = effects.log {
            self.free_log(*log);
        }
        if let Some(yields) = effects.yields {
            if let Some(value) = yields.value {
                self.free_body(value);
            }
            self.free_additions(yields.additions);
        }
    }
}
