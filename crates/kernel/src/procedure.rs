//! From a call or a read to the procedure that implements it, and the guards that many share.
//!
//! Both dispatchers are made from [the protocol's lists](tablestack_protocol::procedures). So a new procedure
//! is a line there, and an `impl` of [`Run`] or [`Query`] in any file of this crate.

use crate::Kernel;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::limits::{MAX_ERROR_BYTES, MAX_ID_BYTES};
use tablestack_protocol::procedures::{Answer, Call, Procedure, Read};
use tablestack_protocol::{PartitionId, Refusal, codec, with_calls, with_reads};

/// A call. If it refuses, it has changed nothing that a client can see.
pub(crate) trait Run: Procedure {
    fn run(self, kernel: &mut Kernel) -> Result<Self::Output, Refusal>;
}

/// A read.
pub(crate) trait Query: Procedure {
    fn answer(&self, kernel: &Kernel) -> Result<Self::Output, Refusal>;
}

macro_rules! dispatch_calls {
    ($($name:ident -> $output:ty [$right:ident],)*) => {
        pub(crate) fn call(kernel: &mut Kernel, call: Call) -> Answer {
            match call {
                $(Call::$name(call) => call.run(kernel).map(|output| codec::encode(&output)),)*
            }
        }
    };
}
with_calls!(dispatch_calls);

macro_rules! dispatch_reads {
    ($($name:ident -> $output:ty [$right:ident],)*) => {
        pub(crate) fn read(kernel: &Kernel, read: &Read) -> Answer {
            match read {
                $(Read::$name(read) => read.answer(kernel).map(|output| codec::encode(&output)),)*
            }
        }
    };
}
with_reads!(dispatch_reads);

/// A guard against what no correct client sends.
pub(crate) fn require(condition: bool, rule: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::malformed(rule)) }
}

pub(crate) fn require_name(name: &str) -> Result<(), Refusal> {
    require(
        (1..=MAX_ID_BYTES).contains(&name.len()) && !name.contains('\0'),
        "a name has 1 to 200 bytes, and no NUL",
    )
}

/// As much of a client's account of a failure as is kept.
pub(crate) fn abridge(error: &str) -> &str {
    &error[..error.floor_char_boundary(MAX_ERROR_BYTES)]
}

impl Kernel {
    pub(crate) fn is_kind(&self, partition: PartitionId, kind: PartitionKind) -> bool {
        self.map.partitions.get(&partition).is_some_and(|partition| partition.kind == kind)
    }

    pub(crate) fn require_map_partition(&self) -> Result<(), Refusal> {
        require(self.partition == PartitionId::MAP, "this belongs on the map partition")
    }

    pub(crate) fn require_work_partition(&self) -> Result<(), Refusal> {
        require(self.is_kind(self.partition, PartitionKind::Work), "this belongs on a work partition")
    }
}
