//! Moving a connection to a holder on the client's own machine from TLS to a Unix socket.
//!
//! Both ends first prove who they are, as on any connection. From that TLS session each derives the name of an abstract
//! socket and two passwords, which nobody else can.
//!
//! 1. The holder listens at the name, and then says [where](Meeting) it is.
//! 2. The client connects if it is there too, writes its password to the socket, and says whether it has.
//! 3. The holder takes the connection that has the password, and answers with its own.
//!
//! Anybody on the machine can see the name and connect to it, but has no password. Nobody else can listen at the name while
//! the holder does, and the holder gives its password to nobody once it has stopped listening. So no third process can
//! stand between them. If the first two steps fail, the connection stays with TLS.

use crate::{FrameError, Reader, Writer};
use rustls::ConnectionCommon;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, Socket, Type};
use std::fs;
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

/// What a socket holds before its writer has to wait, unless the system allows less.
const SEND_BYTES: usize = 1 << 20;
/// So many connections may wait at the name. If strangers have taken these places, the client stays with TLS.
const BACKLOG: i32 = 8;
/// The longest frame that a client sends meanwhile.
const REPLY_BYTES: usize = 1;

/// What both ends derive from their TLS session.
pub(crate) struct Secrets {
    name: SockAddr,
    of_client: blake3::Hash,
    of_holder: blake3::Hash,
    meeting: Option<Meeting>,
}

/// Where a process is, and the TCP connection as it sees that. If the two ends agree, no proxy is between them, which an
/// operator would have put there for a reason.
#[derive(PartialEq, Serialize, Deserialize)]
struct Meeting {
    boot: String,
    network: String,
    client: (IpAddr, u16),
    holder: (IpAddr, u16),
}

/// Whether the other end can be on this machine.
pub(crate) fn may_be_near(socket: &TcpStream) -> bool {
    let ends = socket.local_addr().ok().zip(socket.peer_addr().ok());
    ends.is_some_and(|(own, peer)| peer.ip().is_loopback() || peer.ip() == own.ip())
}

impl Meeting {
    fn here(client: SocketAddr, holder: SocketAddr) -> Option<Meeting> {
        let [client, holder] = [client, holder].map(|end| (end.ip().to_canonical(), end.port()));
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let network = fs::read_link("/proc/thread-self/ns/net").ok()?.display().to_string();
        Some(Meeting { boot, network, client, holder })
    }
}

impl Secrets {
    pub fn of<Side>(
        session: &ConnectionCommon<Side>,
        client: SocketAddr,
        holder: SocketAddr,
    ) -> io::Result<Secrets> {
        let derive = |purpose: &[u8]| {
            let derived = session.export_keying_material([0; 32], b"EXPERIMENTAL tablestack", Some(purpose));
            derived.map(blake3::Hash::from_bytes).map_err(io::Error::other)
        };
        Ok(Secrets {
            name: SockAddr::unix(format!("\0tablestack/{}", derive(b"name")?))?,
            of_client: derive(b"client")?,
            of_holder: derive(b"holder")?,
            meeting: Meeting::here(client, holder),
        })
    }

    /// The holder's part.
    pub async fn invite(
        self,
        reader: &mut Reader,
        writer: &mut Writer,
    ) -> Result<Option<UnixStream>, FrameError> {
        let listener = self.listen().ok();
        writer.send(&self.meeting.as_ref().filter(|_| listener.is_some())).await?;
        let has_come: bool = match reader.next_len().await? {
            ..=REPLY_BYTES => reader.receive().await?,
            bytes => return Err(FrameError::TooLarge(bytes)),
        };
        let Some(listener) = listener.filter(|_| has_come) else { return Ok(None) };
        let mut socket = adopt(self.find_client(&listener)?)?;
        socket.write_all(self.of_holder.as_bytes()).await?;
        Ok(Some(socket))
    }

    /// The client's part.
    pub async fn follow(
        self,
        reader: &mut Reader,
        writer: &mut Writer,
    ) -> Result<Option<UnixStream>, FrameError> {
        let meeting: Option<Meeting> = reader.receive().await?;
        let socket = meeting.filter(|it| Some(it) == self.meeting.as_ref()).and_then(|_| self.connect().ok());
        writer.send(&socket.is_some()).await?;
        let Some(mut socket) = socket else { return Ok(None) };
        let mut password = [0; 32];
        socket.read_exact(&mut password).await?;
        // Hashes are compared in constant time.
        if self.of_holder != password {
            return Err(io::Error::other("another process has taken the holder's local socket").into());
        }
        Ok(Some(socket))
    }

