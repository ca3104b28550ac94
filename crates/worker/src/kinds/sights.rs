//! The outputs that a function of a job that reuses has come upon. Its commit decides whether any is a
//! [remnant](tablestack_protocol::remnants).

use super::input_folders::path_within;
use crate::attempt::{Attempt, AttemptError};
use futures::TryStreamExt;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::interpreter::ToWorker;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::remnants::{Sight, is_given};
use tablestack_protocol::{Inode, JobId, Name, Path};

#[derive(Default)]
pub struct Sights {
    others: BTreeMap<Path, Sight>,
    /// One output of the function's own job.
    own: Option<Path>,
    /// The plain directories that the function has listed or looked up, and that earlier jobs have made.
    directories: BTreeMap<Path, Inode>,
    /// What earlier jobs have left, and listings have shown before the function wrote there.
    listed: BTreeSet<Path>,
    /// The names that the function has written, with the directories above them.
    written: BTreeSet<String>,
    removed: BTreeSet<String>,
}

impl Sights {
    pub fn note(&mut self, job: JobId, path: &Path, node: &Node, sight: Sight) {
        if node.is_output() && node.last_job() == Some(job) {
            self.own.get_or_insert_with(|| path.clone());
        } else if node.is_output() && (sight == Sight::File || !self.others.contains_key(path)) {
            self.others.insert(path.clone(), sight);
        } else if !node.is_output() && !node.is_users() && node.last_job() < Some(job) {
            self.directories.insert(path.clone(), node.inode);
        }
    }

    pub fn note_change(&mut self, request: &ToWorker) {
        let (written, removed) = match request {
            ToWorker::Write { path, .. } | ToWorker::MakeDirectory(path) => (Some(path), None),
            ToWorker::Rename { from, to } => (Some(to), Some(from)),
            ToWorker::Delete { path } => (None, Some(path)),
            _ => (None, None),
        };
        self.written.extend(written.into_iter().flat_map(|it| ancestors(it.as_str())).map(String::from));
        self.removed.extend(removed.map(Path::to_string));
    }

    pub fn note_listing(
        &mut self,
        job: JobId,
        directory: &Path,
        entries: &[(Name, Node)],
    ) -> Result<(), AttemptError> {
        for (name, node) in entries.iter().filter(|(_, node)| !node.is_users()) {
            let path = path_within(directory, name)?;
            self.note(job, &path, node, Sight::Name);
            let is_programs_folder = node.is_directory() && node.is_output();
            if node.last_job() < Some(job) && !is_programs_folder && !self.written.contains(path.as_str()) {
                self.listed.insert(path);
            }
        }
        Ok(())
    }

    /// A fresh run would not have listed a name that the function itself makes. One that it removes is only cleared away.
    async fn require_own_unlisted(&self, attempt: &Attempt) -> Result<(), AttemptError> {
        for path in self.listed.iter().filter(|path| self.written.contains(path.as_str())) {
            let is_excused = is_given(&attempt.assignment.given, path.as_str())
                || ancestors(path.as_str()).any(|it| self.removed.contains(it));
            if !is_excused && self.holds_only_written(attempt, path).await? {
                return Err(AttemptError::Failed(format!(
                    "it has listed {path}, which an earlier job left, and which it writes itself; remove it, \
                     write to another folder, or name it with --given if the listing may show it"
                )));
            }
        }
        Ok(())
    }

    async fn holds_only_written(&self, attempt: &Attempt, path: &Path) -> Result<bool, AttemptError> {
        let mut unlisted = Vec::from_iter(self.directories.get(path).map(|&inode| (path.clone(), inode)));
        while let Some((above, directory)) = unlisted.pop() {
            let mut entries = pin!(attempt.client().files().list_directory(directory));
            while let Some(entry) = entries.try_next().await? {
                let path = path_within(&above, &entry.name)?;
                if !self.written.contains(path.as_str()) {
                    return Ok(false);
                }
                unlisted.extend(entry.node.is_directory().then_some((path, entry.node.inode)));
            }
        }
        Ok(true)
    }

    pub async fn tell_commit(mut self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        self.require_own_unlisted(attempt).await?;
        for (path, inode) in self.directories {
            if !is_given(&attempt.assignment.given, path.as_str()) && !is_in_use(attempt, inode).await? {
                self.others.insert(path, Sight::Name);
            }
        }
        for (path, sight) in self.others.into_iter().chain(self.own.map(|path| (path, Sight::Name))) {
            attempt.add_step(FileOp::Saw { path, sight }).await?;
        }
        Ok(())
    }
}

/// Whether a directory holds anything that earlier jobs have not left, or that this job has taken as an input. Otherwise
/// a fresh run may not have the directory.
async fn is_in_use(attempt: &Attempt, directory: Inode) -> Result<bool, AttemptError> {
    let (job, mut unlisted) = (attempt.assignment.job, vec![directory]);
    while let Some(directory) = unlisted.pop() {
        let mut entries = pin!(attempt.client().files().list_directory(directory));
        while let Some(entry) = entries.try_next().await? {
            let node = entry.node;
            if node.is_users()
                || node.last_job() >= Some(job)
                || node.sealed().is_some_and(|it| it.is_read_by(job))
            {
                return Ok(true);
            }
            unlisted.extend(node.is_directory().then_some(node.inode));
        }
    }
    Ok(false)
}
