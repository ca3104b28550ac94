//! From a script and its options to tasks.

use super::options::{Options, Request, warn};
use super::values;
use crate::cluster::user;
use crate::launch::Launch;
use crate::record::{JobId, Record};
use crate::runner::KILL_WAIT;
use crate::units;
use anyhow::{Context, Result, ensure};
use nix::sys::stat::{Mode, umask};
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tablestack_protocol::Name;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::programs::{Command, Leftovers, Program};
use tablestack_protocol::resources::{GPU, Needs};
use tablestack_protocol::tasks::Work;

/// Each element of an array has the script and the variables, in the stores' memory, until it has completed.
const MAX_ARRAY_BYTES: usize = 256 << 20;

/// A job that lacks only its number.
pub struct Plan {
    record: Record,
    variables: Vec<(String, String)>,
    /// The index of each element, or one `None` for a plain job.
    indices: Vec<Option<u32>>,
    dependency: values::Dependency,
    priority: i8,
    pub slots: u32,
    pub needs: Needs,
}

impl Plan {
    pub fn new(options: &Options, script: Vec<u8>) -> Result<Plan> {
        let (request, here) = (options.request()?, env::current_dir().context("the present folder is gone")?);
        let folder: PathBuf = here.join(options.chdir.clone().unwrap_or_default()).components().collect();
        let usual = if options.array.is_some() { "slurm-%A_%a.out" } else { "slurm-%j.out" };
        let output = options.output.clone().unwrap_or_else(|| usual.into());
        let error = options.error.clone().unwrap_or_else(|| output.clone());
        let name = options.job_name.clone().unwrap_or_else(|| match options.script.first() {
            Some(path) => Path::new(path).file_name().unwrap_or_default().to_string_lossy().into(),
            None => if options.wrap.is_some() { "wrap" } else { "sbatch" }.into(),
        });
        let record = Record {
            name,
            user: user(),
            partition: options.partition.clone(),
            account: options.account.clone().unwrap_or_default(),
            submitted: units::now(),
            cpus: request.cpus,
            memory_mb: request.demand.amounts.memory_mb,
            minutes: options.time,
            gpus: request.demand.amounts.count(GPU),
            dependency: options.dependency.text.clone(),
            comment: options.comment.clone().unwrap_or_default(),
            folder: folder.to_string_lossy().into(),
            output: output.clone(),
            error: error.clone(),
            ..Record::default()
        };
        let launch = Launch {
            script,
            arguments: options.script.iter().skip(1).cloned().collect(),
            variables: [values::exported(&options.export), describe(options, &request, here)].concat(),
            folder: folder.into(),
            streams: [options.input.clone(), output, error],
            appends: options.open_mode == "append",
            // Only setting the mask reads it. This command makes no file.
            umask: umask(Mode::empty()).bits(),
            may_requeue: !options.no_requeue,
            warning: options.signal,
        };
        let indices = match &options.array {
            Some(array) => array.indices.iter().copied().map(Some).collect(),
            None => vec![None],
        };
        if options.array.as_ref().is_some_and(|array| array.at_a_time.is_some()) {
            warn("the % of --array has no effect: as many elements run as fit");
        }
        let variables = launch.pack()?;
        let bytes = indices.len() * variables.iter().map(|(_, value)| value.len()).sum::<usize>();
        let advice = "split the array, or pass fewer variables with --export";
        ensure!(
            bytes <= MAX_ARRAY_BYTES,
            "the elements' scripts and variables come to over 256 MiB; {advice}"
        );
        let is_array = options.array.is_some();
        ensure!(is_array || options.dependency.after_corresponding.is_empty(), "aftercorr is for arrays");
        Ok(Plan {
            record,
            variables,
            indices,
            dependency: options.dependency.clone(),
            priority: -(options.nice.clamp(-100, 100) as i8),
            slots: request.cpus,
            needs: request.demand.into(),
        })
    }

    pub fn ids(&self, number: u64) -> impl ExactSizeIterator<Item = JobId> {
        self.indices.iter().map(move |&index| JobId(number, index))
    }

    /// The earlier jobs that it names.
    pub fn prerequisites(&self) -> impl Iterator<Item = JobId> {
        let corresponding = self.indices.iter().flat_map(|&index| self.corresponding(index));
        self.dependency.after_ok.iter().copied().chain(corresponding)
    }

