//! The partition messages that are in transit in a global snapshot: the state of its channels.
//!
//! A batch stays in its outbox for a while after it has been delivered. So it is in transit only if its
//! number is one that the receiver's snapshot has not yet taken.

use super::wanted::Wanted;
use crate::error::Result;
use crate::snapshot::Question;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_engine::streams::{Messages, RawMessage};
use tablestack_wire::PartitionId;

/// Says which partition messages are of interest. The catalog must list [`Sent`] of it as a question.
pub trait Sieve: Clone + Serialize + DeserializeOwned + Send + Sync {
    /// Tells it from the catalog's other questions.
    const NAME: &'static str;
    type Kept: Serialize + DeserializeOwned + Send;

    fn keep(&self, message: RawMessage) -> Option<Self::Kept>;
}

/// Asks what a sieve keeps of the messages in a partition's outboxes.
#[derive(Serialize, Deserialize)]
pub struct Sent<S>(S);

#[derive(Serialize, Deserialize)]
pub struct Streams<K> {
    received: BTreeMap<PartitionId, u64>,
    /// Each with its receiver and its batch's number.
    sent: Vec<(PartitionId, u64, K)>,
}

/// What a sieve keeps of the messages in transit among these partitions, each with its receiver.
pub async fn among<S: Sieve>(
    wanted: &Wanted,
    partitions: Vec<PartitionId>,
    sieve: S,
) -> Result<Vec<(PartitionId, S::Kept)>> {
    let questions: Vec<_> =
        partitions.into_iter().map(|partition| (partition, Sent(sieve.clone()))).collect();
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
        let undelivered = streams.sent.into_iter().filter(|&(to, number, _)| is_undelivered(to, number));
        in_transit.extend(undelivered.map(|(to, _, message)| (to, message)));
    }
    wanted.charge(2 * in_transit.len(), 0)?;
    Ok(in_transit)
}

impl<S: Sieve> Question for Sent<S> {
    const NAME: &'static str = S::NAME;
    type Answer = Streams<S::Kept>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let mut sent = Vec::new();
        for (&to, outbox) in &snapshot.streams.outboxes {
            for (number, batch) in (outbox.first()..).zip(outbox.iter_from(0)) {
                let kept = Messages::of(batch).filter_map(|message| self.0.keep(message));
                sent.extend(kept.map(|kept| (to, number, kept)));
            }
        }
        Streams { received: snapshot.streams.received.iter().copied().collect(), sent }
    }
}
