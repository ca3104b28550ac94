//! The handle on a cluster: its connections, and all that it has learned.

use crate::clock::Clock;
use crate::detours::Detours;
use crate::directory::{Directory, Route};
use crate::ears::{Ears, Push};
use crate::epoch::Questions;
use crate::error::{Error, Result};
use crate::line::Line;
use crate::link::{Broken, Link};
use crate::lock::lock;
use crate::network::{Counters, Network};
use crate::shelf::Shelves;
use crate::sightings::STALE;
use crate::task::Owned;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tablestack_wire::cluster::{ClusterMap, StoreStatus};
use tablestack_wire::frames::Ask;
use tablestack_wire::procedure::CallId;
use tablestack_wire::roles::Role;
use tablestack_wire::teams::Party;
use tablestack_wire::volumes::Site;
use tablestack_wire::{Format, Name, NodeId, PartitionId, Stamp, Time, codec};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

/// How many pushes may wait for a subscriber. Further ones are dropped, as the network might have dropped them.
const PUSH_QUEUE: usize = 1024;
/// A connection that has been unused for this long is closed when another is opened.
const IDLE_LINK: Duration = Duration::from_secs(20);
/// The most connections that a subscriber keeps open for calls. A worker that is sent to a store without one shakes hands
/// while its slots idle.
const SUBSCRIBER_LINKS: usize = 32;
/// The same for large transfers, which go to any holder, and start slowly on a new connection.
const SUBSCRIBER_BULK_LINKS: usize = 512;
/// How long one store is given to tell its status before it is asked again.
const STATUS_LIMIT: Duration = Duration::from_secs(1);
/// A map is [recent](Driver::recent_map) for this long, and a newer one is waited for no longer than that.
const MAP_AGE: Duration = Duration::from_secs(1);
const MAP_PATIENCE: Duration = Duration::from_millis(250);
/// Even a [hasty](Driver::hasty) driver tries for this long, in which it hears of any newer map.
const HASTY_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long to keep trying while nothing succeeds.
    pub timeout: Duration,
    /// Call ids are drawn from this seed, so no two clients of a cluster may ever have the same one.
    pub seed: u64,
}

/// Clones share their connections, which are made when first needed and end with the last clone.
#[derive(Clone)]
pub struct Driver {
    shared: Arc<Shared>,
    shelves: Arc<Shelves>,
    timeout: Duration,
    is_hasty: bool,
    pub(crate) acts_for: Option<Party>,
}

struct Shared {
    network: Arc<dyn Network>,
    is_in_store: bool,
    ears: Arc<Ears>,
    links: Mutex<BTreeMap<Route, Arc<Link>>>,
    random: Mutex<SmallRng>,
    epoch_questions: Questions,
    detours: Mutex<Detours>,
}

impl Driver {
    /// A driver that knows of no store yet.
    pub(crate) fn new(network: Arc<dyn Network>, options: Options) -> Driver {
        let ears = Ears::new(Arc::default(), Clock::new(network.epoch()));
        let is_in_store = network.credential().is_some_and(|it| it.role == Role::Store);
        Driver::assemble(network, is_in_store, ears, options)
    }

    fn assemble(network: Arc<dyn Network>, is_in_store: bool, ears: Ears, options: Options) -> Driver {
        let random = Mutex::new(SmallRng::seed_from_u64(options.seed));
        let shared = Shared {
            network,
            is_in_store,
            ears: Arc::new(ears),
            links: Mutex::default(),
            random,
            epoch_questions: Questions::default(),
            detours: Mutex::default(),
        };
        Driver {
            shared: Arc::new(shared),
            shelves: Arc::default(),
            timeout: options.timeout,
            is_hasty: false,
            acts_for: None,
        }
    }

    /// Asks one store for its status, without retrying.
    pub async fn status(&self, address: &str) -> Result<StoreStatus> {
        let link = self.link(&Route::to(address));
        let status: StoreStatus =
            codec::decode(&ask_store(&link, address, Ask::Status { known_map: 0 }).await?)?;
        link.learn(status.clone());
        Ok(status)
    }

