//! All the tables of one partition: the database's own, and those of its application's services.

mod backup;
mod calls;
mod entry;
mod frozen;
mod phases;

use crate::application::Reader;
use crate::{Application, Frozen, Recall, System, Txn};
use bytes::Bytes;
use std::ops::Deref;
use std::sync::Arc;
use tablestack_tables::{
    AnyTables, Delta, DeltaWriter, LoadError, Peeked, Persist, Rows, Sampler, Scan, Sink, Source, Sweep,
    Table,
};
use tablestack_wire::cluster::{Alert, ClusterMap};
use tablestack_wire::procedure::{Answer, Invocation, Opened, ServiceId, Subscriber};
use tablestack_wire::{PartitionId, Refusal, ensure};

/// A clone is a snapshot. It dereferences to the [`System`].
#[derive(Clone)]
pub struct Database {
    application: &'static Application,
    txn: Txn,
    tables: Box<dyn AnyTables>,
    /// The tables of an older format, until the first entry of the current one.
    frozen: Option<Box<dyn Frozen>>,
}

/// A read that is decoded once, and may be tried many times.
pub struct PreparedRead(Reader);

impl Deref for Database {
    type Target = System;

    fn deref(&self) -> &System {
        &self.txn
    }
}

impl Application {
    /// Every stored table.
    pub fn catalog(&self) -> Vec<Table> {
        let groups = [&System::default(), &*(self.blank)()];
        tablestack_tables::catalog(groups)
            .unwrap_or_else(|error| panic!("tables are declared wrongly: {error}"))
    }

    pub fn prepare(&self, Invocation(read): &Invocation) -> Result<PreparedRead, Refusal> {
        let read = Opened::new(read)?;
        self.service(read.procedure.service)?.prepare(&read).map(PreparedRead)
    }
}

impl Database {
    pub fn new(application: &'static Application, partition: PartitionId, map: ClusterMap) -> Database {
        let mut database = Database::blank(application);
        database.txn.system.partition = partition;
        database.txn.system.map = Arc::new(map);
        database
    }

    /// A database into which a checkpoint can be [loaded](Persist::load).
    pub fn blank(application: &'static Application) -> Database {
        Database { application, txn: Txn::default(), tables: (application.blank)(), frozen: None }
    }

