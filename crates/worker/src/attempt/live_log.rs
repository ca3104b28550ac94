//! Saves what a program or function prints while it runs, as [pages](tablestack_protocol::logs).
//!
//! The pages go in calls of their own, so they never hold up a heartbeat. A call that fails is made up for by the next.

use super::{Attempt, Workshop};
use crate::sandbox::Printout;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tablestack_client::content::Blob;
use tablestack_client::{Envelope, cipher};
use tablestack_protocol::capture::Capture;
use tablestack_protocol::content::NewContent;
use tablestack_protocol::exchange::LeaseProof;
use tablestack_protocol::frames::Wait;
use tablestack_protocol::logs::{LOG_PAGE_BYTES, Pages, SaveLog, kept_pages};
use tablestack_protocol::{PartitionId, codec};
use tokio::time::{Instant, sleep, timeout};

/// An attempt that ends sooner makes no call.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// The pause between two saves grows to this part of the attempt's age.
const PAUSES_IN_AN_AGE: u32 = 120;
/// The pause after a large save is longer too, so that a flood of output costs the stores about this much.
const BYTES_A_SECOND: u64 = 32 << 10;
/// How long an attempt that was cut short keeps its slots for its last save.
const LAST_SAVE: Duration = Duration::from_secs(2);

pub struct LiveLog {
    workshop: Arc<Workshop>,
    partition: PartitionId,
    proof: LeaseProof,
    printout: OnceLock<Arc<dyn Printout>>,
    /// The size of each stream at the last save that was answered.
    saved: [AtomicU64; 2],
}

impl Attempt {
    pub fn live_log(&self) -> Option<Arc<LiveLog>> {
        self.live_log.clone()
    }

    /// Says where the attempt's output appears.
    pub fn follow(&self, printout: Arc<dyn Printout>) {
        if let Some(log) = &self.live_log {
            log.printout.get_or_init(|| printout);
        }
    }
}

/// Saves the log from time to time, until `work` ends.
pub async fn saving<T>(log: Option<Arc<LiveLog>>, work: impl Future<Output = T>) -> T {
    let Some(log) = log else { return work.await };
    let save_for_ever = async {
        let (began, mut bytes) = (Instant::now(), 0);
        loop {
            let pause = (began.elapsed() / PAUSES_IN_AN_AGE).max(Duration::from_secs(bytes / BYTES_A_SECOND));
            sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            bytes = Box::pin(log.save()).await;
        }
    };
    tokio::select! {
        biased;
        outcome = work => outcome,
        never = save_for_ever => never,
    }
}

impl LiveLog {
    pub(super) fn new(workshop: Arc<Workshop>, partition: PartitionId, proof: LeaseProof) -> LiveLog {
        LiveLog { workshop, partition, proof, printout: OnceLock::new(), saved: Default::default() }
    }

    /// For an attempt that will report no whole log. Its interpreter must not have gone on to another task.
    pub(super) async fn save_rest(&self) {
        let _ = timeout(LAST_SAVE, Box::pin(self.save())).await;
    }

    /// Returns how many bytes it has sent.
    async fn save(&self) -> u64 {
        let Some(printout) = self.printout.get() else { return 0 };
        let mut blob = Blob::default();
        let streams = {
            let captures = printout.streams();
            [0, 1]
                .map(|stream| self.new_pages(&captures[stream], self.saved[stream].load(Relaxed), &mut blob))
        };
        let (sizes, bytes) = (streams.each_ref().map(|stream| stream.size), blob.bytes().len());
        if bytes == 0 {
            return 0;
        }
        let LeaseProof { session_proof, lease_id } = self.proof;
        let call = SaveLog { session: session_proof.session, lease_id, streams };
        let envelope = Envelope {
            blob: blob.into_bytes(),
            proof: codec::encode(&session_proof.key),
            can_wait: Wait::No,
        };
        match self.workshop.client.send(self.partition, call, envelope).await {
            Ok(()) => self.saved.iter().zip(sizes).for_each(|(saved, size)| saved.store(size, Relaxed)),
            Err(error) => tracing::debug!(%error, "cannot save a running task's log"),
        }
        bytes as u64
    }

    fn new_pages(&self, capture: &Capture, saved: u64, blob: &mut Blob) -> Pages<NewContent> {
        let (size, mut pages) = (capture.size(), Vec::new());
        let from = if size > saved { saved - saved % LOG_PAGE_BYTES } else { size };
        for excerpt in capture.since(from) {
            let range = excerpt.offset..excerpt.offset + excerpt.bytes.len() as u64;
            for offset in kept_pages(size).filter(|offset| range.contains(offset)) {
                let len = LOG_PAGE_BYTES.min(range.end - offset) as usize;
                let page = &excerpt.bytes[(offset - range.start) as usize..][..len];
                let key = self.workshop.client.new_content_key();
                pages.push((
                    offset,
                    *cipher::add_encrypted(blob, key, len, |room| room.copy_from_slice(page)),
                ));
            }
        }
        Pages { size, pages }
    }
}
