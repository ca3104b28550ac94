//! The cluster's health, pieced together from what each store believes.
//!
//! No partition is asked, so this works without a majority. A leader counts only if a majority of its
//! replicas stand behind it; what is said of any other partition is marked as stale.

mod advice;
mod health;
mod lost;
mod repair;
pub mod roll_call;
mod volumes;

pub use health::Health;
pub use repair::{RepairState, RepairView};
pub use volumes::VolumesView;

use crate::{Exit, OrExit};
use futures::future::join_all;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_client::discovery;
use tablestack_net::{Access, ConnectError, Connector};
use tablestack_protocol::cluster::{
    Alert, ClusterMap, Partition, PartitionKind, ReplicaRole, ReplicaStatus, Resource, StoreState,
    StoreStatus,
};
use tablestack_protocol::exchange::SetAside;
use tablestack_protocol::excuses::Excuse;
use tablestack_protocol::frames::{Ask, Request, Response, Tell};
use tablestack_protocol::repair::Consent;
use tablestack_protocol::{NodeId, PartitionId, Stamp, codec};

/// A store that has not answered by now counts as unreachable.
pub const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct Survey {
    pub health: Health,
    pub nodes: Vec<StoreView>,
    pub partitions: Vec<PartitionView>,
    pub volumes: VolumesView,
    /// Some of the workers that seem to be broken.
    pub set_aside: Vec<SetAside>,
    /// All else that the partitions' services warn of.
    pub alerts: Vec<Alert>,
    /// The latest repair after an unsafe recovery, if there has been one.
    pub repair: Option<RepairView>,
    #[serde(skip)]
    pub consents: BTreeMap<NodeId, Consent>,
    /// Some of the credentials with which processes of an older release are connected.
    #[serde(skip)]
    pub outdated: BTreeSet<tablestack_net::Credential>,
    /// For how long the oldest of the stores that answer has run.
    #[serde(skip)]
    longest_uptime: Duration,
    /// The newest that any store has.
    #[serde(skip)]
    pub map: ClusterMap,
}

#[derive(Serialize)]
pub struct StoreView {
    pub node: String,
    pub address: String,
    pub zone: String,
    /// `unreachable`, or else `up` or `draining`.
    pub state: &'static str,
    /// Why it is unreachable.
    pub error: Option<String>,
    /// `memory` or `disk`, if it refuses new work for want of that.
    pub short_of: Option<&'static str>,
    /// The newest format that its release knows.
    pub format: Option<tablestack_protocol::Format>,
    pub leads: usize,
    pub replicas: usize,
}

#[derive(Serialize)]
pub struct PartitionView {
    pub partition_id: PartitionId,
    pub kind: &'static str,
    pub health: Health,
    pub leader: Option<String>,
    pub term: u64,
    pub committed: u64,
    /// No majority vouches for these facts.
    pub stale: bool,
    /// Why it cannot elect a leader, if that will not pass by itself.
    pub stuck: Option<Stuck>,
    pub replicas: Vec<ReplicaView>,
    /// How many small files and messages are known to be damaged on every store, and how many volumes on every holder.
    pub lost_values: u64,
    /// Some of the files that those belong to, once they have been [looked up](Survey::name_lost_files).
    pub lost_files: Vec<String>,
    #[serde(skip)]
    some_lost: Vec<(u32, u32)>,
}

#[derive(Serialize)]
pub struct ReplicaView {
    pub node: String,
    pub role: &'static str,
    /// Its store answers, and knows of no leader.
    pub leaderless: bool,
    /// How many committed entries it has yet to apply.
    pub lag: Option<u64>,
    /// The last entry that it knows to be committed.
    pub committed: Option<u64>,
    /// It is up, and it or its leader says that it has yet to catch up.
    pub behind: bool,
    /// While it verifies or fetches its bytes: how many values it has found missing so far, which some store may have.
    pub wanted_values: Option<u64>,
    /// It has gone on from an old copy, after the partition had other voters.
    pub revived: bool,
}

/// Each names stores.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "why", rename_all = "snake_case")]
pub enum Stuck {
    /// They are a majority, so a saved write may have been on no other.
    LogsLost { stores: Vec<String> },
    /// Their tables differed from a leader's, and no other replica has any.
    Diverged { stores: Vec<String> },
    /// It has a leader, which serves nothing. A backup may lack the `stores`, and the `restored` have gone back in time.
    OutOfStep { stores: Vec<String>, restored: Vec<String> },
    /// Too few vote, and those that have restarted need an answer from all.
    AwaitsStores { stores: Vec<String>, recovering: Vec<String> },
}