    fn corresponding(&self, index: Option<u32>) -> impl Iterator<Item = JobId> {
        self.dependency.after_corresponding.iter().map(move |&array| JobId(array, index))
    }

    /// The tasks, in the order in which they must be saved.
    ///
    /// An array takes many calls. Its elements wait for a task that is saved last, so an `sbatch` that dies starts
    /// none of them. Another task, which has the array's plain number, follows all the elements, for dependants to name.
    pub fn tasks(&self, number: u64) -> Result<Vec<NamedTask>> {
        let name = |id: JobId| Name::from(id.to_string());
        let after_ok = Vec::from_iter(self.dependency.after_ok.iter().copied().map(name));
        if self.indices == [None] {
            return Ok(vec![self.task(JobId(number, None), number, after_ok)?]);
        }
        let (gate, mut tasks) = (Name::from(format!("{number}.saved")), Vec::new());
        for (id, own_number) in self.ids(number).zip(number..) {
            let after = self.corresponding(id.1).map(name).chain([gate.clone()]).collect();
            tasks.push(self.task(id, own_number, after)?);
        }
        tasks.push(junction(name(JobId(number, None)), self.ids(number).map(name).collect()));
        tasks.push(junction(gate, after_ok));
        Ok(tasks)
    }

    fn task(&self, id: JobId, number: u64, after: Vec<Name>) -> Result<NamedTask> {
        // The runner keeps the time limit. The worker's only backs it up.
        let limit = Duration::from_secs(60 * u64::from(self.record.minutes));
        let command = Command {
            argv: Record { id, number, ..self.record.clone() }.arguments()?,
            env: self.variables.clone(),
            timeout: (!limit.is_zero()).then(|| limit + 2 * KILL_WAIT),
            leftovers: Leftovers::Kill,
        };
        Ok(NamedTask {
            slots: self.slots,
            priority: self.priority,
            work: Encoded::new(&Work::Exec(Box::new(Program { command, ..Program::default() }))),
            needs: self.needs.clone(),
            ..junction(id.to_string().into(), after)
        })
    }
}

/// A task that does nothing, and only joins dependencies.
fn junction(id: Name, after: Vec<Name>) -> NamedTask {
    let work = Encoded::new(&Work::Sim { sleep_ms: 0, outputs: Default::default() });
    NamedTask {
        id,
        slots: 1,
        priority: 100,
        retries: 0,
        after,
        reads: Default::default(),
        work,
        needs: Needs::default(),
    }
}

/// The `SLURM_` variables that only the submitter knows. The runner adds the others.
fn describe(options: &Options, request: &Request, here: PathBuf) -> Vec<(OsString, OsString)> {
    let indices = options.array.as_ref().map(|array| &array.indices[..]);
    let step = |indices: &[u32]| if let [first, second, ..] = indices { second - first } else { 1 };
    let numbers = [
        ("NTASKS", Some(request.tasks)),
        ("NPROCS", Some(request.tasks)),
        ("TASKS_PER_NODE", Some(request.tasks)),
        ("CPUS_PER_TASK", options.cpus_per_task.map(u32::from)),
        ("MEM_PER_NODE", options.mem),
        ("MEM_PER_CPU", options.mem_per_cpu),
        ("ARRAY_TASK_COUNT", indices.map(|it| it.len() as u32)),
        ("ARRAY_TASK_MIN", indices.and_then(|it| it.first().copied())),
        ("ARRAY_TASK_MAX", indices.and_then(|it| it.last().copied())),
        ("ARRAY_TASK_STEP", indices.map(step)),
    ];
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let texts = [
        ("GPUS", options.gpus.clone()),
        ("JOB_ACCOUNT", options.account.clone()),
        (
            "JOB_DEPENDENCY",
            Some(options.dependency.text.clone()).filter(|it| (1..10_000).contains(&it.len())),
        ),
        ("SUBMIT_HOST", Some(host)),
    ];
    let all = numbers.into_iter().map(|(name, number)| (name, number.map(|it| it.to_string()))).chain(texts);
    let all = all.filter_map(|(name, value)| Some((format!("SLURM_{name}").into(), value?.into())));
    all.chain([("SLURM_SUBMIT_DIR".into(), here.into())]).collect()
}
