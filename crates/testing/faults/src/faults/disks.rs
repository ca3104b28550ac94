//! Stores that come back with less than they had, or whose disk fails under them.

use std::time::Instant;

use anyhow::{Result, bail};
use rand::Rng;
use rustix::process::Signal;

use super::Harm;
use crate::cluster::disk::{Disk, LABELS};
use crate::cluster::node::{Dial, Node};
use crate::cluster::volume::Volume;
use crate::trial::sleep_ms;

impl<'a> Harm<'a> {
    pub(super) fn disk(&self, place: usize) -> &'a Disk {
        &self.cluster.disks[self.index(place)]
    }

    pub(super) async fn empty_disk(&mut self) -> Result<()> {
        self.store(0).kill().await;
        self.disk(0).wipe()?;
        self.store(0).start()
    }

    /// The copy is from an earlier episode, or from a moment ago in the store's present run.
    pub(super) async fn old_disk(&mut self) -> Result<()> {
        if self.random.random() || !self.disk(0).has_backup() {
            self.back_up(0).await?;
            sleep_ms(self.random.random_range(200..2000)).await;
        }
        self.store(0).kill().await;
        self.disk(0).restore().await?;
        self.store(0).start()
    }

    pub(super) async fn back_up(&self, place: usize) -> Result<()> {
        self.store(place).pause().await?;
        sleep_ms(100).await;
        let copied = self.disk(place).back_up().await;
        self.store(place).signal(Signal::CONT);
        copied
    }

    /// A is the leader. If B and C carried on, they would answer without writes that were acknowledged.
    pub(super) async fn roll_back_majority(&mut self) -> Result<()> {
        self.back_up(1).await?;
        self.roll_back_to_backup().await
    }

    pub(super) async fn roll_back_to_backup(&mut self) -> Result<()> {
        let (a, b, c) = (0, 1, 2);
        self.cut_off(c, &[]);
        sleep_ms(self.random.random_range(2500..4000)).await;
        self.store(b).kill().await;
        self.disk(b).restore().await?;
        // What the cut held back must not reach C after all.
        self.cut_off(a, &[]);
        self.cluster.network.reset_connections();
        sleep_ms(100).await;
        self.cluster.network.mend(self.store(b).host, self.store(c).host);
        self.store(b).start()?;
        sleep_ms(3000).await;
        self.isolate(a, &[]).await;
        Ok(())
    }

    /// Always the same store: damage may lie unnoticed, and must not add up on a majority.
    pub(super) async fn damage_disk(&mut self) -> Result<()> {
        let (store, disk) = (&self.cluster.stores[0], &self.cluster.disks[0]);
        let part = ["logs/", "checkpoint", "blob_logs/", "volumes/"][self.random.random_range(0..4)];
        // Bytes at rest may also rot under a store that runs, for its scrub to find.
        if part == "logs/" || self.random.random() {
            store.kill().await;
        } else if part == "checkpoint" {
            disk.rotted_at.set(Some(Instant::now()));
        }
        store.pause().await?;
        sleep_ms(100).await;
        store.note(&disk.damage(part, &mut self.random)?);
        store.signal(Signal::CONT);
        store.start()?;
        // Only after that damage has had its effect, which the loss of a label would hide.
        if self.trial.settings.meddle && self.random.random() && super::recover(self.trial).await? {
            store.kill().await;
            let label = LABELS[self.random.random_range(0..LABELS.len())];
            store.note(&disk.damage(label, &mut self.random)?);
            store.start()?;
        }
        Ok(())
    }

    pub(super) async fn power_cut(&mut self) -> Result<()> {
        // Slow syncs first, so that the cut has writes to take.
        let slow = |microseconds| {
            let holders = self.cluster.holders.iter().map(|(holder, _)| holder);
            self.cluster
                .stores
                .iter()
                .chain(holders)
                .try_for_each(|store| store.set(Dial::SyncMicroseconds, microseconds))
        };
        slow(100_000)?;
        sleep_ms(self.random.random_range(0..600)).await;
        self.trial.kill_submitters.notify_waiters();
        self.cluster.kill_all().await;
        slow(0)?;
        let disks = || self.cluster.disks.iter().chain(self.cluster.holders.iter().map(|(_, disk)| disk));
        let volumes = || disks().filter_map(|disk| disk.volume.as_ref());
        volumes().try_for_each(Volume::cut_power)?;
        volumes().try_for_each(Volume::mount_again)?;
        self.cluster.nodes().try_for_each(Node::start)
    }

    pub(super) async fn full_disk(&mut self) -> Result<()> {
        let Some(volume) = &self.disk(0).volume else { return self.break_disk(Dial::DiskFull).await };
        volume.fill()?;
        self.last().await;
        volume.make_room()?;
        self.forgive_exit().await
    }

    pub(super) async fn break_disk(&mut self, dial: Dial) -> Result<()> {
        self.turn(self.store(0), dial, 1).await?;
        self.forgive_exit().await
    }

    /// A store may end over a disk that fails, and is then started again.
    async fn forgive_exit(&self) -> Result<()> {
        // It may be on its way out.
        sleep_ms(500).await;
        self.store(0).ended();
        self.store(0).start()
    }

    /// The shim kills the store when it is about to sync a checkpoint.
    pub(super) async fn crash_in_checkpoint(&mut self) -> Result<()> {
        let store = self.store(0);
        store.set(Dial::CrashInCheckpoint, 1)?;
        for _ in 0..1200 {
            sleep_ms(100).await;
            if store.ended().is_some() {
                store.set(Dial::CrashInCheckpoint, 0)?;
                return store.start();
            }
        }
        bail!("{} wrote no checkpoint in two minutes", store.name)
    }

    pub(super) async fn crash_in_catch_up(&mut self) -> Result<()> {
        self.store(0).kill().await;
        if self.random.random() {
            self.disk(0).wipe()?;
        } else {
            self.last().await;
        }
        for _ in 0..3 {
            self.store(0).start()?;
            sleep_ms(self.random.random_range(30..700)).await;
            self.store(0).kill().await;
        }
        self.store(0).start()
    }
}
