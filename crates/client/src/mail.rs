//! Named mailboxes, for programs outside a task.
//!
//! A mailbox is a queue of messages with a piece of state. Receiving consumes nothing. The receiver
//! works out what the messages mean, and then takes a [`Step`]: it consumes them, replaces the state and
//! sends further messages, all or nothing. So each message counts exactly once, whoever crashes.
//!
//! ```
//! # async fn count(client: tablestack_client::Client) -> tablestack_client::Result<()> {
//! let counter = client.mailbox("counter");
//! loop {
//!     let delivery = counter.receive(100).await?;
//!     let before = delivery.state[..].try_into().map_or(0, u64::from_le_bytes);
//!     let after = before + delivery.letters.len() as u64;
//!     let step = delivery.step().state(after.to_le_bytes().to_vec()).send("log", format!("{after} so far"));
//!     counter.commit(step).await?;
//! }
//! # }
//! ```

use crate::content::{Blob, batch_len};
use crate::{Client, Error, Result, cipher};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::mem;
use tablestack_protocol::cluster::GetMap;
use tablestack_protocol::content::{Content, IsLive, NewContent};
use tablestack_protocol::mail::{
    self, Body, ConsumeMail, Inbox, MailMisuse, MailRefusal, Message, Receive, RemoveMailbox, SendMail,
};
use tablestack_protocol::{Misuse, Name, PartitionId, Refusal, limits, refusals};

refusals! {
    /// A receiver is told this before any message is given up. The same client's next delivery gives them up.
    pub enum LostMail as Declined {
        #[error(
            "an unsafe recovery has lost the bodies of the oldest messages in mailbox {mailbox}: {count} of them, \
             beginning with number {seq} from {sender}; receive again to go on without them"
        )]
        Bodies { mailbox: Name, count: usize, sender: Name, seq: u64 },
    }
}

/// A mailbox exists from its first use.
#[derive(Clone)]
pub struct Mailbox {
    client: Client,
    name: Name,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Letter {
    pub sender: Name,
    /// Rises with each message of one sender to this mailbox.
    pub seq: u64,
    pub body: Bytes,
}

/// A mailbox's state and its oldest messages, at one instant.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub version: u64,
    pub state: Bytes,
    pub letters: Vec<Letter>,
    /// All messages in the mailbox, `letters` included.
    pub waiting: u64,
}

/// What a receiver does about a [`Delivery`]. Nothing happens until it is [committed](Mailbox::commit).
#[derive(Clone, Debug)]
#[must_use]
pub struct Step {
    version: u64,
    consume: usize,
    state: Bytes,
    keeps_state: bool,
    sends: Vec<(Name, Bytes)>,
}

impl Client {
    pub fn mailbox(&self, name: &str) -> Mailbox {
        Mailbox { client: self.clone(), name: name.into() }
    }

    /// A message's body or a constant: inline if it is small, and otherwise encrypted in `blob`.
    pub(crate) fn pack_body(&self, blob: &mut Blob, body: Bytes) -> Body<NewContent> {
        if body.len() <= limits::INLINE_BODY_BYTES {
            return Body::Inline(body);
        }
        let fill = |room: &mut [u8]| room.copy_from_slice(&body);
        Body::Stored(cipher::add_encrypted(blob, self.new_content_key(), body.len(), fill))
    }
}

impl Mailbox {
    /// Returns once the message is saved. A sender's messages arrive in the order of these returns.
    ///
    /// It also comes after what a mailbox of the sender's name has sent by its steps. So it needs that name's partition.
    pub async fn send(&self, sender: &str, body: impl Into<Bytes>) -> Result<()> {
        self.send_all(sender, &[body.into()]).await
    }

    /// Sends many messages in order, about a megabyte to a transaction. An error after the first
    /// transaction is [`Halfway`](Error::Halfway), and those that were saved are then the first so many.
    pub async fn send_all(&self, sender: &str, bodies: &[Bytes]) -> Result<()> {
        self.check_sizes(sender, bodies)?;
        self.client.await_mail_of(sender, self.home()).await?;
        self.post(sender, bodies).await
    }

    /// Like [`send_all`](Mailbox::send_all), for a caller that speaks for no mailbox. It waits for no step's messages,
    /// and needs only this mailbox's partition. Receivers see `label` as the sender.
    pub async fn post(&self, label: &str, mut bodies: &[Bytes]) -> Result<()> {
        self.check_sizes(label, bodies)?;
        let mut has_saved = false;
        while !bodies.is_empty() {
            let batch;
            (batch, bodies) = bodies.split_at(batch_len(bodies.iter().map(Bytes::len)));
            let mut blob = Blob::default();
            let bodies = batch.iter().map(|body| self.client.pack_body(&mut blob, body.clone())).collect();
            let send = SendMail { sender: label.into(), mailbox: self.name.clone(), bodies };
            let sent = self.client.send_in_order(self.home(), send, blob.into_bytes()).await;
            sent.map_err(|error| if has_saved { Error::Halfway(error.into()) } else { error })?;
            has_saved = true;
        }
        Ok(())
    }

