//! How processes reach each other: credentials, mutual TLS, and checksummed frames.
//!
//! A cluster has one [`Authority`], which issues [`Access`] files, each with a [`Role`]. A [`Connector`]
//! and an [`Acceptor`] made from such files turn a socket into a [`Connection`], on which both ends
//! have proved that they belong to the cluster and speak the same format. At each of a store's ports,
//! strangers wait in a [`Lobby`], and the [`Gate`] decides who stays.

mod access;
mod authority;
mod frames;
mod gate;
mod lobby;
pub mod private;
mod tls;

pub use access::{Access, AccessError};
pub use authority::Authority;
pub use frames::{FrameError, FrameReader, FrameWriter, append_frame};
pub use gate::{Allowance, Budget, Gate, Pass};
pub use lobby::{Lobby, Seat};
pub use tablestack_protocol::roles::{Credential, Right, Role};
pub use tls::{
    Acceptor, ConnectError, Connection, Connector, Reader, Service, Writer, keep_watch, password_acceptor,
};

/// So many eighths of the files that this process may have open, but no more than `most`. Sockets must
/// never leave a store unable to open its own files.
fn share_of_files(eighths: usize, most: usize) -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(most, |files| (files as usize / 8 * eighths).clamp(1, most))
}
