//! Giving the lineage service what a program or function has read and written, in the transaction that records its result.
//!
//! The value of a function that has a record is a version too, until its job is removed. It is *offered* to each follower.
//! So a graph of functions that touches no file leaves no record, and costs nothing here.

use crate::context::Context;
use crate::tables::{Lease, PartMut, Pending};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::System;
use tablestack_files::{Touch, Touched};
use tablestack_lineage::{Access, Finished, Version};
use tablestack_protocol::command_line::command_line;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Effects, Outcome};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::growing::ValueName;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::interpreter::Preface;
use tablestack_protocol::outside::OutsideAccess;
use tablestack_protocol::path::ancestors;
use tablestack_protocol::tasks::Kind;
use tablestack_protocol::{Inode, TaskNumber};

/// Whether an attempt with this outcome leaves a record. One that has reused its outputs leaves them their first record.
pub(super) fn is_traced(system: &System, pending: &Pending, outcome: Option<&Outcome>) -> bool {
    let has_run = match outcome {
        Some(Outcome::Sealed(sealed)) => !sealed.is_reused,
        outcome => matches!(outcome, Some(Outcome::Done { .. })),
    };
    has_run
        && matches!(Kind::of(&pending.spec.work), Some(Kind::Exec | Kind::Python))
        && system.format().has::<14>()
}

impl PartMut<'_> {
    /// The commit has just been applied, and the task is not yet done.
    pub(super) fn trace(
        &mut self,
        cx: &mut Context,
        lease: &Lease,
        touches: Vec<Touch>,
        effects: &Effects<Content>,
        has_value: bool,
    ) {
        let taken = self.take_offers(cx.txn, lease.task, &effects.values);
        let Some((task, pending)) = self.unfinished(lease.task) else { return };
        let declared = self.reads(lease.task, pending).zip(&*lease.inputs.files);
        let read = |(path, (inode, _)): (&str, &_)| Access {
            wrote: false,
            path: path.into(),
            version: Version::File(*inode),
        };
        let outside = effects.outside.iter().map(|OutsideAccess { wrote, url, version, copy }| Access {
            wrote: *wrote,
            path: url.to_string(),
            version: copy.map_or_else(|| Version::outside(url.as_str(), version), Version::File),
        });
        let files = declared.map(read).chain(accesses_of(touches, &effects.files));
        let mut accesses = Vec::from_iter(files.chain(outside).chain(taken));
        if accesses.is_empty() {
            return;
        }
        // A function that returns `None` stores no value, but its followers learn something from that too.
        let is_function = self.growth.is_in_use() && Kind::of(&pending.spec.work) == Some(Kind::Python);
        let has_value = has_value || is_function && cx.txn.format().has::<15>();
        let version = has_value.then(|| cx.files.take_inode(cx.txn));
        accesses.extend(version.map(|version| of_value(true, &task.id, version)));
        let finished = Finished {
            job: self.job,
            task: task.id.clone(),
            worker: self.workers.get(&task.worker).map(|worker| worker.name.clone()).unwrap_or_default(),
            command: command_line(&pending.spec.work).map(Into::into),
            accesses,
        };
        let number = cx.files.take_inode(cx.txn);
        cx.lineage.record(cx.txn, number, finished);
        if let Some(version) = version {
            self.growth.versions.insert(lease.task, version);
        }
    }

    /// The reads of those values that a function has among its arguments, and that have versions.
    fn take_offers(&mut self, system: &System, number: TaskNumber, fetched: &[u64]) -> Vec<Access> {
        let mut offers = Vec::new();
        if !self.growth.offers.is_empty() {
            let keep = |(_, version), earlier| offers.push((earlier, version));
            self.growth.offers.drain_from(&(number, Inode(0)), |(of, _)| *of == number, keep);
        }
        let spec = self.unfinished(number).filter(|_| !offers.is_empty()).map(|(_, pending)| &pending.spec);
        let Some((takes, after)) = spec.and_then(|spec| Some((self.takes(spec)?, spec.after))) else {
            return Vec::new();
        };
        // A call with very many values lists none. From format 15 on, its worker tells which it has fetched.
        let takes_all =
            takes.is_empty() && after as usize > Preface::MOST_VALUES && !system.format().has::<15>();
        let fetched = BTreeSet::from_iter(fetched);
        offers.retain(|(earlier, _)| {
            takes_all
                || fetched.contains(&stable_hash(earlier))
                || takes.contains(&ValueName::Task(earlier.clone()))
        });
        offers.iter().map(|(earlier, version)| of_value(false, earlier, *version)).collect()
    }
}

fn of_value(wrote: bool, task: &str, version: Inode) -> Access {
    Access { wrote, path: format!("value:{task}"), version: Version::File(version) }
}

fn accesses_of(touches: Vec<Touch>, ops: &[FileOp<Content>]) -> impl Iterator<Item = Access> {
    // A program that reuses looks at its old outputs before it replaces them. They are no inputs of it.
    let has_seen = touches.iter().any(|touch| touch.how == Touched::Seen);
    let outputs = BTreeSet::from_iter(ops.iter().take_while(|_| has_seen).filter_map(|op| match op {
        FileOp::Seal { path, imprint } if imprint.exported.is_none() => Some(path.as_str()),
        _ => None,
    }));
    let moves = touches.iter().filter(|touch| touch.how == Touched::Moved);
    let mut last_paths = BTreeMap::new();
    last_paths.extend(moves.map(|touch| (touch.version, touch.path.clone())));
    touches.into_iter().filter_map(move |Touch { how, path, version }| {
        let path = match how {
            Touched::Written => last_paths.remove(&version).unwrap_or(path),
            Touched::Seen if !ancestors(path.as_str()).any(|it| outputs.contains(it)) => path,
            Touched::Seen | Touched::Moved => return None,
        };
        Some(Access {
            wrote: how == Touched::Written,
            path: path.as_str().into(),
            version: Version::File(version),
        })
    })
}
