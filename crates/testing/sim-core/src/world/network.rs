//! The network, and the calendar of all that is on its way.
//!
//! It is worse than TCP: in bad weather the frames of one connection are lost, repeated and reordered.
//! A cut works in one direction, and takes whatever would arrive while it lasts. Whatever is for a
//! paused process waits for it.

use super::Sim;
use super::links::Links;
use super::store::{Chore, Transfer};
use crate::{Climate, Setup};
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, sink};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tablestack_driver::network as client;
use tablestack_engine::Database;
use tablestack_replica::{ConnectionId, PeerMessage};
use tablestack_wire::frames::{Ask, Request, Response, Tell};
use tablestack_wire::{Epoch, Name, NodeId, PartitionId, Refusal, Stamp, codec};
use tokio::sync::oneshot;

/// No frame is under way for longer.
pub const LONGEST_DELAY: Duration = Duration::from_secs(8);
/// How often a connection that cannot be made is tried again.
const REDIAL: Duration = Duration::from_millis(250);
/// TCP's first pause before it retransmits. Each is twice the last.
const RETRANSMIT: Duration = Duration::from_millis(200);
/// A connection ends when its bytes go unacknowledged for this long, as the real ones are set to.
const UNACKNOWLEDGED: Duration = Duration::from_secs(10);
/// How often a client hears that a frame is on its way over a slow link.
const PROGRESS: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    /// A store, with the holder in it.
    Store(NodeId),
    /// A separate holder.
    Holder(u32),
    /// A client or a worker process.
    Process(u32),
}

impl Endpoint {
    /// A store's address is its number, and a separate holder's is its number after an `h`.
    pub fn address(self) -> Name {
        match self {
            Endpoint::Store(node) => node.to_string().into(),
            Endpoint::Holder(number) => format!("h{number}").into(),
            Endpoint::Process(_) => unreachable!("nobody connects to a client"),
        }
    }

    /// Processes take turns on the machines of the first holders, as far as there are any.
    pub fn machine(self) -> Name {
        match self {
            Endpoint::Process(number) => Endpoint::Holder(1 + number % SHARED_MACHINES).address(),
            server => server.address(),
        }
    }

    fn at(address: &str) -> Option<Endpoint> {
        match address.strip_prefix('h') {
            Some(number) => number.parse().ok().map(Endpoint::Holder),
            None => address.parse().ok().map(NodeId).map(Endpoint::Store),
        }
    }
}

/// What befalls each frame, in percent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost: u32,
    pub repeated: u32,
    pub delayed: u32,
    pub delay: Duration,
}

pub struct Envelope {
    pub from: Endpoint,
    pub to: Endpoint,
    pub payload: Payload,
}

pub enum Payload {
    Peer(Box<PeerMessage>),
    PeerLost(NodeId),
    Checkpoint(Box<Transfer>),
    Request(ConnectionId, Request),
    Response(ConnectionId, Response),
    /// Tells a server that a connection has ended.
    Closed(ConnectionId),
    /// Tells a client so.
    HungUp(ConnectionId),
    /// The next try for a [`Backlog`].
    Retransmit(ConnectionId),
    /// A store's own work has ended. This is ignored if the incarnation that began it has ended too.
    Done {
        incarnation: u64,
        chore: Chore,
    },
    WantSnapshot {
        partition: PartitionId,
        epoch: Epoch,
        answer: oneshot::Sender<Result<Arc<Database>, Refusal>>,
    },
}

struct Connection {
    client: Endpoint,
    server: Endpoint,
    responses: mpsc::UnboundedSender<io::Result<Response>>,
}

/// A frame that met a cut, and all that its sender has sent on that connection since.
struct Backlog {
    frames: Vec<Envelope>,
    pause: Duration,
    gives_up_at: Duration,
}

