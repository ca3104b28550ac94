//! The machines' [rates](tablestack_wire::rates), and the verdicts on slow ones. Only the map partition has rows.

use super::Holders;
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::cluster::Alert;
use tablestack_wire::rates::{Comparison, Direction, Strain, TellRates};
use tablestack_wire::{HolderId, Name};

/// A machine under strain is slow if the median machine is this many times as quick. It is well again at half the median.
const SLOWER: u64 = 4;
/// A median below this many bytes a second says only that the machines have little to move.
const LEAST_MEDIAN: u64 = 1 << 20;
/// A rate counts toward the median for so long, which is less than any strain has lasted. What others could do before a
/// strain says nothing, since its cause may be one that all would meet.
const FRESH_TICKS: u64 = 9;
/// At most one machine in this many is slow. If more seem to be, the cause is not theirs.
const MOST_SLOW: usize = 3;
/// A verdict outlasts the longest rest of a slow worker, whose next strain renews it.
const VERDICT_TICKS: u64 = 1_800;
const MEMORY_TICKS: u64 = 6_000;
/// A writer tries a slow holder again well within this time.
const COMPLAINT_TICKS: u64 = 900;
/// A busy worker tells its rate within this time, and a tick more for so many machines that take turns with it.
const BUSY_TICKS: u64 = 100;
const MACHINES_A_TICK: u64 = 5;
const MOST_NAMED: usize = 32;

