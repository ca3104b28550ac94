//! An operator's queries, each of which counts what no snapshot may hold.
//!
//! A snapshot that is torn between partitions can also miss something, or be old. To see that, one
//! directory with one file wanders from parent to parent, and each query must find it once, and no further
//! back than its last acknowledged move.

use std::cell::Cell;

use anyhow::{Result, ensure};
use serde_json::Value;
use tablestack_client::Client;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::path::Path;

use crate::cluster::{UNAVAILABLE, describe};
use crate::record::{Answer, Reason, What};
use crate::trial::{Trial, sleep_ms};

const INVARIANTS: [(&str, &str); 6] = [
    (
        "capacity matches leases",
        "select count(*) from workers w
         left join (select worker, sum(slots) as leased from leases group by worker) l on l.worker = w.worker
         where w.busy <> coalesce(l.leased, 0) or w.busy > w.slots",
    ),
    ("a task has one lease", "select count(*) from (select 1 from leases group by job, task having count(*) > 1)"),
    (
        "a message appears once",
        "select count(*) from
         (select 1 from messages where receiver is not null group by job, sender, receiver, seq having count(*) > 1)",
    ),
    (
        "what steps have sent is consumed, or still there",
        "select abs(
           (select coalesce(sum(sent), 0) from mailboxes) -
           (select coalesce(sum(consumed), 0) from mailboxes where mailbox = 'forwarded') -
           (select count(*) from messages where job is null and receiver = 'forwarded'))",
    ),
    (
        "a file's writer is done",
        "select count(*) from files f join tasks t on t.job = f.job and t.id = f.writer where t.state <> 'done'",
    ),
    ("a directory has one name", "select count(*) - count(distinct inode) from directories"),
];

pub async fn run(trial: &Trial) -> Result<()> {
    let (client, moves) = (trial.cluster.client().await?, Cell::new(0));
    let file = format!("{}/wanderer/file", parent(0)).parse()?;
    client.files().write(&file, &b"here"[..], WriteOptions::default()).await?;
    let operator = async {
        for (invariant, query) in INVARIANTS.iter().cycle().take_while(|_| trial.goes_on()) {
            ask(trial, invariant, query).await?;
            let find_wanderer = format!(
                "select abs(count(*) - 1) + count(case when path < '{}' then 1 end)
                 from files where path like '/wandering/%'",
                parent(moves.get())
            );
            ask(trial, "a moved file is in one place, and no old one", &find_wanderer).await?;
        }
        Ok(())
    };
    tokio::try_join!(operator, wander(trial, &client, &moves))?;
    Ok(())
}

pub async fn ask(trial: &Trial, invariant: &str, query: &str) -> Result<()> {
    let began = trial.recorder.now();
    let setting = if trial.settings.tear_snapshots { "set tablestack.snapshot = 'torn'; " } else { "" };
    let output = trial
        .cluster
        .command("sql --format csv --timeout 5")
        .arg(format!("{setting}{query}"))
        .output()
        .await?;
    let count = String::from_utf8_lossy(&output.stdout).lines().last().and_then(|line| line.parse().ok());
    let answer = match (output.status.code(), count) {
        (Some(0), Some(count)) => Answer::Done(count),
        (UNAVAILABLE, None) => Answer::Unavailable,
        _ => Answer::Broken(describe(&output)),
    };
    trial.recorder.add(began, What::Query { invariant: invariant.into(), answer });
    sleep_ms(400).await;
    Ok(())
}

/// Repeats a query while the cluster is unavailable.
pub async fn rows(trial: &Trial, query: &str) -> Result<Vec<Value>> {
    loop {
        let output = trial.cluster.command("sql --format json").arg(query).output().await?;
        if output.status.code() != UNAVAILABLE {
            ensure!(output.status.success(), "a query failed: {}", describe(&output));
            return Ok(serde_json::from_slice(&output.stdout)?);
        }
    }
}

async fn wander(trial: &Trial, client: &Client, moves: &Cell<u64>) -> Result<()> {
    let place = |number| format!("{}/wanderer", parent(number)).parse::<Path>();
    while trial.goes_on() {
        let (from, to) = (place(moves.get())?, place(moves.get() + 1)?);
        // It is not found if an earlier try, whose answer never came, has moved it.
        if let Answer::Done(()) | Answer::Refused(Reason::NotFound) =
            client.files().rename(&from, &to, false).await.into()
        {
            moves.update(|moves| moves + 1);
        }
        sleep_ms(10).await;
    }
    Ok(())
}

fn parent(number: u64) -> String {
    format!("/wandering/{number:08}")
}
