//! The application that is under test.

use crate::world::World;
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{Application, Database};
use tablestack_replica::Weighed;

/// Only the first function is required. The others let an application check and count what happens inside the cluster.
pub trait Subject: Send + Sync {
    fn application(&self) -> &'static Application;

    /// The ticks after which a timeout may bring to light the harm that a garbled call has done.
    fn timeout_ticks(&self) -> u64 {
        1
    }

    /// A call or a read has come to a replica.
    fn on_request(&self, _: &Database, _: &Weighed) {}

    /// A leader pushes this to a subscriber.
    fn on_push(&self, _: &[u8]) {}

    /// A partition has sent this to another.
    fn on_message(&self, _: RawMessage) {}

    /// The world has done all that was due.
    fn on_step(&self, _: &World) {}
}
