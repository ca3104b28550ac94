//! What `tablestack node` does about volumes: those of separate holders, and those that each store holds.

use super::waiting::await_volumes;
use crate::bootstrap::store_number;
use crate::survey::roll_call::{list, progress_of, protection, site_of};
use crate::survey::{PATIENCE, Survey};
use crate::{Exit, Global};
use std::time::Duration;
use tablestack_client::Client;
use tablestack_protocol::cluster::{Health, StoreState};
use tablestack_protocol::holders::{Holder, Protection};
use tablestack_protocol::{Format, HolderId, NodeId, PartitionId};

/// `node list` is for a cluster in trouble too, so it does not wait long for the holders.
const LIST_PATIENCE: Duration = Duration::from_secs(2);

/// A holder, as `node list` shows it.
#[derive(serde::Serialize)]
pub struct Listed {
    pub node: String,
    pub address: String,
    pub zone: String,
    /// It is text, since JSON's readers would round so large a number.
    pub id: String,
    pub state: &'static str,
}

/// The nodes that an operator has named.
#[derive(Default)]
pub struct Named {
    pub stores: Vec<NodeId>,
    pub holders: Vec<HolderId>,
}

/// How long to wait for volumes to leave a holder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// Until nothing more can be had from it: it is empty, or down.
    NothingCanMove,
    /// Until no volume needs it.
    Empty,
}

impl Until {
    /// How many volumes are still to leave a holder.
    async fn left_on(self, client: &Client, id: HolderId, row: Option<&Holder>) -> anyhow::Result<u64> {
        let is_up = row.is_some_and(|row| row.health == Health::Up);
        let ask_owners = async || {
            let owners = protection(client, Some(id)).await?;
            let left = owners.iter().map(|it| self.left(it, is_up, client.map().format())).sum::<u64>();
            anyhow::Ok((left, owners.iter().all(|it| it.unsettled == 0)))
        };
        match (ask_owners().await?, row) {
            // A volume that lacks a copy may need a holder that it does not name.
            ((0, false), Some(row)) if self == Until::Empty => {
                match client
                    .is_spent(&site_of(id, row), client.timeout().min(PATIENCE))
                    .await
                    .unwrap_or(!is_up)
                {
                    true => Ok(ask_owners().await?.0),
                    false => Ok(1),
                }
            }
            ((left, _), _) => Ok(left),
        }
    }

    /// How many of one owner's volumes are still to leave a holder.
    fn left(self, owner: &Protection, is_up: bool, format: Format) -> u64 {
        // Before format 13 the owner counts a volume with a lost block as held for ever.
        let only_lost = !format.has::<13>() && owner.at_risk() == 0 && owner.held <= owner.with_lost_blocks;
        let is_excused = self == Until::NothingCanMove && (!is_up || only_lost);
        u64::from(owner.could_place).max(if is_excused { 0 } else { owner.held })
    }
}

/// The holders that are no stores, and have not been removed. Only a partition with a leader can list them.
pub async fn separate(survey: &Survey, global: &Global) -> Vec<Listed> {
    let Some(led) = survey.partitions.iter().find(|partition| partition.leader.is_some()) else {
        return Vec::new();
    };
    let read = async {
        list(&Global { timeout: LIST_PATIENCE, ..global.clone() }.client().await?, led.partition_id).await
    };
    let all = read
        .await
        .inspect_err(|error| tracing::warn!("cannot list the holders: {error}"))
        .unwrap_or_default();
    let present =
        all.into_iter().filter(|(id, row)| id.store().is_none() && row.state != StoreState::Removed);
    let listed = |(id, row): (HolderId, Holder)| Listed {
        state: row.condition(),
        node: row.name.into(),
        address: row.address.into(),
        zone: row.zone.into(),
        id: id.to_string(),
    };
    let mut listed = Vec::from_iter(present.map(listed));
    listed.sort_by_cached_key(|it| (it.node.len(), it.node.clone()));
    listed
}

impl Named {
    pub async fn find(client: &Client, names: &[String]) -> anyhow::Result<Named> {
        Named::find_with(client, names, false).await
    }

    /// A holder whose disk was replaced leaves a dead namesake. A drain means the live one, but a removal could mean either.
    pub async fn find_live(client: &Client, names: &[String]) -> anyhow::Result<Named> {
        Named::find_with(client, names, true).await
    }

