//! Telling the earlier jobs whose outputs a later job deletes as temporary ones.
//!
//! A file's row says whose output it has replaced, so that the loser's readers fail. A deletion takes that along, and a third job
//! could then write the path unnoticed. So the output's [ticket](super::temporaries) first makes a [detour](super::detours),
//! and leaves a row on every partition. One row serves all the outputs that a job has taken from another.

use crate::tables::Scheduler;
use tablestack_engine::Txn;
use tablestack_files::Loss;
use tablestack_protocol::path::{parts, split};
use tablestack_protocol::{JobId, Path};

/// How many paths a row has at most.
const MOST_PATHS: usize = 32;

impl Scheduler {
    /// A new row drops those whose losers have all been removed.
    pub(super) fn note_takeover(&mut self, txn: &mut Txn, job: JobId, first: JobId, outputs: &[Path]) {
        let before = self.takeovers.get(&(job, first));
        let mut paths = before.cloned().unwrap_or_default();
        txn.spend(outputs.len());
        outputs.iter().for_each(|output| cover(&mut paths, output));
        if before == Some(&paths) {
            return;
        }
        if before.is_none() {
            txn.spend(self.takeovers.len());
            let has_loser = |&(taker, first): &(JobId, JobId)| {
                taker > self.newest_job
                    || self.parts.range(first..).next().is_some_and(|(&it, _)| it < taker)
                    || self.empty_parts.iter_from(&first).next().is_some_and(|&(it, _)| it < taker)
            };
            let outdated = Vec::from_iter(self.takeovers.iter().map(|row| row.0).filter(|it| !has_loser(it)));
            outdated.iter().for_each(|key| _ = self.takeovers.remove(key));
        }
        self.takeovers.insert((job, first), paths);
    }

    /// Between the first job and the taker, any that `reuses` may have had the output.
    pub(crate) fn losses(&self, job: JobId, reuses: bool) -> Vec<Loss<'_>> {
        let later = self.takeovers.iter_from(&(job, job));
        let losses = later.filter(|&&((_, first), _)| first == job || reuses && first < job);
        losses
            .map(|((taker, first), paths)| Loss {
                taker: *taker,
                only_at: (*first != job).then_some(&paths[..]),
            })
            .collect()
    }
}

/// Sees to it that `output` lies at or below one of the `paths`. If they become too many, the deepest give way to their folders.
fn cover(paths: &mut Vec<Path>, output: &Path) {
    if paths.iter().any(|it| it.contains(output)) {
        return;
    }
    paths.retain(|it| !output.contains(it));
    paths.push(output.clone());
    while paths.len() > MOST_PATHS {
        let depth = |path: &Path| parts(path.as_str()).count();
        let deepest = paths.iter().map(depth).max();
        for path in paths.iter_mut().filter(|it| Some(depth(it)) == deepest) {
            let folder = split(path.as_str()).and_then(|(folder, _)| Path::of_any_length(folder).ok());
            *path = folder.unwrap_or_else(Path::root);
        }
        paths.sort_unstable();
        paths.dedup();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_outputs_are_covered_by_their_folders() {
        let covering = |outputs: &mut dyn Iterator<Item = String>| {
            let mut paths = Vec::new();
            outputs.for_each(|it| cover(&mut paths, &it.parse().unwrap()));
            Vec::from_iter(paths.iter().map(Path::to_string))
        };
        assert_eq!(covering(&mut (0..2).map(|it| format!("/a/{it}"))), ["/a/0", "/a/1"]);
        assert_eq!(covering(&mut (0..999).map(|it| format!("/a/{}/{it}", it % 2))), ["/a/0", "/a/1"]);
        assert_eq!(covering(&mut (0..999).map(|it| format!("/a/{it}/part"))), ["/a"]);
        assert_eq!(covering(&mut (0..999).map(|it| format!("/{it}"))), ["/"]);
    }
}
