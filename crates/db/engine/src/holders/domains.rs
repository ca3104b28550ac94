//! Which holders fail together: those on one host, and those in one zone.
//!
//! Two holders are on one host if their addresses say so, or their machines do. A node without a zone may be anywhere, so
//! it shares a zone with nobody.
//!
//! Zones are disregarded where no node names one. So they are where all the nodes have one zone, but for stores that name
//! none and one stray holder. Those few would otherwise get a copy of every volume, and no volume could be striped.

use super::{ALERTS, Holders};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_wire::cluster::{Alert, ClusterMap, Store, StoreState};
use tablestack_wire::holders::Holder;
use tablestack_wire::stripes::STRIPE_COPIES;
use tablestack_wire::{Format, HolderId, Name, NodeId};

/// No volume needs more zones or hosts than this.
const DOMAINS_COUNTED: usize = 8;
/// Separate holders on so many hosts can keep stripes.
const STRIPING_HOSTS: usize = 5;

/// The zone of all the active separate holders, or of all but one.
struct MainZone<'a> {
    name: &'a str,
    holders: usize,
    stray: Option<&'a Holder>,
}

pub(super) fn share_host(one: &Holder, other: &Holder) -> bool {
    is_one_host(host_of(one), host_of(other))
}

fn host_of(row: &Holder) -> (&str, u64) {
    (Store::host_of(&row.address), row.host_id)
}

fn is_one_host(one: (&str, u64), other: (&str, u64)) -> bool {
    one.0 == other.0 || one.1 != 0 && one.1 == other.1
}

/// It stops at [`DOMAINS_COUNTED`].
fn count_hosts<'a>(all: impl Iterator<Item = (&'a str, u64)>) -> usize {
    let mut hosts = Vec::new();
    for host in all {
        if hosts.iter().all(|&other| !is_one_host(host, other)) {
            hosts.push(host);
        }
        if hosts.len() == DOMAINS_COUNTED {
            break;
        }
    }
    hosts.len()
}

impl Holders {
    pub(super) fn share_zone(&self, one: &Holder, other: &Holder) -> bool {
        match self.unzoned_are_apart {
            true => self.zones <= 1 || one.zone == other.zone && !one.zone.is_empty(),
            false => one.zone == other.zone,
        }
    }

    /// The stores that the map has on a wrong host, each with the right one. Those on one machine all get the host of the first.
    /// They part only while all are up, since they learn of their machine's boot one by one.
    pub(crate) fn corrected_hosts(&self, map: &ClusterMap) -> Vec<(NodeId, Name)> {
        let are_all_up = map.members().all(|(node, _)| self.is_up(HolderId::of_store(node)));
        let (mut known, mut corrected) = (Vec::<((&str, u64), &str)>::new(), Vec::new());
        for (node, store) in map.members() {
            let id = self.holders.get(&HolderId::of_store(node)).map_or(0, |row| row.host_id);
            let own = (Store::host_of(&store.address), id);
            let shared = known.iter().find(|&&(other, _)| is_one_host(own, other)).map(|&(_, host)| host);
            let host = shared.unwrap_or(if are_all_up && id != 0 { own.0 } else { &store.host });
            known.extend((id != 0).then_some((own, host)));
            corrected.extend((host != store.host).then(|| (node, host.into())));
        }
        corrected
    }

    /// Counts the zones and hosts anew, and returns whether volumes must now lie further apart, or need not.
    pub(crate) fn count_domains(&mut self, map: &ClusterMap, copies: usize, format: Format) -> bool {
        let before = self.wanted_spread(copies);
        (self.wants_all_hosts, self.unzoned_are_apart) = (format.has::<13>(), format.has::<15>());
        let unheard =
            map.stores.iter().filter(|&(&node, _)| !self.holders.contains(&HolderId::of_store(node)));
        let heard = self.holders.iter().map(|(_, it)| (it.state, &it.zone, host_of(it)));
        let all = heard.chain(unheard.map(|(_, it)| (it.state, &it.zone, (&*it.host, 0))));
        let active = Vec::from_iter(all.filter(|&(state, ..)| state == StoreState::Active));
        let (mut zones, mut unzoned) = (BTreeSet::new(), 0);
        for &(_, zone, _) in &active {
            if zone.is_empty() && self.unzoned_are_apart {
                unzoned += 1;
            } else if zones.len() < DOMAINS_COUNTED {
                zones.insert(zone);
            }
        }
        let hosts = count_hosts(active.iter().map(|&(_, _, host)| host));
        let is_one_zone = self.unzoned_are_apart && (zones.is_empty() || self.sole_zone(map).is_some());
        let zones = if is_one_zone { 1 } else { DOMAINS_COUNTED.min(zones.len() + unzoned) };
        (self.zones, self.hosts) = (zones as u64, hosts as u64);
        self.wanted_spread(copies) != before
    }