pub struct Network {
    pub now: Duration,
    pub random: SmallRng,
    pub weather: Weather,
    pub latency: Duration,
    pub links: Links,
    calendar: BTreeMap<Duration, Vec<Envelope>>,
    /// From where to where nothing gets through. One pair may be cut several times over.
    cuts: Vec<(Endpoint, Endpoint)>,
    /// Whether a client's frames outlast a cut, as with TCP. Clients are timed only when they do, since
    /// they wait long on purpose before they take a large call for lost on a connection that works.
    retransmits: bool,
    /// By connection and sender.
    backlogs: BTreeMap<(ConnectionId, Endpoint), Backlog>,
    /// Likewise, those that a link has [jammed](Links::jam).
    jammed: BTreeSet<(ConnectionId, Endpoint)>,
    /// Counts the times that cuts were mended.
    pub mends: u64,
    paused_until: BTreeMap<Endpoint, Duration>,
    connections: BTreeMap<ConnectionId, Connection>,
    connections_made: u64,
    processes: u32,
}

impl Network {
    pub(super) fn new(setup: &Setup) -> Network {
        Network {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(!setup.seed),
            weather: Weather::default(),
            latency: Duration::from_millis(setup.latency_ms),
            links: Links::default(),
            calendar: BTreeMap::new(),
            cuts: Vec::new(),
            retransmits: setup.climate < Climate::Storm,
            backlogs: BTreeMap::new(),
            jammed: BTreeSet::new(),
            mends: 0,
            paused_until: BTreeMap::new(),
            connections: BTreeMap::new(),
            connections_made: 0,
            processes: 0,
        }
    }

    pub(super) fn new_process(&mut self) -> Endpoint {
        self.processes += 1;
        Endpoint::Process(self.processes)
    }

    pub fn processes(&self) -> impl Iterator<Item = Endpoint> + use<> {
        (1..=self.processes).map(Endpoint::Process)
    }

    pub fn cut(&mut self, pairs: &[(Endpoint, Endpoint)]) {
        self.cuts.extend(pairs);
    }

    pub fn mend(&mut self, pairs: &[(Endpoint, Endpoint)]) {
        self.mends += 1;
        for pair in pairs {
            self.cuts.iter().position(|cut| cut == pair).map(|position| self.cuts.swap_remove(position));
        }
    }

    pub fn is_cut(&self, from: Endpoint, to: Endpoint) -> bool {
        from != to && self.cuts.contains(&(from, to))
    }

    pub fn pause(&mut self, place: Endpoint, time: Duration) {
        self.paused_until.insert(place, self.awake_at(place).max(self.now + time));
    }

    pub(super) fn awake_at(&self, place: Endpoint) -> Duration {
        self.paused_until.get(&place).copied().unwrap_or_default()
    }

    /// Has a store hear of something after a while, whatever the weather.
    pub(super) fn after(&mut self, delay: Duration, node: NodeId, payload: Payload) {
        self.schedule(
            self.now + delay,
            Envelope { from: Endpoint::Store(node), to: Endpoint::Store(node), payload },
        );
    }

    pub(super) fn schedule(&mut self, at: Duration, envelope: Envelope) {
        // Timers have a grain of a millisecond.
        let at = Duration::from_millis(at.as_micros().div_ceil(1000) as u64);
        self.calendar.entry(at).or_default().push(envelope);
    }

    pub(super) fn send<T: Clone>(
        &mut self,
        from: Endpoint,
        to: Endpoint,
        frame: T,
        wrap: impl Fn(T) -> Payload,
    ) {
        if from == to {
            return self.schedule(self.now, Envelope { from, to, payload: wrap(frame) });
        }
        if self.happens(self.weather.repeated) {
            let at = self.arrival(from);
            self.schedule(at, Envelope { from, to, payload: wrap(frame.clone()) });
        }
        if !self.happens(self.weather.lost) {
            let (at, envelope) = (self.arrival(from), Envelope { from, to, payload: wrap(frame) });
            if let Some(wait) = self.wait_for_links(&envelope) {
                self.schedule(at + wait, envelope);
            }
        }
    }

