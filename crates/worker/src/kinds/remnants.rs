//! What a program's input folders show it of earlier runs.
//!
//! Its own old outputs are hidden from it. The commit is told of all other jobs' outputs, and decides whether any is a
//! [remnant](tablestack_protocol::remnants).

use super::input_folders::{InputFolder, path_within};
use super::reuse::OldOutputs;
use crate::attempt::{Attempt, AttemptError};
use std::collections::BTreeSet;
use std::ops::Bound;
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::outside::name_of;
use tablestack_protocol::remnants::{Reader, is_given};
use tablestack_protocol::{Format, Inode, JobId, Path};

/// The suffixes of a folder's nodes that a program is not shown.
pub type Hidden<'f> = BTreeSet<&'f str>;

pub struct Remnants<'a> {
    pub(super) job: JobId,
    pub(super) reuses: bool,
    /// Whether the task comes after a program or a function.
    pub(super) has_lineage: bool,
    pub(super) old: &'a OldOutputs,
    given: Box<[Path]>,
    maker: u32,
    is_before14: bool,
}

impl<'a> Remnants<'a> {
    pub fn new(task: &Assignment, old: &'a OldOutputs, maker: u32) -> Remnants<'a> {
        let (has_lineage, is_before14) = (task.lineage.is_some(), !Format::agreed().has::<14>());
        Remnants {
            job: task.job,
            reuses: task.reuses,
            has_lineage,
            old,
            given: task.given.clone(),
            maker,
            is_before14,
        }
    }

    /// What the run that made the old outputs may have lacked. That run lacked what its job added later, but an output
    /// that was made again can be later too. No program is shown this view: only its seal is compared.
    pub fn hidden_before<'f>(&self, folder: &'f InputFolder, hides_later: bool) -> Option<Hidden<'f>> {
        let (own, first) = (self.own_nodes(folder, |_| true), self.old.sealed().next()?.top());
        let writer = |node: &Node| node.writer().map(|(job, _)| job);
        let runs = [writer(first), first.last_job()];
        let is_later = |suffix: &str, node: &Node| {
            node.is_output()
                && runs.contains(&writer(node))
                && node.stamped_at() >= first.stamped_at()
                && !path_within(&folder.path, suffix).is_ok_and(|path| is_given(&self.given, path.as_str()))
        };
        let hidden =
            hide(folder, |suffix, node| own.contains(&node.inode) || hides_later && is_later(suffix, node));
        (!self.is_before14 || self.require_none_before14(folder, &hidden).is_ok()).then_some(hidden)
    }

    /// What a program that runs is not shown. If the folder holds a remnant, it fails before its work.
    pub fn hidden_from_run<'f>(&self, folder: &'f InputFolder) -> Result<Hidden<'f>, AttemptError> {
        let own = self.own_nodes(folder, |maker| maker == Some(self.maker));
        let hidden = hide(folder, |_, node| own.contains(&node.inode));
        if self.is_before14 {
            self.require_none_before14(folder, &hidden)?;
        }
        let shown = self.outputs_shown(folder, &hidden)?;
        let reader = Reader {
            job: self.job,
            given: &self.given,
            is_first: !self.has_lineage && shown.iter().all(|(_, node)| node.last_job() != Some(self.job)),
            old_output: self.old.sealed().next().map(|old| old.top()),
            is_reused: false,
        };
        let seen = shown.iter().map(|(path, node)| (path.as_str(), *node, folder.sight()));
        reader.objection(seen).map_or(Ok(hidden), |why| Err(AttemptError::Failed(why)))
    }

    pub async fn tell_commit(
        &self,
        attempt: &mut Attempt,
        folder: &InputFolder,
        hidden: &Hidden<'_>,
    ) -> Result<(), AttemptError> {
        for (path, _) in self.outputs_shown(folder, hidden)? {
            attempt.add_step(FileOp::Saw { path, sight: folder.sight() }).await?;
        }
        Ok(())
    }

    /// The other jobs' outputs and empty directories, and one output of this job if there is any.
    fn outputs_shown<'f>(
        &self,
        folder: &'f InputFolder,
        hidden: &Hidden,
    ) -> Result<Vec<(Path, &'f Node)>, AttemptError> {
        if !self.reuses || self.is_before14 {
            return Ok(Vec::new());
        }
        let is_empty_directory = |suffix: &str| {
            let next = folder.tree.range::<str, _>((Bound::Excluded(suffix), Bound::Unbounded)).next();
            suffix.ends_with('/') && next.is_none_or(|(next, _)| !next.starts_with(suffix))
        };
        let shown =
            folder.tree.iter().filter(|(suffix, node)| !node.is_users() && !hidden.contains(suffix.as_str()));
        let own = shown.clone().find(|(_, node)| node.is_output() && node.last_job() == Some(self.job));
        let others = shown.filter(|(suffix, node)| {
            node.last_job() != Some(self.job) && (node.is_output() || is_empty_directory(suffix))
        });
        others.chain(own).map(|(suffix, node)| Ok((folder.path_of(suffix)?, node))).collect()
    }

    /// Fails if a later job has replaced something in the folder that this job may have made. The task's own outputs are
    /// no input.
    pub fn require_not_overtaken(&self, folder: &InputFolder) -> Result<(), AttemptError> {
        let own = self.own_nodes(folder, |_| true);
        let is_overtaken = |node: &Node| match self.reuses {
            true => node.has_overtaken(self.job),
            false => node.has_replaced_output_of(self.job),
        };
        let found = folder.tree.iter().find(|(_, node)| is_overtaken(node) && !own.contains(&node.inode));
        let Some((suffix, _)) = found else { return Ok(()) };
        let path = name_of(path_within(&folder.path, suffix)?.as_str());
        Err(AttemptError::Failed(format!("it reads {path}, which a later job has replaced")))
    }

    /// All the nodes of those old outputs whose maker `is_own`. A URL's folder also keeps what the task made before its
    /// last run.
    fn own_nodes(&self, folder: &InputFolder, is_own: impl Fn(Option<u32>) -> bool) -> BTreeSet<Inode> {
        let own =
            self.old.sealed().filter(|old| old.top().sealed().is_some_and(|it| is_own(it.imprint.maker)));
        let older = folder.tree.iter().filter(|(suffix, node)| {
            node.sealed().is_some_and(|it| it.claims.is_some() && it.imprint.maker == Some(self.maker))
                && path_within(&folder.path, suffix).is_ok_and(|path| self.old.covers(&path))
        });
        own.flat_map(|old| old.tree.values())
            .chain(older.map(|(_, node)| node))
            .map(|node| node.inode)
            .collect()
    }
}

/// The suffixes of the nodes to hide, and of the directories that tasks have made only for those.
fn hide(folder: &InputFolder, is_hidden: impl Fn(&str, &Node) -> bool) -> Hidden<'_> {
    let (mut hidden, mut emptied, mut needed) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    // In this order, a directory comes after all that it holds.
    for (suffix, node) in folder.tree.iter().rev().filter(|(suffix, _)| !suffix.is_empty()) {
        let suffix = suffix.as_str();
        let parent = &suffix[..suffix.trim_end_matches('/').rfind('/').map_or(0, |slash| slash + 1)];
        if is_hidden(suffix, node) || emptied.contains(suffix) && !needed.contains(suffix) && !node.is_users()
        {
            hidden.insert(suffix);
            emptied.insert(parent);
        } else {
            needed.insert(parent);
        }
    }
    hidden
}
