//! Senders, and receivers that compete for each mailbox.
//!
//! Each step sets the state to a number of its own and forwards that number to one further mailbox. So the
//! last state leads back through all the steps that took effect, even those whose answer never came.

use std::cell::Cell;

use anyhow::Result;
use futures::future::try_join_all;
use rand::Rng;
use tablestack_client::Client;
use tablestack_client::mail::Delivery;

use crate::record::{Answer, Inbox, What};
use crate::trial::{Trial, sleep_ms};

const MAILBOXES: [&str; 3] = ["north", "south", "west"];
const FORWARDED: &str = "forwarded";
/// Forwarded messages may still be on their way when the steps have ended.
const SETTLING_MS: u64 = 30_000;

struct Post<'a> {
    trial: &'a Trial,
    last_number: Cell<u64>,
}

pub async fn run(trial: &Trial) -> Result<()> {
    let post = Post { trial, last_number: Cell::new(0) };
    let pair = |mailbox| [(mailbox, 0), (mailbox, 1)];
    let senders = MAILBOXES.into_iter().flat_map(pair).map(|(mailbox, number)| post.send(mailbox, number));
    let all = MAILBOXES.into_iter().chain([FORWARDED]);
    let receivers = all.flat_map(pair).map(|(mailbox, number)| post.receive(mailbox, number));
    tokio::try_join!(try_join_all(senders), try_join_all(receivers))?;
    post.last_look().await
}

impl Post<'_> {
    async fn send(&self, mailbox: &str, number: u64) -> Result<()> {
        let (client, record) = (super::client(self.trial, number).await?, &self.trial.recorder);
        let sender = format!("sender-{number}");
        while self.trial.goes_on() {
            let (began, body) = (record.now(), self.fresh_number());
            let answer = client.mailbox(mailbox).send(&sender, body.to_le_bytes().to_vec()).await.into();
            record.add(began, What::Send { mailbox: mailbox.into(), sender: sender.clone(), body, answer });
            sleep_ms(40).await;
        }
        Ok(())
    }

    async fn receive(&self, mailbox: &str, number: u64) -> Result<()> {
        let (client, record) = (super::client(self.trial, number).await?, &self.trial.recorder);
        let mut random = self.trial.random(mailbox, number);
        while self.trial.goes_on() {
            let delivery = self.peek(&client, mailbox, 50).await;
            // The other receiver gets its chance to come in between.
            sleep_ms(random.random_range(0..120)).await;
            let Some(delivery) = delivery.filter(|delivery| !delivery.letters.is_empty()) else { continue };
            let Inbox { state: from, letters: mut consumed, .. } = inbox(&delivery);
            consumed.truncate(random.random_range(1..=50));
            let (to, forward) = (self.fresh_number(), (mailbox != FORWARDED).then(|| FORWARDED.to_string()));
            let mut step = delivery.step().consume(consumed.len()).state(to.to_le_bytes().to_vec());
            if let Some(forward) = &forward {
                step = step.send(forward, to.to_le_bytes().to_vec());
            }
            let began = record.now();
            let answer = client.mailbox(mailbox).commit(step).await.map(drop).into();
            record.add(began, What::Step { mailbox: mailbox.into(), from, to, consumed, forward, answer });
        }
        Ok(())
    }

    /// Sees what is left in each mailbox. A sender's mail arrives in order, so all that it has forwarded
    /// is there once a last step's message is.
    async fn last_look(&self) -> Result<()> {
        let (client, record) = (self.trial.cluster.client().await?, &self.trial.recorder);
        let mut awaited = Vec::new();
        for mailbox in MAILBOXES {
            let Some(delivery) = self.peek(&client, mailbox, 1).await else { continue };
            let (began, from, to) = (record.now(), inbox(&delivery).state, self.fresh_number());
            let bytes = to.to_le_bytes().to_vec();
            let step = delivery.step().consume(0).state(bytes.clone()).send(FORWARDED, bytes);
            let answer = client.mailbox(mailbox).commit(step).await.map(drop).into();
            let (consumed, forward) = (Vec::new(), Some(FORWARDED.into()));
            record.add(began, What::Step { mailbox: mailbox.into(), from, to, consumed, forward, answer });
            self.peek(&client, mailbox, u32::MAX).await;
            awaited.push(to);
        }
        for _ in 0..SETTLING_MS / 200 {
            let Some(delivery) = self.peek(&client, FORWARDED, u32::MAX).await else { break };
            if awaited.iter().all(|body| inbox(&delivery).letters.contains(body)) {
                break;
            }
            sleep_ms(200).await;
        }
        Ok(())
    }

    async fn peek(&self, client: &Client, mailbox: &str, limit: u32) -> Option<Delivery> {
        let began = self.trial.recorder.now();
        let result = client.mailbox(mailbox).peek(limit).await;
        let delivery = result.as_ref().ok().cloned();
        let answer: Answer<Inbox> = result.map(|delivery| inbox(&delivery)).into();
        self.trial.recorder.add(began, What::Peek { mailbox: mailbox.into(), answer });
        delivery
    }

    fn fresh_number(&self) -> u64 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }
}

/// Bytes that are no number become one that nobody has sent.
fn inbox(delivery: &Delivery) -> Inbox {
    let number = |bytes: &[u8]| bytes.try_into().map_or(u64::MAX, u64::from_le_bytes);
    Inbox {
        state: if delivery.state.is_empty() { 0 } else { number(&delivery.state) },
        letters: delivery.letters.iter().map(|letter| number(&letter.body)).collect(),
        waiting: delivery.waiting,
    }
}
