//! Rows by number.

use crate::page::Page;
use crate::persist::{LoadError, Persist, Sink, Source, load_value, save_value};
use crate::{Patch, PatchWriter};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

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
    pub fn get(&self, number: u32) -> Option<&T> {
        let number = number as usize;
        self.pages.get(number / PAGE_ROWS)?.as_ref()?.get(number % PAGE_ROWS)
    }

    /// A number above that of every row.
    pub fn end(&self) -> u32 {
        (self.pages.len() * PAGE_ROWS) as u32
    }

    pub fn iter_from(&self, from: u32) -> impl Iterator<Item = (u32, &T)> {
        let pages = self.pages.iter().enumerate().skip(from as usize / PAGE_ROWS);
        pages
            .filter_map(|(position, page)| Some((((position * PAGE_ROWS) as u32..), page.as_deref()?)))
            .flat_map(|(numbers, rows)| numbers.zip(rows))
            .skip_while(move |&(number, _)| number < from)
    }

    /// Drops the last `rows` rows or so. A huge table can thus be freed a little at a time.
    pub fn drop_last(&mut self, rows: usize) {
        self.pages.truncate(self.pages.len().saturating_sub(rows.div_ceil(PAGE_ROWS)));
    }
}

impl<T: Clone + Default> Array<T> {
    pub fn edit(&mut self, number: u32) -> &mut T {
        let (position, offset) = (number as usize / PAGE_ROWS, number as usize % PAGE_ROWS);
        if position >= self.pages.len() {
            self.pages.resize(position + 1, None);
        }
        let page = self.pages[position].get_or_insert_with(|| Page::new(vec![T::default(); PAGE_ROWS]));
        &mut page.edit()[offset]
    }
}

impl<T: Serialize> Serialize for Array<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.pages.iter().map(Option::as_deref))
    }
}

/// What a patch says of one position.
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

    fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let present: Vec<bool> = load_value(source)?;
        let pages = present.into_iter().map(|present| present.then(|| Page::load(source)).transpose());
        Ok(Array { pages: pages.collect::<Result<_, _>>()? })
    }

    fn diff(&self, earlier: &Self, patch: &mut PatchWriter) {
        let slot = |(position, page): (usize, &Option<Page<T>>)| match (page, earlier.pages.get(position)) {
            (None, _) => Slot::Empty,
            (Some(page), Some(Some(before))) if page.is(before) => Slot::Kept,
            (Some(_), _) => Slot::New,
        };
        let slots: Vec<Slot> = self.pages.iter().enumerate().map(slot).collect();
        patch.put_value(&slots);
        for (page, slot) in self.pages.iter().zip(slots) {
            if let (Some(page), Slot::New) = (page, slot) {
                patch.put_page(page);
            }
        }
    }

    fn patched(&self, patch: &mut Patch) -> Result<Self, LoadError> {
        let slots: Vec<Slot> = patch.take_value()?;
        let pages = slots.into_iter().enumerate().map(|(position, slot)| match slot {
            Slot::Empty => Ok(None),
            Slot::Kept => self.pages.get(position).cloned().filter(Option::is_some).ok_or(LoadError::Misfit),
            Slot::New => patch.take_page(PAGE_ROWS).map(Some),
        });
        Ok(Array { pages: pages.collect::<Result<_, _>>()? })
    }
}
