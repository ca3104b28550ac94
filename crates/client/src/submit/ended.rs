//! A file that is submitted again under the name of a job that is done.
//!
//! A script that has lost its connection must get that job's outcome. But a nightly command with a fixed name looks just
//! the same, and must not take yesterday's success for today's. So the old success is repeated only on proof: every input
//! of the job's programs is a cluster file, which is seen unchanged, or which the job has removed itself.

use super::sections::{self, Whole};
use crate::{Client, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use tablestack_jobfile::plan::Placed;
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::jobs::{Job, JobRefusal, JobState};
use tablestack_protocol::outside::Transfers;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::programs::Program;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Name, Path, refusals};

/// How many inputs are looked up at a time.
const WINDOW: usize = 64;

refusals! {
    pub enum Unproven as Declined {
        #[error("nothing ran: job {job} has already ended, and nothing shows whether {input} has changed since; \
                 choose another name, or remove that job. `tablestack job wait` gives its outcome")]
        Input { job: Name, input: String },
    }
}

/// Looks for an input of the job's programs that may have changed since a program read it.
pub(super) struct InputCheck<'a> {
    client: &'a Client,
    job: &'a Job,
    /// An input that the job cannot have changed itself.
    changed: Option<String>,
    /// An input of a kind that keeps no record of its changes.
    unprovable: Option<String>,
    /// Inputs that have gone or moved. A later line may show that the job did that.
    doubtful: BTreeSet<String>,
    /// The paths that the job deletes, or moves from or to.
    moved: BTreeSet<String>,
}

impl<'a> InputCheck<'a> {
    pub fn new(client: &'a Client, job: &'a Job) -> InputCheck<'a> {
        let (changed, unprovable, doubtful, moved) = Default::default();
        InputCheck { client, job, changed, unprovable, doubtful, moved }
    }

    pub async fn add(&mut self, block: Placed) -> Result<()> {
        if self.job.state != JobState::Done || self.changed.is_some() {
            return Ok(());
        }
        let mut inputs = BTreeSet::new();
        sections::tasks_of(&block).for_each(|task| self.note(&task, &mut inputs));
        let above = BTreeSet::from_iter(inputs.iter().flat_map(|path| ancestors(path.as_str())));
        let paths = Vec::from_iter(above.into_iter().filter_map(|path| Path::of_any_length(path).ok()));
        let lookups = Vec::from_iter(paths.iter().map(|path| self.stat(path)));
        let nodes: Vec<_> = stream::iter(lookups).buffered(WINDOW).try_collect().await?;
        for (path, node) in paths.iter().zip(nodes) {
            match node {
                Some(node) => self.judge(path, &node, inputs.contains(path)),
                None => self.doubtful.extend(inputs.contains(path).then(|| path.to_string())),
            }
        }
        Ok(())
    }

    /// Comes once all blocks are added.
    pub fn finish(self) -> Result<()> {
        let is_unexplained = |path: &String| !ancestors(path).any(|it| self.moved.contains(it));
        match (self.changed.or(self.doubtful.into_iter().find(is_unexplained)), self.unprovable) {
            (Some(path), _) => Err(Error::refused(JobRefusal::InputChanged(path))),
            (None, Some(input)) => Err(Error::refused(Unproven::Input { job: self.job.name.clone(), input })),
            (None, None) => Ok(()),
        }
    }

    fn note(&mut self, task: &Whole, inputs: &mut BTreeSet<Path>) {
        let unprovable = match task.work() {
            Some(Work::Exec(program)) => {
                // Every field is named, so that a new kind of input cannot be overlooked.
                let Program { command: _, inputs: _, outputs: _, input_folders, deletes, temporary, outside } =
                    *program;
                let Transfers { inputs: urls, outputs: _, exports: _ } = *outside.unwrap_or_default();
                inputs.extend(task.reads());
                self.moved.extend(deletes.iter().chain(&temporary).map(Path::to_string));
                let folder = input_folders.first().map(|(_, path)| format!("its input folder {path}"));
                folder.or(urls.first().map(|(_, url)| format!("its input {url}")))
            }
            Some(Work::Sim { outputs, .. } | Work::Collect { outputs }) => {
                let renamed = outputs.renames.iter().flat_map(|(from, to)| [from, to]);
                self.moved
                    .extend(renamed.chain(&outputs.deletes).chain(&outputs.temporary).map(Path::to_string));
                None
            }
            Some(Work::Python { .. }) | None => Some(format!("an input of task {}", task.id)),
        };
        self.unprovable = self.unprovable.take().or(unprovable);
    }

    async fn stat(&self, path: &Path) -> Result<Option<Node>> {
        match self.client.files().stat(path).await {
            Err(error) if error.named::<FileError>().is_some() => Ok(None),
            node => node.map(Some),
        }
    }

    /// Nothing tells when a program read its input, so each change since the job began counts.
    fn judge(&mut self, path: &Path, node: &Node, is_input: bool) {
        let (began, ended) = (self.job.submitted_at, self.job.finished_at);
        let is_own = !node.is_users() && node.writer().is_some_and(|(job, _)| job == self.job.id);
        let is_replaced = if node.is_directory() { is_input } else { !is_own && node.stamped_at() > began };
        let moved_at = node.moved_at().or(node.renamed_at());
        if is_replaced || moved_at > ended {
            self.changed.get_or_insert(path.to_string());
        } else if moved_at > Some(began) {
            self.doubtful.insert(path.to_string());
        }
    }
}
