//! Keeps the writes of different processes in causal order, in every global snapshot.
//!
//! A script writes to one partition with one command, and then to a second with another. The first write may have come
//! too late for a global snapshot whose epoch the second command has never heard of. That snapshot must then not show
//! the second write either. So before a client saves anything, it asks the map partition for the current epoch.
//! Calls that wait together share one question.
//!
//! No partition may depend on another, so a client does not wait for a map partition that is away. It makes an *unsure
//! save* instead, which it [announces](tablestack_wire::cluster::AnnounceUnsureSave) to the partition. A query uses a
//! partition's snapshot only if that has no more such saves than the query knew of before it opened its epoch.
//! Otherwise it has the partition hold such saves back. One that is held back goes ahead as soon as its client has the epoch.

use crate::error::Result;
use crate::task::Owned;
use futures::FutureExt;
use std::time::Duration;
use tablestack_wire::planted::Bug;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// A map partition that takes longer than this to answer is away.
pub(crate) const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Questions(Mutex<Last>);

#[derive(Default)]
enum Last {
    #[default]
    None,
    Answered {
        asked_at: Instant,
    },
    /// The map partition did not answer. The watch keeps asking, and ends when it does.
    Away(Owned),
}

impl Questions {
    /// Has the client learn of every epoch that was opened before this was called. `ask` asks the map partition once,
    /// and `watch` keeps asking. Returns false if the map partition is away.
    pub async fn catch_up(
        &self,
        ask: impl Future<Output = Result<()>>,
        watch: impl FnOnce() -> Owned,
    ) -> bool {
        if Bug::SaveWithoutEpoch.is_planted() {
            return true;
        }
        let arrived = Instant::now();
        let mut last = self.0.lock().await;
        let is_needless = match &mut *last {
            Last::None => false,
            Last::Answered { asked_at } => *asked_at > arrived,
            Last::Away(watch) => watch.now_or_never().is_none(),
        };
        if !is_needless {
            // A watch that has ended must not be polled again, even if this call is dropped.
            *last = Last::None;
            let asked_at = Instant::now();
            *last = match timeout(PATIENCE, ask).await {
                Ok(Ok(())) => Last::Answered { asked_at },
                Ok(Err(_)) | Err(_) => Last::Away(watch()),
            };
        }
        matches!(*last, Last::Answered { .. })
    }
}
