//! The way to the other stores, and finding who has an epoch's snapshots.

use super::detour::Dialer;
use super::peers::{Broken, Line, Peers};
use super::request::Request;
use super::stalls::despite_stalls;
use crate::error::{Error, Result};
use crate::limits::Limits;
use crate::sync::lock;
use bytes::Bytes;
use futures::future::join_all;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};
use tablestack_driver::{Driver, Options};
use tablestack_net::{Access, AccessError, Connector};
use tablestack_wire::audit::{Note, NoteEvents};
use tablestack_wire::cluster::{ClusterMap, HoldUnsureSaves};
use tablestack_wire::roles::Credential;
use tablestack_wire::{Epoch, Name, NodeId, PartitionId, Refusal, Time, codec};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};

/// How long a partition may be without a leader before a query gives up on it. An election takes less.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long one store is given to yield a snapshot, before the next is asked.
pub(super) const HOLD_WITHIN: Duration = Duration::from_secs(1);
/// The pause after a round in which no replica of a partition was its leader.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(50);
/// For this long after an unsure save has cost a query its snapshot, more are expected on that partition.
const LATELY: Duration = Duration::from_secs(5);
/// Half of the time for which a partition holds unsure saves back, so that a silent one does not use up the others' holds.
const RENEW_WITHIN: Duration = Duration::from_millis(500);

const NOTE_BYTES: usize = 300;

/// A partition's count of unsafe recoveries, and of unsure saves. A recovery can set the second back.
type UnsureSaves = (u32, u64);

/// What all the queries of one process share.
pub struct Cluster {
    /// The store that it belongs to.
    home: NodeId,
    /// The stores that there were when this one started.
    first_addresses: Vec<Name>,
    pub limits: Limits,
    pub(super) peers: Arc<Peers>,
    driver: OnceCell<Driver>,
    leaders: Mutex<BTreeMap<PartitionId, NodeId>>,
    /// How many unsure saves each partition is known to have had.
    unsure_saves: Mutex<BTreeMap<PartitionId, UnsureSaves>>,
    /// When each partition's snapshot was last refused for one, and the count of recoveries that it had.
    lately_unsure: Mutex<BTreeMap<PartitionId, (Instant, u32)>>,
}

/// An epoch, and the lines that keep it open and hold its snapshots until this is dropped.
pub(super) struct Cut {
    pub epoch: Epoch,
    /// It was read as the epoch was opened.
    pub map: Arc<ClusterMap>,
    /// The unsure saves that were known before it was opened. A snapshot that has more may lack their causes.
    unsure_saves: BTreeMap<PartitionId, UnsureSaves>,
    cluster: Arc<Cluster>,
    holding: Mutex<Vec<Line>>,
}

impl Cluster {
    pub(crate) fn new(
        access: &Access,
        home: NodeId,
        map: &ClusterMap,
        limits: Limits,
    ) -> Result<Cluster, AccessError> {
        let dialer = Dialer::new(Connector::new(access)?, home);
        dialer.learn(map);
        let peers = Arc::new(Peers::new(dialer, home, limits.timeout));
        Ok(Cluster {
            home,
            peers,
            first_addresses: map.members().map(|(_, store)| store.address.clone()).collect(),
            limits,
            driver: OnceCell::new(),
            leaders: Mutex::default(),
            unsure_saves: Mutex::default(),
            lately_unsure: Mutex::default(),
        })
    }

    pub async fn driver(&self) -> Result<&Driver> {
        let connect = || async {
            let options = Options { timeout: PATIENCE, seed: rand::random() };
            Driver::connect(Arc::new(self.peers.dialer.clone()), &self.first_addresses, options).await
        };
        Ok(self.driver.get_or_try_init(connect).await?)
    }

