//! Job files: those of the real generator, and some that are meant to go wrong.

use crate::Scenario;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use std::io::Cursor;
use tablestack_jobfile::expected::Expected;
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_protocol::limits::{
    BLOCK_BYTES, INLINE_BODY_BYTES, MAX_BLOB_CONTENT_BYTES, MAX_MESSAGE_BYTES, PAGE_ROWS,
};
use tablestack_sim_core::chance::pick;

/// A job that writes more than this is drawn again.
const MAX_FILE_BYTES: u64 = 6 << 20;

pub struct Script {
    pub file: Vec<u8>,
    /// The directory that all its files are in.
    pub root: String,
}

impl Script {
    pub fn new(root: String, lines: impl IntoIterator<Item = Value>) -> Script {
        Script { root, file: lines.into_iter().flat_map(|line| format!("{line}\n").into_bytes()).collect() }
    }

    pub fn expected(&self) -> Expected {
        Expected::of(Cursor::new(self.file.clone())).expect("the script is a valid job")
    }
}

/// A job of any shape, of a size that the cluster gets through in some seconds.
pub fn generated(scenario: &Scenario, random: &mut SmallRng) -> Script {
    loop {
        let shape = pick(random, Shape::SIMULATED);
        let most = match shape {
            Shape::Bytes => 12,
            _ if scenario.heavy => 5000,
            _ => (12 * scenario.slots()).clamp(24, 100),
        };
        let mut recipe =
            Recipe::new(shape, random.random_range(most / 4..=most), random.random::<u32>().into());
        recipe.depth = 20;
        // A group never changes a result, and smaller ones make most things cross partitions.
        let groups = pick(random, &[None, Some(4), Some(1000)]);
        let (file, mut bytes) = (recipe.to_vec(), 0);
        let lines =
            serde_json::Deserializer::from_slice(&file).into_iter().flatten().map(|mut line: Value| {
                if let Some(groups) = groups {
                    line["group"] = random.random_range(0..groups).to_string().into();
                }
                if let Some(slots) = line["slots"].as_u64() {
                    line["slots"] = slots.min(scenario.widest_worker().into()).into();
                }
                let writes = line["sim"]["writes"].as_array().into_iter().flatten();
                bytes += writes.filter_map(|write| write["bytes"].as_u64()).sum::<u64>();
                line
            });
        let script = Script::new(format!("/{shape}-{}", recipe.seed), lines);
        if bytes <= MAX_FILE_BYTES {
            return script;
        }
    }
}

/// A random graph, some of whose tasks cannot write their files until `obstacles` are deleted.
pub struct Obstructed {
    pub script: Script,
    pub obstacles: Vec<String>,
    pub failed: u64,
    pub skipped: u64,
}

pub fn obstructed(root: String, random: &mut SmallRng) -> Obstructed {
    let (mut lines, mut stuck) = (Vec::<Value>::new(), Vec::new());
    let (mut obstacles, mut failed, mut skipped) = (Vec::new(), 0, 0);
    let file = |task: usize| format!("{root}/{}/{task}", task % 3);
    for task in 0..random.random_range(4..20) {
        let mut earlier = || -> Vec<usize> {
            (0..random.random_range(0..=task.min(2))).map(|_| random.random_range(0..task)).collect()
        };
        let (after, senders) = (earlier(), earlier());
        for &sender in &senders {
            let work = if lines[sender]["sim"].is_null() { "collect" } else { "sim" };
            let send = json!({"to": task.to_string(), "bytes": pick(random, &[0, 40, 3000])});
            lines[sender][work]["sends"].as_array_mut().expect("every task has sends").push(send);
        }
        let mut line = json!({
            "id": task.to_string(),
            "group": task.to_string(),
            "after": after.iter().map(usize::to_string).collect::<Vec<_>>(),
            "messages": senders.len(),
            "retries": random.random_range(0..2),
        });
        let writes = json!([{"path": file(task), "bytes": pick(random, &[0, 90, 90, 70_000])}]);
        if senders.is_empty() || random.random() {
            let (reads, sleep_ms): (Vec<_>, _) =
                (after.iter().map(|&it| file(it)).collect(), pick(random, &[0, 50, 900]));
            line["sim"] = json!({"sleep_ms": sleep_ms, "reads": reads, "writes": writes, "sends": []});
        } else {
            line["collect"] = json!({"writes": writes, "sends": []});
        }
        let (is_doomed, is_blocked) =
            (after.iter().chain(&senders).any(|&it| stuck[it]), random.random_ratio(1, 6));
        obstacles.extend(is_blocked.then(|| file(task)));
        (failed, skipped) = (failed + u64::from(is_blocked && !is_doomed), skipped + u64::from(is_doomed));
        stuck.push(is_doomed || is_blocked);
        lines.push(line);
    }
    if random.random() {
        lines.reverse();
    }
    Obstructed { script: Script::new(root, lines), obstacles, failed, skipped }
}

