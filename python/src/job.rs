//! A job: adding to it, hearing how its tasks end, and steering it.

use crate::errors::{Raise, path};
use crate::runtime::{Home, within};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use pyo3::types::{PyBytes, PyList};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tablestack_client::growing::{self, Ended, Feeder, Refused, Releaser, Value};
use tablestack_client::jobs::NotFound;
use tablestack_client::{Client, Error};
use tablestack_jobfile::Export;
use tablestack_protocol::Format;
use tablestack_protocol::Name;
use tablestack_protocol::PartitionId;
use tablestack_protocol::Path;
use tablestack_protocol::content::Striped;
use tablestack_protocol::encrypted::Encrypted;
use tablestack_protocol::growing::{ConstantId, DIGEST_MARK, NamedTask, ValueName, home};
use tablestack_protocol::interpreter::Preface;
use tablestack_protocol::jobs::{self, JobRefusal};
use tablestack_protocol::path::Paths;
use tablestack_protocol::resources;
use tablestack_protocol::steering::Change;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::workforce::Workforce;

/// Far more than it takes to find an id with a given home.
const ID_TRIES: u32 = 1000;

/// What a task asks of the scheduler.
#[derive(Clone)]
#[pyclass(frozen, module = "tablestack._native")]
pub struct Needs {
    /// See [`DIGEST_MARK`].
    signature: Option<[u8; 8]>,
    slots: u32,
    priority: i8,
    retries: u32,
    reads: Paths,
    temporary: Vec<Path>,
    of_worker: resources::Needs,
    timeout: Option<Duration>,
}

#[pymethods]
impl Needs {
    /// `of_worker` is a JSON object with the memory, resources and labels, as in a job file.
    #[new]
    fn new(
        slots: u32,
        priority: i8,
        retries: u32,
        reads: Vec<PyBackedStr>,
        temporary: Vec<PyBackedStr>,
        of_worker: &str,
        timeout_s: Option<f64>,
    ) -> PyResult<Needs> {
        let duration = |seconds| Duration::try_from_secs_f64(seconds).ok().filter(|it| !it.is_zero());
        let refusal = || PyValueError::new_err("`timeout_s` is a number of seconds above 0");
        let timeout = timeout_s.map(|seconds| duration(seconds).ok_or_else(refusal)).transpose()?;
        reads.iter().try_for_each(|read| path(read).map(drop))?;
        let of_worker = tablestack_jobfile::parse_needs(of_worker).map_err(PyValueError::new_err)?;
        let temporary = temporary.iter().map(|output| path(output)).collect::<PyResult<_>>()?;
        Ok(Needs {
            signature: None,
            timeout,
            slots,
            priority,
            retries,
            of_worker,
            temporary,
            reads: reads.iter().map(|read| &**read).collect(),
        })
    }

    /// The same, for a call of the submitter that has this signature.
    fn signed(&self, signature: [u8; 8]) -> Needs {
        Needs { signature: Some(signature), ..self.clone() }
    }

    /// The [identity](NamedTask::identity) that the stores will record for this task.
    fn identity(&self, id: &str, what: What<'_>) -> PyResult<Option<u64>> {
        Ok(self.task(id, what, Vec::new())?.identity())
    }
}

/// A pickled call, or the `exec` of a job file's line.
#[derive(FromPyObject)]
pub enum What<'py> {
    /// It takes the values of the first tasks that it comes after. The list has an object for each of those.
    Call(Bound<'py, PyBytes>, Bound<'py, PyList>),
    Program(PyBackedStr),
    /// The export of the program with this id and this `exec`.
    Export(PyBackedStr, PyBackedStr),
}

impl Needs {
    pub fn task(&self, id: &str, what: What<'_>, after: Vec<PyBackedStr>) -> PyResult<NamedTask> {
        let (work, reads) = match what {
            What::Call(call, taken) => {
                let taken = taken.len();
                let listed = after.iter().take(if taken <= Preface::MOST_VALUES { taken } else { 0 });
                let takes = listed.map(|id| ValueName::Task(Name::new(&**id))).collect();
                let mut call = Preface { takes, timeout: self.timeout }.join(call.as_bytes());
                self.signature.inspect(|signature| call.extend(signature.iter().chain([&DIGEST_MARK])));
                (Work::Python { call: call.into(), temporary: Vec::new() }, self.reads.clone())
            }
            What::Program(exec) => tablestack_jobfile::parse_exec(&exec).map_err(PyValueError::new_err)?,
            What::Export(program, exec) => {
                let export =
                    tablestack_jobfile::parse_exec(&exec).and_then(|(work, _)| Export::of(&program, &work));
                let export = export.and_then(|it| it.ok_or("it has no URL among its outputs".into()));
                let Export { work, needs, .. } = export.map_err(PyValueError::new_err)?;
                let own = Needs { slots: 1, temporary: Vec::new(), of_worker: needs, ..self.clone() };
                return own.task_of(id, work, Paths::default(), after);
            }
        };
        self.task_of(id, work, reads, after)
    }

