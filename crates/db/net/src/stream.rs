//! What carries a connection's frames: TLS, or a [local](crate::local) socket.

use crate::socket::Socket;
use crate::{FrameReader, FrameWriter};
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Sleep, sleep};
use tokio_rustls::TlsStream;

/// TLS encrypts at least so much for one system call.
pub(crate) const LEAST_SEND_BYTES: usize = 64 << 10;
/// A connection ends when its bytes go unacknowledged for this long. Otherwise TCP's growing pauses
/// between tries would keep it silent long after a cut had healed, and a reader that is stopped would keep its answers.
pub(crate) const UNACKNOWLEDGED: Duration = Duration::from_secs(10);

pub type Reader = FrameReader<ReadHalf<Stream>>;
pub type Writer = FrameWriter<WriteHalf<Stream>>;

#[allow(clippy::large_enum_variant, reason = "nearly all are TLS, and a box would cost each a cache miss")]
pub enum Stream {
    Tls {
        tls: TlsStream<Socket<TcpStream>>,
        /// Whether TCP sends only full segments. It does from a write that takes several system calls until the flush,
        /// or else each call would end in a short packet.
        is_corked: bool,
    },
    Local {
        socket: Socket<UnixStream>,
        /// Set while the other end takes no bytes. TCP has such a limit of its own.
        deadline: Option<Pin<Box<Sleep>>>,
    },
}

impl From<TlsStream<Socket<TcpStream>>> for Stream {
    fn from(tls: TlsStream<Socket<TcpStream>>) -> Stream {
        Stream::Tls { tls, is_corked: false }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Tls { tls, .. } => {
                tls.get_mut().0.wanted = into.remaining();
                Pin::new(tls).poll_read(context, into)
            }
            Stream::Local { socket, .. } => Pin::new(socket).poll_read(context, into),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Stream::Tls { tls, is_corked } => {
                if !*is_corked && slices.iter().map(|it| it.len()).sum::<usize>() > LEAST_SEND_BYTES {
                    SockRef::from(&tls.get_ref().0.inner).set_tcp_cork(true)?;
                    *is_corked = true;
                }
                Pin::new(tls).poll_write_vectored(context, slices)
            }
            Stream::Local { socket, deadline } => {
                let written = Pin::new(socket).poll_write_vectored(context, slices);
                if written.is_ready() {
                    *deadline = None;
                    return written;
                }
                ready!(
                    deadline.get_or_insert_with(|| Box::pin(sleep(UNACKNOWLEDGED))).as_mut().poll(context)
                );
                Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Stream::Tls { tls, is_corked } = self.get_mut() {
            ready!(Pin::new(&mut *tls).poll_flush(context))?;
            let socket = tls.get_ref().0;
            if std::mem::take(is_corked) {
                SockRef::from(&socket.inner).set_tcp_cork(false)?;
            }
            if socket.trains.is_some() {
                // Otherwise TCP acknowledges every segment of the next train, if that comes after a pause.
                SockRef::from(&socket.inner).set_tcp_quickack(false)?;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Tls { tls, .. } => Pin::new(tls).poll_shutdown(context),
            Stream::Local { socket, .. } => Pin::new(socket).poll_shutdown(context),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncWriteExt;
    use tokio::time::{Instant, timeout};

    #[tokio::test(start_paused = true)]
    async fn a_local_connection_ends_when_its_reader_has_stopped() {
        let (socket, _stopped) = UnixStream::pair().unwrap();
        let (mut stream, began) = (Stream::Local { socket: socket.into(), deadline: None }, Instant::now());
        let written = timeout(10 * UNACKNOWLEDGED, stream.write_all(&vec![0; 64 << 20])).await;
        assert_eq!(written.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(began.elapsed() >= UNACKNOWLEDGED);
    }
}
