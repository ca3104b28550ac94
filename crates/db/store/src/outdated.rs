//! The connections of processes that run an older release. The cluster's format cannot be raised while there are any.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_wire::Format;
use tablestack_wire::roles::Credential;

/// So many credentials are named in a store's status.
const NAMED: usize = 16;

static OPEN: Mutex<BTreeMap<Credential, usize>> = Mutex::new(BTreeMap::new());

struct Counted(Credential);

impl Drop for Counted {
    fn drop(&mut self) {
        let mut open = OPEN.lock();
        if let Some(count @ 2..) = open.remove(&self.0) {
            open.insert(self.0, count - 1);
        }
    }
}

/// Returns once the cluster has left the `newest` format that a connection's other end knows.
pub async fn until_left_behind(peer: Credential, newest: Format) {
    if newest == Format::CURRENT {
        return std::future::pending().await;
    }
    *OPEN.lock().entry(peer).or_default() += 1;
    let _counted = Counted(peer);
    while Format::agreed() <= newest {
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

pub fn credentials() -> Vec<Credential> {
    OPEN.lock().keys().copied().take(NAMED).collect()
}
