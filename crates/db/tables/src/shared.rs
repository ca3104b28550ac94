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
pub struct Shared<T: Fold> {
    form: Form<T>,
    /// Snapshots with the same version have the same rows. A sweep changes the form, and not the version.
    version: Arc<()>,
}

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
    fn new(form: Form<T>) -> Self {
        Shared { form, version: Arc::new(()) }
    }

    /// Folds the group into one page until it is next written to, unless it is too large for that.
    pub fn fold(&mut self) {
        if let Some(folded) = self.open().and_then(Folded::new) {
            *self = Shared::new(Form::Folded(Arc::new(folded)));
        }
    }

    /// Its tables, unless they are folded.
    pub fn open(&self) -> Option<&T> {
        match &self.form {
            Form::Open(tables) => Some(tables),
            Form::Folded(_) => None,
        }
    }

    /// This does not unfold it.
    pub fn summary(&self) -> &T::Summary {
        match &self.form {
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
        Shared::new(Form::Open(Arc::new(tables)))
    }
}

impl<T: Fold> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match &self.form {
            Form::Open(tables) => tables,
            Form::Folded(folded) => folded.tables(),
        }
    }
}

impl<T: Fold> DerefMut for Shared<T> {
    fn deref_mut(&mut self) -> &mut T {
        if let Form::Folded(folded) = &self.form {
            *self = Shared::from(folded.unfold());
        }
        if !self.version.is_unique() {
            self.version = Arc::new(());
        }
        let Form::Open(tables) = &mut self.form else { unreachable!("it has just been unfolded") };
        Arc::make_mut(tables)
    }
}

impl<T: Fold> Serialize for Shared<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.form {
            Form::Open(tables) => T::serialize(tables, serializer),
            Form::Folded(folded) => folded.unfold().serialize(serializer),
        }
    }
}

impl<T: Fold> Persist for Shared<T> {
    fn save(&self, sink: &mut dyn Sink) {
        match &self.form {
            Form::Open(tables) => {
                Folded::<T>::save_none(sink);
                T::save(tables, sink);
            }
            Form::Folded(folded) => folded.save(sink),
        }
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        *self = Shared::new(match Folded::load(source)? {
            Some(folded) => Form::Folded(Arc::new(folded)),
            None => Form::Open(Arc::new(load_new(source)?)),
        });
        Ok(())
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        match (&self.form, &earlier.form) {
            _ if Arc::ptr_eq(&self.version, &earlier.version) => delta.put_value(&Change::Kept),
            (Form::Folded(now), _) => delta.put_value(&Change::Folded(now.page())),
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
                Ok(Shared::new(Form::Folded(Arc::new(folded))))
            }
        }
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        match &mut self.form {
            Form::Open(tables) => Arc::make_mut(tables).pack(sweep),
            Form::Folded(folded) => {
                if let Some(swept) = folded.swept(sweep) {
                    *folded = Arc::new(swept);
                }
            }
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        match &self.form {
            Form::Open(tables) => T::sample(tables, sampler),
            Form::Folded(_) => sampler.take_value(self),
        }
    }
}
