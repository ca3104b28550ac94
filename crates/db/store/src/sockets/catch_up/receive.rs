//! The follower's end: it writes the pages to packs as they come, and then completes its blob log.
//!
//! Its disk may be old, torn or damaged, so the rows alone say what it has. It reads each extent from the
//! disk, and asks for all that do not match their checksums.

use super::room::Room;
use super::stream::{Failure, Piece, Request, Stream};
use crate::damage;
use crate::disk::{Gap, PageIndex, Partition, Verified};
use crate::node::{Input, Miss, Node, Offer};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use std::{iter, thread};
use tablestack_engine::Database;
use tablestack_net::Connection;
use tablestack_replica::{Checkpoint, Mark};
use tablestack_tables::{LoadError, Persist, Place, Source, Spool};
use tablestack_wire::NodeId;
use tablestack_wire::content::{Address, Extent};

/// How much of the blob log one request is about. The sender waits while that is read here.
const BATCH_BYTES: u64 = 32 << 20;
const BATCH_EXTENTS: usize = 16 << 10;
/// How often the receiver looks whether there is room, or whether the replica has installed the checkpoint.
const NAP: Duration = Duration::from_millis(100);
/// How long a receiver without room keeps the stream open, since the sender would begin again at once.
const NO_ROOM_PAUSE: Duration = Duration::from_secs(3);

struct Receiver<'a> {
    stream: Stream<'a>,
    files: &'a Partition,
    mark: Mark,
    page: Bytes,
    /// The pages of this replica's own checkpoint.
    own_pages: PageIndex,
    /// The next pages. The sender sends those that are `None`.
    offered: VecDeque<Option<(Place, Bytes)>>,
    /// How many bytes of pages have been received.
    sent_page_bytes: usize,
    /// How many bytes of the blob log have been received.
    blob_log_bytes: usize,
}

pub fn receive_checkpoint(node: &Arc<Node>, from: NodeId, offer: Offer, connection: Connection) {
    let Offer { mark, page_bytes } = offer;
    let partition = mark.partition;
    node.spawn(format!("receive-{partition}"), move |node| {
        let Some(files) = node.files(partition) else { return Ok(()) };
        let stream = Stream { node, connection };
        let own_pages = PageIndex::new(files.saved.lock().contents.clone());
        let (page, offered, sent_page_bytes, blob_log_bytes) = Default::default();
        let mut receiver =
            Receiver { stream, files, mark, page, own_pages, offered, sent_page_bytes, blob_log_bytes };
        match receiver.run(from, page_bytes) {
            Ok(()) => {}
            Err(Failure::Disk(error)) => return Err(error),
            Err(failure) => {
                tracing::warn!(%partition, "cannot receive a checkpoint from store {from}: {failure}");
                if matches!(failure, Failure::NoRoom(_)) {
                    thread::sleep(NO_ROOM_PAUSE);
                }
            }
        }
        Ok(())
    });
}

