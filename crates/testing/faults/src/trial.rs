//! One trial: a fresh cluster, load, the faults that a seed draws, and a last look at what was saved.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::{Notify, watch};

use crate::cluster::node::{Dial, Node, Programs};
use crate::cluster::{Cluster, Size};
use crate::faults::{self, Fault};
use crate::load::{self, ballast};
use crate::record::What;
use crate::recorder::Recorder;

/// One seed in so many only restarts one store at a time and kills submitters, and then no task may run twice.
const GENTLE_ONE_IN: u64 = 6;
/// How long the clients may take to finish and to look at all that they saved.
const LAST_LOOK_LIMIT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Settings {
    /// Faults in each trial
    #[arg(long, default_value_t = 40)]
    pub trial_faults: usize,
    /// Tasks submitted each second, in each cluster
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(100..))]
    pub rate: u64,
    /// Work partitions in each cluster
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub partitions: u16,
    /// Separate holders in each cluster, with faults of their own. It takes four to spare one
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=40))]
    pub holders: u8,
    /// Fail unless partitions get so busy that followers take deltas. Try --partitions 2 --rate 4000
    #[arg(long)]
    pub deltas: bool,
    /// Also run programs and Python functions, share files through mounts and fsspec, and revoke credentials
    #[arg(long)]
    pub real_work: bool,
    /// For that, a Python that has the package `tablestack`
    #[arg(long, default_value = "target/python-venv/bin/python")]
    pub python: PathBuf,
    /// Let each worker process run only so many programs at a time, so that the others wait there
    #[arg(long, requires = "real_work", value_name = "COUNT")]
    pub programs: Option<u32>,
    /// Also change tasks' inputs under them, compare lookups with scans, litter programs' folders, and damage salts
    /// and maps
    #[arg(long)]
    pub meddle: bool,
    /// Also draw the faults in which stores come back as they were at bootstrap, or from before their removal
    #[arg(long)]
    pub old_stores: bool,
    /// First fill the stores with rows, some of them very long, and fail if one outgrows its memory. Takes 6 GB
    #[arg(long)]
    pub ballast: bool,
    /// Also replace large files, faster than the stores' rate of catching up
    #[arg(long)]
    pub churn: bool,
    /// Also take backups, and restore each into another cluster
    #[arg(long)]
    pub backups: bool,
    /// Also have an observer look up thousands of long names at a time, and fail if a store outgrows 1 GiB
    #[arg(long, conflicts_with = "ballast")]
    pub hostile_observer: bool,
    /// Also compare generated expressions with the answers of this PostgreSQL, whose locale must be C.UTF-8. Needs psql
    #[arg(long, value_name = "URL")]
    pub postgres: Option<String>,
    /// Also hold Python's executors to the contract of concurrent.futures
    #[arg(long, requires = "real_work")]
    pub executors: bool,
    /// Draw only these faults
    #[arg(long, value_delimiter = ',', value_name = "FAULTS", hide_possible_values = true)]
    pub only: Vec<Fault>,
    /// Never draw these faults
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    pub without: Vec<Fault>,
    /// Give each store a file system of its own, for real power cuts and full disks. Needs root and xfs_io
    #[arg(long)]
    pub volumes: bool,
    /// Plant a bug that power cuts must show: the stores' fsync does nothing
    #[arg(long, requires = "volumes")]
    pub skip_syncs: bool,
    /// Plant a bug that queries must show: they read each partition at a different moment
    #[arg(long)]
    pub tear_snapshots: bool,
    /// Take digests from this Python script, such as reference/expected.py, instead of `tablestack check`
    #[arg(long, value_name = "SCRIPT")]
    pub reference: Option<PathBuf>,
}

impl Settings {
    pub fn python(&self) -> Result<PathBuf> {
        Ok(std::path::absolute(&self.python)?)
    }

    /// The flags that the stores get for this, beyond the usual.
    fn store_flags(&self) -> String {
        let memory = self.ballast.then(|| format!("--memory-limit {}", ballast::MEMORY_LIMIT));
        Vec::from_iter(memory.into_iter().chain(self.churn.then(|| ballast::SLOW_CATCH_UP.into()))).join(" ")
    }

    fn allowed(&self, seed: u64) -> Vec<Fault> {
        let wanted = |fault: &Fault| match self.only.is_empty() {
            true if fault.is_aimed() || fault.is_optional() && !self.old_stores => false,
            true => !seed.is_multiple_of(GENTLE_ONE_IN) || fault.forbids_reruns(),
            false => self.only.contains(fault),
        };
        Fault::value_variants()
            .iter()
            .copied()
            .filter(wanted)
            .filter(|&fault| self.volumes || fault != Fault::PowerCut)
            .filter(|fault| self.holders > 0 || !fault.needs_holders())
            .filter(|fault| !self.without.contains(fault))
            .collect()
    }
}

