//! Where a driver's links leave what they hear.

use crate::clock::Clock;
use crate::directory::{Directory, Route};
use crate::sightings::STALE;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};
use tokio::sync::mpsc;
use tokio::time::Instant;

/// What reaches a client unasked.
#[derive(Debug)]
pub enum Push {
    /// What a service has for a subscriber, encoded.
    News(Bytes),
    /// A connection has broken, and news will not come until the subscriber makes a call on another.
    Disconnected,
}

/// What all of one client's links report to.
pub(crate) struct Ears {
    pub directory: Arc<Mutex<Directory>>,
    pub clock: Clock,
    pub pushes: OnceLock<mpsc::Sender<Push>>,
    pub outages: Mutex<Outages>,
}

impl Ears {
    pub fn new(directory: Arc<Mutex<Directory>>, clock: Clock) -> Ears {
        Ears { directory, clock, pushes: OnceLock::new(), outages: Mutex::default() }
    }

    /// A full queue loses the push, as the network might have.
    pub fn push(&self, push: Push) {
        if let Some(pushes) = self.pushes.get() {
            let _ = pushes.try_send(push);
        }
    }
}

/// The routes on which one client is trying in vain.
#[derive(Default)]
pub(crate) struct Outages(BTreeMap<Route, Outage>);

struct Outage {
    since: Instant,
    seen_at: Instant,
}

impl Outages {
    pub fn begin(&mut self, route: &Route, since: Instant) {
        self.0.insert(route.clone(), Outage { since, seen_at: Instant::now() });
    }

    pub fn end(&mut self, route: &Route) {
        self.0.remove(route);
    }

    /// Notes that `route` is out of reach now, and says since when.
    pub fn prolong(&mut self, route: &Route) -> Instant {
        let now = Instant::now();
        self.0.retain(|_, outage| now < outage.seen_at + STALE);
        let outage = self.0.entry(route.clone()).or_insert(Outage { since: now, seen_at: now });
        outage.seen_at = now;
        outage.since
    }
}
