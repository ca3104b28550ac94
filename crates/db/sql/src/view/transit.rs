//! The partition messages that are in transit in a global snapshot: the state of its channels.
//!
//! A batch stays in its outbox for a while after it has been delivered. So it is in transit only if its
//! number is one that the receiver's snapshot has not yet taken. A long message is in transit until its last fragment
//! has been delivered.

use super::wanted::Wanted;
use crate::error::Result;
use crate::snapshot::Question;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::mem::take;
use tablestack_engine::Database;
use tablestack_engine::streams::{Fragment, Messages, RawMessage};
use tablestack_wire::{Format, PartitionId};

/// Says which partition messages are of interest. The catalog must list [`Sent`] of it as a question.
pub trait Sieve: Clone + Serialize + DeserializeOwned + Send + Sync {
    /// Tells it from the catalog's other questions.
    const NAME: &'static str;
    /// Whether what it keeps can be so long that it travels in fragments.
    const KEEPS_LONG: bool = false;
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
    sent: Vec<(PartitionId, u64, Item<K>)>,
    /// From each sender, the fragments that have arrived of a message that is not yet whole.
    begun: BTreeMap<PartitionId, Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
enum Item<K> {
    Kept(K),
    Fragment(Format, Fragment),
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
    let received: BTreeMap<_, _> =
        answers.iter_mut().map(|(&partition, streams)| (partition, take(&mut streams.received))).collect();
    let mut begun: BTreeMap<_, _> =
        answers.iter_mut().map(|(&partition, streams)| (partition, take(&mut streams.begun))).collect();
    let mut in_transit = Vec::new();
    for (from, streams) in answers {
        let is_undelivered = |to, number| {
            received.get(&to).is_some_and(|next| number >= next.get(&from).copied().unwrap_or(0))
        };
        for (to, _, item) in streams.sent.into_iter().filter(|&(to, number, _)| is_undelivered(to, number)) {
            let kept = match item {
                Item::Kept(kept) => Some(kept),
                Item::Fragment(format, Fragment { of, last, bytes, .. }) => {
                    wanted.charge(0, bytes.len())?;
                    let whole = begun.entry(to).or_default().entry(from).or_default();
                    whole.extend_from_slice(&bytes);
                    last.then(|| sieve.keep(RawMessage { id: of, format, bytes: &take(whole) })).flatten()
                }
            };
            in_transit.extend(kept.map(|kept| (to, kept)));
        }
    }
    wanted.charge(2 * in_transit.len(), 0)?;
    Ok(in_transit)
}

impl<S: Sieve> Question for Sent<S> {
    const NAME: &'static str = S::NAME;
    type Answer = Streams<S::Kept>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let sift = |message: RawMessage| match S::KEEPS_LONG.then(|| message.decode()).flatten() {
            Some(fragment) => Some(Item::Fragment(message.format, fragment)),
            None => self.0.keep(message).map(Item::Kept),
        };
        let mut sent = Vec::new();
        for (&to, outbox) in &snapshot.streams.outboxes {
            for (number, batch) in outbox.numbered() {
                sent.extend(Messages::of(batch).filter_map(sift).map(|item| (to, *number, item)));
            }
        }
        let mut begun = BTreeMap::<_, Vec<u8>>::new();
        for ((from, _), bytes) in snapshot.streams.fragments.iter().take_while(|_| S::KEEPS_LONG) {
            begun.entry(*from).or_default().extend_from_slice(bytes);
        }
        Streams { received: snapshot.streams.received.iter().copied().collect(), sent, begun }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::LazyLock;
    use tablestack_engine::{Application, Header};
    use tablestack_tables::Tables;
    use tablestack_wire::NodeId;
    use tablestack_wire::cluster::{ClusterMap, Store};

    #[derive(Clone, Default, Tables)]
    struct Nothing {}

    static BARE: LazyLock<Application> = LazyLock::new(|| Application::of::<Nothing>("bare").build());

    #[derive(Clone, Serialize, Deserialize)]
    struct All;

    impl Sieve for All {
        const NAME: &str = "All";
        type Kept = ();

        fn keep(&self, _: RawMessage) -> Option<()> {
            Some(())
        }
    }

    #[test]
    fn batches_keep_their_numbers_across_an_unsafe_recovery() {
        let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, 0, 1);
        let mut database = Database::new(&BARE, PartitionId(1), map);
        for (term, unsafe_recoveries) in [(1, 0), (2, 0), (2, 1)] {
            database.begin(Header { term, unsafe_recoveries, ..Header::default() });
            database.finish();
        }
        let numbers =
            Vec::from_iter(Sent(All).answer(&database).sent.into_iter().map(|(_, number, _)| number));
        assert_eq!(numbers, [0, database.streams.outboxes[&PartitionId::MAP].end() - 1]);
    }
}
