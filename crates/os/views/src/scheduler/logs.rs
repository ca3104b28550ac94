//! What programs have printed.

use super::ids::Known;
use super::tasks;
use tablestack_protocol::Name;
use tablestack_protocol::programs::{Log, Printed};
use tablestack_sql::view::{Piece, Source, Wanted, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each `exec` task whose program has ended, from its last such attempt.
    /// `tablestack task log` has more of what it printed.
    LOGS = "logs", scanned(plan, rows, is_long) |row: Row| {
        /// Its job's name.
        job: Text = row.job,
        /// The task's id.
        id: Text = row.id,
        /// Counts from 1.
        attempt: Integer = row.log.attempt,
        /// 128 and the signal's number, if a signal ended it.
        exit_code: Integer = row.log.exit_code,
        /// The last 1,024 bytes of its standard output.
        stdout: Text = text(&row.log.stdout),
        /// The last 1,024 bytes of its standard error.
        stderr: Text = text(&row.log.stderr),
        /// All that it wrote to standard output.
        stdout_bytes: Integer = row.log.stdout.size,
        /// All that it wrote to standard error.
        stderr_bytes: Integer = row.log.stderr.size,
    }
}

struct Row<'a> {
    job: &'a Name,
    id: &'a Name,
    log: &'a Log,
}

/// PostgreSQL's text has no NUL.
fn text(printed: &Printed) -> String {
    String::from_utf8_lossy(&printed.end).into_owned()
}

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Known>>> {
    let known = Known::wanted_jobs(wanted).await?;
    let (partitions, size) = tasks::with_rows(wanted, &known).await?;
    Ok(pieces(partitions, known, size))
}

fn is_long(source: &Source<Known>) -> bool {
    source.keys.text("id").is_none()
}

fn rows(Source { snapshot, keys, given, portion, .. }: &Source<Known>) -> impl Iterator<Item = Row<'_>> {
    let id = keys.text("id");
    given.parts(snapshot, *portion).flat_map(move |(_, job, part, portion)| {
        let found = id.and_then(|id| part.find(id)).and_then(|(task, _)| Some((task, part.logs.get(&task)?)));
        let all = id.is_none().then(|| part.logs.window(portion).iter().map(|(task, log)| (*task, log)));
        let logs = found.into_iter().chain(all.into_iter().flatten());
        logs.filter_map(move |(task, log)| Some(Row { job, id: &part.tasks.get(task)?.id, log }))
    })
}
