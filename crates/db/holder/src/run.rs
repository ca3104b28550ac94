//! A holder's own work: heartbeats, and the loops that free, mend and scrub.

use crate::holder::{Finally, Holder};
use crate::tenure::Claim;
use std::io;
use std::time::Duration;
use tablestack_driver::{Driver, Envelope, Error};
use tablestack_wire::cluster::StoreState;
use tablestack_wire::frames::Wait;
use tablestack_wire::holders::{Heartbeat, HolderRefusal, Life};
use tablestack_wire::limits::{BEAT, TICK};
use tablestack_wire::{PartitionId, Refusal};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Even urgent heartbeats are this far apart.
const SHORTEST_BEAT: Duration = Duration::from_millis(100);

/// A holder that has been removed spends so long at most on freeing its disk.
const LAST_REVIEW: Duration = Duration::from_secs(10);

/// Why a holder cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Stop {
    #[error(transparent)]
    Disk(io::Error),
    /// It has been removed, say, or its credential has been revoked.
    #[error(transparent)]
    Refused(Refusal),
}

impl Holder {
    /// Does all but answer requests. Dropping the future is like killing the process.
    pub async fn run(&self, driver: Driver) -> Stop {
        *self.driver.lock() = Some(driver.clone());
        let _ended = Finally(|| *self.driver.lock() = None);
        let mut has_failed = self.has_failed.subscribe();
        let loops = async {
            let _ = self.tenure.subscribe().wait_for(|tenure| tenure.has_begun).await;
            tokio::join!(biased; self.keep_reviewing(&driver), self.keep_mending(&driver), self.keep_scrubbing(&driver))
        };
        let refusal = tokio::select! {
            biased;
            _ = has_failed.wait_for(|&has_failed| has_failed) => None,
            refusal = self.keep_beating(&driver) => Some(refusal),
            _ = loops => None,
        };
        let Some(refusal) = refusal else {
            return Stop::Disk(
                self.failure.lock().take().unwrap_or_else(|| io::Error::other("the disk has failed")),
            );
        };
        if let Some(HolderRefusal::Removed(_)) = refusal.named() {
            let _ = timeout(LAST_REVIEW, self.review_once_more(&driver)).await;
        }
        Stop::Refused(refusal)
    }

    pub(crate) fn life(&self) -> Life {
        self.tenure.borrow().life
    }

    async fn keep_beating(&self, driver: &Driver) -> Refusal {
        // A heartbeat that has waited long is out of date.
        let driver = driver.with_timeout(2 * BEAT);
        let (mut bulletin, mut can_wait) = (0, false);
        loop {
            let began = Instant::now();
            self.crowds.tidy();
            // A holder whose disk hangs falls silent, so that it gets no volume and is replaced in the end.
            let beat = if self.disk_hangs() { None } else { self.heartbeat(bulletin).await };
            let outcome = match beat {
                Some(beat) => {
                    let can_wait = if can_wait { Wait::ForTick } else { Wait::No };
                    driver.send(PartitionId::MAP, beat, Envelope { can_wait, ..Envelope::default() }).await
                }
                None => Err(Refusal::Busy.into()),
            };
            // While the map partition is down there is no news, and the holder goes on asking the owners in turn.
            if let Ok(standing) = &outcome {
                self.note_news(standing.news);
                bulletin = standing.bulletin;
            }
            if let Ok(standing) = outcome
                && standing.state != StoreState::Removed
            {
                let mut tenure = *self.tenure.borrow();
                let claim = tenure.hear(standing);
                self.tenure.send_replace(tenure);
                match claim {
                    Claim::Accepted => {}
                    Claim::Raised => continue,
                    Claim::Waiting => tracing::info!("waiting until this holder's last process is silent"),
                    // Which of two stores goes on is for their replicas to settle.
                    Claim::Refused if self.id.store().is_some() => {
                        tracing::error!("{}", HolderRefusal::Taken(self.id))
                    }
                    Claim::Refused | Claim::Replaced => return HolderRefusal::Taken(self.id).into(),
                }
            }
            sleep(SHORTEST_BEAT).await;
            match outcome {
                Ok(standing) if standing.state == StoreState::Removed && self.id.store().is_none() => {
                    return HolderRefusal::Removed(self.settings.name.clone()).into();
                }
                Ok(standing) => {
                    self.is_restoring.store(standing.is_restoring, std::sync::atomic::Ordering::Relaxed);
                    let version = standing.map_version;
                    self.map_version.send_if_modified(|known| std::mem::replace(known, version) != version);
                    can_wait = timeout_at(began + BEAT, self.urgent.notified()).await.is_err();
                }
                // A store finds out for itself that it is no longer wanted.
                Err(Error::Refused(refusal)) if self.id.store().is_none() && is_final(&refusal) => {
                    return refusal;
                }
                Err(error) => {
                    tracing::debug!("a heartbeat has failed: {error}");
                    if error.is_unavailable() {
                        sleep(BEAT).await;
                    }
                }
            }
        }
    }

    async fn heartbeat(&self, bulletin: u64) -> Option<Heartbeat> {
        let (room, settings) = (self.disk.room().await.ok()?, self.settings.clone());
        Some(Heartbeat {
            identity: settings.identity,
            life: self.life(),
            seat: settings.seat,
            name: settings.name,
            address: settings.address,
            zone: settings.zone,
            machine: settings.machine,
            host_id: settings.host_id,
            disk_bytes: room.size.saturating_sub(settings.reserve),
            room_bytes: self.room_within(room.free),
            unchecked_bytes: self.unchecked_bytes(),
            bulletin,
            fetched_bytes: self.fetched_bytes.load(std::sync::atomic::Ordering::Relaxed),
            dead_after_ticks: settings.dead_after.div_duration_f64(TICK).ceil() as u64,
        })
    }
}

fn is_final(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Forbidden { .. } | Refusal::Revoked(_) | Refusal::TooLarge(_))
        || refusal.named::<HolderRefusal>().is_some()
}
