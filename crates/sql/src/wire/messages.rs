//! The two halves of a connection that has logged in. Both may be cancelled at any moment.

use crate::error::{Error, Result};
use bytes::BytesMut;
use pgwire::messages::{DecodeContext, PgWireBackendMessage, PgWireFrontendMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// Rows are written in pieces of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct Incoming {
    pub socket: OwnedReadHalf,
    pub buffer: BytesMut,
    pub context: DecodeContext,
}

impl Incoming {
    /// `None` once the client has gone, or has sent something that is not a message.
    pub async fn next(&mut self) -> Option<PgWireFrontendMessage> {
        loop {
            match PgWireFrontendMessage::decode(&mut self.buffer, &self.context).ok()? {
                Some(PgWireFrontendMessage::Terminate(_)) => return None,
                Some(message) => return Some(message),
                None if self.buffer.len() > MAX_MESSAGE_BYTES => return None,
                None => self.fill().await?,
            }
        }
    }

    /// Returns when the client has gone. Whatever it sends meanwhile is kept for [`next`](Self::next).
    pub async fn closed(&mut self) {
        while self.buffer.len() <= MAX_MESSAGE_BYTES {
            if self.fill().await.is_none() {
                return;
            }
        }
        std::future::pending().await
    }

    async fn fill(&mut self) -> Option<()> {
        self.buffer.reserve(4 << 10);
        self.socket.read_buf(&mut self.buffer).await.ok().filter(|&count| count > 0).map(drop)
    }
}

pub struct Outgoing {
    pub socket: OwnedWriteHalf,
    pub buffer: BytesMut,
}

impl Outgoing {
    /// Waits while the client is behind.
    pub async fn send(&mut self, message: PgWireBackendMessage) -> Result<()> {
        message.encode(&mut self.buffer)?;
        if self.buffer.len() >= WRITE_BYTES { self.flush().await } else { Ok(()) }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let broken = |error: std::io::Error| Error::Protocol(error.to_string());
        self.socket.write_all_buf(&mut self.buffer).await.map_err(broken)?;
        self.socket.flush().await.map_err(broken)
    }
}
