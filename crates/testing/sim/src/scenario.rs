//! All that a seed decides before the run: the cluster's shape, its limits, its work and its climate.

use crate::operator::MOST_STORES;
use crate::workloads::giants;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;
use tablestack_protocol::resources::{Amounts, Equipment, GPU};
use tablestack_replica::Config;
use tablestack_sim_core::chance::pick;
use tablestack_sim_core::{Climate, Fault, LONGEST_FAULT, Setup, draw_config, faults};

/// With three copies, one of these can fail and another be drained.
const SEPARATE_HOLDERS: u32 = 5;
const WIDE_HOLDERS: u32 = 7;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    /// Up to `Failovers` no task may run twice. Up to `Minority` tasks must be reassigned within ten seconds.
    pub climate: Climate,
    /// The kinds of fault. Those of one lane strike one after another.
    pub lanes: Vec<Vec<Fault>>,
    /// The longest fault. When it is short, faults come so fast that they hit the recovery from others.
    pub longest_fault: Duration,
    pub stores: u32,
    pub replicas: usize,
    pub work_partitions: u16,
    /// The separate holders. Each store has one more in it.
    pub holders: u32,
    pub config: Config,
    /// Each worker process's number of workers, and their slots.
    pub workers: Vec<(usize, u32)>,
    /// One way, in fair weather.
    pub latency_ms: u64,
    /// The longest fsync of a healthy disk.
    pub sync_ms: u64,
    pub submitters: usize,
    pub file_clients: usize,
    /// How often the file clients all wake together, for a few operations each.
    pub file_beat_ms: u64,
    pub mail_senders: usize,
    pub crowded_directory: bool,
    /// Whether jobs are large enough to reach the kernel's own bounds.
    pub heavy: bool,
    /// Whether most files are too large for their transactions.
    pub bytes: bool,
    /// Whether stores join and leave.
    pub moves: bool,
    pub resizes: bool,
    /// Whether a majority is lost for good, in place of all other faults.
    pub unsafe_recovery: bool,
    /// Whether that happens to a few files and their neighbours, in place of all other workloads.
    pub bystanders: bool,
    /// Whether the machines are only slow, in place of all other faults.
    pub overload: bool,
    /// Whether workers die under leaders that stutter, in place of all other faults.
    pub stutter: bool,
    /// Whether half of the jobs have tasks that delete each other's inputs.
    pub duels: bool,
    /// Whether half of the jobs have tasks that all replace one file.
    pub races: bool,
    /// Whether half of the jobs are melees, whose tasks read all over a tree while they rearrange it.
    pub melees: bool,
    /// Whether half of the jobs overwrite, swap, delete and remake names: in a fixed order, or in a melee with a client.
    pub remakes: bool,
    /// Whether half of the jobs are backlogs of tasks of very uneven length, width and priority.
    pub uneven: bool,
    /// Whether half of the jobs are paused, given priorities, cancelled and retried while they run.
    pub steered: bool,
    /// Whether workers have memory, GPUs and labels, which the tasks of half of the jobs need.
    pub needs: bool,
    /// Whether some tasks are too large for a call, a partition message, or the little room that the stores then have.
    pub giants: bool,
    /// Whether disks also go back as far as their bootstrap, and stores are bootstrapped again.
    pub old_disks: bool,
    /// Whether the initial stores are removed and boot again, in place of all other faults and work.
    pub retired: bool,
    /// Whether stores that were replaced while frozen wake again.
    pub twins: bool,
    /// Whether an unsafe recovery abandons no store, and a disk from before it comes back.
    pub undone: bool,
    /// Whether a store that is away is excused within a second or so.
    pub absences: bool,
    /// Whether the stores are in three zones, of which one is lost in the middle of a move.
    pub zones: bool,
    /// Whether stores run entries more slowly than their leaders log them.
    pub laggards: bool,
}

