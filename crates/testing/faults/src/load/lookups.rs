//! Queries that find rows in two ways within one snapshot, and count those on which the ways disagree.
//!
//! A filter on `worker` or on `state` is a lookup. The same filter on a function of the column reads every row.

use anyhow::Result;

use super::queries::{ask, rows};
use crate::trial::Trial;

/// The table, what tells its rows apart, and a further filter in both forms.
const LOOKUPS: [(&str, &str, &str, &str); 4] = [
    ("tasks", "job, id, state", "", ""),
    ("tasks", "job, id", "and state = 'running'", "and reverse(state) = reverse('running')"),
    ("leases", "job, task", "", ""),
    ("workers", "state, busy", "", ""),
];
const SIZE_IS_EXACT: &str =
    "select count(*) from jobs where sealed and expected_tasks is distinct from tasks";
/// No store may make room for as many rows as a query allows.
const HUGE_LIMIT: &str = "select abs(count(*) - 1) from
    (select distinct ready from partition_load where partition_id = 1 order by ready limit 9999999999999999)";

pub async fn run(trial: &Trial) -> Result<()> {
    ask(trial, "a huge limit costs nothing", HUGE_LIMIT).await?;
    while trial.goes_on() {
        // Those that are lost have had tasks taken from them.
        for row in rows(trial, "select worker from workers order by random() limit 1").await? {
            let worker = row["worker"].as_str().unwrap_or_default();
            for (table, key, looked_up, scanned) in LOOKUPS {
                let query = format!(
                    "select count(*) from (select 1 from (
                       select {key}, 1 as way from {table} where worker = '{worker}' {looked_up} union all
                       select {key}, -1 from {table} where reverse(worker) = reverse('{worker}') {scanned})
                     group by {key} having sum(way) <> 0)"
                );
                ask(trial, &format!("a lookup in {table} by worker finds what a scan does"), &query).await?;
            }
        }
        ask(trial, "a sealed job expects the tasks that it has", SIZE_IS_EXACT).await?;
    }
    Ok(())
}
