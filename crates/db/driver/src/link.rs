//! One connection to one store or holder, which many requests share.
//!
//! A link connects, carries frames until it breaks, and is then replaced. It retries nothing.

use crate::directory::Route;
use crate::ears::{Ears, Push};
use crate::line::Line;
use crate::lock::lock;
use crate::network::{Connection, Network};
use crate::task::Owned;
use crate::tunnel;
use futures::future::{self, BoxFuture};
use futures::{FutureExt, SinkExt, StreamExt};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tablestack_wire::cluster::{History, StoreStatus};
use tablestack_wire::frames::{Ask, Request, Response, SURVEY_ID, Tell};
use tablestack_wire::procedure::Answer;
use tablestack_wire::tickets::Shown;
use tablestack_wire::{Refusal, Stamp, codec};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

/// Requests that wait to be written. Callers wait for room.
const SEND_QUEUE: usize = 64;
/// A store that takes longer than this to shake hands is tried afresh.
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// A connection that has carried nothing at all for this long, though asked, is replaced.
pub(crate) const DEAF: Duration = Duration::from_secs(2);

/// Why a link has ended.
#[derive(Clone, Debug)]
pub(crate) struct Broken {
    pub cause: String,
    /// Whether any request can have reached the store.
    pub was_connected: bool,
    pub rejected: bool,
    /// Why no store will let this client in.
    pub refusal: Option<Refusal>,
}

pub(crate) struct Link {
    pub line: Arc<Line>,
    requests: mpsc::Sender<Request>,
    state: Arc<Mutex<State>>,
    ears: Arc<Ears>,
    _carrier: Owned,
}

#[derive(Default)]
struct State {
    last_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Answer>>,
    connected: bool,
    is_tunnel: bool,
    /// It is a tunnel, and the direct way is open again.
    is_needless: bool,
    heard_at: Option<Instant>,
    /// When the first survey since `heard_at` was sent. A store answers those at once, however long calls queue.
    surveyed_at: Option<Instant>,
    /// The version and history of the store's map, as last seen on this connection.
    map: Option<(u64, Option<History>)>,
    broken: Option<Broken>,
}

impl Link {
    pub fn open(network: Arc<dyn Network>, route: &Route, ears: Arc<Ears>) -> Link {
        let (requests, queue) = mpsc::channel(SEND_QUEUE);
        let state = Arc::<Mutex<State>>::default();
        let line = Arc::<Line>::default();
        let carrier = Carrier {
            state: state.clone(),
            ears: ears.clone(),
            line: line.clone(),
            is_holder: route.is_holder,
        };
        let direct = match route.is_holder {
            true => network.connect_holder(&route.address),
            false => network.connect(&route.address),
        };
        let route = route.clone();
        let carrying = Owned::spawn(async move {
            let mut queue = queue;
            let error = match timeout(CONNECT_LIMIT, carrier.connect(direct, &*network, &route)).await {
                Ok(Ok(connection)) => tokio::select! {
                    biased;
                    error = carrier.carry(connection, &mut queue) => error,
                    error = carrier.leave_tunnel(&*network, &route) => error,
                },
                Ok(Err(error)) => error,
                Err(_) => io::ErrorKind::TimedOut.into(),
            };
            carrier.end(&route.address, &error);
        });
        Link { line, requests, state, ears, _carrier: carrying }
    }

    /// Whether the link is still worth a new request. A silent link is not, because TCP's retransmission backoff
    /// grows during an outage, and keeps the connection silent well after it.
    pub fn is_sound(&self) -> bool {
        let state = lock(&self.state);
        let is_deaf = state.surveyed_at.is_some_and(|at| at.elapsed() >= DEAF);
        !is_deaf && !state.is_needless && state.broken.is_none() && !self.requests.is_closed()
    }

    pub fn has_connected(&self) -> bool {
        lock(&self.state).connected
    }

    /// When the store last sent anything.
    pub fn heard_at(&self) -> Option<Instant> {
        lock(&self.state).heard_at
    }

    /// Whether the store has shown on this connection that it is of the client's cluster as that is now.
    pub fn is_trusted(&self) -> bool {
        let map = lock(&self.state).map;
        map.is_some_and(|(version, history)| lock(&self.ears.directory).trusts(version, history))
    }

    /// Takes in a status that has come on this link.
    pub fn learn(&self, status: StoreStatus) {
        // The directory comes first, since it may learn from this status not to trust its store.
        let map = (status.map_version, status.history);
        lock(&self.ears.directory).learn(status);
        lock(&self.state).map = Some(map);
    }

