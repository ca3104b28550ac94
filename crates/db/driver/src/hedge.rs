//! Asking several sources for the same bytes, one after another.
//!
//! Stored bytes are immutable and checksummed, so any source may serve them. The client asks one, and also asks the
//! next as soon as the first refuses or is slow. These are hedged requests (Dean and Barroso, "The Tail at Scale",
//! 2013). But a request whose [line](crate::line) moves is not given up, and seldom hedged: if the client's own link is
//! what is slow, asking twice only makes it slower. It is hedged if its source [lags](crate::traffic) behind others, or on a
//! [detour](crate::detours).

use crate::backoff::transfer_time;
use crate::directory::Route;
use crate::driver::Driver;
use crate::line::{Line, Place};
use crate::link::{Broken, Link};
use crate::traffic::{IsRemote, Traffic};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tablestack_wire::frames::Ask;
use tablestack_wire::procedure::Answer;
use tablestack_wire::rates::Direction;
use tablestack_wire::{Name, Refusal, Stamp};
use tokio::time::{Instant, timeout, timeout_at};

/// How long one source is given before the next is asked too, beyond the time for the transfer.
pub(crate) const HEAD_START: Duration = Duration::from_millis(300);
/// A source that has had this many head starts is taken for lost.
pub(crate) const LOST_AFTER: u32 = 6;
/// A connection that has been silent for this long is [probed](Link::probe).
const PROBE_AFTER: Duration = Duration::from_millis(500);
/// How often a request that moves looks whether it still does.
const RECHECK: Duration = Duration::from_millis(100);

/// Some bytes that a client wants, and how to ask a source for them.
pub(crate) trait Wanted: Sync {
    type Source: Copy + Ord + Send + Sync;
    type Found: Send;

    fn size(&self) -> usize;

    fn request(&self, source: Self::Source) -> Result<(Route, Ask), String>;

    /// The bytes in an answer, if they match their checksums.
    fn verified(&self, answer: Bytes) -> Option<Self::Found>;

    /// Keeps the next request from starting with a source that is dead, paused or slow.
    fn note_trouble(&self, source: Self::Source);

    /// Whether the bytes can be had from others than the sources that are asked.
    fn has_alternative(&self) -> bool {
        false
    }

    /// A source that has become known since the others were asked.
    fn newcomer(&self, _asked: &[Self::Source]) -> Option<Self::Source> {
        None
    }
}

/// A request's place in the line to one source.
struct Asked {
    line: Arc<Line>,
    place: Place,
    address: Name,
    since: Instant,
}

/// A request's entry in the [traffic](crate::traffic), which ends when this is dropped.
struct Counted<'a> {
    driver: &'a Driver,
    id: u64,
    has_succeeded: bool,
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.driver.directory().sites.traffic.end(self.id, self.has_succeeded);
    }
}

impl Asked {
    fn has_moved_within(&self, time: Duration) -> bool {
        self.line.moved_at(self.place).is_some_and(|at| at.elapsed() < time)
    }
}

/// Why a source gave no bytes.
pub(crate) enum Miss {
    NotThere,
    /// The source cannot tell yet whether it will have them.
    Mending,
    Trouble(String),
    NoTicket,
}

/// What all the sources said, when none gave the bytes.
pub(crate) struct Misses<S> {
    /// The sources that do not have the bytes.
    pub deniers: Vec<S>,
    pub is_mending: bool,
    /// The client lacks a ticket, so no further source was asked.
    pub lacks_ticket: bool,
    /// The last trouble of any other source.
    pub trouble: Option<String>,
    /// When a request was last seen to move.
    pub moved_at: Option<Instant>,
}

impl Driver {
    /// How long a holder may stand still without suspicion, if another has just `taken` so long.
    pub(crate) fn patience(&self, taken: Duration) -> Duration {
        (2 * self.directory().sites.usual().max(taken)).min(self.timeout())
    }

    pub(crate) fn with_traffic<T>(&self, look: impl FnOnce(&mut Traffic, IsRemote) -> T) -> T {
        let machine = self.machine();
        self.directory().sites.with_traffic(&machine, look)
    }

    /// See [`Traffic::lags`].
    pub(crate) fn lags(&self, direction: Direction, address: &Name, since: Instant) -> bool {
        self.with_traffic(|traffic, is_remote| traffic.lags(direction, address, since, is_remote))
    }

    fn head_start(&self, route: &Route, bytes: usize) -> Duration {
        let usual = if route.is_holder { self.patience(Duration::ZERO) } else { Duration::ZERO };
        usual.max(HEAD_START + transfer_time(bytes))
    }

