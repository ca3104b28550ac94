//! The machines' [rates](tablestack_wire::rates), and the verdicts on slow ones. Only the map partition has rows.

use super::Holders;
use serde::{Deserialize, Serialize};
use tablestack_schema::Row;
use tablestack_tables::{Tables, Tree};
use tablestack_wire::cluster::Alert;
use tablestack_wire::rates::{Direction, Strain, TellRates};
use tablestack_wire::{HolderId, Name};

/// A machine under strain is slow if the median machine is this many times as quick. It is well again at half the median.
const SLOWER: u64 = 4;
/// Fewer machines have no median, and one below this many bytes a second says only that they have had little to move.
const FEWEST_MACHINES: usize = 3;
const LEAST_MEDIAN: u64 = 4 << 20;
/// At most one machine in this many is slow. If more seem to be, the cause is not theirs.
const MOST_SLOW: usize = 3;
/// A verdict outlasts the longest rest of a slow worker, whose next strain renews it.
const VERDICT_TICKS: u64 = 1_800;
const MEMORY_TICKS: u64 = 6_000;
/// A writer tries a slow holder again well within this time.
const COMPLAINT_TICKS: u64 = 900;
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
    /// The median of `sends`, or 0 if there is none.
    median_sends: u64,
    /// The same for `receives`.
    median_receives: u64,
    /// Whether a rate has changed since the medians were taken.
    are_medians_stale: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Machine {
    /// The bytes a second that it can send, as far as it has found.
    sends: u64,
    /// The same for receiving.
    receives: u64,
    /// The tick at which it said so.
    heard_at: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Row)]
struct Slowness {
    /// Whether it was sending, and not receiving.
    was_sending: bool,
    /// The bytes a second that it moved while blocks were waiting.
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
    pub(crate) fn complain(&mut self, holder: HolderId, machine: Name, ticks: u64) {
        let is_seconded =
            self.complaints.get(&holder).is_some_and(|it| it.is_seconded || it.machine != machine);
        self.complaints.insert(holder, Complaint { machine, is_seconded, until: ticks + COMPLAINT_TICKS });
    }

    pub(crate) fn is_slow(&self, machine: &Name) -> bool {
        self.slow.contains(machine)
    }

    /// Returns whether the strain shows the machine to be slow.
    pub(crate) fn hear(&mut self, TellRates { machine, rates, strain, .. }: &TellRates, ticks: u64) -> bool {
        let [sends, receives] = *rates;
        self.rows.insert(machine.clone(), Machine { sends, receives, heard_at: ticks });
        self.are_medians_stale = true;
        let median = |is_sending| if is_sending { self.median_sends } else { self.median_receives };
        let slowness = strain.map(|Strain { direction, rate }| {
            let was_sending = direction == Direction::Sending;
            Slowness { was_sending, rate, median: median(was_sending), until: ticks + VERDICT_TICKS }
        });
        let has_place = self.is_slow(machine) || self.slow.len() < self.rows.len() / MOST_SLOW;
        let slowness = slowness.filter(|it| has_place && it.rate < it.median / SLOWER);
        let is_well =
            |it: &Slowness| (if it.was_sending { sends } else { receives }) >= median(it.was_sending) / 2;
        match slowness {
            Some(slowness) => _ = self.slow.insert(machine.clone(), slowness),
            None if self.slow.get(machine).is_some_and(is_well) => _ = self.slow.remove(machine),
            None => {}
        }
        slowness.is_some()
    }

    /// Returns the machines whose verdicts have lapsed.
    pub(crate) fn on_tick(&mut self, ticks: u64) -> Vec<Name> {
        let lapsed = self.complaints.iter().filter(|(_, it)| it.until <= ticks).map(|&(holder, _)| holder);
        Vec::from_iter(lapsed).iter().for_each(|holder| _ = self.complaints.remove(holder));
        let lapsed = self.slow.iter().filter(|(_, it)| it.until <= ticks);
        let lapsed = Vec::from_iter(lapsed.map(|(machine, _)| machine.clone()));
        lapsed.iter().for_each(|machine| _ = self.slow.remove(machine));
        if std::mem::take(&mut self.are_medians_stale) {
            let old = self.rows.iter().filter(|(_, it)| it.heard_at + MEMORY_TICKS <= ticks);
            for machine in Vec::from_iter(old.map(|(machine, _)| machine.clone())) {
                self.rows.remove(&machine);
            }
            self.median_sends = median(self.rows.iter().map(|(_, it)| it.sends));
            self.median_receives = median(self.rows.iter().map(|(_, it)| it.receives));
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

fn median(rates: impl Iterator<Item = u64>) -> u64 {
    let mut rates = Vec::from_iter(rates.filter(|&rate| rate > 0));
    if rates.len() < FEWEST_MACHINES {
        return 0;
    }
    let middle = (rates.len() - 1) / 2;
    Some(*rates.select_nth_unstable(middle).1).filter(|&median| median >= LEAST_MEDIAN).unwrap_or(0)
}
