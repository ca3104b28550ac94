//! What a store and its runner say to each other.

use crate::error::Error;
use crate::limits::Limits;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use tablestack_net::Access;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::roles::Credential;
use tablestack_wire::{NodeId, codec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The command of this same program that calls [`run_runner`](crate::run_runner).
pub const COMMAND: &str = "sql-runner";

/// The first thing that a runner is sent. It holds credentials, which arguments would show to all.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub access: Access,
    pub node: NodeId,
    pub map: ClusterMap,
    pub limits: Limits,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Cancel,
}

/// The first thing on a session's connection. The client's own messages follow.
#[derive(Serialize, Deserialize)]
pub struct Greeting {
    pub caller: Credential,
    /// The version of the PostgreSQL protocol that the client has agreed to.
    pub version: (u16, u16),
    /// Those that it logged in with.
    pub settings: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct Started;

/// What a runner says once it has started.
#[derive(Serialize, Deserialize)]
pub enum Report {
    /// It has carried out an [`Order`].
    Obeyed,
    Ended(Ending),
}

/// An error if the runner has had to end itself.
pub type Ending = Result<(), Error>;

pub async fn send(socket: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode(message);
    socket.write_all(&[&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat()).await
}

/// The other end is this same program, so its lengths are trusted.
pub async fn receive<T: DeserializeOwned>(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut bytes = vec![0; socket.read_u32().await? as usize];
    socket.read_exact(&mut bytes).await?;
    codec::decode(&bytes).map_err(io::Error::other)
}
