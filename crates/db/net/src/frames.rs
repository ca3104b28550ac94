//! Frames: a length, a checksum and an encoded value.
//!
//! A store has thousands of connections, most of them quiet, so a buffer exists only while it is in
//! use. A length is only a claim: memory is taken as the bytes arrive.
//!
//! A frame that ends in a block is special, since copying blocks is much of a holder's work. It is received into a buffer
//! of its own, in which the block begins on a page, so that the disk can take the block from there.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;
use tablestack_wire::codec::{self, DecodeError};
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES, MAX_FRAME_BYTES};
use tablestack_wire::{Stamp, shared};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::Instant;

const HEADER_BYTES: usize = 8;
/// The least room that a read is offered.
const READ_BYTES: usize = 4 << 10;
/// The room of a new buffer, which takes most frames whole.
const FRESH_BYTES: usize = 16 << 10;
/// So much of a block leaves with the head of its frame.
const WITH_HEAD_BYTES: usize = 64 << 10;
/// The sizes of a block that is worth not copying. Each takes three bytes to encode.
const BLOCK_SIZES: std::ops::RangeInclusive<usize> = 16 << 10..=BLOCK_BYTES;
/// A frame has no more than this before its block.
const BEFORE_BLOCK_BYTES: usize = 160;
/// Progress is told whenever so much time has been spent waiting for the rest of frames.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("the connection was closed")]
    Closed,
    #[error("the connection failed: {0}")]
    Io(#[from] io::Error),
    #[error("a frame of {0} bytes is too large")]
    TooLarge(usize),
    #[error("a frame arrives too slowly")]
    TooSlow,
    #[error("a frame does not match its checksum")]
    Damaged,
    #[error("a frame cannot be decoded: {0}")]
    Undecodable(DecodeError),
}

/// Appends one frame to `buffer`, or nothing if it is too large.
pub fn append_frame<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) -> Result<(), FrameError> {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    codec::encode_whole_into(value, buffer);
    let (header, body) = buffer[start..].split_at_mut(HEADER_BYTES);
    let len = body.len();
    if len > MAX_FRAME_BYTES {
        buffer.truncate(start);
        return Err(FrameError::TooLarge(len));
    }
    write_header(header, body);
    Ok(())
}

fn write_header(header: &mut [u8], body: &[u8]) {
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&codec::checksum(body).to_le_bytes());
}

