//! Passes a session's bytes between its client and its runner, and speaks for a runner that has died.

use super::cancellations::Cancellation;
use crate::error::Error;
use crate::farewell::{Duty, Farewell};
use crate::runner::{Greeting, Pool, Runner};
use crate::wire::READS_WITHIN;
use bytes::BytesMut;
use futures::future::OptionFuture;
use pgwire::error::ErrorInfo;
use pgwire::messages::Message;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use std::io;
use std::pin::pin;
use std::time::Duration;
use tablestack_sql_client::STOPPING;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

/// A message begins with its kind and its length, which counts itself.
const HEADER_BYTES: usize = 5;
const LINGER: Duration = Duration::from_secs(1);

pub struct Relay {
    pool: Pool,
    /// How long a client may leave an answer unread.
    patience: Duration,
    farewell: Farewell,
}

impl Relay {
    pub fn new(pool: Pool, statement_timeout: Duration, farewell: Farewell) -> Relay {
        Relay { pool, patience: statement_timeout + READS_WITHIN, farewell }
    }

    /// Returns when the session has ended.
    pub async fn serve(
        &self,
        mut from_client: impl AsyncRead + Unpin,
        mut to_client: impl AsyncWrite + Unpin,
        greeting: &Greeting,
        cancellations: mpsc::Receiver<Cancellation>,
    ) -> io::Result<()> {
        let (mut runner, mut socket) = match self.pool.begin(greeting).await {
            Ok(begun) => begun,
            Err(error) => {
                tracing::warn!(%error, "cannot start a process for an SQL session");
                let error = Error::execution(format!("the store cannot start a session: {error}"));
                return self.write(&mut to_client, &last_words(&error)?).await;
            }
        };
        let (mut from_runner, mut to_runner) = socket.split();
        let upwards = async {
            // If it is the runner that has gone, its last answers are still to be passed on.
            let _ = tokio::io::copy(&mut from_client, &mut to_runner).await;
            let _ = to_runner.shutdown().await;
            sleep(LINGER).await;
        };
        let mut position = Position::default();
        let session = async {
            tokio::select! {
                passed = self.pass_answers(&mut from_runner, &mut to_client, &mut position) => passed.is_ok(),
                () = upwards => false,
            }
        };
        let is_orderly = with_cancellations(session, cancellations, &mut runner).await;
        drop(socket);
        match self.pool.end(runner).await {
            Err(error) if is_orderly && position.is_between_messages() => {
                self.write(&mut to_client, &last_words(&error)?).await
            }
            _ => Ok(()),
        }
    }

    /// Returns when the runner hangs up, and fails if the client does.
    async fn pass_answers(
        &self,
        runner: &mut (impl AsyncRead + Unpin),
        client: &mut (impl AsyncWrite + Unpin),
        position: &mut Position,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        let mut duty = Some(self.farewell.duty());
        loop {
            let due = duty.as_mut().filter(|_| position.is_between_messages()).map(Duty::is_due);
            tokio::select! {
                read = runner.read(&mut buffer) => {
                    let Ok(count @ 1..) = read else { return Ok(()) };
                    position.pass(&buffer[..count]);
                    self.write(client, &buffer[..count]).await?;
                }
                Some(true) = OptionFuture::from(due) => {
                    self.write(client, &notice_of_stop()?).await?;
                    duty = None;
                }
            }
        }
    }

    async fn write(&self, client: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
        let write = async {
            client.write_all(bytes).await?;
            client.flush().await
        };
        timeout(self.patience, write).await?
    }
}

async fn with_cancellations<T>(
    session: impl Future<Output = T>,
    mut cancellations: mpsc::Receiver<Cancellation>,
    runner: &mut Runner,
) -> T {
    let mut session = pin!(session);
    loop {
        tokio::select! {
            outcome = &mut session => return outcome,
            Some(_request) = cancellations.recv() => runner.cancel().await,
        }
    }
}

fn last_words(error: &Error) -> io::Result<BytesMut> {
    let message = format!("{}. This has ended the session", error.summary());
    let mut bytes = BytesMut::new();
    ErrorResponse::from(ErrorInfo::new("FATAL".into(), error.state().into(), message)).encode(&mut bytes)?;
    Ok(bytes)
}

fn notice_of_stop() -> io::Result<BytesMut> {
    let notice = ErrorInfo::new("WARNING".into(), STOPPING.into(), "the store is stopping".into());
    let mut bytes = BytesMut::new();
    NoticeResponse::from(notice).encode(&mut bytes)?;
    Ok(bytes)
}

/// Where a stream of messages has got to. An error in the middle of one would be read as its data.
#[derive(Default)]
struct Position {
    header: Vec<u8>,
    body_left: usize,
}

impl Position {
    fn pass(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let taken;
            if self.body_left > 0 {
                taken = self.body_left.min(bytes.len());
                self.body_left -= taken;
            } else {
                taken = (HEADER_BYTES - self.header.len()).min(bytes.len());
                self.header.extend(&bytes[..taken]);
                if let [_, a, b, c, d] = self.header[..] {
                    self.body_left = (u32::from_be_bytes([a, b, c, d]) as usize).saturating_sub(4);
                    self.header.clear();
                }
            }
            bytes = &bytes[taken..];
        }
    }

    fn is_between_messages(&self) -> bool {
        self.header.is_empty() && self.body_left == 0
    }
}
