//! The chunks for one partition: a queue, and a few calls in flight. The [window](super::window) makes the calls.

use crate::Prepared;
use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;
use tablestack_jobfile::plan;
use tablestack_protocol::PartitionId;
use tablestack_protocol::tasks::{Backlog, Submit};
use tokio::time::Instant;

/// Enough to hide a round trip and a sync on a busy cluster, and too little to crowd a partition's running work.
const BYTES_IN_FLIGHT: usize = 2 << 20;
/// So many calls may be in flight however large they are, and so many at the most however small.
const CALLS_IN_FLIGHT: RangeInclusive<usize> = 4..=128;
/// A lane that has had no answer for this long is stuck.
pub(super) const STUCK_AFTER: Duration = Duration::from_secs(2);

/// A chunk as it is sent. It is encoded once, and every try shares those bytes.
pub(super) struct Chunk {
    pub partition: PartitionId,
    pub call: Prepared<Submit>,
    bytes: usize,
    tasks: usize,
}

impl From<plan::Chunk> for Chunk {
    fn from(plan::Chunk { partition, call, .. }: plan::Chunk) -> Chunk {
        let (tasks, call) = (call.tasks.len(), Prepared::new(&call));
        Chunk { partition, bytes: call.bytes(), tasks, call }
    }
}

/// What a partition has last answered, and how long that answer took.
#[derive(Clone, Copy, Default)]
pub(super) struct Sighting {
    pub backlog: Backlog,
    pub took: Option<Duration>,
    /// Whether it owes answers to chunks, and is not stuck.
    pub is_saving: bool,
}

#[derive(Default)]
pub(super) struct Lane {
    queue: VecDeque<Chunk>,
    in_flight: usize,
    bytes_in_flight: usize,
    /// The size of the chunks that are queued or in flight.
    pub bytes: usize,
    tasks: usize,
    /// Since when it has waited for an answer.
    pub waiting_since: Option<Instant>,
    /// When it last had a chunk saved.
    pub saved_at: Option<Instant>,
    is_looking: bool,
    /// The latest answer.
    answer: Option<Sighting>,
}

impl Lane {
    pub fn push(&mut self, chunk: Chunk) {
        self.bytes += chunk.bytes;
        self.tasks += chunk.tasks;
        self.queue.push_back(chunk);
    }

    /// The next chunk, if there is room for it in flight. It must come back as `saved` or to `repeat`.
    pub fn launch(&mut self) -> Option<Chunk> {
        let has_room = self.in_flight < *CALLS_IN_FLIGHT.start()
            || (self.in_flight < *CALLS_IN_FLIGHT.end() && self.bytes_in_flight < BYTES_IN_FLIGHT);
        let chunk = self.queue.pop_front_if(|_| has_room)?;
        self.in_flight += 1;
        self.bytes_in_flight += chunk.bytes;
        self.waiting_since.get_or_insert_with(Instant::now);
        Some(chunk)
    }

    pub fn saved(&mut self, chunk: Chunk, answer: Sighting) {
        self.in_flight -= 1;
        self.bytes_in_flight -= chunk.bytes;
        self.bytes -= chunk.bytes;
        self.tasks -= chunk.tasks;
        self.waiting_since = (self.in_flight > 0).then(Instant::now);
        self.saved_at = Some(Instant::now());
        self.answer = Some(answer);
    }

    pub fn repeat(&mut self, chunk: Chunk) {
        self.in_flight -= 1;
        self.bytes_in_flight -= chunk.bytes;
        self.queue.push_front(chunk);
    }

    /// Returns whether the partition's backlog may be asked for now. If so, `end_look` must follow.
    pub fn begin_look(&mut self) -> bool {
        self.has_saved_all() && !mem::replace(&mut self.is_looking, true)
    }

    pub fn end_look(&mut self, answer: Option<Sighting>) {
        (self.is_looking, self.answer) = (false, answer.or(self.answer));
    }

    /// Whether it has had chunks, and all of them are saved.
    fn has_saved_all(&self) -> bool {
        self.answer.is_some() && self.in_flight == 0 && self.queue.is_empty()
    }

    /// The tasks that are on their way to the partition count as its own.
    pub fn sighting(&self) -> Sighting {
        let mut sighting = self.answer.unwrap_or_default();
        sighting.backlog.unfinished += self.tasks as u64;
        sighting.is_saving = self.waiting_since.is_some_and(|since| since.elapsed() < STUCK_AFTER);
        sighting
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter;
    use tablestack_protocol::JobId;
    use tablestack_protocol::limits::CALL_BYTES;

    /// A lane that has been given chunks of these sizes, with one task each.
    fn lane(sizes: &[usize]) -> Lane {
        let mut lane = Lane::default();
        for (chunk, &bytes) in (0..).zip(sizes) {
            let call = Prepared::new(&Submit {
                job: JobId(1),
                reuses: false,
                chunk,
                tasks: Vec::new(),
                edges: Vec::new(),
            });
            lane.push(Chunk { partition: PartitionId(1), call, bytes, tasks: 1 });
        }
        lane
    }

    fn launch_all(lane: &mut Lane) -> Vec<Chunk> {
        iter::from_fn(|| lane.launch()).collect()
    }

    #[test]
    fn the_smaller_the_chunks_the_more_are_in_flight() {
        let in_flight = |bytes| launch_all(&mut lane(&[bytes; 200])).len();
        assert_eq!([CALL_BYTES, 256 << 10, 64 << 10, 32 << 10, 100].map(in_flight), [4, 8, 32, 64, 128]);
    }

    #[test]
    fn tasks_count_toward_the_backlog_until_they_are_saved() {
        let mut lane = lane(&[CALL_BYTES; 10]);
        let mut calls = launch_all(&mut lane);
        assert_eq!(lane.sighting().backlog.unfinished, 10);
        lane.repeat(calls.remove(0));
        assert_eq!(lane.sighting().backlog.unfinished, 10);
        lane.saved(
            calls.remove(0),
            Sighting { backlog: Backlog { unfinished: 500, ..Backlog::default() }, ..Sighting::default() },
        );
        assert_eq!(lane.sighting().backlog.unfinished, 509);
    }

    /// An empty chunk under the first one's number would otherwise take its place, and its tasks would be lost.
    #[test]
    fn a_first_chunk_that_is_in_doubt_is_not_taken_for_saved() {
        assert!(!Lane::default().has_saved_all());
        let mut lane = lane(&[100; 2]);
        let Ok([first, second]) = <[_; 2]>::try_from(launch_all(&mut lane)) else { panic!("both fit") };
        lane.saved(second, Sighting::default());
        assert!(!lane.has_saved_all());
        lane.repeat(first);
        assert!(!lane.has_saved_all());
        let first = lane.launch().unwrap();
        lane.saved(first, Sighting::default());
        assert!(lane.has_saved_all());
    }
}
