//! Nothing that a client sends may reach a panic, or break an invariant.
//!
//! Now and then a real request is garbled in a few ways, and each mutant is run on a copy of the database
//! that it was for. The copy is thrown away, so the run goes on as if nothing had happened.

use crate::promise::INVARIANTS;
use crate::record::{count, violate};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tablestack_engine::{Database, Header};
use tablestack_wire::codec;
use tablestack_wire::content::{Address, Extent, Segment};
use tablestack_wire::frames::{Ask, Request};
use tablestack_wire::membership::TendMap;
use tablestack_wire::procedure::{Invocation, Opened, Procedure};
use tablestack_wire::streams::{Deliver, Trim};

/// The share of requests that get mutants, and how many each.
const ONE_REQUEST_IN: u32 = 64;
const MUTANTS: usize = 6;
/// The highest numbers of 16, 32 and 64 bits, as they are encoded.
const EXTREMES: [&[u8]; 3] =
    [b"\xff\xff\x03", b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];

pub fn try_mutants(database: &Database, request: &Request, timeout_ticks: u64) {
    let random = &mut SmallRng::seed_from_u64(request.stamp.time.0 ^ request.id);
    if !random.random_ratio(1, ONE_REQUEST_IN) {
        return;
    }
    let mut copy = database.clone();
    for _ in 0..MUTANTS {
        match &request.ask {
            Ask::Call { invocation, blob, .. } => {
                let header = Header {
                    stamp: request.stamp,
                    ticks: random.random::<bool>().into(),
                    ..*database.header()
                };
                call(&mut copy, header, &garble(&invocation.0, random), blob);
            }
            Ask::Read { read, .. } => {
                let read = Invocation(garble(&read.0, random).into());
                let _ = copy.application().prepare(&read).map(|read| copy.read(&read));
            }
            Ask::Fetch { .. }
            | Ask::Status { .. }
            | Ask::Confirm { .. }
            | Ask::Put { .. }
            | Ask::Show(_)
            | Ask::Get { .. } => {}
        }
    }
    // Some harm shows only after a timeout.
    for _ in 0..if random.random_ratio(1, 8) { timeout_ticks } else { 0 } {
        copy.begin(Header { ticks: 1, ..*copy.header() });
        copy.finish();
    }
    copy.check()
        .unwrap_or_else(|what| violate(INVARIANTS, format_args!("after mutants of {request:?}: {what}")));
}

fn call(database: &mut Database, header: Header, invocation: &[u8], blob: &[u8]) {
    // A leader takes these only from other stores.
    let internal = [Deliver::SIGNATURE.id, Trim::SIGNATURE.id, TendMap::SIGNATURE.id];
    if Opened::new(invocation).is_ok_and(|call| internal.contains(&call.procedure)) {
        return;
    }
    let address = Address {
        segment: Segment { term: u32::MAX, number: database.content.blobs.len() as u32 },
        offset: 0,
    };
    let extent = Extent { address, len: blob.len() as u32, checksum: codec::checksum(blob) };
    database.begin(header);
    if database.call(invocation, (extent.len > 0).then_some(extent)).is_ok() {
        count("check: garbled calls that still succeed");
    }
    database
        .finish()
        .into_iter()
        .for_each(|(subscriber, from)| drop(database.pushes(subscriber, from, &|_| None)));
}

fn garble(bytes: &[u8], random: &mut SmallRng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..=2) {
        let at = random.random_range(0..bytes.len());
        match random.random_range(0..4) {
            0 => bytes[at] = random.random(),
            1 => bytes[at] = random.random_range(0..4),
            2 => bytes[at] = bytes[at].wrapping_add(1),
            _ => {
                drop(bytes.splice(at..=at, EXTREMES[random.random_range(0..EXTREMES.len())].iter().copied()))
            }
        }
    }
    bytes
}
