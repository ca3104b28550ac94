//! How much one process uploads at a time.
//!
//! A leader whose queue is full refuses a block only after the block has crossed the network. Left alone, thousands
//! of uploads would each send theirs again and again, and a large one would wait its turn anew for every block. So
//! whole uploads wait here, in order. The limit follows the refusals, as TCP's congestion window follows losses: it
//! falls by the size of every block that is refused, and rises by a small part of every block that is saved.
//!
//! An upload stands still while the work partition that will link it is down. So each of those has a line of its own.

use crate::lock::lock;
use crate::unsaved::Unsaved;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tablestack_wire::PartitionId;
use tokio::sync::Notify;

const FIRST_LIMIT_BYTES: usize = 16 << 20;
const MAX_LIMIT_BYTES: usize = 256 << 20;
/// The limit is steady when one byte is refused for so many that are saved.
const SAVED_FOR_ONE_REFUSED: usize = 32;

pub struct Throttle {
    bytes: Mutex<Flow>,
    eased: Notify,
    pub(crate) unsaved: Unsaved,
}

struct Flow {
    admitted: usize,
    limit: usize,
    lines: BTreeMap<PartitionId, Line>,
}

#[derive(Default)]
struct Line {
    /// Held by the first of those that wait.
    first: Arc<tokio::sync::Mutex<()>>,
    /// How many of its uploads have been admitted.
    uploads: usize,
}

/// An upload's share of the limit. It is given back when dropped.
pub struct Admission<'a> {
    throttle: &'a Throttle,
    partition: PartitionId,
    bytes: usize,
}

impl Default for Throttle {
    fn default() -> Throttle {
        let bytes = Mutex::new(Flow { admitted: 0, limit: FIRST_LIMIT_BYTES, lines: BTreeMap::new() });
        Throttle { bytes, eased: Notify::new(), unsaved: Unsaved::default() }
    }
}

impl Throttle {
    /// Waits until an upload for this work partition may keep so many bytes in flight. One of each partition's always
    /// may, so nobody waits for ever, as long as no upload's source waits for another upload.
    pub async fn admit(&self, partition: PartitionId, bytes: usize) -> Admission<'_> {
        let first = lock(&self.bytes).lines.entry(partition).or_default().first.clone();
        let _first = first.lock().await;
        loop {
            let eased = self.eased.notified();
            if lock(&self.bytes).take(partition, bytes) {
                return Admission { throttle: self, partition, bytes };
            }
            eased.await;
        }
    }

    pub(crate) fn saved(&self, bytes: usize) {
        let mut flow = lock(&self.bytes);
        flow.limit = (flow.limit + bytes / SAVED_FOR_ONE_REFUSED).min(MAX_LIMIT_BYTES);
        self.eased.notify_waiters();
    }

    pub(crate) fn refused(&self, bytes: usize) {
        let mut flow = lock(&self.bytes);
        flow.limit = flow.limit.saturating_sub(bytes);
    }
}

impl Flow {
    fn take(&mut self, partition: PartitionId, bytes: usize) -> bool {
        let line = self.lines.entry(partition).or_default();
        let has_room = self.admitted <= self.limit || line.uploads == 0;
        if has_room {
            line.uploads += 1;
            self.admitted += bytes;
        }
        has_room
    }

    fn give_back(&mut self, partition: PartitionId, bytes: usize) {
        self.lines.entry(partition).or_default().uploads -= 1;
        self.admitted -= bytes;
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        lock(&self.throttle.bytes).give_back(self.partition, self.bytes);
        self.throttle.eased.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::pin::pin;

    #[test]
    fn refusals_leave_one_upload_at_a_time_and_saved_blocks_let_more_in() {
        let throttle = Throttle::default();
        throttle.refused(MAX_LIMIT_BYTES);
        let first = throttle.admit(PartitionId(1), 100).now_or_never().unwrap();
        let mut second = pin!(throttle.admit(PartitionId(1), 100));
        assert!((&mut second).now_or_never().is_none());
        throttle.saved(100 * SAVED_FOR_ONE_REFUSED);
        let _second = second.now_or_never().unwrap();
        let mut third = pin!(throttle.admit(PartitionId(1), 1));
        assert!((&mut third).now_or_never().is_none());
        drop(first);
        assert!(third.now_or_never().is_some());
    }
}