pub struct Trial {
    pub settings: &'static Settings,
    pub cluster: Cluster,
    pub recorder: Recorder,
    pub reruns_allowed: bool,
    pub kill_submitters: Notify,
    seed: u64,
    over: watch::Sender<bool>,
}

impl Trial {
    pub async fn start(
        settings: &'static Settings,
        programs: &Programs,
        folder: &Path,
        seed: u64,
    ) -> Result<Trial> {
        ensure!(!settings.allowed(seed).is_empty(), "no fault is left to draw");
        let recorder = Recorder::start(seed);
        // With a fourth store, one partition can lose its majority while another keeps it.
        let stores = if seed % 4 == 3 { 4 } else { 3 };
        // A worker does about 580 tasks a second, so one process alone could keep up.
        let size = Size {
            stores,
            holders: settings.holders.into(),
            store_flags: settings.store_flags(),
            partitions: settings.partitions,
            workers_in_a_process: settings.rate.div_ceil(500).max(2),
        };
        let cluster = Cluster::bootstrap(programs, folder, size, settings.volumes).await?;
        for (holder, _) in &cluster.holders {
            holder.set(Dial::SkipSyncs, settings.skip_syncs.into())?;
        }
        for store in &cluster.stores {
            store.set(Dial::SkipSyncs, settings.skip_syncs.into())?;
            if settings.deltas {
                store.set_variable("TABLESTACK_LOG", "info,tablestack_store::replica_thread=debug");
            }
        }
        cluster.workers.iter().for_each(|worker| worker.set_variable("FAULTS_SPARE_CHILDREN", "yes"));
        for worker in cluster.workers.iter().filter(|_| settings.real_work) {
            worker.set_variable("TABLESTACK_PYTHON", settings.python()?);
            worker.set_variable("TABLESTACK_INTERPRETERS", "4");
            worker.set_variable("TMPDIR", folder);
            if let Some(programs) = settings.programs {
                worker.set_variable("TABLESTACK_PROGRAMS", programs.to_string());
            }
        }
        cluster.nodes().try_for_each(Node::start)?;
        Ok(Trial {
            settings,
            recorder,
            cluster,
            reruns_allowed: !settings.allowed(seed).iter().all(|fault| fault.forbids_reruns()),
            kill_submitters: Notify::new(),
            seed,
            over: watch::Sender::new(false),
        })
    }

    /// Fills the record. An error says that the trial could not be carried to its end.
    pub async fn run(&self) -> Result<()> {
        ensure!(faults::recover(self).await?, "the cluster did not come up");
        if self.settings.ballast {
            ballast::take_on(self).await?;
            ensure!(faults::recover(self).await?, "the cluster did not bear its ballast");
        }
        let plan = faults::plan(
            &mut self.random("plan", 0),
            &self.settings.allowed(self.seed),
            self.settings.trial_faults,
        );
        let harm = async {
            // The clients connect meanwhile.
            sleep_ms(2000).await;
            faults::inflict(self, &plan).await?;
            self.over.send_replace(true);
            Ok(())
        };
        let load = async {
            let finished = self.within(LAST_LOOK_LIMIT, load::run(self)).await;
            finished.ok_or_else(|| {
                anyhow!("the clients had not finished {LAST_LOOK_LIMIT:?} after the last fault")
            })?
        };
        tokio::try_join!(harm, load)?;
        faults::recover(self).await?;
        let deltas = self.cluster.deltas()?;
        ensure!(!self.settings.deltas || !deltas.is_empty(), "no partition was busy enough for a delta");
        deltas.into_iter().for_each(|at| self.recorder.add_logged(at, What::Delta));
        Ok(())
    }

    /// A store that has outgrown its machine would have been killed, and is recorded so.
    pub fn stores_fit_in(&self, memory: u64) -> bool {
        let mut all_fit = true;
        for store in &self.cluster.stores {
            if let Some(peak) = store.peak_memory().filter(|&peak| peak > memory) {
                let status = format!("no memory left, at {} MiB", peak >> 20);
                self.recorder.add(self.recorder.now(), What::Died { node: store.name.clone(), status });
                all_fit = false;
            }
        }
        all_fit
    }

    /// Whether there are faults still to come.
    pub fn goes_on(&self) -> bool {
        !*self.over.borrow()
    }

    /// Gives `work` until the faults are over, and then so much longer.
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let deadline = async {
            let _ = self.over.subscribe().wait_for(|over| *over).await;
            tokio::time::sleep(patience).await;
        };
        tokio::select! {
            done = work => Some(done),
            () = deadline => None,
        }
    }

    /// Each user of chance has its own stream, so that timing cannot change what another draws.
    pub fn random(&self, user: &str, number: u64) -> SmallRng {
        SmallRng::from_seed(*blake3::hash(format!("{} {user} {number}", self.seed).as_bytes()).as_bytes())
    }
}

pub async fn sleep_ms(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}
