//! A team keeps to its ceilings on slots and priority, and they take nothing else from it.

use crate::crew::{HERE, THERE};
use crate::shares::{BOTH, Cluster, SLOTS, TICKS, weighing};
use tablestack_protocol::exchange::{Blame, Outcome};
use tablestack_protocol::steering::{Change, SetTeam, SteerJob, SteeringRefusal};
use tablestack_protocol::tasks::TaskState::{Done, Ready, Running};

fn capped(slots: u32) -> SetTeam {
    SetTeam { max_slots: Some(Some(slots)), ..weighing("capped", 1) }
}

fn modest(priority: Option<i8>) -> SetTeam {
    SetTeam { max_priority: Some(priority), ..weighing("modest", 1) }
}

fn mean(held: &[u32]) -> f64 {
    f64::from(held.iter().sum::<u32>()) / held.len() as f64
}

#[test]
fn a_team_never_passes_its_ceiling_and_the_others_get_the_rest() {
    for (ceiling, width) in [(1, 1), (5, 1), (3, 2)] {
        let mut cluster = Cluster::new(0);
        cluster.team(capped(ceiling), &[1]);
        cluster.job(1, &[HERE], width, 4);
        cluster.job(1, &[THERE], width, 4);
        cluster.job(2, BOTH, 1, 4);
        let held = cluster.run(TICKS);
        let most = held[0].iter().zip(&held[1]).map(|(here, there)| here + there).max().unwrap();
        let [here, there, other] =
            [0, 1, 2].map(|job| f64::from(held[job].iter().sum::<u32>()) / TICKS as f64);
        let usable = f64::from(ceiling / width * width);
        assert!(most <= ceiling, "{most} slots of {ceiling}");
        assert!(
            here.min(there) >= 0.3 * usable && here + there >= 0.7 * usable,
            "{here} and {there} of {ceiling}"
        );
        assert!(other >= 0.9 * f64::from(SLOTS - ceiling), "{other} beside {ceiling}");
    }
}

#[test]
fn a_ceiling_holds_while_the_map_partition_is_down_and_follows_the_operator() {
    let mut cluster = Cluster::new(0);
    cluster.team(capped(6), &[1]);
    cluster.job(1, BOTH, 1, 4);
    cluster.run(20);
    cluster.crew.hears_map = false;
    assert_eq!(cluster.run(100)[0].iter().max(), Some(&6));
    cluster.crew.hears_map = true;
    for (ceiling, expected) in [(Some(2), 2), (Some(0), 0), (None, SLOTS)] {
        cluster.crew.command(SetTeam { max_slots: Some(ceiling), ..capped(0) }).unwrap();
        cluster.run(20);
        assert_eq!(cluster.run(20)[0].iter().max(), Some(&expected));
    }
}

#[test]
fn a_teams_tasks_run_at_no_higher_priority_than_its_ceiling() {
    let mut cluster = Cluster::new(0);
    cluster.team(SetTeam { max_priority: Some(Some(5)), ..weighing("modest", 1) }, &[1]);
    let crew = &mut cluster.crew;
    crew.open_job(3);
    let running: [_; SLOTS as usize] = crew.submit(HERE, 1, 0);
    crew.wait(20);
    crew.open_job(1);
    let [greedy] = crew.submit(HERE, 1, 100);
    let refusal = crew.command(SteerJob { job: crew.job, change: Change::Priority(6) }).unwrap_err();
    assert!(matches!(refusal.named(), Some(SteeringRefusal::AboveCeiling { ceiling: 5, .. })));
    crew.open_job(2);
    let [urgent] = crew.submit(HERE, 1, 6);
    crew.finish(running[0]);
    assert_eq!(crew.states([greedy, urgent]), [Ready, Running]);
}

#[test]
fn a_ceiling_above_a_teams_share_costs_it_nothing() {
    for memory_mb in [0, 1] {
        let mut cluster = Cluster::with_memory(0, 100);
        cluster.team(SetTeam { weight: Some(3), ..capped(SLOTS - 1) }, &[1]);
        cluster.crew.memory_mb = memory_mb;
        cluster.job(1, BOTH, 1, 10);
        cluster.crew.memory_mb = 0;
        cluster.job(2, BOTH, 1, 10);
        // The other job fills the slots before the first allowance comes, and the team then makes up for that.
        cluster.run(60);
        cluster.shares_are(&[0.75, 0.25]);
    }
}

