//! A branch: up to 64 neighbouring pages of a table, which are evicted as one.
//!
//! A checkpoint saves a branch as a [`Bundle`]: its pages, and an *outline* with what the table lists of each. Until the
//! branch changes, a sweep may *close* it, which leaves only the bundle's address in memory. Later checkpoints, deltas
//! and a start all pass over a closed branch without reading it. So history costs memory and time only by the branch,
//! which has thousands of rows. Whoever looks into a closed branch waits for two reads: the outline, and one page.
//!
//! A branch with a large page is saved as no bundle, so only its other pages can be evicted.

use crate::checkpoint::{Bundle, LoadError, PageId, Sink, Source};
use crate::page::{Page, weight};
use crate::pieces::{load_value, pack, save_value, unpack};
use crate::sweep::Disuse;
use crate::unpacking::note_unpacked;
use crate::{Sampler, Sweep};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Deref;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use tablestack_wire::Format;
use triomphe::Arc;

pub(crate) const BRANCH_PAGES: usize = 64;
/// A closed branch does not know how many rows it has.
const USUAL_PAGE_ROWS: usize = 64;
/// About how much memory an evicted page takes in an open branch.
const LISTED_BYTES: usize = 200;

/// A page as its table lists it.
pub(crate) trait Child: Clone {
    type Row: Serialize + DeserializeOwned;
    /// What an outline says of the page.
    type Label: Serialize + DeserializeOwned;

    fn label(&self) -> Self::Label;
    /// If the label names a page, this calls `page` with the number of its rows.
    fn labelled<E>(
        label: Self::Label,
        page: impl FnOnce(usize) -> Result<Page<Self::Row>, E>,
    ) -> Result<Self, E>;
    fn page(&self) -> Option<&Page<Self::Row>>;
    fn replace(&mut self, page: Page<Self::Row>);
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outline<Labels> {
    /// How many pages follow, if they are a bundle.
    pub bundled: Option<usize>,
    labels: Labels,
}

#[derive(Debug)]
pub(crate) struct Branch<C>(Arc<Shared<C>>);

#[derive(Debug)]
struct Shared<C> {
    /// Unset while the branch is closed.
    children: OnceLock<Vec<C>>,
    /// How many children a closed branch has.
    count: u8,
    disuse: Disuse,
    /// Snapshots share this with the live table, so saving a snapshot sets it for both.
    saved: Mutex<Option<Saved<C>>>,
}

#[derive(Debug)]
struct Saved<C> {
    bundle: Bundle,
    /// The function is kept here, so that code which reads a table needs no `Deserialize` bound on its rows.
    open: fn(&Bundle) -> Result<Vec<C>, LoadError>,
}

impl<C> Branch<C> {
    pub fn new(children: Vec<C>) -> Self {
        let (disuse, saved) = Default::default();
        Branch(Arc::new(Shared { children: children.into(), count: 0, disuse, saved }))
    }

    /// How many children it has. This does not open it.
    #[inline]
    pub fn count(&self) -> usize {
        self.0.children.get().map_or(self.0.count.into(), Vec::len)
    }

    /// Whether these are one branch, which neither table has changed since one was cloned from the other.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.id().is_some_and(|ours| other.id() == Some(ours))
    }

    pub fn id(&self) -> Option<PageId> {
        self.saved().as_ref().map(|saved| saved.bundle.id())
    }

    /// Its children, or none if it is closed.
    #[inline]
    pub fn if_open(&self) -> &[C] {
        self.0.children.get().map_or(&[], Vec::as_slice)
    }

    /// Its children if it is open. If it is closed, the disk begins to read its outline.
    #[inline]
    pub fn peek(&self) -> &[C] {
        if self.0.children.get().is_none() {
            self.bundle().inspect(|bundle| bundle.fetch_ahead());
        }
        self.if_open()
    }

    fn saved(&self) -> MutexGuard<'_, Option<Saved<C>>> {
        self.0.saved.lock().unwrap_or_else(PoisonError::into_inner)
    }

    #[cold]
    fn bundle(&self) -> Option<Bundle> {
        self.saved().as_ref().map(|saved| saved.bundle.clone())
    }

    #[cold]
    fn read_children(&self) -> Vec<C> {
        let saved = self.saved().as_ref().map(|saved| (saved.bundle.clone(), saved.open));
        let (bundle, open) = saved.expect("a closed branch is saved");
        open(&bundle).expect("a replica wrote the outline, and it has had a checksum wherever it went")
    }
}

impl<C: Clone> Branch<C> {
    /// Its children. This does not count as a use, and a closed branch stays closed.
    pub fn look(&self) -> Cow<'_, [C]> {
        self.0.children.get().map_or_else(|| self.read_children().into(), Cow::from)
    }

    #[inline]
    pub fn edit(&mut self) -> &mut Vec<C> {
        if !Arc::get_mut(&mut self.0).is_some_and(|shared| matches!(shared.saved.get_mut(), Ok(None))) {
            self.make_only_copy();
        }
        self.0.disuse.end();
        let children = Arc::get_mut(&mut self.0).and_then(|shared| shared.children.get_mut());
        children.expect("it is unshared and open")
    }

    /// Parts the branch from snapshots and from its bundle, before its first change.
    #[cold]
    fn make_only_copy(&mut self) {
        *self = Branch::new(self.look().into_owned());
    }
}

