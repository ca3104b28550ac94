//! A holder's credential stands for one holder at a time.
//!
//! Otherwise a thief could register holders in all zones, be given every copy of a volume, and lose or forge them.

use crate::Txn;
use tablestack_wire::cluster::{Health, StoreState};
use tablestack_wire::holders::{Holder, HolderRefusal};
use tablestack_wire::limits::MAX_HOLDERS_A_CREDENTIAL;
use tablestack_wire::{HolderId, Refusal, ensure};

/// Lets a holder act under a credential. An earlier holder with that credential is dead from now on, if it has fallen
/// silent or had the same address: its machine has come back with an empty disk.
pub(super) fn admit(txn: &mut Txn, credential: u64, holder: HolderId, address: &str) -> Result<(), Refusal> {
    let rows = txn.holders.holder_credentials.iter_from(&(credential, HolderId(0)));
    let all =
        Vec::from_iter(rows.map_while(|&((other, holder), ())| (other == credential).then_some(holder)));
    ensure(all.contains(&holder) || all.len() < MAX_HOLDERS_A_CREDENTIAL, HolderRefusal::CredentialWornOut)?;
    let rival = all.iter().filter(|&&other| other != holder).find_map(|&other| {
        txn.holders.heartbeats.get(&other).filter(|heard| heard.credential == credential)?;
        let row = txn.holders.holders.get(&other)?;
        (row.state != StoreState::Removed && row.health != Health::Dead).then(|| (other, row.clone()))
    });
    if let Some((rival, row)) = rival {
        ensure(
            row.health != Health::Up || row.address == address,
            HolderRefusal::CredentialInUse(row.name.clone()),
        )?;
        txn.commit_holder(rival, Holder { health: Health::Dead, ..row });
    }
    if !all.contains(&holder) {
        txn.system.holders.holder_credentials.insert((credential, holder), ());
    }
    Ok(())
}
