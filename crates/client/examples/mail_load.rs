//! Pushes 64-byte messages through named mailboxes as fast as they go, for `bench/peers`.
//!
//!     mail_load ACCESS_FILE MAILBOXES SENDERS WINDOW SECONDS
//!
//! Each mailbox has one receiver, `SENDERS` senders, and at most `WINDOW` messages that are sent and not yet
//! consumed. A sender has one call under way at a time, which keeps its messages in order. So one sender
//! makes large batches, and as many senders as the window holds make a call of each message.
//!
//! It prints "ready" once warm and waits for a line, so that its caller can start a clock. Then it runs, and
//! prints how many messages were saved, delivered in order, and consumed.

use bytes::Bytes;
use futures::future::try_join_all;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tablestack_client::mail::Mailbox;
use tablestack_client::{Client, Options};
use tablestack_net::{Access, Connector};
use tokio::sync::Semaphore;

const MESSAGE_BYTES: usize = 64;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// One mailbox, with the connections of its senders and of its receiver.
#[derive(Clone)]
struct Lane {
    sending: Mailbox,
    receiving: Mailbox,
    senders: u32,
    window: u32,
}

impl Lane {
    /// Sends for a while, then waits until all is consumed, and returns how much that was.
    async fn run(&self, length: Duration) -> Outcome<u64> {
        let (room, mut consumed) = (Arc::new(Semaphore::new(self.window as usize)), 0);
        let end = Instant::now() + length;
        let send_all = async {
            // As futures of one task, thousands of senders would have one core between them and the receiver.
            let start = |sender| {
                let (lane, room) = (self.clone(), room.clone());
                tokio::spawn(async move { lane.send(sender, &room, end).await })
            };
            let sent = try_join_all((0..self.senders).map(start)).await?;
            let _all_consumed = room.acquire_many(self.window).await?;
            sent.into_iter().sum::<Outcome<u64>>()
        };
        let sent = tokio::select! {
            sent = send_all => sent?,
            failure = self.receive(&room, &mut consumed) => failure?,
        };
        if sent == consumed { Ok(sent) } else { Err("more was consumed than sent".into()) }
    }

    async fn send(&self, sender: u32, room: &Semaphore, end: Instant) -> Outcome<u64> {
        // Half the window is being sent while the other half is being consumed.
        let batch = (self.window / 2 / self.senders).max(1);
        let (name, mut sent) = (sender.to_string(), 0);
        while Instant::now() < end {
            room.acquire_many(batch).await?.forget();
            let bodies: Vec<_> = (sent..sent + u64::from(batch)).map(body).collect();
            self.sending.send_all(&name, &bodies).await?;
            sent += u64::from(batch);
        }
        Ok(sent)
    }

    /// Returns only with an error.
    async fn receive(&self, room: &Semaphore, consumed: &mut u64) -> Outcome<u64> {
        let mut expected = vec![0; self.senders as usize];
        loop {
            let delivery = self.receiving.receive(self.window).await?;
            for letter in &delivery.letters {
                let next = &mut expected[letter.sender.parse::<usize>()?];
                if letter.body != body(*next) {
                    return Err("a message was lost, doubled, damaged or out of order".into());
                }
                *next += 1;
            }
            self.receiving.commit(delivery.step()).await?;
            *consumed += delivery.letters.len() as u64;
            room.add_permits(delivery.letters.len());
        }
    }
}

fn body(number: u64) -> Bytes {
    number.to_le_bytes().repeat(MESSAGE_BYTES / 8).into()
}

async fn run_all(lanes: &[Lane], length: Duration) -> Outcome<u64> {
    let runs = lanes.iter().cloned().map(|lane| tokio::spawn(async move { lane.run(length).await }));
    try_join_all(runs).await?.into_iter().sum()
}

#[tokio::main]
async fn main() -> Outcome<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [access, mailboxes, senders, window, seconds] = &arguments[..] else {
        return Err("usage: mail_load ACCESS_FILE MAILBOXES SENDERS WINDOW SECONDS".into());
    };
    let (mailboxes, senders, window): (u32, _, _) = (mailboxes.parse()?, senders.parse()?, window.parse()?);
    let access = Access::load(Path::new(access))?;
    let addresses: Vec<_> = access.stores.iter().map(Into::into).collect();
    let seed = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
    let options = Options { timeout: Duration::from_secs(30), seed };
    let client = Client::connect(Arc::new(Connector::new(&access)?), &addresses, options).await?;
    let lane = |number| {
        let open = || client.sibling().mailbox(&format!("lane{number}"));
        Lane { sending: open(), receiving: open(), senders, window }
    };
    let lanes: Vec<_> = (0..mailboxes).map(lane).collect();

    run_all(&lanes, Duration::from_secs(1)).await?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    println!("{}", run_all(&lanes, Duration::from_secs_f64(seconds.parse()?)).await?);
    Ok(())
}