impl<C: Child> Branch<C> {
    fn closed(bundle: Bundle, count: usize) -> Self {
        let saved = Mutex::new(Some(Saved { bundle, open }));
        Branch(Arc::new(Shared {
            children: OnceLock::new(),
            count: count as u8,
            disuse: Disuse::default(),
            saved,
        }))
    }

    pub fn save(&self, sink: &mut dyn Sink) {
        let has_outlines = Format::in_force().has::<12>();
        if has_outlines && self.bundle().is_some_and(|bundle| sink.keep_bundle(&bundle)) {
            return;
        }
        let children = self.look();
        let pages = || children.iter().filter_map(C::page);
        let labels = Vec::from_iter(children.iter().map(C::label));
        let outline = (has_outlines && !pages().any(Page::is_large))
            .then(|| pack(&Outline { bundled: Some(pages().count()), labels: &labels }));
        let Some(outline) = outline.flatten() else {
            if has_outlines {
                save_value(&Outline { bundled: None, labels }, sink);
            }
            return pages().for_each(|page| page.save(sink));
        };
        sink.begin_bundle(&outline);
        pages().for_each(|page| page.save(sink));
        if let Some(bundle) = sink.end_bundle() {
            *self.saved() = Some(Saved { bundle, open });
        }
    }

    /// Loads a branch of `count` children. If the source has it as a bundle, it stays closed.
    pub fn load(source: &mut dyn Source, count: usize) -> Result<Self, LoadError> {
        let branch = match source.next_bundle()? {
            Some(bundle) => Branch::closed(bundle, count),
            None => {
                let Outline { labels, .. } = load_value(source)?;
                Branch::load_pages(source, labels)?
            }
        };
        let is_sound = branch.count() == count && (1..=BRANCH_PAGES).contains(&count);
        is_sound.then_some(branch).ok_or_else(|| LoadError::Damaged("a branch has another length".into()))
    }

    pub fn load_pages(source: &mut dyn Source, labels: Vec<C::Label>) -> Result<Self, LoadError> {
        let mut load = |rows| match Page::load(source, |_| {})? {
            page if page.count() == rows && rows > 0 => Ok(page),
            _ => Err(LoadError::Damaged("a page has another length than its table says".into())),
        };
        labels
            .into_iter()
            .map(|label| C::labelled(label, &mut load))
            .collect::<Result<_, _>>()
            .map(Branch::new)
    }

    pub fn sample(&self, sampler: &mut Sampler) {
        let skipped = sampler.skip(self.count());
        if skipped < self.count() && sampler.has_room() {
            self.look()[skipped..].iter().for_each(|child| sampler.take_page(child.page()));
        }
    }

    /// Does this branch's part of a sweep's step.
    pub fn sweep(&mut self, sweep: &mut Sweep) {
        if let Some(unshared_bytes) = sweep.unshared_bytes() {
            return *unshared_bytes += self.unshare();
        }
        if !sweep.has_room() {
            return;
        }
        let (count, skipped) = (self.count(), sweep.skip(self.count()));
        if skipped == count {
            return;
        }
        let Some(children) = self.0.children.get() else { return sweep.leave(count - skipped, 0) };
        // A step that has ended inside this branch has found it unused.
        let is_unused = skipped > 0 || sweep.finds_unused(&self.0.disuse);
        // One page stands for all, since a look at each would cost a pass as many cache misses as there are pages.
        let bytes = count * children[count / 2].page().map_or(0, Page::evictable_bytes);
        match self.bundle() {
            _ if !is_unused => sweep.leave(count, bytes),
            Some(bundle) => {
                *self = Branch::closed(bundle, count);
                sweep.free(count - skipped, bytes + count * LISTED_BYTES);
            }
            None => {
                for position in skipped..count {
                    if !sweep.has_room() {
                        return;
                    }
                    if let Some(smaller) = sweep.visit(self.if_open()[position].page()) {
                        self.edit()[position].replace(smaller);
                    }
                }
            }
        }
    }

    /// Takes copies of its own of all that is not unpacked, and returns about how much memory that would take unpacked.
    pub fn unshare(&mut self) -> usize {
        if self.0.children.get().is_none()
            && let Some(bundle) = self.bundle()
        {
            let weight = weight::<C::Row>(self.count() * USUAL_PAGE_ROWS, bundle.encoded_len());
            *self = Branch::closed(bundle, self.count());
            return weight;
        }
        let mut weight = 0;
        for position in 0..self.count() {
            if let Some((own, bytes)) = self.if_open()[position].page().and_then(Page::unshared) {
                self.edit()[position].replace(own);
                weight += bytes;
            }
        }
        weight
    }
}

fn open<C: Child>(bundle: &Bundle) -> Result<Vec<C>, LoadError> {
    let (outline, places) = bundle.read();
    let Outline::<Vec<C::Label>> { labels, .. } = unpack(&outline)?;
    let mut places = places.into_iter();
    let mut page = |rows| places.next().map(|place| Page::evicted(place, rows)).ok_or(LoadError::Misfit);
    labels.into_iter().map(|label| C::labelled(label, &mut page)).collect()
}

impl<C> Deref for Branch<C> {
    type Target = [C];

    #[inline]
    fn deref(&self) -> &[C] {
        self.0.disuse.end();
        self.0.children.get_or_init(|| {
            note_unpacked(self.count() * LISTED_BYTES);
            self.read_children()
        })
    }
}

impl<C> Clone for Branch<C> {
    fn clone(&self) -> Self {
        Branch(Arc::clone(&self.0))
    }
}
