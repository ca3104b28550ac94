//! Named mailboxes, from the command line and through the library.

use crate::harness::{Cluster, Outcome, noise};
use bytes::Bytes;
use futures::future::try_join_all;
use std::collections::BTreeMap;
use tablestack_client::Error;
use tablestack_client::mail::Mailbox;
use tablestack_protocol::limits::{INLINE_BODY_BYTES, MAX_MESSAGE_BYTES};
use tablestack_protocol::mail::MailRefusal;

#[test]
fn the_commands_send_wait_consume_and_remove() {
    let cluster = Cluster::start(&["--workers=0"]);
    let peek = || cluster.run(&["mail", "receive", "box", "--peek", "--limit=9"]).ok().text();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| cluster.run(&["mail", "receive", "box", "--json"]).ok().json());
        cluster.run(&["mail", "send", "box", "one", "--from", "me"]).ok();
        let letter = waiting.join().unwrap();
        assert_eq!([&letter["sender"], &letter["body"]], ["me", "one"]);
    });
    cluster.run(&["mail", "send", "box", "two"]).ok();
    cluster.run_with_input(&["mail", "send", "box", "-"], b"three").ok();
    cluster.run_with_input(&["mail", "send", "box", "-"], &[0; MAX_MESSAGE_BYTES + 1]).fails(1, "at most");
    assert_eq!([peek(), peek()], ["two\nthree\n"; 2]);
    cluster.run(&["mail", "rm", "box"]).ok();
    assert_eq!(peek(), "");
}

/// Runs a script in which `$0` is the command.
fn bash(cluster: &Cluster, script: &str) -> Outcome {
    let mut bash = std::process::Command::new("bash");
    bash.args(["-o", "pipefail", "-c", script]).arg(cluster.command(&[]).get_program());
    Outcome::of(bash.env("TABLESTACK_CLUSTER", cluster.path("access.toml")), b"")
}

#[test]
fn messages_are_consumed_only_once_they_have_left_the_pipe() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    let peek = || cluster.run(&["mail", "receive", "box", "--peek", "--limit=9"]).ok().text();
    cluster.run(&["mail", "send", "box", "one"]).ok();
    cluster.run(&["mail", "send", "box", "two"]).ok();
    // The reader leaves once the second message is in the pipe too.
    bash(&cluster, "$0 mail receive box --limit=2 | { read; until read -t 0; do :; done; }").fails(141, "");
    assert_eq!(peek(), "one\ntwo\n");
    assert_eq!(bash(&cluster, "$0 mail receive box --limit=2 | cat").ok().text(), "one\ntwo\n");
    assert_eq!(peek(), "");
}

