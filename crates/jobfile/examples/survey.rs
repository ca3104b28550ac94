//! Plans a job file, and tells how fast that was, and how local and even the placement is.
//!
//!     cargo run --release -p tablestack-jobfile --example survey -- JOB.jsonl [PARTITIONS]

use cpu_time::{ProcessTime, ThreadTime};
use foldhash::HashMap;
use std::fs::File;
use std::time::Instant;
use tablestack_jobfile::BLOCK_LINES;
use tablestack_jobfile::plan::{Chunk, Placed, Planner, parse_in_parallel};
use tablestack_protocol::jobs::Advice;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{JobId, PartitionId, path};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About a second of the night. Balance is judged in each stretch of this many tasks.
const STRETCH: u64 = 1 << 17;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[derive(Default)]
struct Share {
    remote: u64,
    all: u64,
}

impl Share {
    fn count(&mut self, remote: bool) {
        self.remote += u64::from(remote);
        self.all += 1;
    }

    fn percent(&self) -> f64 {
        100.0 * self.remote as f64 / self.all.max(1) as f64
    }
}

#[derive(Default)]
struct Quality {
    messages: Share,
    edges: Share,
    /// A write crosses if its directory's first writer is elsewhere. Directories that spread are not allowed for.
    writes: Share,
    makers: HashMap<String, PartitionId>,
    loads: HashMap<PartitionId, u64>,
    /// The busiest partition's share of each stretch.
    stretches: Vec<f64>,
}

impl Quality {
    fn add(&mut self, block: Placed) {
        block.chunks.iter().for_each(|chunk| self.count(chunk));
        let sum: u64 = self.loads.values().sum();
        if sum >= STRETCH {
            self.stretches
                .push(self.loads.drain().map(|(_, load)| load).max().unwrap_or(0) as f64 / sum as f64);
        }
    }

    fn count(&mut self, &Chunk { partition, ref call, .. }: &Chunk) {
        *self.loads.entry(partition).or_default() += call.tasks.len() as u64;
        call.edges.iter().for_each(|(_, to)| self.edges.count(to.partition != partition));
        for task in &call.tasks {
            task.spec.receivers.iter().for_each(|to| self.messages.count(to.partition != partition));
            let Ok(Work::Sim { outputs, .. } | Work::Collect { outputs }) = task.spec.work.decode() else {
                continue;
            };
            for (directory, _) in outputs.writes.iter().filter_map(|(file, _)| path::split(file.as_str())) {
                self.writes.count(*self.makers.entry(directory.into()).or_insert(partition) != partition);
            }
        }
    }
}

/// Returns the number of tasks.
fn plan(file: &str, partitions: u16, mut take: impl FnMut(Placed)) -> Result<u64> {
    let mut planner = Planner::new(JobId(1), &(0..partitions).map(PartitionId).collect::<Vec<_>>());
    for block in parse_in_parallel(File::open(file)?, BLOCK_LINES) {
        planner
            .add(block?, &Advice { may_wait: true, follows_names: true, ..Advice::default() })?
            .into_iter()
            .for_each(&mut take);
    }
    Ok(planner.finish()?)
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let file = arguments.next().ok_or("name a job file")?;
    let partitions: u16 = arguments.next().map_or(Ok(16), |count| count.parse())?;

    // A submitter too drops its chunks on other threads.
    let (started, process, thread) = (Instant::now(), ProcessTime::now(), ThreadTime::now());
    let tasks = plan(&file, partitions, |block| rayon::spawn(|| drop(block)))? as f64;
    let [all, serial] = [process.elapsed(), thread.elapsed()].map(|time| time.as_secs_f64() * 1e6 / tasks);
    print!(
        "{:.0} tasks/s; {all:.2} µs a task, {serial:.2} on one thread; ",
        tasks / started.elapsed().as_secs_f64()
    );

    let mut quality = Quality::default();
    plan(&file, partitions, |block| quality.add(block))?;
    let [messages, edges, writes] = [&quality.messages, &quality.edges, &quality.writes].map(Share::percent);
    print!("crossing: {messages:.1}% of messages, {edges:.1}% of edges, {writes:.1}% of writes; ");
    let stretches = quality.stretches.iter().map(|share| share * f64::from(partitions));
    let mean = stretches.clone().sum::<f64>() / stretches.len().max(1) as f64;
    println!(
        "busiest partition over the mean: {mean:.2} on average, {:.2} at worst",
        stretches.fold(0.0, f64::max)
    );
    Ok(())
}
