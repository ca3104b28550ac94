//! The handle on a cluster: typed calls and reads, each of which ends in an answer or a clear error.

use crate::directory::{Directory, Route};
use crate::link::{Broken, Ears, Link, Push, lock};
use crate::network::Network;
use crate::retry::{Backoff, Errand};
use crate::throttle::Throttle;
use crate::{Error, Result};
use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, StoreStatus};
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::exchange::{Claim, Exchange, WorkerKey};
use tablestack_protocol::procedures::{AwaitAnswer, Call, CallId, Class, Invocation, Procedure, Read};
use tablestack_protocol::wire::Ask;
use tablestack_protocol::{Clock, Name, PartitionId, Refusal, Stamp};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

/// Orders that a worker has not looked at yet. More are dropped, and it asks for them again.
const PUSH_QUEUE: usize = 1024;
/// A connection that has been unused for this long is closed when another is opened.
const IDLE_LINK: Duration = Duration::from_secs(20);
/// The most connections that a worker keeps open for calls.
const WORKER_LINKS: usize = 8;
/// The same for large transfers, which go to any store, and start slowly on a new connection.
const WORKER_BULK_LINKS: usize = 32;
/// How long one store is given to tell its status before it is asked again.
const STATUS_LIMIT: Duration = Duration::from_secs(1);
/// How many stores a new client asks for the map at a time, however many it knows of.
const ASKED_AT_ONCE: usize = 3;
/// How long a leader holds a read that waits. A leader that stalls meanwhile is noticed this much later.
const LONG_POLL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long to keep trying while nothing succeeds.
    pub timeout: Duration,
    /// The source of call ids, so no two clients of a cluster may ever have the same.
    pub seed: u64,
}

/// Clones share their connections, which are made when first needed and end with the last clone.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    timeout: Duration,
}

struct Shared {
    network: Arc<dyn Network>,
    ears: Arc<Ears>,
    links: Mutex<BTreeMap<Route, Arc<Link>>>,
    random: Mutex<SmallRng>,
    /// Shared with its siblings.
    throttle: Arc<Throttle>,
}

impl Client {
    /// Learns the cluster's map from one of the stores at `addresses`, trying them from a random place.
    pub async fn connect(network: Arc<dyn Network>, addresses: &[Name], options: Options) -> Result<Client> {
        let ears = Ears {
            directory: Arc::default(),
            clock: Mutex::new(Clock::default()),
            origin: Instant::now(),
            pushes: OnceLock::new(),
        };
        let client = Client::assemble(network, ears, Arc::default(), options);
        let mut cause = String::from("no answer");
        match timeout(options.timeout, client.find_map(addresses, &mut cause)).await {
            Ok(found) => found.map(|()| client),
            Err(_) => Err(Error::Unreachable { waited: options.timeout, cause }),
        }
    }

    fn assemble(network: Arc<dyn Network>, ears: Ears, throttle: Arc<Throttle>, options: Options) -> Client {
        let random = Mutex::new(SmallRng::seed_from_u64(options.seed));
        let shared = Shared { network, ears: Arc::new(ears), links: Mutex::default(), random, throttle };
        Client { shared: Arc::new(shared), timeout: options.timeout }
    }

