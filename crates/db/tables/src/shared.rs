//! Tables that are frozen as one.

use crate::checkpoint::{LoadError, Sink, Source};
use crate::folded::{Fold, Folded};
use crate::persist::{Persist, load_new};
use crate::{Delta, DeltaWriter, Sampler, Sweep};
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use std::ops::{Deref, DerefMut};
use triomphe::Arc;

/// A group of tables that snapshots share whole until it is written to. Where there are thousands of such groups
/// and few change, a freeze then copies one pointer for each, and a delta passes over the unchanged.
///
/// A small group that is at rest can be [folded](Shared::fold). It can still be read and written.
#[derive(Clone)]
pub struct Shared<T: Fold>(Form<T>);

#[derive(Clone)]
enum Form<T: Fold> {
    Open(Arc<T>),
    Folded(Arc<Folded<T>>),
}

/// What a delta says of a group.
#[derive(Serialize, Deserialize)]
enum Change {
    Kept,
    /// The changes of its tables follow.
    Open,
    Folded(Bytes),
}

impl<T: Fold> Shared<T> {
    /// Folds the group into one page until it is next written to, unless it is too large for that.
    pub fn fold(&mut self) {
        if let Some(folded) = self.open().and_then(Folded::new) {
            self.0 = Form::Folded(Arc::new(folded));
        }
    }

    /// Its tables, unless they are folded.
    pub fn open(&self) -> Option<&T> {
        match &self.0 {
            Form::Open(tables) => Some(tables),
            Form::Folded(_) => None,
        }
    }

    /// This does not unfold it.
    pub fn summary(&self) -> &T::Summary {
        match &self.0 {
            Form::Open(tables) => tables.summary(),
            Form::Folded(folded) => &folded.summary,
        }
    }
}

impl<T: Fold> Default for Shared<T> {
    fn default() -> Self {
        Shared::from(T::default())
    }
}

impl<T: Fold> From<T> for Shared<T> {
    fn from(tables: T) -> Self {
        Shared(Form::Open(Arc::new(tables)))
    }
}

impl<T: Fold> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match &self.0 {
            Form::Open(tables) => tables,
            Form::Folded(folded) => folded.tables(),
        }
    }
}

impl<T: Fold> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        if let Form::Folded(folded) = &self.0 {
            *self = Shared::from(folded.unfold());
        }
        let Form::Open(tables) = &mut self.0 else { unreachable!("it has just been unfolded") };
        Arc::make_mut(tables)
    }
}

impl<T: Fold> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Form::Open(tables) => T::serialize(tables, serializer),
            Form::Folded(folded) => folded.unfold().serialize(serializer),
        }
    }
}

impl<T: Fold> Persist for Shared<T> {
    fn save(&self, sink: &mut dyn Sink) {
        match &self.0 {
            Form::Open(tables) => {
                Folded::<T>::save_none(sink);
                T::save(tables, sink);
            }
            Form::Folded(folded) => folded.save(sink),
        }
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.0 = match Folded::load(source)? {
            Some(folded) => Form::Folded(Arc::new(folded)),
            None => Form::Open(Arc::new(load_new(source)?)),
        };
        Ok(())
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        match (&self.0, &earlier.0) {
            (Form::Open(now), Form::Open(then)) if Arc::ptr_eq(now, then) => delta.put_value(&Change::Kept),
            (Form::Folded(now), Form::Folded(then)) if Arc::ptr_eq(now, then) => {
                delta.put_value(&Change::Kept)
            }
            (Form::Folded(now), _) => delta.put_value(&Change::Folded(now.page.clone())),
            (Form::Open(now), then) => {
                delta.put_value(&Change::Open);
                match then {
                    Form::Open(then) => T::diff(now, then, delta),
                    Form::Folded(_) => T::diff(now, &T::default(), delta),
                }
            }
        }
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        match delta.take_value()? {
            Change::Kept => Ok(self.clone()),
            Change::Open => T::with_delta(self, delta).map(Shared::from),
            Change::Folded(page) => {
                let folded = Folded::from_page(&page, None)?.ok_or(LoadError::Misfit)?;
                Ok(Shared(Form::Folded(Arc::new(folded))))
            }
        }
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        match &mut self.0 {
            Form::Open(tables) => Arc::make_mut(tables).pack(sweep),
            Form::Folded(folded) => {
                if sweep.visit_folded(folded.weight(), folded.is_unfolded()) {
                    *folded = Arc::new(Folded::clone(folded));
                }
            }
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        match &self.0 {
            Form::Open(tables) => T::sample(tables, sampler),
            Form::Folded(_) => sampler.take_value(self),
        }
    }
}
