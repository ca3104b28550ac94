//! Turning the content that a caller offers into references.

use crate::Kernel;
use crate::procedure::require;
use crate::record::Record;
use std::collections::BTreeSet;
use std::sync::Arc;
use tablestack_protocol::content::{Address, Content, Extent, NewContent, Striped};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::{Additions, Yield};
use tablestack_protocol::limits::{INLINE_BODY_BYTES, LOG_BYTES, LOG_END_BYTES, MAX_MESSAGE_BYTES};
use tablestack_protocol::mail::Body;
use tablestack_protocol::programs::{Log, Printed};
use tablestack_protocol::{Inode, Refusal};

/// Checks offers and tallies them. The tally is written only if all of them are good.
pub(crate) struct Adoption<'a> {
    kernel: &'a Kernel,
    attached: u32,
    uploads: BTreeSet<Inode>,
}

impl Kernel {
    /// Takes one reference for each content that `convert` passes to the [`Adoption`], or none at all.
    pub(crate) fn adopt<T>(
        &mut self,
        convert: impl FnOnce(&mut Adoption) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut adoption = Adoption { kernel: self, attached: 0, uploads: BTreeSet::new() };
        let converted = convert(&mut adoption)?;
        let Adoption { attached, uploads, .. } = adoption;
        if let Some(attachment) = self.content.attachment.filter(|_| attached > 0) {
            self.content.refer(attachment, attached);
        }
        for upload in uploads {
            for stripe in self.content.uploads.remove(&upload).into_iter().flat_map(|row| row.stripes) {
                self.post(stripe, Record::UploadLinked(upload));
            }
        }
        Ok(converted)
    }
}

impl Adoption<'_> {
    fn content(&mut self, offer: NewContent) -> Result<Content, Refusal> {
        match offer {
            NewContent::Empty | NewContent::Attached { len: 0, .. } => Ok(Content::Empty),
            NewContent::Attached { offset, len, checksum } => {
                let whole = self.kernel.content.attachment.unwrap_or_default();
                require(
                    u64::from(offset) + u64::from(len) <= whole.len.into(),
                    "content lies outside the attachment",
                )?;
                self.attached += 1;
                let address = Address { offset: whole.address.offset + offset, ..whole.address };
                Ok(Content::Small {
                    partition: self.kernel.partition,
                    extent: Extent { address, len, checksum },
                })
            }
            NewContent::Uploaded { upload, size } => {
                let row = self.kernel.content.uploads.get(&upload).ok_or(Refusal::UploadExpired)?;
                require(self.uploads.insert(upload), "an upload can be linked only once")?;
                let (linked_at, stripes) = (self.kernel.now(), row.stripes.clone());
                Ok(Content::Large(Arc::new(Striped { upload, linked_at, size, stripes })))
            }
        }
    }

    pub fn body(&mut self, offer: Body<NewContent>) -> Result<Body, Refusal> {
        let (body, limit) = match offer {
            Body::Inline(bytes) => (Body::Inline(bytes), INLINE_BODY_BYTES),
            Body::Stored(offer) => (Body::Stored(self.content(offer)?), MAX_MESSAGE_BYTES),
        };
        require(body.size() <= limit as u64, "a message is too large")?;
        Ok(body)
    }

    pub fn log(&mut self, offer: Log<NewContent>) -> Result<Box<Log>, Refusal> {
        let mut adopt = |Printed { size, start, end }: Printed<NewContent>| {
            let start = self.content(start)?;
            require(end.len() <= LOG_END_BYTES && start.size() <= LOG_BYTES as u64, "a log is too large")?;
            Ok::<_, Refusal>(Printed { size, start, end })
        };
        let Log { attempt, exit_code, stdout, stderr } = offer;
        Ok(Box::new(Log { attempt, exit_code, stdout: adopt(stdout)?, stderr: adopt(stderr)? }))
    }

    /// A value is like a message's body, but of any size.
    fn value(&mut self, offer: Body<NewContent>) -> Result<Body, Refusal> {
        match offer {
            Body::Stored(offer) => Ok(Body::Stored(self.content(offer)?)),
            inline => self.body(inline),
        }
    }

    pub fn additions(
        &mut self,
        Additions { constants, tasks }: Additions,
    ) -> Result<Additions<Content>, Refusal> {
        let constants = constants.into_iter().map(|(id, offer)| Ok((id, self.value(offer)?)));
        Ok(Additions { constants: constants.collect::<Result<_, Refusal>>()?, tasks })
    }

    pub fn yields(&mut self, Yield { value, additions }: Yield) -> Result<Yield<Content>, Refusal> {
        let value = value.map(|offer| self.value(offer)).transpose()?;
        Ok(Yield { value, additions: self.additions(additions)? })
    }

    pub fn ops(&mut self, ops: Vec<FileOp>) -> Result<Vec<FileOp<Content>>, Refusal> {
        let convert = |op| {
            Ok(match op {
                FileOp::Write { path, content, replace } => {
                    FileOp::Write { path, content: self.content(content)?, replace }
                }
                FileOp::MakeDirectory { path, existing_ok } => FileOp::MakeDirectory { path, existing_ok },
                FileOp::Rename { from, to, replace } => FileOp::Rename { from, to, replace },
                FileOp::Delete { path, recursive } => FileOp::Delete { path, recursive },
                FileOp::Stat { path } => FileOp::Stat { path },
                FileOp::Peek { directory, name } => FileOp::Peek { directory, name },
                FileOp::Expect { path, inode } => FileOp::Expect { path, inode },
                FileOp::SetTime { path, at } => FileOp::SetTime { path, at },
                FileOp::Watch { path } => FileOp::Watch { path },
                FileOp::DeleteWatched { path, watch } => FileOp::DeleteWatched { path, watch },
            })
        };
        ops.into_iter().map(convert).collect()
    }
}
