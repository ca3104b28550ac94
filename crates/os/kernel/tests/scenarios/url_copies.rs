//! The commit orders the jobs that write a URL, whatever their workers have seen before.

use crate::puppet::{DONE, Puppet};
use crate::scenario::{Scenario, write};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use tablestack_protocol::claims::Standing;
use tablestack_protocol::exchange::Effects;
use tablestack_protocol::files::{FileOp, Node, Transact};
use tablestack_protocol::seals::{Imprint, Seal};
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{JobId, codec};

const HERE: usize = 1;
const FOLDER: &str = "/.outside/s3/lab/results";

fn seal(path: &str, bytes: Option<u8>) -> FileOp {
    let (displaced, executable, first_displaced, folder_files, exported) = Default::default();
    let (seal, hash, maker) = (Seal::default(), bytes.map(|it| [it; 32]), Some(1));
    let imprint =
        Imprint { seal, hash, maker, displaced, executable, first_displaced, folder_files, exported };
    FileOp::Seal { path: path.parse().unwrap(), imprint: Box::new(imprint) }
}

fn node(scenario: &mut Scenario, path: &str) -> Node {
    let answer = scenario.call(HERE, Transact { ops: vec![FileOp::Stat { path: path.parse().unwrap() }] });
    codec::decode::<Vec<Option<Node>>>(&answer.unwrap()).unwrap().pop().flatten().unwrap()
}

/// Jobs commit in a random order. Each writes some files into one folder, or reuses one that is there.
#[test]
fn a_copy_is_its_last_jobs_and_knows_whose_it_was() {
    for seed in 0..50 {
        let (mut rng, mut scenario) = (SmallRng::seed_from_u64(seed), Scenario::new(1));
        let worker = Puppet::hire(&mut scenario, HERE, 1);
        let mut jobs = Vec::from_iter((1..=8).map(JobId));
        for &job in &jobs {
            let submit =
                Submit { job, reuses: job.0 % 2 == 0, chunk: 0, tasks: Vec::new(), edges: Vec::new() };
            scenario.call(HERE, submit).unwrap();
        }
        jobs.shuffle(&mut rng);
        let mut model = BTreeMap::<String, (u8, BTreeMap<JobId, Standing>)>::new();
        for &job in &jobs {
            let tasks = vec![NewTask { number: 0, id: "make".into(), slots: 1, spec: Spec::default() }];
            scenario
                .call(HERE, Submit { job, reuses: job.0 % 2 == 0, chunk: 1, tasks, edges: Vec::new() })
                .unwrap();
            let mut files = vec![FileOp::MakeDirectory { path: FOLDER.parse().unwrap(), existing_ok: true }];
            let (mut next, mut is_refused) = (model.clone(), false);
            for path in ["a", "b", "c", "d"].map(|name| format!("{FOLDER}/{name}")) {
                let (choice, bytes) = (rng.random_range(0..6), rng.random_range(0..2));
                if choice == 0
                    && let Some((bytes, standings)) = next.get_mut(&path)
                {
                    standings.insert(job, Standing::Own);
                    files.push(seal(&path, Some(*bytes)));
                } else if choice < 3 {
                    let (old, standings) = next.entry(path.clone()).or_default();
                    is_refused |= standings.keys().any(|&other| other > job);
                    standings.values_mut().filter(|_| *old != bytes).for_each(|it| *it = Standing::Lost);
                    standings.insert(job, Standing::Own);
                    *old = bytes;
                    files.extend([write(&path, false), seal(&path, Some(bytes))]);
                }
            }
            files.push(seal(FOLDER, None));
            let lease = worker.leases(&scenario).remove(0);
            worker.report(&mut scenario, &lease, 0, Effects { files, ..Effects::default() }, DONE);
            if !is_refused {
                model = next;
            }
            let folder = if is_refused { Standing::Foreign } else { Standing::Own };
            assert_eq!(node(&mut scenario, FOLDER).standing(job), folder, "seed {seed}");
            for (path, (bytes, standings)) in &model {
                let copy = node(&mut scenario, path);
                assert_eq!(copy.sealed().unwrap().imprint.hash, Some([*bytes; 32]), "seed {seed}");
                for job in &jobs {
                    assert_eq!(
                        copy.standing(*job),
                        *standings.get(job).unwrap_or(&Standing::Foreign),
                        "seed {seed}"
                    );
                }
            }
        }
    }
}