pub struct FrameReader<R> {
    source: R,
    buffer: Vec<u8>,
    /// An empty buffer that is larger than this is given back.
    idle_bytes: usize,
    /// How much of the buffer has been handed out.
    consumed: usize,
    /// Whether the buffer was made for the next frame alone.
    is_for_block: bool,
    /// How long the rest of frames has been awaited since progress was last told, less the time in which none had begun. So
    /// a connection that is mostly idle tells none.
    untold: Duration,
    /// The same for the next frame alone.
    awaited: Duration,
    /// When the present wait for the rest of a frame began. It outlives a call that is cancelled.
    waiting_since: Option<Instant>,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R) -> Self {
        FrameReader {
            source,
            buffer: Vec::new(),
            idle_bytes: 0,
            consumed: 0,
            is_for_block: false,
            untold: Duration::ZERO,
            awaited: Duration::ZERO,
            waiting_since: None,
        }
    }

    pub(crate) fn into_source(self) -> R {
        self.source
    }

    pub(crate) fn map_source(self, change: impl FnOnce(R) -> R) -> Self {
        FrameReader { source: change(self.source), ..self }
    }

    /// For a connection on which large frames keep coming: an empty buffer of up to so many `bytes` is kept.
    pub fn keep_buffer(&mut self, bytes: usize) {
        self.idle_bytes = bytes;
    }

    /// Waits for the next frame and decodes it. Cancelling this loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, FrameError> {
        self.receive_with(|frame| codec::decode(frame)).await?.map_err(FrameError::Undecodable)
    }

    /// Like [`receive`](Self::receive), with another way to decode.
    pub async fn receive_with<T>(&mut self, decode: impl FnOnce(&[u8]) -> T) -> Result<T, FrameError> {
        let (body, is_for_block) = self.next_body().await?;
        if !is_for_block {
            return Ok(decode(&self.buffer[body]));
        }
        let rest = self.buffer[body.end..].to_vec();
        self.consumed = 0;
        Ok(shared::with_frame(Bytes::from(std::mem::replace(&mut self.buffer, rest)).slice(body), decode))
    }

    /// Like [`receive`](Self::receive), but leaves the frame encoded.
    pub async fn receive_bytes(&mut self) -> Result<&[u8], FrameError> {
        let (body, _) = self.next_body().await?;
        Ok(&self.buffer[body])
    }

    /// Where the next frame's body is, and whether the buffer was made for it.
    async fn next_body(&mut self) -> Result<(std::ops::Range<usize>, bool), FrameError> {
        loop {
            let unread = &self.buffer[self.consumed..];
            let (len, checksum) = header(unread).unwrap_or_default();
            if len > MAX_FRAME_BYTES {
                return Err(FrameError::TooLarge(len));
            }
            if unread.len() >= HEADER_BYTES + len {
                self.consumed += HEADER_BYTES + len;
                let found = (self.consumed - len..self.consumed, std::mem::take(&mut self.is_for_block));
                let is_intact = codec::checksum(&self.buffer[found.0.clone()]) == checksum;
                return if is_intact { Ok(found) } else { Err(FrameError::Damaged) };
            }
            self.fill(HEADER_BYTES + len - unread.len()).await?;
        }
    }

    /// Waits until the next frame can be [received](Self::receive) at once, or else there is [progress](Tell::Progress) to
    /// tell. That is only ever told when bytes have just come.
    pub async fn progress(&mut self) -> Result<Option<Response>, FrameError> {
        let len = self.next_len().await?;
        while let Some(missing @ 1..) = (HEADER_BYTES + len).checked_sub(self.unread_bytes())
            && len <= MAX_FRAME_BYTES
        {
            if self.untold >= PROGRESS_EVERY {
                self.untold = Duration::ZERO;
                let tell = Tell::Progress { is_slow: self.awaited >= PROGRESS_EVERY };
                return Ok(Some(Response { stamp: Stamp::default(), tell }));
            }
            let began = *self.waiting_since.get_or_insert_with(Instant::now);
            self.fill(missing).await?;
            let took = began.elapsed();
            (self.untold, self.awaited) = (self.untold + took, self.awaited + took);
        }
        self.awaited = Duration::ZERO;
        Ok(None)
    }

    /// Waits until the next frame has begun, and says how long it claims to be.
    pub async fn next_len(&mut self) -> Result<usize, FrameError> {
        loop {
            match header(&self.buffer[self.consumed..]) {
                Some((len, _)) => return Ok(len),
                None => {
                    let began = Instant::now();
                    self.fill(HEADER_BYTES).await?;
                    self.untold = self.untold.saturating_sub(began.elapsed());
                }
            }
        }
    }

    /// How much has arrived, and has not been handed out.
    pub fn unread_bytes(&self) -> usize {
        self.buffer.len() - self.consumed
    }

    /// Gives back the memory of a large frame that has been handed out.
    pub fn shrink(&mut self) {
        self.buffer = self.buffer.split_off(self.consumed);
        self.consumed = 0;
    }

    fn make_room(&mut self, missing: usize) {
        self.buffer.drain(..self.consumed);
        self.consumed = 0;
        release_if_idle(&mut self.buffer, self.idle_bytes.max(FRESH_BYTES));
        make_if_missing(&mut self.buffer);
        if self.buffer.capacity() - self.buffer.len() < missing.min(READ_BYTES) {
            let Some(start) = start_of_block(&self.buffer) else {
                return self.buffer.reserve_exact(missing.min(7 * self.buffer.len()) + READ_BYTES);
            };
            let page = BLOCK_ALIGNMENT as usize;
            let mut own = Vec::<u8>::with_capacity(page + self.buffer.len() + missing);
            own.resize(own.as_ptr().wrapping_add(start).align_offset(page), 0);
            (self.consumed, self.is_for_block) = (own.len(), true);
            own.extend_from_slice(&self.buffer);
            self.buffer = own;
        }
    }

    async fn fill(&mut self, missing: usize) -> Result<(), FrameError> {
        let read = poll_fn(|context| {
            if !self.is_for_block {
                self.make_room(missing);
            }
            let read = pin!(self.source.read_buf(&mut self.buffer)).poll(context);
            release_if_idle(&mut self.buffer, self.idle_bytes);
            read
        });
        match read.await {
            Ok(0) => Err(FrameError::Closed),
            Ok(_) => {
                self.waiting_since = None;
                Ok(())
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(FrameError::Closed),
            Err(error) => Err(error.into()),
        }
    }
}

fn header(bytes: &[u8]) -> Option<(usize, u32)> {
    let (len, rest) = bytes.split_first_chunk()?;
    Some((u32::from_le_bytes(*len) as usize, u32::from_le_bytes(*rest.first_chunk()?)))
}

/// Looks in a frame's beginning for the length of a string that ends with the frame. A wrong guess does no harm.
fn start_of_block(frame: &[u8]) -> Option<usize> {
    let end = HEADER_BYTES + header(frame)?.0;
    (HEADER_BYTES + 3..frame.len().min(BEFORE_BLOCK_BYTES)).find(|&start| {
        let len = end.saturating_sub(start);
        BLOCK_SIZES.contains(&len) && frame[start - 3..start] == encoded_len(len)
    })
}

fn encoded_len(len: usize) -> [u8; 3] {
    [len as u8 | 0x80, (len >> 7) as u8 | 0x80, (len >> 14) as u8]
}

