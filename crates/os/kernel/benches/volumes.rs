//! What one owner of volumes costs, on one replica, with the 2,000 holders of the real night.
//!
//!     cargo bench -p tablestack-kernel --bench volumes -- [FILES]
//!
//! Files of one block are written and deleted, once in a blob and once in volumes, so the difference is the owner's work.
//! Only the time inside the partition counts.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::{Duration, Instant};
use tablestack_engine::{Database, Header};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, Extent, NewContent, Segment};
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::holders::{Heartbeat, Identity, Review, Reviewed};
use tablestack_protocol::procedure::{Call, CallId, Invocation};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::volumes::{OpenVolume, OpenedVolume, Place, Placed, Secret, Span, TouchVolumes};
use tablestack_protocol::{NodeId, PartitionId, Time, codec};
use tablestack_tables::{DeltaWriter, Persist};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNER: PartitionId = PartitionId(1);
const HOLDERS: u128 = 2000;
/// The night's mean block, and how many of those fill a volume.
const LEN: u32 = 92 << 12;
const FILES_A_VOLUME: u32 = 178;
/// So many volumes are filled side by side, as by the workers of one partition.
const OPEN: u32 = 64;
const SECRET: Secret = Secret(1);

struct Timed {
    database: Database,
    calls: u32,
    inside: Duration,
}

impl Timed {
    fn call<C: Call>(&mut self, call: C) -> C::Output {
        self.calls += 1;
        let id = (!C::IDEMPOTENT).then_some(CallId { at: Time(0), nonce: self.calls.into() });
        let address = Address { segment: Segment { term: 1, number: self.calls }, offset: 0 };
        let (invocation, started) = (Invocation::new(id, &call), Instant::now());
        self.database.begin(Header { term: 1, ..Header::default() });
        let answer = self.database.call(&invocation.0, Some(Extent { address, len: OPEN, checksum: 0 }));
        self.database.finish();
        self.inside += started.elapsed();
        codec::decode(&answer.expect("no call is refused")).expect("the kernel encoded it")
    }

    /// The microseconds since the last lap, for each of `count` things.
    fn lap(&mut self, count: u32) -> f64 {
        std::mem::take(&mut self.inside).as_secs_f64() * 1e6 / f64::from(count)
    }
}

fn owner() -> Timed {
    let stores = (1..=3).map(|node| Store::new(NodeId(node), "nowhere", "")).collect();
    let map = ClusterMap::bootstrap(stores, 3, 1, 0);
    let timed =
        |id| Timed { database: Database::new(&OS, id, map.clone()), calls: 0, inside: Duration::ZERO };
    let (mut first, mut owner) = (timed(PartitionId::MAP), timed(OWNER));
    for number in 0..2 * HOLDERS {
        if number == HOLDERS {
            first.lap(1);
        }
        let number = number % HOLDERS;
        first.call(Heartbeat {
            identity: Identity::Key(number),
            life: 0,
            seat: 0,
            name: format!("holder-{number}").into(),
            address: format!("machine-{number}:1").into(),
            zone: (number % 50).to_string().into(),
            machine: format!("machine-{number}").into(),
            disk_bytes: 1 << 40,
            room_bytes: 1 << 40,
            unchecked_bytes: 0,
            bulletin: 0,
            fetched_bytes: 0,
            host_id: 0,
            dead_after_ticks: 3000,
        });
    }
    println!("  {:.1} µs a heartbeat", first.lap(HOLDERS as u32));
    let batches = first.database.streams.outboxes[&OWNER].iter_from(0).cloned().collect();
    owner.call(Deliver { from: PartitionId::MAP, after: 0, first: 0, batches });
    owner.lap(1);
    owner
}

fn stored_bytes(database: &Database, earlier: &Database) -> usize {
    let mut no_parts = drop;
    let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut no_parts);
    database.diff(earlier, &mut writer);
    writer.finish().map_or(0, |delta| delta.bytes())
}

