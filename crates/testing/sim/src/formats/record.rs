//! Making a fixture from the logs of simulated clusters, and from a [`script`].
//!
//! Whole logs would be too large to commit. So an excerpt is kept only where a log shows something for the first time:
//! a procedure, a kind of partition message, or a table with rows.

use super::fixture::{Excerpt, Fixture};
use super::{columns, run, scan, script};
use crate::sim::Sim;
use crate::{Climate, Fault, Scenario, simulate, storm_and_recovery};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_engine::streams::Messages;
use tablestack_kernel::OS;
use tablestack_protocol::procedure::{Opened, Procedure};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{NodeId, PartitionId, codec};
use tablestack_replica::{Config, Entry, LogRead};
use tablestack_tables::Table;
use tokio::time::sleep;

const SEEDS: u64 = 12;
const EXCERPT_ENTRIES: usize = 4;
/// The logs are searched once for each of these bounds on what an excerpt adds to the fixture, so small ones come first.
const EXCERPT_BYTES: [usize; 3] = [3 << 9, 3 << 10, 8 << 10];
/// A message that is no enum begins with some number, of which there are many.
const VARIANTS: u8 = 16;
const STORE: NodeId = NodeId(1);

type Logs = BTreeMap<PartitionId, BTreeMap<u64, Entry>>;

struct Recorder {
    fixture: Fixture,
    catalog: Vec<Table>,
    shown: BTreeSet<String>,
}

pub fn record() -> Fixture {
    let mut recorder =
        Recorder { fixture: Fixture::default(), catalog: OS.catalog(), shown: BTreeSet::new() };
    let mut histories = Vec::from(script::histories());
    for scenario in (0..SEEDS).map(scenario) {
        for (partition, log) in recorder.simulate(&scenario) {
            let log: Vec<Entry> = log.into_values().filter(|entry| !entry.body.is_empty()).collect();
            histories.push((Database::new(&OS, partition, scenario.setup().map()), log));
        }
    }
    for most_bytes in EXCERPT_BYTES {
        histories.iter().for_each(|(blank, log)| recorder.take_excerpts(blank.clone(), log, most_bytes));
    }
    recorder.print_gaps();
    recorder.fixture.columns = columns();
    recorder.fixture
}

/// Its one store never fails, so every entry that is written is committed.
fn scenario(seed: u64) -> Scenario {
    let drawn = Scenario::draw(seed);
    Scenario {
        stores: 1,
        replicas: 1,
        work_partitions: 3,
        climate: Climate::Storm,
        lanes: vec![vec![Fault::KillWorker, Fault::DismissWorker]],
        heavy: false,
        duels: seed.is_multiple_of(2),
        config: Config { checkpoint_interval: Duration::from_secs(10), ..Config::default() },
        ..drawn
    }
}

impl Recorder {
    fn simulate(&mut self, scenario: &Scenario) -> Logs {
        let mut logs = Logs::new();
        let outcome = simulate(scenario, false, async |sim| {
            tokio::select! {
                biased;
                () = copy_logs(sim, &mut logs) => {}
                () = storm_and_recovery(sim) => {}
            }
            let start = sim.world().stores.get_mut(&STORE).unwrap().disk.folder(PartitionId::MAP).start();
            let outline = start.log.zip(start.checkpoint.map(|checkpoint| checkpoint.mark));
            self.fixture.outlines.extend(outline.as_ref().map(codec::encode_versioned));
        });
        assert_eq!(outcome.violation, None);
        logs
    }

    fn take_excerpts(&mut self, mut database: Database, log: &[Entry], most_bytes: usize) {
        for entries in log.chunks(EXCERPT_ENTRIES) {
            let early = database.clone();
            let outputs = entries.iter().map(|entry| run(&mut database, entry)).collect();
            let mut news: BTreeSet<String> = entries.iter().flat_map(calls_and_messages).collect();
            news.extend(self.tables_with_rows(&database));
            news.retain(|it| !self.shown.contains(it));
            if news.is_empty() {
                continue;
            }
            let mut fixture = self.fixture.clone();
            let excerpt = Excerpt {
                shows: Vec::from_iter(news.iter().cloned()).join(", "),
                early: fixture.save(&early),
                entries: entries.to_vec(),
                outputs,
                late: fixture.save(&database),
                fingerprint: database.fingerprint(),
            };
            fixture.excerpts.push(excerpt);
            if codec::encode(&fixture).len() <= codec::encode(&self.fixture).len() + most_bytes {
                self.fixture = fixture;
                self.shown.extend(news);
            }
        }
    }

    fn tables_with_rows(&self, database: &Database) -> Vec<String> {
        let with_rows = self.catalog.iter().filter(|table| scan(database, table, &[]).next().is_some());
        with_rows.map(|table| table.name.into()).collect()
    }

    fn print_gaps(&self) {
        let calls = OS.procedures().iter().filter(|it| it.is_call).map(|it| it.signature.name);
        let all: Vec<&str> = self.catalog.iter().map(|table| table.name).chain(calls).collect();
        let gaps: Vec<_> = all.iter().filter(|&&name| !self.shown.contains(name)).collect();
        println!("of {} tables and calls, the fixture lacks {gaps:?}", all.len());
    }
}

/// Copies entries from the store's disk, sooner than any checkpoint can drop them. It never returns.
async fn copy_logs(sim: &Sim, logs: &mut Logs) {
    loop {
        sleep(Duration::from_millis(1)).await;
        let mut world = sim.world();
        let store = world.stores.get_mut(&STORE).unwrap();
        for &partition in &store.partitions {
            let log = logs.entry(partition).or_default();
            let range = log.len() as u64 + 1..u64::MAX;
            let read = LogRead { partition, range, max_bytes: usize::MAX, follower: None };
            log.extend(store.disk.folder(partition).read_log(&read).into_iter().map(|it| (it.index, it)));
        }
    }
}

/// Names an entry's calls, and the partition messages that they deliver. A message's first byte is mostly its variant.
fn calls_and_messages(entry: &Entry) -> Vec<String> {
    let mut names = Vec::new();
    let inflated = entry.inflate().expect("it has a body");
    for (invocation, _) in inflated.body().calls() {
        let Ok(call) = Opened::new(invocation) else { continue };
        let listed = OS.procedures().iter().find(|it| it.signature.id == call.procedure);
        names.extend(listed.map(|it| it.signature.name.into()));
        if call.procedure == Deliver::SIGNATURE.id {
            let delivery: Deliver = codec::decode(call.arguments).expect("a leader encoded it");
            for message in delivery.batches.iter().flat_map(Messages::of) {
                let variant = message.bytes.first().map_or(0, |&first| first.min(VARIANTS));
                names.push(format!("message {}.{}.{variant}", message.id.service.0, message.id.number));
            }
        }
    }
    names
}
