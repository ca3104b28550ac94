//! A job file is refused or accepted, calmly, and alike by all that read it. No store refuses what was accepted.

use crate::asks::{Client, bootstrap_map};
use crate::choices::Choices;
use crate::cost::Budget;
use crate::invent::Style;
use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::io::Cursor;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_jobfile::plan::{self, Chunk};
use tablestack_jobfile::{Error, check};
use tablestack_kernel::OS;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::frames::Ask;
use tablestack_protocol::limits::CALL_WEIGHT;
use tablestack_protocol::roles::Role;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{JobId, PartitionId, Time};

/// A planner begins with a table of 1 MiB.
const BUDGET: Budget =
    Budget { memory: (2 << 20, 64), time: (Duration::from_millis(200), Duration::from_micros(2)) };
/// Few, so that a small file has references between its blocks.
const BLOCK_LINES: u32 = 7;
/// A job that writes more is too slow to hash.
const HASHED_BYTES: u64 = 64 << 20;

const WORDS: [&str; 16] = [
    "",
    "\"",
    "\\",
    "\n",
    "{",
    "]",
    ",",
    "/",
    "/..",
    "0",
    "-",
    "1e9",
    "null",
    "\\u0000",
    "\\ud800",
    "18446744073709551616",
];
/// No shape has programs.
const PROGRAM: &str = r#"{"id": "x", "slots": 2, "priority": -1, "retries": 1, "exec": {"argv": ["cp", "in", "d/out"], "env": {"A": "b"}, "inputs": {"in": "/x/in"}, "outputs": {"d/out": "/x/out"}, "timeout_s": 1.5}}"#;

pub fn run(file: &[u8]) {
    let planned = BUDGET.spend(file.len(), "planning", || plan(file));
    let is_valid = check(Cursor::new(file.to_vec())).is_ok();
    assert_eq!(planned.is_ok(), is_valid, "checking and planning disagree");

    let chunks = planned.unwrap_or_default();
    if written_bytes(&chunks) <= HASHED_BYTES {
        assert!(Expected::of(Cursor::new(file.to_vec())).is_err() || is_valid, "a flawed job has answers");
    }
    submit(chunks);
}

fn plan(file: &[u8]) -> Result<Vec<Chunk>, Error> {
    let partitions: Vec<_> = bootstrap_map().of_kind(PartitionKind::Work).collect();
    let blocks = plan::whole(JobId(1), &partitions, plan::parse(file, BLOCK_LINES))?;
    Ok(blocks.into_iter().flat_map(|block| block.chunks).collect())
}

fn written_bytes(chunks: &[Chunk]) -> u64 {
    let tasks = chunks.iter().flat_map(|chunk| &chunk.call.tasks);
    let writes = tasks.flat_map(|task| match task.spec.work.decode().expect("a worker can read it") {
        Work::Sim { outputs, .. } | Work::Collect { outputs } => outputs.writes,
        _ => Vec::new(),
    });
    writes.map(|(_, bytes)| bytes).fold(0, u64::saturating_add)
}

fn submit(chunks: Vec<Chunk>) {
    let map = bootstrap_map();
    let mut databases: Vec<_> =
        map.partitions.keys().map(|&id| Database::new(&OS, id, map.clone())).collect();
    let mut client = Client::new(Style::new(&mut Choices::new(&[])));
    for Chunk { partition: partition @ PartitionId(at), call, .. } in chunks {
        let ask = client.ask(partition, call.into(), Bytes::new(), Time(0));
        let cost = OS.weigh(Role::Submitter, &ask);
        assert!(
            cost.as_ref().is_ok_and(|cost| cost.weight <= CALL_WEIGHT),
            "a store refuses a chunk: {cost:?}"
        );
        let Ask::Call { invocation, .. } = ask else { unreachable!("it was made from a call") };
        databases[usize::from(at)].call(&invocation.0, None).expect("a database saves what was planned");
    }
    for mut database in databases {
        database.finish();
        assert_eq!(database.check(), Ok(()));
    }
}

/// A generated job, harmed in a few places.
pub fn sample(random: &mut SmallRng) -> Vec<u8> {
    let shape = *Shape::SIMULATED.choose(random).expect("there are shapes");
    let mut file = Recipe::new(shape, 20, random.random()).to_vec();
    if random.random_ratio(1, 4) {
        file.extend(PROGRAM.as_bytes());
    }
    (0..random.random_range(1..4)).fold(file, |file, _| harm(file, random))
}

fn harm(mut file: Vec<u8>, random: &mut SmallRng) -> Vec<u8> {
    let mut lines: Vec<_> = file.split(|&byte| byte == b'\n').collect();
    let (at, line) = (random.random_range(0..file.len()), random.random_range(0..lines.len()));
    let replaced = at..file.len().min(at + random.random_range(0..4));
    match random.random_range(0..8) {
        0 => _ = file.splice(replaced, WORDS[random.random_range(0..WORDS.len())].bytes()),
        1 => _ = file.splice(replaced, [random.random()]),
        // These often leave valid lines, with other references between them.
        2 | 3 => {
            let digit = file[at..].iter_mut().find(|byte| byte.is_ascii_digit());
            digit.into_iter().for_each(|digit| *digit = random.random_range(b'0'..=b'9'));
        }
        4 | 5 => {
            let other = random.random_range(0..lines.len());
            lines.swap(line, other);
            file = lines.join(&b'\n');
        }
        _ => {
            lines.remove(line);
            file = lines.join(&b'\n');
        }
    }
    file
}
