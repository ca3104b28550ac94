//! A random pipeline is changed, harmed and resumed again and again. It must always end as a fresh run does.

use super::reuse::{ran, replace_stealthily, reusing, step};
use crate::harness::Cluster;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::process::Command;

const STEPS: usize = 24;
const SOURCES: usize = 4;
const ROUNDS: usize = 12;

struct Step {
    source: Option<usize>,
    /// The earlier steps whose outputs it reads.
    parents: BTreeSet<usize>,
    has_folder: bool,
    word: u32,
}

struct Pipeline {
    steps: Vec<Step>,
    sources: [u32; SOURCES],
}

fn id(number: usize) -> String {
    format!("{number:02}")
}

impl Pipeline {
    fn draw(random: &mut SmallRng) -> Pipeline {
        let step = |number: usize| Step {
            source: random.random_bool(0.3).then(|| random.random_range(0..SOURCES)),
            parents: (0..random.random_range(0..=number.min(3)))
                .map(|_| random.random_range(0..number))
                .collect(),
            has_folder: random.random_bool(0.3),
            word: random.random(),
        };
        Pipeline { steps: (0..STEPS).map(step).collect(), sources: random.random() }
    }

    fn put_sources(&self, cluster: &Cluster, root: &str) {
        for (number, source) in self.sources.iter().enumerate() {
            cluster.put(&format!("{root}/source{number}"), &source.to_le_bytes());
        }
    }

    fn tasks(&self, cluster: &Cluster, root: &str, broken: Option<usize>) -> Vec<Value> {
        let slash = |number: usize| if self.steps[number].has_folder { "/" } else { "" };
        let task = |(number, Step { source, parents, has_folder, word }): (usize, &Step)| {
            let mut files = json!({"outputs": {format!("out{}", slash(number)): format!("{root}/{number}")}});
            for &parent in parents {
                files["inputs"][format!("{parent}{}", slash(parent))] = format!("{root}/{parent}").into();
            }
            if let Some(source) = source {
                files["inputs"]["source"] = format!("{root}/source{source}").into();
            }
            let save =
                if *has_folder { format!("mkdir out; tee out/{word} > out/sum") } else { "cat > out".into() };
            let code = u8::from(broken == Some(number));
            let hash = "sum=$(find . -type f | sort | xargs -r cksum | cksum)";
            let after = Vec::from_iter(parents.iter().copied().map(id));
            let after = Vec::from_iter(after.iter().map(String::as_str));
            step(
                cluster,
                &id(number),
                &after,
                &format!("{hash}; echo {word} $sum | ({save}); exit {code}"),
                files,
            )
        };
        self.steps.iter().enumerate().map(task).collect()
    }

    /// Changes a step, a source or an output. Returns the steps that this concerns directly.
    fn change(&mut self, cluster: &Cluster, random: &mut SmallRng) -> BTreeSet<usize> {
        let number = random.random_range(0..STEPS);
        let output = format!("/resumed/{number}{}", if self.steps[number].has_folder { "/sum" } else { "" });
        match random.random_range(0..5) {
            0 => cluster.run(&["fs", "rm", &output]).ok().stdout.clear(),
            1 => {
                let edited = vec![b'?'; cluster.get(&output).len()];
                replace_stealthily(cluster, &output, &edited);
                reusing(cluster, "run", "edited", &self.tasks(cluster, "/resumed", None)).fails(1, "failed");
                assert_eq!(cluster.get(&output), edited);
                let failed = super::query(
                    cluster,
                    "select error from tasks where job = 'edited' and state = 'failed'",
                );
                let [only] = &failed.as_array().unwrap()[..] else { panic!("{failed}") };
                assert!(
                    only["error"].as_str().unwrap().contains(&format!("would delete {output},")),
                    "{only}"
                );
                cluster.run(&["job", "rm", "edited"]).ok();
                cluster.run(&["fs", "rm", &output]).ok();
            }
            2 => {
                let source = number % SOURCES;
                self.sources[source] = random.random();
                replace_stealthily(
                    cluster,
                    &format!("/resumed/source{source}"),
                    &self.sources[source].to_le_bytes(),
                );
                return (0..STEPS).filter(|&number| self.steps[number].source == Some(source)).collect();
            }
            3 if !self.steps[number].parents.is_empty() => _ = self.steps[number].parents.pop_first(),
            _ => self.steps[number].word = random.random(),
        }
        [number].into()
    }

    fn downstream_of(&self, mut changed: BTreeSet<usize>) -> Vec<String> {
        for (number, step) in self.steps.iter().enumerate() {
            if !step.parents.is_disjoint(&changed) {
                changed.insert(number);
            }
        }
        changed.into_iter().map(id).collect()
    }
}

#[test]
fn a_resumed_job_has_the_outputs_of_a_fresh_one() {
    let seed =
        std::env::var("SEED").map_or_else(|_| SmallRng::from_os_rng().random(), |it| it.parse().unwrap());
    println!("SEED={seed}");
    let (cluster, random) = (&Cluster::start(&[]), &mut SmallRng::seed_from_u64(seed));
    let mut pipeline = Pipeline::draw(random);
    pipeline.put_sources(cluster, "/resumed");
    cluster.with_job("run", "first", pipeline.tasks(cluster, "/resumed", None)).ok();
    for round in 0..ROUNDS {
        let (old_tasks, _) = (pipeline.tasks(cluster, "/resumed", None), ran(cluster));
        let changed = pipeline.change(cluster, random);
        let tasks = pipeline.tasks(cluster, "/resumed", None);
        let [name, rival, fresh] = ["resumed", "rival", "fresh"].map(|stem| format!("{stem}{round}"));
        let rivals_tasks = match round % 4 {
            0 => Vec::new(),
            1 => tasks.clone(),
            2 => old_tasks,
            _ => pipeline.tasks(cluster, "/resumed", Some(random.random_range(0..STEPS))),
        };
        reusing(cluster, "submit", &rival, &rivals_tasks).ok();
        reusing(cluster, "submit", &name, &tasks).ok();
        if round % 5 == 4 {
            cluster.kill(&[&cluster.leader(1)]);
            cluster.heal();
        }
        let report = cluster.run(&["job", "wait", &name, "--json"]).ok().json();
        let rivals_end = cluster.run(&["job", "wait", &rival, "--json"]);
        if rivals_tasks == tasks {
            let rivals_report = rivals_end.json();
            assert_eq!(rivals_report["digest"], report["digest"], "round {round}: {rivals_report}");
            rivals_end.ok();
        } else if rivals_tasks.is_empty() {
            assert_eq!(ran(cluster), pipeline.downstream_of(changed), "round {round}");
        }
        cluster.run(&["job", "rm", &name]).ok();

        let root = format!("/{fresh}");
        pipeline.put_sources(cluster, &root);
        let fresh_report = cluster.with_job("run", &fresh, pipeline.tasks(cluster, &root, None)).ok().json();
        assert_eq!(report["digest"], fresh_report["digest"], "round {round}");
        let copies = [("/resumed", name), (&root, fresh)].map(|(root, copy)| {
            cluster.run(&["fs", "get", "--recursive", root, &cluster.path(&copy)]).ok();
            cluster.path(&copy)
        });
        assert!(Command::new("diff").arg("-r").args(copies).status().unwrap().success(), "round {round}");
    }
}