#[test]
fn tasks_that_fit_no_worker_leave_the_ceiling_to_the_teams_others() {
    // No worker has any memory, or more than two slots.
    for (memory_mb, width, partitions) in [(1, 1, &[THERE][..]), (1, 1, BOTH), (0, 4, &[THERE]), (0, 6, BOTH)]
    {
        let mut cluster = Cluster::new(0);
        cluster.team(capped(6), &[1]);
        cluster.crew.memory_mb = memory_mb;
        cluster.open_job(1, 4);
        partitions.iter().for_each(|&at| _ = cluster.crew.submit_of_widths(at, [width; 50], 10));
        cluster.crew.memory_mb = 0;
        cluster.job(1, &[HERE], 1, 4);
        cluster.run(50);
        let held = mean(&cluster.run(TICKS)[1]);
        assert!(
            held >= 5.0,
            "{held} slots beside tasks of {width} slots and {memory_mb} MB on {partitions:?}"
        );
    }
}

#[test]
fn such_tasks_start_beside_the_teams_backlog_once_a_worker_fits_them() {
    let mut cluster = Cluster::new(0);
    cluster.team(capped(6), &[1]);
    cluster.job(1, &[HERE], 1, 4);
    cluster.crew.memory_mb = 1;
    cluster.job(1, &[THERE], 1, 4);
    cluster.run(50);
    cluster.crew.memory_mb = 100;
    cluster.crew.hire(THERE, 8, 0);
    let held = cluster.run(TICKS);
    assert!(mean(&held[1]) >= 1.5, "{}", mean(&held[1]));
    assert!(held[0].iter().zip(&held[1]).all(|(plain, demanding)| plain + demanding <= 6));
}

#[test]
fn an_urgent_task_gets_its_teams_next_slot_on_any_partition() {
    for ceiling in [1, 6] {
        let mut cluster = Cluster::new(0);
        cluster.team(capped(ceiling), &[1, 2]);
        cluster.job(1, &[HERE], 1, 4);
        cluster.open_job(2, 1);
        for _ in 0..5 {
            cluster.run(7);
            let urgent = cluster.crew.submit(THERE, 1, 100);
            cluster.run(15);
            assert_eq!(cluster.crew.states::<1>(urgent), [Done], "under a ceiling of {ceiling}");
        }
    }
}

#[test]
fn a_partition_that_is_down_keeps_only_its_own_part_of_a_ceiling() {
    for ticks_before in [20, 45, 70] {
        let mut cluster = Cluster::new(0);
        cluster.team(capped(6), &[1]);
        cluster.job(1, &[HERE], 1, 4);
        cluster.job(1, &[THERE], 1, 4);
        cluster.run(ticks_before);
        cluster.crew.cut_from_map = Some(THERE);
        let held = cluster.run(200);
        assert!(mean(&held[0]) >= 2.5, "{}", mean(&held[0]));
        assert!(held[0].iter().zip(&held[1]).all(|(here, there)| here + there <= 6));
    }
}

#[test]
fn a_ceiling_on_priority_holds_for_later_attempts_and_no_longer_than_it_is_set() {
    let mut cluster = Cluster::new(0);
    cluster.team(modest(None), &[1]);
    let crew = &mut cluster.crew;
    crew.open_job(1);
    crew.retries = 1;
    let running: [_; SLOTS as usize] = crew.submit(HERE, 1, 50);
    crew.wait(20);
    let [waiting] = crew.submit(HERE, 1, 40);
    crew.command(modest(Some(0))).unwrap();
    crew.wait(1);
    let [later] = crew.submit(HERE, 1, 30);
    for (ceiling, expected) in [(Some(0), [0, 0]), (Some(35), [35, 30]), (None, [40, 30]), (Some(5), [5, 5])]
    {
        crew.command(modest(ceiling)).unwrap();
        crew.wait(1);
        assert_eq!([waiting, later].map(|it| crew.task(it).priority()), expected);
    }
    crew.report(running[0], Outcome::Failed { error: "flaky".into(), blame: Blame::Task }, None);
    assert_eq!(crew.task(running[0]).priority(), 5);
}
