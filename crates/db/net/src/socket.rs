//! A socket, with a buffer for small reads.
//!
//! TLS reads 4 KiB at a time, and a buffer saves most of those system calls. A process has thousands of connections, so a
//! buffer that each kept would be in no cache when its bytes came. This one exists only while it holds bytes, and the
//! allocator then hands the same memory to one connection after another.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

const BUFFER_BYTES: usize = 32 << 10;
const MOST_BUFFER_BYTES: usize = 256 << 10;
/// A read with so much room goes around the buffer.
const DIRECT_BYTES: usize = 16 << 10;

pub struct Socket<S> {
    pub(crate) inner: S,
    /// How many bytes the reader is waiting for. The buffer is that much larger, within bounds.
    pub(crate) wanted: usize,
    buffer: Vec<u8>,
    consumed: usize,
}

impl<S> From<S> for Socket<S> {
    fn from(inner: S) -> Socket<S> {
        Socket { inner, wanted: 0, buffer: Vec::new(), consumed: 0 }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Socket { inner, wanted, buffer, consumed } = self.get_mut();
        if buffer.is_empty() {
            if into.remaining() >= DIRECT_BYTES {
                return Pin::new(inner).poll_read(context, into);
            }
            let bytes = if *wanted > BUFFER_BYTES { MOST_BUFFER_BYTES } else { BUFFER_BYTES };
            let mut fresh = Vec::with_capacity(bytes.min(*wanted + BUFFER_BYTES));
            ready!(pin!(inner.read_buf(&mut fresh)).poll(context))?;
            (*buffer, *consumed) = (fresh, 0);
        }
        let end = buffer.len().min(*consumed + into.remaining());
        into.put_slice(&buffer[*consumed..end]);
        *consumed = end;
        if end == buffer.len() {
            *buffer = Vec::new();
        }
        Poll::Ready(Ok(()))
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