    fn task_of(
        &self,
        id: &str,
        mut work: Work,
        reads: Paths,
        after: Vec<PyBackedStr>,
    ) -> PyResult<NamedTask> {
        tablestack_jobfile::declare_temporary(&mut work, self.temporary.clone())
            .map_err(PyValueError::new_err)?;
        let Needs { slots, priority, retries, .. } = *self;
        let after = after.iter().map(|id| Name::new(&**id)).collect();
        let task = NamedTask {
            id: id.into(),
            slots,
            priority,
            retries,
            after,
            reads,
            work: tablestack_jobfile::encode_work(&work, tablestack_jobfile::plan::WORK_FORMAT),
            needs: tablestack_jobfile::with_reach(&self.of_worker, &work).map_err(PyValueError::new_err)?,
            terms: Default::default(),
        };
        // An interpreter does not know the cluster's format. Its worker, or the store, checks the task in that.
        Format::CURRENT.during(|| task.check()).map_err(|refusal| refusal.raise())?;
        Ok(task)
    }
}

#[pyfunction]
pub fn constant_id(bytes: &[u8]) -> [u8; 16] {
    ConstantId::of(bytes).0
}

#[pyclass(frozen, module = "tablestack._native")]
pub struct Job {
    home: Home,
    client: Client,
    job: jobs::Job,
    feeder: Feeder,
    releaser: Releaser,
    /// Whether a follower has told of the tasks that the feeder could not save.
    has_told_refusal: AtomicBool,
    /// The id of the last signed task that was queued.
    last_signed: Mutex<Option<String>>,
    /// The workers as they were last seen, and whether a task that fits none has been warned of.
    workforce: Mutex<(Workforce, bool)>,
    /// The partitions at which `has_task` has waited for the tasks that were on their way.
    awaited_homes: Mutex<BTreeSet<PartitionId>>,
}