    /// Sends one request, and waits for its answer for as long as the link lasts.
    pub async fn ask(&self, ask: Ask) -> Result<Answer, Broken> {
        let shown = self.shown_for_bytes(&ask);
        self.ask_in_line(Stamp::default(), ask, shown, 0).await
    }

    pub fn shown_for_bytes(&self, ask: &Ask) -> Shown {
        lock(&self.ears.directory).wallet.show(None, |reach| ask.reach(reach))
    }

    /// Like [`ask`](Link::ask), for a call that must come after `stamp`, or a request that takes `bytes` of the
    /// [window](crate::line).
    pub async fn ask_after(
        self: &Arc<Link>,
        stamp: Stamp,
        ask: Ask,
        shown: Shown,
        bytes: usize,
    ) -> Result<Answer, Broken> {
        if bytes == 0 {
            return self.ask_in_line(stamp, ask, shown, 0).await;
        }
        // A caller may stop polling, as a reader does that has read ahead. It must not keep the window from others.
        let link = self.clone();
        let mut asking = Box::pin(async move { link.ask_in_line(stamp, ask, shown, bytes).await });
        // It joins the line at once, since the caller has just noted its place there.
        match asking.as_mut().now_or_never() {
            Some(answer) => answer,
            None => Owned::spawn(asking).await,
        }
    }

    async fn ask_in_line(
        &self,
        stamp: Stamp,
        ask: Ask,
        shown: Shown,
        bytes: usize,
    ) -> Result<Answer, Broken> {
        let standing = self.line.join(bytes).await;
        let closed = || Broken {
            cause: "the runtime has ended".into(),
            was_connected: true,
            rejected: false,
            refusal: None,
        };
        let (answer, answered) = oneshot::channel();
        // A store ignores a call that many with higher ids have overtaken, so an id is given only once
        // the request has its place in the queue.
        let show = (shown != Shown::default()).then_some(Ask::Show(shown));
        let room = self.requests.reserve_many(1 + usize::from(show.is_some())).await;
        let _waiter = {
            let mut state = lock(&self.state);
            if let Some(broken) = &state.broken {
                return Err(Broken { was_connected: false, ..broken.clone() });
            }
            let room = room.map_err(|_| closed())?;
            state.last_id += 1;
            let id = state.last_id;
            state.waiting.insert(id, answer);
            room.zip(show.into_iter().chain([ask]))
                .for_each(|(room, ask)| room.send(Request { id, stamp, ask }));
            Waiter { id, state: &self.state }
        };
        let answer = answered.await.map_err(|_| lock(&self.state).broken.clone().unwrap_or_else(closed))?;
        Ok(answer.inspect(|_| standing.succeed()))
    }

    /// Asks the store who leads, without waiting for the answer.
    pub fn survey(&self) {
        let ask = Ask::Status { known_map: lock(&self.ears.directory).map.version };
        let sent = self.requests.try_send(Request { id: SURVEY_ID, stamp: Stamp::default(), ask });
        let mut state = lock(&self.state);
        if sent.is_ok() && state.connected {
            state.surveyed_at.get_or_insert_with(Instant::now);
        }
    }

    /// Sends a survey, unless the store has been heard from after `since` or already owes an answer to one. A
    /// machine that has restarted resets its old connections only when something arrives on them.
    pub fn probe(&self, since: Instant) {
        let is_due = |state: &State| {
            state.connected && state.surveyed_at.is_none() && state.heard_at.is_none_or(|at| at < since)
        };
        if is_due(&lock(&self.state)) {
            self.survey();
        }
    }
}

/// Forgets a request whose caller has stopped waiting.
struct Waiter<'a> {
    id: u64,
    state: &'a Mutex<State>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        lock(self.state).waiting.remove(&self.id);
    }
}

/// The link's own future.
struct Carrier {
    /// The other end is only a holder, and has no say about time, the map or news.
    is_holder: bool,
    line: Arc<Line>,
    state: Arc<Mutex<State>>,
    ears: Arc<Ears>,
}

impl Carrier {
    async fn connect(
        &self,
        direct: BoxFuture<'static, io::Result<Connection>>,
        network: &dyn Network,
        route: &Route,
    ) -> io::Result<Connection> {
        let Some(tunnels) = network.tunnels().filter(|_| !self.is_holder) else { return direct.await };
        let (connection, is_tunnel) = tunnel::connect(direct, tunnels, route, &self.ears).await?;
        lock(&self.state).is_tunnel = is_tunnel;
        Ok(connection)
    }

