//! The file service as clients call it.

use super::{Age, Key, Plan, Purpose, Stop, in_directory};
use crate::Kernel;
use crate::procedure::{Query, Run, require};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileOp, List, Listing, Node, Transact};
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::procedures::CallId;
use tablestack_protocol::{Refusal, codec};

/// With this many transactions parked, clients must wait.
const MAX_PARKED: usize = 256 << 10;

impl Run for Transact {
    fn run(self, kernel: &mut Kernel) -> Result<Vec<Option<Node>>, Refusal> {
        kernel.require_work_partition()?;
        let id = kernel.answers.current.ok_or(Refusal::malformed("this call needs an id"))?;
        for op in &self.ops {
            if let FileOp::Peek { directory, .. } = op {
                require(
                    kernel.is_kind(directory.maker(), PartitionKind::Work),
                    "no partition made that directory",
                )?;
            }
        }
        if kernel.files.parked.len() >= MAX_PARKED {
            return Err(Refusal::Busy);
        }
        let ops = kernel.adopt(|adoption| adoption.ops(self.ops))?;
        kernel.transact(None, id, ops)
    }
}

impl Kernel {
    pub(super) fn resume_call(&mut self, age: Age, id: CallId, ops: Vec<FileOp<Content>>) {
        let answer = self.transact(Some(age), id, ops);
        self.answers.remember(id, answer.map(|nodes| codec::encode(&nodes)));
    }

    fn transact(
        &mut self,
        age: Option<Age>,
        id: CallId,
        ops: Vec<FileOp<Content>>,
    ) -> Result<Vec<Option<Node>>, Refusal> {
        let moment = self.moment();
        let plan = Plan::new(&self.files, &mut self.shortcuts, moment, None);
        let outcome = match plan.run(age, |plan| ops.iter().for_each(|op| plan.add(op))) {
            Ok(changes) => Ok(self.apply(changes).answers),
            Err(Stop::Refused(error)) => {
                self.free_ops(ops);
                Err(error.into())
            }
            Err(Stop::Missing(missing)) => {
                self.park(age, Purpose::Call { id, ops }, missing);
                return Err(Refusal::Parked);
            }
        };
        self.unpark(age);
        outcome
    }
}

impl Query for List {
    fn answer(&self, kernel: &Kernel) -> Result<Listing, Refusal> {
        let limit = (self.limit as usize).clamp(1, PAGE_ROWS);
        let after = Key { directory: self.directory, name: self.after.clone().unwrap_or_default() };
        let here = in_directory(&kernel.files.entries, &after).map(|(key, node)| (key, Some(node)));
        let away = in_directory(&kernel.files.lent, &after)
            .filter(|(_, lent)| lent.exclusive)
            .map(|(key, _)| (key, None));
        let is_wanted = |(key, _): &(&Key, _)| **key != after;
        let mut names: Vec<_> = (here.filter(is_wanted).take(limit + 1))
            .chain(away.filter(is_wanted).take(limit + 1))
            .map(|(key, node)| (key.name.clone(), node.cloned()))
            .collect();
        names.sort_by(|left, right| left.0.cmp(&right.0));
        let more = names.len() > limit;
        names.truncate(limit);
        Ok(Listing { names, more, spread: kernel.files.spreads.get(&self.directory).cloned() })
    }
}
