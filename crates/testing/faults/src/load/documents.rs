//! Two mounts and fsspec, which fight over one file after another.
//!
//! Each makes one call at a time, since the processes of one mount may see each other's unsaved changes.
//! When the faults are over, each of them reads every file once more.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};

use crate::cluster::node::Node;
use crate::record::{Change, Door, How, What};
use crate::trial::{Trial, sleep_ms};

const CLIENT: &str = include_str!("../../clients/documents.py");
const CALLS_ON_A_FILE: u64 = 60;

pub async fn run(trial: &Trial) -> Result<()> {
    trial.cluster.expect("fs mkdir /documents").await?;
    let _mounts = [Mount::start(trial, "patient", 30).await?, Mount::start(trial, "impatient", 1).await?];
    let calls = Cell::new(0);
    let doors = [Door::PatientMount, Door::ImpatientMount, Door::Fsspec];
    for mut client in try_join_all(doors.map(|door| contend(trial, door, &calls))).await? {
        for file in 0..calls.get().div_ceil(CALLS_ON_A_FILE) {
            client.call(file, None).await?;
        }
    }
    Ok(())
}

async fn contend<'a>(trial: &'a Trial, door: Door, calls: &Cell<u64>) -> Result<Client<'a>> {
    let (mut client, mut random) = (Client::start(trial, door)?, trial.random("documents", door as u64));
    let ways: &[How] = match door {
        Door::Fsspec => &[How::Replace],
        _ => &[How::Replace, How::RenameOver, How::Append, How::Append, How::Edit],
    };
    while trial.goes_on() {
        let paragraph = calls.replace(calls.get() + 1);
        let how = ways.choose(&mut random).filter(|_| random.random());
        client.call(paragraph / CALLS_ON_A_FILE, how.map(|&how| Change { how, paragraph })).await?;
        sleep_ms(if random.random_ratio(1, 8) { 200 } else { 0 }).await;
    }
    Ok(client)
}

struct Client<'a> {
    trial: &'a Trial,
    door: Door,
    calls: ChildStdin,
    answers: Lines<BufReader<ChildStdout>>,
    _process: Child,
}

impl Client<'_> {
    fn start(trial: &Trial, door: Door) -> Result<Client<'_>> {
        let arguments = match door {
            Door::PatientMount => "mount patient",
            Door::ImpatientMount => "mount impatient",
            Door::Fsspec => "fsspec",
        };
        let mut command = super::python(trial, CLIENT, arguments)?;
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let calls = process.stdin.take().context("no pipe")?;
        let answers = BufReader::new(process.stdout.take().context("no pipe")?).lines();
        Ok(Client { trial, door, calls, answers, _process: process })
    }

    async fn call(&mut self, file: u64, change: Option<Change>) -> Result<()> {
        let (began, door) = (self.trial.recorder.now(), self.door);
        let call = json!({"path": format!("/documents/{file}"), "change": change});
        self.calls.write_all(format!("{call}\n").as_bytes()).await?;
        let line = self.answers.next_line().await?.with_context(|| format!("{door:?}'s client has ended"))?;
        self.trial
            .recorder
            .add(began, What::Document { file, door, change, answer: serde_json::from_str(&line)? });
        Ok(())
    }
}

struct Mount {
    folder: PathBuf,
    _process: Node,
}

impl Mount {
    async fn start(trial: &Trial, name: &str, timeout: u64) -> Result<Mount> {
        let folder = trial.cluster.folder.join(name);
        std::fs::create_dir(&folder)?;
        let arguments = format!("mount {name} --cluster access.toml --scratch . --timeout {timeout}");
        let mount = Mount { folder, _process: trial.cluster.start_client(name, &arguments)? };
        while !tokio::fs::try_exists(mount.folder.join("documents")).await.unwrap_or(false) {
            ensure!(trial.goes_on(), "the {name} mount never came up");
            sleep_ms(50).await;
        }
        Ok(mount)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = std::process::Command::new("fusermount3").arg("-uz").arg(&self.folder).status();
    }
}
