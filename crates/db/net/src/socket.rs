//! A socket, with a buffer for small reads.
//!
//! TLS reads 4 KiB at a time, and a buffer saves most of those system calls. A process has thousands of connections, so a
//! buffer that each kept would be in no cache when its bytes came. This one exists only while it holds bytes, and the
//! allocator then hands the same memory to one connection after another.

use crate::trains::Trains;
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};

const BUFFER_BYTES: usize = 32 << 10;
const MOST_BUFFER_BYTES: usize = 256 << 10;
/// A read with so much room goes around the buffer.
const DIRECT_BYTES: usize = 16 << 10;

pub struct Socket<S> {
    pub(crate) inner: S,
    /// How many bytes the reader is waiting for. The buffer is that much larger, within bounds.
    pub(crate) wanted: usize,
    pub(crate) trains: Option<Box<Trains>>,
    /// Whether nothing is sent back, with which an acknowledgement could travel. TCP then gives every frame a packet for
    /// that, unless it is asked to wait for a second frame.
    pub(crate) is_one_way: bool,
    buffer: Vec<u8>,
    consumed: usize,
}

impl<S> From<S> for Socket<S> {
    fn from(inner: S) -> Socket<S> {
        Socket { inner, wanted: 0, trains: None, is_one_way: false, buffer: Vec::new(), consumed: 0 }
    }
}

impl<S> Socket<S> {
    /// Fills an empty buffer, or else reads straight `into` the reader's.
    fn poll_refill(&mut self, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>>
    where
        S: AsyncRead + Unpin,
    {
        if into.remaining() >= DIRECT_BYTES {
            return Pin::new(&mut self.inner).poll_read(context, into);
        }
        let more = if self.wanted > BUFFER_BYTES { self.wanted } else { 0 };
        let mut fresh = Vec::with_capacity(MOST_BUFFER_BYTES.min(BUFFER_BYTES + more));
        ready!(pin!(self.inner.read_buf(&mut fresh)).poll(context))?;
        self.buffer = fresh;
        Poll::Ready(Ok(()))
    }

    fn hand_out(&mut self, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let end = self.buffer.len().min(self.consumed + into.remaining());
        into.put_slice(&self.buffer[self.consumed..end]);
        self.consumed = end;
        if end == self.buffer.len() {
            (self.buffer, self.consumed) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket<UnixStream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() {
            ready!(self.poll_refill(context, into))?;
        }
        self.hand_out(into)
    }
}

impl AsyncRead for Socket<TcpStream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        match &mut socket.trains {
            _ if !socket.buffer.is_empty() => {}
            Some(trains) => socket.buffer = ready!(trains.poll_read(&socket.inner, context))?,
            None => {
                ready!(socket.poll_refill(context, into))?;
                if socket.is_one_way {
                    // The system forgets this whenever an acknowledgement has waited in vain.
                    SockRef::from(&socket.inner).set_tcp_quickack(false)?;
                }
            }
        }
        socket.hand_out(into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
