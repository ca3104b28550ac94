//! What an attempt's effects weigh.

use serde::{Deserialize, Serialize};
use tablestack_protocol::Name;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::NamedTask;
use tablestack_protocol::limits::EFFECT_WEIGHT;
use tablestack_protocol::procedures::rows_of_paths;

/// What effects take on each replica, in bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Weight {
    pub memory: u64,
    /// The content that came in the blobs of their reports.
    pub disk: u64,
}

impl Weight {
    pub(crate) fn with(self, more: &Effects<Content>) -> Weight {
        Weight { memory: self.memory + memory_for(more), disk: self.disk + disk_for(more) }
    }
}

/// The directories that these steps may make on the way to their new names.
fn directories(ops: &[FileOp<Content>]) -> usize {
    let mut paths: Vec<_> = ops.iter().filter_map(FileOp::new_path).collect();
    paths.sort_unstable();
    let names = paths.len();
    rows_of_paths(paths) - names
}

fn memory_for(Effects { files, sends, yields, outside, values, .. }: &Effects<Content>) -> u64 {
    let additions = yields.iter().map(|yields| &yields.additions);
    let constants = additions.clone().flat_map(|additions| &additions.constants);
    let step = |op: &FileOp<Content>| op.paths().map(|path| path.as_str().len()).sum();
    let task = |task: &NamedTask| task.bytes() + task.after.len() * size_of::<Name>();
    let effects = (files.iter().map(step))
        .chain(sends.iter().map(|send| send.to.name_bytes() + send.body.inline_bytes()))
        .chain(constants.map(|(_, body)| body.inline_bytes()))
        .chain(outside.iter().map(|access| access.bytes()))
        .chain(additions.flat_map(|additions| &additions.tasks).map(task));
    // The part itself is a row, so an empty one is not free.
    let rows = 1 + directories(files);
    (rows * EFFECT_WEIGHT
        + size_of_val(&values[..])
        + effects.map(|bytes| EFFECT_WEIGHT + bytes).sum::<usize>()) as u64
}

fn disk_for(Effects { files, sends, yields, .. }: &Effects<Content>) -> u64 {
    let constants = yields.iter().flat_map(|yields| &yields.additions.constants).map(|(_, body)| body);
    let bodies = sends.iter().map(|send| &send.body).chain(constants).filter_map(|body| body.stored());
    let written = files.iter().filter_map(|op| match op {
        FileOp::Write { content, .. } | FileOp::Extend { content, .. } => Some(content),
        _ => None,
    });
    // Large content is on the holders, which refuse its blocks when they are full.
    written.chain(bodies).filter(|content| matches!(content, Content::Small { .. })).map(Content::size).sum()
}
