//! One attempt at one task: all that a kind of task can see and do.
//!
//! It reads its [`inputs`], and adds to its [`effects`], both in bounded memory. Nothing that it does
//! is seen by anyone until the partition has accepted its outcome.
//!
//! Most attempts are small and spend their life asleep, and a process may hold a hundred thousand. So
//! whatever is large or rare is boxed where it is awaited, which keeps the future of an attempt small.

mod effects;
mod growth;
mod inputs;

pub use inputs::Reader;

use crate::host::Host;
use crate::kinds;
use crate::piece::Piece;
use crate::sandbox::{Mishap, Sandbox};
use effects::Draft;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::{Client, Error};
use tablestack_protocol::exchange::{Assignment, Outcome};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::{GrantId, PartitionId, Refusal};
use tokio::sync::mpsc;

/// How many blocks of one file are in flight at a time.
const WINDOW: usize = 16;
const WINDOW_BYTES: u64 = (WINDOW * BLOCK_BYTES) as u64;
/// An attempt lets others run whenever it has worked through this many bytes, so that heartbeats go out.
const TURN_BYTES: usize = 256 << 10;
/// An attempt that cannot go on keeps its slots this much longer, lest it be retried in a tight loop.
const COOL_OFF: Duration = Duration::from_millis(500);

/// What all the attempts on one worker share.
pub struct Workshop {
    pub host: Arc<Host>,
    pub client: Client,
    pub reporter: mpsc::Sender<(GrantId, Piece)>,
}

pub struct Attempt {
    pub assignment: Assignment,
    workshop: Arc<Workshop>,
    partition: PartitionId,
    grant: GrantId,
    draft: Draft,
}

/// Why an attempt has no result.
pub enum Setback {
    /// The task is to blame.
    Failed(String),
    /// The cluster is to blame, and the task should run again at no cost.
    Hindered(String),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        match error {
            // If they were freed because the file has changed, the partition runs the task again for free.
            Error::Refused(Refusal::NoBytes) => {
                Setback::Failed("no replica has the bytes of an input".into())
            }
            Error::Refused(Refusal::Malformed(why)) => Setback::Failed(why),
            error => Setback::Hindered(error.to_string()),
        }
    }
}

impl From<Mishap> for Setback {
    fn from(mishap: Mishap) -> Setback {
        match mishap {
            Mishap::Failed(why) => Setback::Failed(why),
            Mishap::Interrupted => Setback::Hindered("its program was interrupted".into()),
        }
    }
}

impl Attempt {
    pub fn new(
        workshop: Arc<Workshop>,
        partition: PartitionId,
        grant: GrantId,
        assignment: Assignment,
    ) -> Attempt {
        Attempt { assignment, workshop, partition, grant, draft: Draft::default() }
    }

    pub fn host(&self) -> Arc<Host> {
        self.workshop.host.clone()
    }

    pub fn client(&self) -> &Client {
        &self.workshop.client
    }

    pub async fn open_sandbox(&self) -> Result<Box<dyn Sandbox>, Setback> {
        match &self.workshop.host.settings.sandboxes {
            Some(sandboxes) => Ok(sandboxes.open().await?),
            None => Err(Setback::Failed("its worker cannot run programs".into())),
        }
    }

    pub async fn run(mut self) {
        let workshop = self.workshop.clone();
        let quarantine = self.assignment.suspect.then(|| workshop.host.quarantine.try_lock());
        let outcome = match quarantine {
            Some(Err(_)) => Ok(Outcome::Abandoned),
            _ => kinds::run(&mut self).await,
        };
        let outcome = self.draft.await_earlier_part().await.and(outcome);
        if outcome.is_err() {
            self.draft.discard();
        }
        let outcome = match outcome {
            Ok(outcome) => outcome,
            Err(Setback::Failed(error)) => Outcome::Failed { error },
            Err(Setback::Hindered(why)) => {
                tracing::warn!(task = %self.assignment.id, why, "giving a task back");
                tokio::time::sleep(COOL_OFF).await;
                Outcome::Abandoned
            }
        };
        let piece = self.draft.finish(self.assignment.ticket, outcome);
        let _ = workshop.reporter.send((self.grant, piece)).await;
    }
}

/// Counts the bytes that an attempt has worked through since it last let others run.
#[derive(Default)]
struct Turn(usize);

impl Turn {
    async fn spend(&mut self, bytes: usize) {
        // Even an empty item costs a hash.
        self.0 += bytes + 256;
        if self.0 >= TURN_BYTES {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
    }
}
