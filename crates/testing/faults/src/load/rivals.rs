//! Tasks whose inputs are replaced, moved or deleted while they run, by a client or by each other.
//!
//! A task reads and writes at one instant. So if its output is still absent when a change to its input has
//! been acknowledged, it cannot have read the old file. And of two tasks that each take away the other's
//! input, just one succeeds. Every contest has a fresh directory, since files that have never changed are
//! read in another way, and every task has a group of its own, so that most read from another partition.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tablestack_client::Client;
use tablestack_client::files::WriteOptions;
use tablestack_protocol::path::Path;

use super::jobs::Job;
use super::queries;
use crate::record::{Answer, JobOutcome, Reason, Upset, Version, What};
use crate::trial::{Trial, sleep_ms};

const UPSETS: [Upset; 5] =
    [Upset::Replace, Upset::Move, Upset::Delete, Upset::MoveDirectory, Upset::DeleteDirectory];
const SHELVES: usize = 16;
const READERS: [&str; 2] = ["first", "second"];
const DUELS: usize = 8;
const LONGEST_SLEEP_MS: u64 = 1000;
/// More than a block, and no multiple of a sector.
const LARGE_FILE: usize = 1_100_001;

pub async fn run(trial: &Trial) -> Result<()> {
    let (client, mut random) = (trial.cluster.client().await?, trial.random("rivals", 0));
    for name in (0..).map(|number| format!("rivals-{number}")).take_while(|_| trial.goes_on()) {
        let round = Round { job: Job { trial, name, rate: 1000 }, client: &client };
        round.play(&mut random).await?;
    }
    Ok(())
}

struct Round<'a> {
    job: Job<'a>,
    client: &'a Client,
}

/// For each reader of a shelf: whether its output was there before the upset, and just after it.
type Glimpses = [Vec<bool>; 2];

