//! Nothing that a client sends may reach a panic, or break the kernel's invariants.
//!
//! Now and then a real request is garbled in a few ways, and each mutant is run on a copy of the kernel
//! that it was for. The copy is thrown away, so the run goes on as if nothing had happened.

use crate::Promise;
use crate::record::{count, violate};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tablestack_kernel::Header;
use tablestack_protocol::codec;
use tablestack_protocol::content::{Address, Extent, Segment};
use tablestack_protocol::limits::LEASE_TICKS;
use tablestack_protocol::procedures::{Call, Invocation};
use tablestack_protocol::wire::{Ask, Request};
use tablestack_replica::Kernel;

/// The share of requests that get mutants, and how many each.
const ONE_REQUEST_IN: u32 = 64;
const MUTANTS: usize = 6;
/// The highest numbers of 16, 32 and 64 bits, as they are encoded.
const EXTREMES: [&[u8]; 3] =
    [b"\xff\xff\x03", b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];

pub fn try_mutants(kernel: &Kernel, request: &Request) {
    let random = &mut SmallRng::seed_from_u64(request.stamp.time.0 ^ request.id);
    if !random.random_ratio(1, ONE_REQUEST_IN) {
        return;
    }
    let mut copy = kernel.clone();
    for _ in 0..MUTANTS {
        match &request.ask {
            Ask::Call { invocation, attachment, .. } => {
                let header =
                    Header { stamp: request.stamp, ticks: random.random::<bool>().into(), ..kernel.header() };
                call(&mut copy, header, &garble(invocation.bytes(), random), attachment);
            }
            Ask::Read { read, .. } => {
                let _ = codec::decode(&garble(&codec::encode(read), random)).map(|read| copy.read(&read));
            }
            Ask::Fetch { .. } | Ask::Status { .. } | Ask::Impose(_) => {}
        }
    }
    // Some harm shows only when a lease ends.
    for _ in 0..if random.random_ratio(1, 8) { LEASE_TICKS } else { 0 } {
        copy.begin(Header { ticks: 1, ..copy.header() });
        copy.finish();
    }
    copy.check().unwrap_or_else(|what| {
        violate(Promise::Invariants, format_args!("after mutants of {request:?}: {what}"))
    });
}

fn call(kernel: &mut Kernel, header: Header, invocation: &[u8], attachment: &[u8]) {
    // A leader takes these only from other stores.
    if let Ok(Invocation { call: Call::Deliver(_) | Call::Trim(_) | Call::TendMap(_), .. }) | Err(_) =
        codec::decode(invocation)
    {
        return;
    }
    count("check: garbled calls that still decode");
    let address = Address {
        segment: Segment { term: u32::MAX, number: kernel.content.attachments.len() as u32 },
        offset: 0,
    };
    let extent = Extent { address, len: attachment.len() as u32, checksum: codec::checksum(attachment) };
    kernel.begin(header);
    let _ = kernel.call(invocation, (extent.len > 0).then_some(extent));
    kernel.finish().into_iter().for_each(|(grant, from)| drop(kernel.orders(grant, from)));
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