impl Scenario {
    pub fn draw(seed: u64) -> Scenario {
        use Climate::{Calm, Failovers, Minority, Storm};
        let random = &mut SmallRng::seed_from_u64(seed);
        let replicas = pick(random, &[1, 3, 3, 3, 3, 3, 3, 5]);
        let processes = random.random_range(1..=3);
        let climate =
            pick(random, &[Calm, Failovers, Minority, Minority, Storm]).max(pick(random, &[Calm, Storm]));
        let light = Scenario {
            seed,
            heavy: false,
            bytes: false,
            moves: false,
            resizes: false,
            unsafe_recovery: false,
            bystanders: false,
            overload: false,
            stutter: false,
            duels: false,
            races: false,
            melees: false,
            remakes: false,
            uneven: false,
            steered: false,
            needs: false,
            giants: false,
            old_disks: false,
            retired: false,
            twins: false,
            undone: false,
            absences: false,
            zones: false,
            laggards: false,
            file_beat_ms: 1500,
            climate,
            lanes: faults::draw_lanes(climate, replicas, random),
            stores: replicas as u32 + pick(random, &[0, 0, 0, 1, 2]),
            replicas,
            work_partitions: pick(random, &[1, 2, 2, 2, 3, 3, 4, 6]),
            holders: pick(random, &[0, 0, SEPARATE_HOLDERS]),
            config: draw_config(random),
            workers: (0..processes)
                .map(|_| (random.random_range(1..=2), pick(random, &[1, 2, 4, 16])))
                .collect(),
            latency_ms: pick(random, &[1, 1, 2, 5]),
            sync_ms: pick(random, &[0, 2, 5, 20]),
            submitters: pick(random, &[0, 1, 1, 2, 3]),
            file_clients: pick(random, &[0, 2, 3, 4]),
            mail_senders: pick(random, &[0, 1, 3]),
            crowded_directory: random.random_ratio(1, 6),
            longest_fault: match climate {
                Storm => pick(random, &[LONGEST_FAULT, LONGEST_FAULT, LONGEST_FAULT / 4, LONGEST_FAULT / 16]),
                _ => LONGEST_FAULT,
            },
        };
        let mut scenario = match (random.random_ratio(1, 64), random.random_ratio(1, 12)) {
            (true, _) => light.made_heavy(),
            // Borrowing names is the subtlest part of the kernel, and gets some seeds to itself.
            (_, true) => Scenario {
                work_partitions: light.work_partitions.max(3),
                submitters: 0,
                file_clients: 5,
                file_beat_ms: 150,
                crowded_directory: random.random_ratio(1, 3),
                ..light
            },
            _ => light,
        };
        if scenario.holders > 0 {
            faults::add_holder_faults(&mut scenario.lanes, climate);
        }
        // New draws go last, so that a seed keeps the scenario that it had.
        let config = &mut scenario.config;
        config.delta_interval = pick(random, &[Duration::from_millis(100), config.delta_interval]);
        config.delta_from_bytes = pick(random, &[0, 2 << 10, config.delta_from_bytes]);
        scenario
    }

    /// With wide workers, and batches of the size that users get.
    pub fn made_heavy(self) -> Scenario {
        let Config { tail_bytes, recent_bytes, checkpoint_interval, keep_log, .. } = self.config;
        let config = Config {
            tail_bytes,
            recent_bytes,
            checkpoint_interval,
            keep_log,
            checkpoint_bytes: 1 << 20,
            delta_interval: self.config.delta_interval,
            delta_from_bytes: self.config.delta_from_bytes,
            ..Config::default()
        };
        Scenario { heavy: true, config, workers: vec![(4, 64); 3], submitters: 2, ..self }
    }

    /// Leaders let calls gather all the time. In eight seeds of every sixteen, little work also makes a thread loaded.
    pub fn with_gathering(self) -> Scenario {
        let loaded_from_bytes = if self.seed % 16 < 8 { 256 } else { self.config.loaded_from_bytes };
        Scenario { config: Config { gather_from_calls: 0, loaded_from_bytes, ..self.config }, ..self }
    }

    /// There are holders enough for stripes of width 4, if the cluster keeps three copies.
    pub fn with_wide_stripes(self) -> Scenario {
        Scenario { holders: WIDE_HOLDERS, ..self.with_bytes() }
    }

    /// There are separate holders, and most of the file clients' files are large.
    pub fn with_bytes(mut self) -> Scenario {
        if self.holders == 0 {
            faults::add_holder_faults(&mut self.lanes, self.climate);
        }
        Scenario { bytes: true, holders: SEPARATE_HOLDERS, file_clients: self.file_clients.max(3), ..self }
    }

    pub fn with_needs(self) -> Scenario {
        Scenario { needs: true, submitters: self.submitters.max(1), ..self }
    }

    /// What each worker of a process has. Only the first process has GPUs, and only the last has a label.
    pub(crate) fn equipment(&self, process: usize) -> Equipment {
        if !self.needs {
            return Equipment::default();
        }
        let resources = (process == 0).then(|| (GPU.into(), 2)).into_iter().collect();
        let labels = (process + 1 == self.workers.len()).then(|| "last".into()).into_iter().collect();
        Equipment {
            amounts: Amounts { memory_mb: 1000 * (1 + process as u32), resources, disk_mb: 0 },
            labels,
            ..Equipment::default()
        }
    }

