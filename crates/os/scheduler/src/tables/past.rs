//! What each team did here in each minute, and how the nodes were.
//!
//! This adds no work for each task. The jobs' parts keep counts anyway, and an entry adds up those that it has changed.

use super::part::Part;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_engine::System;
use tablestack_protocol::aging::AgeClock;
use tablestack_protocol::limits::{LONGEST_SILENCE_TICKS, TICK};
use tablestack_protocol::{Format, JobId, Name, Time};
use tablestack_tables::{Row, Tables, Tree};

pub const MINUTE: u64 = 60_000_000;
const DAY: u64 = 24 * 60 * MINUTE;
/// Enough for all of the last calendar month.
const KEPT_FOR: Duration = Duration::from_micros(62 * DAY);
const MOST_ROWS: usize = 512 << 10;

/// The slots that each team holds, from which `history` is worked out.
#[derive(Clone, Default, Tables)]
#[variables(name = "team_slots")]
pub struct Past {
    /// What each team did on the partition in each minute that was not idle.
    #[table(name = "team_minutes", key(at, team))]
    pub minutes: Tree<(Time, Name), Use>,
    /// The runs of minutes in which a node was seen in one condition. No run spans two days.
    #[table(name = "node_spans", key(day, node, condition, first), value(role, last))]
    pub nodes: Tree<(Time, Name, Name, Time), (Name, Time)>,
    /// The same for separate holders, which may have the names of stores.
    #[table(name = "holder_spans", key(day, node, condition, first), value(role, last))]
    #[since(15)]
    pub holders: Tree<(Time, Name, Name, Time), (Name, Time)>,
    /// What `team_minutes` has counted of each job.
    #[table(name = "counted_jobs", key(job))]
    counted: Tree<JobId, Counted>,
    /// Only the teams that hold any.
    busy_slots: BTreeMap<Name, u64>,
    /// Up to when their time has been counted.
    counted_until: Time,
    /// When the nodes were last looked at.
    pub(crate) surveyed_at: Time,
    /// The time by which rows grow old.
    #[since(15)]
    pub clock: AgeClock,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Use {
    /// The sum of the microseconds for which each slot was held.
    pub slot_micros: u64,
    /// The tasks that were done.
    pub done: u64,
    /// The tasks that failed.
    pub failed: u64,
    /// The attempts beyond each task's first.
    pub reruns: u64,
    /// The sizes of the inputs of the attempts that ended.
    pub read_bytes: u64,
    /// The sizes of the files that tasks wrote.
    pub written_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize, Row)]
struct Counted {
    /// The team under which its slots are counted.
    team: Name,
    /// The slots that it holds.
    busy_slots: u64,
    #[column(flatten)]
    totals: Use,
}

impl Use {
    fn of(part: &Part) -> Use {
        let (done, failed, reruns) =
            (part.progress.done, part.failed_before + part.progress.failed, part.progress.reruns);
        Use {
            slot_micros: part.unleased_micros.try_into().unwrap_or(0),
            done,
            failed,
            reruns,
            read_bytes: if Format::in_force().has::<15>() { part.given_bytes } else { part.read_bytes },
            written_bytes: part.progress.file_bytes,
        }
    }

    #[must_use]
    pub fn with(self, other: Use, combine: impl Fn(u64, u64) -> u64) -> Use {
        Use {
            slot_micros: combine(self.slot_micros, other.slot_micros),
            done: combine(self.done, other.done),
            failed: combine(self.failed, other.failed),
            reruns: combine(self.reruns, other.reruns),
            read_bytes: combine(self.read_bytes, other.read_bytes),
            written_bytes: combine(self.written_bytes, other.written_bytes),
        }
    }
}

fn start_of(time: Time, unit: u64) -> Time {
    Time(time.0 / unit * unit)
}

impl Past {
    /// Counts the time of the slots that are held. No lease outlasts a longer gap between entries than is counted.
    pub(crate) fn advance(&mut self, now: Time) {
        if self.busy_slots.is_empty() {
            return;
        }
        let end = now.min(self.counted_until.after(TICK * LONGEST_SILENCE_TICKS as u32));
        let mut from = std::mem::replace(&mut self.counted_until, now);
        while from < end {
            let minute = start_of(from, MINUTE);
            let to = end.min(Time(minute.0 + MINUTE));
            for (team, slots) in &self.busy_slots {
                let row = self.minutes.get_or_insert_with(&(minute, team.clone()), Use::default);
                row.slot_micros = row.slot_micros.saturating_add(slots.saturating_mul(to.0 - from.0));
            }
            from = to;
        }
    }

