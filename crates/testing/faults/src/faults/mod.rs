//! The faults, and the plan that a seed draws from them.
//!
//! A trial is a series of episodes. Each has one main fault, often with lesser ones on top, and ends when
//! the cluster has recovered by itself. So at most one store's disk is harmed at a time, which is all that
//! the promises cover. The seed fixes the faults, victims and lengths, but not how real processes interleave.

mod disks;
mod flurry;
mod holders;
mod membership;
mod old_stores;
mod programs;
mod stores;
mod workers;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::cluster::node::{Dial, Node};
use crate::cluster::{Cluster, SCRUB_REST};
use crate::load::ballast::MACHINE_MEMORY;
use crate::record::{SECOND, What};
use crate::trial::{Trial, sleep_ms};

const RECOVERY_LIMIT: Duration = Duration::from_secs(90);
/// The pace that a store promises for each replica thread.
const SCRUBBED_BYTES_A_SECOND: f64 = (8 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
pub enum Fault {
    KillLeader,
    KillMajority,
    KillEverything,
    /// Of everything, with the loss of all that was not synced.
    PowerCut,
    /// Each store in turn is told to stop, and started again.
    RollingRestart,
    PauseLeader,
    /// From the other stores, while clients and workers still reach it.
    IsolateLeader,
    /// From everyone.
    UnplugLeader,
    CutOneWay,
    /// Between two stores, which both still reach the third.
    CutPartly,
    SlowNetwork,
    SlowDisk,
    EmptyDisk,
    OldDisk,
    /// Writes are on A and B only, B is rolled back, and A is cut off.
    RollBackMajority,
    DamageDisk,
    FullDisk,
    FailSync,
    CrashInCheckpoint,
    CrashInCatchUp,
    /// Stores join, drain and leave, and one crashes during each change.
    ChangeMembers,
    RebuildDeadStore,
    /// A dozen kills, pauses and cuts that overlap, and an old or empty disk among them.
    Flurry,
    /// With SIGTERM, so that it drains.
    StopWorker,
    KillWorker,
    /// For longer than its leases.
    PauseWorker,
    CutWorker,
    KillLeaderAndWorkers,
    KillSubmitters,
    WrongClock,
    ResetConnections,
    /// As roll-back-majority, to B's folder from before its first start.
    RollBackToBootstrap,
    /// Three stores get every replica, are removed, and boot again from that time.
    RetiredStores,
    /// The leader of the worker's tasks is paused and woken again and again.
    StutterAndKillWorker,
    /// The worker runs a program, whose next attempt looks for it.
    CutThenPauseWorker,
    /// One worker lacks a program that a job without retries needs.
    BreakWorker,
    /// As rebuild-dead-store, while the dead store has the last good copy of some bytes.
    RotAndRebuild,
    /// A separate holder is killed, paused, cut off or slow.
    StallHolder,
    /// For longer than `--dead-after`, and perhaps with its disk.
    LoseHolder,
    /// It restarts on an old or damaged disk.
    SpoilHolder,
    /// Its disk is full, or fails to sync.
    BreakHoldersDisk,
}

impl Fault {
    /// Whether it leaves workers and their connections alone, so that no task may run twice.
    pub fn forbids_reruns(self) -> bool {
        matches!(self, Fault::KillLeader | Fault::RollingRestart | Fault::KillSubmitters)
    }

    /// Whether it is drawn only with `--holders`.
    pub fn needs_holders(self) -> bool {
        matches!(self, Fault::StallHolder | Fault::LoseHolder | Fault::SpoilHolder | Fault::BreakHoldersDisk)
    }

    /// Whether it comes on top of another.
    pub fn is_lesser(self) -> bool {
        matches!(self, Fault::KillSubmitters | Fault::WrongClock | Fault::ResetConnections)
    }

    /// Whether it may empty a disk or roll it back, which could be another than the one that is damaged.
    fn loses_a_disk(self) -> bool {
        use Fault::{CrashInCatchUp, EmptyDisk, Flurry, OldDisk, RollBackMajority, RollBackToBootstrap};
        matches!(self, EmptyDisk | OldDisk | RollBackMajority | RollBackToBootstrap | CrashInCatchUp | Flurry)
    }

    /// Whether it is drawn only by name, or with `--old-stores`.
    pub fn is_optional(self) -> bool {
        matches!(self, Fault::RollBackToBootstrap | Fault::RetiredStores)
    }

    /// Whether it is drawn only by name.
    pub fn is_aimed(self) -> bool {
        matches!(
            self,
            Fault::StutterAndKillWorker
                | Fault::CutThenPauseWorker
                | Fault::BreakWorker
                | Fault::RotAndRebuild
        )
    }

    /// Whether every partition keeps a majority, and so must go on while the fault lasts.
    pub fn spares_majority(self) -> bool {
        !matches!(
            self,
            Fault::KillMajority
                | Fault::KillEverything
                | Fault::PowerCut
                | Fault::RollBackMajority
                | Fault::RollBackToBootstrap
                | Fault::Flurry
                | Fault::RotAndRebuild
        )
    }
}

pub struct Episode {
    main: Fault,
    lesser: Vec<Fault>,
    seed: u64,
}

/// Draws episodes with `count` faults in all. Every main fault comes once before any comes again.
pub fn plan(random: &mut SmallRng, allowed: &[Fault], count: usize) -> Vec<Episode> {
    let (lesser, mut main): (Vec<Fault>, Vec<Fault>) = allowed.iter().partition(|fault| fault.is_lesser());
    if main.is_empty() {
        main.clone_from(&lesser);
    }
    let (mut episodes, mut deck, mut left) = (Vec::new(), Vec::new(), count);
    while left > 0 {
        if deck.is_empty() {
            deck.clone_from(&main);
        }
        let main = deck.swap_remove(random.random_range(0..deck.len()));
        let mut lesser: Vec<_> = lesser.iter().copied().filter(|_| random.random_ratio(1, 4)).collect();
        lesser.truncate(left - 1);
        left -= 1 + lesser.len();
        episodes.push(Episode { main, lesser, seed: random.random() });
    }
    episodes
}

/// Returns early if the cluster does not recover, since further harm would then go beyond the promises.
pub async fn inflict(trial: &Trial, plan: &[Episode]) -> Result<()> {
    for episode in plan {
        if episode.main.loses_a_disk() {
            await_scrub(trial).await?;
        }
        let mut random = SmallRng::seed_from_u64(episode.seed);
        sleep_ms(random.random_range(300..1200)).await;
        let leader = leader_of(&trial.cluster, random.random_range(0..=trial.cluster.partitions)).await?;
        let mut faults = vec![(episode.main, 0)];
        faults.extend(episode.lesser.iter().map(|&fault| (fault, random.random_range(0..1500))));
        let harms = faults.into_iter().map(|(fault, delay)| {
            let (cluster, random) = (&trial.cluster, SmallRng::from_rng(&mut random));
            Harm { trial, cluster, leader, random }.apply(fault, delay)
        });
        try_join_all(harms).await?;
        if !recover(trial).await? {
            break;
        }
    }
    Ok(())
}

/// Gives the scrub the time in which it must mend a checkpoint, before a second disk is lost: two rests and a pass.
async fn await_scrub(trial: &Trial) -> Result<()> {
    for disk in &trial.cluster.disks {
        if let Some(rotted_at) = disk.rotted_at.take() {
            let pass = Duration::from_secs_f64(disk.bytes()? as f64 / SCRUBBED_BYTES_A_SECOND);
            tokio::time::sleep_until((rotted_at + 2 * SCRUB_REST + pass).into()).await;
        }
    }
    Ok(())
}

/// Waits until every partition has a leader and all its replicas vote and have caught up. As a service manager would, it
/// starts again any node that has ended, but holds that against the system.
pub async fn recover(trial: &Trial) -> Result<bool> {
    let record = &trial.recorder;
    let began = record.now();
    loop {
        for node in trial.cluster.nodes() {
            if let Some(status) = node.ended() {
                record.add(record.now(), What::Died { node: node.name.clone(), status: status.to_string() });
            }
            node.start()?;
        }
        let status = trial.cluster.run("status --timeout 2").await?;
        let healthy = status.status.success();
        if healthy || record.now() - began > RECOVERY_LIMIT.as_secs() * SECOND {
            std::fs::write(trial.cluster.folder.join("status"), status.stdout)?;
            record.add(began, What::Recovery { healthy });
            if trial.settings.ballast {
                trial.stores_fit_in(MACHINE_MEMORY);
            }
            return Ok(healthy);
        }
        sleep_ms(250).await;
    }
}

async fn leader_of(cluster: &Cluster, partition: u16) -> Result<usize> {
    let status = cluster.status().await?;
    let leader = status["partitions"][usize::from(partition)]["leader"].as_str();
    Ok(cluster.stores.iter().position(|store| Some(store.name.as_str()) == leader).unwrap_or(0))
}

/// One fault in the making. Each of its methods does the harm, lets it last, and takes it away.
struct Harm<'a> {
    trial: &'a Trial,
    cluster: &'a Cluster,
    /// The victim, unless the fault needs another: the store that leads a partition drawn for this episode.
    leader: usize,
    random: SmallRng,
}

