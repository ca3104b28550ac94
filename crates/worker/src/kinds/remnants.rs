//! What an earlier run has left in the folders that a task reads, and a fresh run would not find there.
//!
//! A program's own old outputs are hidden from it. Any other remnant fails it: the task that made that one may have been
//! dropped from the job or be yet to run, or the file may be meant as an input. Only the user can tell.

use super::input_folders::{InputFolder, path_within};
use super::program_inputs::Input;
use super::reuse::OldOutputs;
use crate::attempt::AttemptError;
use std::collections::BTreeSet;
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::files::Node;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::{Inode, JobId, Name, Path};

pub struct Remnants<'a> {
    job: JobId,
    reuses: bool,
    /// Whether the task comes after a program or a function.
    has_lineage: bool,
    maker: u32,
    old: &'a OldOutputs,
}

impl<'a> Remnants<'a> {
    pub fn new(task: &Assignment, old: &'a OldOutputs, maker: u32) -> Remnants<'a> {
        Remnants { job: task.job, reuses: task.reuses, has_lineage: task.lineage.is_some(), maker, old }
    }

    /// The folder as the run that made the old outputs may have seen it. That run lacked what its job added later,
    /// but an output that was made again can be later too. No program is given this: only its seal is compared.
    pub fn as_before(&self, folder: &InputFolder, hides_later: bool) -> Option<Input> {
        let (own, first) = (self.own_nodes(|_| true), self.old.sealed().next()?.top());
        let writer = |node: &Node| node.writer().map(|(job, _)| job);
        let runs = [writer(first), first.last_job()];
        let is_later = |node: &Node| {
            let is_output = !node.is_users() && (!node.is_directory() || node.sealed().is_some());
            is_output && runs.contains(&writer(node)) && node.stamped_at() >= first.stamped_at()
        };
        let hidden = hide(folder, |node| own.contains(&node.inode) || hides_later && is_later(node));
        self.find(folder, &hidden).is_none().then(|| folder.input(&hidden))
    }

    /// The folder as the program is to see it.
    pub fn as_if_fresh(&self, folder: &InputFolder) -> Result<Input, AttemptError> {
        let own = self.own_nodes(|maker| maker == Some(self.maker));
        let hidden = hide(folder, |node| own.contains(&node.inode));
        match self.find(folder, &hidden) {
            None => Ok(folder.input(&hidden)),
            Some(suffix) => Err(left_over(path_within(&folder.path, suffix)?.as_str())),
        }
    }

    /// Fails if a later job has replaced something in the folder that this job may have made. The task's own outputs are
    /// no input.
    pub fn require_not_overtaken(&self, folder: &InputFolder) -> Result<(), AttemptError> {
        let own = self.own_nodes(|_| true);
        let is_overtaken = |node: &Node| match self.reuses {
            true => node.sealed().is_some_and(|it| it.imprint.has_overtaken(self.job)),
            false => node.displaced() == Some(self.job),
        };
        let found = folder.tree.iter().find(|(_, node)| is_overtaken(node) && !own.contains(&node.inode));
        let Some((suffix, _)) = found else { return Ok(()) };
        let path = path_within(&folder.path, suffix)?;
        Err(AttemptError::Failed(format!("it reads {path}, which a later job has replaced")))
    }

    /// All the nodes of those old outputs whose maker `is_own`.
    fn own_nodes(&self, is_own: impl Fn(Option<u32>) -> bool) -> BTreeSet<Inode> {
        let own =
            self.old.sealed().filter(|old| old.top().sealed().is_some_and(|it| is_own(it.imprint.maker)));
        own.flat_map(|old| old.tree.values()).map(|node| node.inode).collect()
    }

    /// A remnant that is not hidden.
    fn find<'f>(&self, folder: &'f InputFolder, hidden: &BTreeSet<&str>) -> Option<&'f str> {
        if !self.reuses {
            return None;
        }
        let outputs = folder.tree.iter().filter(|(suffix, node)| {
            (!node.is_directory() || node.sealed().is_some()) && !hidden.contains(suffix.as_str())
        });
        let mut earlier = outputs.clone().filter(|(_, node)| node.last_job().is_some_and(|it| it < self.job));

