//! What only a task does to its outputs: sealing them, declaring them temporary, and replacing stale ones.

use super::{Foreign, Found, Halt, Plan};
use crate::tables::{Key, Need, Temporary};
use std::collections::BTreeSet;
use tablestack_engine::OrBroken;
use tablestack_protocol::files::{FileError, Mark, Node, VersionId};
use tablestack_protocol::seals::{Imprint, Sealed};
use tablestack_protocol::{Inode, JobId, Path};

impl<'p> Plan<'_, 'p> {
    /// Lets a task's new names replace those that are [stale](Node::is_stale_for), other than its own `inputs`.
    pub fn replace_stale(&mut self, inputs: BTreeSet<Inode>, is_program: bool) {
        self.is_program = is_program;
        self.replaces_stale_but = Some(inputs);
    }

    /// Whether there is a stale node at `key`, which the plan may replace. A program's worker must have seen
    /// that very version, and a folder's tree under a watch which still lasts.
    pub(super) fn has_stale(&mut self, key: &Key, is_directory: bool) -> Result<bool, Halt> {
        let (Some(_), Some((job, _))) = (&self.replaces_stale_but, self.writer) else { return Ok(false) };
        let Some(Found { node, .. }) = self.get_last(key, Need::Write)? else { return Ok(false) };
        let is_input = self.replaces_stale_but.as_ref().is_some_and(|inputs| inputs.contains(&node.inode));
        let is_known = !(is_directory || self.is_program) || self.expected.contains(&node.inode);
        let is_read = node.sealed().is_some_and(|sealed| sealed.read_by == Some(job));
        let is_kept = self.system.format().has::<13>() && (node.is_users() || is_read);
        Ok(node.is_directory() == is_directory && node.is_stale_for(job) && !is_input && is_known && !is_kept)
    }

    /// The latest job that has made or reused the program's output at `path`.
    pub fn job_of_output(&mut self, path: &'p Path) -> Option<JobId> {
        self.step(|plan| Ok(plan.existing(path.as_str(), Need::Read)?.1.node.sealed().map(|it| it.job)))?
    }

    /// If another job left the program's output at `path`, says which. One from an earlier job is marked as read by `job`.
    pub fn read_foreign_output(&mut self, path: &'p str, job: JobId) -> Option<Foreign> {
        self.step(|plan| {
            let (key, Found { mut node, .. }) = plan.existing(path, Need::Read)?;
            let Mark::Sealed(sealed) = &mut node.mark else { return Ok(None) };
            if sealed.imprint.has_overtaken(job) {
                return Ok(Some(Foreign::Overtaking));
            }
            let earlier = (sealed.job < job).then_some(Foreign::Earlier(sealed.job));
            if earlier.is_some() && sealed.read_by < Some(job) {
                sealed.read_by = Some(job);
                plan.get_last(&key, Need::Write)?;
                plan.changes.rows.insert(key, Some(node));
            }
            Ok(earlier)
        })?
    }

    /// Refuses the plan if a later job has reused the output at `path`, or a user has made the file their own.
    pub fn require_owner(&mut self, path: &'p Path, job: JobId) {
        self.step(|plan| {
            let (_, Found { node, .. }) = plan.existing(path.as_str(), Need::Read)?;
            let is_anothers = node.last_job() > Some(job) || !node.is_directory() && node.is_users();
            if is_anothers { Err(FileError::Changed(path.to_string()).into()) } else { Ok(()) }
        });
    }

    /// The task must have made the node at `path`, or have reused and sealed it, in this transaction.
    pub(super) fn declare_temporary(&mut self, path: &'p Path) -> Result<(), Halt> {
        let key = self.locate(path.as_str(), (Need::Read, Need::Read))?;
        let job = self.writer.map(|(job, _)| job).filter(|_| self.system.format().has::<13>());
        let is_own =
            |node: &&Node| node.writer() == self.writer || node.sealed().is_some() && node.last_job() >= job;
        let node = self.changes.rows.get(&key).and_then(Option::as_ref).filter(is_own);
        let mut node = node.ok_or_else(|| FileError::NotAnOutput(path.to_string()))?.clone();
        if node.is_directory() {
            // A name that anybody adds to the folder ends this watch, and so saves the folder from deletion.
            node = node.watched(self.new_inode().0, self.system.format());
            self.change_paths(key.clone(), Some(node.clone()));
        }
        let version = VersionId::of(&node);
        let output = Temporary { path: path.clone(), has_moved: false, directory: key.directory, version };
        self.changes.temporaries.push(output);
        Ok(())
    }

    pub(super) fn seal(&mut self, path: &'p Path, imprint: Imprint) -> Result<(), Halt> {
        let Some((job, _)) = self.writer.or_broken("only a task seals") else { return Ok(()) };
        let (key, Found { node, .. }) = self.existing(path.as_str(), Need::Write)?;
        let job = node.sealed().map_or(job, |earlier| earlier.job.max(job));
        let (first, lead_micros) = (node.first_version(), node.lead_micros());
        let unix = node.unix().cloned().map(Box::new);
        let sealed = Sealed {
            first,
            writer: node.writer(),
            job,
            imprint,
            lead_micros,
            watch: None,
            unix,
            read_by: None,
            names_watch: None,
            renamed_at: node.renamed_at(),
        };
        self.changes.rows.insert(key, Some(Node { mark: Mark::Sealed(Box::new(sealed)), ..node }));
        Ok(())
    }
}
