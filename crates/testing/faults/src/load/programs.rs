//! Jobs of real programs, one after another, and a look at the traces that they leave.
//!
//! Each attempt draws a mark and puts it into its log and outputs, so the traces tell whose effects took
//! place. It also leaves a daemon that holds a lock outside the cluster, which the next attempt, or the task
//! that comes after it, gets only if the whole tree has been killed. With `--meddle` it leaves litter in its
//! folder, and fails if it finds any there.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tablestack_client::Client;

use super::jobs::Job;
use crate::record::{Answer, JobOutcome, Reason, TaskLook, What};
use crate::trial::Trial;

const TASKS: u64 = 24;
const LINES_A_SECOND: u64 = 20;
const TAKE_LOCK: &str = r#"exec 9>> "$OUTSIDE.lock"; flock -w 10 9 || touch "$OUTSIDE.survived""#;
const MAKE: &str = r#"
    setsid sleep 60 &
    echo >> "$OUTSIDE.runs"
    if [ "$LITTER" = true ]; then
        [ -z "$(ls -A)" ] || exit 9
        mkdir -p litter/.deep && touch .litter litter/.deep/file
    fi
    mark=$(cat /proc/sys/kernel/random/uuid)
    echo "$mark" | tee a
    sleep "$NAP"
    yes "$mark" | head -n "$LINES" > b
    [ "$TABLESTACK_ATTEMPT" -gt "$FAILURES" ]"#;
const WHOLE_OR_ABSENT: &str = "select count(*) from tasks t
    left join (select job, writer, count(*) as outputs from files where path like '/programs/%' group by job, writer) f
    on f.job = t.job and f.writer = t.id
    where t.job like 'programs-%' and t.id like 'make/%'
    and coalesce(f.outputs, 0) <> case when t.state = 'done' then 2 else 0 end";

pub async fn run(trial: &Trial) -> Result<()> {
    let watch = async {
        while trial.goes_on() {
            super::queries::ask(trial, "outputs appear together with the result", WHOLE_OR_ABSENT).await?;
        }
        Ok(())
    };
    tokio::try_join!(run_jobs(trial), watch)?;
    Ok(())
}

async fn run_jobs(trial: &Trial) -> Result<()> {
    let (client, mut ended) = (trial.cluster.client().await?, Vec::new());
    for name in (0..).map(|number| format!("programs-{number}")).take_while(|_| trial.goes_on()) {
        let outside = trial.cluster.folder.join("outside").join(&name);
        let programs = Programs { job: Job { trial, name, rate: LINES_A_SECOND }, client: &client, outside };
        programs.write_job()?;
        if programs.job.submit("submit").await? {
            // It ends `failed`, as some of its tasks are meant to.
            trial.cluster.run_when_available(&format!("job wait {}", programs.job.name)).await?;
            programs.look().await?;
            ended.push(programs);
        }
    }
    for programs in ended {
        programs.look().await?;
    }
    Ok(())
}

fn is_doomed(number: u64) -> bool {
    number % 8 == 7
}

fn retries(number: u64) -> u64 {
    u64::from(number % 8 == 3)
}

fn lines(number: u64) -> usize {
    [35_000, 2000].get(number as usize).copied().unwrap_or(2)
}

struct Programs<'a> {
    job: Job<'a>,
    client: &'a Client,
    outside: PathBuf,
}

