//! `examples/variants`, with the real `bwa`, `samtools` and `bcftools`.

use super::pipeline::kill_a_worker_and_a_store;
use crate::harness::{Cluster, Outcome};
use std::path::Path;
use std::process::Command;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/variants");
const README: &str = include_str!("../../../../../examples/variants/README.md");
const FINDS_THE_TRUTH: &str = "grep -v '^#' data/calls.vcf | cut -f 1,2,4,5 | diff - data/truth.tsv";

/// Runs the commands in a copy of the example's folder.
#[track_caller]
fn shell(cluster: &Cluster, commands: &str) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_tablestack")).parent().unwrap().display();
    let script = format!("mkdir -p example; cd example; cp {EXAMPLE}/* .; PATH={binaries}:$PATH\n{commands}");
    let mut bash = Command::new("bash");
    bash.args(["-euo", "pipefail", "-c", &script]).current_dir(cluster.path(""));
    Outcome::of(bash.env("TABLESTACK_CLUSTER", cluster.path("access.toml")), b"").ok();
}

fn block(number: usize) -> &'static str {
    README.split("```sh\n").nth(number).unwrap().split("```").next().unwrap()
}

#[test]
fn its_readme_calls_the_true_variants_and_then_reuses_all_but_one_task() {
    let cluster = Cluster::start(&["--workers=1", "--slots=4", "--memory=2G"]);
    shell(&cluster, &[block(1), FINDS_THE_TRUTH, block(2)].join("\n"));
    let report = cluster.run(&["job", "show", "stricter", "--json"]).ok().json();
    assert_eq!((&report["done"], &report["reused"]), (&23.into(), &22.into()));
}

#[test]
fn the_calls_are_the_same_when_a_worker_and_a_store_are_killed_on_the_way() {
    let cluster = Cluster::start(&["--workers=0"]);
    let (start, rest) = block(1).split_at(block(1).find("tablestack fs get").unwrap());
    let submit = || shell(&cluster, &start.replace("tablestack run", "tablestack submit"));
    let _survivor = kill_a_worker_and_a_store(&cluster, "bcftools", submit);
    assert_ne!(cluster.run(&["job", "wait", "variants", "--json"]).ok().json()["reruns"], 0);
    shell(&cluster, &[rest, FINDS_THE_TRUTH].join("\n"));
}
