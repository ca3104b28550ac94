//! Rows by number.

use crate::checkpoint::{LoadError, Sink, Source};
use crate::page::Page;
use crate::persist::Persist;
use crate::{Delta, DeltaWriter, Portion, Sampler, Sweep, load_value, save_value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use std::ops::Range;

const PAGE_ROWS: usize = 64;

/// A table whose rows have dense numbers. Every row exists, as its default, once its page is touched.
#[derive(Clone, Debug)]
pub struct Array<T> {
    pages: Vec<Option<Page<T>>>,
}

impl<T> Default for Array<T> {
    fn default() -> Self {
        Array { pages: Vec::new() }
    }
}

impl<T> Array<T> {
    pub const PAGE_ROWS: usize = PAGE_ROWS;

    pub fn get(&self, number: u32) -> Option<&T> {
        let number = number as usize;
        self.pages.get(number / PAGE_ROWS)?.as_ref()?.get(number % PAGE_ROWS)
    }

    /// The row, unless its page is packed. It is for [warming](crate::warm).
    pub fn peek(&self, number: u32) -> Option<&T> {
        let number = number as usize;
        self.pages.get(number / PAGE_ROWS)?.as_ref()?.if_unpacked().get(number % PAGE_ROWS)
    }

    /// Whether that row exists. This does not unpack it.
    pub fn has(&self, number: u32) -> bool {
        self.pages.get(number as usize / PAGE_ROWS).is_some_and(Option::is_some)
    }

    /// A number above that of every row.
    pub fn end(&self) -> u32 {
        (self.pages.len() * PAGE_ROWS) as u32
    }

    /// The rows of one portion, which has whole pages.
    pub fn iter_portion(&self, portion: Portion) -> impl Iterator<Item = (u32, &T)> {
        self.rows_of(portion.of(self.pages.len()))
    }

    pub fn iter_from(&self, from: u32) -> impl Iterator<Item = (u32, &T)> {
        self.rows_of(from as usize / PAGE_ROWS..self.pages.len())
            .skip_while(move |&(number, _)| number < from)
    }

    fn rows_of(&self, positions: Range<usize>) -> impl Iterator<Item = (u32, &T)> {
        let pages = self.pages.iter().enumerate().take(positions.end).skip(positions.start);
        pages
            .filter_map(|(position, page)| Some((((position * PAGE_ROWS) as u32..), page.as_deref()?)))
            .flat_map(|(numbers, rows)| numbers.zip(rows))
    }

    /// Drops the pages that begin at `end` or later. A huge table can thus be freed a little at a time.
    pub fn truncate(&mut self, end: u32) {
        self.pages.truncate((end as usize).div_ceil(PAGE_ROWS));
        while self.pages.pop_if(|page| page.is_none()).is_some() {}
    }
}

impl<T: Clone + Default> Array<T> {
    #[inline]
    pub fn edit(&mut self, number: u32) -> &mut T {
        let (position, offset) = (number as usize / PAGE_ROWS, number as usize % PAGE_ROWS);
        if !self.has(number) {
            self.make_page(position);
        }
        &mut self.pages[position].as_mut().expect("the page has been made").edit()[offset]
    }

    #[cold]
    fn make_page(&mut self, position: usize) {
        if position >= self.pages.len() {
            self.pages.resize(position + 1, None);
        }
        self.pages[position] = Some(Page::new(vec![T::default(); PAGE_ROWS]));
    }
}

impl<T: Serialize> Serialize for Array<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.pages.iter().map(Option::as_deref))
    }
}

/// What a delta says of one position.
#[derive(Serialize, Deserialize)]
enum Slot {
    Empty,
    Kept,
    New,
}

impl<T: Serialize + DeserializeOwned> Persist for Array<T> {
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&self.pages.iter().map(Option::is_some).collect::<Vec<_>>(), sink);
        self.pages.iter().flatten().for_each(|page| page.save(sink));
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        let present: Vec<bool> = load_value(source)?;
        let mut load = || match Page::load(source, |_| {})? {
            page if page.count() == PAGE_ROWS => Ok(page),
            _ => Err(LoadError::Damaged("an array has a page of another length".into())),
        };
        let pages = present.into_iter().map(|present| present.then(&mut load).transpose());
        self.pages = pages.collect::<Result<_, _>>()?;
        Ok(())
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        let slot = |(position, page): (usize, &Option<Page<T>>)| match (page, earlier.pages.get(position)) {
            (None, _) => Slot::Empty,
            (Some(page), Some(Some(before))) if page.is(before) => Slot::Kept,
            (Some(_), _) => Slot::New,
        };
        let slots: Vec<Slot> = self.pages.iter().enumerate().map(slot).collect();
        delta.put_value(&slots);
        for (page, slot) in self.pages.iter().zip(slots) {
            if let (Some(page), Slot::New) = (page, slot) {
                delta.put_page(page);
            }
        }
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        let slots: Vec<Slot> = delta.take_value()?;
        let pages = slots.into_iter().enumerate().map(|(position, slot)| match slot {
            Slot::Empty => Ok(None),
            Slot::Kept => self.pages.get(position).cloned().filter(Option::is_some).ok_or(LoadError::Misfit),
            Slot::New => delta.take_page(PAGE_ROWS).map(Some),
        });
        Ok(Array { pages: pages.collect::<Result<_, _>>()? })
    }

    fn sample(&self, sampler: &mut Sampler) {
        sampler.take_pages(self.pages.iter().map(Option::as_ref));
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        let skipped = sweep.skip(self.pages.len());
        for page in &mut self.pages[skipped..] {
            if !sweep.has_room() {
                return;
            }
            if let Some(packed) = sweep.visit(page.as_ref()) {
                *page = Some(packed);
            }
        }
    }
}