    pub(crate) async fn ask_in_turn<W: Wanted>(
        &self,
        wanted: &W,
        mut sources: Vec<W::Source>,
    ) -> Result<W::Found, Misses<W::Source>> {
        let mut head_start = HEAD_START + transfer_time(wanted.size());
        let mut misses = Misses {
            deniers: Vec::new(),
            is_mending: false,
            lacks_ticket: false,
            trouble: None,
            moved_at: None,
        };
        let (mut turn, mut answers) = (0, FuturesUnordered::new());
        let (mut awaited, mut detour_at) = (BTreeMap::new(), None);
        loop {
            if turn == sources.len() {
                sources.extend(wanted.newcomer(&sources));
            }
            if let Some(&source) = sources.get(turn) {
                turn += 1;
                let (route, ask) = match wanted.request(source) {
                    Ok(request) => request,
                    Err(cause) => {
                        misses.trouble = Some(cause);
                        continue;
                    }
                };
                head_start = self.head_start(&route, wanted.size());
                let link = self.link(&route);
                let (line, address) = (link.line.clone(), route.address.clone());
                awaited.insert(source, Asked { place: line.end(), line, address, since: Instant::now() });
                let answer = self.await_bytes(wanted, route, link, ask);
                answers.push(answer.map(move |answer| (source, answer)));
            }
            let mut next = timeout(head_start, answers.next()).await;
            while next.is_err() && awaited.values().any(|it| it.has_moved_within(head_start)) {
                misses.moved_at = Some(Instant::now());
                if turn < sources.len() || wanted.has_alternative() {
                    if awaited.values().all(|it| self.lags(Direction::Receiving, &it.address, it.since)) {
                        break;
                    }
                    if awaited.values().all(|it| it.line.is_slow()) && self.detours().begin() {
                        detour_at = (turn < sources.len()).then(Instant::now);
                        break;
                    }
                }
                next = timeout(RECHECK, answers.next()).await;
            }
            let Ok(next) = next else {
                awaited.keys().for_each(|&source| wanted.note_trouble(source));
                continue;
            };
            let Some((source, answer)) = next else { return Err(misses) };
            awaited.remove(&source);
            match answer {
                Ok(bytes) => {
                    if source == sources[turn - 1] && detour_at.is_some_and(|at| at.elapsed() < HEAD_START) {
                        self.detours().note_quick();
                    }
                    return Ok(bytes);
                }
                Err(Miss::NotThere) => misses.deniers.push(source),
                Err(Miss::NoTicket) => return Err(Misses { lacks_ticket: true, ..misses }),
                Err(Miss::Mending) => {
                    (misses.is_mending, misses.trouble) = (true, Some(Refusal::Mending.to_string()));
                }
                Err(Miss::Trouble(cause)) => {
                    misses.trouble = Some(cause);
                    wanted.note_trouble(source);
                }
            }
        }
    }

    /// Asks one source, once.
    pub(crate) async fn ask_one<W: Wanted>(&self, wanted: &W, source: W::Source) -> Result<W::Found, Miss> {
        let (route, ask) = wanted.request(source).map_err(Miss::Trouble)?;
        let link = self.link(&route);
        self.await_bytes(wanted, route, link, ask).await
    }

    async fn await_bytes<W: Wanted>(
        &self,
        wanted: &W,
        route: Route,
        link: Arc<Link>,
        ask: Ask,
    ) -> Result<W::Found, Miss> {
        let patience = (HEAD_START + transfer_time(wanted.size())) * (LOST_AFTER - 1)
            + self.head_start(&route, wanted.size());
        let bytes = if route.bulk { wanted.size() } else { 0 };
        match self.ask_while_moving(&route, &link, ask, bytes, patience).await {
            Ok(Ok(answer)) => wanted
                .verified(answer)
                .ok_or_else(|| Miss::Trouble(format!("{} sent damaged bytes", route.address))),
            Ok(Err(Refusal::NoBytes)) => Err(Miss::NotThere),
            Ok(Err(Refusal::Mending)) => Err(Miss::Mending),
            Ok(Err(Refusal::Barred(_))) => Err(Miss::NoTicket),
            Ok(Err(refusal)) => Err(Miss::Trouble(refusal.to_string())),
            Err(Unanswered::Silent(cause) | Unanswered::Broken(cause)) => Err(Miss::Trouble(cause)),
        }
    }

    /// Sends a request that takes `bytes` of its link's window. It waits until the line has stood still for `patience`.
    pub(crate) async fn ask_while_moving(
        &self,
        route: &Route,
        link: &Arc<Link>,
        ask: Ask,
        bytes: usize,
        patience: Duration,
    ) -> Result<Answer, Unanswered> {
        let is_read = matches!(ask, Ask::Get { .. } | Ask::Fetch { .. });
        let direction = if is_read { Direction::Receiving } else { Direction::Sending };
        let mut counted = (bytes > 0).then(|| {
            let id = self.directory().sites.traffic.begin(direction, route.address.clone(), bytes);
            Counted { driver: self, id, has_succeeded: false }
        });
        let answer = self.await_while_moving(route, link, ask, bytes, patience).await;
        counted.iter_mut().for_each(|it| it.has_succeeded = matches!(answer, Ok(Ok(_))));
        answer
    }

    async fn await_while_moving(
        &self,
        route: &Route,
        link: &Arc<Link>,
        ask: Ask,
        bytes: usize,
        mut patience: Duration,
    ) -> Result<Answer, Unanswered> {
        let (began, place) = (Instant::now(), link.line.end());
        let mut since = began;
        let shown = link.shown_for_bytes(&ask);
        let mut answer = pin!(link.ask_after(Stamp::default(), ask, shown, bytes));
        loop {
            match timeout_at((since + patience).min(Instant::now() + PROBE_AFTER), &mut answer).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(Broken { refusal: Some(refusal), .. })) => return Ok(Err(refusal)),
                Ok(Err(broken)) => return Err(Unanswered::Broken(broken.cause)),
                Err(_) if since.elapsed() < patience => {
                    // A probe that goes unanswered costs the connection.
                    if since.elapsed() >= self.head_start(route, 0) {
                        link.probe(Instant::now() - PROBE_AFTER);
                    }
                    continue;
                }
                Err(_) => {}
            }
            let Some(moved_at) = link.line.moved_at(place).filter(|&at| at > since) else {
                if link.heard_at().is_none_or(|at| at <= since) {
                    self.retire(link);
                }
                return Err(Unanswered::Silent(format!("{} is silent", route.address)));
            };
            since = moved_at;
            // A line that has moved for long is on a thin link, where a lost packet stops it for seconds.
            patience = patience.max(self.timeout().min(since - began));
        }
    }
}

/// Why a request has no answer, in words.
pub(crate) enum Unanswered {
    Silent(String),
    Broken(String),
}