    pub fn application(&self) -> &'static Application {
        self.application
    }

    /// The services' tables. `T` must be the type that the application was [made of](Application::of).
    pub fn tables<T: AnyTables>(&self) -> &T {
        self.tables.downcast_ref().expect("these are the application's tables")
    }

    /// For tests that spoil a replica. A change that no entry has made leaves it unlike the others.
    pub fn tables_mut<T: AnyTables>(&mut self) -> &mut T {
        self.tables.downcast_mut().expect("these are the application's tables")
    }

    pub fn read(&self, PreparedRead(read): &PreparedRead) -> Answer {
        ensure(!self.awaits_upgrade(), Refusal::Busy)?;
        ensure(!self.repair.is_under_way(), Refusal::Repairing)?;
        ensure(!self.backups.is_closed, Refusal::Restoring)?;
        ensure(!self.content.awaits_heirs(), Refusal::Busy)?;
        read(self.tables.as_ref(), self)
    }

    /// The rows of one of the [catalog](Application::catalog)'s tables.
    pub fn scan<'a>(&'a self, scan: Scan<'a>) -> Rows<'a> {
        Box::new(self.txn.system.scan(scan).chain(self.tables.scan(scan)))
    }

    /// The encoded news for a subscriber that [`finish`](Database::finish) has named.
    pub fn pushes(&self, subscriber: Subscriber, from: u64, recall: Recall) -> Vec<Bytes> {
        let service = self.application.service(subscriber.service);
        service.map_or(Vec::new(), |service| {
            service.pushes(self.tables.as_ref(), self, subscriber.id, from, recall)
        })
    }

    /// Whether a call with this prerequisite may be logged.
    pub fn has_reached(&self, (service, mark): (ServiceId, u64)) -> bool {
        self.application.service(service).is_ok_and(|service| service.has_reached(self.tables.as_ref(), mark))
    }

    /// Whether work was left over for a later entry.
    pub fn has_chores(&self) -> bool {
        self.awaits_upgrade() || self.has_backlog() || !self.streams.chores.is_empty() && !self.is_throttled()
    }

    /// Whether the last entry has run out of budget for the partition's messages to itself.
    pub fn has_backlog(&self) -> bool {
        self.streams.outboxes.get(&self.here()).is_some_and(|own| !own.is_empty()) && !self.is_throttled()
    }

    /// Whether each tick needs an entry of its own.
    pub fn awaits_tick(&self) -> bool {
        self.streams.outboxes.values().any(|outbox| !outbox.is_empty())
            || self.application.services.iter().any(|service| service.awaits_tick(self.tables.as_ref()))
    }

    pub fn alerts(&self) -> Vec<Alert> {
        let broken = (self.broken_invariants > 0).then(|| Alert {
            kind: "invariant_broken".into(),
            subject: format!("partition {}", self.here()).into(),
            detail: "it has met a bug; see its events and its stores' logs, and please report it".into(),
        });
        let restoring = self.backups.is_closed.then(|| Alert {
            kind: Alert::RESTORING.into(),
            subject: "cluster".into(),
            detail: Refusal::Restoring.to_string().into(),
        });
        let out_of_step = self.streams.out_of_step.then(|| Alert::out_of_step(self.here()));
        let of_services =
            self.application.services.iter().flat_map(|service| service.alerts(self.tables.as_ref()));
        let of_holders =
            (self.here() == PartitionId::MAP).then(|| self.holders.alerts(self.map())).into_iter().flatten();
        let of_nodes = of_holders.chain(self.machines.alerts(&self.holders));
        broken.into_iter().chain(out_of_step).chain(restoring).chain(of_nodes).chain(of_services).collect()
    }

    /// Reads every row, and describes the first broken invariant.
    pub fn check(&self) -> Result<(), String> {
        // The services' invariants hold again once a repair is over.
        let mut services = self.application.services.iter().filter(|_| !self.repair.is_under_way());
        let checked = services.try_for_each(|service| service.check(self.tables.as_ref(), self));
        checked.and_then(|()| self.txn.check()).map_err(|what| format!("partition {}: {what}", self.here()))
    }

    /// Counts the rows of each kind of which none may be left once clients have deleted all that they made.
    pub fn census(&self) -> Vec<(&'static str, usize)> {
        let of_services =
            self.application.services.iter().flat_map(|service| service.census(self.tables.as_ref()));
        of_services.chain(self.txn.census()).collect()
    }

    /// A hash of every row, equal on all replicas at the same entry. It reads them all.
    pub fn fingerprint(&self) -> [u8; 32] {
        let digests = self.read_frozen(|frozen| frozen.digests());
        blake3::hash(digests.unwrap_or_else(|| [self.txn.digest(), self.tables.digest()]).as_flattened())
            .into()
    }

    fn load_live(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.txn.system.load(source)?;
        self.tables.load(source)
    }
}

/// Pages are packed in the format of the latest entry, so replicas agree on them whichever format their stores have reached.
impl Persist for Database {
    fn save(&self, sink: &mut dyn Sink) {
        if self.read_frozen(|frozen| frozen.save(sink)).is_none() {
            self.format().during(|| {
                self.txn.save(sink);
                self.tables.save(sink);
            });
        }
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        let source = &mut Peeked::new(source)?;
        self.freeze_for(source.format());
        self.edit_frozen(|frozen| frozen.load(source)).unwrap_or_else(|| self.load_live(source))?;
        self.show_outline();
        Ok(())
    }

    /// Neither snapshot may [await its upgrade](Database::awaits_upgrade).
    fn diff(&self, earlier: &Database, delta: &mut DeltaWriter) {
        self.format().during(|| {
            self.txn.diff(&earlier.txn, delta);
            self.tables.diff(&earlier.tables, delta);
        });
    }

    fn with_delta(&self, delta: &mut Delta) -> Result<Database, LoadError> {
        let system = self.txn.with_delta(delta)?;
        let txn = Txn { system, swelling: self.txn.swelling.clone(), ..Txn::default() };
        Ok(Database {
            application: self.application,
            txn,
            tables: self.tables.with_delta(delta)?,
            frozen: None,
        })
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        if self.edit_frozen(|frozen| frozen.pack(sweep)).is_none() {
            self.format().during(|| {
                self.txn.system.pack(sweep);
                self.tables.pack(sweep);
            });
        }
    }

    fn sample(&self, sampler: &mut Sampler) {
        if self.read_frozen(|frozen| frozen.sample(sampler)).is_none() {
            self.format().during(|| {
                self.txn.sample(sampler);
                self.tables.sample(sampler);
            });
        }
    }
}