impl Round<'_> {
    async fn play(&self, random: &mut SmallRng) -> Result<()> {
        let (trial, name) = (self.job.trial, &self.job.name);
        let shelves = (0..SHELVES).map(|shelf| (format!("shelf-{shelf}/file"), content(shelf, Version::Old)));
        let stakes = (0..DUELS).flat_map(|duel| ["a", "b"].map(|it| (format!("duel-{duel}/{it}"), vec![0])));
        try_join_all(shelves.chain(stakes).map(async |(file, bytes)| self.write(&file, &bytes).await))
            .await?;
        fs::write(trial.cluster.folder.join(format!("{name}.jsonl")), self.job_file(random))?;
        if !self.job.submit("submit").await? {
            return Ok(());
        }
        let began = trial.recorder.now();
        let upsets = (0..SHELVES).map(|shelf| self.upset(shelf, random.random_range(0..LONGEST_SLEEP_MS)));
        let glimpses = try_join_all(upsets).await?;
        // It ends `failed`, as some of its tasks must.
        trial.cluster.run_when_available(&format!("job wait {name}")).await?;
        let query = format!("select id, state, result from tasks where job = '{name}'");
        let rows = queries::rows(trial, &query).await?;
        let tasks = rows.iter().filter_map(|row| Some((row["id"].as_str()?, row))).collect();
        for what in self.outcomes(&tasks, &glimpses) {
            trial.recorder.add(began, what);
        }
        self.job.note(began, JobOutcome::Verified);
        Ok(())
    }

    fn job_file(&self, random: &mut SmallRng) -> String {
        let mut file = String::new();
        let mut add = |id: String, mut sim: Value| {
            sim["writes"] = json!([{"path": self.path(&output(&id)), "bytes": 1}]);
            file += &format!("{}\n", json!({"id": id, "group": id, "sim": sim}));
        };
        for (shelf, reader) in (0..SHELVES).flat_map(|shelf| READERS.map(|reader| (shelf, reader))) {
            let (input, sleep) = (format!("shelf-{shelf}/file"), random.random_range(0..LONGEST_SLEEP_MS));
            add(format!("{reader}-{shelf}"), json!({"sleep_ms": sleep, "reads": [self.path(&input)]}));
        }
        for duel in 0..DUELS {
            let [a, b, away] = ["a", "b", "away"].map(|name| self.path(&format!("duel-{duel}/{name}")));
            let sleep = random.random_range(0..LONGEST_SLEEP_MS);
            add(format!("deleter-{duel}"), json!({"sleep_ms": sleep, "reads": [a], "deletes": [b]}));
            let renames = json!([{"from": a, "to": away}]);
            add(format!("mover-{duel}"), json!({"sleep_ms": sleep, "reads": [b], "renames": renames}));
        }
        file
    }

    async fn upset(&self, shelf: usize, delay_ms: u64) -> Result<Glimpses> {
        sleep_ms(delay_ms).await;
        // Looking at an output can hold up its task, so only some are looked at early.
        let looks_early = delay_ms.is_multiple_of(4);
        let before = if looks_early { self.outputs(shelf).await? } else { vec![false; READERS.len()] };
        self.change(shelf).await?;
        Ok([before, self.outputs(shelf).await?])
    }

    async fn change(&self, shelf: usize) -> Result<()> {
        let (files, upset) = (self.client.files(), upset_of(shelf));
        let name = match upset {
            Upset::MoveDirectory | Upset::DeleteDirectory => format!("shelf-{shelf}"),
            Upset::Replace | Upset::Move | Upset::Delete => format!("shelf-{shelf}/file"),
        };
        let (path, away) = (self.path(&name).parse()?, self.path(&format!("away-{shelf}")).parse()?);
        // If it is not found, an earlier try, whose answer never came, has done it.
        match upset {
            Upset::Replace => return self.write(&name, &content(shelf, Version::New)).await,
            Upset::Move | Upset::MoveDirectory => {
                is_found(async || files.rename(&path, &away, false).await).await?
            }
            Upset::Delete | Upset::DeleteDirectory => {
                is_found(async || files.delete(&path, true).await).await?
            }
        };
        Ok(())
    }

    async fn outputs(&self, shelf: usize) -> Result<Vec<bool>> {
        let exists = async |reader: &str| {
            let path = self.path(&output(&format!("{reader}-{shelf}"))).parse()?;
            is_found(async || self.client.files().stat(&path).await.map(drop)).await
        };
        try_join_all(READERS.map(exists)).await
    }

    fn outcomes(&self, tasks: &BTreeMap<&str, &Value>, glimpses: &[Glimpses]) -> Vec<What> {
        let field =
            |id: &str, field: &str| tasks.get(id).and_then(|row| row[field].as_str()).unwrap_or("none");
        let mut outcomes = Vec::new();
        for (shelf, [before, after]) in glimpses.iter().enumerate() {
            for (place, id) in READERS.map(|reader| format!("{reader}-{shelf}")).iter().enumerate() {
                let has_read =
                    |&version: &Version| field(id, "result") == result(id, &content(shelf, version));
                outcomes.push(What::Reader {
                    task: format!("{id} of {}", self.job.name),
                    upset: upset_of(shelf),
                    done_before: before[place],
                    done_after: after[place],
                    state: field(id, "state").into(),
                    read: [Version::Old, Version::New].into_iter().find(has_read),
                });
            }
        }
        outcomes.extend((0..DUELS).map(|duel| What::Duel {
            name: format!("{duel} of {}", self.job.name),
            states: ["deleter", "mover"].map(|side| field(&format!("{side}-{duel}"), "state").into()),
        }));
        outcomes
    }

    /// A write whose answer never came may yet happen, and must not bring back a file then. So each try has
    /// a name of its own, and the one that succeeds is moved.
    async fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let (files, path) = (self.client.files(), self.path(name).parse()?);
        for number in 0.. {
            let draft: Path = format!("{}.{number}.{}", self.path(name), bytes.len()).parse()?;
            match files.write(&draft, bytes, WriteOptions::default()).await.map(drop).into() {
                Answer::Done(()) => {
                    is_found(async || files.rename(&draft, &path, true).await).await?;
                    break;
                }
                Answer::Unavailable | Answer::Unknown => sleep_ms(100).await,
                other => bail!("writing {draft} gave {other:?}"),
            }
        }
        Ok(())
    }

    fn path(&self, name: &str) -> String {
        format!("/rivals/{}/{name}", self.job.name)
    }
}

/// Repeats a call until it is answered.
async fn is_found(call: impl AsyncFn() -> tablestack_client::Result<()>) -> Result<bool> {
    loop {
        match call().await.into() {
            Answer::Done(()) => return Ok(true),
            Answer::Refused(Reason::NotFound) => return Ok(false),
            Answer::Unavailable | Answer::Unknown => sleep_ms(100).await,
            other => bail!("a call on a rival's file gave {other:?}"),
        }
    }
}

fn upset_of(shelf: usize) -> Upset {
    UPSETS[shelf % UPSETS.len()]
}

fn output(id: &str) -> String {
    format!("{id}/output")
}

fn content(shelf: usize, version: Version) -> Vec<u8> {
    let size = if shelf == 0 && version == Version::Old { LARGE_FILE } else { 100 + version as usize };
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&[shelf as u8, version as u8]).finalize_xof().fill(&mut bytes);
    bytes
}

/// That of a `sim` task which has read one file.
fn result(id: &str, file: &[u8]) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(id.as_bytes()).update(&[0]).update(blake3::hash(file).as_bytes());
    hasher.finalize().to_string()
}
