//! What every table can do: be saved and loaded, compared with a snapshot, packed and sampled.

use crate::{Delta, DeltaWriter, LoadError, Sample, Sampler, Sink, Source, Sweep, load_value, save_value};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

pub trait Persist: Sized {
    fn save(&self, sink: &mut dyn Sink);
    /// Fills in a blank value with what was saved. After an error, the value is of no use.
    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError>;

    /// Writes all that it does not share with `earlier`, which is a snapshot of the same table.
    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter);
    /// Applies a [`diff`](Persist::diff), and returns its later snapshot. `self` may be any state between the two
    /// snapshots.
    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError>;

    /// Does this table's part of a sweep's [step](Sweep::step).
    fn pack(&mut self, sweep: &mut Sweep);
    /// Adds this table's pages to a [`Sample`].
    fn sample(&self, sampler: &mut Sampler);
}

/// Loads tables whose blank value is their default.
pub fn load_new<T: Persist + Default>(source: &mut dyn Source) -> Result<T, LoadError> {
    let mut tables = T::default();
    tables.load(source)?;
    Ok(tables)
}

impl Sweep {
    /// Evicts or packs the next pages, until that has freed about `bytes`. Returns whether the pass has ended.
    pub fn step(&mut self, tables: &mut impl Persist, bytes: usize) -> bool {
        self.step_with(bytes, |sweep| tables.pack(sweep))
    }

    /// A clone that shares no page which is packed or evicted, and about how much memory those would take unpacked.
    pub(crate) fn unshare<T: Persist + Clone>(tables: &T) -> (T, usize) {
        let mut clone = tables.clone();
        let bytes = Sweep::unshare_with(|sweep| clone.pack(sweep));
        (clone, bytes)
    }
}

impl Sample {
    pub fn of(tables: &impl Persist, from: usize, bytes: usize) -> Sample {
        Sample::with(from, bytes, |sampler| tables.sample(sampler))
    }
}

impl<K: Ord + Serialize + DeserializeOwned, V: Persist + Default> Persist for BTreeMap<K, V> {
    fn save(&self, sink: &mut dyn Sink) {
        save_value(&self.keys().collect::<Vec<_>>(), sink);
        self.values().for_each(|value| value.save(sink));
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        let keys: Vec<K> = load_value(source)?;
        *self = keys.into_iter().map(|key| (key, V::default())).collect();
        self.values_mut().try_for_each(|value| value.load(source))
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        let none = V::default();
        delta.put_value(&self.keys().collect::<Vec<_>>());
        self.iter().for_each(|(key, value)| value.diff(earlier.get(key).unwrap_or(&none), delta));
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        let (keys, none): (Vec<K>, _) = (delta.take_value()?, V::default());
        keys.into_iter()
            .map(|key| self.get(&key).unwrap_or(&none).with_delta(delta).map(|new| (key, new)))
            .collect()
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        self.values_mut().for_each(|value| value.pack(sweep));
    }

    fn sample(&self, sampler: &mut Sampler) {
        for (key, value) in self {
            if !sampler.has_room() {
                return;
            }
            sampler.take_value(key);
            value.sample(sampler);
        }
    }
}