fn main() {
    let files = std::env::args().skip(1).find_map(|argument| argument.parse().ok()).unwrap_or(1_250_000u32);
    let rounds = files / (OPEN * FILES_A_VOLUME);
    let files = rounds * OPEN * FILES_A_VOLUME;
    let path = |number: u32| format!("/{number:09}").parse().expect("a valid path");
    for in_volumes in [false, true] {
        println!("{files} files {}:", if in_volumes { "in volumes" } else { "in blobs" });
        let mut owner = owner();
        let empty = owner.database.clone();
        let mut opening = Duration::ZERO;
        for round in 0..rounds {
            let before = owner.inside;
            let mut open = |writer| {
                let machine = format!("machine-{}", (round * OPEN + writer) % HOLDERS as u32).into();
                owner.call(OpenVolume { lock: SECRET.lock(), machine, ..OpenVolume::default() })
            };
            let volumes: Vec<OpenedVolume> = (0..OPEN).filter(|_| in_volumes).map(&mut open).collect();
            opening += owner.inside - before;
            for position in 0..FILES_A_VOLUME {
                let write = |writer: u32| {
                    let span = Span { offset: position * LEN, len: LEN, checksum: u32::MAX };
                    let content = match volumes.get(writer as usize) {
                        Some(&OpenedVolume { volume, .. }) => NewContent::Placed(
                            [Placed { place: Place { volume, span }, secret: SECRET }].into(),
                        ),
                        None => NewContent::InBlob { offset: writer, len: 1, checksum: u32::MAX },
                    };
                    let number = (round * FILES_A_VOLUME + position) * OPEN + writer;
                    FileOp::Write { path: path(number), content, replace: false }
                };
                owner.call(Transact { ops: (0..OPEN).map(write).collect() });
            }
            let close = volumes.iter().map(|opened| (opened.volume, SECRET)).collect();
            owner.call(TouchVolumes { touch: Vec::new(), close });
        }
        let bytes = stored_bytes(&owner.database, &empty) / files as usize;
        println!("  {:.2} µs to write a file, and {bytes} bytes of packed rows", owner.lap(files));
        if in_volumes {
            println!(
                "  {:.0} µs of that to open each volume",
                opening.as_secs_f64() * 1e6 / f64::from(rounds * OPEN)
            );
            review(&owner.database);
        }
        for first in (0..files).step_by(OPEN as usize) {
            let delete = |number| FileOp::Delete { path: path(number), recursive: false };
            owner.call(Transact { ops: (first..first + OPEN).map(delete).collect() });
        }
        println!("  {:.2} µs to delete it", owner.lap(files));
        assert!(owner.database.volumes.volumes.is_empty());
    }
}

/// Each holder learns of all its volumes, and then asks again with nothing to learn.
fn review(database: &Database) {
    let (mut first, mut at_rest) = (Duration::ZERO, Duration::ZERO);
    let ask = |review: &Review, spent: &mut Duration| {
        let (read, started) = (Invocation::new(None, review), Instant::now());
        let answer = database.read(&OS.prepare(&read).expect("a valid read"));
        *spent += started.elapsed();
        codec::decode::<Reviewed>(&answer.expect("no read is refused")).expect("the kernel encoded it")
    };
    for holder in (0..HOLDERS).map(|number| Identity::Key(number).holder()) {
        let review =
            Review { holder, life: 0, changed_after: u64::MAX, serials: 0..u64::MAX, files: Vec::new() };
        let Reviewed { verdicts, revision, .. } = ask(&review, &mut first);
        let seen = |(volume, _)| (volume, database.volume(volume).map_or(0, |row| row.revision));
        ask(
            &Review { changed_after: revision, files: verdicts.into_iter().map(seen).collect(), ..review },
            &mut at_rest,
        );
    }
    let [first, at_rest] = [first, at_rest].map(|time| time.as_secs_f64() * 1e6 / HOLDERS as f64);
    println!("  {first:.0} µs for a holder's first review, and {at_rest:.1} µs for one at rest");
}
