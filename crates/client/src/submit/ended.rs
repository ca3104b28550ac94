//! A file that is submitted again under the name of a job that is done.
//!
//! A script that has lost its connection must get that job's outcome. But a nightly command with a fixed name looks just
//! the same, and must not take yesterday's success for today's. Only the programs' inputs tell the two apart.

use crate::{Client, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::pin::pin;
use tablestack_jobfile::plan::Placed;
use tablestack_protocol::Path;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::path::ancestors;
use tablestack_protocol::tasks::{Kind, Work};

/// How many inputs are looked up at a time.
const WINDOW: usize = 64;

/// An input of one of the block's programs that has been written, or moved into place, since the job was done.
pub(super) async fn find_newer_input(client: &Client, job: &Job, block: Placed) -> Result<Option<String>> {
    let Some(ended_at) = job.finished_at.filter(|_| job.state == JobState::Done) else { return Ok(None) };
    let mut paths = BTreeSet::new();
    let specs = block.chunks.into_iter().flat_map(|chunk| chunk.call.tasks).map(|task| task.spec);
    for spec in specs.filter(|spec| Kind::of(&spec.work) == Some(Kind::Exec)) {
        paths.extend(spec.reads.iter().filter_map(|path| Path::of_any_length(path).ok()));
        if let Ok(Work::Exec(program)) = spec.work.decode() {
            paths.extend(program.input_folders.into_iter().map(|(_, path)| path));
        }
    }
    let is_newer = move |node: &Node| {
        let is_own = !node.is_users() && node.last_job() == Some(job.id);
        !node.is_directory() && !is_own && node.stamped_at() > ended_at || node.moved_at() > Some(ended_at)
    };
    let above = BTreeSet::from_iter(paths.iter().flat_map(|path| ancestors(path.as_str())));
    let all = above.into_iter().filter_map(|path| Path::of_any_length(path).ok());
    let searches = Vec::from_iter(all.map(|path| search(client, paths.contains(&path), path, is_newer)));
    let mut found = stream::iter(searches).buffered(WINDOW);
    while let Some(newer) = found.next().await {
        match newer {
            // The job may itself have moved or deleted its input.
            Err(error) if error.named::<FileError>().is_some() => {}
            Ok(None) => {}
            newer => return newer,
        }
    }
    Ok(None)
}

/// Of a directory that only leads to an input, the contents do not count.
async fn search(
    client: &Client,
    is_input: bool,
    top: Path,
    is_newer: impl Fn(&Node) -> bool,
) -> Result<Option<String>, Error> {
    let node = client.files().stat(&top).await?;
    if !node.is_directory() || !is_input || is_newer(&node) {
        return Ok(is_newer(&node).then(|| top.to_string()));
    }
    let mut directories = vec![top];
    while let Some(directory) = directories.pop() {
        let mut entries = pin!(client.files().list(&directory).await?);
        while let Some(entry) = entries.try_next().await? {
            let path = format!("{}/{}", directory.as_str().trim_end_matches('/'), entry.name);
            if is_newer(&entry.node) {
                return Ok(Some(path));
            }
            directories.extend(Path::of_any_length(&path).ok().filter(|_| entry.node.is_directory()));
        }
    }
    Ok(None)
}