    fn listen(&self) -> io::Result<Socket> {
        let listener = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        listener.bind(&self.name)?;
        listener.listen(BACKLOG).map(|()| listener)
    }

    fn connect(&self) -> io::Result<UnixStream> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.connect(&self.name)?;
        io::Write::write_all(&mut &socket, self.of_client.as_bytes())?;
        adopt(socket)
    }

    /// The client's password is there already, so this waits for nobody.
    fn find_client(&self, listener: &Socket) -> io::Result<Socket> {
        for _ in 0..=BACKLOG {
            let ((mut socket, _), mut password) = (listener.accept()?, [0; 32]);
            socket.set_nonblocking(true)?;
            if socket.read_exact(&mut password).is_ok() && self.of_client == password {
                return Ok(socket);
            }
        }
        Err(io::Error::other("the client has not come to the local socket"))
    }
}

fn adopt(socket: Socket) -> io::Result<UnixStream> {
    socket.set_send_buffer_size(SEND_BYTES)?;
    UnixStream::from_std(socket.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Acceptor, Authority, Connection, Connector, Gate, Role};
    use std::io::Write;
    use tokio::net::TcpListener;

    /// The client's end and the holder's, of a connection that a proxy has kept with TLS.
    async fn through_proxy() -> (Connection, Connection) {
        let authority = Authority::generate().unwrap();
        let [worker, holder] = [Role::Worker, Role::Holder]
            .map(|role| authority.issue(role, vec!["127.0.0.1:1".into()]).unwrap());
        let (connector, acceptor) =
            (Connector::new(&worker).unwrap(), Acceptor::new(&holder, Gate::new(&holder)).unwrap());
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy, listener) = (bind().await, bind().await);
        let [near, far] = [&proxy, &listener].map(|it| it.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            let (mut client, mut holder) =
                (proxy.accept().await.unwrap().0, TcpStream::connect(far).await.unwrap());
            tokio::io::copy_bidirectional(&mut client, &mut holder).await
        });
        let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await };
        let (client, holder) = tokio::join!(connector.connect_to_holder(&near), accept);
        (client.unwrap(), holder.unwrap().0)
    }

    fn secrets(test: &str) -> Secrets {
        let end = "127.0.0.1:1".parse().unwrap();
        Secrets {
            name: SockAddr::unix(format!("\0tablestack/{test}-{}", std::process::id())).unwrap(),
            of_client: blake3::hash(b"client"),
            of_holder: blake3::hash(b"holder"),
            meeting: Meeting::here(end, end),
        }
    }

    #[tokio::test]
    async fn a_connection_by_way_of_a_proxy_stays_there() {
        let (mut client, mut holder) = through_proxy().await;
        client.writer.send("hello").await.unwrap();
        assert_eq!(holder.reader.receive::<String>().await.unwrap(), "hello");
        assert!(!client.is_local && !holder.is_local);
    }

    #[tokio::test]
    async fn strangers_who_come_first_get_nothing() {
        let secrets = secrets("strangers");
        let listener = secrets.listen().unwrap();
        let strangers = [&[][..], &[0; 5], &[0; 32]].map(|guess| {
            let mut stranger = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
            stranger.connect(&secrets.name).unwrap();
            stranger.write_all(guess).unwrap();
            stranger
        });
        let mut client = secrets.connect().unwrap();
        secrets.find_client(&listener).unwrap().write_all(&[7]).unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 7);
        for mut stranger in strangers {
            assert_eq!(stranger.read(&mut [0]).unwrap(), 0);
        }
    }

    #[tokio::test]
    async fn a_client_refuses_whoever_has_the_name_but_not_the_holders_password() {
        let (mut client, mut holder) = through_proxy().await;
        let impostor = Secrets { of_holder: blake3::hash(b"guess"), ..secrets("impostor") };
        let (_, followed) = tokio::join!(
            impostor.invite(&mut holder.reader, &mut holder.writer),
            secrets("impostor").follow(&mut client.reader, &mut client.writer)
        );
        assert!(followed.unwrap_err().to_string().contains("another process"));
    }

    #[tokio::test]
    async fn a_name_that_is_taken_leaves_the_connection_with_tls() {
        let (mut client, mut holder) = through_proxy().await;
        let squatter = secrets("taken").listen().unwrap();
        let (invited, followed) = tokio::join!(
            secrets("taken").invite(&mut holder.reader, &mut holder.writer),
            secrets("taken").follow(&mut client.reader, &mut client.writer)
        );
        assert!(invited.unwrap().is_none() && followed.unwrap().is_none() && squatter.accept().is_err());
    }
}
