//! A plan says what its file says, is always the same, and is local and even in any order of lines.

use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Cursor};
use tablestack_jobfile::generate::{Recipe, Shape};
use tablestack_jobfile::plan::{
    Chunk, Cutting, PLAN_VERSION, Parsed, Planner, parse, parse_in_parallel, whole,
};
use tablestack_protocol::files::Spread;
use tablestack_protocol::jobs::Advice;
use tablestack_protocol::limits::{CALL_BYTES, MAX_STRING_BYTES};
use tablestack_protocol::{Format, Inode, JobId, PartitionId, TaskRef, codec};

const JOB: JobId = JobId(3);

fn partitions(count: u16) -> Vec<PartitionId> {
    (1..=count).map(PartitionId).collect()
}

/// The chunks of a valid job, when nobody is spared.
fn plan(blocks: impl Iterator<Item = io::Result<Parsed>>, partition_count: u16) -> Vec<Chunk> {
    whole(JOB, &partitions(partition_count), blocks)
        .unwrap()
        .into_iter()
        .flat_map(|block| block.chunks)
        .collect()
}

fn reversed(file: &[u8]) -> Vec<u8> {
    file.split_inclusive(|&byte| byte == b'\n').rev().flatten().copied().collect()
}

/// Puts every task in a group of its own.
fn scattered(file: &[u8]) -> Vec<u8> {
    let lines = serde_json::Deserializer::from_slice(file).into_iter::<serde_json::Value>();
    let regroup = |mut line: serde_json::Value| {
        line["group"] = line["id"].clone();
        format!("{line}\n").into_bytes()
    };
    lines.map(Result::unwrap).flat_map(regroup).collect()
}

/// The share of messages and edges that cross, and the busiest partition's load over the mean.
fn quality(file: &[u8]) -> (f64, f64) {
    let (mut loads, mut crossing, mut all) = ([0; 16], 0, 0);
    for Chunk { partition, call, .. } in plan(parse(file, 4096), 16) {
        loads[usize::from(partition.0 - 1)] += call.tasks.len();
        let receivers = call.tasks.iter().flat_map(|task| &task.spec.receivers);
        for to in receivers.chain(call.edges.iter().map(|(_, later)| later)) {
            (crossing, all) = (crossing + u32::from(to.partition != partition), all + 1);
        }
    }
    let busiest = *loads.iter().max().unwrap() as f64 * 16.0 / loads.iter().sum::<usize>() as f64;
    (f64::from(crossing) / f64::from(all), busiest)
}

#[test]
fn chunks_say_what_the_file_says() {
    for (&shape, block_lines) in
        Shape::SIMULATED.iter().flat_map(|shape| [(shape, 1), (shape, 37), (shape, 4096)])
    {
        let file = Recipe::new(shape, 500, 1).to_vec();
        let chunks = plan(parse(&file[..], block_lines), 5);
        let (mut tasks, mut counts, mut edges) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for Chunk { partition, call, .. } in &chunks {
            let (next_chunk, count) = counts.entry(*partition).or_insert((0, 0));
            assert_eq!(call.chunk, *next_chunk);
            (*next_chunk, *count) = (call.chunk + 1, *count + call.tasks.len() as u32);
            let here = |number| TaskRef { partition: *partition, number };
            assert!(call.tasks.iter().all(|task| tasks.insert(here(task.number), task).is_none()));
            assert!(call.edges.iter().all(|&(earlier, later)| edges.insert((later, here(earlier)))));
        }
        assert!(tasks.keys().all(|task| task.number < counts[&task.partition].1), "numbers are dense");

        let places: BTreeMap<_, _> = tasks.iter().map(|(&place, task)| (task.id.as_str(), place)).collect();
        let place = |id: &serde_json::Value| places[id.as_str().unwrap()];
        let list = |list: &serde_json::Value| list.as_array().cloned().unwrap_or_default();
        for line in serde_json::Deserializer::from_slice(&file).into_iter::<serde_json::Value>() {
            let line = line.unwrap();
            let (later, spec) = (place(&line["id"]), &tasks[&place(&line["id"])].spec);
            assert!(list(&line["after"]).iter().all(|earlier| edges.remove(&(later, place(earlier)))));
            assert_eq!(spec.after as usize, list(&line["after"]).len());
            assert_eq!(u64::from(spec.messages), line["messages"].as_u64().unwrap_or(0));
            assert!(
                spec.receivers
                    .iter()
                    .copied()
                    .eq(list(&line["sim"]["sends"]).iter().map(|send| place(&send["to"])))
            );
            assert!(
                spec.reads.iter().eq(list(&line["sim"]["reads"]).iter().map(|path| path.as_str().unwrap()))
            );
            assert!(spec.work.decode().is_ok() && spec.in_steps == line.get("collect").is_some());
        }
        assert!(edges.is_empty());
    }
}

