//! From a script and its options to tasks.

use super::options::{Options, Request};
use super::values;
use crate::cluster::user;
use crate::environment::Export;
use crate::launch::Launch;
use crate::listing::GATE;
use crate::record::{JobId, Record};
use crate::runner::KILL_WAIT;
use crate::units;
use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::stat::{Mode, umask};
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::programs::{Command, Leftovers, ONCE_VARIABLE, Program, WRAPPER_VARIABLE};
use tablestack_protocol::resources::{GPU, Needs};
use tablestack_protocol::tasks::{Terms, Work};
use tablestack_protocol::{Format, Name};

/// Each element of an array has the script and the variables, in the stores' memory, until it has completed.
const MAX_ARRAY_BYTES: usize = 256 << 20;

/// A job that lacks only its number.
pub struct Plan {
    record: Record,
    launch: Launch,
    runs_once: bool,
    /// The index of each element, or one `None` for a plain job.
    indices: Vec<Option<u32>>,
    pub dependency: values::Dependency,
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
            at_a_time: options.array.as_ref().and_then(|array| array.at_a_time).unwrap_or(0),
            dependency: options.dependency.text.clone(),
            comment: options.comment.clone().unwrap_or_default(),
            command: options
                .script
                .first()
                .map_or(String::new(), |path| here.join(path).to_string_lossy().into()),
            folder: folder.to_string_lossy().into(),
            output: output.clone(),
            error: error.clone(),
            ..Record::default()
        };
        let launch = Launch {
            script,
            arguments: options.script.iter().skip(1).cloned().collect(),
            variables: Export::parse(&options.export)
                .for_job()
                .into_iter()
                .chain(describe(options, &request, here))
                .collect(),
            folder: folder.into(),
            streams: [options.input.clone(), output, error],
            appends: options.open_mode == "append",
            // Only setting the mask reads it. This command makes no file.
            umask: umask(Mode::empty()).bits(),
            may_be_repeated: true,
            warning: options.signal,
        };
        let indices = match &options.array {
            Some(array) => array.indices.iter().copied().map(Some).collect(),
            None => vec![None],
        };
        let bytes = indices.len() * launch.pack()?.iter().map(|(_, value)| value.len()).sum::<usize>();
        let advice = "split the array, or pass fewer variables with --export";
        ensure!(
            bytes <= MAX_ARRAY_BYTES,
            "the elements' scripts and variables come to over 256 MiB; {advice}"
        );
        let is_array = options.array.is_some();
        ensure!(is_array || options.dependency.after_corresponding.is_empty(), "aftercorr is for arrays");
        Ok(Plan {
            record,
            launch,
            runs_once: options.no_requeue,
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

    /// How many numbers it takes. An array has one, and so has each element.
    pub fn numbers(&self) -> u64 {
        1 + self.indices.iter().flatten().count() as u64
    }

    fn corresponding(&self, index: Option<u32>) -> impl Iterator<Item = JobId> {
        self.dependency.after_corresponding.iter().map(move |&array| JobId(array, index))
    }

    /// The tasks, in the order in which they must be saved.
    ///
    /// An array takes many calls. Its elements wait for a task that is saved last, so an `sbatch` that dies starts
    /// none of them. Another task, which has the array's plain number, follows all the elements, for dependants to name.
    ///
    /// With a limit of n at a time, the elements form n lanes. Each waits for its *turn*, which is a task that follows the
    /// end of the element before it in its lane, and that element's turn, since that element may be cancelled as it waits.
    pub fn tasks(&self, number: u64) -> Result<Vec<NamedTask>> {
        let (has_terms, lanes) = (Format::agreed().has::<13>(), self.record.at_a_time as usize);
        let is_limited = (1..self.indices.len()).contains(&lanes);
        ensure!(has_terms || !is_limited, "the % of --array needs `tablestack upgrade`");
        let variables =
            Launch { may_be_repeated: has_terms || !self.runs_once, ..self.launch.clone() }.pack()?;
        let name = |id: JobId| Name::from(id.to_string());
        let after_ok = Vec::from_iter(self.dependency.after_ok.iter().copied().map(name));
        if self.indices == [None] {
            return Ok(vec![self.task(JobId(number, None), number, after_ok, &variables)?]);
        }
        let (gate, ids) = (Name::from(format!("{number}{GATE}")), Vec::from_iter(self.ids(number)));
        let turn = |at: usize| (is_limited && at >= lanes).then(|| Name::from(format!("{}.turn", ids[at])));
        let mut tasks = Vec::new();
        for ((at, &id), own_number) in ids.iter().enumerate().zip(number + 1..) {
            if let Some(own_turn) = turn(at) {
                let after = turn(at - lanes).into_iter().chain([name(ids[at - lanes])]).collect();
                let terms = Terms { follows_any_end: true, ..Terms::default() };
                tasks.push(NamedTask { terms, ..junction(own_turn, after) });
            }
            let after = self.corresponding(id.1).map(name).chain([gate.clone()]).chain(turn(at)).collect();
            tasks.push(self.task(id, own_number, after, &variables)?);
        }
        tasks.push(junction(name(JobId(number, None)), self.ids(number).map(name).collect()));
        tasks.push(junction(gate, after_ok));
        Ok(tasks)
    }

    fn task(
        &self,
        id: JobId,
        number: u64,
        after: Vec<Name>,
        variables: &[(String, String)],
    ) -> Result<NamedTask> {
        // The runner keeps the time limit. The worker's only backs it up.
        let limit = Duration::from_secs(60 * u64::from(self.record.minutes));
        let marks = [WRAPPER_VARIABLE].into_iter().chain(self.runs_once.then_some(ONCE_VARIABLE));
        let command = Command {
            argv: Record { id, number, ..self.record.clone() }.arguments()?,
            env: variables.iter().cloned().chain(marks.map(|name| (name.into(), String::new()))).collect(),
            timeout: (!limit.is_zero()).then(|| limit + 2 * KILL_WAIT),
            leftovers: Leftovers::Kill,
        };
        Ok(NamedTask {
            slots: self.slots,
            priority: self.priority,
            work: Encoded::new(&Work::Exec(Box::new(Program { command, ..Program::default() }))),
            needs: self.needs.clone(),
            terms: Terms { runs_once: self.runs_once, ..Terms::default() },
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
        terms: Terms::default(),
    }
}

/// The `SLURM_` variables that only the submitter knows. The runner adds the others.
fn describe(options: &Options, request: &Request, here: PathBuf) -> Vec<(OsString, OsString)> {
    let indices = options.array.as_ref().map(|array| &array.indices[..]);
    let step = |indices: &[u32]| if let [first, second, ..] = indices { second - first } else { 1 };
    let numbers = [
        ("NTASKS", request.tasks),
        ("NPROCS", request.tasks),
        ("TASKS_PER_NODE", Some(request.tasks.unwrap_or(1))),
        ("CPUS_PER_TASK", options.cpus_per_task.map(u32::from)),
        ("NTASKS_PER_NODE", options.ntasks_per_node.map(u32::from)),
        ("NTASKS_PER_GPU", options.ntasks_per_gpu.map(u32::from)),
        ("CPUS_PER_GPU", options.cpus_per_gpu.map(u32::from)),
        ("MEM_PER_GPU", options.mem_per_gpu),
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
        ("GPUS_PER_NODE", options.gpus_per_node.clone()),
        ("GPUS_PER_TASK", options.gpus_per_task.clone()),
        ("RLIMIT_STACK", getrlimit(Resource::RLIMIT_STACK).ok().map(|(soft, _)| soft.to_string())),
        ("JOB_ACCOUNT", options.account.clone()),
        (
            "JOB_DEPENDENCY",
            Some(options.dependency.text.clone()).filter(|it| (1..10_000).contains(&it.len())),
        ),
        ("OPEN_MODE", (options.open_mode == "append").then(|| "a".into())),
        ("SUBMIT_HOST", Some(host)),
    ];
    let all = numbers.into_iter().map(|(name, number)| (name, number.map(|it| it.to_string()))).chain(texts);
    let all = all.filter_map(|(name, value)| Some((format!("SLURM_{name}").into(), value?.into())));
    all.chain([("SLURM_SUBMIT_DIR".into(), here.into())]).collect()
}
