//! What became of each attempt, and what it used.

use super::ids::Known;
use super::tasks::step_of;
use tablestack_protocol::Name;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_scheduler::{AttemptRow, Part};
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each attempt of a program or a function that has ended, and for each other attempt that did not succeed.
    /// A task keeps its latest 100. A filter on `job` and `task` reads only that task's rows.
    ATTEMPTS = "attempts", scanned(plan, rows, is_long) |row: Row| {
        /// Its job's name.
        job: Text = row.job,
        /// The task's id.
        task: Text = row.task,
        /// Counts from 1.
        attempt: Integer = row.number,
        /// The worker that had its lease. It is null if the attempt failed before that, for lack of an input.
        worker: Text = &row.part.workers.get(&row.attempt.worker)?.name,
        /// `done`, `failed`, `lost` with its worker, `interrupted` at no cost to the task, or `cancelled`.
        outcome: Text = row.attempt.outcome.as_str(),
        /// Why it did not succeed, cut off at 1,024 bytes.
        error: Text = row.attempt.error.as_ref()?,
        /// The processor time of all its processes. It is null if its worker did not measure that, or could not report it.
        cpu_ms: Real = row.attempt.usage?.cpu_micros as f64 / 1e3,
        /// The most memory that its processes were seen to have at once. It is null likewise, or if a small program ended before it was first looked at.
        peak_memory_bytes: Integer = Some(row.attempt.usage?.peak_memory_bytes).filter(|&bytes| bytes > 0)?,
        /// The memory that it was allowed, if its task asked for any.
        memory_mb: Integer = Some(row.attempt.memory_mb).filter(|&memory| memory > 0)?,
        /// When its work began.
        started_at: Timestamp = row.attempt.started_at,
        /// When its end was recorded.
        finished_at: Timestamp = row.attempt.finished_at,
        /// As in `tasks`.
        step: Text = step_of(row.task),
    }
}

struct Row<'a> {
    job: &'a Name,
    part: &'a Part,
    task: &'a Name,
    number: u32,
    attempt: &'a AttemptRow,
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Known>>> {
    let size = if wanted.keys.text("task").is_some() { Size::Few } else { Size::Many };
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, Known::wanted_jobs(wanted).await?, size))
}

fn is_long(source: &Source<Known>) -> bool {
    source.keys.text("task").is_none()
}

fn rows(Source { snapshot, keys, given, portion, .. }: &Source<Known>) -> impl Iterator<Item = Row<'_>> {
    let id = keys.text("task");
    given.parts(snapshot, *portion).flat_map(move |(_, job, part, portion)| {
        let of_task = |task| part.attempts.iter_from(&(task, 0)).take_while(move |((of, _), _)| *of == task);
        let found = id.and_then(|id| part.find(id)).map(|(task, _)| of_task(task));
        let all = id.is_none().then(|| part.attempts.window(portion).iter());
        found.into_iter().flatten().chain(all.into_iter().flatten()).filter_map(
            move |((task, number), attempt)| {
                Some(Row { job, part, task: &part.tasks.get(*task)?.id, number: *number, attempt })
            },
        )
    })
}
