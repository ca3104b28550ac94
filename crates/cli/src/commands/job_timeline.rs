//! `tablestack job timeline`: a job in the Trace Event Format, which Perfetto opens.
//!
//! Each worker is a process, and its attempts are dealt out to as few threads as keep them from overlapping. The critical
//! path is a process too.

use super::inquiry::{self, quote};
use crate::Global;
use crate::output::Stdout;
use serde_json::json;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::io::{BufWriter, Write};
use tablestack_protocol::Name;
use tablestack_protocol::jobs::Job;

/// The position of the critical path's query.
const PATH: usize = 2;

struct Slice {
    /// In microseconds since the job was submitted.
    start: u64,
    end: u64,
    task: Name,
    outcome: Name,
}

/// The slices of each worker. The critical path's lie under `None`.
type Slices = BTreeMap<Option<Name>, Vec<Slice>>;

pub fn queries(job: &Job) -> [String; 3] {
    let (submitted_at, job) = (job.submitted_at.0, quote(&job.name));
    // One store turns all the rows into text, and whole numbers cost it the least.
    let micros = |time| format!("(date_part('epoch', {time}) * 1e6::float8)::bigint - {submitted_at}");
    let span = |from, to| format!("{} as since, {} as until", micros(from), micros(to));
    [
        format!(
            "select id, worker, state, {}\nfrom tasks where job = {job} and state in ('done', 'running')",
            span("started_at", "coalesce(ended_at, finished_at, now())")
        ),
        format!(
            "select task, worker, outcome, {}\nfrom attempts where job = {job} and outcome <> 'done'",
            span("started_at", "finished_at")
        ),
        format!(
            "select task, worker, state, {}\nfrom critical_path where job = {job}",
            span("ready_at", "finished_at")
        ),
    ]
}

pub async fn run(job: &Job, global: &Global) -> anyhow::Result<()> {
    let micros = |cell: &Option<String>| Some(cell.as_ref()?.parse::<i64>().ok()?.max(0) as u64);
    let queries = queries(job);
    let slices = inquiry::fold(global, &queries, |slices: &mut Slices, query, _, cells| {
        if let [Some(task), Some(worker), Some(outcome), since, until] = &cells[..]
            && let Some((start, end)) = micros(since).zip(micros(until))
        {
            let slice = Slice { start, end: end.max(start), task: task.into(), outcome: outcome.into() };
            slices.entry((query != PATH).then(|| worker.into())).or_default().push(slice);
        }
    });
    let slices = slices.await?;
    let mut out = BufWriter::new(Stdout);
    write!(out, r#"{{"displayTimeUnit":"ms","otherData":{},"traceEvents":["#, json!({ "job": job.name }))?;
    for (pid, (worker, mut slices)) in (1..).zip(slices) {
        let args = json!({ "name": worker.as_deref().unwrap_or("critical path") });
        let comma = if pid == 1 { "" } else { "," };
        write!(
            out,
            "{comma}\n{}",
            json!({ "ph": "M", "name": "process_name", "pid": pid, "tid": 0, "args": args })
        )?;
        slices.sort_unstable_by_key(|slice| slice.start);
        let mut free_at = BinaryHeap::<Reverse<(u64, usize)>>::new();
        for Slice { start, end, task, outcome } in slices {
            let is_free = free_at.peek().is_some_and(|Reverse((at, _))| *at <= start);
            let reused = if is_free { free_at.pop() } else { None };
            let tid = reused.map_or(free_at.len() + 1, |Reverse((_, tid))| tid);
            free_at.push(Reverse((end, tid)));
            let (name, outcome, took) = (json!(task), json!(outcome), end - start);
            write!(
                out,
                ",\n{{\"ph\":\"X\",\"name\":{name},\"cat\":{outcome},\"pid\":{pid},\"tid\":{tid},\"ts\":{start},\"dur\":{took}}}"
            )?;
        }
    }
    writeln!(out, "\n]}}")?;
    Ok(out.flush()?)
}
