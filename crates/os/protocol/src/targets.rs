//! The one list of all that a task's work names. Its [reads](crate::tasks::Spec::reads) are apart from its work.

use crate::Path;
use crate::outside::{Transfers, Url};
use crate::programs::Program;
use crate::tasks::{Outputs, Work};

#[derive(Clone, Copy)]
pub enum Target<'a> {
    Path(&'a Path),
    Url(&'a Url),
}

/// `All` means a folder, with all that it holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    Reads,
    ReadsAll,
    Writes,
    WritesAll,
    /// It deletes a file or a folder, or moves it away.
    Removes,
}

impl Work {
    /// Replicas go by this order. Every field is named, so that a new one cannot be overlooked.
    pub fn targets(&self) -> impl Iterator<Item = (Target<'_>, Verb)> {
        let (mut folders, mut outputs, mut urls_in, mut urls_out): (&[_], &[_], &[_], &[_]) =
            Default::default();
        let (writes, renames, deletes): (&[_], &[_], &[_]) = match self {
            Work::Sim { outputs, sleep_ms: _ } | Work::Collect { outputs } => {
                let Outputs { writes, renames, deletes, sends: _, temporary: _ } = outputs;
                (writes, renames, deletes)
            }
            Work::Exec(program) => {
                let Program {
                    input_folders,
                    outputs: made,
                    deletes,
                    outside,
                    command: _,
                    inputs: _,
                    temporary: _,
                } = &**program;
                // An export publishes what its program has named.
                if let Some(Transfers { inputs, outputs, exports: _ }) = outside.as_deref() {
                    (urls_in, urls_out) = (inputs, outputs);
                }
                (folders, outputs) = (input_folders, made);
                (&[], &[], deletes)
            }
            Work::Python { call: _, temporary: _ } => Default::default(),
        };
        let reading = |name: &str| if name.ends_with('/') { Verb::ReadsAll } else { Verb::Reads };
        let writing = |name: &str| if name.ends_with('/') { Verb::WritesAll } else { Verb::Writes };
        let moves = renames.iter().flat_map(|(from, to)| [(from, Verb::Removes), (to, Verb::WritesAll)]);
        let paths = (folders.iter().map(|(_, path)| (path, Verb::ReadsAll)))
            .chain(writes.iter().map(|(path, _)| (path, Verb::Writes)))
            .chain(outputs.iter().map(move |(name, path)| (path, writing(name))))
            .chain(moves)
            .chain(deletes.iter().map(|path| (path, Verb::Removes)));
        let urls = (urls_in.iter().map(move |(name, url)| (url, reading(name))))
            .chain(urls_out.iter().map(move |(name, url)| (url, writing(name))));
        paths
            .map(|(path, verb)| (Target::Path(path), verb))
            .chain(urls.map(|(url, verb)| (Target::Url(url), verb)))
    }

    /// The [targets](Work::targets) in the cluster that have one of these verbs.
    pub fn paths(&self, verbs: &[Verb]) -> impl Iterator<Item = (&Path, Verb)> {
        self.targets().filter_map(|(target, verb)| match target {
            Target::Path(path) if verbs.contains(&verb) => Some((path, verb)),
            Target::Path(_) | Target::Url(_) => None,
        })
    }
}
