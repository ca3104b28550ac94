//! Reading a client's requests, within what its credential may have on its way.

use crate::node::Outbox;
use std::time::{Duration, Instant};
use tablestack_net::{Allowance, Budget, FrameError, Reader};
use tablestack_wire::codec;
use tablestack_wire::frames::Request;
use tablestack_wire::limits::MAX_REQUEST_VALUES;
use tablestack_wire::roles::Role;
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

/// There are thousands of these connections, so they keep only small buffers.
pub const IDLE_BYTES: usize = 16 << 10;
/// A larger frame is paid for from its credential's allowance, and must keep coming.
const SMALL_BYTES: usize = 64 << 10;
/// A large frame is given this long for each [`SLOWEST_BYTES`].
const PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_BYTES: usize = 128 << 10;
/// How often it is looked at meanwhile.
const RECHECK: Duration = Duration::from_millis(500);

pub struct Requests<'a> {
    pub reader: &'a mut Reader,
    pub outbox: &'a Outbox,
    pub role: Role,
    pub budget: &'a Budget,
}

pub struct Arrival<'a> {
    pub request: Request,
    /// The size of its frame.
    pub bytes: usize,
    /// The caller must keep this until the request has been passed on.
    pub room: Option<SemaphorePermit<'a>>,
}

impl<'a> Requests<'a> {
    /// It reads nothing while the client is far behind with the answers.
    pub async fn next(&mut self) -> Result<Arrival<'a>, FrameError> {
        self.outbox.room().await;
        match self.reader.next_len().await? {
            bytes @ ..=SMALL_BYTES => Ok(Arrival { request: self.receive().await?, bytes, room: None }),
            bytes if bytes > Allowance::of(self.role).frame_bytes => Err(FrameError::TooLarge(bytes)),
            bytes => Box::pin(self.receive_large(bytes)).await,
        }
    }

    /// A client cannot see how far its request has come, so it is told. Stores and observers upload nothing.
    async fn receive(&mut self) -> Result<Request, FrameError> {
        while let Some(progress) = self.reader.progress().await? {
            if !matches!(self.role, Role::Store | Role::Observer) {
                self.outbox.send(&progress);
            }
        }
        let decode = |frame: &[u8]| {
            let request =
                codec::decode_at_most(frame, MAX_REQUEST_VALUES).map_err(FrameError::Undecodable)?;
            request.ok_or(FrameError::TooLarge(frame.len()))
        };
        self.reader.receive_with(decode).await?
    }

    async fn receive_large(&mut self, bytes: usize) -> Result<Arrival<'a>, FrameError> {
        let Budget { arriving, traffic, .. } = self.budget;
        let room = arriving.acquire_many(bytes as u32).await.ok();
        let (mut had, mut moved_at) = (0, Instant::now());
        let mut watched = traffic.watch(bytes);
        let request = loop {
            let before = self.reader.unread_bytes();
            if let Ok(request) = timeout(RECHECK, self.receive()).await {
                break request?;
            }
            if self.reader.unread_bytes() >= had + SLOWEST_BYTES {
                (had, moved_at) = (self.reader.unread_bytes(), Instant::now());
            }
            // The first who waits takes all the permits that are left.
            let is_used_up = arriving.available_permits() == 0;
            if self.reader.unread_bytes() > before {
                watched.note_move();
            } else if watched.note_stillness(RECHECK, is_used_up) {
                return Err(FrameError::TooSlow);
            }
            if moved_at.elapsed() >= PATIENCE {
                return Err(FrameError::TooSlow);
            }
        };
        watched.note_move();
        self.reader.shrink();
        Ok(Arrival { request, bytes, room })
    }
}
