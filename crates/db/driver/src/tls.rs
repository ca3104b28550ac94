//! The real network: TLS over TCP.

use crate::clock::SharedEpoch;
use crate::lock::lock;
use crate::network::{Connection, Counters, Network, Tunnels};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Sink, StreamExt, stream};
use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::{LazyLock, Mutex};
use std::task::{Context, Poll, ready};
use tablestack_net::{Connector, Credential, FrameError, FrameReader, Writer};
use tablestack_wire::frames::{Request, Response};
use tablestack_wire::{Name, NodeId};
use tokio::io::AsyncRead;

impl Network for Connector {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connector, address) = (self.clone(), address.to_owned());
        Box::pin(async move { Ok(connector.connect(&address).await?.into()) })
    }

    fn connect_holder(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
        let (connector, address) = (self.clone(), address.to_owned());
        Box::pin(async move { Ok(connector.connect_to_holder(&address).await?.into()) })
    }

    fn most_kept_links(&self) -> usize {
        tablestack_net::most_kept_links()
    }

    fn machine(&self) -> Name {
        static NAME: LazyLock<Name> =
            LazyLock::new(|| rustix::system::uname().nodename().to_string_lossy().as_ref().into());
        NAME.clone()
    }

    fn counters(&self) -> Counters {
        // After a device's name come eight figures for what it has received, and eight for what it has sent. Bytes are first.
        let table = std::fs::read_to_string("/proc/self/net/dev").unwrap_or_default();
        let devices =
            table.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo");
        let counters = devices.flat_map(|(_, figures)| figures.split_whitespace().step_by(8));
        let carried_bytes = counters.filter_map(|bytes| bytes.parse().ok()).collect();
        // The first line has all cores' times in eight states, of which "stolen" is the last.
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let times = Vec::from_iter(stat.split_whitespace().skip(1).take(8).map(|it| it.parse().unwrap_or(0)));
        Counters {
            carried_bytes,
            core_time: times.iter().sum(),
            stolen_time: times.last().copied().unwrap_or(0),
        }
    }

    fn epoch(&self) -> SharedEpoch {
        static BY_CLUSTER: Mutex<BTreeMap<String, SharedEpoch>> = Mutex::new(BTreeMap::new());
        lock(&BY_CLUSTER).entry(self.cluster().into()).or_default().clone()
    }

    fn newly_listed(&self) -> Vec<Name> {
        self.access().newly_listed().iter().map(Name::from).collect()
    }

    fn credential(&self) -> Option<Credential> {
        self.access().credential().ok()
    }

    fn tunnels(&self) -> Option<&dyn Tunnels> {
        Some(self)
    }
}

impl Tunnels for Connector {
    fn connect_through<'a>(&'a self, via: &'a str, to: NodeId) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async move { Ok(Connector::connect_through(self, via, to).await?.into()) })
    }
}

impl From<tablestack_net::Connection> for Connection {
    fn from(connection: tablestack_net::Connection) -> Connection {
        let requests = Requests { idle: Some(connection.writer), flushing: None };
        Connection { requests: Box::pin(requests), responses: responses(connection.reader) }
    }
}

pub(crate) fn responses(
    reader: FrameReader<impl AsyncRead + Unpin + Send + 'static>,
) -> BoxStream<'static, io::Result<Response>> {
    let next = |mut reader: FrameReader<_>| async move {
        let response = match reader.progress().await.transpose() {
            Some(progress) => progress,
            None => reader.receive().await,
        };
        Some((response.map_err(io::Error::other), reader))
    };
    stream::unfold(reader, next).boxed()
}

/// The writer is in one field or the other, and in neither once it has failed.
struct Requests {
    idle: Option<Writer>,
    flushing: Option<BoxFuture<'static, Result<Writer, FrameError>>>,
}

impl Sink<Request> for Requests {
    type Error = io::Error;

    fn poll_ready(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match &self.idle {
            Some(writer) if !writer.is_full() => Poll::Ready(Ok(())),
            _ => self.poll_flush(context),
        }
    }

    fn start_send(mut self: Pin<&mut Self>, request: Request) -> io::Result<()> {
        self.idle.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.push_request(request).map_err(io::Error::other)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(mut writer) = self.idle.take() {
            self.flushing = Some(async move { writer.flush().await.map(|()| writer) }.boxed());
        }
        let flushed = ready!(self.flushing.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.poll_unpin(context));
        self.flushing = None;
        self.idle = Some(flushed.map_err(io::Error::other)?);
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}
