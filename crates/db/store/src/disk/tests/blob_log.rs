use super::files;
use crate::disk::shared_blobs::SharedBlobs;
use crate::disk::{BlobLog, Span};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use tablestack_wire::content::{Address, Segment};

const LEN: u32 = 100_001;

fn open(folder: &std::path::Path) -> BlobLog {
    BlobLog::open(folder.into(), SharedBlobs::open(folder.join("shared")).unwrap().into(), Err).unwrap()
}

fn span(term: u32, slot: u32) -> Span {
    Span { address: Address { segment: Segment { term, number: 0 }, offset: slot * LEN }, len: LEN }
}

fn bytes(span: Span) -> Vec<u8> {
    vec![(span.address.segment.term * 16 + span.address.offset / LEN) as u8 | 1; LEN as usize]
}

fn write(blob_log: &BlobLog, spans: impl IntoIterator<Item = Span>) {
    spans.into_iter().for_each(|span| blob_log.write(span.address, &bytes(span)).unwrap());
    blob_log.sync().unwrap();
}

#[test]
fn bytes_stay_at_their_addresses_and_the_rest_is_zeros() {
    let folder = tempfile::tempdir().unwrap();
    write(&open(folder.path()), [span(1, 2), span(1, 0)]);
    let blob_log = open(folder.path());
    assert_eq!(blob_log.read(span(1, 2)).unwrap(), bytes(span(1, 2)));
    for unwritten in [span(1, 1), span(1, 3), span(2, 0)] {
        assert_eq!(blob_log.read(unwritten).unwrap(), [0; LEN as usize]);
    }
    assert_eq!(blob_log.read_cached(span(1, 3)), None);
}

#[test]
fn a_release_frees_what_is_dead_and_below_and_nothing_else() {
    let folder = tempfile::tempdir().unwrap();
    let blob_log = open(folder.path());
    write(&blob_log, (1..=4).flat_map(|term| (0..8).map(move |slot| span(term, slot))));
    let live = [span(0, 0), span(2, 1), span(2, 2), span(2, 6), span(3, 1)];
    for _again in 0..2 {
        blob_log.release(span(3, 5).address, live.into_iter()).unwrap();
    }

    let later = (5..8).map(|slot| span(3, slot)).chain((0..8).map(|slot| span(4, slot)));
    for kept in live[1..].iter().copied().chain(later) {
        assert_eq!(blob_log.read(kept).unwrap(), bytes(kept));
    }
    let segments = files(folder.path(), ".segment");
    assert_eq!(segments.len(), 3);
    let used: u64 = segments.iter().map(|path| path.metadata().unwrap().blocks() * 512).sum();
    assert!(used < 16 * u64::from(LEN), "{used} bytes hold 15 spans");
}

#[test]
fn the_bound_on_open_files_loses_no_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let blob_log = open(folder.path());
    write(&blob_log, (0..100).map(|term| span(term, 0)));
    (0..100).for_each(|term| assert_eq!(blob_log.read(span(term, 0)).unwrap(), bytes(span(term, 0))));
}

/// The reader opens the segment as often as it can, so that some deletion falls between its opening and its keeping.
#[test]
fn a_read_that_races_a_deletion_keeps_no_handle_that_would_swallow_a_later_write() {
    let folder = tempfile::tempdir().unwrap();
    let (blob_log, done) = (open(folder.path()), AtomicBool::new(false));
    let byte = Span { len: 1, ..span(1, 0) };
    let is_written = |_| {
        blob_log.close_segments();
        blob_log.clear(|| Some(())).unwrap();
        blob_log.write(byte.address, &[1]).unwrap();
        !blob_log.is_empty().unwrap()
    };
    let all_written = thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                while !done.load(Ordering::Relaxed) {
                    blob_log.read(byte).unwrap();
                }
            });
        }
        let all_written = (0..3000).all(is_written);
        done.store(true, Ordering::Relaxed);
        all_written
    });
    assert!(all_written);
}
