//! An application whose old format counted in euros, and whose current one counts in cents.

use serde::{Deserialize, Serialize};
use std::sync::{Arc, LazyLock};
use tablestack_engine::streams::{RawMessage, append};
use tablestack_engine::{
    Application, Database, Frozen, Handle, Header, Message, Outline, Sender, Service, Stored, System,
    Translation, Txn, Upgrade,
};
use tablestack_tables::{FrozenTables, LoadError, Persist, Sampler, Sink, Source, Sweep, Tables, digest};
use tablestack_wire::cluster::{ClusterMap, GetMap};
use tablestack_wire::content::Extent;
use tablestack_wire::procedure::{Invocation, ServiceId};
use tablestack_wire::streams::{Batch, Deliver};
use tablestack_wire::{Format, PartitionId, Refusal, Time};

const TILL: ServiceId = ServiceId(1);

static APPLICATION: LazyLock<Application> = LazyLock::new(|| {
    Application::of::<Till>("till").service(|it| it, |it, txn| (it, txn)).upgrading().build()
});

/// Each of its calls is one byte, which is an amount.
#[derive(Clone, Default)]
struct OldTill(System, OldTables);

#[derive(Clone, Default, FrozenTables)]
struct OldTables {
    payments: u32,
    #[dropped]
    euros: u32,
}

impl Frozen for OldTill {
    fn start(&mut self, _: PartitionId, _: Arc<ClusterMap>) {}
    fn begin(&mut self, _: Header) {}
    fn finish(&mut self) {}
    fn pack(&mut self, _: &mut Sweep) {}
    fn sample(&self, _: &mut Sampler) {}

    fn call(&mut self, invocation: &[u8], _: Option<Extent>) {
        self.1.payments += 1;
        self.1.euros += u32::from(invocation[0]);
    }

    fn outline(&self) -> Outline {
        let (partition, map, header) = (self.0.here(), self.0.shared_map().clone(), *self.0.header());
        Outline { partition, map, header, blobs: Default::default(), out_of_step: false }
    }

    fn snapshot(&self) -> Box<dyn Frozen> {
        Box::new(self.clone())
    }

    fn save(&self, sink: &mut dyn Sink) {
        self.0.save(sink);
        self.1.save(sink);
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.0.load(source).and_then(|()| self.1.load(source))
    }

    fn digests(&self) -> [[u8; 32]; 2] {
        [digest(&self.0), digest(&self.1)]
    }
}

#[derive(Clone, Default, Tables)]
struct Till {
    payments: u32,
    #[since(12)]
    cents: u32,
}

/// It was in euros, and is in cents.
#[derive(Serialize, Deserialize)]
struct Pay(u32);

impl Message for Pay {
    const TO: ServiceId = TILL;
}

impl Service for Till {
    const ID: ServiceId = TILL;
    const PROCEDURES: &[Stored<Till>] = &[Stored::message::<Pay>()];
    type Context<'a> = &'a mut Txn;
}

impl Handle<Till> for Pay {
    fn handle(self, till: &mut Till, _: &mut Txn, _: Sender) {
        till.payments += 1;
        till.cents += self.0;
    }
}

impl Upgrade for Till {
    type From = OldTill;

    fn convert(&mut self, old: &OldTill, _: &mut Txn) {
        self.cents = 100 * old.1.euros;
    }

    fn translate(message: RawMessage) -> Option<Vec<Translation>> {
        message.decode().map(|Pay(euros)| vec![Translation::new(&Pay(100 * euros))])
    }
}

fn batch(format: Format, message: Pay) -> Batch {
    let mut batches = Vec::new();
    append(&mut batches, &message);
    Batch { at: Time::default(), format, messages: batches.concat().into() }
}

#[test]
fn old_entries_are_replayed_and_then_rows_and_messages_are_converted() {
    [Format::FIRST_ROLLING, Format::CURRENT].into_iter().for_each(upgrade_to);
}

fn upgrade_to(format: Format) {
    let mut database = Database::blank(&APPLICATION);
    let read = APPLICATION.prepare(&Invocation::new(None, &GetMap)).unwrap();
    for euros in [2, 3] {
        database.begin(Header { format: Format::OLDEST, ..Header::default() });
        database.calls([(&[euros][..], None)]);
        database.finish();
    }
    assert!(database.has_chores(), "its leader logs the entry that upgrades it");
    assert_eq!(database.read(&read), Err(Refusal::Busy));

    let batches = vec![batch(Format::OLDEST, Pay(4)), batch(format, Pay(7))];
    let delivery = Deliver { from: PartitionId(1), after: 0, first: 0, batches };
    database.begin(Header { format, ..Header::default() });
    database.call(&Invocation::new(None, &delivery).0, None).unwrap();
    database.finish();
    let till = database.tables::<Till>();
    assert_eq!((till.payments, till.cents), (4, 907));
    assert!(database.read(&read).is_ok());
}
