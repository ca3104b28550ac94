//! The refill: no store trusts its blob logs when it starts, and none forgets what they lack.
//!
//! A folder that was copied while its store ran can have a blob log that is older than its checkpoint, and only the
//! checksums show that in every case. So there is one rule. A replica is reported as behind until each of its extents
//! has been read intact, or copied from another store, or denied by all the others. An operator who waits for
//! `status` then harms no second store too early.
//!
//! The Raft log is sound meanwhile, so the replica votes and serves as any other.

use super::extents::{STEP_EXTENTS, has_room_for, is_live, live_extents, mend, still_live};
use crate::disk::{Gap, Partition};
use crate::error::Result;
use crate::node::{Miss, Node, Port};
use std::thread;
use std::time::{Duration, Instant};
use tablestack_wire::PartitionId;
use tablestack_wire::content::Extent;

/// How often what is wanted is asked for, and how long one partition is read before the next has its turn.
const ROUND: Duration = Duration::from_secs(1);
/// How often what is lost is asked for. A store may have been given its old disk back.
const LOST_ROUND: Duration = Duration::from_secs(10);

pub fn refill(node: &Node, port: &Port) -> Result<()> {
    let (disk, mut sought_lost_at) = (port.disk.wait(), Instant::now());
    loop {
        let (began, seeks_lost) = (Instant::now(), sought_lost_at.elapsed() >= LOST_ROUND);
        for (&partition, files) in &disk.partitions {
            let mut sought = still_open(node, partition, files, &files.unverified.wanted());
            let lost = still_open(node, partition, files, &files.unverified.lost());
            sought.extend(lost.into_iter().filter(|_| seeks_lost));
            sought.sort_unstable();
            let (asked_at, mut worst) = (Instant::now(), None);
            for step in sought.chunks(STEP_EXTENTS) {
                let has_room = has_room_for(node, &step[..1]);
                worst = worst.max(if has_room {
                    seek(node, partition, files, step)?
                } else {
                    Some(Miss::Absent)
                });
            }
            if worst == Some(Miss::Denied) {
                files.unverified.note_denied(&sought, asked_at);
            }
            read_on(node, partition, files)?;
        }
        if seeks_lost {
            sought_lost_at = Instant::now();
        }
        thread::sleep(ROUND.saturating_sub(began.elapsed()));
    }
}

fn read_on(node: &Node, partition: PartitionId, files: &Partition) -> Result<()> {
    let (began, (unread, index)) = (Instant::now(), files.unverified.unread());
    if unread.is_empty()
        || node.inspect(partition, |applied, _| applied).is_some_and(|applied| applied < index)
    {
        return Ok(());
    }
    for step in live_extents(node, partition, unread.clone()) {
        seek(node, partition, files, &step)?;
        files.unverified.note_read(step[step.len() - 1].end());
        // Further steps would only chase new writes.
        if step.len() < STEP_EXTENTS {
            break;
        }
        if began.elapsed() >= ROUND {
            return Ok(());
        }
    }
    files.unverified.note_read(unread.end);
    Ok(())
}

/// Closes the gaps whose extents have been freed. Returns the others, except those of a checkpoint that the replica has
/// yet to install.
fn still_open(node: &Node, partition: PartitionId, files: &Partition, gaps: &[Gap]) -> Vec<Extent> {
    let mut open = Vec::new();
    for step in gaps.chunks(STEP_EXTENTS) {
        let asked = step.to_vec();
        let lives = node.inspect(partition, move |applied, database| {
            let lives = |gap: &Gap| (applied >= gap.index).then(|| is_live(database, gap.extent));
            Vec::from_iter(asked.iter().map(lives))
        });
        for (gap, lives) in step.iter().zip(lives.unwrap_or_else(|| vec![Some(false); step.len()])) {
            match lives {
                Some(true) => open.push(gap.extent),
                Some(false) => files.unverified.close(gap.extent),
                None => {}
            }
        }
    }
    open
}

/// Looks for extents on the disk, and then on other stores.
fn seek(node: &Node, partition: PartitionId, files: &Partition, extents: &[Extent]) -> Result<Option<Miss>> {
    let missing = files.blob_log.missing(extents)?;
    let intact = extents.iter().filter(|extent| missing.binary_search(extent).is_err());
    intact.for_each(|&extent| files.unverified.close(extent));
    mend(node, partition, files, &still_live(node, partition, missing), 0)
}
