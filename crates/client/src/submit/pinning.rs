//! Pins the blocks' hashes on the map partition, ahead of their turn.
//!
//! One call is in flight at a time, and the next takes all the blocks that were read meanwhile. The *lead* is how
//! far the reading may run ahead of the placing. It must cover two round trips, or the submitter waits for its pins.
//! But a pin also fixes which partitions its block spares, and a long lead makes that advice stale. So the lead
//! follows what was placed during the last few calls.

use super::breadth::{Breadth, Outlook};
use super::ceiling::Ceiling;
use super::estimate::Estimator;
use super::relay::PinSaver;
use super::{Halt, Reading};
use crate::{Client, Error};
use futures::future::try_join;
use futures::{Stream, StreamExt};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use tablestack_jobfile::plan::Parsed;
use tablestack_protocol::JobId;
use tablestack_protocol::jobs::{Advice, Job, PinBlocks};
use tokio::sync::{mpsc, watch};

/// A block counts as at least this many bytes of the lead.
const LEAST_BLOCK_BYTES: usize = 1 << 20;
const SHORTEST_LEAD: usize = 8 << 20;
/// It hides round trips of a quarter of a second, at a million tasks a second.
const LONGEST_LEAD: usize = 256 << 20;
/// Two round trips, and room to grow when the pins are what holds the submitter back.
const ROUND_TRIPS_AHEAD: usize = 4;
/// A smaller job would fit on a partition or two. It does not follow its names, so that its groups spread.
const SMALL_JOB_TASKS: u64 = 4096;

pub(super) enum Pinned {
    Block(Box<Parsed>, Advice, Ahead),
    EndOfFile,
}

/// A block's part of the lead. It is given back when this is dropped.
pub(super) struct Ahead {
    bytes: usize,
    lead: Arc<watch::Sender<Lead>>,
}

impl Drop for Ahead {
    fn drop(&mut self) {
        self.lead.send_modify(|lead| lead.placed += self.bytes);
    }
}

/// It is counted in bytes of the file.
struct Lead {
    read: usize,
    placed: usize,
    limit: usize,
}

impl Lead {
    fn has_room(&self) -> bool {
        self.read - self.placed < self.limit
    }

    /// Grows at once, and shrinks slowly.
    fn fit(&mut self, placed_in_a_round_trip: usize) {
        let wanted = SHORTEST_LEAD + ROUND_TRIPS_AHEAD * placed_in_a_round_trip;
        self.limit = wanted.max(self.limit - self.limit / 16).min(LONGEST_LEAD);
    }
}

/// A block that waits for its pin, or the end of the file.
type Unpinned = Option<(Parsed, Ahead)>;

pub(super) struct Pinner<'a> {
    client: &'a Client,
    saver: PinSaver<'a>,
    job: JobId,
    next_block: u32,
    estimator: Estimator,
    is_pipe: bool,
    breadth: Breadth,
    ceiling: Ceiling,
    outlook: &'a watch::Sender<Outlook>,
    lead: Arc<watch::Sender<Lead>>,
}

impl<'a> Pinner<'a> {
    pub fn new(
        client: &'a Client,
        job: &Job,
        file_bytes: Option<u64>,
        outlook: &'a watch::Sender<Outlook>,
        saver: PinSaver<'a>,
    ) -> Self {
        let lead = Arc::new(watch::Sender::new(Lead { read: 0, placed: 0, limit: SHORTEST_LEAD }));
        Pinner {
            client,
            saver,
            job: job.id,
            next_block: 0,
            estimator: Estimator::new(file_bytes),
            is_pipe: file_bytes.is_none(),
            breadth: Breadth::new(job, &client.map()),
            ceiling: Ceiling::new(job.partitions.to_vec()),
            outlook,
            lead,
        }
    }

    /// The lead is what bounds `pinned`.
    pub async fn run(
        self,
        blocks: impl Stream<Item = Reading>,
        pinned: mpsc::UnboundedSender<Pinned>,
    ) -> Result<(), Halt> {
        let (read, to_pin) = mpsc::unbounded_channel();
        try_join(read_ahead(blocks, self.lead.clone(), read), self.pin_all(to_pin, pinned)).await.map(drop)
    }

