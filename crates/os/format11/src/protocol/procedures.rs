//! The numbers of the services and of their calls, and what file operations weigh.

use crate::engine::calls;
use crate::protocol::admin::{Abandon, AddStore, Revoke, SetStoreState};
use crate::protocol::exchange::{DrainWorker, Exchange};
use crate::protocol::files::{FileOp, Node, Transact};
use crate::protocol::growing::{BeginJob, CloseJob, Grow, Withdraw};
use crate::protocol::jobs::{Advice, Job, OpenJob, PinBlocks, RemoveJob, RetryJob, SealJob, StopJob};
use crate::protocol::mail::{RemoveMailbox, SendMail, Step};
use crate::protocol::tasks::{Backlog, Submit};
use crate::protocol::{NodeId, Path};
use crate::wire::limits::{BYTE_WEIGHT, ROW_WEIGHT};
use tablestack_wire::procedure::ServiceId;

pub const SCHEDULER: ServiceId = ServiceId(1);
pub const FILES: ServiceId = ServiceId(2);
pub const MAIL: ServiceId = ServiceId(3);
pub const JOBS: ServiceId = ServiceId(4);
pub const CLUSTER: ServiceId = ServiceId(5);

calls! {
    0: Exchange -> u64, idempotent true;
    1: Submit -> Backlog, idempotent true;
    2: Grow -> (), idempotent false;
    3: Withdraw -> (), idempotent false;
    4: DrainWorker -> (), idempotent true;

    0: Transact -> Vec<Option<Node>>, idempotent false;

    0: SendMail -> (), idempotent false;
    1: Step -> u64, idempotent false;
    2: RemoveMailbox -> (), idempotent false;

    0: OpenJob -> Job, idempotent false;
    1: PinBlocks -> Vec<Advice>, idempotent true;
    2: SealJob -> (), idempotent true;
    3: BeginJob -> Job, idempotent false;
    4: CloseJob -> (), idempotent true;
    5: StopJob -> (), idempotent false;
    6: RetryJob -> u32, idempotent false;
    7: RemoveJob -> (), idempotent false;

    0: AddStore -> NodeId, idempotent true;
    1: SetStoreState -> (), idempotent false;
    2: Abandon -> (), idempotent true;
    3: Revoke -> (), idempotent true;
}

/// What these steps weigh while they wait for names.
pub fn weight_of_ops<C>(ops: &[FileOp<C>]) -> usize {
    let bytes = ops.iter().map(|op| match op {
        FileOp::Peek { name, .. } => name.len(),
        _ => op.paths().map(|path| path.as_str().len()).sum(),
    });
    bytes.sum::<usize>() * BYTE_WEIGHT + rows_of_ops(ops) * ROW_WEIGHT
}

/// The most names that these steps can make or borrow.
pub fn rows_of_ops<C>(ops: &[FileOp<C>]) -> usize {
    let peeks = ops.iter().filter(|op| matches!(op, FileOp::Peek { .. })).count();
    peeks + rows_of_paths(ops.iter().flat_map(FileOp::paths))
}

/// Counts one row for each part of each path, except the directories that a path shares with the one before it.
pub fn rows_of_paths<'a>(paths: impl IntoIterator<Item = &'a Path>) -> usize {
    let mut names = 0;
    directories_of_paths(paths.into_iter().map(Path::as_str).inspect(|_| names += 1)) + names
}

/// Counts only those directories.
pub fn directories_of_paths<'a>(paths: impl Iterator<Item = &'a str>) -> usize {
    let (mut before, mut directories) = (&b""[..], 0);
    for path in paths.map(str::as_bytes) {
        let shared = path.iter().zip(before).take_while(|(ours, theirs)| ours == theirs).count();
        directories += path.iter().skip(shared.max(1)).filter(|&&byte| byte == b'/').count();
        before = path;
    }
    directories
}
