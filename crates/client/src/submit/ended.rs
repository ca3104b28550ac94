//! A file that is submitted again under the name of a job that is done.
//!
//! A script that has lost its connection must get that job's outcome. But a nightly command with a fixed name looks just
//! the same, and must not take yesterday's success for today's. Only the programs' inputs tell the two apart.

use crate::{Client, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use tablestack_jobfile::plan::Placed;
use tablestack_protocol::Path;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::jobs::{Job, JobState};
use tablestack_protocol::path::ancestors;
use tablestack_protocol::programs::Program;
use tablestack_protocol::tasks::{Kind, Work};

/// How many inputs are looked up at a time.
const WINDOW: usize = 64;

/// Looks for an input of the job's programs that may have changed since a program read it.
pub(super) struct InputCheck<'a> {
    client: &'a Client,
    job: &'a Job,
    /// An input that the job cannot have changed itself.
    changed: Option<String>,
    /// Inputs that have gone, lost files or moved. A later line may show that the job did that.
    doubtful: BTreeSet<String>,
    /// The paths that the job deletes, or moves from or to.
    moved: BTreeSet<String>,
}

/// What is at an input's path now.
#[derive(Default)]
struct Found {
    changed: Option<String>,
    doubtful: Vec<String>,
    /// See [`Imprint::folder_files`](tablestack_protocol::seals::Imprint::folder_files).
    files: u32,
}

impl<'a> InputCheck<'a> {
    pub fn new(client: &'a Client, job: &'a Job) -> InputCheck<'a> {
        InputCheck { client, job, changed: None, doubtful: BTreeSet::new(), moved: BTreeSet::new() }
    }

    pub async fn add(&mut self, block: Placed) -> Result<()> {
        if self.job.state != JobState::Done || self.changed.is_some() {
            return Ok(());
        }
        let (mut inputs, mut gatherers) = (BTreeSet::new(), Vec::new());
        for spec in block.chunks.into_iter().flat_map(|chunk| chunk.call.tasks).map(|task| task.spec) {
            if Kind::of(&spec.work) == Some(Kind::Exec) {
                inputs.extend(spec.reads.iter().filter_map(|path| Path::of_any_length(path).ok()));
            }
            match spec.work.decode() {
                Ok(Work::Exec(program)) => {
                    self.moved.extend(program.deletes.iter().chain(&program.temporary).map(Path::to_string));
                    inputs.extend(program.input_folders.iter().map(|(_, path)| path.clone()));
                    gatherers.extend((!program.input_folders.is_empty()).then_some(program));
                }
                Ok(Work::Sim { outputs, .. } | Work::Collect { outputs }) => {
                    let renamed = outputs.renames.iter().flat_map(|(from, to)| [from, to]);
                    self.moved.extend(
                        renamed.chain(&outputs.deletes).chain(&outputs.temporary).map(Path::to_string),
                    );
                }
                Ok(Work::Python { .. }) | Err(_) => {}
            }
        }
        let above = BTreeSet::from_iter(inputs.iter().flat_map(|path| ancestors(path.as_str())));
        let paths = Vec::from_iter(above.into_iter().filter_map(|path| Path::of_any_length(path).ok()));
        let searches = Vec::from_iter(paths.iter().map(|path| self.search(path, inputs.contains(path))));
        let found: Vec<_> = stream::iter(searches).buffered(WINDOW).try_collect().await?;
        let files = BTreeMap::from_iter(paths.iter().zip(found.iter().map(|it| it.files)));
        let counts = Vec::from_iter(gatherers.iter().map(|program| self.files_given_to(program)));
        let counts: Vec<_> = stream::iter(counts).buffered(WINDOW).try_collect().await?;
        for (program, given) in gatherers.iter().zip(counts) {
            let folders = program.input_folders.iter().map(|(_, path)| path);
            if given
                .is_some_and(|given| given != folders.clone().filter_map(|path| files.get(path)).sum::<u32>())
            {
                self.doubtful.extend(folders.map(Path::to_string));
            }
        }
        for Found { changed, doubtful, .. } in found {
            self.changed = self.changed.take().or(changed);
            self.doubtful.extend(doubtful);
        }
        Ok(())
    }

    /// The path of an input that has changed, once all blocks are added.
    pub fn finish(self) -> Option<String> {
        let is_explained = |path: &String| {
            let inside = format!("{}/", path.trim_end_matches('/'));
            ancestors(path).any(|it| self.moved.contains(it))
                || self.moved.range(inside.clone()..).next().is_some_and(|it| it.starts_with(&inside))
        };
        self.changed.or(self.doubtful.into_iter().find(|path| !is_explained(path)))
    }

    /// How many files a program found in its input folders, if one of its outputs still tells.
    async fn files_given_to(&self, program: &Program) -> Result<Option<u32>> {
        for (_, path) in &program.outputs {
            let node = self.stat(path).await?;
            if let Some(sealed) = node.as_ref().and_then(Node::sealed).filter(|it| it.job == self.job.id) {
                return Ok(sealed.imprint.folder_files);
            }
        }
        Ok(None)
    }

    async fn stat(&self, path: &Path) -> Result<Option<Node>> {
        match self.client.files().stat(path).await {
            Err(error) if error.named::<FileError>().is_some() => Ok(None),
            node => node.map(Some),
        }
    }

    /// Of a directory that only leads to an input, the contents do not count.
    async fn search(&self, top: &Path, is_input: bool) -> Result<Found, Error> {
        let mut found = Found::default();
        let Some(node) = self.stat(top).await? else {
            found.doubtful.extend(is_input.then(|| top.to_string()));
            return Ok(found);
        };
        self.judge(top.to_string(), &node, &mut found);
        let mut directories =
            Vec::from_iter((is_input && node.is_directory()).then(|| (top.to_string(), node.inode)));
        while let Some((directory, inode)) = directories.pop().filter(|_| found.changed.is_none()) {
            let mut entries = pin!(self.client.files().list_directory(inode));
            while let Some(entry) = entries.try_next().await? {
                let path = format!("{}/{}", directory.trim_end_matches('/'), entry.name);
                directories.extend(entry.node.is_directory().then(|| (path.clone(), entry.node.inode)));
                self.judge(path, &entry.node, &mut found);
            }
        }
        Ok(found)
    }

    /// Nothing tells when a program read its input, so each change since the job began counts.
    fn judge(&self, path: String, node: &Node, found: &mut Found) {
        let (began, ended) = (self.job.submitted_at, self.job.finished_at);
        let is_others = node.is_file_of_other_than(self.job.id);
        found.files += u32::from(is_others);
        let moved_at = node.moved_at().or(node.renamed_at());
        if is_others && node.stamped_at() > began || moved_at > ended {
            found.changed.get_or_insert(path);
        } else if moved_at > Some(began) {
            found.doubtful.push(path);
        }
    }
}
