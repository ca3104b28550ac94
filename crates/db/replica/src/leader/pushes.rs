//! Pushing a service's news to its subscribers, over the connection of each one's last call.
//!
//! The service may enclose small content that was written a moment ago, which saves the subscriber a round trip.
//! News whose content is on other partitions waits until that has been [fetched](super::enclosures), and is then made anew.

use super::blob_log::BlobLog;
use super::enclosures::{Enclosures, Lookup, PATIENCE};
use crate::ConnectionId;
use crate::context::Context;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::content::Content;
use tablestack_wire::frames::Tell;
use tablestack_wire::limits::SUBSCRIPTION;
use tablestack_wire::procedure::Subscriber;

/// The most content that is fetched for one push.
const FETCHED_BYTES: u64 = 256 << 10;

/// News that waits for content.
struct Held {
    from: u64,
    since: Duration,
    /// The content comes with so many of the first requests.
    requests: u64,
}

#[derive(Default)]
pub(super) struct Routes {
    /// Each subscriber's connection, and when it was last used.
    routes: BTreeMap<Subscriber, (ConnectionId, Duration)>,
    swept_at: Duration,
    held: BTreeMap<Subscriber, Held>,
    pub enclosures: Enclosures,
}

impl Routes {
    pub fn set(&mut self, cx: &Context, subscriber: Subscriber, connection: ConnectionId) {
        self.routes.insert(subscriber, (connection, cx.now));
    }

    pub fn forget(&mut self, subscriber: Subscriber) {
        self.routes.remove(&subscriber);
    }

    pub fn connection_closed(&mut self, closed: ConnectionId) {
        self.routes.retain(|_, (connection, _)| *connection != closed);
    }

    pub fn poll(&mut self, cx: &Context) {
        if cx.beat && cx.since(self.swept_at) > SUBSCRIPTION {
            self.routes.retain(|_, (_, used_at)| cx.since(*used_at) < SUBSCRIPTION);
            self.swept_at = cx.now;
        }
    }

    /// Pushes the news of an entry.
    pub fn push(
        &mut self,
        cx: &mut Context,
        database: &Database,
        blob_log: &BlobLog,
        notices: Vec<(Subscriber, u64)>,
    ) {
        let mut waiting = Vec::new();
        for (subscriber, from) in notices {
            // News must not overtake earlier news, or the subscriber would ask for that again.
            let earlier = self.held.remove(&subscriber);
            let (from, since) = earlier.map_or((from, cx.now), |held| (held.from.min(from), held.since));
            let may_wait = cx.map.format().has::<14>() && cx.since(since) < PATIENCE;
            if !self.try_push(cx, database, blob_log, (subscriber, from), may_wait) {
                waiting.push((subscriber, from, since));
            }
        }
        self.enclosures.send(cx, database.here());
        let requests = self.enclosures.asked();
        self.held.extend(
            waiting.into_iter().map(|(subscriber, from, since)| (subscriber, Held { from, since, requests })),
        );
    }

    /// Pushes the news that has waited for content, if that has come or is overdue.
    pub fn release(&mut self, cx: &mut Context, database: &Database, blob_log: &BlobLog) {
        if !self.held.is_empty() {
            let settled = self.enclosures.settled();
            let is_due = |_: &Subscriber, held: &mut Held| {
                held.requests <= settled || cx.since(held.since) >= PATIENCE
            };
            for (subscriber, held) in Vec::from_iter(self.held.extract_if(.., is_due)) {
                self.try_push(cx, database, blob_log, (subscriber, held.from), false);
            }
        }
        self.enclosures.forget_old(cx);
    }

    /// Returns false if the news should wait for content that is being fetched.
    fn try_push(
        &mut self,
        cx: &mut Context,
        database: &Database,
        blob_log: &BlobLog,
        (subscriber, from): (Subscriber, u64),
        may_wait: bool,
    ) -> bool {
        // Without a connection the news is lost, and the subscriber will ask for it again.
        let Some((connection, used_at)) = self.routes.get_mut(&subscriber) else { return true };
        *used_at = cx.now;
        let (enclosures, coming_bytes) = (RefCell::new(&mut self.enclosures), Cell::new(None));
        let recall = |content: &Content| match content {
            Content::Small { partition, extent } if *partition != database.here() => {
                let (mut enclosures, coming) = (enclosures.borrow_mut(), coming_bytes.get().unwrap_or(0));
                let may_fetch = may_wait && coming < FETCHED_BYTES;
                let known = enclosures.get(*partition, extent);
                match known.or_else(|| may_fetch.then(|| enclosures.want(*partition, extent)))? {
                    Lookup::Here(bytes) => return Some(bytes),
                    Lookup::Coming => coming_bytes.set(Some(coming + u64::from(extent.len))),
                    Lookup::Left => {}
                }
                None
            }
            _ => blob_log.recall(content),
        };
        let news = database.pushes(subscriber, from, &recall);
        if may_wait && coming_bytes.get().is_some() {
            return false;
        }
        news.into_iter().for_each(|news| cx.tell(*connection, Tell::Push(news)));
        true
    }
}
