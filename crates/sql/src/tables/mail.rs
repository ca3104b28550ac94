//! Mail. A message is with its task, in its mailbox, or in transit, and is shown by its receiver's
//! partition in each case.

use super::transit::{self, Posted};
use super::{Given, Piece, Size, Source, Wanted, jobs, pieces};
use crate::error::Result;
use std::collections::BTreeMap;
use tablestack_kernel::mail::Mailbox;
use tablestack_kernel::record::Record;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::mail::Message;
use tablestack_protocol::{Name, PartitionId, TaskRef};

table! {
    /// One row for each message that has been sent and not yet consumed, wherever it is.
    MESSAGES = "messages", scanned(plan_messages, messages) |row: Row| {
        /// The receiving task's job. It is null for a message to a named mailbox.
        job: Text = row.job?,
        /// The id of a task, the name of a mailbox, or whatever a program called itself.
        sender: Text = &row.message.sender,
        /// The name of a mailbox, or the id of a task, which is null until its line has been submitted.
        receiver: Text = row.receiver?,
        /// Rises with each message of one sender to one receiver.
        seq: Integer = row.message.seq,
        /// The size of its body.
        bytes: Integer = row.message.body.size(),
        /// Whether it has yet to reach its receiver's partition.
        in_flight: Boolean = row.in_flight,
        /// Its receiver's partition.
        partition_id: Integer = row.partition.0,
    }
}

table! {
    /// One row for each named mailbox. A filter on `mailbox` reads only its partition.
    MAILBOXES = "mailboxes", scanned(plan_mailboxes, mailboxes) |row: (PartitionId, &Name, &Mailbox)| {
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
    receiver: Option<&'a Name>,
    message: Message,
    in_flight: bool,
}

async fn plan_messages(wanted: &Wanted) -> Result<Vec<Piece>> {
    let given = jobs::given(wanted).await?;
    let mut inbound: BTreeMap<PartitionId, Vec<Record>> = BTreeMap::new();
    for (to, record) in transit::among(wanted, wanted.snapshot.work_partitions().await?, Posted::Mail).await?
    {
        inbound.entry(to).or_default().push(record);
    }
    let piece = |partition| {
        let inbound = inbound.remove(&partition).unwrap_or_default();
        pieces([partition], Given { inbound, ..given.clone() }, Size::Some)
    };
    Ok(wanted.partitions(&[PartitionKind::Work]).await?.into_iter().flat_map(piece).collect())
}

fn messages(source: &Source) -> impl Iterator<Item = Row<'_>> {
    let (partition, Source { image, given }) = (source.here(), source);
    let to_task = move |job, number, message, in_flight| {
        let receiver = source.id_of(job, TaskRef { partition, number });
        Some(Row { partition, job: Some(given.jobs.get(&job)?), receiver, message, in_flight })
    };
    let to_mailbox = move |name, message, in_flight| Row {
        partition,
        job: None,
        receiver: Some(name),
        message,
        in_flight,
    };

    let with_tasks = given.parts(image).flat_map(move |(job, _, part)| {
        part.messages().filter_map(move |(number, message)| to_task(job, number, message, false))
    });
    let in_mailboxes =
        image.mail.messages.iter().map(move |((name, _), message)| to_mailbox(name, message.clone(), false));
    let in_transit = given.inbound.iter().filter_map(move |record| match record {
        Record::TaskMail { job, task, message } => to_task(*job, *task, message.clone(), true),
        Record::MailboxMail { mailbox, message } => Some(to_mailbox(mailbox, message.clone(), true)),
        _ => None,
    });
    with_tasks.chain(in_mailboxes).chain(in_transit)
}

async fn plan_mailboxes(wanted: &Wanted) -> Result<Vec<Piece>> {
    Ok(match wanted.keys.text("mailbox") {
        Some(name) => pieces([wanted.snapshot.map().await?.mailbox_home(name)], wanted.given(), Size::Few),
        None => pieces(wanted.partitions(&[PartitionKind::Work]).await?, wanted.given(), Size::Some),
    })
}

fn mailboxes(source: &Source) -> impl Iterator<Item = (PartitionId, &Name, &Mailbox)> {
    let only = source.given.keys.text("mailbox");
    let rows = source.image.mail.mailboxes.iter_from(&Name::new(only.unwrap_or_default()));
    rows.take(only.map_or(usize::MAX, |_| 1)).map(|(name, mailbox)| (source.here(), name, mailbox))
}
