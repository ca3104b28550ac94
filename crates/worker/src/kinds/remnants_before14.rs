//! How a worker guesses at remnants until its cluster is upgraded to format 14. Before that, a commit cannot look for them,
//! and a job cannot be given paths.

use super::input_folders::{InputFolder, path_within};
use super::remnants::Remnants;
use crate::attempt::AttemptError;
use std::collections::BTreeSet;
use tablestack_protocol::files::Node;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::{JobId, Name, Path};

impl Remnants<'_> {
    pub fn require_none_before14(
        &self,
        folder: &InputFolder,
        hidden: &BTreeSet<&str>,
    ) -> Result<(), AttemptError> {
        let Some(suffix) = self.find(folder, hidden) else { return Ok(()) };
        Err(left_over(path_within(&folder.path, suffix)?.as_str()))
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
        match node.last_job().filter(|_| node.is_output()) {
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
