//! What a consistent cut means for the services.
//!
//! Every name and message is in exactly one place, be that a table, a loan or a batch; directories form a tree; and no
//! worker has lent more than it has.

use super::row_sizes::check_row_sizes;
use crate::promise::SNAPSHOT;
use crate::sim::os;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_files::{FileMessage, Key};
use tablestack_mail::MailMessage;
use tablestack_protocol::files::Node;
use tablestack_protocol::resources::Amounts;
use tablestack_protocol::{Inode, PartitionId, WorkerId};
use tablestack_scheduler::TaskMail;
use tablestack_sim_core::checks::{Cut, InFlight};
use tablestack_sim_core::record::{count, ensure};

pub fn check_cut(cut: &Cut) {
    let in_flight: Vec<_> = cut.in_flight().collect();
    check_capacity(&cut.snapshots);
    check_amounts(&cut.snapshots);
    cut.snapshots.iter().for_each(|snapshot| check_row_sizes(snapshot));
    check_mail(cut);
    check_loans(&cut.snapshots, &in_flight);
    check_trails(&cut.snapshots, &in_flight);
    check_tree(&cut.snapshots, &in_flight);
}

fn check_capacity(snapshots: &[Arc<Database>]) {
    let mut lent = BTreeMap::<WorkerId, u64>::new();
    for (id, session) in snapshots.iter().flat_map(|snapshot| os(snapshot).scheduler.sessions.iter()) {
        let slots = lent.entry(id.worker).or_default();
        *slots += session.lent - session.released;
        ensure!(SNAPSHOT, *slots <= session.capacity.into(), "worker {} has lent {slots} slots", id.worker);
    }
}

fn check_amounts(snapshots: &[Arc<Database>]) {
    let mut lent = BTreeMap::<WorkerId, Amounts>::new();
    for scheduler in snapshots.iter().map(|snapshot| &os(snapshot).scheduler) {
        for (id, session) in scheduler.sessions.iter() {
            let all = lent.entry(id.worker).or_default();
            *all = session.lent_amounts.clone().minus(&session.released_amounts()).plus(all);
            let has = scheduler.worker_rows.get(&id.worker).map(|row| &row.worker.equipment.amounts);
            ensure!(
                SNAPSHOT,
                has.is_some_and(|has| has.covers(all)),
                "worker {} has lent {all:?}",
                id.worker
            );
        }
    }
}

fn check_mail(cut: &Cut) {
    let snapshots = &cut.snapshots;
    let mut for_tasks = Vec::new();
    for snapshot in snapshots {
        for (&job, part) in &os(snapshot).scheduler.parts {
            for_tasks.extend(part.messages().map(|(task, message)| (job, snapshot.here(), task, message)));
        }
    }
    for InFlight { to, message: TaskMail { job, task, message }, .. } in cut.in_flight() {
        for_tasks.push((job, to, task, message));
    }
    let mut seen = BTreeSet::new();
    for (job, partition, task, message) in for_tasks {
        let is_new = seen.insert((job, partition, task, message.sender.clone(), message.seq));
        ensure!(SNAPSHOT, is_new, "message {} of task {} exists twice", message.seq, message.sender);
    }

    // The mail workload's first mailbox forwards all that it consumes to its second.
    let forwarded =
        cut.in_flight().filter(|it| matches!(it.message, MailMessage::Deliver { .. })).count() as u64;
    let mailboxes = || snapshots.iter().flat_map(|snapshot| os(snapshot).mail.mailboxes.iter());
    let [first, second] = crate::workloads::MAILBOXES.map(|name| mailboxes().find(|row| row.0 == name));
    let (consumed, arrived) = (first.map_or(0, |row| row.1.consumed), second.map_or(0, |row| row.1.arrived));
    ensure!(
        SNAPSHOT,
        consumed == forwarded + arrived,
        "{consumed} messages were forwarded, but {forwarded} are on their way and {arrived} have arrived"
    );
}

