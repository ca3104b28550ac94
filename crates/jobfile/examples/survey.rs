//! Plans a job file, and tells how fast that was, and how local and even the placement is.
//!
//!     cargo run --release -p tablestack-jobfile --example survey -- JOB.jsonl [PARTITIONS]

use std::fs::File;
use std::io::BufReader;
use std::time::Instant;
use tablestack_jobfile::BLOCK_LINES;
use tablestack_jobfile::plan::{Planner, parse_in_parallel};
use tablestack_protocol::{JobId, PartitionId};

/// About a second of the night. Balance is judged in each stretch of this many tasks.
const STRETCH: u64 = 1 << 17;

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

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let file = BufReader::with_capacity(1 << 20, File::open(arguments.next().ok_or("name a job file")?)?);
    let count: u16 = arguments.next().map_or(Ok(16), |count| count.parse())?;
    let mut planner = Planner::new(JobId(1), &(0..count).map(PartitionId).collect::<Vec<_>>());
    let (mut messages, mut edges) = (Share::default(), Share::default());
    let (mut loads, mut stretches) = (vec![0u64; count.into()], Vec::new());
    let started = Instant::now();
    for block in parse_in_parallel(file, BLOCK_LINES) {
        for chunk in planner.add(block?, &[])? {
            loads[usize::from(chunk.partition.0)] += chunk.call.tasks.len() as u64;
            let receivers = chunk.call.tasks.iter().flat_map(|task| &task.spec.receivers);
            receivers.for_each(|to| messages.count(to.partition != chunk.partition));
            chunk.call.edges.iter().for_each(|(_, to)| edges.count(to.partition != chunk.partition));
        }
        let sum: u64 = loads.iter().sum();
        if sum >= STRETCH {
            stretches.push(*loads.iter().max().unwrap_or(&0) as f64 * f64::from(count) / sum as f64);
            loads.fill(0);
        }
    }
    print!("{:.0} tasks/s; ", planner.finish()? as f64 / started.elapsed().as_secs_f64());
    let mean = stretches.iter().sum::<f64>() / stretches.len().max(1) as f64;
    let worst = stretches.into_iter().fold(0.0, f64::max);
    print!("crossing: {:.1}% of messages, {:.1}% of edges; ", messages.percent(), edges.percent());
    println!("busiest partition over the mean: {mean:.2} on average, {worst:.2} at worst");
    Ok(())
}
