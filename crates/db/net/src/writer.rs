//! Sending frames.

use crate::FrameError;
use crate::cargo::{CARGO_BYTES, HAS_CARGO, MOST_BLOCKS, append_head};
use crate::frames::{HEADER_BYTES, append_frame, encode_header, make_if_missing};
use bytes::Bytes;
use serde::Serialize;
use std::io::{self, IoSlice};
use std::mem;
use tablestack_wire::Format;
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Frames are worth gathering into one write until they have so many bytes of their own, or so many with their cargo.
const FULL_BYTES: usize = 48 << 10;
const FULL_WITH_CARGO_BYTES: usize = 4 << 20;

/// Encoded frames, whose [cargo](crate::cargo) stays where it lies.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    /// Each block, and how many of those bytes go before it.
    cargo: Vec<(usize, Bytes)>,
    cargo_bytes: usize,
}

impl Frames {
    /// Adds a frame, or nothing if it is too large.
    pub fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), FrameError> {
        append_frame(value, &mut self.bytes)
    }

    /// Likewise, for a connection of that `format`, and an answer whose receiver checks it against a checksum.
    pub fn push_block(&mut self, mut response: Response, format: Format) -> Result<(), FrameError> {
        let block = match &mut response.tell {
            Tell::Answer { answer: Ok(block), .. } if is_cargo(&[block.len()], format) => mem::take(block),
            _ => return self.push(&response),
        };
        self.push_head(&[block.len()], &response);
        self.push_cargo(block);
        Ok(())
    }

    fn push_request(&mut self, mut request: Request, format: Format) -> Result<(), FrameError> {
        let Ask::Put { blocks, .. } = &mut request.ask else { return self.push(&request) };
        let lens = Vec::from_iter(blocks.iter().map(|block| block.bytes.len() + block.tail.len()));
        if !is_cargo(&lens, format) {
            return self.push(&request);
        }
        let cargo =
            Vec::from_iter(blocks.iter_mut().map(|it| (mem::take(&mut it.bytes), mem::take(&mut it.tail))));
        self.push_head(&lens, &request);
        for (bytes, tail) in cargo {
            self.push_cargo(bytes);
            self.bytes.extend(tail);
        }
        Ok(())
    }

    fn push_head(&mut self, lens: &[usize], value: &impl Serialize) {
        let start = self.bytes.len();
        self.bytes.extend([0; HEADER_BYTES]);
        append_head(lens, value, &mut self.bytes);
        let (header, head) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        let len = head.len() + lens.iter().sum::<usize>();
        header.copy_from_slice(&encode_header(len as u32 | HAS_CARGO, head));
    }

    fn push_cargo(&mut self, block: Bytes) {
        self.cargo_bytes += block.len();
        self.cargo.push((self.bytes.len(), block));
    }

    pub fn len(&self) -> usize {
        self.bytes.len() + self.cargo_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// The memory that [`clear`](Self::clear) keeps.
    pub fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.cargo, self.cargo_bytes) = (Vec::new(), 0);
    }

    async fn write_to(&self, sink: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        if self.cargo.is_empty() {
            return sink.write_all(&self.bytes).await;
        }
        let (mut slices, mut start) = (Vec::with_capacity(2 * self.cargo.len() + 1), 0);
        for (end, block) in &self.cargo {
            slices.extend([&self.bytes[mem::replace(&mut start, *end)..*end], block].map(IoSlice::new));
        }
        slices.push(IoSlice::new(&self.bytes[start..]));
        slices.retain(|slice| !slice.is_empty());
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            match sink.write_vectored(rest).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
        }
        Ok(())
    }
}

fn is_cargo(lens: &[usize], format: Format) -> bool {
    format.has::<15>() && lens.len() <= MOST_BLOCKS && CARGO_BYTES.contains(&lens.iter().sum())
}

/// Gathers frames, so that many leave in one write. After a write that failed or was cancelled, the
/// connection must be dropped.
pub struct FrameWriter<W> {
    sink: W,
    frames: Frames,
    /// The newest that the other end knows.
    format: Format,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(sink: W) -> Self {
        FrameWriter { sink, frames: Frames::default(), format: Format::CURRENT }
    }

    pub(crate) fn for_format(self, format: Format) -> Self {
        FrameWriter { format, ..self }
    }

    pub(crate) fn into_sink(self) -> W {
        self.sink
    }

