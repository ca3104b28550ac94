//! This build opens what every format from the oldest to the current has written, and does with it what the writer did.
//!
//! `formats/` has a [`Fixture`] for each version. `UPDATE_FORMAT=1` [records](record) one if the current version has
//! none. `docs/formats.md` says what to do when a test here fails.

mod fixture;
mod record;
mod script;
mod upgrades;

use fixture::{Excerpt, Fixture};
use std::path::PathBuf;
use std::{env, fs};
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_protocol::{Format, codec};
use tablestack_replica::{Entry, LogState, Mark};
use tablestack_tables::{Cell, LoadError, Portion, Rows, Sample, Scan, Table};

/// The formats that users may have, each with the checksum of its fixture.
const RELEASED: [(Format, u32); 5] = [
    (Format(11), 0x67e7_6e7e),
    (Format(12), 0x0f89_4d76),
    (Format(13), 0x570d_8c65),
    (Format(14), 0x5e02_b1ca),
    (Format(15), 0x7815_65ab),
];
const BYTES_CHANGED: &str =
    "the stored bytes have changed: raise FORMAT_VERSION, and declare what is new with `Since`";
const RUNS_DIFFERENTLY: &str = "recorded entries run differently now: see docs/formats.md";

fn path(format: Format) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("formats/{format}.bin"))
}

fn read(format: Format) -> Fixture {
    let bytes = fs::read(path(format)).unwrap_or_else(|_| {
        panic!("format {format} has no fixture: run UPDATE_FORMAT=1 cargo test --workspace --lib formats")
    });
    codec::decode(&bytes).expect("a fixture has no field that came later")
}

#[test]
fn every_format_is_opened_and_replayed() {
    for format in (Format::OLDEST.0..=Format::CURRENT.0).map(Format) {
        // The older formats come first, so no fixture is recorded from code that they show to be wrong.
        if format == Format::CURRENT && env::var_os("UPDATE_FORMAT").is_some() && !path(format).exists() {
            fs::write(path(format), codec::encode(&record::record())).unwrap();
        }
        let fixture = read(format);
        fixture.excerpts.iter().for_each(|excerpt| check_excerpt(&fixture, excerpt, format));
        for outline in &fixture.outlines {
            let decoded: (LogState, Mark) = codec::decode_versioned(outline).expect(BYTES_CHANGED);
            assert_eq!(format.during(|| codec::encode_versioned(&decoded)), outline, "{BYTES_CHANGED}");
        }
    }
    // This covers the tables that have no rows in any excerpt.
    assert_eq!(read(Format::CURRENT).columns, columns(), "{BYTES_CHANGED}");
}

#[test]
fn no_released_fixture_has_been_recorded_again() {
    for (format, checksum) in RELEASED {
        assert_eq!(
            codec::checksum(&fs::read(path(format)).unwrap()),
            checksum,
            "format {format} is released"
        );
    }
}

fn check_excerpt(fixture: &Fixture, excerpt: &Excerpt, format: Format) {
    let load = |pages| match fixture.load(pages) {
        Ok(database) => database,
        Err(error @ LoadError::Unpinned { .. }) => panic!("{error}"),
        Err(error) => panic!("format {format}: {error}; {BYTES_CHANGED}"),
    };
    let (mut replayed, mut late) = (load(&excerpt.early), load(&excerpt.late));
    let about = format!("format {format}, in the excerpt for {}", excerpt.shows);
    assert!(format.during(|| late.fingerprint()) == excerpt.fingerprint, "{about}: {BYTES_CHANGED}");

    let outputs: Vec<u32> = excerpt.entries.iter().map(|entry| run(&mut replayed, entry)).collect();
    // Frozen code makes no answers or pushes, since nobody is left to take them. The answers that it saves are rows.
    assert!(outputs == excerpt.outputs || late.awaits_upgrade(), "{about}: {RUNS_DIFFERENTLY}");
    assert!(replayed.fingerprint() == late.fingerprint(), "{about}: {RUNS_DIFFERENTLY}");
    assert_eq!(Sample::of(&replayed, 0, usize::MAX), Sample::of(&late, 0, usize::MAX), "{about}");

    if late.awaits_upgrade() {
        [&mut replayed, &mut late].into_iter().for_each(|database| upgrades::run_first_entry(database, []));
        assert!(
            replayed.fingerprint() == late.fingerprint(),
            "{about}: two replicas were upgraded differently"
        );
        assert_eq!(Sample::of(&replayed, 0, usize::MAX), Sample::of(&late, 0, usize::MAX), "{about}");
    }
    assert_eq!(late.check(), Ok(()), "{about}");
    for table in OS.catalog() {
        let all: Vec<usize> = (0..table.columns.len()).collect();
        let rows = |database| scan(database, &table, &all).collect::<Vec<Vec<Cell>>>();
        assert_eq!(rows(&replayed), rows(&late), "{about}");
    }
}

/// Runs an entry as a replica does. Returns a checksum of its answers and its pushes.
fn run(database: &mut Database, entry: &Entry) -> u32 {
    let inflated = entry.inflate().expect("entries without a body are left out");
    let body = inflated.body();
    database.begin(body.header);
    let answers = database.calls(body.calls());
    let notices = database.finish();
    body.header.format.during(|| {
        let push = |(subscriber, from)| database.pushes(subscriber, from, &|_| None);
        let pushes: Vec<_> = notices.into_iter().map(push).collect();
        codec::checksum(&codec::encode(&(answers, pushes)))
    })
}

fn scan<'a>(database: &'a Database, table: &'a Table, columns: &'a [usize]) -> Rows<'a> {
    database.scan(Scan { table, columns, equal: &[], portion: Portion::WHOLE })
}

/// The kinds of each table's columns. Names are not stored, and may change.
fn columns() -> Vec<String> {
    let kinds = |table: Table| table.columns.iter().map(|column| format!("{:?} ", column.kind)).collect();
    OS.catalog().into_iter().map(kinds).collect()
}