impl Receiver<'_> {
    fn run(&mut self, from: NodeId, page_bytes: u64) -> Result<(), Failure> {
        let node = self.stream.node;
        let Mark { partition, index, .. } = self.mark;
        let Some(mut verified) = self.files.receiving.try_lock() else { return self.await_other_transfer() };
        let _reservation = loop {
            if let Some(reservation) = node.intake.try_reserve(page_bytes, node.settings.memory_limit) {
                break reservation;
            }
            self.ask(&Request::Wait)?;
            thread::sleep(NAP);
        };
        let mut room = Room::new(node, &self.mark, page_bytes);
        let database = Arc::new(self.receive_pages(&mut room)?);
        room.make_for_blobs(self.files, &self.mark, &database)?;
        self.complete_blob_log(&database, &mut verified, &mut room)?;
        let in_use = Arc::downgrade(&database);
        node.inbox_of(partition)
            .push(Input::CheckpointReceived(Checkpoint { mark: self.mark.clone(), database }));
        drop(verified);
        let Receiver { sent_page_bytes, blob_log_bytes, .. } = *self;
        tracing::info!(%partition, index, page_bytes, sent_page_bytes, blob_log_bytes, "received a checkpoint from store {from}");
        let done = self.stream.send(&Request::Done);
        // The old tables are in memory too, until the replica has installed these or declined them.
        while in_use.strong_count() > 0 {
            thread::sleep(NAP);
        }
        done
    }

    /// An earlier leader is still sending its checkpoint, which may be enough. This one would write and offer a new one
    /// every second, if the stream ended before that one does.
    fn await_other_transfer(&mut self) -> Result<(), Failure> {
        while self.files.receiving.is_locked() {
            self.ask(&Request::Wait)?;
            thread::sleep(NAP);
        }
        self.stream.send(&Request::Done)
    }

    /// Sends a request, unless the replica has been dropped: deleting its files waits for this stream to end.
    fn ask(&mut self, request: &Request) -> Result<(), Failure> {
        let node = self.stream.node;
        if !node.maps.kept().holds(node.settings.node, self.mark.partition) {
            return Err(Failure::Stream("the map has no replica of it here".into()));
        }
        self.stream.send(request)
    }

    fn receive_pages(&mut self, room: &mut Room) -> Result<Database, Failure> {
        let is_for_disk = room.make_for_pages()?;
        while !self.own_pages.build_some() {
            self.ask(&Request::Wait)?;
        }
        self.ask(&Request::Pages)?;
        let mut database = Database::blank(self.stream.node.settings.application);
        if is_for_disk {
            let mut disk = self.files.checkpoints.lock().receiver();
            let loaded = database.load(&mut Spool::new(self, &mut disk));
            disk.close()?;
            loaded?;
            room.pages_are_written();
        } else {
            database.load(self)?;
        }
        match self.stream.receive()? {
            Piece::End if self.offered.is_empty() => Ok(database),
            _ => Err(Failure::Stream("it has too many pages".into())),
        }
    }

    /// The checkpoint's next page, with its place if it was here already.
    fn receive_page(&mut self) -> Result<(Option<Place>, Bytes), Failure> {
        let ends_early = || Failure::Stream("it ends early".into());
        if self.offered.is_empty() {
            let Piece::Hashes(hashes) = self.stream.receive()? else { return Err(ends_early()) };
            self.offered = self.own_pages.look_up(&hashes).into();
            self.ask(&Request::Lacks(self.offered.iter().map(Option::is_none).collect()))?;
        }
        if let Some((place, page)) = self.offered.pop_front().flatten() {
            return Ok((Some(place), page));
        }
        let Piece::Page(page) = self.stream.receive()? else { return Err(ends_early()) };
        self.sent_page_bytes += page.len();
        Ok((None, page))
    }

    /// Fetches the database's extents that the blob log here lacks.
    ///
    /// An extent is live from when it is written until it is freed. So an earlier checkpoint had all the extents that a
    /// later one has below some address, and what was verified for the earlier need not be read again.
    fn complete_blob_log(
        &mut self,
        database: &Database,
        verified: &mut Verified,
        room: &mut Room,
    ) -> Result<(), Failure> {
        let Mark { partition, index, .. } = self.mark;
        let unsafe_recoveries = database.header().unsafe_recoveries;
        // An unsafe recovery begins another history, and tables that were wrong may have had live bytes released.
        let holds = index >= verified.index
            && unsafe_recoveries == verified.unsafe_recoveries
            && !self.stream.node.is_diverged(partition);
        let from = if holds { verified.below } else { Address::default() };
        self.files.unverified.go_back_to(index);
        for batch in batches(database.content.cold_extents_from(from)) {
            let mut missing = self.files.blob_log.missing(&batch)?;
            if !room.take(missing.iter().map(|extent| u64::from(extent.len)).sum())? {
                missing.drain(..).for_each(|extent| _ = self.files.unverified.want(Gap { extent, index }));
            }
            self.receive_extents(missing)?;
            let below = batch[batch.len() - 1].end();
            *verified = Verified { below, index, unsafe_recoveries };
        }
        Ok(())
    }

    /// Asks even if nothing is missing, so that the sender knows that the receiver is alive.
    fn receive_extents(&mut self, missing: Vec<Extent>) -> Result<(), Failure> {
        self.ask(&Request::Extents(missing))?;
        let mut lacking = Vec::new();
        loop {
            match self.stream.receive()? {
                Piece::BlobLog(address, bytes) => {
                    self.files.blob_log.write_gently(address, &bytes)?;
                    self.blob_log_bytes += bytes.len();
                }
                Piece::Lacking(extent) => lacking.push(extent),
                Piece::Page(_) | Piece::Hashes(_) => {
                    return Err(Failure::Stream("it has too many pages".into()));
                }
                Piece::End => break,
            }
        }
        let (node, Mark { partition, index, .. }) = (self.stream.node, &self.mark);
        let miss = damage::mend(node, *partition, self.files, &lacking, *index)?;
        // A move must not end while the store that is left may have more. Nobody waits for a learner but the move.
        if miss == Some(Miss::Unanswered) && !node.maps.kept().is_voter(node.settings.node, *partition) {
            return Err(Failure::Stream("it lacks bytes, and a voter that may have them is silent".into()));
        }
        Ok(())
    }
}

impl Source for Receiver<'_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let (place, page) = self.receive_page().map_err(|failure| LoadError::Damaged(failure.to_string()))?;
        self.page = page;
        Ok((place, &self.page))
    }
}

/// No batch is empty.
fn batches(mut extents: impl Iterator<Item = Extent>) -> impl Iterator<Item = Vec<Extent>> {
    iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BATCH_EXTENTS
            && bytes < BATCH_BYTES
            && let Some(extent) = extents.next()
        {
            bytes += u64::from(extent.len);
            batch.push(extent);
        }
        (!batch.is_empty()).then_some(batch)
    })
}
