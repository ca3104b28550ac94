//! Rows by number.

use crate::branch::{BRANCH_PAGES, Branch, Child};
use crate::checkpoint::{LoadError, Sink, Source};
use crate::page::Page;
use crate::persist::Persist;
use crate::pieces::load_with_format;
use crate::{Delta, DeltaWriter, Portion, Sampler, Sweep, save_value};
use serde::de::DeserializeOwned;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;
use tablestack_wire::{Format, Since};

const PAGE_ROWS: usize = 64;

/// A table whose rows have dense numbers. Every row exists, as its default, once its page is touched.
#[derive(Clone, Debug)]
pub struct Array<T> {
    /// All but the last are full.
    branches: Vec<Branch<Option<Page<T>>>>,
}

impl<T> Default for Array<T> {
    fn default() -> Self {
        Array { branches: Vec::new() }
    }
}

impl<T> Array<T> {
    pub const PAGE_ROWS: usize = PAGE_ROWS;

    #[inline]
    fn page(&self, position: usize) -> Option<&Page<T>> {
        self.branches.get(position / BRANCH_PAGES)?.get(position % BRANCH_PAGES)?.as_ref()
    }

    /// How many pages it has, with those that are absent.
    fn pages(&self) -> usize {
        self.branches.last().map_or(0, |last| (self.branches.len() - 1) * BRANCH_PAGES + last.count())
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&T> {
        self.page(number as usize / PAGE_ROWS)?.get(number as usize % PAGE_ROWS)
    }

    /// The row, unless its page is packed or evicted. It is for [warming](crate::warm).
    pub fn peek(&self, number: u32) -> Option<&T> {
        let position = number as usize / PAGE_ROWS;
        let page = self.branches.get(position / BRANCH_PAGES)?.peek().get(position % BRANCH_PAGES)?;
        page.as_ref()?.peek().get(number as usize % PAGE_ROWS)
    }

    /// Whether that row exists. This does not unpack it.
    #[inline]
    pub fn has(&self, number: u32) -> bool {
        self.page(number as usize / PAGE_ROWS).is_some()
    }

    /// A number above that of every row.
    pub fn end(&self) -> u32 {
        (self.pages() * PAGE_ROWS) as u32
    }

    /// The rows of one portion, which has whole pages.
    pub fn iter_portion(&self, portion: Portion) -> impl Iterator<Item = (u32, &T)> {
        self.rows_of(portion.of(self.pages()))
    }

    pub fn iter_from(&self, from: u32) -> impl Iterator<Item = (u32, &T)> {
        self.rows_of(from as usize / PAGE_ROWS..self.pages()).skip_while(move |&(number, _)| number < from)
    }

    fn rows_of(&self, positions: Range<usize>) -> impl Iterator<Item = (u32, &T)> {
        positions
            .filter_map(|position| Some((((position * PAGE_ROWS) as u32..), self.page(position)?)))
            .flat_map(|(numbers, rows)| numbers.zip(rows.iter()))
    }

    /// Drops the pages that begin at `end` or later. A huge table can thus be freed a little at a time.
    pub fn truncate(&mut self, end: u32) {
        let mut pages = (end as usize).div_ceil(PAGE_ROWS);
        if pages >= self.pages() {
            return;
        }
        while pages > 0 && self.page(pages - 1).is_none() {
            pages -= 1;
        }
        self.branches.truncate(pages.div_ceil(BRANCH_PAGES));
        if let Some(last) = self.branches.get_mut(pages / BRANCH_PAGES) {
            last.edit().truncate(pages % BRANCH_PAGES);
        }
    }
}

impl<T: Clone + Default> Array<T> {
    #[inline]
    pub fn edit(&mut self, number: u32) -> &mut T {
        let (position, offset) = (number as usize / PAGE_ROWS, number as usize % PAGE_ROWS);
        if !self.has(number) {
            self.make_page(position);
        }
        let page = &mut self.branches[position / BRANCH_PAGES].edit()[position % BRANCH_PAGES];
        &mut page.as_mut().expect("the page has been made").edit()[offset]
    }

