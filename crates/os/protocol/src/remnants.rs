//! Which outputs of earlier jobs a task may see, in a job that reuses.
//!
//! Such an output is either an input that another job has prepared, or a *remnant*: an earlier run of this job made it, by
//! a task that has since been dropped, edited or not yet run. The rows of the two can be alike. So an earlier job's output
//! counts as a remnant unless a fact shows it to be an input.

pub use crate::files::Sight;

use crate::files::Node;
use crate::outside::name_of;
use crate::path::ancestors;
use crate::{Format, JobId, Path, Refusal, ensure, refusals};
use serde::{Deserialize, Serialize};

/// The most paths that a job can be given.
const MAX_GIVEN: usize = 64;

/// Tells one of a job's partitions that the earlier jobs' outputs at and below these paths are inputs. It needs format 14.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GivePaths {
    pub job: JobId,
    pub paths: Vec<Path>,
}

impl GivePaths {
    pub fn check(&self) -> Result<(), Refusal> {
        ensure(self.paths.len() <= MAX_GIVEN, GivenRefusal::TooMany(MAX_GIVEN))
    }
}

refusals! {
    pub enum GivenRefusal as Malformed {
        #[error("a job can be given at most {0} paths; name a folder above them")]
        TooMany(usize),
        #[error("a job can be given paths only after `tablestack upgrade`")]
        NotUpgraded,
    }
}

/// A program or a function of a job that reuses.
pub struct Reader<'a> {
    pub job: JobId,
    pub given: &'a [Path],
    /// Whether it waits for no task, and has seen no output of its own job. No task can then have owed it a file.
    pub is_first: bool,
    /// One of the outputs that a program left when it was last done.
    pub old_output: Option<&'a Node>,
    pub is_reused: bool,
}

/// Whether `path` lies at or below one of the `given` paths, or is a directory on the way to one.
pub fn is_given(given: &[Path], path: &str) -> bool {
    let holds = |top: &str, path: &str| top == "/" || ancestors(path).any(|it| it == top);
    given.iter().any(|it| holds(it.as_str(), path) || holds(path, it.as_str()))
}

impl Reader<'_> {
    /// Whether an earlier job's output is given, or the task is reused and had it from another job when it was last done.
    ///
    /// Only a matching seal shows that the same programs come before the task as then. Without that, its last run may
    /// have been in a piece of the very pipeline that left the file.
    pub fn is_known_input(&self, path: &str, node: &Node) -> bool {
        let last_run =
            self.old_output.and_then(Node::sealed).filter(|it| self.is_reused && !it.may_be_partial);
        let was_input = last_run.zip(node.last_job()).is_some_and(|(run, left_by)| left_by != run.job);
        was_input || is_given(self.given, path)
    }

    pub fn is_remnant(&self, path: &str, node: &Node, sight: Sight) -> bool {
        let Some(left_by) = node.last_job().filter(|&it| it < self.job && !node.is_users()) else {
            return false;
        };
        if self.is_known_input(path, node) || node.sealed().is_some_and(|it| it.is_read_by(self.job)) {
            return false;
        }
        // Its last run added this to the folder after the task itself.
        let is_later = |own: &Node| own.last_job() == Some(left_by) && node.stamped_at() > own.stamped_at();
        !self.is_first || sight == Sight::InFolder && !self.is_reused && self.old_output.is_some_and(is_later)
    }

    /// The error of a task that has seen these nodes, if any is a remnant. It names the likeliest leftover: the newest file.
    pub fn objection<'n, P: AsRef<str>>(
        &self,
        seen: impl Iterator<Item = (P, &'n Node, Sight)>,
    ) -> Option<String> {
        let remnants =
            Vec::from_iter(seen.filter(|(path, node, sight)| self.is_remnant(path.as_ref(), node, *sight)));
        let (path, ..) =
            remnants.iter().max_by_key(|(_, node, _)| (!node.is_directory(), node.last_job()))?;
        let others =
            if remnants.len() > 1 { format!(" (with {} more)", remnants.len() - 1) } else { String::new() };
        let path = if Format::in_force().has::<15>() { name_of(path.as_ref()) } else { path.as_ref().into() };
        Some(format!(
            "it reads {path}, which an earlier job left{others}, and which this job has neither made nor reused; \
             remove it, have this task wait for one that makes it, or name it with --given if it is meant as an input"
        ))
    }
}