impl<'a> Harm<'a> {
    async fn apply(mut self, fault: Fault, delay_ms: u64) -> Result<()> {
        sleep_ms(delay_ms).await;
        let began = self.trial.recorder.now();
        self.store(0).note(&format!("{fault:?} begins"));
        match fault {
            Fault::KillLeader => self.kill_stores(1).await?,
            Fault::KillMajority => self.kill_stores(2).await?,
            Fault::KillEverything => self.kill_everything().await?,
            Fault::PowerCut => self.power_cut().await?,
            Fault::RollingRestart => self.rolling_restart().await?,
            Fault::PauseLeader => self.pause_leader().await,
            Fault::IsolateLeader => self.isolate(0, &[]).await,
            Fault::UnplugLeader => self.unplug_leader().await,
            Fault::CutOneWay => self.cut_one_way().await,
            Fault::CutPartly => self.cut_partly().await,
            Fault::SlowNetwork => self.slow_network().await,
            Fault::SlowDisk => self.turn(self.store(0), Dial::SyncMicroseconds, 300_000).await?,
            Fault::EmptyDisk => self.empty_disk().await?,
            Fault::OldDisk => self.old_disk().await?,
            Fault::RollBackMajority => self.roll_back_majority().await?,
            Fault::RollBackToBootstrap => self.roll_back_to_bootstrap().await?,
            Fault::RetiredStores => self.retired_stores().await?,
            Fault::DamageDisk => self.damage_disk().await?,
            Fault::FullDisk => self.full_disk().await?,
            Fault::FailSync => self.break_disk(Dial::SyncFails).await?,
            Fault::CrashInCheckpoint => self.crash_in_checkpoint().await?,
            Fault::CrashInCatchUp => self.crash_in_catch_up().await?,
            Fault::ChangeMembers => self.change_members().await?,
            Fault::RebuildDeadStore => self.rebuild_dead_store().await?,
            Fault::RotAndRebuild => self.rot_and_rebuild().await?,
            Fault::StallHolder => self.stall_holder().await?,
            Fault::LoseHolder => self.lose_holder().await?,
            Fault::SpoilHolder => self.spoil_holder().await?,
            Fault::BreakHoldersDisk => self.break_holders_disk().await?,
            Fault::Flurry => self.flurry().await?,
            Fault::StopWorker => self.stop_worker().await?,
            Fault::KillWorker | Fault::PauseWorker | Fault::CutWorker | Fault::KillLeaderAndWorkers => {
                self.lose_worker(fault).await?
            }
            Fault::StutterAndKillWorker => self.lose_worker(fault).await?,
            Fault::CutThenPauseWorker => self.cut_then_pause_worker().await?,
            Fault::BreakWorker => self.break_worker().await?,
            Fault::KillSubmitters => self.trial.kill_submitters.notify_waiters(),
            Fault::WrongClock => self.wrong_clock().await?,
            Fault::ResetConnections => self.cluster.network.reset_connections(),
        }
        self.trial.recorder.add(began, What::Fault(fault));
        Ok(())
    }

