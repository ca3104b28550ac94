//! The frames that wait for one socket.
//!
//! A replica thread encodes into an outbox and goes on. The socket's task takes all that has gathered, and
//! sends it in one write. An outbox that is full *overflows*, and its connection is closed: Raft
//! repeats what a peer has missed, and a client asks again.

use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tablestack_net::{FrameError, Frames, Writer};
use tablestack_wire::frames::{Response, Tell};
use tablestack_wire::tickets::{Label, Ticket};
use tablestack_wire::{Format, Refusal, Stamp};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// An outbox that holds this much takes no further frame.
const OUTBOX_BYTES: usize = 128 << 20;
/// A client's requests are not read while this much waits for it.
const BACKLOG_BYTES: usize = 4 << 20;
/// Up to this much may wait without being charged to the `budget`.
const FREE_BYTES: usize = 64 << 10;
/// A buffer that is not small is given back once all writes have been small for a while.
const SMALL_BYTES: usize = 32 << 10;
const KEPT_FOR: Duration = Duration::from_secs(5);
/// Beyond so many unanswered requests, the oldest gets no tickets.
const MOST_HANDOUTS: usize = 16 << 10;

pub struct Outbox {
    state: Mutex<State>,
    /// An empty buffer that is larger than this is given back.
    idle_bytes: usize,
    /// Shared with the other outboxes of the same credential. The outbox overflows if the budget runs out.
    budget: Option<Arc<Semaphore>>,
    filled: Notify,
    emptied: Notify,
    overflowed: Notify,
    /// By the ids of the requests that have yet to be answered.
    handouts: Mutex<BTreeMap<u64, Handout>>,
    on_refusal: OnceLock<Watcher>,
}

type Watcher = Box<dyn Fn(&Refusal) + Send + Sync>;

/// Makes the tickets for an answer.
pub type Handout = Box<dyn FnOnce(&[u8]) -> Vec<(Label, Ticket)> + Send>;

#[derive(Default)]
struct State {
    frames: Frames,
    paid: Option<OwnedSemaphorePermit>,
    overflowed: bool,
}

impl Outbox {
    pub fn new(idle_bytes: usize, budget: Option<Arc<Semaphore>>) -> Arc<Outbox> {
        let (state, filled, emptied, overflowed, handouts, on_refusal) = Default::default();
        Arc::new(Outbox { state, idle_bytes, budget, filled, emptied, overflowed, handouts, on_refusal })
    }

    pub fn watch_refusals(&self, watcher: Watcher) {
        self.on_refusal.get_or_init(|| watcher);
    }

    pub fn expect_answer(&self, id: u64, handout: Handout) {
        let mut handouts = self.handouts.lock();
        handouts.insert(id, handout);
        if handouts.len() > MOST_HANDOUTS {
            handouts.pop_first();
        }
    }

    /// Like [`put`](Self::put), for a client. An answer's tickets go before it.
    pub fn respond(self: &Arc<Self>, response: &Response, to_wake: &mut Vec<Arc<Outbox>>) {
        if let Tell::Answer { id, answer } = &response.tell {
            let handout = self.handouts.lock().remove(id);
            let tickets = handout.zip(answer.as_ref().ok()).map(|(handout, answer)| handout(answer));
            if let Some(tickets) = tickets.filter(|tickets| !tickets.is_empty()) {
                self.put(&Response { stamp: response.stamp, tell: Tell::Tickets(tickets) }, to_wake);
            }
            if let (Err(refusal), Some(watcher)) = (answer, self.on_refusal.get()) {
                watcher(refusal);
            }
        }
        self.put(response, to_wake);
    }

    pub fn refuse(self: &Arc<Self>, id: u64, refusal: Refusal) {
        let tell = Tell::Answer { id, answer: Err(refusal) };
        self.respond(&Response { stamp: Stamp::default(), tell }, &mut Vec::new());
        self.wake();
    }

    /// Adds a frame. If no other was waiting, this outbox is added to `to_wake`.
    pub fn put(self: &Arc<Self>, value: &impl Serialize, to_wake: &mut Vec<Arc<Outbox>>) {
        if self.append(|frames| frames.push(value)) {
            to_wake.push(self.clone());
        }
    }

    pub fn wake(&self) {
        self.filled.notify_one();
    }

    pub fn send(&self, value: &impl Serialize) {
        if self.append(|frames| frames.push(value)) {
            self.wake();
        }
    }

    /// Like [`send`](Self::send), for an answer that the client will check as a block, on a connection of that format.
    pub fn send_block(&self, response: Response, format: Format) {
        if self.append(|frames| frames.push_block(response, format)) {
            self.wake();
        }
    }

    /// The bytes that the socket has yet to take.
    pub fn waiting(&self) -> usize {
        self.state.lock().frames.len()
    }

    /// Waits until little enough waits for the socket.
    pub async fn room(&self) {
        while self.state.lock().frames.len() > BACKLOG_BYTES {
            self.emptied.notified().await;
        }
    }

    /// Waits until there is a frame.
    pub async fn wanted(&self) {
        while self.state.lock().frames.is_empty() {
            self.filled.notified().await;
        }
    }

    /// Forgets all that waits, to start afresh on another connection.
    pub fn reset(&self) {
        *self.state.lock() = State::default();
    }

    /// Sends frames as they come, until the socket fails or the outbox overflows.
    pub async fn drain_into(&self, writer: &mut Writer) {
        let overflow = async {
            while !self.state.lock().overflowed {
                self.overflowed.notified().await;
            }
            tracing::warn!("closing a connection whose other end does not keep up");
        };
        tokio::select! {
            biased;
            () = self.write(writer) => {}
            () = overflow => {}
        }
    }

    async fn write(&self, writer: &mut Writer) {
        let (mut frames, mut needed_at) = (Frames::default(), Instant::now());
        loop {
            self.wanted().await;
            let _paid = {
                let mut state = self.state.lock();
                mem::swap(&mut state.frames, &mut frames);
                state.paid.take()
            };
            if frames.len() > BACKLOG_BYTES {
                self.emptied.notify_one();
            }
            if writer.send_frames(&frames).await.is_err() {
                return;
            }
            if frames.len() > SMALL_BYTES {
                needed_at = Instant::now();
            }
            frames.clear();
            let is_unneeded = frames.capacity() > SMALL_BYTES && needed_at.elapsed() > KEPT_FOR;
            if is_unneeded || frames.capacity() > self.idle_bytes {
                frames = Frames::default();
            }
        }
    }

    /// Returns whether the outbox was empty. Nothing follows a frame that was lost, so a connection
    /// has no gaps.
    fn append(&self, push: impl FnOnce(&mut Frames) -> Result<(), FrameError>) -> bool {
        let mut state = self.state.lock();
        let waiting = state.frames.len();
        let has_room = !state.overflowed && waiting < OUTBOX_BYTES;
        if !(has_room && push(&mut state.frames).is_ok() && self.pay(&mut state)) {
            state.overflowed = true;
            self.overflowed.notify_one();
        }
        waiting == 0
    }

    fn pay(&self, state: &mut State) -> bool {
        let Some(budget) = self.budget.as_ref().filter(|_| state.frames.len() > FREE_BYTES) else {
            return true;
        };
        let owed = state.frames.len() - state.paid.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let Ok(mut permit) = budget.clone().try_acquire_many_owned(owed as u32) else {
            // Its connection is about to be closed, so what it has not paid for can go at once.
            *state = State::default();
            return false;
        };
        state.paid.take().into_iter().for_each(|earlier| permit.merge(earlier));
        state.paid = Some(permit);
        true
    }
}