    /// See [`despite_stalls`].
    pub(crate) async fn despite_stalls<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnMut() -> F,
    ) -> Result<T> {
        despite_stalls(&self.peers.home_silences, attempt).await
    }

    /// A runner serves one session at a time.
    pub(crate) fn work_for(&self, caller: Credential) {
        self.peers.work_for(caller);
    }

    /// Has `events` say what the session's caller has done, or was refused. That must not make the statement fail.
    pub(crate) async fn note(&self, is_refusal: bool, what: String) {
        let (Some(caller), Ok(driver)) = (self.caller(), self.driver().await) else { return };
        if driver.map().format().has::<14>() {
            let what = what[..what.floor_char_boundary(NOTE_BYTES)].into();
            let note = NoteEvents(vec![Note { caller, is_refusal, what }]);
            _ = timeout(HOLD_WITHIN, driver.call(PartitionId::MAP, note)).await;
        }
    }

    pub(crate) fn caller(&self) -> Option<Credential> {
        self.peers.caller()
    }

    pub(crate) fn dialer(&self) -> &Dialer {
        &self.peers.dialer
    }

    /// The cluster's time, by which all rows are dated. This machine's own clock may be wrong.
    pub(crate) async fn now(&self) -> Result<SystemTime> {
        let mut answer = self.peers.exchange(self.home, &Request::Now).await;
        // The line may have broken while it was parked. The next is a new one.
        if matches!(answer, Err(Broken::Line(..))) {
            answer = self.peers.exchange(self.home, &Request::Now).await;
        }
        let answer = answer.map_err(|broken| broken.losing(PartitionId::MAP))?;
        let Time(micros) = codec::decode(&answer).map_err(Error::execution)?;
        Ok(SystemTime::UNIX_EPOCH + Duration::from_micros(micros))
    }

    /// A store that gives no answer is not taken for full.
    pub(super) async fn is_full(&self, store: NodeId) -> bool {
        let answer = self.peers.exchange(store, &Request::IsFull).await;
        answer.is_ok_and(|answer| codec::decode(&answer).unwrap_or(false))
    }

    /// For a query that is about to begin again. Its snapshot needs unsure saves held back on all partitions at the same
    /// time, and holds that were asked for one by one may take turns to run out.
    pub(crate) async fn renew_holds(&self) {
        let mut partitions = lock(&self.lately_unsure).clone();
        partitions.retain(|_, (refused, _)| refused.elapsed() < LATELY);
        let renew = |(partition, (_, recoveries))| async move {
            if let Some(latest) = self.hold_unsure_saves(partition, RENEW_WITHIN).await {
                lock(&self.unsure_saves).insert(partition, (recoveries, latest));
            }
        };
        join_all(partitions.into_iter().map(renew)).await;
    }

    /// Returns how many the partition has had, if it answers in time.
    async fn hold_unsure_saves(&self, partition: PartitionId, within: Duration) -> Option<u64> {
        let hold = async { self.driver().await.ok()?.call(partition, HoldUnsureSaves).await.ok() };
        timeout(within, hold).await.ok().flatten()
    }

    /// An epoch that is opened after this is called.
    pub(super) async fn next_cut(self: Arc<Self>) -> Result<Arc<Cut>> {
        let lost = |broken: Broken| broken.losing(PartitionId::MAP);
        let unsure_saves = lock(&self.unsure_saves).clone();
        let mut line = self.peers.send(self.home, &Request::Open).await.map_err(lost)?;
        let (epoch, map) = codec::decode(&line.answer().await.map_err(lost)?).map_err(Error::execution)?;
        self.peers.dialer.learn(&map);
        self.peers.may_name_caller.store(map.format().has::<15>(), Relaxed);
        Ok(Arc::new(Cut {
            epoch,
            map: Arc::new(map),
            unsure_saves,
            cluster: self,
            holding: Mutex::new(vec![line]),
        }))
    }
}