    /// The zones and hosts that a volume should lie in, as far as the cluster has them.
    pub(super) fn wanted_spread(&self, copies: usize) -> (usize, usize) {
        let hosts = if self.wants_all_hosts { copies } else { copies / 2 + 1 };
        ((self.zones as usize).min(copies).min(2), (self.hosts as usize).min(hosts))
    }

    /// How many zones and hosts a volume on these holders is short of.
    pub fn crowding(&self, holders: impl Iterator<Item = HolderId>, copies: usize) -> usize {
        let ((_, zones, hosts), wanted) = (self.safest(holders, copies).0, self.wanted_spread(copies));
        wanted.0.saturating_sub(zones) + wanted.1.saturating_sub(hosts)
    }

    fn active_separate(&self) -> impl Iterator<Item = &Holder> {
        let separate = self.holders.iter().filter(|(holder, _)| holder.store().is_none());
        separate.map(|(_, row)| row).filter(|row| row.state == StoreState::Active)
    }

    /// The zones of the active stores. An owner's copy of the map may have their states from long ago.
    fn store_zones<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = &'a str> {
        let row = |node| self.holders.get(&HolderId::of_store(node));
        let stores = map
            .stores
            .iter()
            .map(move |(&node, it)| (row(node).map_or(it.state, |row| row.state), &*it.zone));
        stores.filter(|&(state, _)| state == StoreState::Active).map(|(_, zone)| zone)
    }

    fn main_zone(&self) -> Option<MainZone<'_>> {
        let mut zones = BTreeMap::new();
        for row in self.active_separate() {
            zones.entry(&*row.zone).or_insert((0, row)).0 += 1;
            if zones.len() > 2 {
                return None;
            }
        }
        let (&name, &(holders, _)) = zones.iter().max_by_key(|(_, (count, _))| *count)?;
        match zones.into_iter().find(|&(other, _)| other != name) {
            Some((_, (2.., _))) => None,
            other => Some(MainZone { name, holders, stray: other.map(|(_, (_, row))| row) }),
        }
    }

    /// The main zone, if the cluster is taken to have no other.
    fn sole_zone(&self, map: &ClusterMap) -> Option<MainZone<'_>> {
        let main = self.main_zone()?;
        let hosts = count_hosts(self.active_separate().filter(|row| row.zone == main.name).map(host_of));
        (hosts >= STRIPING_HOSTS && self.store_zones(map).all(|zone| zone.is_empty() || zone == main.name))
            .then_some(main)
    }

    /// Names the holders whose zones are probably not what the operator meant.
    pub(super) fn zone_alerts(&self, map: &ClusterMap) -> Vec<Alert> {
        let alert = |subject: Name, detail| Alert {
            kind: Name::new_static("holder_zone"),
            subject,
            detail: Name::new_static(detail),
        };
        let mut zones = self.store_zones(map).chain(self.active_separate().map(|it| &*it.zone));
        if !map.format().has::<15>() || zones.all(|zone| zone.is_empty()) {
            return Vec::new();
        }
        if let Some(MainZone { stray, .. }) = self.sole_zone(map) {
            let detail =
                "its --zone differs from that of all the other holders, and one holder makes no second zone";
            return Vec::from_iter(stray.map(|row| alert(row.name.clone(), detail)));
        }
        if let Some(MainZone { name, holders: STRIPE_COPIES.., stray: None }) = self.main_zone()
            && !name.is_empty()
            && self.store_zones(map).any(|zone| zone != name)
        {
            let detail = "all separate holders are in it, so the stores get a copy of every large file";
            return vec![alert(format!("zone {name}").into(), detail)];
        }
        let detail = "it has no --zone, though other nodes have, so its copies may share a zone unnoticed";
        let unzoned = self.active_separate().filter(|row| row.zone.is_empty()).take(ALERTS);
        unzoned.map(|row| alert(row.name.clone(), detail)).collect()
    }
}