/// `racers` tasks write one name, and as many move one directory, each to a place of its own. One of
/// each kind can win. Every racer also writes a mark in `marks`, which only a winner may leave.
pub fn race(root: String, racers: u64, random: &mut SmallRng) -> Script {
    let write = |name: String| json!({"path": format!("{root}/{name}"), "bytes": 20});
    let mut lines = vec![json!({"id": "start", "sim": {"writes": [write("baton/file".into())]}})];
    for racer in 0..racers {
        let rename = json!({"from": format!("{root}/baton"), "to": format!("{root}/moved/{racer}")});
        let writer = json!({"writes": [write(format!("marks/w{racer}")), write("prize".into())]});
        let mover = json!({"reads": [format!("{root}/baton/file")], "writes": [write(format!("marks/m{racer}"))], "renames": [rename]});
        for (id, mut sim) in [(format!("w{racer}"), writer), (format!("m{racer}"), mover)] {
            sim["sleep_ms"] = pick(random, &[0, 5, 5, 100]).into();
            lines.push(json!({"id": id, "group": id, "after": ["start"], "sim": sim}));
        }
    }
    Script::new(root, lines)
}

/// Pairs of tasks, each of which reads the file that the other deletes. So one of each pair can be done.
pub fn duels(root: String, pairs: u64, random: &mut SmallRng) -> Script {
    let file = |pair: u64, side: u64| format!("{root}/{}/{pair}-{side}", pair % 3);
    let sides = || (0..pairs).flat_map(|pair| [(pair, 0), (pair, 1)]);
    let writes: Vec<_> = sides().map(|(pair, side)| json!({"path": file(pair, side), "bytes": 20})).collect();
    let mut lines = vec![json!({"id": "start", "sim": {"writes": writes}})];
    for (pair, side) in sides() {
        let (id, sleep_ms) = (format!("{pair}-{side}"), pick(random, &[0, 5, 100, 700]));
        let sim =
            json!({"sleep_ms": sleep_ms, "reads": [file(pair, side)], "deletes": [file(pair, 1 - side)]});
        lines.push(json!({"id": id, "group": id, "after": ["start"], "sim": sim}));
    }
    Script::new(root, lines)
}

/// Tasks that all read one file and put another in its place. Each keeps what it has replaced, in `old`.
pub fn replacers(root: String, tasks: u64, random: &mut SmallRng) -> Script {
    let file = format!("{root}/file");
    let mut lines = vec![json!({"id": "start", "sim": {"writes": [{"path": file, "bytes": 20}]}})];
    for task in 0..tasks {
        let (id, new) = (task.to_string(), format!("{root}/new/{task}"));
        let sim = json!({
            "sleep_ms": pick(random, &[0, 5, 30, 200]),
            "reads": [file],
            "writes": [{"path": new, "bytes": 20}],
            "renames": [{"from": file, "to": format!("{root}/old/{task}")}, {"from": new, "to": file}],
        });
        lines.push(json!({"id": id, "group": id, "after": ["start"], "sim": sim}));
    }
    Script::new(root, lines)
}

/// Tasks that last about as long as a lease, so that faults find them running.
pub fn marathon(root: String, scenario: &Scenario, random: &mut SmallRng) -> Script {
    let task = |number: u64| {
        let (sleep_ms, slots) =
            (random.random_range(500..7000), random.random_range(1..=scenario.widest_worker()));
        json!({"id": number.to_string(), "group": number.to_string(), "slots": slots, "sim": {"sleep_ms": sleep_ms}})
    };
    Script::new(root, (0..2 + scenario.workers.len() as u64).map(task))
}

