//! How far the repair after an unsafe recovery has come.

use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use tablestack_protocol::cluster::{ClusterMap, ReplicaStatus};
use tablestack_protocol::repair::{Findings, Phase, Progress};

/// The cluster's latest repair.
#[derive(Serialize)]
pub struct RepairView {
    pub state: RepairState,
    /// What it is doing, in words.
    pub phase: String,
    #[serde(flatten)]
    pub findings: Findings,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum RepairState {
    Running,
    Failed,
    Done,
}

impl RepairView {
    pub(super) fn of<'a>(
        map: &ClusterMap,
        replicas: impl Iterator<Item = &'a ReplicaStatus>,
    ) -> Option<RepairView> {
        // Each partition is judged by its replica that has come furthest.
        let mut replicas = Vec::from_iter(replicas);
        replicas.sort_by_key(|replica| (replica.term, replica.applied));
        let progress = |replica: &ReplicaStatus| match map.partitions.get(&replica.partition) {
            // The replica has yet to hear of the recovery, and would tell of the repair before.
            Some(partition) if replica.term < partition.first_term() => {
                partition.accepts_loss.then(Progress::default)
            }
            _ => replica.repair,
        };
        let latest = BTreeMap::from_iter(replicas.iter().map(|it| (it.partition, progress(it))));
        let all = || latest.values().flatten();
        let phase = all().map(|progress| progress.phase).min()?;
        let state = match phase {
            _ if all().any(|progress| progress.has_failed) => RepairState::Failed,
            Phase::Serve => RepairState::Done,
            _ => RepairState::Running,
        };
        let findings = all().fold(Findings::default(), |sum, progress| sum.plus(progress.findings));
        Some(RepairView { state, phase: phase.to_string(), findings })
    }
}

impl fmt::Display for RepairView {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { rows, names_dropped, directories_rescued, broken_references, bytes_freed } =
            self.findings;
        match self.state {
            RepairState::Running => write!(
                out,
                "the cluster is being repaired after an unsafe recovery: {}, {rows} rows so far. \
                 It serves again by itself when the repair is over",
                self.phase
            ),
            RepairState::Failed => write!(
                out,
                "the repair after an unsafe recovery has failed its own check, so the cluster stays closed. \
                 That is a bug; please report it. Copy the stores' folders, and run `tablestack node abandon` again"
            ),
            RepairState::Done => write!(
                out,
                "The cluster is repaired, and serves again.\
                 \n  second names taken from directories: {names_dropped}\
                 \n  directories that had lost their names, now /lost+found-*: {directories_rescued}\
                 \n  references to lost bytes, which fail when they are read: {broken_references}\
                 \n  unused bytes freed: {bytes_freed}"
            ),
        }
    }
}