    #[cold]
    fn make_page(&mut self, position: usize) {
        while self.pages() <= position {
            match self.branches.last_mut().filter(|last| last.count() < BRANCH_PAGES) {
                Some(last) => last.edit().push(None),
                None => self.branches.push(Branch::new(vec![None])),
            }
        }
        let page = Page::new(vec![T::default(); PAGE_ROWS]);
        self.branches[position / BRANCH_PAGES].edit()[position % BRANCH_PAGES] = Some(page);
    }
}

impl<T: Serialize + DeserializeOwned> Array<T> {
    /// A snapshot for one look at these rows. What it unpacks of them is freed with it.
    pub fn to_look_at(&self, rows: Range<u32>) -> Self {
        let (mut branches, branch_of) =
            (self.branches.clone(), |row: u32| row as usize / PAGE_ROWS / BRANCH_PAGES);
        let wanted = branches.iter_mut().take(branch_of(rows.end) + 1).skip(branch_of(rows.start));
        wanted.for_each(|branch| _ = branch.unshare());
        Array { branches }
    }
}

impl<T: Serialize> Serialize for Array<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut pages = serializer.serialize_seq(Some(self.pages()))?;
        for branch in &self.branches {
            branch.look().iter().try_for_each(|page| pages.serialize_element(page))?;
        }
        pages.end()
    }
}

impl<T: Serialize + DeserializeOwned> Child for Option<Page<T>> {
    type Row = T;
    /// Whether the page is present.
    type Label = bool;

    fn label(&self) -> bool {
        self.is_some()
    }

    fn labelled<E>(is_present: bool, page: impl FnOnce(usize) -> Result<Page<T>, E>) -> Result<Self, E> {
        is_present.then(|| page(PAGE_ROWS)).transpose()
    }

    fn page(&self) -> Option<&Page<T>> {
        self.as_ref()
    }

    fn replace(&mut self, page: Page<T>) {
        *self = Some(page);
    }
}

/// An array's first page in a checkpoint.
#[derive(Serialize, Deserialize)]
struct Root {
    /// Which pages are present. From format 12 on the branches' outlines say so, and this is empty.
    present: Vec<bool>,
    #[serde(with = "Since::<12>")]
    pages: usize,
}

/// What a delta says of one position.
#[derive(Serialize, Deserialize)]
enum Slot {
    Empty,
    Kept,
    New,
    /// This stands for all positions of the branch that begins here.
    BranchKept,
}

impl<T: Serialize + DeserializeOwned> Persist for Array<T> {
    fn save(&self, sink: &mut dyn Sink) {
        let listed = if Format::in_force().has::<12>() { 0 } else { self.pages() };
        let present = (0..listed).map(|position| self.page(position).is_some()).collect();
        save_value(&Root { present, pages: self.pages() }, sink);
        self.branches.iter().for_each(|branch| branch.save(sink));
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        let (Root { present, pages }, format) = load_with_format(source)?;
        let branches: Result<_, _> = if format.has::<12>() {
            let counts = (0..pages).step_by(BRANCH_PAGES).map(|start| BRANCH_PAGES.min(pages - start));
            counts.map(|count| Branch::load(source, count)).collect()
        } else {
            present.chunks(BRANCH_PAGES).map(|labels| Branch::load_pages(source, labels.into())).collect()
        };
        self.branches = branches?;
        Ok(())
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        let (mut slots, mut changed) = (Vec::new(), Vec::new());
        for (number, branch) in self.branches.iter().enumerate() {
            if earlier.branches.get(number).is_some_and(|before| branch.is(before)) {
                slots.push(Slot::BranchKept);
                continue;
            }
            for (position, page) in (number * BRANCH_PAGES..).zip(branch.iter()) {
                slots.push(match (page, earlier.page(position)) {
                    (None, _) => Slot::Empty,
                    (Some(page), Some(before)) if page.is(before) => Slot::Kept,
                    (Some(page), _) => {
                        changed.push(page);
                        Slot::New
                    }
                });
            }
        }
        delta.put_value(&slots);
        changed.into_iter().for_each(|page| delta.put_page(page));
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        let mut slots = delta.take_value::<Vec<Slot>>()?.into_iter().peekable();
        let mut branches = Vec::new();
        while slots.peek().is_some() {
            if slots.next_if(|slot| matches!(slot, Slot::BranchKept)).is_some() {
                branches.push(self.branches.get(branches.len()).ok_or(LoadError::Misfit)?.clone());
                continue;
            }
            let slots = slots.by_ref().take(BRANCH_PAGES).zip(branches.len() * BRANCH_PAGES..);
            let pages = slots.map(|(slot, position)| match slot {
                Slot::Empty => Ok(None),
                Slot::Kept => self.page(position).cloned().map(Some).ok_or(LoadError::Misfit),
                Slot::New => delta.take_page(PAGE_ROWS).map(Some),
                Slot::BranchKept => Err(LoadError::Misfit),
            });
            branches.push(Branch::new(pages.collect::<Result<_, _>>()?));
        }
        Ok(Array { branches })
    }

    fn sample(&self, sampler: &mut Sampler) {
        self.branches.iter().for_each(|branch| branch.sample(sampler));
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        self.branches.iter_mut().for_each(|branch| branch.sweep(sweep));
    }
}
