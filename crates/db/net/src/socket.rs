//! The socket beneath TLS.
//!
//! TLS reads 4 KiB at a time, and a buffer saves most of those system calls. A process has thousands of connections, so a
//! buffer that each kept would be in no cache when its bytes came. This one exists only while it holds bytes, and the
//! allocator then hands the same memory to one connection after another.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const BUFFER_BYTES: usize = 32 << 10;

pub struct Socket {
    pub(crate) tcp: TcpStream,
    buffer: Vec<u8>,
    consumed: usize,
}

impl From<TcpStream> for Socket {
    fn from(tcp: TcpStream) -> Socket {
        Socket { tcp, buffer: Vec::new(), consumed: 0 }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Socket { tcp, buffer, consumed } = self.get_mut();
        if buffer.is_empty() {
            let mut fresh = Vec::with_capacity(BUFFER_BYTES);
            ready!(pin!(tcp.read_buf(&mut fresh)).poll(context))?;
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

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
