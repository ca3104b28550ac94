//! The oldest format's partitions are upgraded at any point of their histories.

use super::fixture::Fixture;
use super::{read, run};
use tablestack_engine::{Database, Header};
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::procedure::{Invocation, Opened, Procedure};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{Format, codec};
use tablestack_replica::Entry;
use tablestack_tables::Sample;

/// Runs a partition's first entry in the current format.
pub fn run_first_entry(database: &mut Database, deliveries: impl IntoIterator<Item = Deliver>) {
    database.begin(Header { ticks: 0, format: Format::CURRENT, ..*database.header() });
    for delivery in deliveries {
        database.call(&Invocation::new(None, &delivery).0, None).unwrap();
    }
    database.finish();
    assert!(!database.awaits_upgrade());
}

fn deliveries(entry: &Entry) -> Vec<Deliver> {
    let inflated = entry.inflate().expect("it has a body");
    let body = inflated.body();
    let calls = body.calls().filter_map(|(invocation, _)| Opened::new(invocation).ok());
    let decode = |call: Opened| Format::OLDEST.during(|| codec::decode(call.arguments)).unwrap();
    calls.filter(|call| call.procedure == Deliver::SIGNATURE.id).map(decode).collect()
}

fn assert_survives_a_checkpoint(database: &Database) {
    let mut disk = Fixture::default();
    let checkpoint = disk.save(database);
    let loaded = disk.load(&checkpoint).unwrap();
    assert_eq!(loaded.awaits_upgrade(), database.awaits_upgrade());
    assert!(loaded.fingerprint() == database.fingerprint());
    assert_eq!(Sample::of(&loaded, 0, usize::MAX), Sample::of(database, 0, usize::MAX));
    assert!(loaded.content.extents().eq(database.content.extents()));
}

/// Live services panic in a test if they cannot decode a message.
#[test]
fn old_partition_messages_are_handled_after_the_upgrade() {
    let fixture = read(Format::OLDEST);
    for excerpt in &fixture.excerpts {
        let mut old = fixture.load(&excerpt.early).unwrap();
        for entry in &excerpt.entries {
            let mut upgraded = old.clone();
            run_first_entry(&mut upgraded, deliveries(entry));
            assert_eq!(upgraded.check(), Ok(()), "in the excerpt for {}", excerpt.shows);
            run(&mut old, entry);
        }
    }
}

#[test]
fn checkpoints_on_both_sides_of_the_upgrade_keep_every_row_and_blob() {
    let (fixture, mut blobs, mut blocks) = (read(Format::OLDEST), 0, 0);
    for excerpt in &fixture.excerpts {
        let mut old = fixture.load(&excerpt.early).unwrap();
        excerpt.entries.iter().for_each(|entry| _ = run(&mut old, entry));
        let mut upgraded = old.clone();
        upgraded.upgrade();
        blobs += old.content.blobs.len();
        assert_survives_a_checkpoint(&old);
        let is_bulk = old.is_kind(old.here(), PartitionKind::Bulk);
        let extents = Vec::from_iter(upgraded.content.extents());
        assert!(is_bulk || old.content.extents().eq(extents.clone()));
        run_first_entry(&mut upgraded, []);
        // A bulk partition's blobs become the blocks of volumes.
        if is_bulk {
            let volumes = &upgraded.volumes;
            let rows = volumes.volumes.iter().flat_map(|&(serial, _)| volumes.blocks_of(serial));
            assert_eq!(Vec::from_iter(rows.map(|(extent, _)| extent)), extents);
            blocks += extents.len();
        }
        assert_survives_a_checkpoint(&upgraded);
    }
    assert!(blobs > 0 && blocks > 0);
}
