//! Handshakes and frames, on real sockets.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use tablestack_net::*;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

type Outcome = Result<Connection, ConnectError>;

fn issue(authority: &Authority, role: Role) -> Access {
    authority.issue(role, vec!["127.0.0.1:1".into()]).unwrap()
}

async fn meet(client: &Access, store: &Access) -> (Outcome, Outcome) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (connector, acceptor) =
        (Connector::new(client).unwrap(), Acceptor::new(store, Gate::new(store)).unwrap());
    tokio::join!(connector.connect(&address), async {
        acceptor.accept(listener.accept().await.unwrap().0).await.map(|(connection, _)| connection)
    })
}

#[tokio::test]
async fn each_end_learns_the_others_role_and_frames_arrive_in_order() {
    let authority = Authority::generate().unwrap();
    for role in Role::ALL {
        let (client, store) = meet(&issue(&authority, role), &issue(&authority, Role::Store)).await;
        let (mut client, mut store) = (client.unwrap(), store.unwrap());
        assert_eq!((client.peer.role, store.peer.role), (Role::Store, role));

        let frames = [0, 1, 5_000, 3_000_000, 2].map(|len| "x".repeat(len));
        frames.iter().for_each(|frame| client.writer.push(frame).unwrap());
        tokio::join!(async { client.writer.flush().await.unwrap() }, async {
            for frame in &frames {
                assert_eq!(&store.reader.receive::<String>().await.unwrap(), frame);
            }
        });
        drop(client);
        assert!(matches!(store.reader.receive::<String>().await, Err(FrameError::Closed)));
    }
}

#[tokio::test]
async fn a_holder_on_the_same_machine_is_reached_without_tls_but_not_with_a_revoked_credential() {
    let authority = Authority::generate().unwrap();
    let (worker, holder) = (issue(&authority, Role::Worker), issue(&authority, Role::Holder));
    let (listener, gate) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Gate::new(&holder));
    let address = listener.local_addr().unwrap().to_string();
    let (connector, acceptor) =
        (Connector::new(&worker).unwrap(), Acceptor::new(&holder, gate.clone()).unwrap());
    let meet = async || {
        let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await };
        tokio::join!(connector.connect_to_holder(&address), accept)
    };
    let (client, server) = meet().await;
    let (mut client, (mut server, pass)) = (client.unwrap(), server.unwrap());
    assert!(client.is_local && server.is_local);
    assert_eq!((client.peer.role, server.peer.role), (Role::Holder, Role::Worker));
    let frame = "x".repeat(5_000_000);
    let (sent, received) = tokio::join!(client.writer.send(&frame), server.reader.receive::<String>());
    assert!(sent.is_ok() && received.unwrap() == frame);

    gate.revoke(&[worker.credential().unwrap()].into());
    assert_eq!(pass.while_valid(std::future::pending::<()>()).await, None);
    assert!(matches!(meet().await, (Err(ConnectError::Refused(_)), Err(_))));
    drop(server);
    assert!(matches!(client.reader.receive::<String>().await, Err(FrameError::Closed)));
}

#[tokio::test]
async fn another_clusters_credentials_are_refused() {
    let (ours, theirs) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let (client, store) = meet(&issue(&theirs, Role::Admin), &issue(&ours, Role::Store)).await;
    assert!(matches!(client, Err(ConnectError::WrongCluster)));
    assert!(store.is_err());
    let admin = issue(&ours, Role::Admin);
    assert!(Acceptor::new(&admin, Gate::new(&admin)).is_err());
}

#[tokio::test]
async fn damaged_and_oversized_frames_are_refused() {
    let mut frame = Vec::new();
    append_frame("hello", &mut frame).unwrap();
    frame[10] ^= 1;
    assert!(matches!(FrameReader::new(&frame[..]).receive_bytes().await, Err(FrameError::Damaged)));
    assert!(matches!(FrameReader::new(&[0xff; 8][..]).receive_bytes().await, Err(FrameError::TooLarge(_))));
}

#[tokio::test]
async fn a_full_lobby_sends_away_whoever_has_waited_longest_and_nobody_else() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, mut lobby) = (listener.local_addr().unwrap(), Lobby::new(listener, 2));
    let mut guests = Vec::new();
    for _ in 0..3 {
        let _socket = std::net::TcpStream::connect(address).unwrap();
        let (_, seat) = lobby.accept().await.unwrap();
        guests.push(tokio::spawn(seat.during(std::future::pending::<()>())));
    }
    assert_eq!(guests.remove(0).await.unwrap(), None);
    assert!(!guests.iter().any(|guest| guest.is_finished()));
}

#[test]
fn an_access_file_is_private_and_complete() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("access.toml");
    issue(&Authority::generate().unwrap(), Role::Admin).save(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    Connector::new(&Access::load(&path).unwrap()).unwrap();
}

/// A store breaks off its wait twice a second, to look whether a frame stands still.
#[tokio::test(start_paused = true)]
async fn progress_is_told_though_each_wait_is_broken_off_just_before_bytes_come() {
    let (mut frame, (mut near, far)) = (Vec::new(), tokio::io::duplex(1000));
    append_frame(&vec![1u8; 100], &mut frame).unwrap();
    let (mut reader, (first, rest)) = (FrameReader::new(far), frame.split_at(20));
    near.write_all(first).await.unwrap();
    for piece in rest.chunks(1).take(5) {
        assert!(timeout(Duration::from_millis(500), reader.progress()).await.is_err());
        near.write_all(piece).await.unwrap();
        let told = timeout(Duration::from_millis(1), reader.progress()).await;
        assert!(matches!(told, Ok(Ok(Some(_)))));
    }
}