    /// The index of the leader, or of a store so many places after it.
    fn index(&self, after_leader: usize) -> usize {
        (self.leader + after_leader) % self.cluster.stores.len()
    }

    fn store(&self, after_leader: usize) -> &'a Node {
        &self.cluster.stores[self.index(after_leader)]
    }

    /// Mostly for longer than an election, sometimes for less, and sometimes for longer than a lease.
    async fn last(&mut self) {
        let range = match self.random.random_range(0..8) {
            0 => 100..1000,
            1 => 8000..12_000,
            _ => 1500..4000,
        };
        sleep_ms(self.random.random_range(range)).await;
    }

    async fn turn(&mut self, node: &Node, dial: Dial, value: i64) -> Result<()> {
        node.set(dial, value)?;
        self.last().await;
        node.set(dial, 0)
    }

    async fn wrong_clock(&mut self) -> Result<()> {
        let nodes = [self.store(0), self.store(1), self.store(2), &self.cluster.workers[0]];
        let node = nodes[self.random.random_range(0..nodes.len())];
        let size = [2, 30, 3600, 30 * 86_400].choose(&mut self.random).copied().unwrap_or_default();
        let seconds = if self.random.random() { size } else { -size };
        node.note(&format!("clock off by {seconds} s"));
        self.turn(node, Dial::ClockSeconds, seconds).await
    }
}
