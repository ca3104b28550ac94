//! How well the large files are protected. The owners' leaders count their volumes, and partition 0 watches the holders.

use super::Health;
use serde::Serialize;
use std::collections::BTreeMap;
use tablestack_protocol::cluster::{
    self, Alert, ClusterMap, Protection, ReplicaRole, StoreState, StoreStatus,
};

/// No more holders than this are named for one trouble.
const NAMED: usize = 3;

#[derive(Default, Serialize)]
pub struct VolumesView {
    pub count: u64,
    /// The size of their blocks, without the copies.
    pub bytes: u64,
    /// Those that are short of a whole copy, or are moving. A lost block alone does not make one count.
    pub unsettled: u64,
    /// The holders that do not answer, and whose volumes are not yet copied elsewhere.
    pub silent_holders: Vec<String>,
    /// The holders that are reading back what they found at their start.
    pub checking_holders: Vec<String>,
    /// The cluster has fewer holders than it keeps copies, so waiting does not help.
    pub lacks_holders: bool,
    /// Why the holders and owners could not be asked.
    pub unconfirmed: Option<String>,
    /// It changes as long as holders check or fetch bytes.
    #[serde(skip)]
    pub progress: u64,
}

impl VolumesView {
    pub(super) fn of(map: &ClusterMap, stores: &[&StoreStatus], alerts: &[Alert]) -> VolumesView {
        let mut leaders = Vec::from_iter(stores.iter().flat_map(|store| &store.replicas));
        leaders.retain(|replica| replica.role == ReplicaRole::Leader);
        // A leader that has been replaced may not know it yet.
        leaders.sort_by_key(|leader| leader.term);
        let owners = BTreeMap::from_iter(leaders.iter().map(|leader| (leader.partition, leader.protection)));
        let mut view = VolumesView::default();
        view.count_anew(owners.values());
        let named = |kind| alerts.iter().filter(move |it| it.kind == kind).map(|it| it.subject.to_string());
        view.silent_holders.extend(named(Alert::HOLDER_SILENT));
        view.checking_holders.extend(named(Alert::HOLDER_CHECKING));
        for (node, store) in map.members().filter(|(_, store)| store.state == StoreState::Active) {
            match stores.iter().find(|status| status.node == node) {
                Some(status) if status.unchecked_bytes > 0 => {
                    view.checking_holders.push(store.name.to_string())
                }
                None if store.health != cluster::Health::Dead => {
                    view.silent_holders.push(store.name.to_string())
                }
                _ => {}
            }
        }
        view
    }

    pub(super) fn count_anew<'a>(&mut self, owners: impl IntoIterator<Item = &'a Protection>) {
        (self.count, self.bytes, self.unsettled, self.lacks_holders) = Default::default();
        for owner in owners {
            self.count += owner.volumes;
            self.bytes += owner.live_bytes;
            self.unsettled += owner.at_risk();
            self.lacks_holders |= owner.lacks_holders;
        }
    }

    pub(super) fn health(&self) -> Health {
        if self.troubles().is_empty() { Health::Healthy } else { Health::Degraded }
    }

    /// Why some large file may be short of a copy for now.
    pub(super) fn troubles(&self) -> Vec<String> {
        let (unsettled, count) = (self.unsettled, self.count);
        let filling = (unsettled > 0).then(|| {
            format!("{unsettled} of {count} volumes lack a copy, share a zone or are moving; if that lasts, see the table `holders`")
        });
        let silent = of_each(&self.silent_holders, "does not answer, and may hold volumes");
        let checking = of_each(&self.checking_holders, "is verifying its volumes");
        let unconfirmed = self
            .unconfirmed
            .iter()
            .map(|why| format!("cannot tell whether the volumes have their copies: {why}"));
        let few = self.lacks_holders.then(|| {
            "too few stores and holders are left for the copies of a large file; add stores or holders, or lower the number with \
             `tablestack replicas set N --large-files COPIES`"
                .into()
        });
        let of_volumes = silent.into_iter().chain(checking).chain(filling).filter(|_| count > 0);
        few.into_iter().chain(of_volumes).chain(unconfirmed).collect()
    }
}

/// A line for each of a few holders, or one line for many.
fn of_each(names: &[String], what: &str) -> Vec<String> {
    if names.len() <= NAMED {
        return names.iter().map(|name| format!("{name} {what}")).collect();
    }
    vec![format!("each of {} holders ({}, ...) {what}", names.len(), names[..NAMED].join(", "))]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_silent_holders_share_one_line() {
        let troubles = |count: usize| {
            let silent_holders = (1..=count).map(|number| format!("h{number}")).collect();
            VolumesView { count: 1, silent_holders, ..VolumesView::default() }.troubles()
        };
        assert_eq!(troubles(1), ["h1 does not answer, and may hold volumes"]);
        assert_eq!(troubles(3).len(), 3);
        assert_eq!(
            troubles(200),
            ["each of 200 holders (h1, h2, h3, ...) does not answer, and may hold volumes"]
        );
    }
}
