//! A user whose tasks are too large for one call, one partition message or one push of assignments, or for the stores'
//! memory.

use super::jobs::User;
use super::scripts::Script;
use super::{insist, path};
use crate::promise::RIGHT_RESULTS;
use crate::sim::Sim;
use rand::Rng;
use serde_json::json;
use std::sync::Arc;
use tablestack_engine::Room;
use tablestack_protocol::Name;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::growing::{Additions, Grow, NamedTask};
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::limits::{INLINE_BODY_BYTES, MAX_PARTITION_MESSAGE_BYTES, MAX_SECTION_BYTES};
use tablestack_protocol::tasks::{Outputs, TaskFilter, TaskState, Work};
use tablestack_sim_core::chance::pick;
use tablestack_sim_core::record::{count, ensure};

/// What the stores let an attempt stage. All other workloads need less.
pub const ROOM: Room = Room { now: 4 << 20, assured: 2 << 20, disk_is_short: false, disk_left: None };
const PATH_BYTES: usize = 4000;
const THRONG: u64 = 2_500;

pub async fn run(sim: &Arc<Sim>) {
    if !sim.scenario.giants {
        return;
    }
    let mut user = User::arrive(sim).await;
    for serial in (0..).take_while(|_| sim.is_stormy()) {
        let name = format!("giant-{serial}");
        match user.random.random_range(0..4) {
            0 => user.verify(&name, &long_lines(format!("/{name}"))).await,
            1 => user.run_away(&name).await,
            2 => user.throng(&name).await,
            _ => user.fan_out(&name).await,
        }
    }
}

fn long_path(root: &str, name: impl std::fmt::Display) -> String {
    format!("{root}{}/{name}", format!("/{}", "d".repeat(249)).repeat(PATH_BYTES / 250))
}

/// Tasks of several sections, one of whose effects take several reports.
fn long_lines(root: String) -> Script {
    let numbers = 0..2 * MAX_SECTION_BYTES / PATH_BYTES;
    let paths =
        |kind| numbers.clone().map(|number| long_path(&root, format!("{kind}-{number}"))).collect::<Vec<_>>();
    let (made, moved) = (paths("made"), paths("moved"));
    let writes: Vec<_> = made.iter().map(|path| json!({"path": path, "bytes": 9})).collect();
    let renames: Vec<_> = made.iter().zip(&moved).map(|(from, to)| json!({"from": from, "to": to})).collect();
    let sends = [json!({"to": "reader", "bytes": 9})];
    let lines = [
        json!({"id": "reader", "group": "1", "messages": 1, "sim": {"reads": moved, "deletes": moved[1..]}}),
        json!({"id": "writer", "group": "2", "sim": {"writes": writes, "renames": renames, "sends": sends}}),
    ];
    Script::new(root, lines)
}

impl User<'_> {
    /// Tasks that send twice as much as there is room for must all fail, and the one beside them must not.
    async fn run_away(&mut self, name: &str) {
        count("job: had runaways");
        let (runaways, each) = (self.random.random_range(1..4), 2 * ROOM.now as usize / INLINE_BODY_BYTES);
        let sends = vec![json!({"to": "sink", "bytes": INLINE_BODY_BYTES}); each];
        let runaway =
            |number: usize| json!({"id": number.to_string(), "group": "1", "sim": {"sends": sends}});
        let others = [
            json!({"id": "modest", "group": "1", "sim": {}}),
            json!({"id": "sink", "messages": runaways * each, "collect": {}}),
        ];
        let script = Script::new(format!("/{name}"), (0..runaways).map(runaway).chain(others));
        let job = self.run_to_end(name, &script).await;
        let filter = TaskFilter::InState(TaskState::Failed);
        let failed = insist(RIGHT_RESULTS, || self.client.jobs().find(&job, filter, usize::MAX)).await;
        let errors = failed.iter().filter_map(|task| task.error.as_ref());
        let found = (errors.filter(|error| error.contains("--memory-limit")).count(), job.progress.done);
        ensure!(
            RIGHT_RESULTS,
            found == (runaways, 1) && job.progress.messages == 0,
            "{name} ended {failed:?}"
        );
        self.tidy(&job, &script).await;
    }

    /// More tasks than fit in its row come after one that fails, and all must be skipped.
    async fn throng(&mut self, name: &str) {
        count("job: had a throng");
        let first = json!({"id": "first", "sim": {"reads": [format!("/{name}/missing")]}});
        let later = |number| json!({"id": format!("{number}"), "group": format!("{}", number % 7), "after": ["first"], "sim": {}});
        let script = Script::new(format!("/{name}"), [first].into_iter().chain((0..THRONG).map(later)));
        let job = self.run_to_end(name, &script).await;
        let ended = (job.progress.failed, job.progress.skipped);
        ensure!(RIGHT_RESULTS, ended == (1, THRONG), "{name} ended as {job:?}");
        self.tidy(&job, &script).await;
    }

    /// Adds more tasks in one call than fit in a partition message, and some that do not fit in one by themselves.
    async fn fan_out(&mut self, name: &str) {
        count("job: fanned out");
        let (root, jobs) = (format!("/{name}"), self.client.jobs());
        let mut sizes = vec![1; 2 * MAX_PARTITION_MESSAGE_BYTES / PATH_BYTES];
        sizes.extend([0; 3].map(|_| {
            pick(&mut self.random, &[MAX_PARTITION_MESSAGE_BYTES, MAX_SECTION_BYTES]) / PATH_BYTES + 2
        }));
        let tasks: Vec<_> =
            sizes.iter().enumerate().map(|(number, &files)| writer(&root, number, files)).collect();
        let job = insist(RIGHT_RESULTS, || async {
            match jobs.begin(name, false).await {
                Err(error) if error.is(JobRefusal::Exists(name.into())) => jobs.get(name).await,
                begun => begun,
            }
        })
        .await;
        let grow =
            || Grow { job: job.id, additions: Additions { constants: Vec::new(), tasks: tasks.clone() } };
        insist(RIGHT_RESULTS, || self.client.call(job.partitions[0], grow())).await;
        insist(RIGHT_RESULTS, || jobs.close(job.id)).await;
        let job = self.finish(&job).await;
        let (found, wanted) =
            ((job.progress.done, job.progress.file_bytes), (sizes.len(), sizes.iter().sum::<usize>()));
        ensure!(
            RIGHT_RESULTS,
            found == (wanted.0 as u64, wanted.1 as u64),
            "{name} has {found:?} tasks and bytes, not {wanted:?}"
        );
        self.tidy(&job, &Script::new(root, [])).await;
    }
}

/// A task that writes so many files of one byte.
fn writer(root: &str, number: usize, files: usize) -> NamedTask {
    let writes = (0..files).map(|file| (path(&long_path(root, format!("{number}-{file}"))), 1)).collect();
    let work = Encoded::new(&Work::Sim { sleep_ms: 0, outputs: Outputs { writes, ..Outputs::default() } });
    let (id, reads) = (Name::from(number.to_string()), Default::default());
    NamedTask {
        id,
        slots: 1,
        priority: 0,
        retries: 0,
        after: Vec::new(),
        reads,
        work,
        needs: Default::default(),
        terms: Default::default(),
    }
}
