//! Runs seeds of the simulator, and says how to replay each that fails.

use clap::Parser;
use std::collections::BTreeMap;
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
    /// Runs one seed, and prints what happens
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Runs the seeds from A up to, but not including, B
    #[arg(long, value_name = "A..B", value_parser = parse_range, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Gives every seed the large jobs that only a few have otherwise
    #[arg(long)]
    heavy: bool,
    /// Gives every seed separate holders with their faults, and makes most files large
    #[arg(long)]
    bytes: bool,
    /// Like --bytes, with holders enough for the widest stripes
    #[arg(long)]
    wide_stripes: bool,
    /// Has stores join, drain, leave and be rebuilt throughout
    #[arg(long)]
    moves: bool,
    /// Have the operator raise and lower the number of replicas too
    #[arg(long, conflicts_with_all = ["unsafe_recovery", "retired"])]
    resizes: bool,
    /// Loses a majority for good, and brings its partitions back by an unsafe recovery
    #[arg(long, conflicts_with = "moves")]
    unsafe_recovery: bool,
    /// The same while files are deleted, moved and uploaded, beside others that must not be harmed
    #[arg(long, requires = "unsafe_recovery")]
    bystanders: bool,
    /// Fails nothing, but starves the machines and slows their disks; no task may run twice
    #[arg(long, conflicts_with_all = ["moves", "unsafe_recovery"])]
    overload: bool,
    /// Kills workers while a leader is paused and woken again and again, and fails nothing else
    #[arg(long, conflicts_with_all = ["moves", "unsafe_recovery", "overload", "old_disks", "retired"])]
    stutter: bool,
    /// The same with one replica of each partition, so that nobody can take over
    #[arg(long, conflicts_with_all = ["moves", "unsafe_recovery", "overload", "stutter", "old_disks", "retired"])]
    lone_stutter: bool,
    /// Makes half of the jobs duels, whose tasks delete each other's inputs
    #[arg(long)]
    duels: bool,
    /// Makes half of the jobs races, whose tasks all read and replace one file
    #[arg(long)]
    races: bool,
    /// Makes half of the jobs melees, whose tasks read all over a tree while they rearrange it
    #[arg(long)]
    melees: bool,
    /// Makes half of the jobs overwrite, swap, delete and remake names: in a fixed order, or in a melee with a client
    #[arg(long)]
    remakes: bool,
    /// Has leaders let calls gather, as they otherwise do only at a high load
    #[arg(long)]
    gathering: bool,
    /// Makes half of the jobs backlogs of very uneven tasks, which fill the workers' reserves
    #[arg(long)]
    uneven: bool,
    /// Pauses half of the jobs, changes their priorities, and cancels and retries them
    #[arg(long)]
    steered: bool,
    /// Gives workers memory, GPUs and labels, which the tasks of half of the jobs need
    #[arg(long)]
    needs: bool,
    /// Adds tasks that are too large for one call or partition message, and runaways that the stores have no room for
    #[arg(long, conflicts_with_all = ["heavy", "unsafe_recovery", "overload"])]
    giants: bool,
    /// Also crashes stores during the bootstrap, rolls disks back to any moment, and bootstraps stores again
    #[arg(long, conflicts_with_all = ["unsafe_recovery", "overload"])]
    old_disks: bool,
    /// Replaces the initial stores, and has them boot again
    #[arg(long, conflicts_with_all = ["moves", "unsafe_recovery", "overload", "old_disks"])]
    retired: bool,
    /// Also replaces stores that are frozen, and wakes them again
    #[arg(long, conflicts_with_all = ["moves", "unsafe_recovery", "overload", "old_disks", "retired"])]
    twins: bool,
    /// Has the lost stores go on with empty disks, and later gives one its old disk back
    #[arg(long, requires = "unsafe_recovery")]
    undone: bool,
    /// Lets no checkpoint come due
    #[arg(long, requires = "undone")]
    whole_logs: bool,
    /// Also keeps stores away, excuses them within a second, and harms disks at each step of that
    #[arg(long, conflicts_with_all = ["overload", "stutter", "lone_stutter", "retired"])]
    absences: bool,
    /// Puts the stores in three zones, and loses a zone in the middle of a move
    #[arg(long, conflicts_with_all = ["unsafe_recovery", "overload", "stutter", "lone_stutter", "retired", "twins", "raise"])]
    zones: bool,
    /// Also has stores run entries more slowly than their leaders log them
    #[arg(long, conflicts_with_all = ["overload", "stutter", "lone_stutter", "retired"])]
    laggards: bool,
    /// Begins in an earlier format, and raises it while the faults strike
    #[arg(long)]
    raise: bool,
    /// How many seeds run at a time [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
}