/// A voter that its partition may have to wait for.
struct Voter<'a> {
    node: NodeId,
    name: String,
    answers: bool,
    /// It is not excused.
    counts: bool,
    /// What its store says of it, if its log matters.
    replica: Option<&'a ReplicaStatus>,
}

/// Each store's answer, by its address.
type Answers = BTreeMap<String, anyhow::Result<StoreStatus>>;

impl Survey {
    /// Fails only if the access file is wrong, or the stores that answer may be retired ones.
    pub async fn take(access: &Access, timeout: Duration) -> anyhow::Result<Survey> {
        let connector = Connector::new(access).or_exit(Exit::Usage)?;
        let mut answers = ask_all(&connector, access.stores.clone(), timeout).await;
        // A store that an old map names may have a newer one, which names more.
        let map = loop {
            set_other_histories_apart(&mut answers);
            let maps = answers.values().flatten().map(|status| &status.map);
            let Some(map) = maps.max_by_key(|map| map.version).cloned() else {
                return Survey::of_silence(answers);
            };
            let others = map.members().map(|(_, store)| store.address.to_string());
            let others: Vec<_> = others.filter(|address| !answers.contains_key(address)).collect();
            if others.is_empty() {
                break map;
            }
            answers.extend(ask_all(&connector, others, timeout).await);
        };
        let listed: Vec<_> = access.stores.iter().map(Into::into).collect();
        discovery::check_map(&map, &listed, |address| answers[address].is_ok())?;

        let view = |&id| PartitionView::new(id, &map, &answers);
        let partitions: Vec<_> = map.partitions.keys().map(view).collect();
        let nodes = map.members().map(|(node, store)| {
            let leads =
                partitions.iter().filter(|partition| partition.leader.as_deref() == Some(&store.name));
            let view = StoreView::new(&store.name, &store.address, &answers, leads.count());
            let is_draining = view.error.is_none() && store.state == StoreState::Draining;
            let state = if is_draining { "draining" } else { view.state };
            StoreView { state, zone: store.zone.to_string(), replicas: map.held_by(node).count(), ..view }
        });
        let health = partitions.iter().map(|partition| partition.health).max().unwrap_or(Health::Unavailable);
        let stores = || answers.values().flatten();
        let replicas = || stores().flat_map(|status| &status.replicas);
        let (set_aside, alerts) = sort_alerts(replicas().flat_map(|replica| &replica.alerts));
        let repair = RepairView::of(&map, replicas());
        let is_closed = repair.as_ref().is_some_and(|repair| repair.state != RepairState::Done)
            || alerts.iter().any(|alert| alert.kind == Alert::RESTORING);
        let volumes = VolumesView::of(&map, &Vec::from_iter(stores()), &alerts);
        Ok(Survey {
            health: if is_closed { Health::Unavailable } else { health.max(volumes.health()) },
            volumes,
            nodes: nodes.collect(),
            partitions,
            set_aside,
            alerts,
            repair,
            consents: stores().filter_map(|store| Some((store.node, store.consent.clone()?))).collect(),
            outdated: stores().flat_map(|store| store.outdated.clone()).collect(),
            longest_uptime: stores().map(|store| store.uptime).max().unwrap_or_default(),
            map,
        })
    }

    fn of_silence(answers: Answers) -> anyhow::Result<Survey> {
        for (address, answer) in &answers {
            if let Err(error) = answer
                && error.downcast_ref().is_some_and(ConnectError::is_permanent)
            {
                return Err(Exit::Unavailable.because(format!("the store at {address} is no use: {error}")));
            }
        }
        let nodes = answers.keys().map(|address| StoreView::new("?", address, &answers, 0)).collect();
        Ok(Survey {
            health: Health::Unavailable,
            nodes,
            partitions: Vec::new(),
            volumes: VolumesView::default(),
            set_aside: Vec::new(),
            alerts: Vec::new(),
            repair: None,
            consents: BTreeMap::new(),
            outdated: BTreeSet::new(),
            longest_uptime: Duration::ZERO,
            map: ClusterMap::default(),
        })
    }
}

