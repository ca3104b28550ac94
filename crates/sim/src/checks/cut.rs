//! The frozen images of one epoch are a state that the whole cluster could have been in.
//!
//! Every parcel has been sent if it has been received; every name and message is in exactly one place,
//! be that a table, a loan or a parcel; directories form a tree; and no worker has lent more than it has.

use crate::Promise;
use crate::record::{count, ensure, violate};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_kernel::files::{Files, Input, Key};
use tablestack_kernel::record::Record;
use tablestack_kernel::streams::records;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, PartitionId, WorkerId};
use tablestack_replica::Kernel;

/// A record that has been posted and not yet received.
struct InFlight {
    from: PartitionId,
    to: PartitionId,
    record: Record,
}

/// There is one image for each partition, in order.
pub fn check_cut(images: &[Arc<Kernel>]) {
    count("check: snapshots");
    for image in images {
        image.check().unwrap_or_else(|what| violate(Promise::Invariants, what));
    }
    let in_flight = check_streams(images);
    check_capacity(images);
    check_mail(images, &in_flight);
    check_loans(images, &in_flight);
    check_copies(images);
    check_tree(images, &in_flight);
}

fn check_streams(images: &[Arc<Kernel>]) -> Vec<InFlight> {
    let mut in_flight = Vec::new();
    for (sender, receiver) in images.iter().flat_map(|sender| images.iter().map(move |other| (sender, other)))
    {
        let (from, to) = (sender.partition(), receiver.partition());
        let outbox = sender.streams.outboxes.get(&to).cloned().unwrap_or_default();
        let received = if from == to {
            outbox.first()
        } else {
            receiver.streams.received.get(&from).copied().unwrap_or(0)
        };
        let held = outbox.first()..=outbox.end();
        ensure!(
            Snapshot,
            held.contains(&received),
            "{to} has {received} parcels from {from}, which holds {held:?}"
        );
        in_flight.extend(outbox.iter_from(received).flat_map(records).map(|record| InFlight {
            from,
            to,
            record,
        }));
    }
    in_flight
}

fn check_capacity(images: &[Arc<Kernel>]) {
    let mut lent = BTreeMap::<WorkerId, u64>::new();
    for (id, grant) in images.iter().flat_map(|image| image.scheduler.grants.iter()) {
        let slots = lent.entry(id.worker).or_default();
        *slots += grant.lent - grant.released;
        ensure!(Snapshot, *slots <= grant.capacity.into(), "worker {} has lent {slots} slots", id.worker);
    }
}

fn check_mail(images: &[Arc<Kernel>], in_flight: &[InFlight]) {
    let mut for_tasks = Vec::new();
    for image in images {
        for (&job, part) in &image.scheduler.parts {
            for_tasks.extend(part.messages().map(|(task, message)| (job, image.partition(), task, message)));
        }
    }
    let mut forwarded = 0;
    for InFlight { to, record, .. } in in_flight {
        match record {
            Record::TaskMail { job, task, message } => for_tasks.push((*job, *to, *task, message.clone())),
            Record::MailboxMail { .. } => forwarded += 1,
            _ => {}
        }
    }
    let mut seen = BTreeSet::new();
    for (job, partition, task, message) in for_tasks {
        let is_new = seen.insert((job, partition, task, message.sender.clone(), message.seq));
        ensure!(Snapshot, is_new, "message {} of task {} exists twice", message.seq, message.sender);
    }

    // The mail workload's first mailbox forwards all that it consumes to its second.
    let mailboxes = || images.iter().flat_map(|image| image.mail.mailboxes.iter());
    let [first, second] = crate::workloads::MAILBOXES.map(|name| mailboxes().find(|row| row.0 == name));
    let (consumed, arrived) = (first.map_or(0, |row| row.1.consumed), second.map_or(0, |row| row.1.arrived));
    ensure!(
        Snapshot,
        consumed == forwarded + arrived,
        "{consumed} messages were forwarded, but {forwarded} are on their way and {arrived} have arrived"
    );
}

