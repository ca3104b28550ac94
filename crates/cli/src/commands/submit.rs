//! `tablestack submit`

use crate::input::{Input, Source};
use crate::report::JobReport;
use crate::{Global, block_on, escape, job_file, output};
use std::io::Write;
use std::num::NonZeroU32;
use tablestack_client::Client;
use tablestack_client::submit::Pace;
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::limits::MAX_ID_BYTES;

/// Submit a job, and return when it is saved
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub source: Source,
    /// The job's name. The same file under the same name resumes [default: a new one, after the file]
    #[arg(long, value_parser = job_name)]
    pub(super) name: Option<String>,
    /// Submit no faster than this
    #[arg(long, value_name = "TASKS_PER_S")]
    pub(super) rate: Option<NonZeroU32>,
    #[command(flatten)]
    pub(super) reuse: Reuse,
}

#[derive(Clone, clap::Args)]
pub struct Reuse {
    /// Skip each program whose outputs were made from the same definition and inputs, and replace stale outputs
    #[arg(long)]
    reuse: bool,
    /// With --reuse: other jobs' outputs at or below this path or URL are inputs, and no leftovers of an earlier run
    #[arg(long, value_name = "PATH", requires = "reuse", value_parser = tablestack_protocol::outside::parse_path_or_url)]
    given: Vec<tablestack_protocol::Path>,
}

impl Reuse {
    /// The given paths, if the job reuses.
    pub fn given(&self) -> Option<&[tablestack_protocol::Path]> {
        self.reuse.then_some(&self.given)
    }
}

impl Args {
    pub fn pace(&self) -> Pace {
        Pace { rate: self.rate, ..Pace::default() }
    }

    /// A name that is made up is announced at once, since resuming needs it.
    pub fn name(&self, client: &Client) -> String {
        self.name.clone().unwrap_or_else(|| {
            let stem = self
                .source
                .job
                .as_ref()
                .and_then(|job| job.file_stem()?.to_str())
                .filter(|&stem| stem != "-");
            let name = format!("{:.40}-{:08x}", stem.unwrap_or("job"), client.random() as u32);
            eprintln!("submitting job {name}");
            name
        })
    }
}

pub(super) fn job_name(text: &str) -> Result<String, String> {
    match (1..=MAX_ID_BYTES).contains(&text.len()) {
        true => Ok(text.into()),
        false => Err(format!("a job's name must have 1 to {MAX_ID_BYTES} bytes")),
    }
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let input = args.source.open()?;
    submit(&args, input, global)
}

pub(super) fn submit(args: &Args, input: Input, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = &global.client().await?;
        let submission = job_file::open(client, &args.name(client), args.pace(), args.reuse.given()).await?;
        let opened = submission.job().clone();
        let job = job_file::send(submission, input).await?;
        let report = JobReport::new(&job, client.stamp().time).since(&opened);
        // A job whose tasks have failed already was still saved.
        let saved = !matches!(job.state, JobState::Invalid | JobState::Cancelled);
        if global.json {
            output::json(&report)?;
        } else if saved {
            writeln!(output::Stdout, "{}", job.name)?;
        }
        report.remark_if_nothing_ran();
        if saved && !global.json && opened.state == JobState::Running {
            let tasks = output::counted(report.tasks, "task");
            eprintln!(
                "saved {tasks}; `tablestack job wait {}` follows the job",
                escape::arguments(&[&job.name])
            );
        }
        if saved { Ok(()) } else { report.outcome() }
    })
}
