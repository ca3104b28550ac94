/// A position in the job's list of partitions.
pub(crate) type Position = u16;