    /// A driver with connections of its own, which shares what this one learns about leaders.
    pub fn sibling(&self) -> Driver {
        let ears = &self.shared.ears;
        let ears = Ears::new(ears.directory.clone(), ears.clock.sibling());
        Driver::assemble(
            self.shared.network.clone(),
            self.shared.is_in_store,
            ears,
            Options { timeout: self.timeout, seed: self.random() },
        )
    }

    /// A [sibling](Driver::sibling) for a subscriber, with the pushes that its connections receive. A call whose
    /// [proof](crate::Envelope::proof) names the subscriber has them sent there.
    pub fn sibling_with_pushes(&self) -> (Driver, mpsc::Receiver<Push>) {
        let (sibling, (pushes, pushed)) = (self.sibling(), mpsc::channel(PUSH_QUEUE));
        sibling.shared.ears.pushes.get_or_init(|| pushes);
        (sibling, pushed)
    }

    /// A clone with a different timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Driver {
        Driver { timeout, ..self.clone() }
    }

    /// A clone that does not wait out its timeout for a partition most of whose stores' processes have ended. It waits
    /// as usual through a failover, and for stores that are slow, stall or are out of reach.
    pub fn hasty(&self) -> Driver {
        Driver { is_hasty: true, ..self.clone() }
    }

    /// A clone to which the stores refuse the paths that are closed to this party.
    pub fn acting_for(&self, party: Party) -> Driver {
        Driver { acts_for: Some(party), ..self.clone() }
    }

    /// Whether a request that has been tried in vain `since` should end before its timeout.
    pub(crate) fn gives_up_early(&self, partition: PartitionId, since: Instant) -> bool {
        self.is_impatient(since) && self.directory().is_down(partition)
    }

    pub(crate) fn is_hasty(&self) -> bool {
        self.is_hasty
    }

    /// Whether such a request should end, if nobody who could answer it seems to be alive.
    pub(crate) fn is_impatient(&self, since: Instant) -> bool {
        self.is_hasty && since.elapsed() >= HASTY_PATIENCE
    }

    /// How long to leave a partition alone that has long had no leader. A hasty driver needs fresh news of its stores.
    pub(crate) fn rest_from(&self, partition: PartitionId) -> Duration {
        if self.is_hasty { Duration::ZERO } else { self.directory().vacancies.rest(partition) }
    }

    /// Whether the partition's likely leader has just been heard, so that a request needs no new connection.
    pub fn is_in_touch(&self, partition: PartitionId) -> bool {
        let Some((_, route)) = self.directory().route_to_leader(partition) else { return false };
        let heard_at =
            lock(&self.shared.links).get(&route).filter(|link| link.is_sound()).map(|it| it.heard_at());
        heard_at.flatten().is_some_and(|at| at.elapsed() < STALE)
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// The name of this machine, by which a holder is known to be local. It is empty if the network has none.
    pub fn machine(&self) -> Name {
        self.shared.network.machine()
    }

    pub(crate) fn counters(&self) -> Counters {
        self.shared.network.counters()
    }

    pub(crate) fn is_local(&self, site: &Site) -> bool {
        !site.machine.is_empty() && site.machine == self.machine()
    }

    pub(crate) fn shelves(&self) -> &Shelves {
        &self.shelves
    }

    /// A clone for the background work of the shelves, which must not keep the shelves alive.
    pub(crate) fn without_shelves(&self) -> Driver {
        Driver { shelves: Arc::default(), ..self.clone() }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.directory().map.clone()
    }

    /// The format in which requests are encoded. A program may use several clusters, so it goes by this one's map.
    /// A store has one cluster, and hears of a new format before its drivers do.
    pub fn format(&self) -> Format {
        if self.shared.is_in_store { Format::agreed() } else { self.directory().format() }
    }

    /// Encodes later requests in a format that a leader has named, unless a newer one is known.
    pub fn adopt_format(&self, format: Format) {
        self.directory().adopt_format(format);
    }

    /// The map, for choosing where new work goes. Otherwise a client hears that a partition is down only by trying it.
    ///
    /// A client that keeps coming here asks for the map in the background. One that has been idle waits for it, briefly.
    pub async fn recent_map(&self) -> Arc<ClusterMap> {
        self.apart(|driver| async move { driver.refresh_in_turn().await }).await
    }

    /// For work under a lock that all calls share. A caller may leave its future unpolled while it awaits another
    /// call, and that would wait for the lock for ever. So the work is a task of its own, which ends with that future.
    pub(crate) fn apart<F>(&self, work: impl FnOnce(Driver) -> F) -> Owned<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        Owned::spawn(work(self.clone()))
    }

    async fn refresh_in_turn(&self) -> Arc<ClusterMap> {
        let refreshed_at = self.directory().refreshed_at.clone();
        let mut refreshed_at = refreshed_at.lock().await;
        let age = self.directory().learned_at.max(*refreshed_at).map_or(Duration::MAX, |at| at.elapsed());
        if age > 2 * MAP_AGE {
            let known_map = self.map().version;
            let ask = async |link: Arc<Link>| {
                link.learn(codec::decode(&link.ask(Ask::Status { known_map }).await.ok()?.ok()?).ok()?);
                Some(())
            };
            let mut asked: FuturesUnordered<_> = self.liveliest_links(3).into_iter().map(ask).collect();
            let _ = timeout(MAP_PATIENCE, async { while let Some(None) = asked.next().await {} }).await;
        } else if age > MAP_AGE {
            self.liveliest_links(1).iter().for_each(|link| link.survey());
        } else {
            return self.map();
        }
        *refreshed_at = Some(Instant::now());
        self.map()
    }

    /// Up to so many ordinary connections, those first that were heard from last. If none is open, one to partition 0.
    fn liveliest_links(&self, count: usize) -> Vec<Arc<Link>> {
        let mut open: Vec<_> = (lock(&self.shared.links).iter())
            .filter(|(route, link)| !route.bulk && link.is_sound())
            .map(|(_, link)| link.clone())
            .collect();
        open.sort_by_cached_key(|link| Reverse(link.heard_at()));
        open.truncate(count);
        if open.is_empty() {
            let leader = self.directory().route_to_leader(PartitionId::MAP);
            open.extend(leader.map(|(_, route)| self.link(&route)));
        }
        open
    }

    /// The cluster's time and epoch, as far as this client has heard.
    pub fn stamp(&self) -> Stamp {
        self.clock().stamp()
    }

    /// The time for dating work. It goes back only if it has been far ahead of the stores'.
    pub fn steady_time(&self) -> Time {
        self.clock().steady_stamp().time
    }

    /// The next random number from this client's seed.
    pub fn random(&self) -> u64 {
        lock(&self.shared.random).random()
    }

    /// A number that nobody can guess, as one could the next [`random`](Driver::random) from earlier ones.
    pub fn secret(&self) -> u128 {
        self.shared.network.secret()
    }

    pub(crate) fn new_call_id(&self) -> CallId {
        CallId { at: self.stamp().time, nonce: lock(&self.shared.random).random() }
    }

    pub(crate) fn newly_listed(&self) -> Vec<Name> {
        self.shared.network.newly_listed()
    }

    pub(crate) fn epoch_questions(&self) -> &Questions {
        &self.shared.epoch_questions
    }

    pub(crate) fn detours(&self) -> MutexGuard<'_, Detours> {
        lock(&self.shared.detours)
    }

    pub(crate) fn clock(&self) -> &Clock {
        &self.shared.ears.clock
    }

    pub(crate) fn directory(&self) -> MutexGuard<'_, Directory> {
        lock(&self.shared.ears.directory)
    }

    /// Asks a partition's replicas who leads. Their answers go to the directory.
    pub(crate) fn survey(&self, partition: PartitionId) {
        let due = self.directory().due_for_survey(partition);
        due.iter().for_each(|route| self.link(route).survey());
    }

    pub(crate) fn link(&self, route: &Route) -> Arc<Link> {
        let mut links = lock(&self.shared.links);
        if let Some(link) = links.get(route).filter(|link| link.is_sound()) {
            return link.clone();
        }
        let idle = |link: &Link| link.heard_at().is_some_and(|at| at.elapsed() > IDLE_LINK);
        links.retain(|_, link| link.is_sound() && !idle(link));
        if self.shared.ears.pushes.get().is_some() {
            let most = if route.bulk { SUBSCRIBER_BULK_LINKS } else { SUBSCRIBER_LINKS };
            make_room(&mut links, most, |it| it.bulk == route.bulk);
        } else if route.is_holder {
            make_room(&mut links, self.shared.network.most_kept_links(), |it| it.is_holder);
        }
        let link = Arc::new(Link::open(self.shared.network.clone(), route, self.shared.ears.clone()));
        links.insert(route.clone(), link.clone());
        link
    }

    pub(crate) fn is_linked(&self, route: &Route) -> bool {
        lock(&self.shared.links).get(route).is_some_and(|link| link.is_sound())
    }

    /// When the line of the connection on `route` last moved.
    pub(crate) fn moved_at(&self, route: &Route) -> Option<Instant> {
        self.line(route).and_then(|line| line.moved_at(line.end()))
    }

    pub(crate) fn line(&self, route: &Route) -> Option<Arc<Line>> {
        lock(&self.shared.links).get(route).map(|link| link.line.clone())
    }

    /// The ordinary connection that was heard from last, unless `route` is open itself.
    pub(crate) fn link_instead_of(&self, route: &Route) -> Option<Arc<Link>> {
        let links = lock(&self.shared.links);
        if links.get(route).is_some_and(|link| link.is_sound()) {
            return None;
        }
        let open = links.iter().filter(|(route, link)| !route.bulk && link.is_sound());
        open.map(|(_, link)| link).max_by_key(|link| link.heard_at()).cloned()
    }

    /// Whether a leader whose connection has been silent `since` is alive beyond a cut. If so, the next
    /// connection to it need not wait for a [tunnel](crate::tunnel).
    pub(crate) fn find_cut(&self, leader: NodeId, route: &Route, since: Instant) -> bool {
        let is_cut =
            self.shared.network.tunnels().is_some() && self.directory().sightings.is_cut_off(leader, since);
        if is_cut {
            lock(&self.shared.ears.outages).begin(route, since);
        }
        is_cut
    }

    /// Has later requests use a new connection. This one closes when nobody waits on it any more.
    ///
    /// One that is still being made stays until its own time is up. If thousands shake hands at once, each must wait its
    /// turn, and to begin again would only lengthen the queue.
    pub(crate) fn retire(&self, link: &Arc<Link>) {
        if link.has_connected() {
            lock(&self.shared.links).retain(|_, other| !Arc::ptr_eq(link, other));
        }
    }
}