/// Does `work`, and meanwhile says what the partitions that have no leader wait for, or why the stores are not believed.
pub async fn explaining<T>(access: &Access, work: impl Future<Output = T>) -> T {
    let explain = async {
        let mut told = String::new();
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let why = match Survey::take(access, PATIENCE).await {
                Ok(survey) if survey.partitions.iter().all(|partition| partition.stuck.is_none()) => continue,
                Ok(survey) => survey.summary(),
                Err(error) => error.to_string(),
            };
            if why != told {
                eprintln!("waiting, since {why}");
                told = why;
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = explain => never,
    }
}

/// Versions order only the maps of one history. The one that counts is that of which most stores serve.
fn set_other_histories_apart(answers: &mut Answers) {
    let all = || answers.values().flatten();
    let is_apart =
        |map: &ClusterMap, other: &StoreStatus| map.is_foreign_to(other.history) || map.disowns(&other.map);
    let backers = |map| all().filter(|other| other.is_in_touch() && !is_apart(map, other)).count();
    let maps = all().map(|status| &status.map).filter(|map| map.history().is_some());
    let owned = maps.filter(|map| !all().any(|other| map.is_disowned_by(&other.map)));
    let Some(map) = owned.max_by_key(|map| (backers(map), map.version)).cloned() else { return };
    for answer in answers.values_mut().filter(|it| it.as_ref().is_ok_and(|other| is_apart(&map, other))) {
        *answer = Err(anyhow::anyhow!("its folder is of another history than the other stores'"));
    }
}

/// Separates the workers that are set aside from the other alerts.
fn sort_alerts<'a>(all: impl Iterator<Item = &'a Alert>) -> (Vec<SetAside>, Vec<Alert>) {
    let (mut set_aside, mut others) = (Vec::new(), Vec::new());
    for alert in all {
        if alert.kind == SetAside::ALERT {
            set_aside.push(SetAside { worker: alert.subject.clone(), why: alert.detail.clone() });
        } else if alert.kind != Alert::OUT_OF_STEP && !others.contains(alert) {
            others.push(alert.clone());
        }
    }
    (set_aside, others)
}

impl StoreView {
    fn new(name: &str, address: &str, answers: &Answers, leads: usize) -> StoreView {
        let error = answers.get(address).and_then(|answer| answer.as_ref().err()).map(ToString::to_string);
        let short_of = answers.get(address).and_then(|answer| answer.as_ref().ok()?.short_of);
        let state = if error.is_some() { "unreachable" } else { "up" };
        StoreView {
            node: name.into(),
            address: address.into(),
            zone: String::new(),
            state,
            error,
            format: answers.get(address).and_then(|answer| Some(answer.as_ref().ok()?.format)),
            short_of: short_of.map(Resource::as_str),
            leads,
            replicas: 0,
        }
    }
}