impl Cut {
    /// Has the partition's leader keep its snapshot until this `Cut` is dropped, and returns that leader.
    pub async fn hold(&self, partition: PartitionId) -> Result<NodeId> {
        let unavailable = |cause| Error::Unavailable { partition, cause };
        let row = self.map.partitions.get(&partition);
        let row = row.ok_or_else(|| unavailable("it is not in the map".into()))?;
        let mut replicas: Vec<_> = row.stores().collect();
        let hint = lock(&self.cluster.leaders).get(&partition).copied();
        replicas.sort_by_key(|&store| Some(store) != hint);
        let (started, mut cause) = (Instant::now(), String::new());
        while started.elapsed() < PATIENCE {
            let (mut named, mut failures) = (None, BTreeMap::new());
            for &store in &replicas {
                let silent = |_| Err(self.cluster.peers.silent(store, "it does not answer"));
                match timeout(HOLD_WITHIN, self.hold_on(store, partition)).await.unwrap_or_else(silent) {
                    Ok(answer) => return self.require_order(partition, &answer).await.map(|()| store),
                    Err(lost @ Broken::Refused(Refusal::NoSnapshot)) => {
                        lock(&self.cluster.leaders).insert(partition, store);
                        return Err(lost.losing(partition));
                    }
                    Err(Broken::Failed(error)) => return Err(error),
                    Err(Broken::Refused(Refusal::NotLeader { leader })) => named = leader.or(named),
                    Err(broken) => drop(failures.insert(store, broken)),
                }
            }
            cause = match named.and_then(|leader| failures.get(&leader)) {
                Some(broken) => format!("its leader gives no snapshot: {broken}"),
                None => "it has no leader".into(),
            };
            sleep(BETWEEN_ROUNDS).await;
        }
        Err(unavailable(cause))
    }

    /// Refuses a snapshot that has a new [unsure save](tablestack_wire::cluster::AnnounceUnsureSave), and sees to it that
    /// the next will have none.
    async fn require_order(&self, partition: PartitionId, answer: &[u8]) -> Result<()> {
        let (recoveries, seen): UnsureSaves = codec::decode(answer).map_err(Error::execution)?;
        if seen == 0 || self.unsure_saves.get(&partition) == Some(&(recoveries, seen)) {
            return Ok(());
        }
        lock(&self.cluster.lately_unsure).insert(partition, (Instant::now(), recoveries));
        let latest = self.cluster.hold_unsure_saves(partition, HOLD_WITHIN).await.unwrap_or(seen);
        lock(&self.cluster.unsure_saves).insert(partition, (recoveries, latest));
        Err(Error::SnapshotLost {
            partition,
            cause: "a client saved there without hearing partition 0".into(),
        })
    }

    pub fn is_held(&self) -> bool {
        !lock(&self.holding).is_empty()
    }

    /// Whoever asks for one of its snapshots afterwards may find it gone.
    pub fn let_go(&self) {
        for mut line in std::mem::take(&mut *lock(&self.holding)) {
            tokio::spawn(async move { line.send(&Request::LetGo).await.map(|()| line.park()) });
        }
    }

    async fn hold_on(&self, store: NodeId, partition: PartitionId) -> Result<Bytes, Broken> {
        let mut line =
            self.cluster.peers.send(store, &Request::Hold { epoch: self.epoch, partition }).await?;
        let answer = match line.answer().await {
            Ok(answer) => answer,
            Err(refused @ Broken::Refused(_)) => {
                line.park();
                return Err(refused);
            }
            Err(broken) => return Err(broken),
        };
        lock(&self.holding).push(line);
        lock(&self.cluster.leaders).insert(partition, store);
        Ok(answer)
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        self.let_go();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_net::Authority;
    use tablestack_wire::roles::Role;

    #[tokio::test]
    async fn an_unsure_save_does_not_pass_for_one_that_an_unsafe_recovery_has_undone() {
        let access = Authority::generate().unwrap().issue(Role::Store, Vec::new()).unwrap();
        let map = Arc::new(ClusterMap::default());
        let limits = Limits { timeout: PATIENCE, memory_bytes: 0, store_memory_bytes: 0, threads: 1 };
        let cluster = Arc::new(Cluster::new(&access, NodeId(1), &map, limits).unwrap());
        let mut used = Vec::new();
        for counts in [(0, 1), (0, 1), (1, 1), (1, 1), (2, 0)] {
            let (unsure_saves, cluster) = (lock(&cluster.unsure_saves).clone(), cluster.clone());
            let (epoch, holding) = Default::default();
            let cut = Cut { epoch, map: map.clone(), unsure_saves, cluster, holding };
            used.push(
                cut.require_order(PartitionId(1), &codec::encode::<UnsureSaves>(&counts)).await.is_ok(),
            );
        }
        assert_eq!(used, [false, true, false, true, true]);
    }
}