/// The job's state and flaw; its tasks, and those done, failed and skipped; its digest; and the tasks reused.
type Report = (String, Option<String>, u64, u64, u64, u64, String, u64);
/// A task's id, its state, its error, its value (bytes, a [`LargeValue`] or `None`), and its identity.
/// A task that could not be saved is `refused`, and has the exception for its value.
type Ending = (String, &'static str, Option<String>, Py<PyAny>, Option<u64>);
/// The exit code, and what was printed on each stream.
type Log = (Option<u8>, Vec<u8>, Vec<u8>);

fn report(jobs::Job { state, flaw, progress, .. }: jobs::Job) -> Report {
    let jobs::Progress { tasks, done, failed, skipped, digest, reused, .. } = progress;
    (state.to_string(), flaw, tasks, done, failed, skipped, digest.to_string(), reused)
}

impl Job {
    pub fn new(home: Home, client: &Client, job: jobs::Job) -> Job {
        let feeder = home.enter(|| Feeder::new(client, &job));
        Job {
            home,
            releaser: home.enter(|| Releaser::new(client, &job)),
            client: client.clone(),
            job,
            feeder,
            has_told_refusal: AtomicBool::new(false),
            last_signed: Mutex::default(),
            workforce: Mutex::default(),
            awaited_homes: Mutex::default(),
        }
    }

    /// Refuses a resource that no worker has, and warns of other needs that none meets, since the task would wait in silence.
    fn check_fit(&self, python: Python<'_>, task: &NamedTask) -> PyResult<()> {
        let seen = || self.workforce.lock().unwrap_or_else(PoisonError::into_inner);
        let misfit = |workforce: &Workforce| workforce.misfit(task.slots, &task.needs);
        let require_known =
            |workforce: &Workforce| tablestack_jobfile::require_known(&task.needs, &workforce.resources());
        let is_settled = |(workforce, has_warned): &(Workforce, bool)| {
            misfit(workforce).is_none() || *has_warned && require_known(workforce).is_ok()
        };
        if task.needs.is_empty() || is_settled(&seen()) {
            return Ok(());
        }
        let workforce =
            self.home.wait(python, self.client.jobs().await_workforce(|all| misfit(all).is_none()))?;
        require_known(&workforce).map_err(PyValueError::new_err)?;
        let why = misfit(&workforce);
        *seen() = (workforce, why.is_some());
        if let Some(why) = why {
            let warning = format!("task {} waits for a worker that fits: {why}", task.id);
            python
                .import("logging")?
                .call_method1("getLogger", ("tablestack",))?
                .call_method1("warning", (warning,))?;
        }
        Ok(())
    }

    fn current(&self, python: Python<'_>) -> PyResult<jobs::Job> {
        let found = self.home.wait(python, self.client.jobs().get(&self.job.name))?;
        if found.id == self.job.id {
            Ok(found)
        } else {
            Err(Error::refused(NotFound::Job(found.name)).raise())
        }
    }

    fn convert(
        &self,
        python: Python<'_>,
        Ended { id, state, error, value, identity }: Ended,
    ) -> PyResult<Ending> {
        let value = match value {
            None => python.None(),
            Some(Value::Small(bytes)) => PyBytes::new(python, &bytes).into_py_any(python)?,
            Some(Value::Large(stored)) => {
                LargeValue { home: self.home, client: self.client.clone(), stored }.into_py_any(python)?
            }
        };
        Ok((id.into(), state.as_str(), error.map(Into::into), value, identity))
    }

    /// Tasks that were never saved will never end. If the job was stopped, its follower finds that out.
    async fn refusal(&self) -> Refused {
        let refused = self.feeder.refused().await;
        let is_stopped = matches!(refused.error.named(), Some(JobRefusal::Is(_)));
        if is_stopped || self.has_told_refusal.swap(true, Ordering::Relaxed) {
            std::future::pending::<()>().await;
        }
        refused
    }
}

#[pymethods]
impl Job {
    #[getter]
    fn name(&self) -> &str {
        &self.job.name
    }

    #[getter]
    fn grows(&self) -> bool {
        self.job.grows
    }

    /// The client's, in seconds.
    #[getter]
    fn timeout(&self) -> f64 {
        self.client.timeout().as_secs_f64()
    }

    #[getter]
    fn may_steer(&self) -> bool {
        self.client.jobs().may_steer(&self.job)
    }

    #[getter]
    fn last_signed(&self) -> Option<String> {
        self.last_signed.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn add(
        &self,
        python: Python<'_>,
        id: &str,
        what: What<'_>,
        after: Vec<PyBackedStr>,
        needs: &Needs,
    ) -> PyResult<()> {
        let task = needs.task(id, what, after)?;
        self.check_fit(python, &task)?;
        self.home.seldom_wait(python, self.feeder.add(task))?;
        if needs.signature.is_some() {
            *self.last_signed.lock().unwrap_or_else(PoisonError::into_inner) = Some(id.into());
        }
        Ok(())
    }

    fn add_constant(&self, python: Python<'_>, id: [u8; 16], bytes: &[u8]) -> PyResult<()> {
        self.home.wait(python, self.feeder.add_constant(ConstantId(id), Bytes::copy_from_slice(bytes)))
    }

    fn flush(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.feeder.flush())
    }

    /// Like `endings`, but it also tells of the tasks that this program could not save.
    fn follow(this: Py<Job>) -> Follower {
        Follower { tells_refusal: true, ..Job::endings(this) }
    }

    fn endings(this: Py<Job>) -> Follower {
        let Job { home, client, job, .. } = this.get();
        Follower {
            follower: home.enter(|| growing::Follower::new(client, job)),
            job: this,
            tells_refusal: false,
        }
    }

    /// Varies the stem of a made-up id until it has the home of `other`.
    fn id_beside(&self, id: &str, other: &str) -> String {
        let (homes, (stem, number)) = (&self.job.partitions, id.rsplit_once("//").unwrap_or_default());
        let (wanted, mut ids) =
            (home(homes, other), (0..ID_TRIES).map(|salt| format!("{stem}.{salt}//{number}")));
        ids.find(|id| home(homes, id) == wanted).unwrap_or_else(|| id.into())
    }

    /// It sees every task that was saved before the first call, and the later ones once they have reached their homes.
    fn has_task(&self, python: Python<'_>, id: &str) -> PyResult<bool> {
        let (jobs, home) = (self.client.jobs(), home(&self.job.partitions, id));
        self.home.wait(python, async {
            if jobs.has_task(&self.job, id).await? {
                return Ok(true);
            }
            if !self.awaited_homes.lock().unwrap_or_else(PoisonError::into_inner).insert(home) {
                return Ok(false);
            }
            jobs.await_arrival(&self.job, id).await?;
            jobs.has_task(&self.job, id).await
        })
    }

    fn ending(&self, python: Python<'_>, id: &str) -> PyResult<Option<Ending>> {
        let ended = self.home.wait(python, self.client.jobs().ending(&self.job, id))?;
        ended.map(|ended| self.convert(python, ended)).transpose()
    }

    fn log(&self, python: Python<'_>, id: &str, attempt: Option<u32>) -> PyResult<Option<Log>> {
        let jobs = self.client.jobs();
        let found = jobs.once_arrived(&self.job, id, || jobs.logs(&self.job, id, attempt));
        let log = self.home.wait(python, async { found.await?.get().await })?;
        Ok(log.map(|log| (log.exit_code, log.stdout, log.stderr)))
    }

    fn report(&self, python: Python<'_>) -> PyResult<Report> {
        self.current(python).map(report)
    }

    /// When it ended, if it has settled. A retry changes that.
    fn ended_at(&self, python: Python<'_>) -> PyResult<Option<u64>> {
        let job = self.current(python)?;
        Ok(job.finished_at.filter(|_| job.settled).map(|time| time.0))
    }

    /// `None` if it has not settled in time.
    fn wait(&self, python: Python<'_>, timeout: Option<f64>) -> PyResult<Option<Report>> {
        let waiting = within(timeout, self.client.jobs().wait(&self.job, |_| {})).map(Option::transpose);
        Ok(self.home.wait(python, waiting)?.map(report))
    }

    fn close(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.client.jobs().close_patiently(&self.job))
    }

    fn await_close(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.client.jobs().await_close(&self.job))
    }

    /// Returns once every partition has heard. It does nothing to a job that has ended.
    fn cancel(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, async {
            match self.client.jobs().cancel_and_wait(&self.job).await {
                Err(error) if matches!(error.named(), Some(JobRefusal::Is(_))) => Ok(()),
                cancelled => cancelled.map(drop),
            }
        })
    }

    /// Returns `false` if the task had ended in another way.
    fn cancel_task(&self, python: Python<'_>, id: &str) -> PyResult<bool> {
        let jobs = self.client.jobs();
        let state =
            self.home.wait(python, jobs.once_arrived(&self.job, id, || jobs.cancel_task(&self.job, id)))?;
        Ok(state == TaskState::Cancelled || !state.is_final())
    }

    fn withdraw(&self, python: Python<'_>, ids: Vec<PyBackedStr>) -> PyResult<()> {
        let ids: Vec<_> = ids.iter().map(|id| Name::new(&**id)).collect();
        self.home.wait(python, self.client.jobs().withdraw(&self.job, ids))
    }

    /// For a finalizer, so it neither waits nor fails. A forked child's copy of a future frees nothing.
    fn release(&self, id: &str) {
        if self.home.is_here() {
            self.releaser.release(id.into());
        }
    }

    fn stop_releasing(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.releaser.stop().map(Ok::<_, Error>))
    }

    fn set_paused(&self, python: Python<'_>, paused: bool) -> PyResult<()> {
        let change = if paused { Change::Pause } else { Change::Resume };
        self.home.wait(python, self.client.jobs().steer(&self.job, change))
    }

    fn set_priority(&self, python: Python<'_>, priority: i8) -> PyResult<()> {
        self.home.wait(python, self.client.jobs().steer(&self.job, Change::Priority(priority)))
    }

    fn retry(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.client.jobs().retry(&self.job))
    }

    fn remove(&self, python: Python<'_>) -> PyResult<()> {
        self.home.wait(python, self.client.jobs().remove(self.job.id))
    }
}

