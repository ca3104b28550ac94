//! What the kernel alone costs for each task of a job, on one replica.
//!
//!     cargo bench -p tablestack-kernel -- [SHAPE [TASKS] | /PATH/OF/JOB.jsonl]
//!
//! All partitions run on this thread in made-up time, without Raft or I/O, and only the time inside
//! them counts. It is for profiling: bytes are zeros and nothing is verified. `tablestack bench` is
//! the measure of the system.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tablestack_jobfile::generate::Recipe;
use tablestack_jobfile::plan::{Parsed, Planner, parse};
use tablestack_kernel::{Header, Kernel, streams};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::{Address, Extent, NewContent, Segment};
use tablestack_protocol::exchange::{Assignment, Effects, Exchange, Opening, Outcome, Report, Worker};
use tablestack_protocol::files::FileOp;
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::procedures::{Call, Invocation};
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{GrantId, JobId, NodeId, PartitionId, Stamp, Time, WorkerId, codec};
use tablestack_tables::{PatchWriter, Persist};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITIONS: u16 = 16;
const WORKERS_EACH: u64 = 125;
const SLOTS: u32 = 64;
/// Each partition applies one entry a round.
const ROUND_MS: u64 = 5;
const TASKS_A_ROUND: u64 = 1500;
const ROUNDS_A_PATCH: u64 = 2000 / ROUND_MS;
/// It goes on after the last result, until the idle loans of files have gone back.
const ROUNDS_AFTER: u64 = 3000 / ROUND_MS;
const JOB: JobId = JobId(1);

#[derive(Default)]
struct Cluster {
    round: u64,
    /// The calls for each partition's next entry.
    calls: BTreeMap<PartitionId, Vec<Call>>,
    /// Reports, by the round in which their tasks end.
    reports: BTreeMap<u64, BTreeMap<(PartitionId, GrantId), Vec<Report>>>,
    /// The image from which each partition's next patch leads.
    images: BTreeMap<PartitionId, Kernel>,
    inside: Duration,
    longest_entry: Duration,
    patching: Duration,
    logged_bytes: usize,
    patch_bytes: usize,
    records: usize,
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

fn main() {
    let (name, file) = job_file();
    let tasks = file.iter().filter(|&&byte| byte == b'\n').count() as u64;
    let partitions: Vec<_> = (1..=PARTITIONS).map(PartitionId).collect();
    let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, PARTITIONS, 0);
    let mut kernels: Vec<_> =
        partitions.iter().map(|&partition| Kernel::new(partition, map.clone())).collect();
    let mut planner = Planner::new(JOB, &partitions);
    let plan = |block: Parsed| (block.tasks(), planner.add(block, &[]).expect("a valid job"));
    let mut blocks = parse(&file[..], 4096).flatten().map(plan).collect::<Vec<_>>().into_iter();

    let (mut cluster, mut submitted) = (Cluster::default(), 0);
    let done = |kernel: &Kernel| kernel.scheduler.parts.get(&JOB).map_or(0, |part| part.progress.done);
    let mut rounds_left = ROUNDS_AFTER;
    while rounds_left > 0 {
        rounds_left -= u64::from(kernels.iter().map(done).sum::<u64>() == tasks);
        while submitted <= cluster.round * TASKS_A_ROUND
            && let Some((tasks, chunks)) = blocks.next()
        {
            submitted += u64::from(tasks);
            chunks.into_iter().for_each(|chunk| cluster.call(chunk.partition, chunk.call));
        }
        cluster.exchange();
        kernels.iter_mut().for_each(|kernel| cluster.apply(kernel));
        if cluster.round.is_multiple_of(ROUNDS_A_PATCH) {
            kernels.iter().for_each(|kernel| cluster.patch(kernel));
        }
        cluster.round += 1;
    }
    cluster.report(&name, tasks as f64);
}

impl Cluster {
    fn report(&self, name: &str, tasks: f64) {
        let micros = |time: Duration| time.as_secs_f64() * 1e6 / tasks;
        let [logged, patched, records] =
            [self.logged_bytes, self.patch_bytes, self.records].map(|count| count as f64 / tasks);
        println!("{name}: {} rounds, and {:.0?} for the longest entry", self.round, self.longest_entry);
        println!("  a task: {:.2} µs, {logged:.0} bytes of calls, {records:.2} records", micros(self.inside));
        println!("  in patches: {:.2} µs, {patched:.0} bytes", micros(self.patching));
    }

