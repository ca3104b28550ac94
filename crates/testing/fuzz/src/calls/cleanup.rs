//! Nothing stays once all has been deleted.

use super::Cluster;
use crate::asks::Kernel;
use bytes::Bytes;
use tablestack_engine::Database;
use tablestack_files::{Key, in_directory};

use crate::procedures::Call;
use tablestack_protocol::backup::CloseForRestore;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::jobs::{RemoveJob, StopJob};
use tablestack_protocol::mail::RemoveMailbox;
use tablestack_protocol::roles::Role;
use tablestack_protocol::{Inode, PartitionId, Path, limits};

/// Each round lasts longer than a lease. All together, they outlast whatever else times out.
const ROUNDS: usize = 40;
const TICKS_A_ROUND: u8 = 100;
/// Entries of each partition, by which the streams must have come to rest. A path takes two for each
/// part that is borrowed.
const ENTRIES_TO_REST: usize = 20_000;

pub fn delete_everything(cluster: &mut Cluster) {
    for _ in 0..ROUNDS {
        come_to_rest(cluster);
        // A committed restore replaces all rows, which only stores can do.
        if cluster.databases()[0].map().restore().is_some() {
            return;
        }
        if cluster.databases().into_iter().all(|database| remnants(database).is_empty()) {
            return cluster.check();
        }
        for (partition, call) in cluster.databases().into_iter().flat_map(deletions).collect::<Vec<_>>() {
            let ask = cluster.client.ask(partition, call, Bytes::new(), cluster.now);
            cluster.send(Role::Admin, ask);
        }
        cluster.now.0 += u64::from(TICKS_A_ROUND) * limits::TICK.as_micros() as u64;
        for at in 0..cluster.partitions.len() {
            let header = cluster.header(at, TICKS_A_ROUND);
            cluster.partitions[at].run_entry(header);
        }
    }
    let remnants: Vec<_> = cluster.databases().into_iter().map(remnants).collect();
    panic!("these cannot be deleted, by partition: {remnants:?}");
}

fn come_to_rest(cluster: &mut Cluster) {
    let count = cluster.partitions.len();
    for _ in 0..ENTRIES_TO_REST {
        (0..count * count).for_each(|pair| cluster.deliver(pair / count, pair % count, usize::MAX));
        let busy: Vec<_> = (0..count).filter(|&at| cluster.partitions[at].has_work()).collect();
        if busy.is_empty() {
            return;
        }
        for at in busy {
            let header = cluster.header(at, 0);
            cluster.partitions[at].run_entry(header);
        }
    }
    panic!("the partitions keep each other busy for ever");
}

fn deletions(database: &Database) -> Vec<(PartitionId, Call)> {
    let mut calls = Vec::<Call>::from_iter(
        database.backups.is_closed.then(|| CloseForRestore::Reopen(database.backups.last_attempt).into()),
    );
    for &(job, _) in database.os().jobs.rows.iter() {
        calls.extend([StopJob { job, flaw: None }.into(), RemoveJob { job }.into()]);
    }
    for (mailbox, _) in database.os().mail.mailboxes.iter() {
        calls.push(RemoveMailbox { mailbox: mailbox.clone() }.into());
    }
    for (key, _) in in_directory(database.os().files.names.entries(), &Key::first_in(Inode::ROOT)) {
        let path = Path::root().join(&key.name).expect("a name is a part of a path");
        calls.push(Transact { ops: vec![FileOp::Delete { path, recursive: true }] }.into());
    }
    calls.into_iter().map(|call| (database.here(), call)).collect()
}

fn remnants(database: &Database) -> Vec<(&'static str, usize)> {
    database.census().into_iter().filter(|&(_, rows)| rows > 0).collect()
}
