//! The `faults` command: runs trials side by side, judges each, and keeps the folders of those that fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use clap::Parser;
use parking_lot::Mutex;
use tablestack_faults::checks;
use tablestack_faults::cluster::node::Programs;
use tablestack_faults::figures::Figures;
use tablestack_faults::record::{self, Event, What};
use tablestack_faults::trial::{Settings, Trial};
use tokio::runtime::Runtime;

const COMPLAINTS_SHOWN: usize = 8;

/// Harms local clusters under load, and checks what their clients saw against each promise
#[derive(Parser)]
struct Arguments {
    /// How many trials to run, each on a fresh cluster
    #[arg(long, default_value_t = 25)]
    trials: u64,
    /// How many of them at a time
    #[arg(long, default_value_t = 7)]
    side_by_side: u64,
    /// The first trial's seed; the others count on from it
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    settings: Settings,
    /// The `tablestack` to test [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Where clusters run, and those of failed trials stay
    #[arg(long, default_value = "target/faults")]
    folder: PathBuf,
    /// Run nothing, and judge this kept record again
    #[arg(long, value_name = "RECORD")]
    judge: Option<PathBuf>,
}

struct Run {
    arguments: &'static Arguments,
    folder: PathBuf,
    programs: Programs,
    runtime: Runtime,
    started: AtomicU64,
    failed: AtomicU64,
    figures: Mutex<Figures>,
}

fn main() -> Result<ExitCode> {
    let arguments: &'static Arguments = Box::leak(Box::new(Arguments::parse()));
    let passed = match &arguments.judge {
        Some(record) => judge_again(record)?,
        None => Run::prepare(arguments)?.all_trials()?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn judge_again(path: &Path) -> Result<bool> {
    let (record, mut figures) = (record::load(path)?, Figures::default());
    figures.add(&record);
    println!("{figures}");
    let violations = checks::check(&record);
    violations.iter().for_each(|violation| println!("{violation}"));
    Ok(violations.is_empty())
}

impl Run {
    fn prepare(arguments: &'static Arguments) -> Result<Run> {
        let folder = std::path::absolute(arguments.folder.join(std::process::id().to_string()))?;
        fs::create_dir_all(&folder)?;
        let beside = std::env::current_exe()?.with_file_name("tablestack");
        Ok(Run {
            arguments,
            programs: Programs::prepare(arguments.binary.as_ref().unwrap_or(&beside), &folder)?,
            folder,
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?,
            started: AtomicU64::new(0),
            failed: AtomicU64::new(0),
            figures: Mutex::default(),
        })
    }

    fn all_trials(&self) -> Result<bool> {
        std::thread::scope(|scope| {
            for _ in 0..self.arguments.side_by_side {
                scope.spawn(|| self.take_trials());
            }
        });
        let (figures, failed) = (self.figures.lock(), self.failed.load(Ordering::Relaxed));
        println!("\n{figures}\n{} faults", figures.faults);
        println!("trials: {} passed, {failed} failed", self.arguments.trials - failed);
        if failed == 0 {
            fs::remove_dir_all(&self.folder)?;
        }
        Ok(failed == 0)
    }

    fn take_trials(&self) {
        let numbers = std::iter::repeat_with(|| self.started.fetch_add(1, Ordering::Relaxed));
        for number in numbers.take_while(|&number| number < self.arguments.trials) {
            let seed = self.arguments.seed + number;
            let folder = self.folder.join(format!("seed-{seed}"));
            let complaints = self.trial(seed, &folder).unwrap_or_else(|error| vec![format!("{error:#}")]);
            if complaints.is_empty() {
                println!("seed {seed}: passed");
                continue;
            }
            self.failed.fetch_add(1, Ordering::Relaxed);
            let (count, shown) =
                (complaints.len(), complaints[..complaints.len().min(COMPLAINTS_SHOWN)].join("\n  "));
            println!("seed {seed}: FAILED with {count} complaints; see {}\n  {shown}", folder.display());
        }
    }

    fn trial(&self, seed: u64, folder: &Path) -> Result<Vec<String>> {
        let (record, ending) = self.runtime.block_on(self.record(seed, folder))?;
        record::save(&record, &folder.join("record.jsonl"))?;
        self.figures.lock().add(&record);
        let mut complaints: Vec<_> =
            ending.err().iter().map(|error| format!("cut short: {error:#}")).collect();
        complaints.extend(checks::check(&record).iter().map(ToString::to_string));
        let mut figures = Figures::default();
        figures.add(&record);
        complaints
            .extend(figures.barely_answered().iter().map(|kind| format!("too few {kind} were answered")));
        if complaints.is_empty() {
            fs::remove_dir_all(folder)?;
        }
        Ok(complaints)
    }

    async fn record(&self, seed: u64, folder: &Path) -> Result<(Vec<Event>, Result<()>)> {
        let trial = Trial::start(&self.arguments.settings, &self.programs, folder, seed).await?;
        let ending = trial.run().await;
        trial.cluster.kill_all().await;
        for line in trial.cluster.needless_losses()? {
            trial.recorder.add(trial.recorder.now(), What::SetAsideUndamaged { line });
        }
        for line in trial.cluster.divergences()? {
            trial.recorder.add(trial.recorder.now(), What::Diverged { line });
        }
        Ok((trial.recorder.take(), ending))
    }
}
