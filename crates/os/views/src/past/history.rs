//! What each team did, and how each node was, minute by minute.

use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use tablestack_engine::Database;
use tablestack_protocol::{Name, PartitionId, Time};
use tablestack_scheduler::{MINUTE, Use};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Allowance, LongQuestion, Result, view};

/// A partition's answer may have half a million rows.
const PARTITIONS_AT_ONCE: usize = 8;
/// From the best to the worst.
const CONDITIONS: [&str; 6] = ["up", "draining", "set aside", "silent", "lost", "dead"];

view! {
    /// One row for each minute of the last 62 days and each team that was not idle in it. It outlives `job rm`. A filter on `at`
    /// reads only those minutes.
    HISTORY = "history", gathered(teams) |row: ((Time, Name), Use)| {
        /// When the minute began. The present one is still growing.
        at: Timestamp = row.0.0,
        /// It is null for the jobs of no team.
        team: Text = Some(&row.0.1).filter(|team| !team.is_empty())?,
        /// The sum of the seconds for which each slot was held.
        slot_seconds: Real = row.1.slot_micros as f64 / 1e6,
        /// The tasks whose results were recorded.
        tasks_done: Integer = row.1.done,
        /// The tasks that failed, with no retry left.
        tasks_failed: Integer = row.1.failed,
        /// The attempts beyond each task's first.
        reruns: Integer = row.1.reruns,
        /// The sizes of the inputs of the attempts that ended: files, folders, outside objects, and the files that functions opened.
        read_bytes: Integer = row.1.read_bytes,
        /// The sizes of the files that tasks wrote.
        written_bytes: Integer = row.1.written_bytes,
    }
}

view! {
    /// One row for each minute of the last 62 days and each node and role that was seen in it. A filter on `at` or `node` reads only
    /// those. A minute in which partition 0 had no leader has no rows of stores.
    NODE_HISTORY = "node_history", gathered(nodes) |row: ((Time, Name, Name), Name)| {
        /// When the minute began.
        at: Timestamp = row.0.0,
        /// As in `nodes`.
        node: Text = &row.0.1,
        /// Likewise.
        role: Text = &row.0.2,
        /// Its worst in that minute: `up`, `draining`, `silent` or `dead`; or for a process of workers, `up`, `set aside` or `lost`.
        condition: Text = &row.1,
    }
}

fn wanted_times(wanted: &Wanted) -> RangeInclusive<Time> {
    let (from, to) = wanted.keys.range("at").into_inner();
    Time(from.max(0) as u64)..=Time(to.max(0) as u64)
}

/// Until the format is 14 there is no history, and a store of an older release would not know the questions.
async fn keepers(wanted: &Wanted) -> Result<Vec<PartitionId>> {
    let is_kept = wanted.snapshot.map().await?.format().has::<14>();
    if is_kept { wanted.all_partitions().await } else { Ok(Vec::new()) }
}

async fn teams(wanted: &Wanted) -> Result<Vec<((Time, Name), Use)>> {
    let mut sums = BTreeMap::<_, Use>::new();
    for partitions in keepers(wanted).await?.chunks(PARTITIONS_AT_ONCE) {
        let questions = Vec::from_iter(partitions.iter().map(|&it| (it, TeamMinutes(wanted_times(wanted)))));
        let before = sums.len();
        for (key, used) in wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|it| it.1) {
            let sum = sums.entry(key).or_default();
            *sum = sum.with(used, u64::saturating_add);
        }
        wanted.charge(2 * (sums.len() - before), 0)?;
    }
    Ok(Vec::from_iter(sums))
}

async fn nodes(wanted: &Wanted) -> Result<Vec<((Time, Name, Name), Name)>> {
    let (mut worst, times) = (BTreeMap::new(), wanted_times(wanted));
    let rank = |condition: &str| CONDITIONS.iter().position(|it| *it == condition);
    for partitions in keepers(wanted).await?.chunks(PARTITIONS_AT_ONCE) {
        let question = || NodeSpans(times.clone(), wanted.keys.text("node").map(Name::new));
        let questions = Vec::from_iter(partitions.iter().map(|&it| (it, question())));
        for span in wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|it| it.1) {
            let before = worst.len();
            for minute in (span.first.0..=span.last.0)
                .step_by(MINUTE as usize)
                .map(Time)
                .filter(|it| times.contains(it))
            {
                let key = (minute, span.node.clone(), span.role.clone());
                let condition = worst.entry(key).or_insert_with(|| span.condition.clone());
                if rank(&span.condition) > rank(condition) {
                    *condition = span.condition.clone();
                }
            }
            wanted.charge(2 * (worst.len() - before), 0)?;
        }
    }
    Ok(Vec::from_iter(worst))
}

#[derive(Serialize, Deserialize)]
pub struct TeamMinutes(RangeInclusive<Time>);

impl LongQuestion for TeamMinutes {
    const NAME: &str = "TeamMinutes";
    type Answer = Vec<((Time, Name), Use)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let rows = snapshot.scheduler().past.minutes.iter_from(&(*self.0.start(), Name::default()));
        allowance.gather(rows.take_while(|((at, _), _)| self.0.contains(at)).cloned(), |_| 0)
    }
}

#[derive(Serialize, Deserialize)]
pub struct NodeSpans(RangeInclusive<Time>, Option<Name>);

#[derive(Serialize, Deserialize)]
pub struct Span {
    node: Name,
    role: Name,
    condition: Name,
    first: Time,
    last: Time,
}

impl LongQuestion for NodeSpans {
    const NAME: &str = "NodeSpans";
    type Answer = Vec<Span>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Vec<Span>> {
        let (from, to) = self.0.into_inner();
        let day_before =
            (Time(from.0.saturating_sub(24 * 60 * MINUTE)), Name::default(), Name::default(), Time(0));
        let past = &snapshot.scheduler().past;
        let tables = [&past.nodes, &past.holders].into_iter();
        let rows =
            tables.flat_map(|it| it.iter_from(&day_before).take_while(|(key, _)| key.0 <= to)).cloned();
        let spans = rows.map(|((_, node, condition, first), (role, last))| Span {
            node,
            role,
            condition,
            first,
            last,
        });
        let is_wanted = |it: &Span| it.last >= from && self.1.as_ref().is_none_or(|node| *node == it.node);
        allowance.gather(spans.filter(is_wanted), |_| 0)
    }
}
