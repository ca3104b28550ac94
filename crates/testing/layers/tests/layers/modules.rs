//! The modules of each crate of the database and the operating system, and of [some others](OTHERS), can be listed
//! from the bottom up.

use crate::imports::{Imports, Module};
use crate::{crates_in, root};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

const OTHERS: [&str; 3] = ["crates/cli", "crates/gateways/mount", "crates/jobfile"];

type Graph = BTreeMap<String, BTreeSet<String>>;

/// Seen from outside, a module and its children are one. So each arrow is drawn where its two paths part: between
/// siblings, or between a parent and its child.
fn graph(folder: &Path) -> Graph {
    let mut graph = Graph::new();
    for (from, to) in Imports::of_crate(&root().join(folder)).arrows().filter(|(from, to)| *from != to) {
        let shared = from.iter().zip(&to).take_while(|(ours, theirs)| ours == theirs).count();
        let name = |module: &Module| match &module[..module.len().min(shared + 1)] {
            [] => "crate".into(),
            path => path.join("::"),
        };
        graph.entry(name(from)).or_default().insert(name(&to));
    }
    graph
}

/// The shortest way from a module back to itself, by breadth-first search.
fn cycle_through<'a>(graph: &'a Graph, start: &'a str) -> Option<Vec<&'a str>> {
    let mut seen = BTreeSet::new();
    let mut ways = VecDeque::from([vec![start]]);
    while let Some(way) = ways.pop_front() {
        for next in graph.get(*way.last()?).into_iter().flatten() {
            let longer = [&way[..], &[next.as_str()]].concat();
            if next == start {
                return Some(longer);
            }
            if seen.insert(next) {
                ways.push_back(longer);
            }
        }
    }
    None
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    assert!(graph(Path::new("crates/db/tables"))["tree"].contains("page"), "this test cannot read imports");
    let mut cycles = Vec::new();
    for folder in [crates_in("crates/db"), crates_in("crates/os"), OTHERS.map(Into::into).into()].concat() {
        let graph = graph(&folder);
        let found = graph.keys().filter_map(|module| cycle_through(&graph, module));
        cycles.extend(found.map(|cycle| format!("{}: {}", folder.display(), cycle.join(" -> "))));
    }
    assert!(cycles.is_empty(), "move what these modules share into one below them:\n{}", cycles.join("\n"));
}
