//! Writing the new pages of one checkpoint, and listing all of them.

use super::contents::{Contents, Item};
use super::files::{Pack, Packs, PageAddress, PageHash};
use super::places::{Record, StoredBundle, StoredPage};
use crate::error::{At, Result};
use bytes::Bytes;
use std::any::Any;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use tablestack_tables::{Bundle, Place, Sink, encoded_len};
use tablestack_wire::codec;

/// A pack takes no more pages once it is this large.
const PACK_BYTES: u64 = 64 << 20;
/// Pages are synced this many bytes at a time, so that a log's sync never queues behind more.
const FLUSH_BYTES: usize = 2 << 20;
/// A search in vain is slow. After so many, a checkpoint leaves the other damaged pages to the next.
pub const MOST_VAIN_SEARCHES: u64 = 8;

pub struct PackWriter {
    packs: Arc<Packs>,
    items: Vec<Item>,
    /// The outline and the pages so far of the bundle that is being written.
    bundling: Option<(Bytes, Vec<StoredPage>)>,
    /// The first takes pages and records, and the second takes the records' second copies.
    outputs: [Option<Output>; 2],
    lost_pages: u64,
    outcome: Result<()>,
}

struct Output {
    pack: Arc<Pack>,
    file: Option<File>,
}

impl PackWriter {
    pub fn new(packs: Arc<Packs>) -> PackWriter {
        let (items, bundling, outputs, lost_pages) = Default::default();
        PackWriter { packs, items, bundling, outputs, lost_pages, outcome: Ok(()) }
    }

    /// How many damaged pages it had to leave where they are, since it found no good copy.
    pub fn lost_pages(&self) -> u64 {
        self.lost_pages
    }

    /// Returns the checkpoint's pages, which are synced.
    pub fn close(self) -> Result<Contents> {
        self.outcome?;
        self.outputs.into_iter().flatten().try_for_each(Output::close)?;
        Ok(Contents { items: self.items })
    }

    fn write(&mut self, output: usize, bytes: &[u8]) -> Option<StoredPage> {
        self.outcome.as_ref().ok()?;
        let slot = &mut self.outputs[output];
        let output = slot.get_or_insert_with(|| Output { pack: self.packs.begin_pack(), file: None });
        let (pack, offset) = (output.pack.clone(), output.pack.size() as u32);
        let address = PageAddress {
            pack: pack.number,
            offset,
            hash: PageHash::of(bytes),
            encoded_len: encoded_len(bytes) as u32,
        };
        pack.tail.write().bytes.extend_from_slice(bytes);
        if pack.size() >= PACK_BYTES {
            self.outcome = slot.take()?.close();
        } else if pack.tail.read().bytes.len() >= FLUSH_BYTES {
            self.outcome = output.flush().at(&pack.path());
        }
        Some(StoredPage { pack, address })
    }

    fn append(&mut self, page: StoredPage) {
        match &mut self.bundling {
            Some((_, pages)) => pages.push(page),
            None => self.items.push(Item::Page(page)),
        }
    }

    fn own<'a>(&self, place: &'a Place) -> Option<&'a StoredPage> {
        let page: &StoredPage = (place.as_ref() as &dyn Any).downcast_ref()?;
        Arc::ptr_eq(&page.pack.packs, &self.packs).then_some(page)
    }
}

impl Output {
    /// After an error the tail stays in memory, so pages that have been evicted to it can still be read.
    fn flush(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none
                .insert(OpenOptions::new().write(true).create_new(true).mode(0o600).open(self.pack.path())?),
        };
        file.write_all(&self.pack.tail.read().bytes)?;
        file.sync_data()?;
        let mut tail = self.pack.tail.write();
        tail.offset += tail.bytes.len() as u32;
        tail.bytes.clear();
        Ok(())
    }

    fn close(mut self) -> Result<()> {
        self.flush().at(&self.pack.path())?;
        self.pack.tail.write().bytes = Vec::new();
        Ok(())
    }
}

impl Sink for PackWriter {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        let page = self.write(0, bytes)?;
        self.append(page.clone());
        Some(Arc::new(page))
    }

    fn keep(&mut self, places: &[Place]) -> bool {
        let is_keepable = |place| self.own(place).is_some_and(|page| page.pack.is_keepable_in(&self.packs));
        let has_all = places.iter().all(is_keepable);
        for place in places.iter().filter(|_| has_all) {
            self.own(place).inspect(|&page| self.append(page.clone()));
        }
        has_all
    }

    fn copy(&mut self, place: &Place) -> Option<Place> {
        let page = self.own(place)?;
        let read = if self.lost_pages < MOST_VAIN_SEARCHES { page.read_anywhere() } else { page.read_here() };
        match read {
            Ok(bytes) => self.put(&bytes),
            // Nobody needs the page yet, and a later checkpoint may find a replica that has it.
            Err(_) => {
                self.lost_pages += 1;
                self.append(page.clone());
                Some(place.clone())
            }
        }
    }

    fn begin_bundle(&mut self, outline: &[u8]) {
        self.bundling = Some((Bytes::copy_from_slice(outline), Vec::new()));
    }

    fn end_bundle(&mut self) -> Option<Bundle> {
        let (outline, pages) = self.bundling.take()?;
        let (addresses, mut record) = (Vec::from_iter(pages.iter().map(|page| page.address)), Vec::new());
        let encoded_len = addresses.iter().map(|address| address.encoded_len).sum();
        codec::encode_versioned_into(&Record { outline, pages: addresses }, &mut record);
        let mut shares: Vec<(Arc<Pack>, u32)> = Vec::new();
        for StoredPage { pack, address } in pages {
            match shares.iter_mut().find(|(other, _)| other.number == pack.number) {
                Some((_, bytes)) => *bytes += address.hash.len,
                None => shares.push((pack, address.hash.len)),
            }
        }
        let records = [self.write(0, &record)?, self.write(1, &record)?];
        let bundle = Arc::new(StoredBundle { records, shares: shares.into(), encoded_len });
        self.items.push(Item::Bundle(bundle.clone()));
        Some(bundle)
    }

    fn keep_bundle(&mut self, bundle: &Bundle) -> bool {
        let own = (bundle.clone() as Arc<dyn Any + Send + Sync>).downcast::<StoredBundle>().ok();
        let Some(bundle) = own.filter(|bundle| Arc::ptr_eq(&bundle.records[0].pack.packs, &self.packs))
        else {
            return false;
        };
        if !bundle.packs().all(|(pack, _)| pack.is_keepable_in(&self.packs)) {
            return false;
        }
        self.items.push(Item::Bundle(bundle));
        true
    }
}
