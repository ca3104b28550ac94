//! What the kernel alone costs for each task of a job, on one replica.
//!
//!     [PARTITIONS=16] [HOP_MS=0] cargo bench -p tablestack-kernel --bench shapes -- [SHAPE [TASKS] | /PATH/OF/JOB.jsonl]
//!
//! All partitions run on this thread in made-up time, without Raft or I/O, and only the time inside
//! them counts. It is for profiling: bytes are zeros and nothing is verified. `tablestack bench` is
//! the measure of the system.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tablestack_engine::streams::{Messages, RawMessage};
use tablestack_engine::{Database, Header};
use tablestack_files::FileMessage;
use tablestack_jobfile::generate::Recipe;
use tablestack_jobfile::plan::{Placed, parse, whole};
use tablestack_kernel::{OS, Os};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, Extent, NewContent, Segment};
use tablestack_protocol::exchange::{
    Assignment, Assignments, Effects, Exchange, Opening, Outcome, Particulars, Report, Worker,
};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::procedure::{Call, Invocation};
use tablestack_protocol::procedures::FILES;
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{Format, JobId, NodeId, PartitionId, SessionId, Stamp, Time, WorkerId, codec};
use tablestack_tables::{DeltaWriter, Persist};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WORKERS: u64 = 2000;
const SLOTS: u32 = 64;
/// Each partition applies one entry a round.
const ROUND_MS: u64 = 5;
const TASKS_A_ROUND: u64 = 1500;
const ROUNDS_A_DELTA: u64 = 2000 / ROUND_MS;
const ROUNDS_A_CENSUS: u64 = 100 / ROUND_MS;
/// It goes on after the last result, until the idle loans of files have gone back.
const ROUNDS_AFTER: u64 = 3000 / ROUND_MS;
const BLOCKS_A_STRETCH: usize = 32;
const JOB: JobId = JobId(1);

#[derive(Default)]
struct Cluster {
    partitions: u64,
    /// For how many rounds a batch is on its way, and the batches by the round in which they arrive.
    hop_rounds: u64,
    deliveries: BTreeMap<u64, Vec<(PartitionId, Deliver)>>,
    round: u64,
    /// The calls for each partition's next entry.
    calls: BTreeMap<PartitionId, Vec<Invocation>>,
    /// Reports, by the round in which their tasks end.
    reports: BTreeMap<u64, BTreeMap<(PartitionId, SessionId), Vec<Report>>>,
    /// The snapshot against which each partition's next delta is made.
    snapshots: BTreeMap<PartitionId, Database>,
    inside: Duration,
    longest_entry: Duration,
    taking_deltas: Duration,
    logged_bytes: usize,
    delta_bytes: usize,
    messages: usize,
    /// The partition messages about names, with the name and count of each variant.
    file_messages: BTreeMap<u8, (String, usize)>,
    /// The most rows of each kind that all partitions had at one time.
    most_rows: BTreeMap<&'static str, usize>,
}

fn job_file() -> (String, Vec<u8>) {
    let mut arguments = std::env::args().skip(1).filter(|argument| argument != "--bench");
    let name = arguments.next().unwrap_or("night".into());
    let tasks = arguments.next().map_or(2_000_000, |tasks| tasks.parse().expect("a number of tasks"));
    let file = match name.parse() {
        Ok(shape) => Recipe::new(shape, tasks, 1).to_vec(),
        Err(_) => std::fs::read(&name).expect("a shape or a job file"),
    };
    (name, file)
}

fn setting(name: &str, default: u16) -> u16 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// The busiest partition's tasks over the mean, in the average stretch of blocks.
fn unevenness(blocks: &[Placed], partitions: u16) -> String {
    let busiest = blocks.chunks(BLOCKS_A_STRETCH).map(|stretch| {
        let mut tasks = BTreeMap::<_, usize>::new();
        for chunk in stretch.iter().flat_map(|block| &block.chunks) {
            *tasks.entry(chunk.partition).or_default() += chunk.call.tasks.len();
        }
        tasks.into_values().max().unwrap_or(0)
    });
    let mean = blocks.iter().map(|block| f64::from(block.tasks)).sum::<f64>() / f64::from(partitions);
    format!("the busiest partition has {:.2} times the mean", busiest.sum::<usize>() as f64 / mean)
}

