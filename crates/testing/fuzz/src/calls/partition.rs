//! One partition: a database whose costs are measured, and a twin that must agree with it.

use super::roles::Before;
use crate::cost::Budget;
use crate::procedures::listed;
use bytes::Bytes;
use std::collections::HashMap;
use std::time::Duration;
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::codec;
use tablestack_protocol::content::{Address, Extent};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::procedure::{Answer, Call, Invocation, Opened, Procedure};
use tablestack_protocol::roles::Role;
use tablestack_protocol::{Refusal, WorkerId};
use tablestack_tables::MemoryPages;

/// A call has the weight of its entry so far to spend, since their lists grow by doubling. A read, or the end of
/// an entry, works on what all earlier calls have left, and so has theirs.
/// The fixed part is for pages that are copied or unpacked.
const BUDGET: Budget =
    Budget { memory: (1 << 20, 1), time: (Duration::from_millis(500), Duration::from_nanos(50)) };
/// A store does not weigh batches. A few bytes of a partition message can make a row.
const MESSAGE_BYTE_WEIGHT: usize = 64;
/// A larger database is looked at only when a step asks for that, and not around every call.
const SMALL_WEIGHT: usize = 1 << 20;

pub struct Admitted {
    pub role: Role,
    /// Whose key came with it.
    pub worker: Option<WorkerId>,
    pub invocation: Invocation,
    pub blob: Bytes,
    pub weight: usize,
}

impl Admitted {
    /// A call that a leader makes itself.
    pub fn own(call: impl Call) -> Admitted {
        let invocation = Invocation::new(None, &call);
        let weight = invocation.0.len() * MESSAGE_BYTE_WEIGHT;
        Admitted { role: Role::Store, worker: None, invocation, blob: Bytes::new(), weight }
    }
}

pub struct Partition {
    database: Database,
    twin: Database,
    checkpoint: MemoryPages,
    queue: Vec<(Admitted, Option<Extent>)>,
    blob_log: Address,
    /// Of the calls that must take effect only once, and have.
    answers: HashMap<Bytes, Answer>,
    /// Of all its calls so far.
    weight: usize,
}

impl Partition {
    pub fn new(database: Database) -> Partition {
        let (checkpoint, queue, blob_log, answers) = Default::default();
        Partition { twin: database.clone(), database, checkpoint, queue, blob_log, answers, weight: 0 }
    }

    pub fn database(&self) -> &Database {
        &self.database
    }

    pub fn has_work(&self) -> bool {
        !self.queue.is_empty() || self.database.has_chores()
    }

    pub fn queue(&mut self, call: Admitted) {
        let len = call.blob.len() as u32;
        let extent = Extent { address: self.blob_log, len, checksum: codec::checksum(&call.blob) };
        self.blob_log.offset += len;
        self.queue.push((call, (len > 0).then_some(extent)));
    }

    pub fn run_entry(&mut self, header: Header) {
        let mut entry_weight = 0;
        self.database.begin(header);
        self.twin.begin(header);
        for (call, extent) in std::mem::take(&mut self.queue) {
            entry_weight += call.weight;
            self.call(&call, extent, entry_weight);
        }
        let assignments = BUDGET.spend(self.weight, "the end of an entry", || finish(&mut self.database));
        assert!(assignments == finish(&mut self.twin), "twins give different assignments");
        if self.weight < SMALL_WEIGHT && entry_weight > 0 {
            assert_eq!(self.database.check(), Ok(()));
        }
    }

    fn call(&mut self, call: &Admitted, extent: Option<Extent>, entry_weight: usize) {
        let bytes = &call.invocation.0;
        let name = name_of(&call.invocation);
        self.weight += call.weight;
        let answer = BUDGET.spend(entry_weight, name, || self.database.call(bytes, extent));

        let is_watched = self.weight < SMALL_WEIGHT && call.role != Role::Store;
        let before = is_watched.then(|| Before::of(&self.twin, call));
        assert_eq!(answer, self.twin.call(bytes, extent), "twins answer {name:?} differently");
        if let Some(before) = before {
            before.compare(&self.twin, call);
        }
        self.check_repeat(call, answer);
    }

    fn check_repeat(&mut self, call: &Admitted, answer: Answer) {
        let Ok(opened @ Opened { id: Some(_), .. }) = Opened::new(&call.invocation.0) else { return };
        match self.answers.get(&call.invocation.0) {
            Some(first) => assert!(
                answer == *first || answer == Err(Refusal::Forgotten),
                "a repeat of {} has run",
                name_of(&call.invocation)
            ),
            None if answer.is_ok() && !only_looks(&opened) => {
                _ = self.answers.insert(call.invocation.0.clone(), answer)
            }
            None => {}
        }
    }

    pub fn read(&self, read: &Invocation) {
        let prepared = OS.prepare(read).expect("a read that was admitted can be decoded");
        let answer = BUDGET.spend(self.weight, name_of(read), || self.database.read(&prepared));
        assert_eq!(answer, self.twin.read(&prepared), "twins answer {read:?} differently");
    }

    /// The twin forgets all that is not in a checkpoint.
    pub fn reload_twin(&mut self) {
        self.checkpoint.save(&self.twin);
        self.twin = Database::blank(&OS);
        self.checkpoint.load_into(&mut self.twin).expect("a checkpoint can be loaded");
    }

    pub fn check(&self) {
        assert_eq!(self.database.check(), Ok(()));
        assert!(self.database.fingerprint() == self.twin.fingerprint(), "twins have different rows");
    }
}

/// Returns the encoded assignments.
fn finish(database: &mut Database) -> Vec<Bytes> {
    database
        .finish()
        .into_iter()
        .flat_map(|(subscriber, from)| database.pushes(subscriber, from, &|_| None))
        .collect()
}

fn name_of(invocation: &Invocation) -> &'static str {
    listed(invocation).map_or("no procedure", |listed| listed.signature.name)
}

/// A lookup may run any number of times, even if it carries a blob.
fn only_looks(call: &Opened) -> bool {
    call.procedure == Transact::SIGNATURE.id
        && codec::decode(call.arguments).is_ok_and(|Transact { ops }| ops.iter().all(FileOp::only_looks))
}