async fn ask_store(link: &Link, address: &str, ask: Ask) -> Result<Bytes> {
    let unreachable = |cause| Error::Unreachable { waited: STATUS_LIMIT, cause };
    match timeout(STATUS_LIMIT, link.ask(ask)).await {
        Ok(Ok(answer)) => Ok(answer?),
        Ok(Err(Broken { refusal: Some(refusal), .. })) => Err(refusal.into()),
        Ok(Err(broken)) if broken.rejected => Err(Error::Rejected(broken.cause)),
        Ok(Err(broken)) => Err(unreachable(broken.cause)),
        Err(_) => Err(unreachable(format!("{address} is silent"))),
    }
}

/// Closes the stalest connections of one kind, so that a client does not end up connected to all of a
/// large cluster. Those that a request is waiting on stay.
fn make_room(links: &mut BTreeMap<Route, Arc<Link>>, most: usize, is_of_kind: impl Fn(&Route) -> bool) {
    let of_kind = || links.iter().filter(|(route, _)| is_of_kind(route));
    let Some(excess @ 1..) = (of_kind().count() + 1).checked_sub(most) else { return };
    let unused = of_kind().filter(|(_, link)| Arc::strong_count(link) == 1);
    let mut stalest: Vec<_> = unused.map(|(route, link)| (link.heard_at(), route.clone())).collect();
    stalest.sort_unstable();
    stalest.iter().take(excess).for_each(|(_, route)| drop(links.remove(route)));
}
