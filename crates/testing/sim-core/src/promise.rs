//! What the database promises to every application. An application names its own promises in the same way.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Promise(pub &'static str);

/// The partitions' snapshots of one epoch are a consistent cut.
pub const SNAPSHOT: Promise = Promise("Snapshot");
/// A replica without its majority answers nothing fresh.
pub const MAJORITY: Promise = Promise("Majority");
/// Replicas are equal at equal indexes.
pub const AGREEMENT: Promise = Promise("Agreement");
/// Every replica has the bytes that its rows refer to, and every holder those that the rows count on.
pub const DURABILITY: Promise = Promise("Durability");
/// The invariants of the engine and of each service hold.
pub const INVARIANTS: Promise = Promise("Invariants");
/// A healed cluster finishes its work.
pub const PROGRESS: Promise = Promise("Progress");
/// What is deleted gives back its rows and its disk.
pub const NO_LEAK: Promise = Promise("NoLeak");
pub const NO_PANIC: Promise = Promise("NoPanic");
