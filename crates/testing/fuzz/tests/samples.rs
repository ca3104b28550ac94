//! The short run: every target on its first samples. `scripts/fuzz` is the long one.

use std::panic;
use tablestack_fuzz::Target;

fn run_samples(name: &str, count: u64) {
    let target = Target::named(name).unwrap();
    let fails = |&seed: &u64| panic::catch_unwind(|| (target.run)(&target.sample(seed))).is_err();
    assert_eq!((0..count).find(fails), None, "this sample of {name} fails");
}

#[test]
fn calls_under_any_role_keep_the_invariants_and_their_bounds() {
    run_samples("calls", 100);
}

#[test]
fn a_harmed_folder_gives_back_what_was_written_or_less() {
    run_samples("disk", 144);
}

#[test]
fn a_garbled_job_is_judged_calmly() {
    run_samples("job_file", 512);
}

#[test]
fn no_request_harms_a_store() {
    run_samples("requests", 256);
}

#[test]
fn no_bytes_harm_a_decoder() {
    run_samples("wire", 20_000);
}

/// The checks can fail. A release build has no bugs to plant.
#[test]
#[cfg(debug_assertions)]
fn planted_bugs_are_found() {
    use tablestack_protocol::planted::Bug;
    use tablestack_wire::planted::Bug as DatabaseBug;
    // A bug stays planted for as long as its thread runs.
    let is_found = |plant: &(dyn Fn() + Sync)| {
        let calls = Target::named("calls").unwrap();
        let fails = |seed| panic::catch_unwind(|| (calls.run)(&calls.sample(seed))).is_err();
        let search = || {
            plant();
            (0..100).any(fails)
        };
        std::thread::scope(|scope| scope.spawn(search).join().unwrap())
    };
    for bug in [DatabaseBug::SkipFree, DatabaseBug::SkipDedupTable, DatabaseBug::SkipStreamDedup] {
        assert!(is_found(&|| bug.plant()), "{bug:?} goes unnoticed");
    }
    assert!(is_found(&|| Bug::WriteSharedName.plant()), "WriteSharedName goes unnoticed");
}