    /// How long a client's request or its answer waits for the machines' links, unless they drop it.
    fn wait_for_links(&mut self, &Envelope { from, to, ref payload }: &Envelope) -> Option<Duration> {
        let (id, bytes, (server, client)) = match payload {
            Payload::Request(id, request) if self.links.exist() => (*id, codec::encode(request), (to, from)),
            Payload::Response(id, response) if self.links.exist() => {
                (*id, codec::encode(response), (from, to))
            }
            _ => return Some(Duration::ZERO),
        };
        let machines = [from.machine(), to.machine()];
        let jams = machines.iter().any(|machine| self.links.jams(machine));
        let wait = self.links.carry(machines, bytes.len(), self.now);
        if jams && wait.is_none() {
            self.jammed.insert((id, from));
        }
        let wait = wait.filter(|_| !self.jammed.contains(&(id, from)))?;
        for after in (1..).map(|count| count * PROGRESS).take_while(|&after| after < wait) {
            let progress = Response { stamp: Stamp::default(), tell: Tell::Progress { is_slow: true } };
            let payload = Payload::Response(id, progress);
            self.schedule(self.now + after, Envelope { from: server, to: client, payload });
        }
        Some(wait)
    }

    pub(super) fn respond(&mut self, id: ConnectionId, response: Response) {
        if let Some(&Connection { client, server, .. }) = self.connections.get(&id) {
            self.send(server, client, response, |response| Payload::Response(id, response));
        }
    }

    /// Tells a client that its connection has closed.
    pub(super) fn close(&mut self, id: ConnectionId) {
        if let Some(&Connection { client, server, .. }) = self.connections.get(&id) {
            self.send(server, client, id, Payload::HungUp);
        }
    }

    pub(super) fn close_clients_of(&mut self, server: Endpoint) {
        let open = self.connections.iter().filter(|(_, connection)| connection.server == server);
        open.map(|(&id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| self.close(id));
    }

    pub(super) fn close_all(&mut self, dead: NodeId, stores: impl Iterator<Item = NodeId>) {
        self.close_clients_of(Endpoint::Store(dead));
        for peer in stores.filter(|&peer| peer != dead) {
            self.send(Endpoint::Store(dead), Endpoint::Store(peer), dead, Payload::PeerLost);
        }
    }

    pub(super) fn next_due(&self) -> Duration {
        self.calendar.keys().next().copied().unwrap_or(Duration::MAX)
    }

    pub(super) fn take_due(&mut self) -> Vec<Envelope> {
        let first = self.calendar.first_entry().filter(|first| *first.key() <= self.now);
        first.map(|first| first.remove()).unwrap_or_default()
    }

    /// What arrives now that an envelope is due: nothing, if it must wait or is cut off.
    pub(super) fn admit(&mut self, envelope: Envelope) -> Vec<Envelope> {
        let Envelope { from, to, .. } = envelope;
        let awake_at = self.awake_at(to);
        match envelope.payload {
            _ if awake_at > self.now => self.schedule(awake_at, envelope),
            Payload::Retransmit(id) => return self.retransmit(id, from, to),
            Payload::Request(id, _)
            | Payload::Response(id, _)
            | Payload::Closed(id)
            | Payload::HungUp(id)
                if self.backlogs.contains_key(&(id, from)) && from != to =>
            {
                self.backlogs.entry((id, from)).and_modify(|backlog| backlog.frames.push(envelope));
            }
            _ if !self.is_cut(from, to) => return vec![envelope],
            Payload::Request(id, _) | Payload::Response(id, _) if self.retransmits => {
                let gives_up_at = self.now + UNACKNOWLEDGED;
                self.backlogs
                    .insert((id, from), Backlog { frames: vec![envelope], pause: RETRANSMIT, gives_up_at });
                self.schedule(self.now + RETRANSMIT, Envelope { from, to, payload: Payload::Retransmit(id) });
            }
            _ => {}
        }
        Vec::new()
    }

    fn retransmit(&mut self, id: ConnectionId, from: Endpoint, to: Endpoint) -> Vec<Envelope> {
        let mut backlog = self.backlogs.remove(&(id, from)).expect("each backlog has one timer");
        if self.now >= backlog.gives_up_at {
            // The other end has had no answer to its probes for as long.
            let is_from_client = matches!(backlog.frames[0].payload, Payload::Request(..));
            let (client, server) = if is_from_client { (from, to) } else { (to, from) };
            for (end, payload) in [(client, Payload::HungUp(id)), (server, Payload::Closed(id))] {
                self.schedule(self.now, Envelope { from: end, to: end, payload });
            }
        } else if self.is_cut(from, to) {
            backlog.pause *= 2;
            let at = backlog.gives_up_at.min(self.now + backlog.pause);
            self.schedule(at, Envelope { from, to, payload: Payload::Retransmit(id) });
            self.backlogs.insert((id, from), backlog);
        } else {
            return backlog.frames;
        }
        Vec::new()
    }

    pub(super) fn hand_to_client(&mut self, payload: Payload) {
        match payload {
            Payload::Response(id, response) => {
                self.connections
                    .get(&id)
                    .map(|connection| connection.responses.unbounded_send(Ok(response)).ok());
            }
            Payload::HungUp(id) => drop(self.connections.remove(&id)),
            _ => unreachable!("the rest is for servers"),
        }
    }

    fn happens(&mut self, percent: u32) -> bool {
        percent > 0 && self.random.random_ratio(percent, 100)
    }

    fn arrival(&mut self, from: Endpoint) -> Duration {
        let longest =
            if self.happens(self.weather.delayed) { self.weather.delay.as_millis() as u64 } else { 0 };
        let delay = Duration::from_millis(self.random.random_range(0..=longest));
        self.now.max(self.awake_at(from)) + self.latency + delay
    }
}

const SHARED_MACHINES: u32 = 8;

/// One process's way into the network.
pub(super) struct Plug {
    pub sim: Arc<Sim>,
    pub place: Endpoint,
}

impl client::Network for Plug {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<client::Connection>> {
        let server = Endpoint::at(address).expect("only the simulator gives out addresses");
        dial(self.sim.clone(), self.place, server).boxed()
    }

