//! The order of a job's ready tasks.
//!
//! Tasks that are about equally hard to place have one [`Footprint`]. A job's tasks of one footprint form a *queue*, by priority
//! and then in the order of the file. So if the first of a queue fits nowhere, a dispatch need not look at the others.
//!
//! Each task may ask for a different amount of memory, and a footprint for each amount would make a dispatch slow. So
//! amounts between two powers of two have one footprint, and its smallest task is offered when its first does not fit.

use super::task::Task;
use serde::{Deserialize, Serialize};
use std::cmp::{Ordering, Reverse};
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{Since, TaskNumber, codec};
use tablestack_tables::Row;

/// A ready task's place among its job's. Places are ordered by footprint, priority and number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub(crate) struct QueueKey {
    /// The task's priority.
    pub(crate) priority: Reverse<i8>,
    /// The slots that it occupies.
    pub slots: u32,
    #[column(flatten)]
    pub class: Class,
    /// Its number.
    pub number: TaskNumber,
}

/// A task's [`Needs`], as a key. Equal needs have the same class in every job and on every partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub(crate) struct Class {
    /// A hash of the resources, scratch room and labels that the task needs, or 0 if it needs none.
    #[serde(with = "Since::<12>")]
    kind: u32,
    /// The memory that it needs.
    #[serde(with = "Since::<12>")]
    memory_mb: u32,
}

/// What the tasks of a queue have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
pub(crate) struct Footprint {
    /// The slots that each task occupies.
    pub slots: u32,
    #[column(flatten)]
    pub class: Class,
}

impl Footprint {
    /// The least footprint that is greater. No task need have it.
    pub fn next(self) -> Option<Footprint> {
        let Footprint { slots, class: Class { kind, memory_mb } } = self;
        let larger = memory_mb.checked_mul(2).map(|twice| Class { kind, memory_mb: twice.max(1) });
        match larger.or_else(|| Some(Class { kind: kind.checked_add(1)?, memory_mb: 0 })) {
            Some(class) => Some(Footprint { slots, class }),
            None => Some(Footprint { slots: slots.checked_add(1)?, class: Class::default() }),
        }
    }

    pub fn first_place(self) -> QueueKey {
        QueueKey::new(i8::MAX, self.slots, self.class, 0)
    }

    pub fn last_size(self) -> SizeKey {
        let memory_mb = self.class.memory_mb | self.class.memory_mb.saturating_sub(1);
        (self.slots, Class { memory_mb, ..self.class }, Reverse(i8::MIN), TaskNumber::MAX)
    }
}

impl Class {
    pub fn of(needs: &Needs) -> Class {
        let named = (&needs.amounts.resources, &needs.labels);
        let has_names = !named.0.is_empty() || !named.1.is_empty();
        let kind = match needs.amounts.disk_mb {
            0 if has_names => codec::checksum(&codec::encode(&named)).max(1),
            0 => 0,
            disk_mb => codec::checksum(&codec::encode(&(named, disk_mb))).max(1),
        };
        Class { kind, memory_mb: needs.amounts.memory_mb }
    }

    pub fn has_needs(self) -> bool {
        self != Class::default()
    }

    pub fn has_kind(self) -> bool {
        self.kind != 0
    }

    pub fn has_memory(self) -> bool {
        self.memory_mb > 0
    }

    /// The first class of the same footprint.
    pub fn least(self) -> Class {
        Class { memory_mb: self.memory_mb.checked_ilog2().map_or(0, |power| 1 << power), ..self }
    }
}

impl QueueKey {
    pub fn new(priority: i8, slots: u32, class: Class, number: TaskNumber) -> QueueKey {
        QueueKey { priority: Reverse(priority), slots, class, number }
    }

    pub fn of(number: TaskNumber, task: &Task) -> QueueKey {
        QueueKey::new(task.priority(), task.slots, Class::of(task.needs()), number)
    }

    pub fn footprint(&self) -> Footprint {
        Footprint { slots: self.slots, class: self.class.least() }
    }

    /// No place lies between this one and that.
    pub fn next(&self) -> QueueKey {
        QueueKey { class: self.class.least(), number: self.number + 1, ..*self }
    }

    pub fn by_size(&self) -> SizeKey {
        (self.slots, self.class, self.priority, self.number)
    }

    pub fn from_size(&(slots, class, priority, number): &SizeKey) -> QueueKey {
        QueueKey { priority, slots, class, number }
    }
}

/// A place in the order that has the smallest task of each footprint first.
pub(crate) type SizeKey = (u32, Class, Reverse<i8>, TaskNumber);

impl Ord for QueueKey {
    fn cmp(&self, other: &QueueKey) -> Ordering {
        if (self.slots, self.class) == (other.slots, other.class) {
            return (self.priority, self.number).cmp(&(other.priority, other.number));
        }
        let key = |place: &QueueKey| (place.footprint(), place.priority, place.number, place.class);
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for QueueKey {
    fn partial_cmp(&self, other: &QueueKey) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