    /// Waits until there is a message, however long that takes, and returns up to `limit` of the oldest.
    /// If the bodies of those are gone, it is refused once, as [`LostMail`].
    pub async fn receive(&self, limit: u32) -> Result<Delivery> {
        self.deliver(Receive { mailbox: self.name.clone(), limit, wait: true }).await
    }

    /// Like [`receive`](Mailbox::receive), but returns at once even if there is no message.
    pub async fn peek(&self, limit: u32) -> Result<Delivery> {
        self.deliver(Receive { mailbox: self.name.clone(), limit, wait: false }).await
    }

    /// Takes a step, and returns the mailbox's new version. If another receiver has taken one since the
    /// delivery, this is refused with [`MailboxChanged`](MailRefusal::MailboxChanged), and does nothing.
    pub async fn commit(&self, Step { version, consume, state, keeps_state, sends }: Step) -> Result<u64> {
        let (mailbox, consume) = (self.name.clone(), consume as u32);
        if keeps_state && sends.is_empty() && self.client.map().format().has::<13>() {
            match self
                .client
                .call(self.home(), ConsumeMail { mailbox: mailbox.clone(), version, consume })
                .await
            {
                // Its home has yet to log the raise.
                Err(error) if error.is(Misuse::NoSuchProcedure) => {}
                answer => return answer,
            }
        }
        limits::STATE.check(state.len())?;
        sends.iter().try_for_each(|(_, body)| limits::MESSAGE.check(body.len()))?;
        let receivers = BTreeSet::from_iter(sends.iter().map(|(to, _)| self.client.map().home_of(to)));
        let mut blob = Blob::default();
        let sends =
            sends.into_iter().map(|(to, body)| (to, self.client.pack_body(&mut blob, body))).collect();
        let step = mail::Step { mailbox, version, consume, state, sends };
        let outcome = self.client.call_with(self.home(), step, blob.into_bytes()).await;
        if !matches!(outcome, Err(Error::Refused(_))) {
            receivers.into_iter().for_each(|to| self.client.in_flight.note(self.home(), to));
        }
        outcome
    }

    /// Deletes the mailbox, with its state and messages.
    pub async fn remove(&self) -> Result<()> {
        self.client.await_own_mail(self.home()).await?;
        self.client.call(self.home(), RemoveMailbox { mailbox: self.name.clone() }).await
    }

    fn check_sizes(&self, sender: &str, bodies: &[Bytes]) -> Result<()> {
        limits::NAME.check(self.name.len())?;
        limits::NAME.check(sender.len())?;
        Ok(bodies.iter().try_for_each(|body| limits::MESSAGE.check(body.len()))?)
    }

    /// A restore can change it.
    fn home(&self) -> PartitionId {
        self.client.map().home_of(&self.name)
    }

    async fn deliver(&self, receive: Receive) -> Result<Delivery> {
        let (mut unreadable_version, mut lost) = (None, Vec::new());
        loop {
            let home = self.home();
            let Inbox { version, state, messages, waiting } =
                match self.client.wait_for(home, receive.clone()).await {
                    Err(error) if error.is(MailMisuse::NotItsHome) && home != self.home() => continue,
                    inbox => inbox?,
                };
            // Another receiver may have consumed messages meanwhile, which frees their bytes. So what is missing counts
            // only if the mailbox is unchanged afterwards.
            let is_unchanged = unreadable_version.replace(version) == Some(version);
            if is_unchanged && !lost.is_empty() {
                self.report_or_give_up(version, state, &mem::take(&mut lost)).await?;
                continue;
            }
            let opened = match is_unchanged {
                true => self.open_one_by_one(messages).await,
                false => self.open_oldest(messages).await.map(|letters| (Vec::new(), letters)),
            };
            lost = match opened {
                Ok((lost, letters)) if lost.is_empty() => {
                    return Ok(Delivery { version, state, letters, waiting });
                }
                Ok((lost, _)) => lost,
                Err(Error::Refused(Refusal::NoBytes)) if !is_unchanged => Vec::new(),
                Err(error) => return Err(error),
            };
        }
    }

