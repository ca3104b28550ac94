//! The bank under the simulator. `BANK_SEEDS=1000` makes a longer sweep.

use crate::record::{Booking, Books, DEPOSITED, Record, open_accounts};
use crate::tellers::Tellers;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tablestack_bank::{APPLICATION, Bank};
use tablestack_driver::Driver;
use tablestack_engine::Application;
use tablestack_sim_core::chance::a_while;
use tablestack_sim_core::checks::{Cut, await_emptiness, await_rest, describe_stall, take_snapshot};
use tablestack_sim_core::promise::PROGRESS;
use tablestack_sim_core::record::{add, count, violate};
use tablestack_sim_core::world::{LONGEST_DELAY, Sim};
use tablestack_sim_core::{Outcome, Promise, RECOVERY, STORM, Setup, Subject, faults, simulate};
use tokio::time::{sleep, timeout};

/// Every global snapshot holds all the money that was deposited.
const CONSERVATION: Promise = Promise("Conservation");
/// The books agree with what the clients were told.
const EXACTLY_ONCE: Promise = Promise("ExactlyOnce");

struct TheBank;

impl Subject for TheBank {
    fn application(&self) -> &'static Application {
        &APPLICATION
    }
}

fn run(setup: Setup) -> Outcome {
    simulate(setup, Arc::new(TheBank), false, async |sim| {
        if timeout(STORM + RECOVERY + RECOVERY, story(sim)).await.is_err() {
            violate(PROGRESS, describe_stall(&sim.world()));
        }
    })
}

async fn story(sim: &Arc<Sim>) {
    let driver = sim.connect(sim.new_process(), RECOVERY).await;
    open_accounts(&driver).await;
    let record = Arc::<Record>::default();
    let tellers = Tellers::start(sim, &record);
    tokio::join!(biased; faults::strike(sim, &tellers), audit(sim, &driver));
    drop(tellers);
    // Calls that are still in the network may yet take effect. After that, the outboxes must drain.
    sleep(LONGEST_DELAY).await;
    await_rest(sim).await;
    await_emptiness(sim).await;
    record.judge(&books(sim)).unwrap_or_else(|what| violate(EXACTLY_ONCE, what));
    add("transfers that were acknowledged", record.acknowledged() as u64);
}

async fn audit(sim: &Sim, driver: &Driver) {
    let random = &mut sim.random();
    while sim.is_stormy() {
        if let Ok(cut) = take_snapshot(sim, driver, async {}, random).await {
            check_total(&cut);
        }
        sleep(a_while(random, Duration::from_secs(2))).await;
    }
}

/// Adds up the money as [`tablestack_bank::TOTAL`] does.
fn check_total(cut: &Cut) {
    let banks = || cut.snapshots.iter().map(|snapshot| snapshot.tables::<Bank>());
    let credited: BTreeSet<_> = banks().flat_map(|bank| bank.credits.iter()).map(|(id, _)| id).collect();
    let debits = banks().flat_map(|bank| bank.debits.iter());
    let in_flight: u64 = debits.filter(|(id, _)| !credited.contains(id)).map(|(_, debit)| debit.amount).sum();
    let held: u64 = banks().flat_map(|bank| bank.accounts.iter()).map(|(_, account)| account.balance).sum();
    if held + in_flight != DEPOSITED {
        count("snapshots with a wrong total");
        violate(CONSERVATION, format_args!("{held} cents are held, and {in_flight} in flight"));
    }
    if in_flight > 0 {
        count("snapshots with money in flight");
    }
}

fn books(sim: &Sim) -> Books {
    let mut books = Books::default();
    for bank in sim.world().databases().map(|database| database.tables::<Bank>()) {
        let booking = |transfer, account: &str, amount| Booking { transfer, account: account.into(), amount };
        books.balances.extend(bank.accounts.iter().map(|(name, account)| (name.clone(), account.balance)));
        books.debits.extend(bank.debits.iter().map(|(id, it)| booking(*id, &it.payer, it.amount)));
        books.credits.extend(bank.credits.iter().map(|(id, it)| booking(*id, &it.account, it.amount)));
    }
    books
}

fn sweep(change: fn(Setup) -> Setup) {
    let seeds = std::env::var("BANK_SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    let (mut acknowledged, mut in_flight) = (0, 0);
    for seed in 0..seeds {
        let Outcome { violation, counts, .. } = run(change(Setup::draw(seed)));
        assert_eq!(violation, None, "seed {seed}");
        acknowledged += counts["transfers that were acknowledged"];
        in_flight += counts.get("snapshots with money in flight").unwrap_or(&0);
    }
    println!("{acknowledged} transfers, and {in_flight} snapshots with money in flight");
    assert!(acknowledged > 0 && in_flight > 0, "the sweep has shown nothing");
}

#[test]
fn no_fault_loses_or_makes_money() {
    sweep(|setup| setup);
}

#[test]
fn no_old_disk_loses_or_makes_money() {
    sweep(Setup::with_old_disks);
}

/// The checks can fail. A release build has no bugs to plant.
#[cfg(debug_assertions)]
mod planted {
    use super::{EXACTLY_ONCE, run};
    use tablestack_sim_core::promise::{INVARIANTS, SNAPSHOT};
    use tablestack_sim_core::{Climate, Fault, Promise, Setup};
    use tablestack_wire::planted::Bug;

    fn is_caught(bug: Bug, promise: Promise, climate: Climate, faults: &[Fault]) {
        bug.plant();
        let setups =
            (0..100).map(|seed| Setup { climate, lanes: vec![faults.to_vec()], ..Setup::draw(seed) });
        let mut violations = setups.filter_map(|setup| run(setup).violation).inspect(|it| println!("{it}"));
        assert!(violations.any(|violation| violation.promise == promise), "{bug:?} was not caught");
    }

    #[test]
    fn a_batch_that_counts_twice_unbalances_the_books() {
        is_caught(Bug::SkipStreamDedup, INVARIANTS, Climate::Storm, &[Fault::BadWeather]);
    }

    #[test]
    fn a_call_that_counts_twice_differs_from_the_record() {
        is_caught(Bug::SkipDedupTable, EXACTLY_ONCE, Climate::Storm, &[Fault::BadWeather]);
    }

    /// The database's own check of the cut is the first to object. The bank's must object too.
    #[test]
    fn partitions_that_are_not_frozen_give_a_wrong_total() {
        is_caught(Bug::SkipFreeze, SNAPSHOT, Climate::Calm, &[]);
        let mut outcomes = (0..100).map(|seed| run(Setup::draw(seed)));
        assert!(outcomes.any(|outcome| outcome.counts.contains_key("snapshots with a wrong total")));
    }
}
