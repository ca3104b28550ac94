//! No frame that a client can send reaches a panic, or breaks a kernel's invariants.
//!
//! The simulator garbles real calls. This invents them, and sends them the whole way: through the
//! decoder, a leader's queues and the log. `PROPTEST_CASES` makes it run for longer.

use proptest::prelude::*;
use proptest::sample::select;
use serde::de::DeserializeOwned;
use std::time::Duration;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::exchange::Claim;
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::wire::{Ask, Request};
use tablestack_protocol::{NodeId, PartitionId, limits};
use tablestack_replica::{Config, ConnectionId, Effect, Shard, Start};

const STORE: NodeId = NodeId(1);
/// Lengths with their texts, and the highest numbers of 16, 32 and 64 bits.
const WORDS: [&[u8]; 8] = [
    b"\x01a",
    b"\x01/",
    b"\x02/a",
    b"\x02/b",
    b"\x04/a/b",
    b"\xff\xff\x03",
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
];

/// Bytes that are likely to decode as something: mostly small numbers, which are also tags and lengths.
fn babble() -> impl Strategy<Value = Vec<u8>> {
    let word = prop_oneof![
        12 => (0..2u8).prop_map(|number| vec![number]),
        3 => (0..6u8).prop_map(|number| vec![number]),
        3 => select(&WORDS[..]).prop_map(<[u8]>::to_vec),
        1 => any::<u8>().prop_map(|number| vec![number]),
    ];
    prop::collection::vec(word, 60).prop_map(|words| words.concat())
}

/// The first value with this tag that can be read from anywhere in the bytes.
fn find<T: DeserializeOwned>(tag: u8, bytes: &[u8]) -> Option<T> {
    (0..bytes.len()).find_map(|start| codec::decode(&[&[tag], &bytes[start..]].concat()).ok())
}

/// A cluster of one store, whose disk takes no time.
struct Lone {
    shard: Shard,
    now: Duration,
    partitions: Vec<PartitionId>,
}

impl Lone {
    fn new() -> Lone {
        let map = ClusterMap::founding(vec![Store::new(STORE, "nowhere", "")], 1, 2, 1);
        let partitions: Vec<_> = map.partitions.keys().copied().collect();
        let mut shard = Shard::new(Config::default(), STORE, 1, map);
        partitions.iter().for_each(|&partition| shard.start(Duration::ZERO, partition, Start::Founding));
        let mut lone = Lone { shard, now: Duration::ZERO, partitions };
        lone.run(20);
        lone
    }

    fn run(&mut self, ticks: u64) {
        let mut effects = Vec::new();
        for _ in 0..ticks {
            self.now += limits::TICK;
            self.shard.poll(self.now, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Write(write) => self.shard.written(write.number),
                    Effect::Send { to: STORE, message } => self.shard.receive(self.now, message),
                    Effect::Checkpoint(it) => self.shard.checkpoint_written(it.mark.partition),
                    _ => {}
                }
            }
        }
    }

    /// A whole frame is seldom a call that gets far, so calls and reads are also given a proper frame.
    fn requests(&self, id: u64, tag: u8, bytes: &[u8]) -> Vec<Request> {
        let stamp = self.shard.stamp(self.now);
        let mut asks = Vec::new();
        for &partition in &self.partitions {
            asks.extend(find(tag, bytes).map(|read| Ask::Read { partition, read, wait_ms: tag.into() }));
            asks.extend(find(tag, bytes).map(|call: Call| Ask::Call {
                partition,
                class: call.class(),
                orders_for: if let Call::Exchange(exchange) = &call {
                    Some(Claim { grant: exchange.grant, key: Default::default() })
                } else {
                    None
                },
                invocation: Encoded::new(&Invocation {
                    id: Some(CallId { at: stamp.time, nonce: id.into() }),
                    call,
                }),
                attachment: bytes[..usize::from(tag) % 3].to_vec().into(),
            }));
        }
        let framed = asks.into_iter().zip(id * 100..).map(|(ask, id)| Request { id, stamp, ask });
        framed.chain(find(tag, bytes)).collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 200, ..Default::default() })]

    #[test]
    fn nothing_that_decodes_does_harm(frames in prop::collection::vec((0..28u8, babble()), 1..80)) {
        let mut lone = Lone::new();
        for (id, (tag, bytes)) in (1..).zip(&frames) {
            for request in lone.requests(id, *tag, bytes) {
                lone.shard.request(lone.now, ConnectionId(id), request);
            }
            lone.run(1);
        }
        lone.run(2 * limits::LEASE_TICKS);
        for (_, kernel) in lone.partitions.iter().filter_map(|&partition| lone.shard.kernel(partition)) {
            prop_assert_eq!(kernel.check(), Ok(()));
        }
    }
}