#[derive(Default)]
struct Totals {
    counts: Counts,
    failures: u64,
    /// Each with its seed.
    longest: BTreeMap<&'static str, (Duration, u64)>,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let bounds = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    bounds.ok_or("write it like 0..1000")
}

fn main() -> ExitCode {
    let Arguments {
        seed,
        seeds,
        heavy,
        bytes,
        wide_stripes,
        moves,
        resizes,
        unsafe_recovery,
        bystanders,
        overload,
        stutter,
        lone_stutter,
        duels,
        races,
        melees,
        remakes,
        gathering,
        uneven,
        steered,
        needs,
        giants,
        old_disks,
        retired,
        twins,
        undone,
        whole_logs,
        absences,
        zones,
        laggards,
        raise,
        threads,
    } = Arguments::parse();
    let seeds = seed.map_or(seeds, |seed| seed..seed + 1);
    let threads = threads.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
    // Job files are tiny here, and a large pool would spend more time looking for work than on it.
    let _ = rayon::ThreadPoolBuilder::new().num_threads(threads.div_ceil(8)).build_global();
    let (next, totals, started) = (AtomicU64::new(seeds.start), Mutex::<Totals>::default(), Instant::now());
    let draw = |seed| if heavy { Scenario::draw(seed).made_heavy() } else { Scenario::draw(seed) };
    let draw = |seed| if bytes { draw(seed).with_bytes() } else { draw(seed) };
    let draw = |seed| if wide_stripes { draw(seed).with_wide_stripes() } else { draw(seed) };
    let draw = |seed| if moves { draw(seed).with_moves() } else { draw(seed) };
    let draw = |seed| if unsafe_recovery { draw(seed).with_unsafe_recovery() } else { draw(seed) };
    let draw = |seed| Scenario { bystanders, ..draw(seed) };
    let draw = |seed| if overload { draw(seed).with_overload() } else { draw(seed) };
    let draw = |seed| if stutter { draw(seed).with_stutter() } else { draw(seed) };
    let draw = |seed| if lone_stutter { draw(seed).with_lone_stutter() } else { draw(seed) };
    let draw = |seed| if gathering { draw(seed).with_gathering() } else { draw(seed) };
    let draw = |seed| if duels { draw(seed).with_duels() } else { draw(seed) };
    let draw = |seed| if melees { draw(seed).with_melees() } else { draw(seed) };
    let draw = |seed| if remakes { draw(seed).with_remakes() } else { draw(seed) };
    let draw = |seed| if races { draw(seed).with_races() } else { draw(seed) };
    let draw = |seed| if steered { draw(seed).with_steering() } else { draw(seed) };
    let draw = |seed| if uneven { draw(seed).with_uneven() } else { draw(seed) };
    let draw = |seed| if needs { draw(seed).with_needs() } else { draw(seed) };
    let draw = |seed| if absences { draw(seed).with_absences() } else { draw(seed) };
    let draw = |seed| if old_disks { draw(seed).with_old_disks() } else { draw(seed) };
    let draw = |seed| if retired { draw(seed).with_retired() } else { draw(seed) };
    let draw = |seed| if twins { draw(seed).with_twins() } else { draw(seed) };
    let draw = |seed| match (undone, whole_logs) {
        (_, true) => draw(seed).with_undone_and_whole_logs(),
        (true, _) => draw(seed).with_undone(),
        _ => draw(seed),
    };
    let draw = |seed| if giants { draw(seed).with_giants() } else { draw(seed) };
    let draw = |seed| if laggards { draw(seed).with_laggards() } else { draw(seed) };
    let draw = |seed| if zones { draw(seed).with_zones() } else { draw(seed) };
    let draw = |seed| if resizes { draw(seed).with_resizes() } else { draw(seed) };
    let draw = |seed| if raise { draw(seed).with_raise() } else { draw(seed) };
    let take = || Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed)).map(draw);
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| std::iter::from_fn(take).for_each(|next| run(next, seed.is_some(), &totals)));
        }
    });

    let Totals { counts, failures, longest } = totals.into_inner().expect("no thread has panicked");
    counts.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    for (what, (time, seed)) in longest {
        println!("longest {what} with a minority harmed: {time:.2?}, in seed {seed}");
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
    for (what, time) in outcome.longest {
        let longest = totals.longest.entry(what).or_default();
        *longest = (time, scenario.seed).max(*longest);
    }
    outcome.counts.into_iter().for_each(|(what, count)| *totals.counts.entry(what).or_default() += count);
}
