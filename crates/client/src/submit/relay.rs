//! Getting pins saved: by the map partition, or by the job's [relay](tablestack_protocol::jobs) while that is silent.

use super::Pace;
use super::room::Room;
use crate::{Client, Result};
use futures::future::pending;
use std::time::Duration;
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::GetMap;
use tablestack_protocol::jobs::{Advice, CloseRelay, ComparePins, Job, JobRefusal, PinBlocks, RelayPins};
use tokio::time::sleep;

/// How long the map partition has to itself, unless the last pins went to the relay.
const HEAD_START: Duration = Duration::from_secs(1);

pub(super) struct PinSaver<'a> {
    client: &'a Client,
    job: &'a Job,
    pace: Pace,
    room: Room,
    /// Only the submitter that has made the job may use it.
    relay: Option<PartitionId>,
    /// Whether the relay has taken the last pins.
    pub has_relayed: bool,
}

impl<'a> PinSaver<'a> {
    pub async fn new(client: &'a Client, job: &'a Job, pace: Pace, has_made_job: bool) -> Result<Self> {
        let relay = job.relay().filter(|_| has_made_job);
        let mut saver = PinSaver { client, job, pace, room: Room::new(pace), relay, has_relayed: false };
        if !has_made_job && job.awaits_file() {
            saver.close_relay().await?;
        }
        Ok(saver)
    }

    /// Returns the advice for each block. The end of the file is not saved if it [has relayed](Self::has_relayed).
    pub async fn save(&mut self, pins: &PinBlocks) -> Result<Vec<Advice>> {
        let (client, relay) = (self.client.with_timeout(Duration::MAX), self.relay);
        let head_start = if self.has_relayed { Duration::ZERO } else { HEAD_START };
        let relayed = async {
            // The first blocks are checked together with the end of a short file.
            if let Some(relay) = relay.filter(|_| pins.from > 0 && !pins.hashes.is_empty()) {
                sleep(head_start).await;
                if let Ok(true) = client.call(relay, RelayPins(pins.clone())).await {
                    return vec![pins.advice.clone(); pins.hashes.len()];
                }
            }
            pending().await
        };
        let advice;
        (advice, self.has_relayed) = tokio::select! {
            biased;
            advice = self.save_on_map(pins) => (advice?, false),
            advice = relayed => (advice, true),
        };
        Ok(advice)
    }

    /// The map partition is busy until all earlier pins have reached it.
    pub async fn save_on_map(&mut self, pins: &PinBlocks) -> Result<Vec<Advice>> {
        loop {
            let answer = match self.job.sealed.is_some() && self.client.format().has::<15>() {
                true => self.client.read(PartitionId::MAP, ComparePins(pins.clone())).await,
                false => self.client.call(PartitionId::MAP, pins.clone()).await,
            };
            match answer {
                Err(error) if self.room.waits_after(&error) => {}
                Err(error)
                    if self.pace.follow_workers && self.client.jobs().outlasts(self.job, &error).await => {}
                answer => return answer,
            }
        }
    }

    /// Returns once the map partition has all the pins that the relay will ever take.
    async fn close_relay(&mut self) -> Result<()> {
        // The job may have been made in a format that this client has yet to hear of.
        if !self.client.format().has::<14>() {
            self.client.adopt_format(self.client.read(PartitionId::MAP, GetMap).await?.format());
        }
        let Some(relay) = self.job.relay().filter(|_| self.client.format().has::<14>()) else {
            return Ok(());
        };
        let job = self.job.id;
        let from = loop {
            match self.client.call(relay, CloseRelay { job }).await {
                Err(error) if self.room.waits_after(&error) => {}
                // This caller can pin nothing new, and may only compare its file.
                Err(error) if matches!(error.named(), Some(JobRefusal::NotYours(_))) => return Ok(()),
                answer => break answer?,
            }
        };
        let (hashes, advice) = Default::default();
        self.save_on_map(&PinBlocks { job, from, hashes, advice, last: false, estimate: None })
            .await
            .map(drop)
    }
}
