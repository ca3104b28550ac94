//! Checkpoints. A checkpoint is a sequence of pages, most of which an earlier one has already written.
//! Outside memory a page is *packed*: encoded, and then compressed.

use crate::{Patch, PatchWriter};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A sink's name for a page that it has stored: any number but `u64::MAX`, never used for other bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId(pub u64);

/// Takes the pages of one checkpoint, in order. A sink that fails says so when it is closed.
pub trait Sink {
    /// Appends a new page to the checkpoint.
    fn put(&mut self, bytes: &[u8]) -> PageId;

    /// Appends a page that was stored before. If the sink no longer has it, or would rather have it
    /// written again, it appends nothing and returns false.
    fn keep(&mut self, id: PageId) -> bool;
}

/// Gives back the pages of one checkpoint, in order.
pub trait Source {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError>;
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("the checkpoint is damaged: {0}")]
    Damaged(String),
    #[error("a page of the checkpoint cannot be decoded: {0}")]
    Undecodable(#[from] postcard::Error),
    #[error("a page of the checkpoint cannot be decompressed: {0}")]
    Garbled(#[from] lz4_flex::block::DecompressError),
    #[error("the patch does not fit these tables")]
    Misfit,
}

pub trait Persist: Sized {
    fn save(&self, sink: &mut dyn Sink);
    fn load(source: &mut dyn Source) -> Result<Self, LoadError>;

    /// Writes all that it does not share with `earlier`, which is an image of the same table.
    fn diff(&self, earlier: &Self, patch: &mut PatchWriter);
    /// The later image of a [`diff`](Persist::diff), made from any state between the two.
    fn patched(&self, patch: &mut Patch) -> Result<Self, LoadError>;
}

/// Implements [`Persist`] for a struct. Its `values` are small, and written whole every time; its
/// `tables` implement [`Persist`] themselves; its `scratch` fields are loaded as their defaults,
/// and cloned past a patch.
#[macro_export]
macro_rules! persist {
    ($name:ident { values: $($value:ident),*; tables: $($table:ident),* $(; scratch: $($scratch:ident),*)? }) => {
        impl $crate::Persist for $name {
            fn save(&self, sink: &mut dyn $crate::Sink) {
                $crate::save_value(&($(&self.$value,)*), sink);
                $($crate::Persist::save(&self.$table, sink);)*
            }

            fn load(source: &mut dyn $crate::Source) -> Result<Self, $crate::LoadError> {
                let ($($value,)*) = $crate::load_value(source)?;
                Ok($name {
                    $($value,)*
                    $($table: $crate::Persist::load(source)?,)*
                    $($($scratch: Default::default(),)*)?
                })
            }

            fn diff(&self, earlier: &Self, patch: &mut $crate::PatchWriter) {
                patch.put_value(&($(&self.$value,)*));
                $($crate::Persist::diff(&self.$table, &earlier.$table, patch);)*
            }

            fn patched(&self, patch: &mut $crate::Patch) -> Result<Self, $crate::LoadError> {
                let ($($value,)*) = patch.take_value()?;
                Ok($name {
                    $($value,)*
                    $($table: $crate::Persist::patched(&self.$table, patch)?,)*
                    $($($scratch: self.$scratch.clone(),)*)?
                })
            }
        }
    };
}

pub(crate) fn pack<T: Serialize>(value: &T) -> Bytes {
    let encoded = postcard::to_io(value, Vec::with_capacity(48 << 10)).expect("rows have known lengths");
    lz4_flex::compress_prepend_size(&encoded).into()
}

pub(crate) fn unpack<T: DeserializeOwned>(packed: &[u8]) -> Result<T, LoadError> {
    Ok(postcard::from_bytes(&lz4_flex::decompress_size_prepended(packed)?)?)
}

pub fn save_value<T: Serialize>(value: &T, sink: &mut dyn Sink) {
    sink.put(&pack(value));
}

pub fn load_value<T: DeserializeOwned>(source: &mut dyn Source) -> Result<T, LoadError> {
    unpack(source.next_page()?.1)
}

impl<K: Ord + Serialize + DeserializeOwned, V: Persist + Default> Persist for BTreeMap<K, V> {
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&self.keys().collect::<Vec<_>>(), sink);
        self.values().for_each(|value| value.save(sink));
    }

    fn load(source: &mut dyn Source) -> Result<Self, LoadError> {
        let keys: Vec<K> = load_value(source)?;
        keys.into_iter().map(|key| Ok((key, V::load(source)?))).collect()
    }

    fn diff(&self, earlier: &Self, patch: &mut PatchWriter) {
        let none = V::default();
        patch.put_value(&self.keys().collect::<Vec<_>>());
        self.iter().for_each(|(key, value)| value.diff(earlier.get(key).unwrap_or(&none), patch));
    }

    fn patched(&self, patch: &mut Patch) -> Result<Self, LoadError> {
        let (keys, none): (Vec<K>, _) = (patch.take_value()?, V::default());
        keys.into_iter()
            .map(|key| self.get(&key).unwrap_or(&none).patched(patch).map(|new| (key, new)))
            .collect()
    }
}

/// Checkpoints in memory, for simulated disks and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryPages {
    pages: Vec<(PageId, Arc<[u8]>)>,
    earlier: BTreeMap<PageId, Arc<[u8]>>,
    next_id: u64,
}

impl MemoryPages {
    /// Replaces the checkpoint with one of `value`, and returns how many pages that wrote.
    pub fn save(&mut self, value: &impl Persist) -> u64 {
        let first_id = self.next_id;
        self.earlier = self.pages.drain(..).collect();
        value.save(self);
        self.earlier.clear();
        self.next_id - first_id
    }

    pub fn load<T: Persist>(&self) -> Result<T, LoadError> {
        T::load(&mut self.pages.iter())
    }
}

impl Sink for MemoryPages {
    fn put(&mut self, bytes: &[u8]) -> PageId {
        let id = PageId(self.next_id);
        self.next_id += 1;
        self.pages.push((id, bytes.into()));
        id
    }

    fn keep(&mut self, id: PageId) -> bool {
        self.earlier.get(&id).map(|bytes| self.pages.push((id, bytes.clone()))).is_some()
    }
}

impl Source for std::slice::Iter<'_, (PageId, Arc<[u8]>)> {
    fn next_page(&mut self) -> Result<(PageId, &[u8]), LoadError> {
        let (id, bytes) = self.next().ok_or_else(|| LoadError::Damaged("it ends early".into()))?;
        Ok((*id, bytes))
    }
}