    fn secret(&self) -> u128 {
        self.sim.random().random()
    }

    fn machine(&self) -> Name {
        self.place.machine()
    }

    fn counters(&self) -> client::Counters {
        let network = &self.sim.lock().network;
        network.links.counters(&self.machine(), network.now)
    }
}

async fn dial(sim: Arc<Sim>, client: Endpoint, server: Endpoint) -> io::Result<client::Connection> {
    let is_blocked = |network: &Network| {
        network.is_cut(client, server)
            || network.is_cut(server, client)
            || network.awake_at(server) > network.now
    };
    tokio::time::sleep(Duration::from_millis(2 * sim.setup.latency_ms)).await;
    while is_blocked(&sim.lock().network) {
        tokio::time::sleep(REDIAL).await;
    }
    let (responses, received) = mpsc::unbounded();
    let id = {
        let mut world = sim.lock();
        world.network.connections_made += 1;
        let id = ConnectionId(world.network.connections_made);
        world.accept(server, id)?;
        world.network.connections.insert(id, Connection { client, server, responses });
        id
    };
    let requests =
        sink::unfold(Socket { sim, id, client, server }, |socket, mut request: Request| async move {
            if let Ask::Put { blocks, .. } = &mut request.ask {
                blocks.iter_mut().for_each(|block| *block = block.joined());
            }
            let Socket { id, client, server, .. } = socket;
            socket.sim.world().network.send(client, server, request, |request| Payload::Request(id, request));
            Ok(socket)
        });
    Ok(client::Connection { requests: Box::pin(requests), responses: received.boxed() })
}

struct Socket {
    sim: Arc<Sim>,
    id: ConnectionId,
    client: Endpoint,
    server: Endpoint,
}

impl Drop for Socket {
    fn drop(&mut self) {
        // The clock is gone when the runtime is, and then nobody is left to hear.
        if tokio::runtime::Handle::try_current().is_ok() && !std::thread::panicking() {
            let network = &mut self.sim.world().network;
            network.connections.remove(&self.id);
            network.send(self.client, self.server, self.id, Payload::Closed);
        }
    }
}
