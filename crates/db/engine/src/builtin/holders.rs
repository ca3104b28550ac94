//! The calls by which holders join and leave, and the reads that find them.

use super::Builtin;
use crate::holders::Heard;
use crate::{Query, Run, System, Txn};
use tablestack_wire::cluster::{Health, PartitionKind, StoreState};
use tablestack_wire::holders::{
    Heartbeat, Holder, HolderRefusal, Identity, ListHolders, SetHolderState, Standing,
};
use tablestack_wire::limits::{MAX_HOLDERS, PAGE_ROWS, SILENT_TICKS};
use tablestack_wire::roles::Role;
use tablestack_wire::volumes::{GetSharers, GetSites, Site};
use tablestack_wire::{HolderId, Refusal, ensure};

/// The holder that makes the running call.
pub(super) fn identify(txn: &Txn, identity: Identity) -> Result<HolderId, Refusal> {
    if let Identity::Store(_) = identity {
        ensure(txn.caller().is_some_and(|caller| caller.role == Role::Store), HolderRefusal::NotAStore)?;
    }
    Ok(identity.holder())
}

impl Run<Builtin> for Heartbeat {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<Standing, Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let holder = identify(txn, self.identity)?;
        let is_known = holder.store().is_none_or(|node| txn.map().stores.contains_key(&node));
        ensure(is_known, HolderRefusal::NoSuchHolder(holder))?;
        let has_row = txn.holders.holders.contains(&holder);
        let has_space = holder.store().is_some() || txn.holders.holders.len() < MAX_HOLDERS;
        ensure(has_row || has_space, HolderRefusal::TooMany)?;

        let (state, _) = txn.holders.standing(holder);
        let (life, seat, last) = (self.life, self.seat, txn.holders.heartbeats.get(&holder).copied());
        let acting = |txn: &Txn| txn.holders.holders.get(&holder).map_or(0, |row| row.life);
        let is_vacant = last.is_none_or(|last| last.seat == seat || txn.ticks() - last.at > SILENT_TICKS);
        if state != StoreState::Removed && (life == acting(txn) || life > acting(txn) && is_vacant) {
            // A store's credential could do anything anyway.
            let credential = txn.caller().filter(|caller| caller.role == Role::Holder).map(|it| it.number);
            credential
                .map(|credential| super::admission::admit(txn, credential, holder, &self.address))
                .transpose()?;
            let told_room_bytes = last.map_or(0, |heard| heard.told_room_bytes);
            let heard = Heard {
                at: txn.ticks(),
                dead_after: self.dead_after_ticks,
                told_room_bytes,
                seat,
                credential: credential.unwrap_or(0),
            };
            txn.system.holders.heartbeats.insert(holder, heard);
            let Heartbeat { name, address, zone, machine, disk_bytes, room_bytes, unchecked_bytes, .. } =
                self;
            // Only a restore fills a closed cluster. Its next attempt plans with the same room, and so finds its blocks there.
            let is_restoring = txn.backups.is_closed && txn.format().has::<13>();
            let before = txn.holders.holders.get(&holder).filter(|_| is_restoring);
            let room_bytes = before.map_or(0, |row| row.room_bytes.min(disk_bytes)).max(room_bytes);
            let (health, is_slow) = (Health::Up, txn.machines.is_slow(&machine));
            let is_ranked = txn.format().has::<15>() && holder.store().is_none();
            let rank = if is_ranked { txn.holders.rank_for(holder, &zone) } else { 0 };
            let row = Holder {
                name,
                address,
                zone,
                machine,
                state,
                health,
                disk_bytes,
                room_bytes,
                unchecked_bytes,
                life,
                fetched_bytes: self.fetched_bytes,
                host_id: if txn.format().has::<15>() { self.host_id } else { 0 },
                rank,
                is_slow,
            };
            txn.commit_holder(holder, row);
        }
        Ok(Standing {
            state: txn.holders.standing(holder).0,
            map_version: txn.map().version,
            life: acting(txn),
            bulletin: txn.holders.latest_bulletin(),
            news: txn.holders.owners_with_news(holder, self.bulletin),
            heard_at: txn.holders.heartbeats.get(&holder).map_or(0, |heard| heard.at),
            is_restoring: txn.backups.is_closed,
        })
    }
}

impl Run<Builtin> for SetHolderState {
    fn run(self, _: &mut Builtin, txn: &mut Txn) -> Result<(), Refusal> {
        txn.require_kind(PartitionKind::Map)?;
        let SetHolderState { holder, state, accepts_loss } = self;
        let row = txn.holders.holders.get(&holder).ok_or(HolderRefusal::NoSuchHolder(holder))?.clone();
        ensure(holder.store().is_none(), HolderRefusal::PartOfStore(row.name.clone()))?;
        ensure(
            row.state != StoreState::Removed || state == row.state,
            HolderRefusal::Removed(row.name.clone()),
        )?;
        if state == StoreState::Removed && row.state != state && !accepts_loss {
            txn.require_drained(holder, &row.name, row.state)?;
        }
        txn.log_command("command", row.name.clone(), state.as_command(accepts_loss));
        txn.commit_holder(holder, Holder { state, ..row });
        Ok(())
    }
}

impl Query<Builtin> for ListHolders {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Vec<(HolderId, Holder)>, Refusal> {
        let rows = system.holders.holders.iter_from(&self.after.unwrap_or_default());
        Ok(rows.filter(|(holder, _)| Some(*holder) != self.after).take(PAGE_ROWS).cloned().collect())
    }
}

impl Query<Builtin> for GetSites {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Vec<Site>, Refusal> {
        Ok(system.sites(self.holders.iter().copied()))
    }
}

impl Query<Builtin> for GetSharers {
    fn answer(&self, _: &Builtin, system: &System) -> Result<Vec<Site>, Refusal> {
        Ok(system.sites(system.holders.sharers(self.upload.0)))
    }
}