/// A name that is lent exclusively is with its borrower, on its way there, or on its way back.
///
/// When a spread directory is purged, its names' homes go back to its maker while old loans run out. No
/// path reaches those names, and only for them may two lenders each have a loan out.
fn check_loans(images: &[Arc<Kernel>], in_flight: &[InFlight]) {
    let mut lenders = BTreeMap::<&Key, Vec<PartitionId>>::new();
    for (key, loan) in images.iter().flat_map(|image| image.files.loans.iter()) {
        lenders.entry(key).or_default().extend(loan.held().map(|_| loan.lender));
    }
    for InFlight { from, to, record } in in_flight {
        match record {
            Record::Lend { key, .. } => lenders.entry(key).or_default().push(*from),
            Record::Return(key, _) => lenders.entry(key).or_default().push(*to),
            _ => {}
        }
    }
    for image in images {
        for (key, _) in image.files.lent.iter().filter(|(_, lent)| lent.exclusive) {
            let lives = lives(images, key.directory);
            let found = lenders
                .get(key)
                .into_iter()
                .flatten()
                .filter(|&&lender| lives || lender == image.partition())
                .count();
            ensure!(Snapshot, found == 1, "{key:?} is lent exclusively, and in {found} places");
        }
    }
}

/// A seal is on record at its home, which has every file that was copied under it, until it is purged.
fn check_copies(images: &[Arc<Kernel>]) {
    let files_of = |partition: PartitionId| &images[usize::from(partition.0)].files;
    for image in images {
        let live = image.files.seals.iter().filter(|((directory, _), _)| lives(images, *directory));
        let mut directories = BTreeMap::new();
        for &((directory, home), seal) in live {
            let sealed = files_of(home).sealed.get(&directory);
            let is_known = sealed.is_some_and(|sealed| sealed.readers.contains(&image.partition()));
            ensure!(Snapshot, is_known, "partition {home} does not know of a seal on {directory}");
            directories.insert(seal.serial, directory);
        }
        let tasks = image.scheduler.parts.values().flat_map(|part| part.tasks.iter_from(0));
        for pending in tasks.filter_map(|(_, task)| task.pending()) {
            for (path, input) in pending.spec.reads.iter().zip(&pending.inputs) {
                let Input::Copied(copy) = input else { continue };
                let Some(&directory) = directories.get(&copy.seal) else { continue };
                let key = Key { directory, name: path.rsplit('/').next().unwrap_or_default().into() };
                let inode = files_of(copy.home).entries.get(&key).map(|node| node.inode);
                ensure!(Snapshot, inode == Some(copy.inode), "{path} has changed under its seal");
                count("check: copies of names");
            }
        }
    }
}

/// Whether its purge has yet to begin.
fn lives(images: &[Arc<Kernel>], directory: Inode) -> bool {
    let Files { visits, spreads, .. } = &images[usize::from(directory.maker().0)].files;
    directory == Inode::ROOT || visits.contains(&directory) || spreads.contains(&directory)
}

fn check_tree(images: &[Arc<Kernel>], in_flight: &[InFlight]) {
    let mut names: Vec<(&Key, &Node)> = Vec::new();
    for files in images.iter().map(|image| &image.files) {
        names.extend(files.entries.iter().map(|(key, node)| (key, node)));
        let owned = files
            .loans
            .iter()
            .filter_map(|(key, loan)| Some((key, loan.held().filter(|held| held.exclusive)?)));
        names.extend(owned.filter_map(|(key, held)| Some((key, held.node.as_ref()?))));
    }
    for InFlight { record, .. } in in_flight {
        if let Record::Lend { key, exclusive: true, node: Some(node) } | Record::Return(key, Some(node)) =
            record
        {
            names.push((key, node));
        }
    }
    let (mut keys, mut parents) = (BTreeSet::new(), BTreeMap::<Inode, Inode>::new());
    for (key, node) in names {
        ensure!(Snapshot, keys.insert(key), "{key:?} exists twice");
        ensure!(Snapshot, parents.insert(node.inode, key.directory).is_none(), "{node:?} has two names");
    }
    // A walk ends at the root, or at a directory that has been deleted and is being purged.
    for &inode in parents.keys() {
        let mut ancestors = std::iter::successors(Some(inode), |inode| parents.get(inode).copied());
        ensure!(Snapshot, ancestors.nth(parents.len() + 1).is_none(), "directory {inode} is in a loop");
    }
}
