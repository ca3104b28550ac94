//! The leader's end: it answers from its packs and its blob log, and holds no tables meanwhile.

use super::pace::Pace;
use super::stream::{Failure, Piece, Request, Stream};
use crate::damage::note_damage;
use crate::disk::{Gap, PackReader, Partition, runs};
use crate::node::{Input, Node, Offer, Purpose};
use bytes::Bytes;
use std::sync::Arc;
use tablestack_replica::Mark;
use tablestack_wire::NodeId;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::limits::BLOCK_BYTES;

/// How many bytes of pages are offered at a time. The receiver keeps in memory those that it has.
const OFFERED_BYTES: u32 = 8 << 20;

struct Sender<'a> {
    stream: Stream<'a>,
    pace: Pace<'a>,
    files: &'a Partition,
    mark: &'a Mark,
}

pub fn send_checkpoint(node: &Arc<Node>, to: NodeId, mark: Mark) {
    let partition = mark.partition;
    node.spawn(format!("send-{partition}"), move |node| {
        if let Some(files) = node.files(partition)
            && let Err(failure) = send(node, files, to, &mark)
        {
            tracing::warn!(%partition, "cannot send a checkpoint to store {to}: {failure}");
        }
        node.inbox_of(partition).push(Input::CheckpointSent(partition, to));
        Ok(())
    });
}

fn send(node: &Node, files: &Partition, to: NodeId, mark: &Mark) -> Result<(), Failure> {
    let pages = files.checkpoints.lock().pages(mark);
    let mut pages = pages.ok_or_else(|| Failure::Stream("it has been replaced".into()))?;
    let page_bytes = pages.bytes();
    let dialing = node.peers.dial(to, Purpose::CatchUp(Offer { mark: mark.clone(), page_bytes }));
    let stream = Stream { node, connection: node.runtime.block_on(dialing).map_err(Failure::Stream)? };
    let pace = Pace::new(&node.settings.replica, &files.logged_bytes, page_bytes);
    let mut sender = Sender { stream, pace, files, mark };
    loop {
        match sender.stream.receive()? {
            Request::Wait => continue,
            Request::Pages => while sender.push_some_pages(&mut pages)? {},
            Request::Lacks(_) => return Err(Failure::Stream("it was offered no pages".into())),
            Request::Extents(extents) => sender.push_extents(extents)?,
            Request::Done => return Ok(()),
        }
        sender.push(Piece::End)?;
    }
}

impl Sender<'_> {
    /// Offers the next pages, and sends those that the receiver lacks. Returns whether there were any.
    fn push_some_pages(&mut self, pages: &mut PackReader) -> Result<bool, Failure> {
        let (mut offered, mut bytes) = (Vec::new(), 0);
        while bytes < OFFERED_BYTES
            && let Some(page) = pages.next_unread()?
        {
            bytes += page.hash().len;
            offered.push(page);
        }
        if offered.is_empty() {
            return Ok(false);
        }
        self.push(Piece::Hashes(offered.iter().map(|page| page.hash()).collect()))?;
        let Request::Lacks(lacks) = self.stream.receive()? else {
            return Err(Failure::Stream("it has not said which pages it lacks".into()));
        };
        for (page, _) in offered.into_iter().zip(lacks).filter(|&(_, lacks)| lacks) {
            self.push(Piece::Page(page.read()?.1))?;
        }
        Ok(true)
    }

    fn push_extents(&mut self, extents: Vec<Extent>) -> Result<(), Failure> {
        for mut run in runs(extents.into_iter()) {
            let (bytes, changed) = self.files.blob_log.read_run(&run);
            if changed.is_empty() {
                self.push_blob_log(run[0].address, bytes.into())?;
                continue;
            }
            run.retain(|extent| changed.binary_search_by_key(&extent.address, |it| it.address).is_err());
            self.push_extents(run)?;
            self.push_damaged(changed)?;
        }
        Ok(())
    }

    fn push_blob_log(&mut self, mut address: Address, mut bytes: Bytes) -> Result<(), Failure> {
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(BLOCK_BYTES));
            let len = piece.len() as u32;
            self.push(Piece::BlobLog(address, piece))?;
            address.offset += len;
        }
        Ok(())
    }

    /// An extent that has been freed since the checkpoint is left out: nobody will ever need it. One that is
    /// damaged is only named. The receiver may get it from a third replica, and if not, one lost value is no
    /// reason to keep a whole replica away.
    fn push_damaged(&mut self, mut changed: Vec<Extent>) -> Result<(), Failure> {
        let node = self.stream.node;
        let Mark { partition, index, .. } = *self.mark;
        let damaged = node.inspect(partition, move |applied, database| {
            changed.retain(|extent| applied < index || database.content.extent_at(extent.address).is_some());
            changed
        });
        for extent in damaged.ok_or_else(|| Failure::Stream("this replica has been dropped".into()))? {
            note_damage(node, partition, Gap { extent, index });
            self.push(Piece::Lacking(extent))?;
        }
        Ok(())
    }

    fn push(&mut self, piece: Piece) -> Result<(), Failure> {
        let writer = &mut self.stream.connection.writer;
        writer.push(&piece)?;
        if matches!(piece, Piece::End | Piece::Hashes(_)) || writer.pending() >= BLOCK_BYTES {
            self.pace.spend(writer.pending());
            self.stream.flush()?;
        }
        Ok(())
    }
}
