//! Checkpoints in memory, for simulated disks and tests. Tables evict their pages to these as they do to a disk.

use crate::checkpoint::{Bundle, LoadError, OnDisk, PageId, Place, Sink, Source};
use crate::persist::{Persist, load_new};
use crate::pieces::encoded_len;
use bytes::Bytes;
use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Tables may be saved on several of these disks, so all draw from one sequence. Ids are only compared, so their values
/// change no run.
static NEXT_ID: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug, Default)]
pub struct MemoryPages {
    latest: Vec<Item>,
    /// All that the next checkpoint may keep.
    keepable: BTreeSet<PageId>,
    /// The bundle that is being written.
    bundling: Option<(Bytes, Vec<Place>)>,
    written: u64,
    reads: Arc<AtomicU64>,
}

#[derive(Clone, Debug)]
enum Item {
    Page(Place),
    Bundle(Bundle),
}

#[derive(Debug)]
struct Held<Contents> {
    id: PageId,
    encoded_len: usize,
    contents: Contents,
    reads: Arc<AtomicU64>,
}

impl MemoryPages {
    /// Replaces the checkpoint with one of `value`, and returns how many pages that wrote, not counting outlines.
    pub fn save(&mut self, value: &impl Persist) -> u64 {
        (self.latest, self.written) = Default::default();
        value.save(self);
        let reads = self.reads();
        self.keepable = self.latest.iter().flat_map(Item::ids).collect();
        self.reads.store(reads, Relaxed);
        self.written
    }

    /// Has the next checkpoint write every page again, as a store does when it merges its files.
    pub fn keep_nothing(&mut self) {
        self.keepable.clear();
    }

    /// How many pages and outlines have been read.
    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    pub fn load<T: Persist + Default>(&self) -> Result<T, LoadError> {
        load_new(&mut self.reader())
    }

    pub fn load_into(&self, blank: &mut impl Persist) -> Result<(), LoadError> {
        blank.load(&mut self.reader())
    }

    fn reader(&self) -> Reader {
        Reader { unread: self.latest.clone().into(), page: Bytes::new() }
    }

    fn hold<Contents>(&mut self, contents: Contents, encoded_len: usize) -> Arc<Held<Contents>> {
        let id = PageId(NEXT_ID.fetch_add(1, Relaxed));
        self.keepable.insert(id);
        Arc::new(Held { id, encoded_len, contents, reads: self.reads.clone() })
    }

    fn append(&mut self, place: Place) {
        match &mut self.bundling {
            Some((_, places)) => places.push(place),
            None => self.latest.push(Item::Page(place)),
        }
    }
}

impl Item {
    fn ids(&self) -> Vec<PageId> {
        match self {
            Item::Page(place) => vec![place.id()],
            Item::Bundle(bundle) => {
                bundle.read().1.iter().map(|page| page.id()).chain([bundle.id()]).collect()
            }
        }
    }
}

impl<Contents: Clone + Debug + Send + Sync + 'static> OnDisk<Contents> for Held<Contents> {
    fn id(&self) -> PageId {
        self.id
    }

    fn encoded_len(&self) -> usize {
        self.encoded_len
    }

    fn read(&self) -> Contents {
        self.reads.fetch_add(1, Relaxed);
        self.contents.clone()
    }
}

impl Sink for MemoryPages {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        let place: Place = self.hold(Bytes::copy_from_slice(bytes), encoded_len(bytes));
        self.written += 1;
        self.append(place.clone());
        Some(place)
    }

    fn keep(&mut self, places: &[Place]) -> bool {
        let has_all = places.iter().all(|place| self.keepable.contains(&place.id()));
        if has_all {
            places.iter().for_each(|place| self.append(place.clone()));
        }
        has_all
    }

    fn begin_bundle(&mut self, outline: &[u8]) {
        self.bundling = Some((Bytes::copy_from_slice(outline), Vec::new()));
    }

    fn end_bundle(&mut self) -> Option<Bundle> {
        let (outline, places) = self.bundling.take()?;
        let bytes = places.iter().map(|place| place.encoded_len()).sum::<usize>();
        let bundle: Bundle = self.hold((outline, places), bytes);
        self.latest.push(Item::Bundle(bundle.clone()));
        Some(bundle)
    }

    fn keep_bundle(&mut self, bundle: &Bundle) -> bool {
        let has_it = self.keepable.contains(&bundle.id());
        self.latest.extend(has_it.then(|| Item::Bundle(bundle.clone())));
        has_it
    }
}

struct Reader {
    unread: VecDeque<Item>,
    page: Bytes,
}

impl Source for Reader {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let Some(Item::Page(place)) = self.unread.pop_front() else {
            return Err(LoadError::Damaged("it lacks a page".into()));
        };
        self.page = place.read();
        Ok((Some(place), &self.page))
    }

    fn next_bundle(&mut self) -> Result<Option<Bundle>, LoadError> {
        let Some(Item::Bundle(bundle)) = self.unread.front().cloned() else { return Ok(None) };
        self.unread.pop_front();
        Ok(Some(bundle))
    }
}