fn main() {
    Format::CURRENT.agree();
    let (name, file) = job_file();
    let tasks = file.iter().filter(|&&byte| byte == b'\n').count() as u64;
    let count = setting("PARTITIONS", 16);
    let partitions: Vec<_> = (1..=count).map(PartitionId).collect();
    let map = ClusterMap::bootstrap(vec![Store::new(NodeId(1), "nowhere", "")], 1, count, 0);
    let mut databases: Vec<_> =
        partitions.iter().map(|&partition| Database::new(&OS, partition, map.clone())).collect();
    let mut blocks = whole(JOB, &partitions, parse(&file[..], 4096)).expect("a valid job").into_iter();

    println!("{}", unevenness(blocks.as_slice(), count));

    let hop_rounds = u64::from(setting("HOP_MS", 0)) / ROUND_MS;
    let mut cluster = Cluster { partitions: count.into(), hop_rounds, ..Cluster::default() };
    let mut submitted = 0;
    let done = |database: &Database| {
        database.tables::<Os>().scheduler.parts.get(&JOB).map_or(0, |part| part.progress.done)
    };
    let mut rounds_left = ROUNDS_AFTER;
    while rounds_left > 0 {
        rounds_left -= u64::from(databases.iter().map(done).sum::<u64>() == tasks);
        while submitted <= cluster.round * TASKS_A_ROUND
            && let Some(Placed { tasks, chunks }) = blocks.next()
        {
            submitted += u64::from(tasks);
            chunks.into_iter().for_each(|chunk| cluster.call(chunk.partition, chunk.call));
        }
        cluster.exchange();
        databases.iter_mut().for_each(|database| cluster.apply(database));
        if cluster.round.is_multiple_of(ROUNDS_A_DELTA) {
            databases.iter().for_each(|database| cluster.delta(database));
        }
        if cluster.round.is_multiple_of(ROUNDS_A_CENSUS) {
            cluster.count_rows(&databases);
        }
        cluster.round += 1;
    }
    cluster.report(&name, tasks as f64);
}

impl Cluster {
    fn report(&self, name: &str, tasks: f64) {
        let micros = |time: Duration| time.as_secs_f64() * 1e6 / tasks;
        let [logged, with_delta, messages] =
            [self.logged_bytes, self.delta_bytes, self.messages].map(|count| count as f64 / tasks);
        println!("{name}: {} rounds, and {:.0?} for the longest entry", self.round, self.longest_entry);
        println!(
            "  a task: {:.2} µs, {logged:.0} bytes of calls, {messages:.2} partition messages",
            micros(self.inside)
        );
        println!("  in deltas: {:.2} µs, {with_delta:.0} bytes", micros(self.taking_deltas));
        let kinds =
            self.file_messages.values().map(|(kind, count)| format!("{:.2} {kind}", *count as f64 / tasks));
        println!("  about names: {}", kinds.collect::<Vec<_>>().join(", "));
        let rows = self.most_rows.iter().filter(|(_, rows)| **rows as f64 >= tasks / 100.0);
        println!(
            "  most rows: {}",
            rows.map(|(kind, rows)| format!("{rows} {kind}")).collect::<Vec<_>>().join(", ")
        );
    }

    fn count_rows(&mut self, databases: &[Database]) {
        let mut rows = BTreeMap::new();
        for (kind, count) in databases.iter().flat_map(Database::census) {
            *rows.entry(kind).or_default() += count;
        }
        for (kind, count) in rows {
            let most = self.most_rows.entry(kind).or_default();
            *most = (*most).max(count);
        }
    }

    fn count_message(&mut self, message: RawMessage) {
        self.messages += 1;
        if message.id.service == FILES {
            let debug = || format!("{:?}", message.decode::<FileMessage>().expect("a message about names"));
            let name = || debug().chars().take_while(char::is_ascii_alphabetic).collect();
            self.file_messages.entry(message.bytes[0]).or_insert_with(|| (name(), 0)).1 += 1;
        }
    }