impl PartitionView {
    fn new(id: PartitionId, map: &ClusterMap, answers: &Answers) -> PartitionView {
        let partition = &map.partitions[&id];
        let name = |node| map.stores.get(&node).map_or(node.to_string(), |store| store.name.to_string());
        let store = |node| {
            answers.get(map.stores.get(&node)?.address.as_str())?.as_ref().ok().filter(|it| it.node == node)
        };
        let replica = |node| store(node)?.replicas.iter().find(|replica| replica.partition == id);
        let heard = || partition.replicas.iter().filter_map(|&node| Some((node, replica(node)?)));

        let claimant = heard().filter(|(_, it)| it.role == ReplicaRole::Leader).max_by_key(|(_, it)| it.term);
        let backers = claimant.map_or_else(Vec::new, |(leader, its)| {
            let votes = |it: &ReplicaStatus| matches!(it.role, ReplicaRole::Leader | ReplicaRole::Follower);
            let counted = heard().filter(|(node, _)| !partition.excused.contains_key(node));
            let backing =
                counted.filter(|(_, it)| votes(it) && it.term == its.term && it.leader == Some(leader));
            backing.map(|(node, _)| node).collect()
        });
        let is_behind = |node| {
            let witnesses = [claimant.map(|(_, leader)| leader), replica(node)];
            witnesses.into_iter().flatten().any(|witness| witness.behind.contains(&node))
        };
        let alerts = claimant.map_or(&[][..], |(_, leader)| &leader.alerts);
        let is_out_of_step =
            alerts.iter().any(|alert| alert.kind == Alert::OUT_OF_STEP) || heard().any(|(_, it)| it.revived);
        let health = match partition.replicas.len() {
            _ if is_out_of_step => Health::Unavailable,
            all if backers.len() == all && !partition.replicas.iter().copied().any(is_behind) => {
                Health::Healthy
            }
            _ if partition.can_commit_with(|node| backers.contains(&node)) => Health::Degraded,
            _ => Health::Unavailable,
        };
        let voters = partition.needed_for(Excuse::Recoveries).map(|node| Voter {
            node,
            name: name(node),
            answers: store(node).is_some(),
            counts: !partition.is_excused(node, Excuse::Commits),
            replica: replica(node).filter(|_| !partition.is_excused(node, Excuse::Elections)),
        });
        let stuck =
            Stuck::of(partition, &voters.collect::<Vec<_>>()).filter(|_| health == Health::Unavailable);
        let stuck = is_out_of_step.then(|| Stuck::out_of_step(map, answers)).or(stuck);
        let committed = heard().map(|(_, it)| it.committed).max().unwrap_or(0);
        let view = |node| ReplicaView {
            node: name(node),
            role: store(node).map_or("unreachable", |_| role_of(partition, node, replica(node))),
            leaderless: replica(node).is_some_and(|it| it.leader.is_none()),
            committed: replica(node).map(|it| it.committed),
            revived: replica(node).is_some_and(|it| it.revived),
            behind: is_behind(node) && replica(node).is_some(),
            wanted_values: replica(node).filter(|it| it.behind.contains(&node)).map(|it| it.gaps.wanted),
            lag: replica(node).map(|it| committed.saturating_sub(it.applied)),
        };
        // A follower may not know yet that what it lacks has been deleted.
        let gaps = claimant.map(|(_, leader)| leader.gaps.clone()).unwrap_or_default();
        PartitionView {
            partition_id: id,
            lost_values: gaps.lost
                + claimant.map_or(0, |(_, leader)| {
                    leader.protection.with_lost_blocks + leader.protection.lost_blobs
                }),
            lost_files: Vec::new(),
            some_lost: gaps.some_lost,
            kind: match partition.kind {
                PartitionKind::Map => "map",
                PartitionKind::Work => "work",
                PartitionKind::Bulk => "bulk",
            },
            health,
            leader: claimant.filter(|_| health != Health::Unavailable).map(|(node, _)| name(node)),
            term: heard().map(|(_, it)| it.term).max().unwrap_or(0),
            committed,
            stale: health == Health::Unavailable,
            stuck,
            replicas: partition.stores().map(view).collect(),
        }
    }
}

impl Stuck {
    /// It names the stores that have joined since the bootstrap, or that have not gone on from a backup as others have.
    /// It also names the stores of each partition that has gone back in time, since one newer replica would have prevented that.
    fn out_of_step(map: &ClusterMap, answers: &Answers) -> Stuck {
        let replicas =
            || answers.values().flatten().flat_map(|it| it.replicas.iter().map(|replica| (it.node, replica)));
        let revived: BTreeSet<_> =
            replicas().filter(|(_, it)| it.revived).map(|(_, it)| it.partition).collect();
        // One that still votes has only not seen the later map yet.
        let is_later = |it: &ReplicaStatus| {
            revived.contains(&it.partition)
                && !it.revived
                && !it.incomplete
                && it.role == ReplicaRole::Recovering
        };
        let suspects = map.members().filter(|&(node, _)| {
            !map.bootstrap_folders.contains_key(&node)
                || replicas().any(|(on, it)| on == node && is_later(it))
        });
        let restored =
            map.members().filter(|&(node, _)| replicas().any(|(on, it)| on == node && it.has_gone_back));
        Stuck::OutOfStep {
            stores: suspects.map(|(_, store)| store.name.to_string()).collect(),
            restored: restored.map(|(_, store)| store.name.to_string()).collect(),
        }
    }

    fn of(partition: &Partition, voters: &[Voter]) -> Option<Stuck> {
        let those = |holds: fn(&Voter) -> bool| -> Vec<String> {
            let those = voters.iter().filter(|voter| holds(voter));
            Vec::from_iter(those.map(|voter| voter.name.clone()).collect::<BTreeSet<_>>())
        };
        let incomplete = those(|voter| voter.replica.is_some_and(|it| it.incomplete));
        let recovering =
            those(|voter| voter.counts && voter.replica.is_some_and(|it| it.role == ReplicaRole::Recovering));
        let silent = those(|voter| !voter.answers);
        let is_among =
            |names: &[String], node| voters.iter().any(|it| it.node == node && names.contains(&it.name));
        if partition.could_have_saved_on(|node| is_among(&incomplete, node)) && !partition.accepts_loss {
            return Some(Stuck::LogsLost { stores: incomplete });
        }
        let diverged = those(|voter| voter.replica.is_some_and(|it| it.diverged));
        let may_have_tables = those(|voter| voter.replica.is_none_or(|it| !it.diverged && !it.incomplete));
        if !diverged.is_empty() && may_have_tables.is_empty() {
            return Some(Stuck::Diverged { stores: diverged });
        }
        let votes = |node| !is_among(&silent, node) && !is_among(&recovering, node);
        (!silent.is_empty() && !partition.can_commit_with(votes))
            .then_some(Stuck::AwaitsStores { stores: silent, recovering })
    }
}

