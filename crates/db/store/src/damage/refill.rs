//! The refill: no store trusts its blob logs when it starts.
//!
//! A folder that was copied while its store ran can have a blob log that is older than its checkpoint, and only the
//! checksums show that in every case. So there is one rule. A replica is reported as behind until each of its extents
//! has been read intact, or copied from another replica, or denied by all the others. An operator who waits for
//! `status` then harms no second store too early.
//!
//! The Raft log is sound meanwhile, so the replica votes and serves as any other.

use super::extents::{live_extents, mend, still_live};
use crate::disk::{Partition, Stretch};
use crate::error::Result;
use crate::node::{Node, Port};
use std::thread;
use std::time::Duration;
use tablestack_wire::PartitionId;

const BETWEEN_PASSES: Duration = Duration::from_secs(1);

pub fn refill(node: &Node, port: &Port) -> Result<()> {
    let disk = port.disk.wait();
    loop {
        for (&partition, files) in &disk.partitions {
            files.unverified.work_off(|stretch| pass(node, partition, files, stretch))?;
        }
        thread::sleep(BETWEEN_PASSES);
    }
}

fn pass(node: &Node, partition: PartitionId, files: &Partition, stretch: Stretch) -> Result<()> {
    // The replica has yet to install the checkpoint that names these extents.
    if node.inspect(partition, |applied, _| applied).is_some_and(|applied| applied < stretch.index) {
        files.unverified.add(stretch);
        return Ok(());
    }
    for step in live_extents(node, partition, stretch.addresses) {
        let missing = still_live(node, partition, files.blob_log.missing(&step)?);
        mend(node, partition, files, &missing, stretch.index)?;
    }
    Ok(())
}