    fn delta(&mut self, database: &Database) {
        let (started, mut no_parts) = (Instant::now(), drop);
        let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut no_parts);
        if let Some(earlier) = self.snapshots.insert(database.here(), database.clone()) {
            database.diff(&earlier, &mut writer);
        }
        self.delta_bytes += writer.finish().map_or(0, |delta| delta.bytes());
        self.taking_deltas += started.elapsed();
    }

    fn call(&mut self, partition: PartitionId, call: impl Call) {
        self.calls.entry(partition).or_default().push(Invocation::new(None, &call));
    }

    /// Workers report what has ended, and otherwise renew their sessions twice a second. None ever moves.
    fn exchange(&mut self) {
        let mut due = self.reports.remove(&self.round).unwrap_or_default();
        for worker in (0..WORKERS).filter(|worker| self.round == 0 || worker % 100 == self.round % 100) {
            let partition = PartitionId(1 + (worker * self.partitions / WORKERS) as u16);
            due.entry((partition, SessionId { worker: WorkerId(worker), stay: 1 })).or_default();
        }
        for ((partition, session), reports) in due {
            let worker = || Worker {
                name: "worker".into(),
                node: "node".into(),
                slots: SLOTS,
                equipment: Default::default(),
            };
            let opening = (self.round == 0).then(|| Opening { worker: worker(), at: Time(1), rests: false });
            let lent = SLOTS.into();
            self.call(
                partition,
                Exchange {
                    session,
                    opening,
                    lent,
                    reserve: 0,
                    leaving: false,
                    goes_on: false,
                    resend_from: None,
                    renewals: 0,
                    reports,
                    lent_amounts: Default::default(),
                    widest_elsewhere: 0,
                },
            );
        }
    }

    fn apply(&mut self, database: &mut Database) {
        let partition = database.here();
        let calls = self.calls.remove(&partition).unwrap_or_default();
        self.logged_bytes += calls.iter().map(|call| call.0.len()).sum::<usize>();
        let stamp = Stamp { time: Time(1 + self.round * ROUND_MS * 1000), ..Stamp::default() };
        let term = self.round as u32;
        let blob = |number: u32| Extent {
            address: Address { segment: Segment { term, number }, offset: 0 },
            len: u32::MAX,
            checksum: 0,
        };

        let started = Instant::now();
        database.begin(Header {
            stamp,
            term: 1,
            ticks: self.round.is_multiple_of(100 / ROUND_MS).into(),
            ..Header::default()
        });
        database.calls(calls.iter().zip(0..).map(|(call, position)| (&call.0[..], Some(blob(position)))));
        let notices = database.finish();
        let pushes: Vec<_> =
            notices.into_iter().flat_map(|(to, from)| database.pushes(to, from, &|_| None)).collect();
        let took = started.elapsed();
        (self.inside, self.longest_entry) = (self.inside + took, self.longest_entry.max(took));

        for push in pushes {
            let assignments: Assignments = codec::decode(&push).expect("the scheduler encoded it");
            assignments
                .assignments
                .into_iter()
                .for_each(|assignment| self.run(partition, assignments.session, assignment));
        }
        for (to, outbox) in database.outboxes().filter(|(_, outbox)| !outbox.is_empty()) {
            outbox.iter_from(0).flat_map(Messages::of).for_each(|message| self.count_message(message));
            let batches = outbox.iter_from(0).cloned().collect();
            let delivery = Deliver { from: partition, after: outbox.first(), first: outbox.first(), batches };
            self.deliveries.entry(self.round + self.hop_rounds).or_default().push((to, delivery));
        }
        for (to, delivery) in self.deliveries.remove(&self.round).unwrap_or_default() {
            self.call(to, delivery);
        }
        self.call(
            partition,
            Trim { delivered: database.outboxes().map(|(to, outbox)| (to, outbox.end())).collect() },
        );
    }

    fn run(&mut self, partition: PartitionId, session: SessionId, assignment: Assignment) {
        let (sleep_ms, outputs) = match assignment.work.decode().expect("the planner encoded it") {
            Work::Sim { sleep_ms, outputs } => (sleep_ms, outputs),
            Work::Collect { outputs } => (0, outputs),
            Work::Exec(_) | Work::Python { .. } => unreachable!("no shape has programs"),
        };
        let ends = self.reports.entry(self.round + 1 + sleep_ms / ROUND_MS).or_default();
        let reports = ends.entry((partition, session)).or_default();
        let mut report = Report {
            lease_id: assignment.lease_id,
            part: 0,
            effects: Effects::default(),
            outcome: None,
            worked: None,
        };
        if matches!(&assignment.particulars, Particulars::Step(step) if !step.last) {
            report.outcome = Some(Outcome::Stepped { state: vec![0; 32].into() });
        } else {
            // The values of a call must not overlap, and must come in order.
            let mut values = reports.iter().map(|earlier| earlier.effects.files.len() as u32).sum::<u32>()..;
            let mut offset = || values.next().unwrap_or(0) << 16;
            let mut content =
                |size| NewContent::InBlob { offset: offset(), len: size as u32, checksum: u32::MAX };
            let Effects { files, sends, .. } = &mut report.effects;
            files.extend(outputs.writes.into_iter().map(|(path, size)| FileOp::Write {
                path,
                content: content(size),
                replace: false,
            }));
            files.extend(outputs.renames.into_iter().map(|(from, to)| FileOp::Rename {
                from,
                to,
                replace: false,
            }));
            files.extend(outputs.deletes.into_iter().map(|path| FileOp::Delete { path, recursive: true }));
            let send = |(to, size)| Outgoing {
                to: Receiver::Task(to),
                body: Body::Inline(vec![0; size as usize].into()),
            };
            sends.extend(assignment.receivers.into_iter().zip(outputs.sends).map(send));
            report.outcome = Some(Outcome::Done { result: [0; 32] });
        }
        reports.push(report);
    }
}
