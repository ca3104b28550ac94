//! What a record costs, and how long a lookup takes among many.
//!
//!     cargo bench -p tablestack-lineage --bench records -- [TASKS]
//!
//! Each task reads a file that all share and the output of a random earlier task, and writes one file. The lookups find
//! their pages packed. There is no Raft, disk or network.

#![allow(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::time::Instant;
use tablestack_engine::Txn;
use tablestack_lineage::{Access, Finished, Lineage, Recorder, Version};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::{Inode, JobId, PartitionId, codec};
use tablestack_tables::{Persist, Sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PARTITIONS: u64 = 64;
const LOOKUPS: u64 = 1000;

fn output(task: u64) -> Inode {
    Inode::new(PartitionId((task % PARTITIONS) as u16), 2 * (task / PARTITIONS) + 2)
}

fn finished(task: u64) -> Finished {
    let access = |wrote, task| Access {
        wrote,
        path: format!("/project/aligned/sample-{task}.bam"),
        version: Version::File(output(task)),
    };
    let earlier = stable_hash(&task.to_string()) % task;
    let command = Some("bwa mem -t 1 reference.fa in.bam -o out.bam".into());
    let accesses = vec![access(false, 0), access(false, earlier), access(true, task)];
    Finished {
        job: JobId(1),
        task: format!("align-{task}").into(),
        worker: "worker-17".into(),
        command,
        accesses,
    }
}

fn main() {
    let tasks = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(1_000_000u64);
    let (mut partitions, mut txn) = (vec![Lineage::default(); PARTITIONS as usize], Txn::default());
    let started = Instant::now();
    for task in 1..=tasks {
        let mut recorder = Recorder::from(&mut partitions[(task % PARTITIONS) as usize]);
        recorder.record(&mut txn, Inode(output(task).0 + 1), finished(task));
    }
    println!("{:?} a record, with making its strings", started.elapsed() / tasks as u32);
    println!("{} bytes a record, encoded", codec::encode(&partitions[1]).len() as u64 * PARTITIONS / tasks);
    partitions
        .iter_mut()
        .for_each(|lineage| _ = Sweep::default().step_with(usize::MAX, |sweep| lineage.pack(sweep)));

    for (wrote, what) in [(true, "a version's writer"), (false, "a version's readers on all partitions")] {
        let (started, mut found) = (Instant::now(), 0);
        for version in (1..=LOOKUPS).map(|it| output(it * tasks / LOOKUPS)) {
            let asked = partitions
                .iter()
                .enumerate()
                .filter(|(at, _)| !wrote || *at == usize::from(version.maker().0));
            for (_, lineage) in asked {
                let records = lineage.candidates(&Version::File(version), wrote);
                found += records.into_iter().flat_map(|record| lineage.accesses(record)).count();
            }
        }
        println!("{:?} for {what} ({found} rows in all)", started.elapsed() / LOOKUPS as u32);
    }
}
