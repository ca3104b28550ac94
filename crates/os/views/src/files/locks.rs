//! The locks that mounts hold on files.

use crate::services::Services;
use tablestack_locks::LockLease;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::locks::{FileLock, LockKind, LockLeaseId};
use tablestack_protocol::teams::Party;
use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each lock that a mount holds on a file.
    LOCKS = "locks", scanned(plan, rows) |row: Row| {
        /// The file's path when the mount locked it, or the last 200 bytes of a longer path.
        path: Text = &row.lease.path,
        /// The inode of the file's first version, which is the file's inode number on a mount.
        file: Integer = row.id.file.0,
        /// `flock` or `fcntl`. One `map` stands for all of a machine's locks on a file that it shares as memory.
        kind: Text = describe(row.lock.kind),
        /// `shared` or `exclusive`.
        mode: Text = if row.lock.exclusive { "exclusive" } else { "shared" },
        /// The first byte that the lock covers.
        first_byte: Integer = row.lock.first_byte,
        /// The last byte that the lock covers, or null if it reaches to the file's end.
        last_byte: Integer = Some(row.lock.last_byte).filter(|&last| last < FileLock::END)?,
        /// The holder's machine.
        host: Text = &row.lease.host,
        /// The process that took the lock there.
        pid: Integer = row.lock.pid,
        /// The mount's credential.
        credential: Text = &row.lease.credential,
        /// Since when the mount has held locks on the file.
        locked_at: Timestamp = row.lease.began_at,
        /// When the lock can expire, unless the mount renews its lease.
        expires_at: Timestamp = row.lease.expires_at,
    }
}

struct Row<'a> {
    id: &'a LockLeaseId,
    lease: &'a LockLease,
    lock: &'a FileLock,
}

fn describe(kind: LockKind) -> &'static str {
    match kind {
        LockKind::Flock => "flock",
        LockKind::Fcntl => "fcntl",
        LockKind::Map => "map",
    }
}

/// The caller's party, if some directory is closed to it.
type Given = Option<Party>;

async fn plan(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let party = wanted.viewer().await?.map(|viewer| viewer.party);
    Ok(pieces(wanted.partitions(&[PartitionKind::Work]).await?, party, Size::Some))
}

fn rows(source: &Source<Given>) -> impl Iterator<Item = Row<'_>> {
    let (tables, teams) = (&source.snapshot.os().locks, &source.snapshot.map().teams);
    // A long path has lost its top, so the holder decides.
    let is_shown = move |row: &Row| {
        let holder = || row.lease.credential.parse().map_or(Party::Trusted, |it| teams.party_of(it));
        source.given.as_ref().is_none_or(|viewer| teams.require_job(viewer, &holder()).is_ok())
    };
    let all = tables
        .locks
        .iter()
        .filter_map(|((id, _), lock)| Some(Row { id, lease: tables.leases.get(id)?, lock }));
    all.filter(is_shown)
}
