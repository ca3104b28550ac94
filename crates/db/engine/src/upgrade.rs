//! How an application opens the data of the format before its own.
//!
//! The application keeps a [`Frozen`] copy of its old code, which alone loads old checkpoints and replays old entries. At
//! a partition's first entry in the current format, the copy's rows are [handed over](tablestack_tables::hand_over) to the
//! live tables. That entry is the same on every replica, so the replicas stay alike. Live procedures therefore never meet
//! an old entry, and may change freely.

use crate::content::Blob;
use crate::streams::RawMessage;
use crate::{Header, Message, Txn};
use bytes::Bytes;
use std::any::Any;
use std::sync::Arc;
use tablestack_tables::{LoadError, Sampler, Sink, Source, Sweep, Tree};
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::{Address, Extent};
use tablestack_wire::procedure::ProcedureId;
use tablestack_wire::{PartitionId, codec};

/// One partition's tables, with the code of the [oldest format](tablestack_wire::Format::OLDEST). The engine puts that
/// format in force around each method.
pub trait Frozen: Any + Send + Sync {
    /// Begins a partition that has no checkpoint.
    fn start(&mut self, partition: PartitionId, map: Arc<ClusterMap>);

    fn begin(&mut self, header: Header);
    fn call(&mut self, invocation: &[u8], blob: Option<Extent>);
    fn finish(&mut self);

    fn outline(&self) -> Outline;
    fn snapshot(&self) -> Box<dyn Frozen>;
    fn save(&self, sink: &mut dyn Sink);
    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError>;
    fn pack(&mut self, sweep: &mut Sweep);
    fn sample(&self, sampler: &mut Sampler);
    /// The digests of the database's own tables, and of the services'.
    fn digests(&self) -> [[u8; 32]; 2];
}

/// What a store must know of a partition while it replays old entries.
pub struct Outline {
    pub partition: PartitionId,
    pub map: Arc<ClusterMap>,
    pub header: Header,
    /// The store frees the disk space that none of these covers.
    pub blobs: Tree<Address, Blob>,
    pub out_of_step: bool,
}

/// What a handover cannot do by itself. An application's tables implement this.
pub trait Upgrade: 'static {
    type From: Frozen + Default;

    /// Makes new rows from those that were dropped. All others have been handed over, and the first entry in the current
    /// format is about to begin.
    fn convert(&mut self, old: &Self::From, txn: &mut Txn);

    /// What to handle in place of a partition message that was sent before its sender's handover. `None` means the message
    /// itself.
    fn translate(message: RawMessage) -> Option<Vec<Translation>>;
}

/// A partition message that takes the place of an old one.
pub struct Translation {
    pub(crate) id: ProcedureId,
    pub(crate) bytes: Bytes,
}

impl Translation {
    pub fn new<M: Message>(message: &M) -> Translation {
        Translation { id: ProcedureId { service: M::TO, number: M::NUMBER }, bytes: codec::encode(message) }
    }
}

/// An [`Upgrade`] without its types.
#[derive(Clone, Copy)]
pub(crate) struct Predecessor {
    pub blank: fn() -> Box<dyn Frozen>,
    pub convert: fn(&mut dyn Any, &dyn Any, &mut Txn),
    pub translate: fn(RawMessage) -> Option<Vec<Translation>>,
}

impl Predecessor {
    pub fn of<T: Upgrade>() -> Predecessor {
        const OWN_TABLES: &str = "a database has the tables that its application made";
        Predecessor {
            blank: || Box::new(T::From::default()),
            convert: |new, old, txn| {
                T::convert(new.downcast_mut().expect(OWN_TABLES), old.downcast_ref().expect(OWN_TABLES), txn)
            },
            translate: T::translate,
        }
    }
}
