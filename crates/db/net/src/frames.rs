//! Frames: a length, a checksum and an encoded value.
//!
//! A store has thousands of connections, most of them quiet, so a buffer exists only while it is in
//! use. A length is only a claim: memory is taken as the bytes arrive.
//!
//! Blocks travel as [cargo](crate::cargo). Any other frame that ends in a long string of bytes is received into a buffer of
//! its own, which that string then shares.

use crate::FrameError;
use crate::cargo::{self, Arriving, HAS_CARGO};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::time::Duration;
use tablestack_wire::codec;
use tablestack_wire::frames::{Response, Tell};
use tablestack_wire::limits::{BLOCK_ALIGNMENT, BLOCK_BYTES, MAX_FRAME_BYTES};
use tablestack_wire::{Stamp, shared};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

pub(crate) const HEADER_BYTES: usize = 8;
/// The least room that a read is offered.
const READ_BYTES: usize = 4 << 10;
/// The room of a new buffer, which takes most frames whole.
const FRESH_BYTES: usize = 16 << 10;
/// The sizes of a block that is worth not copying. Each takes three bytes to encode.
const BLOCK_SIZES: std::ops::RangeInclusive<usize> = 16 << 10..=BLOCK_BYTES;
/// A frame has no more than this before its block.
const BEFORE_BLOCK_BYTES: usize = 160;
/// Progress is told whenever so much time has been spent waiting for the rest of frames.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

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
    header.copy_from_slice(&encode_header(len as u32, body));
    Ok(())
}

pub(crate) fn encode_header(len: u32, checked: &[u8]) -> [u8; HEADER_BYTES] {
    (u64::from(codec::checksum(checked)) << 32 | u64::from(len)).to_le_bytes()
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
    /// The next frame, if it has cargo and its head has been read.
    cargo: Option<Box<Arriving>>,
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
            cargo: None,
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
        self.await_frame().await?;
        if let Some(cargo) = self.cargo.take() {
            return Ok(cargo.decode(decode));
        }
        let (body, is_for_block) = self.take_body()?;
        if !is_for_block {
            return Ok(decode(&self.buffer[body]));
        }
        let rest = self.buffer[body.end..].to_vec();
        self.consumed = 0;
        Ok(shared::with_frame(Bytes::from(std::mem::replace(&mut self.buffer, rest)).slice(body), decode))
    }

    /// Like [`receive`](Self::receive), but leaves the frame encoded. It must have no cargo.
    pub async fn receive_bytes(&mut self) -> Result<&[u8], FrameError> {
        self.await_frame().await?;
        let (body, _) = self.take_body()?;
        Ok(&self.buffer[body])
    }

    async fn await_frame(&mut self) -> Result<(), FrameError> {
        while let missing @ 1.. = self.missing()? {
            self.fill(missing).await?;
        }
        Ok(())
    }

    /// Where the body of the next frame is, which is whole, and whether the buffer was made for it.
    fn take_body(&mut self) -> Result<(std::ops::Range<usize>, bool), FrameError> {
        let header = header(&self.buffer[self.consumed..]).filter(|_| self.cargo.is_none());
        let Header { len, checksum, .. } = header.ok_or(FrameError::Damaged)?;
        self.consumed += HEADER_BYTES + len;
        let found = (self.consumed - len..self.consumed, std::mem::take(&mut self.is_for_block));
        let is_intact = codec::checksum(&self.buffer[found.0.clone()]) == checksum;
        if is_intact { Ok(found) } else { Err(FrameError::Damaged) }
    }

    /// How many more bytes the next frame needs at least. It is whole if that is none.
    fn missing(&mut self) -> Result<usize, FrameError> {
        if let Some(cargo) = &self.cargo {
            return Ok(cargo.missing);
        }
        let unread = &self.buffer[self.consumed..];
        let Some(Header { len, checksum, has_cargo }) = header(unread) else { return Ok(HEADER_BYTES) };
        let body = &unread[HEADER_BYTES..];
        if len > MAX_FRAME_BYTES {
            return Err(FrameError::TooLarge(len));
        } else if !has_cargo {
            return Ok(len.saturating_sub(body.len()));
        }
        let head_len = cargo::head_len(body, len)?;
        let Some((head, rest)) = body.split_at_checked(head_len) else { return Ok(head_len - body.len()) };
        if codec::checksum(head) != checksum {
            return Err(FrameError::Damaged);
        }
        let cargo = self.cargo.insert(Arriving::new(head, len)?.into());
        self.consumed += HEADER_BYTES + head_len + cargo.take_from(rest);
        Ok(cargo.missing)
    }

    /// Waits until the next frame can be [received](Self::receive) at once, or else there is [progress](Tell::Progress) to
    /// tell. That is only ever told when bytes have just come.
    pub async fn progress(&mut self) -> Result<Option<Response>, FrameError> {
        self.next_len().await?;
        while let missing @ 1.. = self.missing()? {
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
        if let Some(cargo) = &self.cargo {
            return Ok(cargo.frame_len);
        }
        loop {
            match header(&self.buffer[self.consumed..]) {
                Some(header) => return Ok(header.len),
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
        let of_cargo = self.cargo.as_ref().map_or(0, |it| HEADER_BYTES + it.frame_len - it.missing);
        of_cargo + self.buffer.len() - self.consumed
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
            if let Some(cargo) = &mut self.cargo {
                return cargo.fill(|room| pin!(self.source.read_buf(room)).poll(context));
            } else if !self.is_for_block {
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

struct Header {
    len: usize,
    checksum: u32,
    has_cargo: bool,
}

fn header(bytes: &[u8]) -> Option<Header> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (len, checksum) = (u32::from_le_bytes(*len), u32::from_le_bytes(*rest.first_chunk()?));
    Some(Header { len: (len & !HAS_CARGO) as usize, checksum, has_cargo: len & HAS_CARGO != 0 })
}

/// Looks in a frame's beginning for the length of a string that ends with the frame. A wrong guess does no harm.
fn start_of_block(frame: &[u8]) -> Option<usize> {
    let end = HEADER_BYTES + header(frame).filter(|header| !header.has_cargo)?.len;
    (HEADER_BYTES + 3..frame.len().min(BEFORE_BLOCK_BYTES)).find(|&start| {
        let len = end.saturating_sub(start);
        BLOCK_SIZES.contains(&len) && frame[start - 3..start] == encoded_len(len)
    })
}

fn encoded_len(len: usize) -> [u8; 3] {
    [len as u8 | 0x80, (len >> 7) as u8 | 0x80, (len >> 14) as u8]
}

pub(crate) fn make_if_missing(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        buffer.reserve_exact(FRESH_BYTES);
    }
}

fn release_if_idle(buffer: &mut Vec<u8>, idle_bytes: usize) {
    if buffer.is_empty() && buffer.capacity() > idle_bytes {
        *buffer = Vec::new();
    }
}
