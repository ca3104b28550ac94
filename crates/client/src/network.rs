//! All that a client needs from a network: connections that carry frames.
//!
//! Nothing relies on a connection being reliable. Frames may be lost, repeated or reordered.

use futures::Sink;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use std::io;
use std::pin::Pin;
use tablestack_protocol::wire::{Request, Response};

pub trait Network: Send + Sync + 'static {
    /// Connects to the store at `host:port`. An error of kind
    /// [`PermissionDenied`](io::ErrorKind::PermissionDenied) says that trying again cannot help. If it
    /// holds a [`Refusal`](tablestack_protocol::Refusal), neither can another store.
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>>;
}

/// It has broken once either half fails or ends. Dropping it closes it.
pub struct Connection {
    pub requests: Pin<Box<dyn Sink<Request, Error = io::Error> + Send>>,
    pub responses: BoxStream<'static, io::Result<Response>>,
}