impl Programs<'_> {
    fn write_job(&self) -> Result<()> {
        fs::create_dir_all(&self.outside)?;
        let mut file = String::new();
        for number in 0..TASKS {
            let env = json!({
                "OUTSIDE": self.outside.join(number.to_string()),
                "NAP": format!("{}", (number * 7 % 20) as f64 / 10.0),
                "LITTER": self.job.trial.settings.meddle.to_string(),
                "LINES": lines(number).to_string(),
                "FAILURES": if is_doomed(number) { 1000 } else { retries(number) }.to_string(),
            });
            let (id, path) = (format!("make/{number}"), |name| self.path(number, name));
            let make = json!({"id": id, "retries": retries(number), "exec": {
                "argv": ["sh", "-c", format!("{TAKE_LOCK}{MAKE}")], "env": env, "leftovers": "kill",
                "outputs": {"a": path("a"), "b": path("b")}}});
            let copy = json!({"id": format!("copy/{number}"), "after": [id], "exec": {
                "argv": ["sh", "-c", format!("{TAKE_LOCK}; sort -u a b > copy")], "env": env,
                "inputs": {"a": path("a"), "b": path("b")}, "outputs": {"copy": path("copy")}}});
            file += &format!("{make}\n{copy}\n");
        }
        Ok(fs::write(self.job.trial.cluster.folder.join(format!("{}.jsonl", self.job.name)), file)?)
    }

    async fn look(&self) -> Result<()> {
        let (trial, job) = (self.job.trial, &self.job.name);
        let began = trial.recorder.now();
        let rows = self.rows().await?;
        for number in 0..TASKS {
            let id = format!("make/{number}");
            let row = rows.iter().find(|row| row["id"] == id).unwrap_or(&Value::Null);
            let outside = |ending: &str| self.outside.join(format!("{number}.{ending}"));
            let runs = outside("runs").metadata().map_or(0, |runs| runs.len());
            let look = TaskLook {
                job: job.clone(),
                doomed: is_doomed(number),
                state: row["state"].as_str().unwrap_or("missing").into(),
                reruns: runs.saturating_sub(1 + retries(number)),
                traces: self.traces(number, &id, row).await?,
                id,
            };
            if outside("survived").exists() {
                trial.recorder.add(began, What::Survivor { job: job.clone(), id: look.id.clone() });
            }
            trial.recorder.add(began, What::Task { look, reruns_allowed: trial.reruns_allowed });
        }
        self.job.note(began, JobOutcome::Verified);
        Ok(())
    }

    async fn traces(&self, number: u64, id: &str, row: &Value) -> Result<BTreeMap<String, Vec<String>>> {
        let (mut traces, mut result) = (BTreeMap::new(), blake3::Hasher::new());
        result.update(id.as_bytes()).update(&[0]);
        for (name, length) in [("a", 1), ("b", lines(number)), ("copy", 1)] {
            let content = self.read(&self.path(number, name)).await?;
            if let Some(content) = content.as_ref().filter(|_| name != "copy") {
                result.update(blake3::hash(content.as_bytes()).as_bytes());
            }
            traces.insert(name.to_string(), content.map_or(Vec::new(), |text| marks(&text, length)));
        }
        if let Some(recorded) = row["result"].as_str() {
            let is_of_outputs = recorded == result.finalize().to_hex().as_str();
            traces.insert(
                "result".into(),
                if is_of_outputs { traces["a"].clone() } else { vec![recorded.into()] },
            );
            traces.insert("log".into(), marks(row["stdout"].as_str().unwrap_or_default(), 1));
        } else {
            traces.insert("result".into(), Vec::new());
        }
        Ok(traces)
    }

    async fn rows(&self) -> Result<Vec<Value>> {
        let query = format!(
            "select t.id, t.state, t.result, l.stdout from tasks t
             left join logs l on l.job = t.job and l.id = t.id where t.job = '{}'",
            self.job.name
        );
        super::queries::rows(self.job.trial, &query).await
    }

    async fn read(&self, path: &str) -> Result<Option<String>> {
        let (files, path) = (self.client.files(), path.parse()?);
        let read = async || {
            let file = files.open(&path).await?;
            file.read(0..file.size()).await
        };
        loop {
            match read().await.into() {
                Answer::Done(bytes) => {
                    return Ok(Some(String::from_utf8(bytes.to_vec()).context("not text")?));
                }
                Answer::Refused(Reason::NotFound) => return Ok(None),
                Answer::Unavailable => {}
                other => bail!("reading {path} gave {other:?}"),
            }
        }
    }

    fn path(&self, number: u64, name: &str) -> String {
        format!("/programs/{}/{number}/{name}", self.job.name)
    }
}

/// The different lines of a text, and one more if it has not the length that it should.
fn marks(text: &str, length: usize) -> Vec<String> {
    let (count, different) = (text.lines().count(), text.lines().collect::<BTreeSet<_>>());
    different
        .into_iter()
        .map(String::from)
        .chain((count != length).then(|| format!("{count} lines")))
        .collect()
}
