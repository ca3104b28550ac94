//! Names and numbers. Most of them say which partition to ask, so that nothing needs a lookup.

/// A short string that is cheap to clone.
pub type Name = smol_str::SmolStr;

/// Declares ids that are numbers, each a type of its own.
#[macro_export]
macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// One Raft group and its tables.
    PartitionId(u16);
    /// A store process, from 1. It is also the store's Raft id in every partition.
    NodeId(u32);
    /// A large value that is stored in blocks. The top 16 bits are the partition that began its upload.
    UploadId(u64);
    /// A process that holds volumes. A store's holder has the store's number.
    HolderId(u64);
}

impl PartitionId {
    /// The partition that holds the cluster's map.
    pub const MAP: PartitionId = PartitionId(0);
}

impl UploadId {
    pub const fn new(maker: PartitionId, serial: u64) -> UploadId {
        UploadId((maker.0 as u64) << 48 | serial)
    }

    pub const fn maker(self) -> PartitionId {
        PartitionId((self.0 >> 48) as u16)
    }
}

impl HolderId {
    pub const fn of_store(node: NodeId) -> HolderId {
        HolderId(node.0 as u64)
    }

    /// The store that it is a part of, if any.
    pub fn store(self) -> Option<NodeId> {
        self.0.try_into().ok().map(NodeId)
    }
}

/// The hash behind every placement by name. It is part of the format.
pub fn stable_hash(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}