        // A task that waits for nothing may be run alone, on what came before it in its earlier job.
        let own = self.old.sealed().next().map(|old| old.top());
        let is_of_earlier_run = |node: &Node| {
            own.is_some_and(|own| {
                node.last_job() == own.last_job()
                    && (self.has_lineage || node.stamped_at() > own.stamped_at())
            })
        };
        let of_earlier_run = earlier.clone().find(|(_, node)| is_of_earlier_run(node));

        // If the folder is itself a program's output, what that program put into it is meant.
        let seal = |node: &Node| node.sealed().map(|it| it.imprint.seal);
        let folders_seal = folder.tree.get("").and_then(seal);
        let is_written_to =
            !hidden.is_empty() || outputs.clone().any(|(_, node)| node.last_job() == Some(self.job));
        let beside_new =
            earlier.find(|(_, node)| is_written_to && (folders_seal.is_none() || seal(node) != folders_seal));
        of_earlier_run.or(beside_new).map(|(suffix, _)| suffix.as_str())
    }
}

/// The outputs that a function has come upon by listing directories. Libraries list the directories that they write into,
/// so an earlier job's output fails the task only if it was opened.
#[derive(Default)]
pub struct ListedRemnants {
    directories: BTreeSet<String>,
    own: BTreeSet<String>,
    earlier: BTreeSet<String>,
}

impl ListedRemnants {
    pub fn note_listing(&mut self, job: JobId, directory: &Path, entries: &[(Name, Node)]) {
        let directory = directory.as_str().trim_end_matches('/');
        self.directories.insert(directory.into());
        entries.iter().for_each(|(name, node)| self.note(job, format!("{directory}/{name}"), node));
    }

    pub fn note(&mut self, job: JobId, path: String, node: &Node) {
        let is_output = !node.is_users() && (!node.is_directory() || node.sealed().is_some());
        match node.last_job().filter(|_| is_output) {
            Some(last) if last == job => _ = self.own.insert(path),
            Some(last) if last < job => _ = self.earlier.insert(path),
            _ => {}
        }
    }

    /// Fails if one search has led both to outputs of this job and to an earlier job's that was opened.
    pub fn require_none<'a>(&self, opened: impl Iterator<Item = &'a Path>) -> Result<(), AttemptError> {
        let fruitful = BTreeSet::from_iter(self.own.iter().flat_map(|path| self.searches(path)));
        let mut earlier =
            opened.flat_map(|path| ancestors(path.as_str())).filter(|it| self.earlier.contains(*it));
        let remnant = earlier.find(|path| self.searches(path).iter().any(|it| fruitful.contains(it)));
        remnant.map_or(Ok(()), |path| Err(left_over(path)))
    }

    /// The searches that lead to `path`: a listed directory, and what follows the names that listings have given.
    /// So `/parts/*/out` is `("/parts", "/out")`, and a walk through `/parts` is `("/parts", "")`.
    fn searches<'p>(&self, path: &'p str) -> Vec<(&'p str, &'p str)> {
        let (mut searches, mut listed_to) = (Vec::new(), path.len());
        for (slash, _) in path.rmatch_indices('/') {
            match self.directories.contains(&path[..slash]) {
                true => searches.push((&path[..slash], &path[listed_to..])),
                false => listed_to = slash,
            }
        }
        searches
    }
}

fn left_over(path: &str) -> AttemptError {
    AttemptError::Failed(format!(
        "its input folder holds what a fresh run would find, and also {path}, which an earlier job left there; \
         remove that, or have this task wait for one that makes it"
    ))
}

/// The suffixes of the nodes to hide, and of the directories that tasks have made only for those.
fn hide(folder: &InputFolder, is_hidden: impl Fn(&Node) -> bool) -> BTreeSet<&str> {
    let (mut hidden, mut emptied, mut needed) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    // In this order, a directory comes after all that it holds.
    for (suffix, node) in folder.tree.iter().rev().filter(|(suffix, _)| !suffix.is_empty()) {
        let suffix = suffix.as_str();
        let parent = &suffix[..suffix.trim_end_matches('/').rfind('/').map_or(0, |slash| slash + 1)];
        if is_hidden(node) || emptied.contains(suffix) && !needed.contains(suffix) && !node.is_users() {
            hidden.insert(suffix);
            emptied.insert(parent);
        } else {
            needed.insert(parent);
        }
    }
    hidden
}