    async fn find_with(client: &Client, names: &[String], prefers_live: bool) -> anyhow::Result<Named> {
        let (mut named, all) = (Named::default(), list(client, PartitionId::MAP).await?);
        for name in names {
            match find_store(&all, name, |node| client.map().stores.contains_key(&node))? {
                Some(node) => named.stores.push(node),
                None => named.holders.push(find_holder(&all, name, prefers_live)?),
            }
        }
        Ok(named)
    }

    /// Leaves out the holders that have been removed.
    pub async fn drop_removed(&mut self, client: &Client) -> anyhow::Result<()> {
        let all = list(client, PartitionId::MAP).await?;
        self.holders
            .retain(|id| all.iter().any(|(other, row)| other == id && row.state != StoreState::Removed));
        Ok(())
    }

    /// Waits for the volumes to leave these nodes, which are being drained.
    pub async fn await_volumes(&self, client: &Client, until: Until) -> anyhow::Result<()> {
        let ids =
            self.stores.iter().map(|&node| HolderId::of_store(node)).chain(self.holders.iter().copied());
        let count = async || {
            let (all, mut left) = (list(client, PartitionId::MAP).await?, 0);
            for id in ids.clone() {
                let row = all.iter().find(|(other, _)| *other == id).map(|(_, row)| row);
                left += until.left_on(client, id, row).await?;
            }
            Ok((left, progress_of(&all)))
        };
        let advice = match until {
            Until::NothingCanMove => {
                "see `tablestack status`; a volume needs another holder with room to go to"
            }
            Until::Empty => {
                "keep this node, since it may have the last good copy of some bytes; start it, add a holder with room \
                 that the stores reach, or give those bytes up with `node remove --accept-data-loss`"
            }
        };
        let of_losses = match client.map().format().has::<13>() {
            true => "",
            false => {
                ". Until `tablestack upgrade`, also delete any files that `tablestack status` names as damaged"
            }
        };
        await_volumes(client, &format!("{advice}{of_losses}"), count).await
    }
}

/// A machine whose disk was replaced has two holders of one name. The id tells them apart.
/// A holder's default name is its machine's, which may look like a store's.
fn find_store(
    all: &[(HolderId, Holder)],
    name: &str,
    is_store: impl Fn(NodeId) -> bool,
) -> anyhow::Result<Option<NodeId>> {
    let Ok(node) = store_number(name) else { return Ok(None) };
    let mut holders = all.iter().filter(|(id, row)| id.store().is_none() && row.state != StoreState::Removed);
    match holders.find(|(_, row)| row.name == name) {
        None => Ok(Some(node)),
        Some(_) if !is_store(node) => Ok(None),
        Some((id, _)) => {
            let other = if name == node.to_string() { format!("store-{node}") } else { node.to_string() };
            let why = format!(
                "{name} is a store and a holder; write {other} for the store, or {id} for the holder"
            );
            Err(Exit::Usage.because(why))
        }
    }
}

fn find_holder(all: &[(HolderId, Holder)], name: &str, prefers_live: bool) -> anyhow::Result<HolderId> {
    let named =
        all.iter().filter(|(id, row)| id.store().is_none() && (row.name == name || id.to_string() == name));
    let (removed, mut present): (Vec<_>, Vec<_>) =
        named.partition(|(_, row)| row.state == StoreState::Removed);
    if prefers_live && present.iter().any(|(_, row)| row.health != Health::Dead) {
        present.retain(|(_, row)| row.health != Health::Dead);
    }
    match (&present[..], &removed[..]) {
        ([(id, _)], _) | ([], [(id, _), ..]) => Ok(*id),
        ([], []) => {
            let why = format!("no store or holder is called {name}; see `tablestack node list`");
            Err(Exit::Usage.because(why))
        }
        (several, _) => {
            let ids = Vec::from_iter(several.iter().map(|(id, row)| format!("{id} ({})", row.condition())));
            Err(Exit::Usage
                .because(format!("several holders are called {name}; give an id: {}", ids.join(", "))))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_accepted_loss_does_not_wait_for_an_old_owners_lost_volumes() {
        let lost = Protection { unsettled: 1, with_lost_blocks: 1, held: 1, ..Protection::default() };
        assert_eq!(Until::NothingCanMove.left(&lost, true, Format(12)), 0);
        assert_eq!(Until::NothingCanMove.left(&lost, true, Format(13)), 1);
        assert_eq!(Until::Empty.left(&lost, true, Format(12)), 1);
        assert_eq!(Until::NothingCanMove.left(&Protection { unsettled: 2, ..lost }, true, Format(12)), 1);
    }
}
