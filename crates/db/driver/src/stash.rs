//! Where a process may keep the blocks that it has just saved. The task that reads them mostly runs there too.

use bytes::Bytes;
use tablestack_wire::volumes::Place;

/// It may forget anything at any time. A place never gets other bytes, so nothing in it is ever stale.
pub trait Stash: Send + Sync {
    fn keep(&self, place: Place, bytes: Bytes);

    fn take(&self, place: Place) -> Option<Bytes>;
}