    /// Consumes those of the `lost` messages of which the caller knows, or else tells it.
    async fn report_or_give_up(&self, version: u64, state: Bytes, lost: &[Message]) -> Result<()> {
        let reported = || self.client.lost_mail.lock().expect("nothing panics with this lock");
        let known = reported().remove(&self.name).filter(|&(then, _)| then == version);
        let Some((_, known)) = known else {
            reported().insert(self.name.clone(), (version, lost.len()));
            let (mailbox, Message { sender, seq, .. }) = (self.name.clone(), lost[0].clone());
            return Err(Error::refused(LostMail::Bodies { mailbox, count: lost.len(), sender, seq }));
        };
        let consume = known.min(lost.len());
        match self.commit(Step { version, consume, state, keeps_state: true, sends: Vec::new() }).await {
            Err(error) if !matches!(error.named(), Some(MailRefusal::MailboxChanged(_))) => Err(error),
            _ => Ok(()),
        }
    }

    /// Opens all the messages. If a partition with some of the bodies is down, the oldest do not wait for that.
    async fn open_oldest(&self, mut messages: Vec<Message>) -> Result<Vec<Letter>> {
        let keeper = |message: &Message| match message.body.stored() {
            Some(&Content::Small { partition, .. }) => Some(partition),
            _ => None,
        };
        let first = messages.first().and_then(keeper);
        if let Some(other) = messages.iter().position(|it| keeper(it).is_some() && keeper(it) != first) {
            match self.client.hasty().mailbox(&self.name).open(messages.clone()).await {
                Err(error) if error.is_unavailable() => messages.truncate(other),
                letters => return letters,
            }
        }
        self.open(messages).await
    }

    /// Returns the lost messages at the start. If there are none, it opens those up to the first that cannot be read.
    async fn open_one_by_one(&self, messages: Vec<Message>) -> Result<(Vec<Message>, Vec<Letter>)> {
        let (mut lost, mut letters) = (Vec::new(), Vec::new());
        for message in messages {
            match self.open(vec![message.clone()]).await {
                Ok(_) if !lost.is_empty() => break,
                Ok(opened) => letters.extend(opened),
                Err(Error::Refused(Refusal::NoBytes)) if !letters.is_empty() => break,
                Err(Error::Refused(Refusal::NoBytes)) if self.may_be_lost(&message).await? => {
                    lost.push(message)
                }
                Err(error) => return Err(error),
            }
        }
        Ok((lost, letters))
    }

    /// Whether an unsafe recovery explains that a body is gone: of the partition that kept it, or of the mailbox's home,
    /// where a message has then come back that was consumed and freed. Either way no row refers to it any more.
    /// Any other loss stays an error, since a good disk may yet come back.
    async fn may_be_lost(&self, message: &Message) -> Result<bool> {
        let Some(&Content::Small { partition, extent }) = message.body.stored() else { return Ok(false) };
        if self.client.read(partition, IsLive { extent }).await? {
            return Ok(false);
        }
        let map = self.client.read(PartitionId::MAP, GetMap).await?;
        Ok([partition, self.home()]
            .iter()
            .any(|id| map.partitions.get(id).is_some_and(|it| it.unsafe_recoveries > 0)))
    }

    async fn open(&self, messages: Vec<Message>) -> Result<Vec<Letter>> {
        let stored = messages.iter().filter_map(|message| match message.body.stored() {
            Some(&Content::Small { partition, extent }) => Some((partition, extent)),
            _ => None,
        });
        let mut fetched = self.client.fetch_scattered(&stored.collect::<Vec<_>>()).await?.into_iter();
        let letter = |Message { sender, seq, body }| {
            let body = match body {
                Body::Inline(bytes) => Some(bytes),
                Body::Stored(stored) => match stored.content {
                    Content::Empty => Some(Bytes::new()),
                    Content::Small { .. } => fetched.next().map(|bytes| cipher::apply(stored.key, bytes)),
                    Content::Large(_) => None,
                },
            };
            Ok(Letter { sender, seq, body: body.ok_or(Refusal::NoBytes)? })
        };
        messages.into_iter().map(letter).collect()
    }
}

impl Delivery {
    /// A step that consumes all these letters, keeps the state and sends nothing.
    pub fn step(&self) -> Step {
        Step {
            version: self.version,
            consume: self.letters.len(),
            state: self.state.clone(),
            keeps_state: true,
            sends: Vec::new(),
        }
    }
}

impl Step {
    /// Consumes only the oldest `count` of the delivery's letters.
    pub fn consume(self, count: usize) -> Step {
        Step { consume: count.min(self.consume), ..self }
    }

    pub fn state(self, state: impl Into<Bytes>) -> Step {
        let state = state.into();
        Step { keeps_state: self.keeps_state && state == self.state, state, ..self }
    }

    /// Sends a message, whose sender is the mailbox that takes the step.
    pub fn send(mut self, mailbox: &str, body: impl Into<Bytes>) -> Step {
        self.sends.push((mailbox.into(), body.into()));
        self
    }
}