fn make_if_missing(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        buffer.reserve_exact(FRESH_BYTES);
    }
}

fn release_if_idle(buffer: &mut Vec<u8>, idle_bytes: usize) {
    if buffer.is_empty() && buffer.capacity() > idle_bytes {
        *buffer = Vec::new();
    }
}

/// Gathers frames, so that many leave in one write. After a write that failed or was cancelled, the
/// connection must be dropped.
pub struct FrameWriter<W> {
    sink: W,
    buffer: Vec<u8>,
    /// The end of the buffer's last frame.
    block: Bytes,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(sink: W) -> Self {
        FrameWriter { sink, buffer: Vec::new(), block: Bytes::new() }
    }

    pub(crate) fn into_sink(self) -> W {
        self.sink
    }

    /// Adds a frame to the next [`flush`](Self::flush).
    pub fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), FrameError> {
        make_if_missing(&mut self.buffer);
        self.buffer.extend_from_slice(&std::mem::take(&mut self.block));
        append_frame(value, &mut self.buffer)
    }

    /// Like [`push`](Self::push), but most of a block is sent from where it is.
    pub fn push_request(&mut self, mut request: Request) -> Result<(), FrameError> {
        let mut block = match &mut request.ask {
            Ask::Put { blocks, .. } if blocks.len() == 1 && BLOCK_SIZES.contains(&blocks[0].bytes.len()) => {
                std::mem::take(&mut blocks[0].bytes)
            }
            _ => return self.push(&request),
        };
        let start = self.pending();
        self.push(&request)?;
        // The frame now ends with the length of an empty block.
        self.buffer.pop();
        self.buffer.extend(encoded_len(block.len()));
        let (header, head) = self.buffer[start..].split_at_mut(HEADER_BYTES);
        header[..4].copy_from_slice(&((head.len() + block.len()) as u32).to_le_bytes());
        header[4..].copy_from_slice(&codec::checksum_of_both(head, &block).to_le_bytes());
        // The head alone would take a packet, and wake the holder for nothing.
        self.buffer.extend_from_slice(&block.split_to(block.len().min(WITH_HEAD_BYTES)));
        self.block = block;
        Ok(())
    }

    /// How many bytes wait for a flush.
    pub fn pending(&self) -> usize {
        self.buffer.len() + self.block.len()
    }

    pub async fn flush(&mut self) -> Result<(), FrameError> {
        self.send_framed(&[]).await
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), FrameError> {
        self.push(value)?;
        self.flush().await
    }

    /// Sends a frame as [`receive_bytes`](FrameReader::receive_bytes) returned it.
    pub async fn send_encoded(&mut self, body: &[u8]) -> Result<(), FrameError> {
        let mut header = [0; HEADER_BYTES];
        write_header(&mut header, body);
        self.buffer.extend_from_slice(&std::mem::take(&mut self.block));
        self.buffer.extend_from_slice(&header);
        self.send_framed(body).await
    }

    /// Flushes, and then sends frames that were made by [`append_frame`].
    pub async fn send_framed(&mut self, frames: &[u8]) -> Result<(), FrameError> {
        self.sink.write_all(&self.buffer).await?;
        self.buffer = Vec::new();
        self.sink.write_all(&std::mem::take(&mut self.block)).await?;
        self.sink.write_all(frames).await?;
        Ok(self.sink.flush().await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocks_arrive_on_a_page_among_other_frames_however_the_bytes_trickle() {
        use tablestack_wire::{HolderId, frames::BlockAt, volumes::Secret};
        let put = |len: usize| {
            let blocks = vec![BlockAt {
                offset: 0,
                checksum: 0,
                bytes: (0..len).map(|at| (at % 251) as u8).collect(),
            }];
            let ask = Ask::Put {
                holder: HolderId(u64::MAX),
                volume: Default::default(),
                secret: Secret(u128::MAX),
                blocks,
            };
            Request { id: len as u64, stamp: Stamp::default(), ask }
        };
        let sizes = [BLOCK_BYTES, 5, 16_383, 16_384, 300_001, 300_001, 0, BLOCK_BYTES + 1, 70_000];
        for at_a_time in [1000, 4096, 1 << 22] {
            let (near, far) = tokio::io::duplex(at_a_time);
            let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far));
            sizes.iter().for_each(|&len| writer.push_request(put(len)).unwrap());
            let read = async {
                for len in sizes {
                    let request: Request = reader.receive().await.unwrap();
                    assert!(codec::encode(&request) == codec::encode(&put(len)));
                    let Ask::Put { blocks, .. } = request.ask else { unreachable!() };
                    assert!(
                        ![300_001, BLOCK_BYTES].contains(&len) || blocks[0].bytes.as_ptr().addr() % 4096 == 0
                    );
                }
            };
            tokio::join!(writer.flush(), read).0.unwrap();
        }
    }
}