/// What the machines' rates have in common.
#[derive(Clone, Default, Tables)]
#[variables(name = "machine_totals")]
pub struct Machines {
    /// On partition 0: how quickly each worker's machine has lately moved the blocks of large files.
    #[table(name = "machine_rates", key(machine))]
    pub(crate) rows: Tree<Name, Machine>,
    /// On partition 0: the machines that are far slower than the others.
    #[table(name = "slow_machines", key(machine))]
    slow: Tree<Name, Slowness>,
    /// On partition 0: the latest complaint of a writer about each holder that lags.
    #[table(name = "lagging_holders", key(holder))]
    complaints: Tree<HolderId, Complaint>,
    /// The median of the rates that have been told in the last second or so, or 0 if there is none.
    median: u64,
    /// Whether any rate is that new.
    has_fresh_rates: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Machine {
    /// The bytes a second that a worker's process was moving there, in its busier direction.
    rate: u64,
    /// The tick at which it said so.
    heard_at: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
struct Slowness {
    /// Whether it was sending, and not receiving.
    was_sending: bool,
    /// The most bytes a second that it moved while blocks were waiting.
    rate: u64,
    /// Those of the median machine.
    median: u64,
    /// The tick at which the verdict lapses.
    until: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
struct Complaint {
    /// The writer's machine.
    machine: Name,
    /// Whether another machine has complained before it.
    is_seconded: bool,
    /// The tick at which it lapses.
    until: u64,
}

impl Machines {
    /// If a worker is busy on the holder's `home` machine, that must be one of the two that complain. Its own strain shows a
    /// slow link, and it meets a slow disk as others do. But it is no later than its holder if their machine is short of cores.
    pub(crate) fn complain(&mut self, holder: HolderId, home: &Name, machine: Name, ticks: u64) {
        let longest_silence = BUSY_TICKS + self.rows.len() as u64 / MACHINES_A_TICK;
        let has_worker = self.rows.get(home).is_some_and(|it| ticks < it.heard_at + longest_silence);
        let seconds = |other: &Name| *other != machine && (!has_worker || other == home || machine == *home);
        let is_seconded =
            self.complaints.get(&holder).is_some_and(|it| it.is_seconded || seconds(&it.machine));
        self.complaints.insert(holder, Complaint { machine, is_seconded, until: ticks + COMPLAINT_TICKS });
    }

    pub(crate) fn is_slow(&self, machine: &Name) -> bool {
        self.slow.contains(machine)
    }

    pub(crate) fn hear(
        &mut self,
        TellRates { machine, rate, strain, .. }: &TellRates,
        ticks: u64,
    ) -> Comparison {
        self.rows.insert(machine.clone(), Machine { rate: *rate, heard_at: ticks });
        self.has_fresh_rates = true;
        // A verdict that stands needs no new witnesses.
        let standing = self.slow.get(machine).map(|it| it.median);
        let slowness = strain.map(|Strain { direction, rate, median }| Slowness {
            was_sending: direction == Direction::Sending,
            rate,
            median: median.max(self.median).max(standing.unwrap_or(0)),
            until: ticks + VERDICT_TICKS,
        });
        let has_place = standing.is_some() || self.slow.len() < self.rows.len() / MOST_SLOW;
        let slowness = slowness.filter(|it| has_place && it.rate < it.median / SLOWER);
        match slowness {
            Some(slowness) => _ = self.slow.insert(machine.clone(), slowness),
            None if standing.is_some_and(|median| *rate >= median / 2) => _ = self.slow.remove(machine),
            None => {}
        }
        Comparison { is_slow: slowness.is_some(), median: self.median, machines: self.rows.len() as u32 }
    }

    /// Returns the machines whose verdicts have lapsed.
    pub(crate) fn on_tick(&mut self, ticks: u64) -> Vec<Name> {
        let lapsed = self.complaints.iter().filter(|(_, it)| it.until <= ticks).map(|&(holder, _)| holder);
        Vec::from_iter(lapsed).iter().for_each(|holder| _ = self.complaints.remove(holder));
        let lapsed = self.slow.iter().filter(|(_, it)| it.until <= ticks);
        let lapsed = Vec::from_iter(lapsed.map(|(machine, _)| machine.clone()));
        lapsed.iter().for_each(|machine| _ = self.slow.remove(machine));
        if self.has_fresh_rates {
            let old = self.rows.iter().filter(|(_, it)| it.heard_at + MEMORY_TICKS <= ticks);
            for machine in Vec::from_iter(old.map(|(machine, _)| machine.clone())) {
                self.rows.remove(&machine);
            }
            let fresh = self.rows.iter().filter(|(_, it)| ticks < it.heard_at + FRESH_TICKS);
            let fresh = Vec::from_iter(fresh.map(|(_, it)| it.rate));
            (self.has_fresh_rates, self.median) = (!fresh.is_empty(), median(fresh));
        }
        lapsed
    }

    pub(crate) fn alerts(&self, holders: &Holders) -> impl Iterator<Item = Alert> {
        let seconded = self.complaints.iter().filter(|(_, it)| it.is_seconded);
        let rows = seconded.filter_map(|(holder, _)| holders.holders.get(holder));
        let of_holders = rows.filter(|row| super::serves(row) && !row.is_slow).map(|row| Alert {
            kind: Alert::HOLDER_SLOW.into(),
            subject: row.name.clone(),
            detail: "it takes blocks far more slowly than others, so writers leave it out; look at its disk and its link".into(),
        });
        let of_machines = self.slow.iter().map(|(machine, slowness)| {
            let [rate, median] = [slowness.rate, slowness.median].map(|it| it as f64 / 1e6);
            let verb = if slowness.was_sending { "sends" } else { "receives" };
            let detail = format!(
                "it {verb} {rate:.1} MB/s where most machines reach {median:.0}, so it gets few tasks and no new \
                 volumes; look at its link"
            );
            Alert { kind: Alert::MACHINE_SLOW.into(), subject: machine.clone(), detail: detail.into() }
        });
        of_machines.chain(of_holders).take(MOST_NAMED)
    }
}

fn median(mut rates: Vec<u64>) -> u64 {
    if rates.len() < Comparison::FEWEST_MACHINES as usize {
        return 0;
    }
    let middle = (rates.len() - 1) / 2;
    Some(*rates.select_nth_unstable(middle).1).filter(|&median| median >= LEAST_MEDIAN).unwrap_or(0)
}