    pub fn with_uneven(self) -> Scenario {
        Scenario { uneven: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn with_steering(self) -> Scenario {
        Scenario { steered: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn with_races(self) -> Scenario {
        Scenario { races: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn with_melees(self) -> Scenario {
        Scenario { melees: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn with_remakes(self) -> Scenario {
        Scenario { remakes: true, submitters: self.submitters.max(1), ..self }
    }

    pub fn with_duels(self) -> Scenario {
        Scenario { duels: true, submitters: self.submitters.max(1), ..self }
    }

    /// Such a scenario is never heavy, since a heavy seed's floods would not fit in the stores' little room.
    pub fn with_giants(self) -> Scenario {
        Scenario { giants: true, heavy: false, ..self }
    }

    pub fn with_stutter(self) -> Scenario {
        Scenario {
            stutter: true,
            climate: Climate::Minority,
            lanes: vec![vec![Fault::StutterAndKillWorker]],
            replicas: self.replicas.max(3),
            stores: self.stores.max(3),
            ..self
        }
    }

    /// The store that stutters has the only replicas of its partitions, so nobody can take over.
    pub fn with_lone_stutter(self) -> Scenario {
        Scenario { replicas: 1, stores: self.stores, ..self.with_stutter() }
    }

    pub(crate) fn stutters_alone(&self) -> bool {
        self.stutter && self.replicas == 1
    }

    pub fn with_old_disks(mut self) -> Scenario {
        self.lanes.push(faults::ON_OLD_DISKS.to_vec());
        let (replicas, stores) = (self.replicas.max(3), self.stores.max(3));
        Scenario { old_disks: true, climate: Climate::Storm, replicas, stores, ..self }
    }

    /// One lane keeps stores away, so that the faults of the others hit every step of an excuse.
    pub fn with_absences(mut self) -> Scenario {
        self.lanes.push(vec![Fault::KillStore, Fault::PauseStore, Fault::IsolateStore]);
        self.lanes.push(vec![Fault::RollBackWitness, Fault::HarmAtStepOfExcuse]);
        let (replicas, stores) = (self.replicas.max(3), self.stores.max(3));
        let soon = self.config.election;
        let config = Config { silent_after: soon, excuse_after: soon, ..self.config };
        let longest_fault = self.longest_fault.max(LONGEST_FAULT / 2);
        Scenario { absences: true, climate: Climate::Storm, replicas, stores, config, longest_fault, ..self }
    }

    pub fn with_laggards(mut self) -> Scenario {
        self.lanes.push(vec![Fault::SlowCpu]);
        let (replicas, stores) = (self.replicas.max(3), self.stores.max(3));
        let longest_fault = LONGEST_FAULT;
        Scenario { laggards: true, climate: Climate::Storm, replicas, stores, longest_fault, ..self }
    }

    /// A woken process passes for recovered until it is told, so no other fault may harm a disk meanwhile.
    pub fn with_twins(mut self) -> Scenario {
        self.lanes.iter_mut().for_each(|lane| lane.retain(|fault| !fault.harms_disks()));
        self.lanes.push(vec![Fault::WakeReplacedStore]);
        let (replicas, stores) = (self.replicas.max(3), self.stores.max(3));
        Scenario { twins: true, climate: Climate::Storm, replicas, stores, ..self }
    }

    pub fn replay_command(&self) -> String {
        let flags = [
            (self.heavy, " --heavy"),
            (self.bytes, if self.holders == WIDE_HOLDERS { " --wide-stripes" } else { " --bytes" }),
            (self.moves, " --moves"),
            (self.unsafe_recovery, " --unsafe-recovery"),
            (self.bystanders, " --bystanders"),
            (self.overload, " --overload"),
            (self.stutter, if self.stutters_alone() { " --lone-stutter" } else { " --stutter" }),
            (self.duels, " --duels"),
            (self.races, " --races"),
            (self.melees, " --melees"),
            (self.remakes, " --remakes"),
            (self.config.gather_from_calls == 0, " --gathering"),
            (self.uneven, " --uneven"),
            (self.steered, " --steered"),
            (self.needs, " --needs"),
            (self.giants, " --giants"),
            (self.absences, " --absences"),
            (self.old_disks, " --old-disks"),
            (self.retired, " --retired"),
            (self.twins, " --twins"),
            (self.undone, " --undone"),
            (self.has_whole_logs(), " --whole-logs"),
            (self.zones, " --zones"),
            (self.laggards, " --laggards"),
            (self.is_raised(), " --raise"),
        ];
        let flags: String = flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).collect();
        format!("cargo run --profile sim -p tablestack-sim -- --seed {}{flags}", self.seed)
    }

    /// What the world needs to know of it.
    pub(crate) fn setup(&self) -> Setup {
        Setup {
            seed: self.seed,
            climate: self.climate,
            lanes: self.lanes.clone(),
            longest_fault: self.longest_fault,
            stores: self.stores,
            replicas: self.replicas,
            work_partitions: self.work_partitions,
            holders: self.holders,
            config: self.config.clone(),
            latency_ms: self.latency_ms,
            sync_ms: self.sync_ms,
            most_stores: if self.moves { MOST_STORES } else { self.stores },
            room: self.giants.then_some(giants::ROOM),
            disturbed_bootstrap: self.old_disks,
            zones: self.zones,
        }
    }

    /// Whether nothing fails, and no replica moves.
    pub(crate) fn is_calm(&self) -> bool {
        self.climate == Climate::Calm && !self.moves && !self.unsafe_recovery
    }

    pub(crate) fn slots(&self) -> u64 {
        self.workers.iter().map(|&(workers, slots)| workers as u64 * u64::from(slots)).sum()
    }

    pub(crate) fn widest_worker(&self) -> u32 {
        self.workers.iter().map(|&(_, slots)| slots).max().unwrap_or(1)
    }
}
