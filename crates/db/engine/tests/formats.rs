//! A service whose call and message have gained a field in format 12 runs entries and batches of format 11.

use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use tablestack_engine::{Application, Database, Handle, Header, Message, Run, Sender, Service, Stored, Txn};
use tablestack_tables::{Tables, Tree};
use tablestack_wire::cluster::{ClusterMap, Store};
use tablestack_wire::limits::MAX_BATCH_BYTES;
use tablestack_wire::procedure::{Call, Invocation, ServiceId};
use tablestack_wire::streams::Deliver;
use tablestack_wire::{Format, NodeId, PartitionId, Refusal, Since, procedures};

const OLD: Format = Format(11);
const SENDER: PartitionId = PartitionId(0);
const RECEIVER: PartitionId = PartitionId(1);
const LEDGER: ServiceId = ServiceId(1);

static APPLICATION: LazyLock<Application> =
    LazyLock::new(|| Application::of::<Ledger>("ledger").service(|it| it, |it, txn| (it, txn)).build());

#[derive(Clone, Default, Tables)]
struct Ledger {
    #[table(key(amount), value(fee, handled_in))]
    payments: Tree<u8, (u8, Format)>,
}

/// It is both the call and the message that the call sends.
#[derive(Serialize, Deserialize)]
struct Pay {
    #[serde(with = "Since::<12>")]
    fee: u8,
    amount: u8,
    note: String,
}

procedures! {
    service LEDGER;
    0: Pay -> (), needs Administer to "pay";
}

impl Service for Ledger {
    const ID: ServiceId = LEDGER;
    const PROCEDURES: &[Stored<Ledger>] = &[Stored::call::<Pay>(), Stored::message::<Pay>()];
    type Context<'a> = &'a mut Txn;
}

impl Call for Pay {
    const IDEMPOTENT: bool = true;
}

impl Run<Ledger> for Pay {
    fn run(self, _: &mut Ledger, txn: &mut Txn) -> Result<(), Refusal> {
        txn.send(RECEIVER, &self);
        Ok(())
    }
}

impl Message for Pay {
    const TO: ServiceId = LEDGER;
}

impl Handle<Ledger> for Pay {
    fn handle(self, ledger: &mut Ledger, txn: &mut Txn, _: Sender) {
        ledger.payments.insert(self.amount, (self.fee, txn.format()));
    }
}

fn database(partition: PartitionId) -> Database {
    let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "host:1", "zone")], 1, 1, 1);
    Database::new(&APPLICATION, partition, map)
}

fn run(database: &mut Database, format: Format, call: &impl Call) {
    let Invocation(invocation) = format.during(|| Invocation::new(None, call));
    database.begin(Header { format, ..Header::default() });
    database.call(&invocation, None).unwrap();
    database.finish();
}

#[test]
fn batches_that_wait_across_an_upgrade_are_decoded_as_they_were_sent() {
    let (mut sender, mut receiver) = (database(SENDER), database(RECEIVER));
    let in_fragments = "x".repeat(2 * MAX_BATCH_BYTES);
    run(&mut sender, OLD, &Pay { fee: 9, amount: 1, note: String::new() });
    run(&mut sender, OLD, &Pay { fee: 9, amount: 2, note: in_fragments });
    run(&mut sender, Format::CURRENT, &Pay { fee: 9, amount: 3, note: String::new() });

    let batches: Vec<_> = sender.streams.outboxes[&RECEIVER].iter_from(0).cloned().collect();
    assert_eq!(batches[0].format, OLD);
    run(&mut receiver, Format::CURRENT, &Deliver { from: SENDER, after: 0, first: 0, batches });

    let payments: Vec<_> = receiver.tables::<Ledger>().payments.iter().copied().collect();
    let now = Format::CURRENT;
    assert_eq!(payments, [(1, (0, now)), (2, (0, now)), (3, (9, now))]);
    receiver.check().unwrap();
}

#[test]
fn a_procedure_knows_the_format_of_its_entry() {
    let mut database = database(RECEIVER);
    run(&mut database, OLD, &Pay { fee: 9, amount: 1, note: String::new() });
    assert_eq!(database.tables::<Ledger>().payments.get(&1), Some(&(0, OLD)));
}
