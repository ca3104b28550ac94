//! What tables hold in place of their evicted pages.
//!
//! A bundle is stored as a *record*: a branch's outline, and the addresses of its pages. A damaged page can be fetched from
//! another replica, but a record is this replica's alone. So each record is written twice, in different packs.

use super::files::{Pack, PageAddress};
use crate::error::{Result, StoreError};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tablestack_tables::{OnDisk, PageId, Place};
use tablestack_wire::codec;

#[derive(Clone, Debug)]
pub struct StoredPage {
    pub pack: Arc<Pack>,
    pub address: PageAddress,
}

#[derive(Debug)]
pub struct StoredBundle {
    pub records: [StoredPage; 2],
    /// How many bytes of each pack its pages take.
    pub shares: Box<[(Arc<Pack>, u32)]>,
    /// The size of its pages before compression.
    pub encoded_len: u32,
}

/// A [`StoredBundle`] in a manifest.
#[derive(Serialize, Deserialize)]
pub struct BundleAddress {
    pub(super) records: [PageAddress; 2],
    pub(super) shares: Vec<(u32, u32)>,
    pub(super) encoded_len: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub outline: Bytes,
    pub pages: Vec<PageAddress>,
}

impl StoredPage {
    pub fn read_here(&self) -> Result<Bytes> {
        self.pack.read(self.address)
    }

    /// Reads the page from this disk, or else from another replica's.
    pub fn read_anywhere(&self) -> Result<Bytes> {
        let fetch = || self.pack.packs.mender.get()?.fetch(self.address.hash);
        self.read_here().or_else(|error| fetch().ok_or(error))
    }

    fn insist<T>(&self, read: impl Fn() -> Result<T>) -> T {
        let (packs, mut attempt) = (&self.pack.packs, 0);
        packs.reads.fetch_add(1, Relaxed);
        loop {
            attempt += 1;
            match (read(), packs.mender.get()) {
                (Ok(contents), _) => return contents,
                (Err(error), Some(mender)) => mender.wait_or_give_up(attempt, error),
                (Err(error), None) => panic!("{error}"),
            }
        }
    }
}

impl StoredBundle {
    /// Its outline and its pages.
    pub fn open(&self) -> Result<(Bytes, Vec<StoredPage>)> {
        let [first, second] = &self.records;
        let record = first.read_here().or_else(|_| second.read_here())?;
        let page = |address: PageAddress| {
            let (pack, _) = self.shares.iter().find(|(pack, _)| pack.number == address.pack)?;
            Some(StoredPage { pack: pack.clone(), address })
        };
        let opened = codec::decode_versioned(&record).ok().and_then(|Record { outline, pages }| {
            Some((outline, pages.into_iter().map(page).collect::<Option<_>>()?))
        });
        opened.ok_or_else(|| StoreError::damaged(&first.pack.path(), "it does not fit the manifest"))
    }

    /// Each pack that it needs, with the bytes that it takes there.
    pub fn packs(&self) -> impl Iterator<Item = (&Arc<Pack>, u32)> {
        let records = self.records.iter().map(|record| (&record.pack, record.address.hash.len));
        records.chain(self.shares.iter().map(|(pack, bytes)| (pack, *bytes)))
    }

    pub fn address(&self) -> BundleAddress {
        let shares = self.shares.iter().map(|(pack, bytes)| (pack.number, *bytes)).collect();
        BundleAddress {
            records: self.records.each_ref().map(|record| record.address),
            shares,
            encoded_len: self.encoded_len,
        }
    }
}

impl OnDisk<Bytes> for StoredPage {
    fn id(&self) -> PageId {
        self.address.id()
    }

    fn encoded_len(&self) -> usize {
        self.address.encoded_len as usize
    }

    fn read(&self) -> Bytes {
        self.insist(|| self.read_anywhere())
    }

    fn fetch_ahead(&self) {
        self.pack.fetch_ahead(self.address);
    }
}

impl OnDisk<(Bytes, Vec<Place>)> for StoredBundle {
    fn id(&self) -> PageId {
        self.records[0].id()
    }

    fn encoded_len(&self) -> usize {
        self.encoded_len as usize
    }

    fn read(&self) -> (Bytes, Vec<Place>) {
        let (outline, pages) = self.records[0].insist(|| self.open());
        (outline, pages.into_iter().map(|page| Arc::new(page) as Place).collect())
    }

    fn fetch_ahead(&self) {
        self.records[0].fetch_ahead();
    }
}
