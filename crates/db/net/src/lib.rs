//! How processes reach each other: credentials, mutual TLS, and checksummed frames.
//!
//! A cluster has one [`Authority`], which issues [`Access`] files, each with a [`Role`]. A [`Connector`]
//! and an [`Acceptor`] made from such files turn a socket into a [`Connection`], on which both ends
//! have proved that they belong to the cluster and speak the same format. At each of a store's ports,
//! strangers wait in a [`Lobby`], and the [`Gate`] decides who stays.
//!
//! The modules, from the bottom up:
//!
//! - [`private`] writes secret files, `descriptors` shares out file descriptors, and `frame_error`, `cargo`, `frames` and
//!   `writer` turn values into a stream and back.
//! - `certificate` reads a credential, `access` is the file that holds one, and `authority` issues those.
//! - `standstill`, `lobby` and `gate` bound the connections, and `tls` makes them, of a `socket`, its `trains`, a `stream` and `local`.

mod access;
mod authority;
mod cargo;
mod certificate;
mod descriptors;
mod frame_error;
mod frames;
mod gate;
mod lobby;
mod local;
pub mod private;
mod socket;
mod standstill;
mod stream;
mod tls;
mod trains;
mod writer;

pub use access::{Access, AccessError};
pub use authority::Authority;
pub use descriptors::{most_kept_files, most_kept_links};
pub use frame_error::FrameError;
pub use frames::{FrameReader, append_frame};
pub use gate::{Allowance, Budget, Gate, Pass, QueryFiles};
pub use lobby::{Lobby, Seat};
pub use standstill::{Traffic, Watched};
pub use stream::{Reader, Writer};
pub use tablestack_wire::roles::{Credential, Right, Role};
pub use tls::{
    Acceptor, ConnectError, Connection, Connector, Service, keep_close_watch, keep_watch, password_acceptor,
};
pub use writer::{FrameWriter, Frames};