#[pyclass(module = "tablestack._native")]
pub struct Follower {
    follower: growing::Follower,
    job: Py<Job>,
    tells_refusal: bool,
}

#[pymethods]
impl Follower {
    /// Some tasks that have ended; or `None`, once the job has settled and all have been told.
    fn next(&mut self, python: Python<'_>) -> PyResult<Option<Vec<Ending>>> {
        let (job, follower, tells_refusal) = (self.job.get(), &mut self.follower, self.tells_refusal);
        let news = job.home.wait(python, async {
            tokio::select! {
                page = follower.next() => page.map(Ok),
                refused = job.refusal(), if tells_refusal => Ok(Err(refused)),
            }
        })?;
        match news {
            Ok(page) => {
                page.map(|page| page.into_iter().map(|it| job.convert(python, it)).collect()).transpose()
            }
            Err(Refused { error, tasks }) => {
                let exception = || error.raise().into_value(python).into_any();
                Ok(Some(
                    tasks.iter().map(|id| (id.to_string(), "refused", None, exception(), None)).collect(),
                ))
            }
        }
    }
}

/// A value that stays in the cluster until it is wanted.
#[pyclass(frozen, module = "tablestack._native")]
pub struct LargeValue {
    home: Home,
    client: Client,
    stored: Encrypted<Arc<Striped>>,
}

#[pymethods]
impl LargeValue {
    fn read<'py>(&self, python: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        PyBytes::new_with(python, self.stored.content.size as usize, |mut room| {
            let fill = |block: Bytes| {
                std::future::ready(std::io::Write::write_all(&mut room, &block).map_err(Error::from))
            };
            self.home.wait(python, self.client.stream_value(self.stored.clone()).try_for_each(fill))
        })
    }
}
