//! Functions' values: which of them the lineage follows, and what a release frees.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{JOB, Kernel, MAP, Scenario, write};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_engine::Header;
use tablestack_lineage::KEPT_FOR;
use tablestack_protocol::Refusal;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::growing::{
    Additions, BeginJob, CloseJob, Grow, NamedTask, RELEASED, ReadValues, ReleaseValues, ValueName, Withdraw,
    Yield, home,
};
use tablestack_protocol::interpreter::Preface;
use tablestack_protocol::jobs::{JobState, RemoveJob};
use tablestack_protocol::mail::Body;
use tablestack_protocol::tasks::Work;

const ALL: [usize; 4] = [0, 1, 2, 3];
type Names = &'static [&'static str];

/// Each task's id, the values that it takes, the tasks that it only comes after, and the file that it writes.
const TASKS: [(&str, Names, Names, Option<&str>); 6] = [
    ("source", &[], &[], Some("/source")),
    ("pure", &[], &[], None),
    ("middle", &["source", "pure"], &[], None),
    ("bystander", &["pure"], &["source"], None),
    ("leaf", &["source"], &[], None),
    ("sink", &["middle", "bystander"], &[], Some("/sink")),
];

fn task(&(id, takes, after, _): &(&str, &[&str], &[&str], Option<&str>)) -> NamedTask {
    let preface =
        Preface { takes: takes.iter().map(|&it| ValueName::Task(it.into())).collect(), timeout: None };
    NamedTask {
        id: id.into(),
        slots: 1,
        priority: 0,
        retries: 0,
        after: takes.iter().chain(after).map(|&it| it.into()).collect(),
        reads: Default::default(),
        work: Encoded::new(&Work::Python { call: preface.join(b"call").into(), temporary: Vec::new() }),
        needs: Default::default(),
        terms: Default::default(),
    }
}

/// The tasks are added, run and heard of in an order that the seed chooses.
fn run(seed: u64) -> Scenario {
    let (mut scenario, mut random) = (Scenario::new(3), SmallRng::seed_from_u64(seed));
    scenario.blob_bytes = 1;
    scenario
        .call(MAP, BeginJob { name: "job".into(), key: Default::default(), user: None, reuses: false })
        .unwrap();
    scenario.drain(&ALL);
    let (puppets, mut left) = ([1, 2, 3].map(|at| Puppet::hire(&mut scenario, at, 1)), TASKS.to_vec());
    let mut done = BTreeSet::new();
    while done.len() < TASKS.len() {
        match [(); 2].map(|()| random.random_range(0..4)) {
            [0, 0] if !left.is_empty() => {
                let tasks = vec![task(&left.swap_remove(random.random_range(0..left.len())))];
                let additions = Additions { constants: Vec::new(), tasks };
                scenario.call(1, Grow { job: JOB, additions }).unwrap();
            }
            [from, to] if from != to || from == 0 => _ = scenario.deliver_one(from, to),
            [at, _] => {
                scenario.deliver_one(at, at);
                let leases = puppets[at - 1].leases(&scenario);
                let Some(lease) = leases.iter().find(|it| done.insert(it.id.clone())) else { continue };
                let content = NewContent::InBlob { offset: 0, len: 1, checksum: 0 };
                let value = Some(Body::Stored(Encrypted::new(content, ContentKey([1; 16]))));
                let output = TASKS.iter().find(|it| it.0 == lease.id).unwrap().3;
                let effects = Effects {
                    files: Vec::from_iter(output.map(|path| write(path, false))),
                    yields: Some(Box::new(Yield { value, ..Yield::default() })),
                    ..Effects::default()
                };
                puppets[at - 1].report(&mut scenario, lease, 0, effects, DONE);
            }
        }
    }
    scenario.call(MAP, CloseJob { job: JOB }).unwrap();
    rest(&mut scenario, Duration::from_millis(1));
    assert_eq!(scenario.job().state, JobState::Done, "seed {seed}");
    scenario
}

fn rest(scenario: &mut Scenario, time: Duration) {
    for at in [ALL; 8].concat() {
        scenario.age(at, time);
        scenario.drain(&ALL);
    }
}

