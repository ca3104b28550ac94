//! Mail. A message is with its task, in its mailbox, or in transit, and is shown by its receiver's
//! partition in each case.

use crate::scheduler::ids::Known;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::streams::RawMessage;
use tablestack_mail::{MailMessage, Mailbox};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::mail::Message;
use tablestack_protocol::{Name, PartitionId, TaskRef};
use tablestack_scheduler::TaskMail;
use tablestack_sql::view::transit::{self, Sieve};
use tablestack_sql::view::{Piece, Size, Source, Wanted, always, pieces};
use tablestack_sql::{Result, view};

view! {
    /// One row for each message that has been sent and not yet consumed, wherever it is.
    MESSAGES = "messages", scanned(plan_messages, messages, always) |row: Row| {
        /// The receiving task's job. It is null for a message to a named mailbox.
        job: Text = row.job?,
        /// The id of a task, the name of a mailbox, or whatever a program called itself.
        sender: Text = &row.message.sender,
        /// The name of a mailbox, or the id of a task, which is null until its line has been submitted.
        receiver: Text = row.receiver.as_ref()?,
        /// Rises with each message of one sender to one receiver. A mailbox numbers its messages as they arrive, so
        /// the number of one in flight may yet change.
        seq: Integer = row.message.seq,
        /// The size of its body.
        bytes: Integer = row.message.body.size(),
        /// Whether it has yet to reach its receiver's partition.
        in_flight: Boolean = row.in_flight,
        /// Its receiver's partition.
        partition_id: Integer = row.partition.0,
    }
}

view! {
    /// One row for each named mailbox. A filter on `mailbox` reads only its partition.
    MAILBOXES = "mailboxes", scanned(plan_mailboxes, mailboxes, wants_all_mailboxes) |row: (PartitionId, &Name, &Mailbox)| {
        /// Its name.
        mailbox: Text = row.1,
        /// Messages that have arrived and are not yet consumed.
        waiting: Integer = row.2.waiting(),
        /// All that have ever arrived.
        arrived: Integer = row.2.arrived,
        /// All that its steps have consumed.
        consumed: Integer = row.2.consumed,
        /// All that its steps have sent.
        sent: Integer = row.2.sent,
        /// The size of its state.
        state_bytes: Integer = row.2.state.len(),
        /// Its home.
        partition_id: Integer = row.0.0,
    }
}

struct Row<'a> {
    partition: PartitionId,
    job: Option<&'a Name>,
    receiver: Option<Name>,
    message: Message,
    in_flight: bool,
}

/// What a partition is given to show its messages.
#[derive(Serialize, Deserialize)]
struct Given {
    known: Known,
    /// What is on its way to the partition.
    inbound: Vec<InFlight>,
}

#[derive(Serialize, Deserialize)]
pub enum InFlight {
    ToTask(TaskMail),
    ToMailbox(Name, Message),
}

/// Keeps the partition messages that carry mail.
#[derive(Clone, Serialize, Deserialize)]
pub struct AllMail;

impl Sieve for AllMail {
    const NAME: &str = "AllMail";
    type Kept = InFlight;

    fn keep(&self, raw: RawMessage) -> Option<InFlight> {
        let to_mailbox = || match raw.decode()? {
            MailMessage::Deliver { mailbox, message } => Some(InFlight::ToMailbox(mailbox, message)),
            _ => None,
        };
        raw.decode().map(InFlight::ToTask).or_else(to_mailbox)
    }
}

async fn plan_messages(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let known = Known::wanted_jobs(wanted).await?;
    let mut inbound: BTreeMap<PartitionId, Vec<InFlight>> = BTreeMap::new();
    let mut ahead = BTreeMap::<Name, u64>::new();
    for (to, mut message) in transit::among(wanted, wanted.snapshot.work_partitions().await?, AllMail).await?
    {
        // A mailbox numbers what arrives. Until then, a message counts on from the last that has.
        if let InFlight::ToMailbox(mailbox, message) = &mut message {
            message.seq = *ahead.entry(mailbox.clone()).and_modify(|count| *count += 1).or_default();
        }
        inbound.entry(to).or_default().push(message);
    }
    let piece = |partition| {
        let inbound = inbound.remove(&partition).unwrap_or_default();
        pieces([partition], Given { known: known.clone(), inbound }, Size::Some)
    };
    Ok(wanted.partitions(&[PartitionKind::Work]).await?.into_iter().flat_map(piece).collect())
}

fn messages(source: &Source<Given>) -> impl Iterator<Item = Row<'_>> {
    let Source { snapshot, given: Given { known, inbound }, portion, .. } = source;
    let partition = source.here();
    let to_task = move |job, number, message, in_flight| {
        let receiver = known.id_of(source, job, TaskRef { partition, number });
        Some(Row { partition, job: Some(known.jobs.get(&job)?), receiver, message, in_flight })
    };
    let to_mailbox = move |name: &Name, message, in_flight| Row {
        partition,
        job: None,
        receiver: Some(name.clone()),
        message,
        in_flight,
    };

    let with_tasks = known.parts(snapshot, *portion).flat_map(move |(job, _, part, portion)| {
        part.messages_in(portion).filter_map(move |(number, message)| to_task(job, number, message, false))
    });
    let in_mailboxes = snapshot
        .mail()
        .messages
        .window(*portion)
        .iter()
        .map(move |((name, _), message)| to_mailbox(name, message.clone(), false));
    let in_transit = inbound[portion.of(inbound.len())].iter().filter_map(move |mail| match mail {
        InFlight::ToTask(TaskMail { job, task, message }) => to_task(*job, *task, message.clone(), true),
        InFlight::ToMailbox(mailbox, message) => {
            let arrived = snapshot.mail().mailboxes.get(mailbox).map_or(0, |row| row.arrived);
            Some(to_mailbox(mailbox, Message { seq: arrived + message.seq, ..message.clone() }, true))
        }
    });
    with_tasks.chain(in_mailboxes).chain(in_transit)
}

async fn plan_mailboxes(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(match wanted.keys.text("mailbox") {
        Some(name) => pieces([wanted.snapshot.map().await?.home_of(name)], (), Size::Few),
        None => pieces(wanted.partitions(&[PartitionKind::Work]).await?, (), Size::Some),
    })
}

fn wants_all_mailboxes(source: &Source) -> bool {
    source.keys.text("mailbox").is_none()
}

fn mailboxes(source: &Source) -> impl Iterator<Item = (PartitionId, &Name, &Mailbox)> {
    let only = source.keys.text("mailbox");
    let rows = source
        .snapshot
        .mail()
        .mailboxes
        .window(source.portion)
        .iter_from(&Name::new(only.unwrap_or_default()));
    rows.take(only.map_or(usize::MAX, |_| 1)).map(|(name, mailbox)| (source.here(), name, mailbox))
}
