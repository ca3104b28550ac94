//! The map that is durable here, and the newest that waits to become so.

use parking_lot::{Condvar, Mutex, RwLock};
use std::sync::Arc;
use tablestack_wire::cluster::ClusterMap;
use tokio::sync::watch;

pub struct Maps {
    kept: RwLock<Arc<ClusterMap>>,
    /// The newest map that waits to be written.
    heard: Mutex<Option<Arc<ClusterMap>>>,
    news: Condvar,
    /// Changes whenever clients are to be told of the map.
    landmarks: watch::Sender<()>,
}

impl Maps {
    pub fn new(kept: ClusterMap) -> Maps {
        Maps {
            kept: RwLock::new(kept.into()),
            heard: Mutex::default(),
            news: Condvar::new(),
            landmarks: watch::Sender::new(()),
        }
    }

    pub fn kept(&self) -> Arc<ClusterMap> {
        self.kept.read().clone()
    }

    pub fn offer(&self, map: Arc<ClusterMap>) {
        let mut heard = self.heard.lock();
        if heard.as_ref().is_none_or(|heard| heard.version < map.version) {
            *heard = Some(map);
            self.news.notify_one();
        }
    }

    /// Says that this map is on the disk.
    pub fn keep(&self, map: Arc<ClusterMap>) {
        *self.kept.write() = map;
    }

    pub fn tell_clients(&self) {
        self.landmarks.send_replace(());
    }

    pub fn landmarks(&self) -> watch::Receiver<()> {
        self.landmarks.subscribe()
    }

    /// Waits for a map that is newer than the one that is kept.
    pub fn next(&self) -> Arc<ClusterMap> {
        let mut heard = self.heard.lock();
        loop {
            match heard.take() {
                Some(map) if self.kept().version < map.version && self.kept().may_lead_to(&map) => {
                    return map;
                }
                _ => self.news.wait(&mut heard),
            }
        }
    }
}
