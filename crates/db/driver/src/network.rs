//! All that a client needs from a network: connections that carry frames.
//!
//! Nothing relies on a connection being reliable. Frames may be lost, repeated or reordered.

use crate::clock::SharedEpoch;
use futures::Sink;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use std::io;
use std::pin::Pin;
use tablestack_wire::frames::{Request, Response};
use tablestack_wire::roles::Credential;
use tablestack_wire::{Name, NodeId};

pub trait Network: Send + Sync + 'static {
    /// Connects to the store at `host:port`. An error of kind
    /// [`PermissionDenied`](io::ErrorKind::PermissionDenied) says that trying again cannot help. If it
    /// holds a [`Refusal`](tablestack_wire::Refusal), neither can another store.
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>>;

    /// Likewise, to a holder that is no store.
    fn connect_holder(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        self.connect(address)
    }

    /// How many connections to holders the client may keep when no request needs them.
    fn most_kept_links(&self) -> usize {
        usize::MAX
    }

    /// The name of the client's machine, if it has one.
    fn machine(&self) -> Name {
        Name::default()
    }

    fn counters(&self) -> Counters {
        Counters::default()
    }

    /// The epoch that a new client shares with the others of its process and its cluster.
    fn epoch(&self) -> SharedEpoch {
        SharedEpoch::default()
    }

    /// The addresses that an operator has added to the client's list of stores since the client began.
    fn newly_listed(&self) -> Vec<Name> {
        Vec::new()
    }

    /// The credential that its connections prove, if they prove one.
    fn credential(&self) -> Option<Credential> {
        None
    }

    /// Its way round a cut between a client and one store, if it has one.
    fn tunnels(&self) -> Option<&dyn Tunnels> {
        None
    }

    /// A number that nobody can guess. Only a simulated network, whose runs must repeat, draws it in another way.
    fn secret(&self) -> u128 {
        OsRng.unwrap_err().random()
    }
}

/// What the client's whole machine has done so far.
#[derive(Default)]
pub struct Counters {
    /// The bytes that have left and reached it, for each of its links to others.
    pub carried_bytes: Vec<u64>,
    /// The time of all its cores, in any unit, and how much of that a hypervisor has withheld.
    pub core_time: u64,
    pub stolen_time: u64,
}

pub trait Tunnels: Sync {
    /// Connects to the store `to` by way of the one at `via`.
    fn connect_through<'a>(&'a self, via: &'a str, to: NodeId) -> BoxFuture<'a, io::Result<Connection>>;
}

/// A connection has broken once either half fails or ends. Dropping it closes it.
pub struct Connection {
    pub requests: Pin<Box<dyn Sink<Request, Error = io::Error> + Send>>,
    pub responses: BoxStream<'static, io::Result<Response>>,
}