/// A name that is lent exclusively is with its borrower, on its way there, or on its way back.
///
/// When a spread directory is purged, its names' homes go back to its maker while old loans run out. No
/// path reaches those names, and only for them may two lenders each have a loan out.
fn check_loans(snapshots: &[Arc<Database>], in_flight: &[InFlight<FileMessage>]) {
    let mut lenders = BTreeMap::<&Key, Vec<PartitionId>>::new();
    for (key, loan) in snapshots.iter().flat_map(|snapshot| os(snapshot).files.names.loans().iter()) {
        lenders.entry(key).or_default().extend(loan.held().map(|_| loan.lender));
    }
    for (_, parked) in snapshots.iter().flat_map(|snapshot| os(snapshot).files.parked.iter()) {
        for intent in parked.intents.iter().filter(|intent| intent.held().is_some()) {
            lenders.entry(&intent.key).or_default().push(intent.home);
        }
    }
    for InFlight { from, to, message } in in_flight {
        match message {
            FileMessage::Lend { key, .. } | FileMessage::Prepared { key, .. } => {
                lenders.entry(key).or_default().push(*from)
            }
            FileMessage::Return(key, _) => lenders.entry(key).or_default().push(*to),
            _ => {}
        }
    }
    for snapshot in snapshots {
        for (key, _) in os(snapshot).files.lent.iter().filter(|(_, lent)| lent.exclusive) {
            let lives = lives(snapshots, key.directory);
            let found = lenders
                .get(key)
                .into_iter()
                .flatten()
                .filter(|&&lender| lives || lender == snapshot.here())
                .count();
            ensure!(SNAPSHOT, found == 1, "{key:?} is lent exclusively, and in {found} places");
        }
    }
}

/// Each name for which a trail still holds is at its home, which knows of the reader, until its directory is purged.
fn check_trails(snapshots: &[Arc<Database>], in_flight: &[InFlight<FileMessage>]) {
    let files_of = |partition: PartitionId| &os(&snapshots[usize::from(partition.0)]).files;
    // A loan follows each of these, so nobody can have changed the name yet.
    let revoked = BTreeSet::from_iter(in_flight.iter().filter_map(|it| match it.message {
        FileMessage::Revoke(inode) => Some((it.to, inode)),
        _ => None,
    }));
    for snapshot in snapshots {
        let (here, os) = (snapshot.here(), os(snapshot));
        let tasks = os.scheduler.parts.values().flat_map(|part| part.tasks.iter_from(0));
        let of_tasks = tasks.filter_map(|(_, task)| task.pending()).flat_map(|pending| &pending.trails);
        for trail in of_tasks.chain(os.files.parked.iter().flat_map(|(_, parked)| &parked.trails)) {
            for step in trail.steps().filter(|step| lives(snapshots, step.directory)) {
                let holds = |&inode: &Inode| {
                    os.files.names.still_holds(inode, trail.serial) && !revoked.contains(&(here, inode))
                };
                let Some(inode) = step.inode.filter(holds) else { continue };
                let key = Key { directory: step.directory, name: step.name.into() };
                let home = files_of(files_of(key.directory.maker()).home(&key));
                let found = home.names.entries().get(&key).map(|node| node.inode);
                ensure!(SNAPSHOT, found == Some(inode), "{key:?} has changed under a trail");
                ensure!(
                    SNAPSHOT,
                    home.readers.of(inode).any(|it| it == here),
                    "{key:?} has an unknown reader"
                );
                count("check: names on trails");
            }
        }
    }
}

/// Whether the directory's purge has yet to begin.
fn lives(snapshots: &[Arc<Database>], directory: Inode) -> bool {
    let files = &os(&snapshots[usize::from(directory.maker().0)]).files;
    directory == Inode::ROOT || files.visits.contains(&directory) || files.spread_of(directory).is_some()
}

fn check_tree(snapshots: &[Arc<Database>], in_flight: &[InFlight<FileMessage>]) {
    let moving: Vec<_> = in_flight.iter().filter_map(|it| it.message.clone().into_moving_node()).collect();
    let mut names: Vec<(&Key, &Node)> = moving.iter().map(|(key, node)| (key, node)).collect();
    for files in snapshots.iter().map(|snapshot| &os(snapshot).files) {
        names.extend(files.names.entries().iter().map(|(key, node)| (key, node)));
        names.extend(files.foreign_nodes());
    }
    let (mut keys, mut parents) = (BTreeSet::new(), BTreeMap::<Inode, Inode>::new());
    for (key, node) in names {
        ensure!(SNAPSHOT, keys.insert(key), "{key:?} exists twice");
        ensure!(SNAPSHOT, parents.insert(node.inode, key.directory).is_none(), "{node:?} has two names");
    }
    // A walk ends at the root, or at a directory that has been deleted and is being purged.
    for &inode in parents.keys() {
        let mut ancestors = std::iter::successors(Some(inode), |inode| parents.get(inode).copied());
        ensure!(SNAPSHOT, ancestors.nth(parents.len() + 1).is_none(), "directory {inode} is in a loop");
    }
}
