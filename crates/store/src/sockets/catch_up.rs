//! Catching up by a checkpoint, on a connection and two threads of its own.
//!
//! The sender streams the checkpoint's pages from its packs, and then the tape that its rows refer to.
//! The receiver builds the kernel as the pages come, and writes the tape in place. That is harmless
//! if the stream breaks, since an address has the same bytes on every replica. Nothing counts until
//! the replica has taken the kernel and written it as a checkpoint of its own.

use super::{Purpose, dial};
use crate::damage;
use crate::disk::{Partition, runs};
use crate::error::StoreError;
use crate::node::Node;
use crate::shard::Input;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};
use tablestack_net::{Connection, FrameError};
use tablestack_protocol::content::{Address, Extent};
use tablestack_protocol::{NodeId, PartitionId};
use tablestack_replica::{Checkpoint, Kernel, Mark};
use tablestack_tables::{LoadError, PageId, Persist, Source};

/// A stream that makes no progress for this long is given up.
const STALL: Duration = Duration::from_secs(20);
const PIECE_BYTES: u32 = 1 << 20;
/// No pack here has a received page, so the first checkpoint writes them all.
const FOREIGN_PAGE: PageId = PageId(u64::MAX - 1);

#[derive(Serialize, Deserialize)]
enum Piece {
    Page(Bytes),
    Tape(Address, Bytes),
    Lacking(Extent),
    /// The receiver says it back, once its replica has the checkpoint.
    End,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0}")]
    Stream(String),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error(transparent)]
    Disk(#[from] StoreError),
}

/// A connection for a thread that may block.
struct Stream<'a> {
    node: &'a Node,
    connection: Connection,
    page: Bytes,
    /// When it may send again, so that healing leaves the disk and the link to running work.
    due: Instant,
}

pub fn send_checkpoint(node: &Arc<Node>, to: NodeId, checkpoint: Checkpoint) {
    let partition = checkpoint.mark.partition;
    node.spawn(format!("send-{partition}"), move |node| {
        if let Some(files) = node.files(partition)
            && let Err(failure) = send(node, files, to, &checkpoint)
        {
            tracing::warn!(%partition, "cannot send a checkpoint to store {to}: {failure}");
            if matches!(failure, Failure::Disk(error) if error.is_damage()) {
                files.checkpoints.lock().repair(&checkpoint.mark, &*checkpoint.kernel)?;
            }
        }
        node.inbox_of(partition).push(Input::CheckpointSent(partition, to));
        Ok(())
    });
}

fn send(node: &Node, files: &Partition, to: NodeId, checkpoint: &Checkpoint) -> Result<(), Failure> {
    let pages = files.checkpoints.lock().pages(&checkpoint.mark)?;
    let mut pages = pages.ok_or_else(|| Failure::Stream("it has been replaced".into()))?;
    let dialing = dial(node, to, Purpose::CatchUp(checkpoint.mark.clone()));
    let mut stream = Stream::new(node, node.runtime.block_on(dialing).map_err(Failure::Stream)?);
    while let Some((_, page)) = pages.next()? {
        stream.send(Piece::Page(Bytes::copy_from_slice(page)))?;
    }
    for run in runs(checkpoint.kernel.extents()) {
        send_run(&mut stream, checkpoint.mark.partition, files, &run)?;
    }
    stream.send(Piece::End)?;
    stream.receive().map(drop)
}

/// An extent that is damaged here is only named. The receiver may have it, or get it from a third
/// replica, and if not, one lost file is no reason to keep a whole replica away.
fn send_run(
    stream: &mut Stream,
    partition: PartitionId,
    files: &Partition,
    run: &[Extent],
) -> Result<(), Failure> {
    let (bytes, changed) = files.tape.read_run(run);
    match run {
        _ if changed.is_empty() => stream.send(Piece::Tape(run[0].address, bytes.into())),
        &[extent] => {
            stream.node.doubt(partition, extent.address);
            stream.send(Piece::Lacking(extent))
        }
        _ => run.chunks(1).try_for_each(|one| send_run(stream, partition, files, one)),
    }
}

pub fn receive_checkpoint(node: &Arc<Node>, from: NodeId, mark: Mark, connection: Connection) {
    let (partition, index) = (mark.partition, mark.index);
    node.spawn(format!("receive-{partition}"), move |node| {
        let Some(files) = node.files(partition) else { return Ok(()) };
        let Some(_alone) = files.receiving.try_lock() else { return Ok(()) };
        if !node.maps.kept().holds(node.settings.node, partition) {
            return Ok(());
        }
        match receive(Stream::new(node, connection), files, mark) {
            Ok(()) => tracing::info!(%partition, index, "received a checkpoint from store {from}"),
            Err(Failure::Disk(error)) => return Err(error),
            Err(failure) => {
                tracing::warn!(%partition, "cannot receive a checkpoint from store {from}: {failure}")
            }
        }
        Ok(())
    });
}

fn receive(mut stream: Stream, files: &Partition, mark: Mark) -> Result<(), Failure> {
    let kernel = Arc::new(Kernel::load(&mut stream)?);
    let (node, partition, mut lacking) = (stream.node, mark.partition, Vec::new());
    loop {
        match stream.receive()? {
            Piece::Tape(address, bytes) => files.tape.write_gently(address, &bytes)?,
            Piece::Lacking(extent) => lacking.extend(files.tape.read_run(&[extent]).1),
            Piece::Page(_) => return Err(Failure::Stream("it has too many pages".into())),
            Piece::End => break,
        }
    }
    damage::mend(node, partition, files, &lacking)?;
    node.inbox_of(partition).push(Input::CheckpointReceived(Checkpoint { mark, kernel }));
    stream.send(Piece::End)
}

impl<'a> Stream<'a> {
    fn new(node: &'a Node, connection: Connection) -> Self {
        Stream { node, connection, page: Bytes::new(), due: Instant::now() }
    }

    fn send(&mut self, piece: Piece) -> Result<(), Failure> {
        let writer = &mut self.connection.writer;
        writer.push(&piece)?;
        if matches!(piece, Piece::End) || writer.pending() >= PIECE_BYTES as usize {
            thread::sleep(self.due.saturating_duration_since(Instant::now()));
            let rate = self.node.settings.replica.catch_up_rate.max(PIECE_BYTES.into());
            self.due = Instant::now() + Duration::from_secs_f64(writer.pending() as f64 / rate as f64);
            wait(self.node, writer.flush())?;
        }
        Ok(())
    }

    fn receive(&mut self) -> Result<Piece, Failure> {
        wait(self.node, self.connection.reader.receive())
    }
}

impl Source for Stream<'_> {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        match self.receive().map_err(|failure| LoadError::Damaged(failure.to_string()))? {
            Piece::Page(page) => self.page = page,
            _ => return Err(LoadError::Damaged("it ends early".into())),
        }
        Ok((FOREIGN_PAGE, &self.page))
    }
}

fn wait<T>(node: &Node, step: impl Future<Output = Result<T, FrameError>>) -> Result<T, Failure> {
    let outcome = node.runtime.block_on(async { tokio::time::timeout(STALL, step).await });
    Ok(outcome.map_err(|_| Failure::Stream("it has stalled".into()))??)
}
