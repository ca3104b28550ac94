//! How processes reach each other: credentials, mutual TLS, and checksummed frames.
//!
//! A cluster has one [`Authority`], which issues an [`Access`] file to each [`Role`]. A [`Connector`]
//! and an [`Acceptor`] made from such files turn a socket into a [`Connection`], on which both ends
//! have proved that they belong to the cluster and speak the same format.

mod access;
mod authority;
mod frames;
pub mod private;
mod tls;

pub use access::{Access, AccessError};
pub use authority::{Authority, Role};
pub use frames::{FrameError, FrameReader, FrameWriter, append_frame};
pub use tls::{
    Acceptor, ConnectError, Connection, Connector, Reader, Service, Writer, keep_watch, password_acceptor,
};