    async fn pin_all(
        mut self,
        mut unpinned: mpsc::UnboundedReceiver<Unpinned>,
        pinned: mpsc::UnboundedSender<Pinned>,
    ) -> Result<(), Halt> {
        let mut batch = Vec::new();
        while unpinned.recv_many(&mut batch, usize::MAX).await > 0 {
            let placed_before = self.lead.borrow().placed;
            let pins = self.pins(&batch).await;
            let mut advice = self.saver.save(&pins).await?.into_iter();
            if let Some(last) = advice.as_slice().last() {
                self.outlook.send_modify(|outlook| outlook.used.clone_from(&last.used));
            }
            self.lead.send_modify(|lead| lead.fit(lead.placed - placed_before));
            for next in batch.drain(..) {
                let next = match next {
                    Some((block, ahead)) => {
                        Pinned::Block(block.into(), advice.next().unwrap_or_default(), ahead)
                    }
                    None if self.saver.has_relayed => {
                        self.saver.save_on_map(&pins).await?;
                        Pinned::EndOfFile
                    }
                    None => Pinned::EndOfFile,
                };
                // If the placing has stopped, it says why.
                let _ = pinned.send(next);
            }
        }
        Ok(())
    }

    async fn pins(&mut self, batch: &[Unpinned]) -> PinBlocks {
        let (from, last) = (self.next_block, batch.last().is_some_and(Option::is_none));
        let (mut hashes, mut estimate) = (Vec::new(), None);
        for (block, _) in batch.iter().flatten() {
            hashes.push(block.hash);
            self.ceiling.burden.add(block.burden);
            estimate = self.estimator.after_block(block.tasks(), block.bytes);
        }
        self.next_block += hashes.len() as u32;
        let estimate = if last { Some(self.estimator.tasks_read()) } else { estimate };
        let Outlook { spared, rate, has_rival, .. } = self.outlook.borrow().clone();
        let line_bytes = self.estimator.line_bytes();
        let mut used = self.breadth.choose(estimate, rate, line_bytes);
        if !has_rival && rate.is_none() && self.breadth.could_narrow(&used) {
            let ceiling = self.ceiling.rate(self.client, self.estimator.tasks_read()).await;
            used = self.breadth.choose(estimate, ceiling, line_bytes);
        }
        let is_large = estimate.unwrap_or(self.estimator.tasks_read()) >= SMALL_JOB_TASKS;
        let follows_names = is_large && self.client.format().has::<14>();
        let advice = Advice { spared, may_wait: !self.is_pipe, used, follows_names };
        PinBlocks { job: self.job, from, hashes, advice, last, estimate }
    }
}

async fn read_ahead(
    blocks: impl Stream<Item = Reading>,
    lead: Arc<watch::Sender<Lead>>,
    read: mpsc::UnboundedSender<Unpinned>,
) -> Result<(), Halt> {
    let (mut blocks, mut changes) = (pin!(blocks), lead.subscribe());
    while let Some(reading) = blocks.next().await {
        let Some(block) = reading.transpose().map_err(Error::from)? else {
            return read.send(None).map_err(|_| Halt::Stopped);
        };
        changes.wait_for(Lead::has_room).await.map_err(|_| Halt::Stopped)?;
        let bytes = block.bytes.max(LEAST_BLOCK_BYTES);
        lead.send_modify(|lead| lead.read += bytes);
        read.send(Some((block, Ahead { bytes, lead: lead.clone() }))).map_err(|_| Halt::Stopped)?;
    }
    Err(Halt::Failed(io::Error::other("the reading of the job file stopped halfway").into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lead_grows_while_it_is_used_up_and_shrinks_when_it_is_not() {
        let mut lead = Lead { read: 0, placed: 0, limit: SHORTEST_LEAD };
        (0..5).for_each(|_| lead.fit(lead.limit / 2));
        assert_eq!(lead.limit, LONGEST_LEAD);
        lead.fit(0);
        assert!(lead.limit > LONGEST_LEAD / 2);
        (0..60).for_each(|_| lead.fit(0));
        assert_eq!(lead.limit, SHORTEST_LEAD);
    }
}
