//! `tablestack job explain`

use super::inquiry::{self, Object, quote, shown};
use crate::{Global, output};
use serde_json::{Value, json};
use tablestack_protocol::jobs::Job;

const PHASES: [&str; 6] = ["tasks_ms", "retries_ms", "slots_ms", "inputs_ms", "work_ms", "commit_ms"];
const MOST_STRAGGLERS: usize = 100;
/// People are shown so many rows of each list.
const SHOWN: usize = 20;

pub fn queries(job: &Job) -> [String; 5] {
    let job = quote(&job.name);
    let worst = format!(
        "from stragglers where job = {job} order by has_peers desc, run_ms - usual_ms desc, task limit {MOST_STRAGGLERS}"
    );
    [
        format!("select * from critical_path where job = {job} order by position"),
        format!("select * {worst}"),
        format!(
            "select task, attempt, worker, outcome, error, started_at, finished_at from attempts\n\
             where job = {job} and task in (select task {worst}) order by task, attempt"
        ),
        format!(
            "select worker, count(*) as stragglers, sum(run_ms - usual_ms) as excess_ms from stragglers\n\
             where job = {job} and has_peers and step not like '%>export' group by worker order by excess_ms desc"
        ),
        format!(
            "select done, tasks_ms, slots_ms, inputs_ms, work_ms, commit_ms from job_times where job = {job}"
        ),
    ]
}

pub async fn run(job: &Job, global: &Global) -> anyhow::Result<()> {
    let [path, mut stragglers, attempts, workers, all] = inquiry::objects(global, &queries(job)).await?;
    let total = |phase: &str| path.iter().filter_map(|row| row[phase].as_f64()).fold(0.0, |sum, ms| sum + ms);
    let on_path = Object::from_iter(PHASES.map(|phase| (phase.into(), total(phase).into())));
    let all = all.into_iter().next().unwrap_or_default();
    if global.json {
        for straggler in &mut stragglers {
            let own = attempts.iter().filter(|attempt| attempt["task"] == straggler["task"]);
            let own = own.cloned().map(Value::Object).collect();
            straggler.insert("ended_attempts".into(), own);
        }
        return output::json(&json!({
            "job": job.name, "state": job.state, "critical_path": path, "stragglers": stragglers,
            "slow_workers": workers, "time": { "critical_path": on_path, "all_tasks": all },
        }));
    }
    output::line(format_args!("job {} is {}\n\nWhere the time went", job.name, job.state))?;
    let meanings = [
        "waiting for tasks",
        "earlier attempts",
        "waiting for slots",
        "fetching inputs",
        "working",
        "committing",
    ];
    let row = |(phase, meaning): (&str, &str)| [meaning.into(), shown(&on_path, phase), shown(&all, phase)];
    output::table(["", "critical path", "sum of done tasks"], PHASES.into_iter().zip(meanings).map(row))?;
    let [_, retries, slots, inputs, work, commit] = PHASES;
    let mut longest = path.clone();
    let took = |row: &Object| PHASES.iter().filter_map(|phase| row[*phase].as_f64()).sum::<f64>();
    longest.sort_by(|one, other| took(other).total_cmp(&took(one)));
    longest[..path.len().min(SHOWN)].sort_by_key(|row| row["position"].as_u64());
    section(
        "Critical path",
        ["position", "task", "state", "worker", retries, slots, inputs, work, commit],
        &longest,
    )?;
    let guesses = path.iter().filter(|row| row["certain"] == false).count();
    if guesses > 0 {
        output::line(format_args!(
            "{guesses} of its {} tasks may not be true prerequisites: `sim` tasks keep no edges, and others ended at the same instant",
            path.len()
        ))?;
    }
    section(
        "Stragglers",
        ["task", "state", "worker", "attempt", "run_ms", "usual_ms", "has_peers"],
        &stragglers,
    )?;
    section("Stragglers by worker", ["worker", "stragglers", "excess_ms"], &workers)?;
    let failed = Vec::from_iter(attempts.into_iter().filter(|attempt| attempt["outcome"] != "done"));
    section("Stragglers' other attempts", ["task", "attempt", "worker", "outcome", "error"], &failed)
}

fn section<const N: usize>(title: &str, columns: [&str; N], rows: &[Object]) -> anyhow::Result<()> {
    match rows.len() {
        0 => return output::line(format_args!("\n{title}: none")),
        1..=SHOWN => output::line(format_args!("\n{title}"))?,
        _ => output::line(format_args!("\n{title} ({SHOWN} are shown, and --json has more)"))?,
    }
    inquiry::table(columns, &rows[..rows.len().min(SHOWN)])
}