/// Each task that has a record, with the tasks whose versions it has read.
fn parents(scenario: &Scenario) -> BTreeMap<String, Vec<String>> {
    let mut accesses = Vec::new();
    for database in &scenario.databases {
        database.check().unwrap();
        let lineage = &database.os().lineage;
        for (number, record) in lineage.records.iter() {
            accesses.extend(lineage.accesses(*number).map(|access| (record.task.to_string(), access)));
        }
    }
    let mut parents = BTreeMap::<_, Vec<_>>::new();
    for (task, read) in &accesses {
        let writers = accesses.iter().filter(|(_, it)| !read.wrote && it.wrote && it.version == read.version);
        parents.entry(task.clone()).or_default().extend(writers.map(|(writer, _)| writer.clone()));
    }
    parents
}

#[test]
fn a_files_ancestry_leads_through_the_values_that_were_taken_and_outlives_the_job() {
    let expected = |pairs: &[(&str, &[&str])]| {
        BTreeMap::from_iter(
            pairs.iter().map(|(task, of)| (task.to_string(), of.iter().map(|it| it.to_string()).collect())),
        )
    };
    let all: [(&str, &[&str]); 4] =
        [("source", &[]), ("middle", &["source"]), ("sink", &["middle"]), ("leaf", &["source"])];
    for seed in 0..50 {
        let mut scenario = run(seed);
        let delete = |scenario: &mut Scenario, path: &str| {
            let ops = vec![FileOp::Delete { path: path.parse().unwrap(), recursive: false }];
            // It is parked if its name is elsewhere.
            let _ = scenario.call(1, Transact { ops });
            rest(scenario, KEPT_FOR);
        };
        delete(&mut scenario, "/source");
        assert_eq!(parents(&scenario), expected(&all), "seed {seed}");
        scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
        rest(&mut scenario, KEPT_FOR);
        assert_eq!(parents(&scenario), expected(&all[..3]), "seed {seed}");
        delete(&mut scenario, "/sink");
        assert_eq!(parents(&scenario), expected(&[]), "seed {seed}");
    }
}

#[test]
fn a_store_with_next_to_no_room_makes_only_so_many_rows_for_withdrawals() {
    let mut scenario = run(0);
    let at = usize::from(home(&scenario.job().partitions, "middle").0);
    let header = Header { held: true, ..*scenario.databases[at].header() };
    let unknown = |call| (0..4096).map(|number| format!("{call}/{number}").into()).collect();
    let calls = (0..5).map(unknown).chain([vec!["middle".into()]]).map(|ids| Withdraw { job: JOB, ids });
    let answers = scenario.entry_with(at, header, calls);
    assert!(matches!(answers[..], [Ok(_), Ok(_), Ok(_), Ok(_), Err(Refusal::Full(_)), Ok(_)]), "{answers:?}");
}

#[test]
fn a_release_frees_one_value_once_and_leaves_a_mark() {
    let mut scenario = run(0);
    let at = usize::from(home(&scenario.job().partitions, "middle").0);
    let extents = |scenario: &Scenario| scenario.databases[at].content.extents().count();
    let before = extents(&scenario);
    for _ in 0..2 {
        scenario.call(at, ReleaseValues { job: JOB, ids: vec!["middle".into(), "unknown".into()] }).unwrap();
        rest(&mut scenario, Duration::from_millis(1));
        assert_eq!(extents(&scenario), before - 1);
    }
    let read =
        ReadValues { job: JOB, key: Default::default(), names: vec![ValueName::Task("middle".into())] };
    let bodies: Vec<Body> = codec::decode(&scenario.databases[at].ask(&read).unwrap()).unwrap();
    assert!(matches!(&bodies[..], [Body::Inline(mark)] if mark == RELEASED));
    scenario.call(MAP, RemoveJob { job: JOB }).unwrap();
    rest(&mut scenario, Duration::from_millis(1));
    scenario.databases.iter().for_each(|database| database.check().unwrap());
}
