//! What was between two partitions at the instant of the snapshot.
//!
//! A parcel stays in its outbox for a while after it has been delivered. So it is in transit only if its
//! number is one that the receiver's image has not yet taken.

use super::Wanted;
use crate::error::Result;
use crate::snapshot::Question;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_kernel::files::Key;
use tablestack_kernel::record::Record;
use tablestack_kernel::{Kernel, streams};
use tablestack_protocol::PartitionId;

/// Which records are of interest. As a question, it asks for those in a partition's outboxes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Posted {
    Mail,
    /// Those that carry the only copy of this name's node, or of any name's.
    Nodes(Option<Key>),
}

#[derive(Serialize, Deserialize)]
pub struct Streams {
    received: BTreeMap<PartitionId, u64>,
    /// Each with its receiver and its parcel's number.
    posted: Vec<(PartitionId, u64, Record)>,
}

/// The records in transit among these partitions, each with its receiver.
pub async fn among(
    wanted: &Wanted,
    partitions: Vec<PartitionId>,
    posted: Posted,
) -> Result<Vec<(PartitionId, Record)>> {
    let questions: Vec<_> = partitions.into_iter().map(|partition| (partition, posted.clone())).collect();
    let mut answers: BTreeMap<_, _> = wanted.snapshot.ask_each(questions).await?.into_iter().collect();
    let received: BTreeMap<_, _> = answers
        .iter_mut()
        .map(|(&partition, streams)| (partition, std::mem::take(&mut streams.received)))
        .collect();
    let mut in_transit = Vec::new();
    for (from, streams) in answers {
        let is_undelivered = |to, number| {
            received.get(&to).is_some_and(|next| number >= next.get(&from).copied().unwrap_or(0))
        };
        let undelivered = streams.posted.into_iter().filter(|&(to, number, _)| is_undelivered(to, number));
        in_transit.extend(undelivered.map(|(to, _, record)| (to, record)));
    }
    wanted.charge(2 * in_transit.len(), 0)?;
    Ok(in_transit)
}

impl Posted {
    fn includes(&self, record: &Record) -> bool {
        match (self, record) {
            (Posted::Mail, Record::TaskMail { .. } | Record::MailboxMail { .. }) => true,
            (
                Posted::Nodes(only),
                Record::Lend { key, exclusive: true, node: Some(_) } | Record::Return(key, Some(_)),
            ) => only.as_ref().is_none_or(|only| only == key),
            _ => false,
        }
    }
}

impl Question for Posted {
    type Answer = Streams;

    fn answer(self, image: &Kernel) -> Streams {
        let mut posted = Vec::new();
        for (&to, outbox) in &image.streams.outboxes {
            for (number, parcel) in (outbox.first()..).zip(outbox.iter_from(0)) {
                let records = streams::records(parcel).filter(|record| self.includes(record));
                posted.extend(records.map(|record| (to, number, record)));
            }
        }
        Streams { received: image.streams.received.clone(), posted }
    }
}