#[test]
fn messages_are_consumed_only_once_they_have_left_a_socket() {
    use std::io::Read;
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    cluster.run(&["mail", "send", "box", "one"]).ok();
    for (taken, code, left) in [(1, 141, "one\n"), (4, 0, "")] {
        let (mut reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        let output = std::os::fd::OwnedFd::from(writer);
        let mut receiver = cluster.command(&["mail", "receive", "box"]).stdout(output).spawn().unwrap();
        reader.read_exact(&mut vec![0; taken]).unwrap();
        drop(reader);
        assert_eq!(receiver.wait().unwrap().code(), Some(code));
        assert_eq!(cluster.run(&["mail", "receive", "box", "--peek"]).ok().text(), left);
    }
}

#[test]
fn a_closed_stream_takes_no_message_and_empties_no_file() {
    let cluster = Cluster::start(&["--stores=1", "--workers=0"]);
    cluster.run(&["mail", "send", "box", "one"]).ok();
    cluster.put("/calls", b"calls");
    bash(&cluster, "$0 mail receive box >&-").fails(1, "not connected");
    bash(&cluster, "$0 fs put --force /dev/stdin /calls <&-").fails(1, "/dev/stdin");
    bash(&cluster, "$0 fs put --force - /calls <&-").fails(1, "not connected");
    assert_eq!(cluster.get("/calls"), b"calls");
    assert_eq!(bash(&cluster, "$0 mail receive box <&-").ok().text(), "one\n");
}

#[test]
fn bodies_of_every_size_are_forwarded_in_order_and_a_stale_step_does_nothing() {
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.with_client(async |client| {
        let sizes = [0, 1, INLINE_BODY_BYTES, INLINE_BODY_BYTES + 1, MAX_MESSAGE_BYTES].repeat(20);
        let bodies: Vec<Bytes> = (0..).zip(sizes).map(|(seed, size)| noise(seed, size).into()).collect();
        let (relay, end) = (client.mailbox("relay"), client.mailbox("end"));
        relay.send_all("test", &bodies).await?;
        while relay.peek(0).await?.waiting > 0 {
            let delivery = relay.receive(30).await?;
            let letters = delivery.letters.iter();
            let step = letters.fold(delivery.step(), |step, letter| step.send("end", letter.body.clone()));
            relay.commit(step.clone().state("won")).await?;
            let stale = relay.commit(step.state("lost")).await;
            assert!(matches!(stale.unwrap_err().named(), Some(MailRefusal::MailboxChanged(_))));
        }
        assert_eq!(relay.peek(0).await?.state, "won");
        assert!(drain(&end, bodies.len()).await? == bodies);
        Ok(())
    });
}

#[test]
fn racing_receivers_forward_each_message_once_while_the_leader_dies() {
    const SENDERS: u8 = 4;
    const EACH: u8 = 100;
    let cluster = Cluster::start(&["--workers=0"]);
    cluster.with_client(async |client| {
        let leader = cluster.leader(client.map().home_of("relay").0.into());
        let (relay, end) = (client.mailbox("relay"), client.mailbox("end"));
        let send = async |sender: u8| {
            for number in 0..EACH {
                relay.send(&sender.to_string(), vec![sender, number]).await?;
                if (sender, number) == (0, EACH / 2) {
                    cluster.kill(&[&leader]);
                }
            }
            Ok(())
        };
        let total = usize::from(SENDERS) * usize::from(EACH);
        let exchanged = async { tokio::try_join!(try_join_all((0..SENDERS).map(send)), drain(&end, total)) };
        let received = tokio::select! {
            exchanged = exchanged => exchanged?.1,
            failed = try_join_all([forward(&relay), forward(&relay)]) => failed?.remove(0),
        };

        let mut by_sender = BTreeMap::<u8, Vec<u8>>::new();
        received.iter().for_each(|body| by_sender.entry(body[0]).or_default().push(body[1]));
        assert_eq!(by_sender, (0..SENDERS).map(|sender| (sender, (0..EACH).collect())).collect());
        let relayed = relay.peek(0).await?;
        assert_eq!((relayed.waiting, relayed.state.len()), (0, total));
        Ok(())
    });
}

/// Passes every message on to `end`, and adds a byte to the state for each. It returns only an error.
async fn forward<Never>(relay: &Mailbox) -> Result<Never, Error> {
    loop {
        let delivery = relay.receive(7).await?;
        let step = delivery.step().state(vec![0; delivery.state.len() + delivery.letters.len()]);
        let step = delivery.letters.into_iter().fold(step, |step, letter| step.send("end", letter.body));
        match relay.commit(step).await {
            Ok(_) => {}
            Err(error) if matches!(error.named(), Some(MailRefusal::MailboxChanged(_))) => {}
            Err(error) => return Err(error),
        }
    }
}

async fn drain(mailbox: &Mailbox, count: usize) -> Result<Vec<Bytes>, Error> {
    let mut bodies = Vec::new();
    while bodies.len() < count {
        let delivery = mailbox.receive(1000).await?;
        mailbox.commit(delivery.step()).await?;
        bodies.extend(delivery.letters.into_iter().map(|letter| letter.body));
    }
    Ok(bodies)
}

#[test]
fn a_senders_numbers_rise_though_its_name_is_used_again() {
    Cluster::start(&["--workers=0"]).with_client(async |client| {
        let (relay, log) = (client.mailbox("relay"), client.mailbox("log"));
        let mut numbers = Vec::new();
        for _ in 0..3 {
            relay.commit(relay.peek(1).await?.step().send("log", "hello")).await?;
            relay.remove().await?;
            let delivery = log.receive(1).await?;
            numbers.push(delivery.letters[0].seq);
            log.commit(delivery.step()).await?;
        }
        assert!(numbers.is_sorted_by(|earlier, later| earlier < later), "{numbers:?}");
        Ok(())
    });
}

/// The step's message cannot leave its store, first since the receiver's is dead, and then since its own is paused.
#[test]
fn neither_a_send_nor_a_removal_overtakes_the_messages_of_the_same_clients_step() {
    let cluster = Cluster::start(&["--stores=3", "--replicas=1", "--partitions=6", "--workers=0"]);
    let leaders = Vec::from_iter((0..=6).map(|partition| cluster.leader(partition)));
    cluster.with_client(async |client| {
        let store_of = |name: &String| &leaders[client.map().home_of(name).0 as usize];
        let mut names = (0..).map(|number| format!("box{number}")).filter(|it| *store_of(it) != leaders[0]);
        let from = names.next().unwrap();
        let to = names.find(|it| store_of(it) != store_of(&from)).unwrap();
        let (relay, receiver) = (client.mailbox(&from), client.mailbox(&to));
        cluster.kill(&[store_of(&to)]);
        relay.commit(relay.peek(1).await?.step().send(&to, "first")).await?;
        cluster.pause(store_of(&from));
        let _restart =
            crate::driving::Background::start(&mut cluster.command(&["up", "--dir", &cluster.path("")]));
        receiver.send(&to, "unrelated").await?;

        let hasty = client.with_timeout(std::time::Duration::from_secs(2)).mailbox(&to);
        assert!(matches!(hasty.send(&from, "too early").await, Err(Error::Unavailable { .. })));
        assert!(matches!(hasty.remove().await, Err(Error::Unavailable { .. })));
        cluster.resume(store_of(&from));
        receiver.send(&from, "second").await?;
        let letters = receiver.peek(9).await?.letters;
        assert_eq!(Vec::from_iter(letters.iter().map(|it| &it.body)), ["unrelated", "first", "second"]);
        Ok(())
    });
}

#[test]
fn a_send_does_not_overtake_the_messages_of_another_clients_step() {
    const BURST: usize = 8000;
    Cluster::start(&["--partitions=6", "--workers=0"]).with_client(async |client| {
        let (relay, other) = (client.mailbox("relay"), client.sibling());
        for round in 0..30 {
            let to = format!("to{round}");
            let step = (0..BURST).fold(relay.peek(0).await?.step(), |step, _| step.send(&to, vec![0; 100]));
            relay.commit(step).await?;
            other.mailbox(&to).send("relay", "last").await?;
            assert_eq!(drain(&other.mailbox(&to), BURST + 1).await?[BURST], "last");
        }
        Ok(())
    });
}

#[test]
fn the_oldest_messages_are_received_though_the_bodies_of_later_ones_are_out_of_reach() {
    let cluster = Cluster::start(&["--stores=3", "--replicas=1", "--partitions=6", "--workers=0"]);
    let leaders = Vec::from_iter((0..=6).map(|partition| cluster.leader(partition)));
    cluster.with_client(async |client| {
        let store_of = |name: &String| &leaders[client.map().home_of(name).0 as usize];
        let mut names = (0..).map(|number| format!("box{number}")).filter(|it| *store_of(it) != leaders[0]);
        let from = names.next().unwrap();
        let to = names.find(|it| store_of(it) != store_of(&from)).unwrap();
        let (relay, receiver) = (client.mailbox(&from), client.mailbox(&to));
        let older: [Bytes; 2] = ["small".into(), noise(1, 2000).into()];
        receiver.send_all("test", &older).await?;
        relay.commit(relay.peek(1).await?.step().send(&to, noise(2, 2000))).await?;
        while receiver.peek(0).await?.waiting < 3 {}
        cluster.kill(&[store_of(&from)]);
        assert_eq!(drain(&receiver, 2).await?, older);
        client.sibling().mailbox(&to).post(&from, &["its label's home is down".into()]).await?;
        assert_eq!(receiver.peek(0).await?.waiting, 2);
        Ok(())
    });
}