/// A generated or uneven job, half of whose tasks need a part of what some worker has.
pub fn with_needs(root: String, scenario: &Scenario, random: &mut SmallRng) -> Script {
    let Script { file, root } =
        if random.random() { generated(scenario, random) } else { uneven(root, scenario, random) };
    let add_needs = |mut line: Value| {
        let process = random.random_range(0..scenario.workers.len());
        let (has, (_, slots)) = (scenario.equipment(process), scenario.workers[process]);
        if random.random() && line["slots"].as_u64().unwrap_or(1) <= slots.into() {
            let most = has.amounts.memory_mb / pick(random, &[1, 8, 8]);
            line["memory_mb"] = random.random_range(1..=most).into();
            if random.random_ratio(1, 3) {
                line["resources"] = json!({"gpu": random.random_range(0..=has.amounts.count("gpu"))});
                line["labels"] = json!(has.labels);
            }
        }
        line
    };
    Script::new(root, serde_json::Deserializer::from_slice(&file).into_iter().flatten().map(add_needs))
}

/// A backlog of short tasks, for which workers ask for reserves, with long, wide and urgent ones among them.
pub fn uneven(root: String, scenario: &Scenario, random: &mut SmallRng) -> Script {
    let groups = pick(random, &[1, 3, 1000]);
    let task = |number: u64| {
        let sleep_ms = if random.random_ratio(1, 25) {
            random.random_range(500..5000)
        } else {
            random.random_range(0..40)
        };
        let slots =
            if random.random_ratio(1, 15) { random.random_range(1..=scenario.widest_worker()) } else { 1 };
        let priority = pick(random, &[-1, 0, 0, 0, 0, 0, 0, 9]);
        let (id, group) = (number.to_string(), (number % groups).to_string());
        json!({"id": id, "group": group, "slots": slots, "priority": priority, "sim": {"sleep_ms": sleep_ms}})
    };
    Script::new(root, (0..(30 * scenario.slots()).min(300)).map(task))
}

/// Effects that need several reports, messages that need several pages, and a directory that is purged in steps.
pub fn bulky(root: String, random: &mut SmallRng) -> Script {
    let (files, bytes) = pick(random, &[(20, MAX_BLOB_CONTENT_BYTES), (1100, 0), (3, BLOCK_BYTES + 1)]);
    let (messages, body) = pick(random, &[(20, MAX_MESSAGE_BYTES), (PAGE_ROWS + 9, 1), (3, 0)]);
    let paths: Vec<String> = (0..files).map(|number| format!("{root}/made/{number}")).collect();
    let writes: Vec<Value> = paths.iter().map(|path| json!({"path": path, "bytes": bytes})).collect();
    let sends = vec![json!({"to": "sink", "bytes": body}); messages];
    let (sink, work) = pick(random, &[("sim", json!({"reads": paths})), ("collect", json!({}))]);
    let lines = [
        json!({"id": "first", "group": "1", "sim": {"writes": [{"path": format!("{root}/made/first"), "bytes": 1}]}}),
        json!({"id": "source", "group": "2", "after": ["first"], "sim": {"writes": writes, "sends": sends}}),
        json!({"id": "sink", "group": "3", "messages": messages, sink: work}),
    ];
    Script::new(root, lines)
}

/// More task messages than an outbox takes before it holds its senders back, and more partition messages than one entry
/// acts on.
pub fn flood(root: String, random: &mut SmallRng) -> Script {
    let (senders, each) = pick(random, &[(1, 36_000), (60, 600)]);
    let sends = vec![json!({"to": "sink", "bytes": INLINE_BODY_BYTES}); each];
    let sender = |number: usize| json!({"id": number.to_string(), "group": "1", "sim": {"sleep_ms": 20, "sends": sends}});
    let sink = json!({"id": "sink", "group": "2", "messages": senders * each, pick(random, &["sim", "collect"]): {}});
    Script::new(root, [sink].into_iter().chain((0..senders).map(sender)))
}
