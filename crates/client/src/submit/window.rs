//! The chunks that are on their way.
//!
//! Each partition has a queue and a few calls in flight. The bound on bytes is on all queues together,
//! so that one partition can fall behind, through a failover say, while the others are fed.

use crate::task::Owned;
use crate::{Client, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use tablestack_jobfile::plan::Chunk;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::tasks::{Backlog, Submit};
use tablestack_protocol::{JobId, PartitionId};

/// Some seconds of a third of the partitions, at the full rate.
const WINDOW_BYTES: usize = 64 << 20;
/// Enough to hide a round trip and a sync, and few enough not to crowd a partition's running work.
const CALLS_IN_FLIGHT: usize = 4;

pub(super) struct Window<'a> {
    client: &'a Client,
    job: JobId,
    lanes: BTreeMap<PartitionId, Lane>,
    calls: FuturesUnordered<Owned<Result<Saved>>>,
    bytes: usize,
}

#[derive(Default)]
struct Lane {
    queue: VecDeque<Chunk>,
    in_flight: usize,
    /// The latest answer.
    backlog: Option<Backlog>,
}

struct Saved {
    partition: PartitionId,
    bytes: usize,
    backlog: Backlog,
}

impl<'a> Window<'a> {
    pub fn new(client: &'a Client, job: &Job) -> Window<'a> {
        let lanes = job.partitions.iter().map(|&partition| (partition, Lane::default())).collect();
        Window { client, job: job.id, lanes, calls: FuturesUnordered::new(), bytes: 0 }
    }

    /// Takes a block's chunks, and returns when there is room for more.
    pub async fn add(&mut self, chunks: Vec<Chunk>) -> Result<()> {
        chunks.into_iter().for_each(|chunk| self.enqueue(chunk));
        while self.bytes > WINDOW_BYTES
            && let Some(saved) = self.calls.next().await
        {
            self.settle(saved?);
        }
        Ok(())
    }

    /// Keeps the chunks flowing until `event`.
    pub async fn during<T>(&mut self, event: impl Future<Output = T>) -> Result<T> {
        let mut event = pin!(event);
        loop {
            tokio::select! {
                biased;
                Some(saved) = self.calls.next() => self.settle(saved?),
                outcome = &mut event => return Ok(outcome),
            }
        }
    }

    /// Returns when every chunk is saved.
    pub async fn drain(mut self) -> Result<()> {
        while let Some(saved) = self.calls.next().await {
            self.settle(saved?);
        }
        Ok(())
    }

    pub fn backlogs(&self) -> impl Iterator<Item = Backlog> {
        self.lanes.values().map(|lane| lane.backlog.unwrap_or_default())
    }

    /// Sends each idle partition a repeat of its first chunk, which it drops unread, and answers.
    pub fn ask_for_backlogs(&mut self) {
        let idle = self.lanes.iter().filter(|(_, lane)| lane.in_flight == 0 && lane.backlog.is_some());
        for partition in idle.map(|(&partition, _)| partition).collect::<Vec<_>>() {
            let call = Submit { job: self.job, chunk: 0, tasks: Vec::new(), edges: Vec::new() };
            self.enqueue(Chunk { partition, bytes: 0, call });
        }
    }

    fn enqueue(&mut self, chunk: Chunk) {
        let partition = chunk.partition;
        self.bytes += chunk.bytes;
        self.lanes.entry(partition).or_default().queue.push_back(chunk);
        self.launch(partition);
    }

    fn settle(&mut self, Saved { partition, bytes, backlog }: Saved) {
        let lane = self.lanes.entry(partition).or_default();
        (lane.in_flight, lane.backlog) = (lane.in_flight - 1, Some(backlog));
        self.bytes -= bytes;
        self.launch(partition);
    }

    fn launch(&mut self, partition: PartitionId) {
        let lane = self.lanes.entry(partition).or_default();
        if lane.in_flight < CALLS_IN_FLIGHT
            && let Some(Chunk { bytes, call, .. }) = lane.queue.pop_front()
        {
            lane.in_flight += 1;
            let client = self.client.clone();
            self.calls.push(Owned::spawn(async move {
                Ok(Saved { partition, bytes, backlog: client.call(partition, call).await? })
            }));
        }
    }
}