    /// Has later requests use a new connection, once that would be a direct one, and then ends this.
    async fn leave_tunnel(&self, network: &dyn Network, route: &Route) -> io::Error {
        if !lock(&self.state).is_tunnel {
            return future::pending().await;
        }
        tunnel::await_direct_way(network, route).await;
        lock(&self.state).is_needless = true;
        while !lock(&self.state).waiting.is_empty() {
            sleep(DEAF).await;
        }
        io::Error::other("its tunnel is no longer needed")
    }

    async fn carry(&self, connection: Connection, queue: &mut mpsc::Receiver<Request>) -> io::Error {
        let Connection { mut requests, mut responses } = connection;
        lock(&self.state).connected = true;
        let write = async {
            while let Some(request) = queue.recv().await {
                requests.feed(request).await?;
                if queue.is_empty() {
                    requests.flush().await?;
                }
            }
            Ok(())
        };
        let read = async {
            while let Some(response) = responses.next().await {
                self.hear(response?);
            }
            Ok(())
        };
        let ended: io::Result<()> = tokio::select! {
            biased;
            ended = write => ended,
            ended = read => ended,
        };
        ended.err().unwrap_or_else(|| io::Error::other("the other end closed the connection"))
    }

    fn hear(&self, Response { stamp, tell }: Response) {
        let now = Instant::now();
        if !self.is_holder {
            self.ears.clock.hear(stamp, now);
        }
        let mut state = lock(&self.state);
        (state.heard_at, state.surveyed_at) = (Some(now), None);
        match tell {
            Tell::Progress { is_slow } => self.line.note_progress(is_slow),
            Tell::Push(crowded) if self.is_holder => {
                if let Ok(place) = codec::decode(&crowded) {
                    lock(&self.ears.directory).sites.note_crowd(place);
                }
            }
            Tell::Tickets(_) | Tell::Answer { id: SURVEY_ID, .. } if self.is_holder => {}
            Tell::Tickets(tickets) => {
                let wallet = &mut lock(&self.ears.directory).wallet;
                tickets.into_iter().for_each(|(label, ticket)| wallet.keep(label, ticket));
            }
            Tell::Push(news) => self.ears.push(Push::News(news)),
            Tell::Answer { id: SURVEY_ID, answer } => {
                if let Some(status) = answer.ok().and_then(|bytes| codec::decode::<StoreStatus>(&bytes).ok())
                {
                    state.map = Some((status.map_version, status.history));
                    let mut directory = lock(&self.ears.directory);
                    if !state.is_tunnel {
                        directory.sightings.note_direct_answer(status.node);
                    }
                    directory.learn(status);
                }
            }
            Tell::Answer { id, answer } => {
                if let Some(waiter) = state.waiting.remove(&id) {
                    let _ = waiter.send(answer);
                }
            }
        }
    }

    fn end(&self, address: &str, error: &io::Error) {
        let mut state = lock(&self.state);
        state.broken = Some(Broken {
            cause: format!("{address}: {error}"),
            was_connected: state.connected,
            rejected: error.kind() == io::ErrorKind::PermissionDenied,
            refusal: error.get_ref().and_then(|inner| inner.downcast_ref()).cloned(),
        });
        state.waiting.clear();
        if state.connected && !self.is_holder {
            self.ears.push(Push::Disconnected);
        } else if !state.connected && error.kind() == io::ErrorKind::ConnectionRefused {
            lock(&self.ears.directory).note_refusal(address);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::Clock;
    use futures::{channel, stream};

    /// Takes every request, and answers none.
    struct Drain(channel::mpsc::UnboundedSender<Request>);

    impl Network for Drain {
        fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let requests = Box::pin(self.0.clone().sink_map_err(io::Error::other));
            future::ok(Connection { requests, responses: stream::pending().boxed() }).boxed()
        }
    }

    #[tokio::test]
    async fn a_request_that_is_overtaken_while_it_waits_for_room_has_the_higher_id() {
        let (drain, sent) = channel::mpsc::unbounded();
        let (directory, epoch) = Default::default();
        let ears = Ears::new(directory, Clock::new(epoch));
        let route = Route::to("store");
        let link = Link::open(Arc::new(Drain(drain)), &route, Arc::new(ears));
        let mut ids = sent.map(|request| request.id);

        (0..SEND_QUEUE).for_each(|_| link.survey());
        let mut overtaken = link.ask(Ask::Status { known_map: 0 }).boxed();
        assert!((&mut overtaken).now_or_never().is_none());
        ids.by_ref().take(SEND_QUEUE).count().await;
        assert!(link.ask(Ask::Status { known_map: 0 }).now_or_never().is_none());
        assert!(overtaken.now_or_never().is_none());

        assert_eq!(ids.take(2).collect::<Vec<_>>().await, [1, 2]);
    }
}
