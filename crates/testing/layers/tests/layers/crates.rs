//! No dependency points upward: not out of the database, and not from one service to a higher one.

use crate::{crates_in, root};
use std::fs;
use std::path::{Path, PathBuf};
use toml::{Table, Value};

/// The crates of the operating system, from the bottom up. A service that is not listed has the place of `*`.
const OS: [&str; 10] =
    ["format11", "protocol", "cluster", "files", "mail", "jobs", "*", "scheduler", "kernel", "views"];
const BANK: &str = "crates/examples/bank";
const SIMULATOR_CORE: &str = "crates/testing/sim-core";

/// Crates are named by their folders, from the root of the workspace.
struct Dependency {
    on: PathBuf,
    is_for_tests: bool,
}

fn manifest(folder: &Path) -> Table {
    fs::read_to_string(root().join(folder).join("Cargo.toml")).unwrap().parse().unwrap()
}

/// A crate's dependencies on our own crates, of every kind and for every platform.
fn dependencies(folder: &Path) -> Vec<Dependency> {
    let (workspace, own) = (manifest(Path::new("")), manifest(folder));
    let shared = &workspace["workspace"]["dependencies"];
    let platforms = own.get("target").and_then(Value::as_table).into_iter().flat_map(Table::values);
    let sections = platforms.filter_map(Value::as_table).chain([&own]).flatten();
    let mut found = Vec::new();
    for (section, lines) in sections.filter(|(section, _)| section.ends_with("dependencies")) {
        for (name, line) in lines.as_table().unwrap() {
            let (base, line) =
                if line.get("workspace").is_some() { (Path::new(""), &shared[name]) } else { (folder, line) };
            let Some(path) = line.get("path").and_then(Value::as_str) else { continue };
            let absolute = root().join(base).join(path).canonicalize().unwrap();
            let on = absolute.strip_prefix(root()).unwrap().into();
            found.push(Dependency { on, is_for_tests: section == "dev-dependencies" });
        }
    }
    found
}

/// `folder` may depend on the database, and on what `is_allowed` besides.
fn assert_needs_only(folder: &Path, is_allowed: impl Fn(&Dependency) -> bool) {
    for dependency in dependencies(folder) {
        let is_below = dependency.on.starts_with("crates/db") || is_allowed(&dependency);
        assert!(is_below, "{} must not depend on {}", folder.display(), dependency.on.display());
    }
}

#[test]
fn the_database_depends_on_nothing_above_it() {
    for folder in crates_in("crates/db") {
        assert_needs_only(&folder, |_| false);
    }
}

#[test]
fn the_bank_and_the_simulators_core_need_only_the_database() {
    assert!(!dependencies(Path::new(BANK)).is_empty(), "this test cannot read manifests");
    assert_needs_only(Path::new(BANK), |it| it.is_for_tests && it.on == Path::new(SIMULATOR_CORE));
    assert_needs_only(Path::new(SIMULATOR_CORE), |_| false);
}

#[test]
fn a_service_depends_only_on_those_below_it() {
    let height = |folder: &Path| {
        let name = folder.strip_prefix("crates/os").ok()?;
        let place = |name: &Path| OS.iter().position(|listed| name == Path::new(listed));
        place(name).or(place(Path::new("*")))
    };
    for folder in crates_in("crates/os") {
        // The kernel's tests and benchmarks may use clients, but no service above.
        assert_needs_only(&folder, |it| {
            height(&it.on).map_or(it.is_for_tests, |other| Some(other) < height(&folder))
        });
    }
}

#[test]
fn only_the_kernel_sees_the_frozen_code() {
    let sees_it = |folder: &PathBuf| dependencies(folder).iter().any(|it| it.on.ends_with("format11"));
    let users: Vec<_> = crates_in("crates/os").into_iter().filter(sees_it).collect();
    assert_eq!(users, [Path::new("crates/os/kernel")]);
}
