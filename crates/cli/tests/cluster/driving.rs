//! More ways to drive a [`Cluster`]: through the client library, with files and jobs, and with processes of
//! a test's own.

use crate::harness::{Cluster, DEADLINE, Outcome, eventually};
use crate::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::process::{Child, Command, Stdio};
use tablestack_client::Client;
use tablestack_net::Access;

/// A `sleep_ms` that outlasts any test.
pub const FOR_EVER: u64 = 3_600_000;

impl Cluster {
    /// `store-1` has the map and is up. `store-2` has some of the job's tasks, and is down.
    pub fn with_job_that_cannot_settle(name: &str) -> Cluster {
        let cluster = Cluster::start(&["--stores=2", "--replicas=1", "--workers=0"]);
        assert_eq!(cluster.leader(0), "store-1");
        cluster.with_job("submit", name, (0..100).map(|n| json!({"id": n.to_string(), "sim": {}}))).ok();
        cluster.kill(&["store-2"]);
        cluster
    }

    /// The credentials in one of the cluster's files.
    pub fn access(&self, file: &str) -> Access {
        Access::load(self.path(file).as_ref()).unwrap()
    }

    pub fn with_client<T>(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<T>) -> T {
        let access = self.access("access.toml");
        let connected = tablestack::global::connect(&access, DEADLINE);
        tablestack::block_on(async { work(connected.await?).await }).unwrap()
    }

    #[track_caller]
    pub fn put(&self, path: &str, bytes: &[u8]) {
        self.run_with_input(&["fs", "put", "-", path], bytes).ok();
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Vec<u8> {
        self.run(&["fs", "get", path, "-"]).ok().stdout
    }

    /// Saves a job file, and runs a command of the form `VERB FILE --name NAME` on it.
    pub fn with_job(&self, verb: &str, name: &str, tasks: impl IntoIterator<Item = Value>) -> Outcome {
        let file = self.path(&format!("{name}.jsonl"));
        std::fs::write(&file, tasks.into_iter().map(|task| format!("{task}\n")).collect::<String>()).unwrap();
        self.run(&[verb, &file, "--name", name, "--json"])
    }

    /// Begins to submit a file of 50,000 equally long lines, so slowly that no test sees it end.
    pub fn trickle(&self, name: &str) -> Background {
        let file = self.path(&format!("{name}.jsonl"));
        let line =
            |number| format!("{}\n", json!({"id": format!("{number:05}"), "priority": 100, "sim": {}}));
        std::fs::write(&file, (0..50_000).map(line).collect::<String>()).unwrap();
        Background::start(self.command(&["submit", &file, "--name", name, "--rate=2"]).stderr(Stdio::null()))
    }

    /// A job's report, once there is such a job.
    pub fn report(&self, job: &str) -> Option<Value> {
        let shown = self.run(&["job", "show", job, "--json"]);
        (!shown.stdout.is_empty()).then(|| shown.json())
    }

    /// How many of a job's tasks are done, once there is such a job.
    pub fn done(&self, job: &str) -> Option<u64> {
        self.report(job)?["done"].as_u64()
    }

    #[track_caller]
    pub fn verify(&self, name: &str) {
        self.run(&["verify", &self.path(&format!("{name}.jsonl")), "--name", name]).ok();
    }

    #[track_caller]
    pub fn explain(&self, job: &str, task: &str) -> Value {
        self.run(&["task", "explain", job, task, "--json"]).ok().json()
    }

    #[track_caller]
    pub fn await_state(&self, job: &str, task: &str, state: &str) {
        eventually(&format!("{task} is {state}"), || self.explain(job, task)["state"] == state);
    }

    pub fn start_worker(&self, flags: &[&str]) -> Background {
        self.start_worker_with(flags, &[])
    }

    pub fn start_worker_with(&self, flags: &[&str], variables: &[(&str, &str)]) -> Background {
        let mut command = self.command(&[&["worker"], flags].concat());
        Background::start(command.env("TABLESTACK_LOG", "error").envs(variables.iter().copied()))
    }
}

/// A command that runs beside the test. It is killed when dropped.
pub struct Background(pub Child);

impl Background {
    pub fn start(command: &mut Command) -> Background {
        Background(command.spawn().unwrap())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// It returns when every thread has stopped.
    pub fn pause(&self) {
        let process = Process::with_id(self.0.id() as i32).unwrap();
        process.signal(Signal::STOP);
        eventually("the process has stopped", || process.has_stopped());
    }

    /// Sends SIGTERM, and returns whether the process then ended well.
    pub fn terminate(mut self) -> bool {
        self.signal(Signal::TERM);
        self.0.wait().unwrap().success()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Microseconds since 1970, from a time as the commands print it.
#[track_caller]
pub fn micros(time: &Value) -> u64 {
    time.as_str().unwrap().parse::<jiff::Timestamp>().unwrap().as_microsecond() as u64
}
