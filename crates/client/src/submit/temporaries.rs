//! Refusing a job whose programs would read another job's temporary output.
//!
//! A task's start refuses that in any case. But a task that waits for others may start only when the output has gone, and
//! could then not say why it is missing. So the job's first block is looked at before it is sent.

use super::sections;
use crate::Client;
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_jobfile::plan::Placed;
use tablestack_protocol::files::FileError;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::tasks::{Kind, Work};

/// How many inputs are looked up at a time.
const WINDOW: usize = 64;
/// A partition that is down must not hold up the submission.
const PATIENCE: Duration = Duration::from_secs(1);

/// Why the job is invalid, if it is. A job that reuses may yet take the output over.
pub(super) async fn find_foreign(client: &Client, job: &Job, block: &Placed) -> Option<String> {
    if job.reuses || job.progress.tasks > 0 {
        return None;
    }
    let (mut inputs, mut own) = (BTreeMap::new(), BTreeSet::new());
    let mut specs = block.chunks.iter().flat_map(|chunk| &chunk.call.tasks).map(|task| &task.spec);
    if !specs.any(|spec| Kind::of(&spec.work) == Some(Kind::Exec)) {
        return None;
    }
    for task in sections::tasks_of(block) {
        let Some(Work::Exec(program)) = task.work() else { continue };
        own.extend(program.outputs.iter().map(|(_, path)| path.to_string()));
        if task.waits() {
            let paths = task.reads().chain(program.input_folders.into_iter().map(|(_, path)| path));
            inputs.extend(paths.map(|path| (path, task.id.clone())));
        }
    }
    inputs.retain(|path, _| !ancestors(path.as_str()).any(|it| own.contains(it)));
    let client = client.with_timeout(PATIENCE);
    let lookups = Vec::from_iter(inputs.keys().map(|path| client.files().stat(path)));
    let mut nodes = stream::iter(lookups).buffered(WINDOW);
    for (path, task) in &inputs {
        match nodes.next().await? {
            Ok(node) => {
                if let Err(refusal) = node.require_not_temporary(path.as_str(), Some(job.id)) {
                    return Some(format!("task {task:?} reads {refusal}"));
                }
            }
            Err(error) if error.named::<FileError>().is_some() => {}
            Err(_) => return None,
        }
    }
    None
}
