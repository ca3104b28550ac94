//! What only a task does to its outputs: sealing them, and replacing stale ones.

use super::{Found, Halt, Plan};
use crate::commits::Touched;
use crate::tables::{Key, Need};
use std::collections::BTreeSet;
use std::mem;
use tablestack_engine::OrBroken;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{Mark, Node};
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
        let is_read = node.sealed().is_some_and(|sealed| sealed.is_read_by(job));
        let is_kept = self.system.format().has::<13>() && (node.is_users() || is_read);
        Ok(node.is_directory() == is_directory && node.is_stale_for(job) && !is_input && is_known && !is_kept)
    }

    /// The first and the latest job that lose their output, if this plan is of a job that reuses and replaces `old`.
    pub(super) fn displaced_with(&self, old: &Node) -> Option<(JobId, JobId)> {
        let reuses = self.replaces_stale_but.is_some() && self.system.format().has::<14>();
        let (job, _) = self.writer.filter(|_| reuses && old.is_output())?;
        let latest = old.last_job().filter(|&it| it < job).or(old.displaced().filter(|&it| it < job));
        old.first_job().zip(latest)
    }

    pub(super) fn seal(&mut self, path: &'p Path, mut imprint: Imprint) -> Result<(), Halt> {
        let Some((job, _)) = self.writer.or_broken("only a task seals") else { return Ok(()) };
        let (key, Found { mut node, .. }) = self.existing_or_temporary(path.as_str(), Need::Write)?;
        // A later job that reuses a temporary output takes it over, as if it had replaced it by the same bytes.
        node.require_not_temporary(path.as_str(), node.temporary_of().filter(|&owner| owner <= job))?;
        if imprint.exported.is_some()
            && node.exported().is_none()
            && node.sealed().is_some()
            && !node.is_directory()
        {
            let receipt = Node { inode: self.new_inode(), content: Some(Content::Empty), ..node.clone() };
            self.touch(Touched::Written, path, &receipt);
            self.note_name(&key);
            self.changes.deleted.push(mem::replace(&mut node, receipt));
        }
        let claims = self.claim(path, &node, &mut imprint);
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
            temporary_of: None,
            also_read_by: Box::default(),
            may_be_partial: self.may_be_partial,
            claims,
        };
        self.changes.rows.insert(key, Some(Node { mark: Mark::Sealed(Box::new(sealed)), ..node }));
        Ok(())
    }
}