    /// Counts what a part has done since it was last noted. The time must have been [advanced](Self::advance).
    pub(crate) fn note(&mut self, now: Time, job: JobId, part: &Part) {
        let mut new =
            Counted { team: part.steering.team.clone(), busy_slots: part.busy_slots, totals: Use::of(part) };
        if part.progress.tasks == 0 {
            return;
        }
        // A rerun that its worker returns is taken back, and counted again with its next lease.
        if let Some(old) = self.counted.get(&job).filter(|_| Format::in_force().has::<15>()) {
            new.totals.reruns = new.totals.reruns.max(old.totals.reruns);
            new.totals.slot_micros = new.totals.slot_micros.max(old.totals.slot_micros);
        }
        let old = self.counted.insert(job, new.clone()).unwrap_or_default();
        // Before format 15, a retry resets the count of failures.
        let added = new.totals.with(old.totals, u64::saturating_sub);
        if added != Use::default() {
            let row =
                self.minutes.get_or_insert_with(&(start_of(now, MINUTE), new.team.clone()), Use::default);
            *row = row.with(added, u64::saturating_add);
        }
        self.release(&old);
        if new.busy_slots > 0 {
            *self.busy_slots.entry(new.team).or_default() += new.busy_slots;
            self.counted_until = now;
        }
    }

    fn release(&mut self, counted: &Counted) {
        if let Some(slots) = self.busy_slots.get_mut(&counted.team) {
            *slots = slots.saturating_sub(counted.busy_slots);
            if *slots == 0 {
                self.busy_slots.remove(&counted.team);
            }
        }
    }

    /// What a part did before the cluster had this table belongs to no minute.
    pub(crate) fn pass_over(&mut self, job: JobId, part: &Part) {
        self.counted.insert(job, Counted { totals: Use::of(part), ..Counted::default() });
    }

    pub(crate) fn forget(&mut self, job: JobId) {
        if let Some(counted) = self.counted.remove(&job) {
            self.release(&counted);
        }
    }

    pub(crate) fn note_node(
        &mut self,
        system: &System,
        node: &Name,
        role: &'static str,
        condition: &'static str,
    ) {
        let is_apart = role == "holder" && system.format().has::<15>();
        let (now, spans) = (system.now(), if is_apart { &mut self.holders } else { &mut self.nodes });
        let minute = start_of(now, MINUTE);
        let key = (start_of(now, DAY), node.clone(), Name::new_static(condition), minute);
        let latest = spans.floor(&key).filter(|(it, _)| (it.0, &it.1, &it.2) == (key.0, &key.1, &key.2));
        let key = match latest {
            Some((_, (_, last))) if *last == minute => return,
            Some((earlier, (_, last))) if last.0 + MINUTE == minute.0 => earlier.clone(),
            _ => key,
        };
        spans.insert(key, (Name::new_static(role), minute));
    }

    pub(crate) fn drop_old_rows(&mut self, system: &System) {
        // `at` takes the time of a key. The count bounds the work of one entry.
        fn trim<K: Ord + Clone + Default, V: Clone>(
            rows: &mut Tree<K, V>,
            now: Time,
            at: impl Fn(&K) -> Time,
        ) {
            let (surplus, mut seen) = (rows.len().saturating_sub(MOST_ROWS), 0);
            let is_due = |key: &K| {
                seen += 1;
                seen <= surplus || seen <= 4096 && now.since(at(key)) > KEPT_FOR
            };
            rows.drain_from(&K::default(), is_due, |_, _| {});
        }
        let now = match system.format().has::<15>() {
            true => self.clock.advance(system.now(), system.ticks()),
            false => system.now(),
        };
        trim(&mut self.holders, now, |key| Time(key.0.0 + DAY));
        trim(&mut self.minutes, now, |key| key.0);
        trim(&mut self.nodes, now, |key| Time(key.0.0 + DAY));
    }
}