    /// Adds a frame to the next [`flush`](Self::flush).
    pub fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), FrameError> {
        make_if_missing(&mut self.frames.bytes);
        self.frames.push(value)
    }

    /// Like [`push`](Self::push), but blocks are sent from where they lie.
    pub fn push_request(&mut self, request: Request) -> Result<(), FrameError> {
        make_if_missing(&mut self.frames.bytes);
        // A program may have agreed to a newer format with another cluster.
        Format::in_force().min(self.format).during(|| self.frames.push_request(request, self.format))
    }

    /// How many bytes wait for a flush.
    pub fn pending(&self) -> usize {
        self.frames.len()
    }

    /// Whether so much waits that more would gain nothing by sharing its write.
    pub fn is_full(&self) -> bool {
        self.frames.bytes.len() >= FULL_BYTES || self.frames.len() >= FULL_WITH_CARGO_BYTES
    }

    pub async fn flush(&mut self) -> Result<(), FrameError> {
        self.send_framed(&[]).await
    }

    pub async fn send<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), FrameError> {
        self.push(value)?;
        self.flush().await
    }

    /// Sends a frame as [`receive_bytes`](crate::FrameReader::receive_bytes) returned it.
    pub async fn send_encoded(&mut self, body: &[u8]) -> Result<(), FrameError> {
        self.frames.bytes.extend(encode_header(body.len() as u32, body));
        self.send_framed(body).await
    }

    /// Flushes, and then sends frames that were made by [`append_frame`].
    pub async fn send_framed(&mut self, frames: &[u8]) -> Result<(), FrameError> {
        mem::take(&mut self.frames).write_to(&mut self.sink).await?;
        self.sink.write_all(frames).await?;
        Ok(self.sink.flush().await?)
    }

    /// Flushes, and then sends these frames.
    pub async fn send_frames(&mut self, frames: &Frames) -> Result<(), FrameError> {
        mem::take(&mut self.frames).write_to(&mut self.sink).await?;
        frames.write_to(&mut self.sink).await?;
        Ok(self.sink.flush().await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FrameReader;
    use tablestack_wire::frames::BlockAt;
    use tablestack_wire::limits::BLOCK_BYTES;
    use tablestack_wire::volumes::Secret;
    use tablestack_wire::{HolderId, Stamp, codec};

    fn bytes(len: usize) -> Bytes {
        (len..2 * len).map(|at| (at % 251) as u8).collect()
    }

    /// The blocks of odd lengths have tails.
    fn put(lens: &[usize]) -> Request {
        let block =
            |&len| BlockAt { tail: vec![7; len % 2 * 5], ..BlockAt::new(u32::MAX, u32::MAX, bytes(len)) };
        let (holder, secret, blocks) =
            (HolderId(u64::MAX), Secret(u128::MAX), lens.iter().map(block).collect());
        let ask = Ask::Put { holder, volume: Default::default(), secret, blocks };
        Request { id: lens.len() as u64, stamp: Stamp::default(), ask }
    }

    async fn encoded(request: Request, format: Format) -> Vec<u8> {
        let mut writer = FrameWriter::new(Vec::new()).for_format(format);
        writer.push_request(request).unwrap();
        writer.flush().await.unwrap();
        writer.into_sink()
    }

    #[tokio::test]
    async fn blocks_arrive_on_a_page_among_other_frames_however_the_bytes_trickle() {
        let puts: [&[usize]; 9] = [
            &[BLOCK_BYTES],
            &[5],
            &[],
            &[0, 4096, 0, 0, 1, 4095, 16_383, 2, 300_001, 0],
            &[4096],
            &[4096],
            &[4; MOST_BLOCKS],
            &[4; MOST_BLOCKS + 1],
            &[BLOCK_BYTES + 1, 70_000],
        ];
        for at_a_time in [3, 1000, 4096, 1 << 22] {
            let (near, far) = tokio::io::duplex(at_a_time);
            let (mut writer, mut reader) = (FrameWriter::new(near), FrameReader::new(far));
            puts.iter().for_each(|lens| writer.push_request(put(lens)).unwrap());
            let read = async {
                for lens in puts {
                    let request: Request = reader.receive().await.unwrap();
                    assert!(codec::encode(&request) == codec::encode(&put(lens)));
                    let Ask::Put { blocks, .. } = request.ask else { unreachable!() };
                    assert!(
                        blocks.iter().all(|it| it.bytes.len() < 4096 || it.bytes.as_ptr().addr() % 4096 == 0)
                    );
                }
            };
            tokio::join!(writer.flush(), read).0.unwrap();
        }
    }

    #[tokio::test]
    async fn an_answer_is_sent_from_where_it_lies() {
        let (mut frames, mut writer) = (Frames::default(), FrameWriter::new(Vec::new()));
        let tell = Tell::Answer { id: 1, answer: Ok(bytes(100_000)) };
        let response = Response { stamp: Stamp::default(), tell };
        frames.push_block(response.clone(), Format::CURRENT).unwrap();
        assert!(frames.capacity() < 1000 && frames.len() > 100_000);
        writer.send_frames(&frames).await.unwrap();
        let received: Response = FrameReader::new(&writer.sink[..]).receive().await.unwrap();
        assert!(codec::encode(&received) == codec::encode(&response));
    }

    #[tokio::test]
    async fn a_connection_of_format_14_has_no_cargo() {
        let mut plain = Vec::new();
        append_frame(&put(&[70_001]), &mut plain).unwrap();
        assert!(encoded(put(&[70_001]), Format(14)).await == plain);
    }

    #[tokio::test]
    async fn a_request_is_in_no_format_that_the_other_end_lacks() {
        let (holder, volume, piece, cached) = (HolderId(1), Default::default(), None, None);
        let ask = Ask::Get { holder, volume, offset: 0, len: 1, checksum: 0, piece, cached };
        let request = Request { id: 1, stamp: Stamp::default(), ask };
        let sent_after = |agreed: Format| {
            let mut writer = FrameWriter::new(Vec::new()).for_format(Format(13));
            agreed.as_process(|| writer.push_request(request.clone()).unwrap());
            async move { writer.flush().await.map(|()| writer.into_sink()).unwrap() }
        };
        assert_eq!(sent_after(Format::CURRENT).await, sent_after(Format(13)).await);
    }

    #[tokio::test]
    async fn any_damage_before_the_cargo_is_noticed() {
        let frame = encoded(put(&[5000, 6000]), Format::CURRENT).await;
        for bit in 0..8 * (frame.len() - 11_000) {
            let mut damaged = frame.repeat(2);
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(FrameReader::new(&damaged[..]).receive::<Request>().await.is_err(), "{bit}");
        }
    }
}
