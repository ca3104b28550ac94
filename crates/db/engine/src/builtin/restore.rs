//! The calls by which an empty cluster gives way to a [restored](tablestack_wire::backup) one.

use super::Builtin;
use crate::{Run, Txn};
use std::sync::Arc;
use tablestack_wire::backup::{BackupRefusal, CloseForRestore, CommitRestore, Plan, PlanRestore, RESTORER};
use tablestack_wire::cluster::{ClusterMap, Health, PartitionKind};
use tablestack_wire::teams::Teams;
use tablestack_wire::{Refusal, ensure};

/// The empty cluster goes on making maps and holding elections until the plan is committed. The restored one begins
/// this far beyond its versions, configurations and terms.
const VERSIONS_SKIPPED: u64 = 1 << 44;
const CONFIGURATIONS_SKIPPED: u64 = 1 << 24;
const TERMS_SKIPPED: u64 = 1000;

/// The database has already checked that the services are empty, since only it sees them all.
impl Run<Builtin> for CloseForRestore {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<u64, Refusal> {
        let backups = &mut txn.system.backups;
        match self {
            CloseForRestore::Begin => {
                backups.last_number += 1;
                return Ok(backups.last_number);
            }
            CloseForRestore::Check => {}
            CloseForRestore::Close(attempt) => {
                let is_repeat = attempt == backups.last_attempt && backups.is_closed;
                ensure(attempt > backups.last_attempt || is_repeat, BackupRefusal::Superseded)?;
                (backups.is_closed, backups.last_attempt) = (true, attempt);
            }
            CloseForRestore::Reopen(attempt) => {
                ensure(attempt >= backups.last_attempt, BackupRefusal::Superseded)?;
                (backups.is_closed, backups.last_attempt, backups.planned_map) = (false, attempt, None);
            }
        }
        Ok(txn.header().term)
    }
}

impl Run<Builtin> for PlanRestore {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<Plan, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        require_fit(&self, txn)?;
        let (id, mut map) = (txn.backups.last_number + 1, txn.map().clone());
        map.version += VERSIONS_SKIPPED;
        map.place_rows_like(&self.origin);
        map.revoked.extend(&self.origin.revoked);
        map.teams = self.origin.teams.restored(txn.now());
        if txn.format().has::<15>() {
            keep_new_teams(&mut map.teams, &txn.map().teams);
        }
        map.raise(self.origin.format());
        for (id, partition) in &mut map.partitions {
            partition.configuration += CONFIGURATIONS_SKIPPED;
            partition.excused.clear();
            // Each partition's rows remember its number, and would take a higher one for a new loss.
            partition.unsafe_recoveries = match self.origin.partitions.get(id) {
                Some(origin) if txn.format().has::<13>() => origin.unsafe_recoveries,
                _ => self.origin.last_unsafe_recovery(),
            };
        }
        map.sign(RESTORER, id);
        ensure(map.is_sound(), tablestack_wire::Misuse::ForeignMap)?;
        if !self.is_trial {
            ensure(txn.backups.is_closed, BackupRefusal::Superseded)?;
            (txn.system.backups.last_number, txn.system.backups.planned_map) = (id, Some(map.clone()));
        }
        let holders = txn.holders.holders.iter().cloned().collect();
        let term = self.term.saturating_add(TERMS_SKIPPED);
        Ok(Plan { id, map, holders, stamp: txn.stamp(), term, full_from: Vec::new(), may_stripe: false })
    }
}

/// Adds what has been set in the `new` cluster before the restore. Where both have a setting, the backup's holds.
/// It has no team's directory, since it is empty.
fn keep_new_teams(restored: &mut Teams, new: &Teams) {
    restored.members.extend(new.members.clone());
    for (name, team) in &new.rows {
        restored.rows.entry(name.clone()).or_insert(*team);
    }
}

fn require_fit(PlanRestore { origin, block_bytes, .. }: &PlanRestore, txn: &Txn) -> Result<(), Refusal> {
    let map = txn.map();
    // Clients tell histories apart by the bootstrap. In the same one, they would go on with what they remember.
    let is_new = map.impositions.is_empty() && map.bootstrap_folders != origin.bootstrap_folders;
    ensure(is_new, BackupRefusal::NotNew)?;
    let counts =
        |map: &ClusterMap| [PartitionKind::Work, PartitionKind::Bulk].map(|it| map.of_kind(it).count());
    let flags = match counts(origin) {
        [work, 0] => format!("--partitions {work}"),
        [work, bulk] => format!("--partitions {work} --inherited-partitions {bulk}"),
    };
    ensure(counts(map) == counts(origin), BackupRefusal::OtherPartitions(flags.into()))?;
    if let Some(caller) = txn.caller().filter(|caller| origin.revoked.contains(caller)) {
        return Err(Refusal::Revoked(caller));
    }
    let are_up = map.members().all(|(_, store)| store.health == Health::Up);
    let has_holders = txn.holders.serving >= txn.copies().max(map.members().count()) as u64;
    ensure(are_up && has_holders && map.is_at_rest(), BackupRefusal::Unsettled)?;
    // A stripe takes more than two copies do. The command works out the rest.
    let may_stripe = origin.format().has::<14>() && txn.holders.widest(txn.copies()).is_some();
    let copies = txn.copies() - usize::from(may_stripe);
    let [needed, room] =
        [*block_bytes, txn.holders.room_for(copies, txn.format())].map(|bytes| bytes.div_ceil(1 << 20));
    ensure(needed <= room, BackupRefusal::NoRoom { needed, room })
}

/// The stores start again as they hear of the map, so a repeat of this call may reach the restored cluster.
impl Run<Builtin> for CommitRestore {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        if let Some(map) = txn.system.backups.planned_map.take_if(|map| map.restore() == Some(self.plan)) {
            txn.system.map = Arc::new(map);
        }
        ensure(txn.map().restore() == Some(self.plan), BackupRefusal::Superseded)
    }
}
