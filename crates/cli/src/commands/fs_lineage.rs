//! `tablestack fs lineage`

use super::inquiry::{self, quote};
use crate::{Global, output};
use anyhow::ensure;

#[derive(clap::Args)]
pub struct Args {
    /// A file's path, an outside object's URL, or a version from the view `lineage`
    path: String,
    /// List what came from the file instead
    #[arg(long)]
    downstream: bool,
    /// Go no more than so many tasks away
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    depth: Option<u32>,
    /// Print the query, and do not run it
    #[arg(long)]
    sql: bool,
}

pub async fn run(Args { path, downstream, depth, sql }: Args, global: &Global) -> anyhow::Result<()> {
    let (view, order) = if downstream { ("descendants", "asc") } else { ("ancestors", "desc") };
    let (origin, limit) =
        (quote(&path), depth.map(|depth| format!(" and depth <= {depth}")).unwrap_or_default());
    let queries = [
        format!(
            "select depth, job, task, access, path, version, command, worker, finished_at, gap\n\
             from {view} where origin = {origin}{limit}\norder by depth, job, task, record, access {order}, path"
        ),
        format!(
            "select 1 from files where path = {origin} union all select 1 from lineage where version = {origin} limit 1"
        ),
    ];
    if sql {
        return inquiry::print(&queries[..1]);
    }
    let [rows, known] = inquiry::objects(global, &queries).await?;
    if rows.is_empty() {
        let verb = if downstream { "read" } else { "written" };
        ensure!(!known.is_empty(), "{path}: no such file, and no task is recorded to have {verb} it");
        output::remark(format!(
            "no program or function is recorded to have {verb} this version of {path}; for earlier ones, ask \
             `select distinct version from lineage where path = {origin}`"
        ));
    }
    let with_gap = |gap: &'static str| rows.iter().filter(move |row| inquiry::shown(row, "gap") == gap);
    if with_gap("hidden").next().is_some() {
        output::remark("this is not all: some tasks or files on the way are closed to you, so ask an admin");
    }
    if let Some(row) = with_gap("changed").next() {
        output::remark(format!(
            "this may not be all: {} was changed outside the cluster after a task had written it; to go on from \
             each row that says `changed`, give {} to this command",
            inquiry::shown(row, "path"),
            if downstream { "its version" } else { "its path" }
        ));
    }
    match global.json {
        true => output::json(&rows),
        false if rows.is_empty() => Ok(()),
        false => inquiry::table(
            ["depth", "job", "task", "access", "path", "version", "gap", "worker", "command"],
            &rows,
        ),
    }
}
