//! Runs seeds of the simulator, and says how to replay each that fails.

use clap::Parser;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};
use tablestack_sim::{Counts, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole clusters under faults, and checks every promise
#[derive(Parser)]
struct Arguments {
    /// Runs one seed, and tells its story
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Runs the seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = parse_range, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Gives every seed the large jobs that only a few have otherwise
    #[arg(long)]
    heavy: bool,
    /// Has stores join, drain, leave and be rebuilt throughout
    #[arg(long)]
    moves: bool,
    /// Loses a majority for good, and forces its partitions back
    #[arg(long, conflicts_with = "moves")]
    forcing: bool,
    /// Fails nothing, but starves the machines and slows their disks; no task may run twice
    #[arg(long, conflicts_with_all = ["moves", "forcing"])]
    overload: bool,
    /// Makes half of the jobs duels, whose tasks delete each other's inputs
    #[arg(long)]
    duels: bool,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Default)]
struct Totals {
    counts: Counts,
    failures: u64,
    /// Each with its seed.
    slowest_reassignment: (Duration, u64),
    longest_stall: (Duration, u64),
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    bounds.ok_or("write it like 0..1000")
}

fn main() -> ExitCode {
    let Arguments { seed, seeds, heavy, moves, forcing, overload, duels, threads } = Arguments::parse();
    let seeds = seed.map_or(seeds, |seed| seed..seed + 1);
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    // Job files are tiny here, and a large pool would spend more time looking for work than on it.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads.div_ceil(8)).build_global();
    let (next, totals, started) = (AtomicU64::new(seeds.start), Mutex::<Totals>::default(), Instant::now());
    let draw = |seed| if heavy { Scenario::draw(seed).made_heavy() } else { Scenario::draw(seed) };
    let draw = |seed| if moves { draw(seed).with_moves() } else { draw(seed) };
    let draw = |seed| if forcing { draw(seed).with_forcing() } else { draw(seed) };
    let draw = |seed| if overload { draw(seed).with_overload() } else { draw(seed) };
    let draw = |seed| if duels { draw(seed).with_duels() } else { draw(seed) };
    let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed)).map(draw);
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| std::iter::from_fn(take).for_each(|next| run(next, seed.is_some(), &totals)));
        }
    });

    let Totals { counts, failures, slowest_reassignment, longest_stall } =
        totals.into_inner().expect("no thread has panicked");
    counts.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    for (what, (time, seed)) in
        [("slowest reassignment", slowest_reassignment), ("longest stall", longest_stall)]
    {
        println!("{what} with a minority harmed: {time:.2?}, in seed {seed}");
    }
    println!("{} seeds in {:.1?}, of which {failures} failed", seeds.count(), started.elapsed());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(scenario: Scenario, narrate: bool, totals: &Mutex<Totals>) {
    if narrate {
        println!("{scenario:?}");
    }
    let outcome = tablestack_sim::run(&scenario, narrate);
    let mut totals = totals.lock().expect("no thread has panicked");
    if let Some(violation) = outcome.violation {
        totals.failures += 1;
        println!(
            "seed {} ({:?}): {violation}\n    {}",
            scenario.seed,
            scenario.climate,
            scenario.replay_command()
        );
    }
    totals.slowest_reassignment =
        totals.slowest_reassignment.max((outcome.slowest_reassignment, scenario.seed));
    totals.longest_stall = totals.longest_stall.max((outcome.longest_stall, scenario.seed));
    outcome.counts.into_iter().for_each(|(what, count)| *totals.counts.entry(what).or_default() += count);
}
