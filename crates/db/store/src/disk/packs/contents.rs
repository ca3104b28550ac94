//! All the pages of one checkpoint.

use super::files::{ByNumber, Pack, Packs, PageAddress, PageHash};
use super::places::{BundleAddress, StoredBundle, StoredPage};
use crate::error::{Result, StoreError};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;

/// It keeps the checkpoint's packs from being deleted.
#[derive(Default)]
pub struct Contents {
    pub(super) items: Vec<Item>,
}

pub(super) enum Item {
    Page(StoredPage),
    Bundle(Arc<StoredBundle>),
}

impl Item {
    pub fn pages(&self) -> Result<Vec<StoredPage>> {
        match self {
            Item::Page(page) => Ok(vec![page.clone()]),
            Item::Bundle(bundle) => Ok(bundle.open()?.1),
        }
    }
}

impl Contents {
    /// Each bundle comes with the number of `pages` that precede it.
    pub fn from_addresses(
        (pages, bundles): (Vec<PageAddress>, Vec<(usize, BundleAddress)>),
        packs: &Packs,
        found: &ByNumber,
    ) -> Result<Contents> {
        let pack = |number, least_size: u64| {
            let pack = found.get(&number).filter(|pack| pack.size() >= least_size).cloned();
            pack.ok_or_else(|| StoreError::damaged(&packs.path(number), "it is missing or cut short"))
        };
        let page = |address: PageAddress| {
            let end = u64::from(address.offset) + u64::from(address.hash.len);
            pack(address.pack, end).map(|pack| StoredPage { pack, address })
        };
        let (mut items, mut bundles) = (Vec::new(), bundles.into_iter().peekable());
        for position in 0..=pages.len() {
            while let Some((_, bundle)) = bundles.next_if(|(after, _)| *after == position) {
                let share = |(number, bytes): (u32, u32)| Ok((pack(number, bytes.into())?, bytes));
                let shares = bundle.shares.into_iter().map(share).collect::<Result<_>>()?;
                let records = [page(bundle.records[0])?, page(bundle.records[1])?];
                items.push(Item::Bundle(Arc::new(StoredBundle {
                    records,
                    shares,
                    encoded_len: bundle.encoded_len,
                })));
            }
            items.extend(pages.get(position).copied().map(page).transpose()?.map(Item::Page));
        }
        Ok(Contents { items })
    }

    pub fn addresses(&self) -> (Vec<PageAddress>, Vec<(usize, BundleAddress)>) {
        let (mut pages, mut bundles) = (Vec::new(), Vec::new());
        for item in &self.items {
            match item {
                Item::Page(page) => pages.push(page.address),
                Item::Bundle(bundle) => bundles.push((pages.len(), bundle.address())),
            }
        }
        (pages, bundles)
    }

    /// Each of its packs, oldest first, and how many bytes of that it uses.
    pub fn live_bytes(&self) -> impl Iterator<Item = (&Arc<Pack>, u64)> {
        let mut live = BTreeMap::new();
        let mut count = |(pack, bytes): (_, u32)| {
            let pack: &Arc<Pack> = pack;
            live.entry(pack.number).or_insert((pack, 0)).1 += u64::from(bytes);
        };
        for item in &self.items {
            match item {
                Item::Page(page) => count((&page.pack, page.address.hash.len)),
                Item::Bundle(bundle) => bundle.packs().for_each(&mut count),
            }
        }
        live.into_values()
    }

    pub fn bytes(&self) -> u64 {
        self.live_bytes().map(|(_, bytes)| bytes).sum()
    }

    /// The size of the pages that are in no bundle. Only those are read when the checkpoint is loaded.
    pub fn unbundled_bytes(&self) -> u64 {
        let size =
            |item: &Item| if let Item::Page(page) = item { page.address.hash.len.into() } else { 0u64 };
        self.items.iter().map(size).sum()
    }

    /// Reads every byte, and tells `on_read` of each page's size. This goes on past damage, so that each damaged pack is
    /// marked, and returns the first error.
    pub fn check(&self, mut on_read: impl FnMut(usize)) -> Result<()> {
        let mut outcome = Ok(());
        for item in &self.items {
            let records = if let Item::Bundle(bundle) = item { &bundle.records[..] } else { &[] };
            let pages = item.pages();
            for page in records.iter().chain(pages.iter().flatten()) {
                outcome = outcome.and(page.read_here().map(|bytes| on_read(bytes.len())));
            }
            outcome = outcome.and(pages.map(drop));
        }
        outcome
    }

    /// Looks for a page by what it holds, which takes a read for each bundle. Damaged pages are mostly neighbours, so the
    /// search begins at the `position` where the last one ended.
    pub fn find(&self, hash: PageHash, position: &mut usize) -> Option<Bytes> {
        let start = self.items.len().min(*position);
        (start..self.items.len()).chain(0..start).find_map(|next| {
            let mut pages = self.items[next].pages().into_iter().flatten();
            let found = pages.find_map(|page| (page.address.hash == hash).then(|| page.read_here().ok())?);
            found.inspect(|_| *position = next)
        })
    }
}