/// The role of a replica whose store answers.
fn role_of(partition: &Partition, node: NodeId, replica: Option<&ReplicaStatus>) -> &'static str {
    match replica {
        _ if partition.learners().any(|it| it == node) => "learner",
        None => "starting",
        Some(_) if partition.excused.contains_key(&node) => "excused",
        Some(replica) => role_name(replica),
    }
}

fn role_name(replica: &ReplicaStatus) -> &'static str {
    match replica.role {
        ReplicaRole::Leader => "leader",
        ReplicaRole::Follower => "follower",
        ReplicaRole::Candidate => "candidate",
        ReplicaRole::Recovering => "recovering",
    }
}

async fn ask_all(connector: &Connector, addresses: Vec<String>, timeout: Duration) -> Answers {
    let answers = addresses.into_iter().map(async |address| {
        let answer = tokio::time::timeout(timeout.min(PATIENCE), ask(connector, &address)).await;
        (address, answer.unwrap_or_else(|_| Err(anyhow::anyhow!("no answer"))))
    });
    join_all(answers).await.into_iter().collect()
}

async fn ask(connector: &Connector, address: &str) -> anyhow::Result<StoreStatus> {
    let mut connection = connector.connect(address).await?;
    connection
        .writer
        .send(&Request { id: 0, stamp: Stamp::default(), ask: Ask::Status { known_map: 0 } })
        .await?;
    match connection.reader.receive::<Response>().await?.tell {
        Tell::Answer { answer, .. } => {
            let status: StoreStatus = codec::decode(&answer?)?;
            status.ailment.map_or(Ok(status), |ailment| Err(ailment.into()))
        }
        _ => anyhow::bail!("it answered with something else"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::cluster::Store;

    #[test]
    fn every_alert_becomes_a_warning() {
        let alert = |kind: &str, subject: &str| Alert {
            kind: kind.into(),
            subject: subject.into(),
            detail: "why".into(),
        };
        let all = [alert("invariant_broken", "partition 1"), alert(SetAside::ALERT, "w")];
        let (set_aside, alerts) = sort_alerts(all.iter());
        let survey = Survey { set_aside, alerts, ..Survey::of_silence(Answers::new()).unwrap() };
        assert_eq!(survey.warnings(), ["worker w is set aside: why", "partition 1 (invariant_broken): why"]);
    }

    /// `node abandon` waits for those, since it would count on this replica again.
    #[test]
    fn an_excused_replica_that_has_not_reported_is_starting() {
        let mut partition = Partition::new(PartitionKind::Work, [1, 2, 3].map(NodeId).into());
        partition.excused.insert(NodeId(3), Excuse::Recoveries);
        assert_eq!(role_of(&partition, NodeId(3), None), "starting");
    }

    #[test]
    fn diverged_replicas_are_stuck_only_if_no_other_has_its_tables() {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", ""); 3], 3, 1, 1);
        let (partition, role) = (PartitionId::MAP, ReplicaRole::Recovering);
        let (leader, term, committed, applied) = Default::default();
        let status = |incomplete, diverged| ReplicaStatus {
            partition,
            role,
            incomplete,
            diverged,
            leader,
            term,
            committed,
            applied,
            revived: false,
            has_gone_back: false,
            repair: None,
            behind: Vec::new(),
            gaps: Default::default(),
            protection: Default::default(),
            alerts: Vec::new(),
        };
        for has_lost_its_log in [false, true] {
            let replicas = [status(has_lost_its_log, false), status(false, true), status(false, true)];
            let voters = [0, 1, 2].map(|place| Voter {
                node: map.partitions[&partition].replicas[place],
                name: place.to_string(),
                answers: true,
                counts: true,
                replica: Some(&replicas[place]),
            });
            let stuck = has_lost_its_log.then(|| Stuck::Diverged { stores: vec!["1".into(), "2".into()] });
            assert!(Stuck::of(&map.partitions[&partition], &voters) == stuck);
        }
    }
}
