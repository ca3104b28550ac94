//! Groups of tables whose type is erased, so that a database can hold those of services that it does not know.

use crate::scan::{Cursor, Rows, Scan};
use crate::table::merged;
use crate::{Delta, DeltaWriter, LoadError, Persist, Sampler, Sink, Source, Sweep, Table, Tables};
use serde::{Serialize, Serializer};
use std::any::Any;
use std::io::BufWriter;

/// Any [group of tables](Tables). A box of it can be cloned and [persisted](Persist).
pub trait AnyTables: Erased + Any + Send + Sync {
    /// Its tables, with those of its nested groups. [`catalog`](crate::catalog) also checks their names.
    fn tables(&self) -> Vec<Table>;

    /// The rows of one table. There are none if the table is another group's.
    fn scan<'a>(&'a self, scan: Scan<'a>) -> Rows<'a>;

    /// A hash of every row and variable. It reads them all.
    fn digest(&self) -> [u8; 32];
}

impl<T: Tables + Clone + Send + 'static> AnyTables for T {
    fn tables(&self) -> Vec<Table> {
        merged(T::declared())
    }

    fn scan<'a>(&'a self, scan: Scan<'a>) -> Rows<'a> {
        T::rows(self, Cursor::new(scan))
    }

    fn digest(&self) -> [u8; 32] {
        digest(self)
    }
}

/// A hash of every row and variable of some tables.
pub fn digest(tables: &impl Serialize) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    postcard::to_io(tables, BufWriter::new(&mut hasher)).expect("a hasher takes any write");
    hasher.finalize().into()
}

impl dyn AnyTables {
    #[inline]
    pub fn downcast_ref<T: AnyTables>(&self) -> Option<&T> {
        (self as &dyn Any).downcast_ref()
    }

    #[inline]
    pub fn downcast_mut<T: AnyTables>(&mut self) -> Option<&mut T> {
        (self as &mut dyn Any).downcast_mut()
    }
}

/// [`Clone`] and [`Persist`], in a form that a trait object can have.
pub trait Erased {
    fn clone_erased(&self) -> Box<dyn AnyTables>;
    fn save_erased(&self, sink: &mut dyn Sink);
    fn load_erased(&mut self, source: &mut dyn Source) -> Result<(), LoadError>;
    fn diff_erased(&self, earlier: &dyn AnyTables, delta: &mut DeltaWriter);
    fn with_delta_erased(&self, delta: &mut Delta) -> Result<Box<dyn AnyTables>, LoadError>;
    fn pack_erased(&mut self, sweep: &mut Sweep);
    fn sample_erased(&self, sampler: &mut Sampler);
}

impl<T: Tables + Clone + Send + 'static> Erased for T {
    fn clone_erased(&self) -> Box<dyn AnyTables> {
        Box::new(self.clone())
    }

    fn save_erased(&self, sink: &mut dyn Sink) {
        self.save(sink);
    }

    fn load_erased(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.load(source)
    }

    fn diff_erased(&self, earlier: &dyn AnyTables, delta: &mut DeltaWriter) {
        self.diff(earlier.downcast_ref().expect("it is a snapshot of the same tables"), delta);
    }

    fn with_delta_erased(&self, delta: &mut Delta) -> Result<Box<dyn AnyTables>, LoadError> {
        Ok(Box::new(self.with_delta(delta)?))
    }

    fn pack_erased(&mut self, sweep: &mut Sweep) {
        self.pack(sweep);
    }

    fn sample_erased(&self, sampler: &mut Sampler) {
        self.sample(sampler);
    }
}

impl Clone for Box<dyn AnyTables> {
    fn clone(&self) -> Self {
        self.clone_erased()
    }
}

/// Writes the [digest](AnyTables::digest), which is enough to compare two copies.
impl Serialize for dyn AnyTables {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.digest().serialize(serializer)
    }
}

impl Persist for Box<dyn AnyTables> {
    fn save(&self, sink: &mut dyn Sink) {
        self.save_erased(sink);
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.load_erased(source)
    }

    fn diff(&self, earlier: &Self, delta: &mut DeltaWriter) {
        self.diff_erased(&**earlier, delta);
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Self, LoadError> {
        self.with_delta_erased(delta)
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        self.pack_erased(sweep);
    }

    fn sample(&self, sampler: &mut Sampler) {
        self.sample_erased(sampler);
    }
}