    fn patch(&mut self, kernel: &Kernel) {
        let (started, mut no_parts) = (Instant::now(), drop);
        let mut writer = PatchWriter::new(usize::MAX, usize::MAX, &mut no_parts);
        if let Some(earlier) = self.images.insert(kernel.partition(), kernel.clone()) {
            kernel.diff(&earlier, &mut writer);
        }
        self.patch_bytes += writer.finish().map_or(0, |patch| patch.bytes());
        self.patching += started.elapsed();
    }

    fn call(&mut self, partition: PartitionId, call: impl Into<Call>) {
        self.calls.entry(partition).or_default().push(call.into());
    }

    /// Workers report what has ended, and otherwise renew their grants twice a second. None ever moves.
    fn exchange(&mut self) {
        let mut due = self.reports.remove(&self.round).unwrap_or_default();
        for worker in (0..WORKERS_EACH * u64::from(PARTITIONS))
            .filter(|worker| self.round == 0 || worker % 100 == self.round % 100)
        {
            let partition = PartitionId(1 + (worker / WORKERS_EACH) as u16);
            due.entry((partition, GrantId { worker: WorkerId(worker), stay: 1 })).or_default();
        }
        for ((partition, grant), reports) in due {
            let worker = || Worker { name: "worker".into(), node: "node".into(), slots: SLOTS };
            let opening = (self.round == 0).then(|| Opening { worker: worker(), at: Time(1) });
            let lent = SLOTS.into();
            self.call(
                partition,
                Exchange { grant, opening, lent, leaving: false, resend_from: None, renewals: 0, reports },
            );
        }
    }

    fn apply(&mut self, kernel: &mut Kernel) {
        let partition = kernel.partition();
        let calls = self.calls.remove(&partition).unwrap_or_default();
        let calls: Vec<_> =
            calls.into_iter().map(|call| codec::encode(&Invocation { id: None, call })).collect();
        self.logged_bytes += calls.iter().map(|call| call.len()).sum::<usize>();
        let stamp = Stamp { time: Time(1 + self.round * ROUND_MS * 1000), ..Stamp::default() };
        let segment = Segment { term: 1, number: self.round as u32 };

        let started = Instant::now();
        kernel.begin(Header {
            stamp,
            term: 1,
            ticks: self.round.is_multiple_of(100 / ROUND_MS).into(),
            ..Header::default()
        });
        for (position, call) in (0..).zip(&calls) {
            let attachment =
                Extent { address: Address { segment, offset: position << 16 }, len: 1 << 16, checksum: 0 };
            let _ = kernel.call(call, Some(attachment));
        }
        let notices = kernel.finish();
        let took = started.elapsed();
        (self.inside, self.longest_entry) = (self.inside + took, self.longest_entry.max(took));

        for orders in notices.into_iter().flat_map(|(grant, from)| kernel.orders(grant, from)) {
            orders
                .assignments
                .into_iter()
                .for_each(|assignment| self.run(partition, orders.grant, assignment));
        }
        for (to, outbox) in kernel.outboxes().filter(|(_, outbox)| !outbox.is_empty()) {
            self.records += outbox.iter_from(0).flat_map(streams::records).count();
            let parcels = outbox.iter_from(0).cloned().collect();
            self.call(to, Deliver { from: partition, after: outbox.first(), first: outbox.first(), parcels });
        }
        self.call(
            partition,
            Trim { delivered: kernel.outboxes().map(|(to, outbox)| (to, outbox.end())).collect() },
        );
    }

    fn run(&mut self, partition: PartitionId, grant: GrantId, assignment: Assignment) {
        let (sleep_ms, outputs) = match assignment.work.decode().expect("the planner encoded it") {
            Work::Sim { sleep_ms, outputs } => (sleep_ms, outputs),
            Work::Collect { outputs } => (0, outputs),
            Work::Exec(_) | Work::Python { .. } => unreachable!("no shape has programs"),
        };
        let mut report =
            Report { ticket: assignment.ticket, part: 0, effects: Effects::default(), outcome: None };
        if assignment.step.is_some_and(|step| !step.last) {
            report.outcome = Some(Outcome::Stepped { state: vec![0; 32].into() });
        } else {
            let content = |size| NewContent::Attached { offset: 0, len: size as u32, checksum: u32::MAX };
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
        let ends = self.reports.entry(self.round + 1 + sleep_ms / ROUND_MS).or_default();
        ends.entry((partition, grant)).or_default().push(report);
    }
}