#[test]
fn a_repeated_after_counts_once() {
    let file = b"{\"id\":\"a\",\"sim\":{}}\n{\"id\":\"b\",\"after\":[\"a\",\"a\"],\"sim\":{}}";
    let call = plan(parse(&file[..], 10), 1).remove(0).call;
    assert_eq!((call.edges.len(), call.tasks[1].spec.after), (1, 1));
}

#[test]
fn the_cores_do_not_change_the_plan() {
    let file = Recipe::new(Shape::Shuffled, 20_000, 2).to_vec();
    let encoded =
        |chunks: Vec<Chunk>| chunks.into_iter().map(|chunk| (chunk.partition, codec::encode(&chunk.call)));
    let alone = encoded(plan(parse(&file[..], 100), 7));
    assert!(alone.eq(encoded(plan(parse_in_parallel(Cursor::new(file), 100), 7))));
}

#[test]
fn a_change_of_plan_has_a_new_version() {
    let line = |task: u32| {
        let group =
            if task % 5 < 3 { format!(r#""group":"{}","#, task.trailing_zeros()) } else { String::new() };
        let after = if task > 0 { format!(r#""0","{}""#, task / 3) } else { String::new() };
        format!(r#"{{"id":"{task}",{group}"after":[{after}],"sim":{{}}}}"#) + "\n"
    };
    assert_eq!((PLAN_VERSION, &hash_of_plan(line, false)[..16]), (5, "1e0f6a7b967c41fa"));
}

#[test]
fn so_has_a_change_in_where_writers_go() {
    let line = |task: u32| {
        let path = format!("/{}/{task}", task.trailing_zeros());
        format!(r#"{{"id":"{task}","sim":{{"writes":[{{"path":"{path}","bytes":1}}]}}}}"#) + "\n"
    };
    assert_eq!((PLAN_VERSION, &hash_of_plan(line, false)[..16]), (5, "222633352aa731b7"));
}

#[test]
fn so_has_a_change_in_how_tasks_follow_their_names() {
    let line = |task: u32| {
        let path = |task: u32| format!("/{}/{task}", if task.is_multiple_of(5) { 0 } else { task / 40 });
        let earlier = Vec::from_iter((1..=task % 5).filter_map(|back| task.checked_sub(back * back * 13)));
        let (after, reads): (Vec<_>, Vec<_>) = earlier.iter().map(|&it| (it.to_string(), path(it))).unzip();
        let deletes = &reads[..reads.len() / 4];
        let sim = json!({"reads": reads, "writes": [{"path": path(task), "bytes": 1}], "deletes": deletes});
        json!({"id": task.to_string(), "group": (task % 13).to_string(), "after": after, "sim": sim})
            .to_string()
            + "\n"
    };
    assert_eq!((PLAN_VERSION, &hash_of_plan(line, true)[..16]), (5, "bc10e6bb069b9844"));
}

fn hash_of_plan(line: impl Fn(u32) -> String, follows_names: bool) -> String {
    let (file, mut hasher) = ((0..20_000).map(line).collect::<String>(), blake3::Hasher::new());
    for file in [file.as_bytes(), &reversed(file.as_bytes())] {
        let advice = Advice { may_wait: true, follows_names, ..Advice::default() };
        let mut planner = Planner::new(JOB, &partitions(4));
        let blocks = parse(file, 1000).flat_map(|block| planner.add(block.unwrap(), &advice).unwrap());
        for Chunk { partition, call, .. } in blocks.flat_map(|block| block.chunks) {
            let tasks: Vec<_> = call.tasks.iter().map(|task| (task.number, &task.id)).collect();
            hasher.update(&codec::encode(&(partition, call.chunk, tasks, &call.edges)));
        }
    }
    hasher.finalize().to_hex().to_string()
}

#[test]
fn a_long_after_is_cut_into_calls() {
    let file = reversed(&Recipe::new(Shape::FanIn, 300_000, 1).to_vec());
    let chunks = plan(parse(&file[..], 4096), 1);
    assert_eq!(chunks.iter().map(|chunk| chunk.call.edges.len()).sum::<usize>(), 299_999);
    assert!(chunks.iter().all(|chunk| codec::encode(&chunk.call).len() <= CALL_BYTES));
}

#[test]
fn writers_go_where_their_names_will_be() {
    let homes = |path: fn(u32) -> String| {
        let line = |task| {
            format!(r#"{{"id":"{task}","sim":{{"writes":[{{"path":"{}","bytes":1}}]}}}}"#, path(task)) + "\n"
        };
        let chunks = plan(parse((0..8000).map(line).collect::<String>().as_bytes(), 1000), 4);
        let places = chunks.iter().flat_map(|chunk| {
            chunk.call.tasks.iter().map(|task| (task.id.parse().unwrap(), chunk.partition))
        });
        places.collect::<BTreeMap<u32, PartitionId>>()
    };
    let small = homes(|task| format!("/{}/{task}", task % 40));
    assert!((40..8000).all(|task| small[&task] == small[&(task % 40)]));

    let large = homes(|task| format!("/all/{task}"));
    let spread = Spread { over: partitions(4), staying: Vec::new() };
    assert!((4000..8000).all(|task| large[&task] == spread.home(Inode::ROOT, &task.to_string())));
}

#[test]
fn a_writer_that_is_mentioned_long_before_its_line_still_goes_to_its_directory() {
    const WIDTH: u32 = 40_000;
    let line = |task: u32| {
        let (sends, messages) = match task < WIDTH {
            true => (format!(r#"{{"to":"{}","bytes":1}}"#, WIDTH + task * 7919 % WIDTH), 0),
            false => (String::new(), 1),
        };
        let writes = format!(r#"{{"path":"/{}/{task}","bytes":1}}"#, task % WIDTH / 50);
        format!(r#"{{"id":"{task}","messages":{messages},"sim":{{"writes":[{writes}],"sends":[{sends}]}}}}"#)
            + "\n"
    };
    let chunks = plan(parse((0..2 * WIDTH).map(line).collect::<String>().as_bytes(), 4096), 8);
    let mut homes = vec![None; 2 * WIDTH as usize];
    for Chunk { partition, call, .. } in chunks {
        call.tasks.iter().for_each(|task| homes[task.id.parse::<usize>().unwrap()] = Some(partition));
    }
    let (first, second) = homes.split_at(WIDTH as usize);
    let at_home = first.iter().zip(second).filter(|(one, other)| one == other).count();
    assert!(at_home > WIDTH as usize * 4 / 5, "{at_home}");
}

#[test]
fn a_block_from_a_pipe_is_not_held_and_lets_go_of_those_before_it() {
    let file = Recipe::new(Shape::Shuffled, 5000, 1).to_vec();
    let (mut planner, mut blocks) = (Planner::new(JOB, &partitions(4)), parse(&file[..], 100).flatten());
    let mut add = |may_wait| {
        planner.add(blocks.next().unwrap(), &Advice { may_wait, ..Advice::default() }).unwrap().len()
    };
    assert_eq!([true, true, false, false].map(&mut add), [0, 0, 3, 1]);
}

#[test]
fn placement_is_local_and_even() {
    let file = |shape| Recipe::new(shape, 200_000, 1).to_vec();
    let cases = [
        ("night", file(Shape::Night), 0.25),
        ("reversed", reversed(&file(Shape::Night)), 0.3),
        ("shuffled", file(Shape::Shuffled), 0.5),
        ("giant group", file(Shape::GiantGroup), 0.5),
        ("misleading groups", scattered(&file(Shape::Night)), 0.5),
        ("chains", file(Shape::Chain), 0.01),
        ("fan-out", file(Shape::FanOut), 1.0),
    ];
    for (name, file, most_crossing) in cases {
        let (crossing, busiest) = quality(&file);
        assert!(crossing < most_crossing && busiest < 1.25, "{name}: {crossing} crossing, busiest {busiest}");
    }
}

#[test]
fn a_partition_is_given_little_while_it_is_spared_and_does_not_make_up_for_it() {
    let file = Recipe::new(Shape::Night, 200_000, 1).to_vec();
    let (mut planner, mut given) = (Planner::new(JOB, &partitions(4)), [[0; 4]; 2]);
    for (number, block) in parse(&file[..], 4096).enumerate() {
        let half = usize::from(number >= 26);
        let advice = Advice {
            spared: if half == 0 { vec![0] } else { Vec::new() },
            may_wait: true,
            ..Advice::default()
        };
        let placed = planner.add(block.unwrap(), &advice).unwrap();
        for chunk in placed.into_iter().flat_map(|block| block.chunks) {
            given[half][usize::from(chunk.partition.0 - 1)] += chunk.call.tasks.len();
        }
    }
    assert!(given[0][0] < given[0][1] / 10, "{given:?}");
    assert!((given[1][1] / 4..given[1][1] * 5 / 4).contains(&given[1][0]), "{given:?}");
}

#[test]
fn a_line_that_is_longer_than_any_string_is_cut_into_calls_of_the_usual_size() {
    let path = format!("\"{}\",", format!("/{}", "d".repeat(255)).repeat(16));
    let reads = path.repeat(MAX_STRING_BYTES / path.len() + 100);
    let line = format!(r#"{{"id":"long","sim":{{"reads":[{reads}"/last"]}}}}"#);
    let chunks = plan(parse(line.as_bytes(), 4096), 2);
    assert!(chunks.iter().all(|chunk| codec::encode(&chunk.call).len() <= CALL_BYTES));
    let paths = chunks.iter().flat_map(|chunk| &chunk.call.tasks).flat_map(|task| task.spec.reads.iter());
    assert_eq!(paths.count(), reads.len() / path.len() + 1);
}

#[test]
fn a_job_keeps_to_the_partitions_that_it_uses_and_is_even_on_them_after_each_change() {
    for shape in [Shape::Night, Shape::Chain] {
        let file = Recipe::new(shape, 200_000, 1).to_vec();
        let (mut planner, mut blocks) = (Planner::new(JOB, &partitions(8)), parse(&file[..], 4096).flatten());
        for used in [vec![5, 2], vec![999], vec![0, 7, 3]] {
            let (advice, mut given) = (Advice { may_wait: true, used, ..Advice::default() }, [0; 8]);
            let placed = blocks.by_ref().take(16).flat_map(|block| planner.add(block, &advice).unwrap());
            for chunk in placed.flat_map(|block| block.chunks) {
                given[usize::from(chunk.partition.0 - 1)] += chunk.call.tasks.len();
            }
            let is_used = |position: u16| advice.used == [999] || advice.used.contains(&position);
            let share = 16 * 4096 / (0..8).filter(|&it| is_used(it)).count();
            for (position, tasks) in (0..).zip(given) {
                let expected = if is_used(position) { share } else { 0 };
                assert!(tasks.abs_diff(expected) < share / 3, "{given:?} with {advice:?}");
            }
        }
    }
}

/// A task takes a byte more in format 12 than in format 11.
#[test]
fn a_file_is_cut_as_when_its_job_was_opened_whatever_the_clusters_format() {
    let line = |n| {
        format!("{{\"id\":\"{n:06}\",\"sim\":{{\"writes\":[{{\"path\":\"/{n:0249}\",\"bytes\":0}}]}}}}\n")
    };
    let file: String = (0..8192).map(line).collect();
    for (opened_in, fullest) in [(11, CALL_BYTES / 290), (12, CALL_BYTES / 291)] {
        let cutting = Cutting { block_lines: 4096, format: Format(opened_in) };
        for now in 12..=Format::CURRENT.0 {
            let chunks = Format(now).during(|| plan(parse(file.as_bytes(), cutting), 1));
            let sizes = chunks.iter().map(|chunk| chunk.call.tasks.len());
            assert_eq!(sizes.max(), Some(fullest), "from {opened_in} to {now}");
        }
    }
}

#[test]
fn the_older_cut_drops_no_field_of_a_task() {
    let line = br#"{"id":"a","exec":{"argv":["true"],"deletes":["/old"]}}"#;
    let work = |format| {
        let cutting = Cutting { block_lines: 1, format: Format(format) };
        plan(parse(&line[..], cutting), 1)[0].call.tasks[0].spec.work.decode().unwrap()
    };
    assert_eq!(work(11), work(12));
}
