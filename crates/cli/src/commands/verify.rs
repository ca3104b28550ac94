//! `tablestack verify`

use crate::input::{Input, Source};
use crate::{Global, block_on, job_file, output, report};
use anyhow::ensure;
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;
use std::fmt;
use std::num::NonZeroU64;
use tablestack_client::Client;
use tablestack_client::verify::{Leniency, verify};
use tablestack_jobfile::expected::Expected;
use tablestack_protocol::Name;
use tempfile::TempDir;

/// Check a job's results, times and files against its job file
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The name that it was run under
    #[arg(long, default_value = tablestack_client::jobs::LAST)]
    name: String,
    #[command(flatten)]
    allowances: Allowances,
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Allowances {
    /// Let tasks have had several attempts, as they may after a fault or a race
    #[arg(long)]
    allow_reruns: bool,
    /// Read back only one file in N
    #[arg(long, value_name = "N")]
    sample_files: Option<NonZeroU64>,
    /// Run the job's programs on this machine, with your rights, to learn what they must write
    #[arg(long)]
    pub run_programs: bool,
}

#[derive(Serialize)]
pub struct Verification {
    job: Name,
    pub verified: bool,
    tasks: u64,
    /// As computed without the cluster.
    digest: String,
    pub files_read: u64,
    bytes_read: u64,
    violations: u64,
    first_violations: Vec<String>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let input = args.source.open()?;
    block_on(async {
        let verification =
            Verification::of(&global.client().await?, &args.name, input, args.allowances).await?;
        if global.json { output::json(&verification) } else { output::line(&verification) }?;
        verification.outcome()
    })
}

impl Verification {
    /// Waits for the job, if it is still running.
    pub async fn of(
        client: &Client,
        name: &str,
        input: Input,
        Allowances { allow_reruns, sample_files, run_programs }: Allowances,
    ) -> anyhow::Result<Verification> {
        let job = client.jobs().get(name).await?;
        let scratch = run_programs.then(|| TempDir::with_prefix("tablestack-verify-")).transpose()?;
        let compute = move || Expected::running_programs(input, scratch.as_ref().map(|it| it.path().into()));
        let expected = tokio::task::spawn_blocking(compute).await?.map_err(job_file::blame)?;
        let bar = report::JobBar::new(&job.name);
        let job = client.jobs().wait(&job, move |job| bar.show(job)).await?;
        let verdict = verify(client, &job, &expected, Leniency { allow_reruns, sample_files }).await?;
        Ok(Verification {
            job: job.name,
            verified: verdict.findings.count == 0,
            tasks: expected.task_count(),
            digest: expected.digest.to_string(),
            files_read: verdict.files_read,
            bytes_read: verdict.bytes_read,
            violations: verdict.findings.count,
            first_violations: verdict.findings.violations.iter().map(ToString::to_string).collect(),
        })
    }

    pub fn outcome(&self) -> anyhow::Result<()> {
        let first = self.first_violations.first().map_or("", String::as_str);
        ensure!(self.verified, "job {} is not verified: {first}", self.job);
        Ok(())
    }
}

impl fmt::Display for Verification {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (tasks, files, bytes) =
            (HumanCount(self.tasks), HumanCount(self.files_read), HumanBytes(self.bytes_read));
        if self.verified {
            return write!(
                f,
                "verified  the results and times of {tasks} tasks, and {files} files of {bytes}"
            );
        }
        self.first_violations.iter().try_for_each(|violation| writeln!(f, "wrong     {violation}"))?;
        write!(f, "found     {} violations in {tasks} tasks and {files} files", HumanCount(self.violations))
    }
}
