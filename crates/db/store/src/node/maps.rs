//! The map that is durable here, and the newest that waits to become so.

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use std::sync::Arc;
use tablestack_wire::cluster::ClusterMap;
use tokio::sync::watch;

pub struct Maps {
    kept: RwLock<Arc<ClusterMap>>,
    /// Held while `kept` is replaced. Its readers do not wait for this.
    replacing: Mutex<()>,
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
            replacing: Mutex::default(),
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
        let _replacing = self.replacing.lock();
        *self.kept.write() = map;
    }

    pub fn tell_clients(&self) {
        self.landmarks.send_replace(());
    }

    pub fn landmarks(&self) -> watch::Receiver<()> {
        self.landmarks.subscribe()
    }

    /// If the kept map meets a condition, no other takes its place until the guard is dropped.
    pub fn hold_if(&self, condition: impl FnOnce(&ClusterMap) -> bool) -> Option<MutexGuard<'_, ()>> {
        Some(self.replacing.lock()).filter(|_| condition(&self.kept()))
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