    async fn find_map(&self, addresses: &[Name], cause: &mut String) -> Result<()> {
        let mut backoff = Backoff::default();
        loop {
            let (last, first) = addresses.split_at(self.random() as usize % addresses.len().max(1));
            let asking: Vec<_> = first.iter().chain(last).map(|address| self.status(address)).collect();
            let mut asked = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE);
            let mut rejections = 0;
            while let Some(status) = asked.next().await {
                match status {
                    Ok(status) if status.map.version > 0 => return Ok(()),
                    Ok(_) => *cause = "the stores have not formed a cluster".into(),
                    Err(error) if error.is_barred() => return Err(error),
                    Err(Error::Rejected(why)) if rejections + 1 == addresses.len() => {
                        return Err(Error::Rejected(why));
                    }
                    Err(Error::Rejected(why)) => (rejections, *cause) = (rejections + 1, why),
                    Err(Error::Unreachable { cause: why, .. }) => *cause = why,
                    Err(error) => *cause = error.to_string(),
                }
            }
            sleep(backoff.next(self.random())).await;
        }
    }

    /// Asks one store, once, what it believes.
    pub async fn status(&self, address: &str) -> Result<StoreStatus> {
        let status: StoreStatus =
            codec::decode(&self.ask_store(address, Ask::Status { known_map: 0 }).await?)?;
        self.directory().learn(status.clone());
        Ok(status)
    }

    /// Asks one store, once, to [take a map](Ask::Impose) that the map partition did not make.
    pub async fn impose(&self, address: &str, map: ClusterMap) -> Result<()> {
        self.ask_store(address, Ask::Impose(map.into())).await.map(drop)
    }

    async fn ask_store(&self, address: &str, ask: Ask) -> Result<Bytes> {
        let link = self.link(&Route { address: address.into(), bulk: false });
        let unreachable = |cause| Error::Unreachable { waited: STATUS_LIMIT, cause };
        match timeout(STATUS_LIMIT, link.ask(ask)).await {
            Ok(Ok(answer)) => Ok(answer?),
            Ok(Err(Broken { refusal: Some(refusal), .. })) => Err(refusal.into()),
            Ok(Err(broken)) if broken.rejected => Err(Error::Rejected(broken.cause)),
            Ok(Err(broken)) => Err(unreachable(broken.cause)),
            Err(_) => Err(unreachable(format!("{address} is silent"))),
        }
    }

    /// A client with connections of its own, which shares what this one learns about leaders.
    pub fn sibling(&self) -> Client {
        let ears = &self.shared.ears;
        let ears = Ears {
            directory: ears.directory.clone(),
            clock: Mutex::new(*lock(&ears.clock)),
            origin: ears.origin,
            pushes: OnceLock::new(),
        };
        Client::assemble(
            self.shared.network.clone(),
            ears,
            self.shared.throttle.clone(),
            Options { timeout: self.timeout, seed: self.random() },
        )
    }

    /// A [sibling](Client::sibling) for a worker, with the orders that its connections receive.
    pub fn sibling_with_orders(&self) -> (Client, mpsc::Receiver<Push>) {
        let (sibling, (pushes, pushed)) = (self.sibling(), mpsc::channel(PUSH_QUEUE));
        sibling.shared.ears.pushes.get_or_init(|| pushes);
        (sibling, pushed)
    }

    /// A clone that gives up after another time.
    pub fn with_timeout(&self, timeout: Duration) -> Client {
        Client { shared: self.shared.clone(), timeout }
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// For a process that has more to upload than the stores can take at once.
    pub fn throttle(&self) -> &Throttle {
        &self.shared.throttle
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.directory().map.clone()
    }

    /// The cluster's time and epoch, as far as this client has heard.
    pub fn stamp(&self) -> Stamp {
        self.shared.ears.stamp()
    }

    /// The next number from this client's seed.
    pub fn random(&self) -> u64 {
        lock(&self.shared.random).random()
    }

    /// Runs a stored procedure. However often it has to be sent, it takes effect at most once.
    pub async fn call<P: Procedure + Into<Call>>(
        &self,
        partition: PartitionId,
        call: P,
    ) -> Result<P::Output> {
        self.call_with(partition, call, Bytes::new()).await
    }

    /// Like [`call`](Client::call), with bytes for the partition's tape.
    pub async fn call_with<P: Procedure + Into<Call>>(
        &self,
        partition: PartitionId,
        call: P,
        attachment: Bytes,
    ) -> Result<P::Output> {
        Ok(codec::decode(&self.invoke(partition, call.into(), attachment).await?)?)
    }

    async fn invoke(&self, partition: PartitionId, call: Call, attachment: Bytes) -> Result<Bytes> {
        let (class, needs_id) = (call.class(), call.needs_id());
        let mut invocation = Invocation { id: None, call };
        let mut errand = Errand::new(self, partition);
        loop {
            invocation.id = needs_id.then(|| self.new_call_id());
            let (encoded, attachment) = (Encoded::new(&invocation), attachment.clone());
            let ask = Ask::Call { partition, class, orders_for: None, invocation: encoded, attachment };
            match (errand.run(ask).await, invocation.id) {
                (Err(Error::Refused(Refusal::Parked)), Some(id)) => {
                    return self.await_answer(partition, id).await;
                }
                // No try can have been acted on, so this is still a new call, and may have a new id.
                (Err(Error::Refused(refusal @ Refusal::Forgotten)), _) => errand.pause(refusal).await?,
                (answer, _) => return answer,
            }
        }
    }

    fn new_call_id(&self) -> CallId {
        CallId { at: self.stamp().time, nonce: lock(&self.shared.random).random() }
    }

    async fn await_answer(&self, partition: PartitionId, id: CallId) -> Result<Bytes> {
        let cause = match timeout(self.timeout, self.wait_for(partition, AwaitAnswer { id })).await {
            Ok(Ok(answer)) => return Ok(answer?),
            Ok(Err(Error::Unavailable { cause, .. })) => cause,
            Ok(Err(error)) => error.to_string(),
            Err(_) => Refusal::Parked.to_string(),
        };
        Err(Error::OutcomeUnknown { partition, cause })
    }

    /// Sends a worker's exchange, and has the grant's orders pushed to this client from now on.
    pub async fn exchange(
        &self,
        partition: PartitionId,
        exchange: Exchange,
        key: WorkerKey,
        attachment: Bytes,
        class: Class,
    ) -> Result<u64> {
        let orders_for = Some(Claim { grant: exchange.grant, key });
        let invocation = Encoded::new(&Invocation { id: None, call: exchange.into() });
        let ask = Ask::Call { partition, class, orders_for, invocation, attachment };
        Ok(codec::decode(&Errand::new(self, partition).run(ask).await?)?)
    }

    /// Reads from a leader that has confirmed that it still leads.
    pub async fn read<P: Procedure + Into<Read>>(
        &self,
        partition: PartitionId,
        read: P,
    ) -> Result<P::Output> {
        let ask = Ask::Read { partition, read: read.into(), wait_ms: 0 };
        Ok(codec::decode(&Errand::new(self, partition).run(ask).await?)?)
    }

    /// Repeats a read until it is no longer refused with `NotYet`, for as long as the partition answers.
    pub async fn wait_for<P: Procedure + Into<Read>>(
        &self,
        partition: PartitionId,
        read: P,
    ) -> Result<P::Output> {
        let ask = Ask::Read { partition, read: read.into(), wait_ms: LONG_POLL.as_millis() as u32 };
        loop {
            let asked_at = Instant::now();
            match Errand::new(self, partition).run(ask.clone()).await {
                // A leader with no room for another waiting read answers at once.
                Err(Error::Refused(Refusal::NotYet)) => {
                    tokio::time::sleep_until(asked_at + LONG_POLL / 10).await
                }
                answer => return Ok(codec::decode(&answer?)?),
            }
        }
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
            make_room(&mut links, route.bulk);
        }
        let link = Arc::new(Link::open(&*self.shared.network, &route.address, self.shared.ears.clone()));
        links.insert(route.clone(), link.clone());
        link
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

    /// Has later requests use a new connection. This one closes when nobody waits on it any more.
    pub(crate) fn retire(&self, link: &Arc<Link>) {
        lock(&self.shared.links).retain(|_, other| !Arc::ptr_eq(link, other));
    }
}

/// Closes a worker's stalest connections of one kind, so that it does not end up connected to all of a
/// large cluster. Those that a request is waiting on stay.
fn make_room(links: &mut BTreeMap<Route, Arc<Link>>, bulk: bool) {
    let of_kind = || links.iter().filter(|(route, _)| route.bulk == bulk);
    let excess = (of_kind().count() + 1).saturating_sub(if bulk { WORKER_BULK_LINKS } else { WORKER_LINKS });
    let unused = of_kind().filter(|(_, link)| Arc::strong_count(link) == 1);
    let mut stalest: Vec<_> = unused.map(|(route, link)| (link.heard_at(), route.clone())).collect();
    stalest.sort_unstable();
    stalest.iter().take(excess).for_each(|(_, route)| drop(links.remove(route)));
}
