//! The two halves of a connection that has logged in. Both may be cancelled at any moment.

use super::framing::{self, MAX_BUFFERED_BYTES, Stage};
use crate::error::{Error, Result};
use bytes::BytesMut;
use pgwire::messages::{DecodeContext, PgWireBackendMessage, PgWireFrontendMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};

/// Rows are written in pieces of about this size.
const WRITE_BYTES: usize = 64 << 10;

pub struct Incoming {
    pub socket: OwnedReadHalf,
    pub buffer: BytesMut,
    pub context: DecodeContext,
}

pub struct Received {
    pub message: PgWireFrontendMessage,
    pub is_utf8: bool,
}

impl Incoming {
    /// `None` once the client has gone. After an error, nothing more that it sends can be understood.
    pub async fn next(&mut self) -> Option<Result<Received>> {
        loop {
            match self.decode().transpose() {
                Some(Ok(Received { message: PgWireFrontendMessage::Terminate(_), .. })) => return None,
                None => self.fill().await?,
                decoded => return decoded,
            }
        }
    }

    fn decode(&mut self) -> Result<Option<Received>> {
        let Some(mut frame) = framing::take(&mut self.buffer, Stage::Session)? else { return Ok(None) };
        let message = PgWireFrontendMessage::decode(&mut frame.bytes, &self.context)?;
        Ok(message.map(|message| Received { message, is_utf8: frame.is_utf8 }))
    }

    /// Returns when the client has gone. Whatever it sends meanwhile is kept for [`next`](Self::next).
    pub async fn closed(&mut self) {
        while self.buffer.len() <= MAX_BUFFERED_BYTES {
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
