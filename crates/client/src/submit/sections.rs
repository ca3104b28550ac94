//! The tasks of a block, each with its [sections](tablestack_protocol::sections) joined again.

use std::collections::BTreeMap;
use tablestack_jobfile::plan::Placed;
use tablestack_protocol::codec;
use tablestack_protocol::tasks::{Spec, Work};
use tablestack_protocol::{Name, Path};

pub(super) struct Whole<'a> {
    pub id: &'a Name,
    sections: Vec<&'a Spec>,
}

/// A block has all the sections of its tasks.
pub(super) fn tasks_of(block: &Placed) -> impl Iterator<Item = Whole<'_>> {
    let mut tasks = BTreeMap::<_, Vec<_>>::new();
    for task in block.chunks.iter().flat_map(|chunk| &chunk.call.tasks) {
        tasks.entry(&task.id).or_default().push(&task.spec);
    }
    tasks.into_iter().map(|(id, mut sections)| {
        sections.sort_by_key(|spec| spec.section.map(|section| section.index));
        Whole { id, sections }
    })
}

impl Whole<'_> {
    pub fn work(&self) -> Option<Work> {
        match self.sections[..] {
            [only] => only.work.decode().ok(),
            _ => {
                let bytes = Vec::from_iter(self.sections.iter().flat_map(|spec| spec.work.bytes()).copied());
                codec::Encoded::from_bytes(bytes.into()).decode().ok()
            }
        }
    }

    pub fn reads(&self) -> impl Iterator<Item = Path> {
        let paths = self.sections.iter().flat_map(|spec| spec.reads.iter());
        paths.filter_map(|path| Path::of_any_length(path).ok())
    }

    pub fn waits(&self) -> bool {
        self.sections.iter().any(|spec| spec.after > 0 || spec.messages > 0)
    }
}
