//! The README and the tutorial, typed into one shell from top to bottom by a user with nothing set up.
//!
//! Every command in a block marked `sh` must succeed. A block marked `text` shows what the one before it
//! prints: each of its lines must be there, but for spaces and for what `…` stands for.

use super::{page, repository};
use crate::harness::{Outcome, tablestack};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::{env, fs};
use tempfile::TempDir;

const BETWEEN_BLOCKS: &str = "--- next block ---";
/// The binary under test stands in for the one that the reader builds, and this is `scripts/test`.
const PRELUDE: &str = r#"
set -euo pipefail
exec 2>&1 </dev/null
cargo() { if [ "$1" = run ]; then while [ "$1" != -- ]; do shift; done; shift; tablestack "$@"; fi; }
scripts/test() { :; }
"#;

/// The user's home. Whatever cluster is left in it is stopped.
struct Home(TempDir);

impl Drop for Home {
    fn drop(&mut self) {
        Outcome::of(tablestack(&["down"]).env_remove("XDG_DATA_HOME").env("HOME", self.0.path()), &[]);
    }
}

/// Each block of commands, with what it is shown to print.
fn blocks(page: &str) -> Vec<(&str, &str)> {
    let mut blocks: Vec<(&str, &str)> = Vec::new();
    for block in page.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("sh", commands) => blocks.push((commands, "")),
            ("text", shown) => blocks.last_mut().unwrap().1 = shown,
            _ => {}
        }
    }
    blocks
}

fn resembles(printed: &str, shown: &str) -> bool {
    let squeezed = |line: &str| line.split_whitespace().collect::<String>();
    let printed = squeezed(printed);
    squeezed(shown)
        .split('…')
        .try_fold(printed.as_str(), |rest, part| Some(rest.split_once(part)?.1))
        .is_some()
}

fn walk(name: &str) {
    let (page, home) = (page(name), Home(TempDir::with_prefix("tablestack-test-").unwrap()));
    let blocks = blocks(&page);
    let script: String =
        blocks.iter().map(|(commands, _)| format!("{commands}echo {BETWEEN_BLOCKS}\n")).collect();
    fs::write(home.0.path().join("walk"), format!("{PRELUDE}{script}")).unwrap();
    symlink(repository().join("examples"), home.0.path().join("examples")).unwrap();

    let binaries = Path::new(env!("CARGO_BIN_EXE_tablestack")).parent().unwrap().display();
    let mut shell = Command::new("timeout");
    shell.args(["600", "bash", "walk"]).current_dir(home.0.path()).env_clear().env("HOME", home.0.path());
    let outcome = Outcome::of(shell.env("PATH", format!("{binaries}:{}", env::var("PATH").unwrap())), &[]);
    let transcript = outcome.text();
    println!("{transcript}");
    assert_eq!(outcome.code, Some(0));
    for ((commands, shown), printed) in blocks.into_iter().zip(transcript.split(BETWEEN_BLOCKS)) {
        for line in shown.lines() {
            assert!(
                printed.lines().any(|printed| resembles(printed, line)),
                "{commands}does not print: {line}"
            );
        }
    }
}

#[test]
fn the_readme_works() {
    walk("README.md");
}

#[test]
fn the_tutorial_works() {
    walk("docs/tutorial.md");
}

#[test]
fn the_guide_to_slurms_commands_works() {
    walk("docs/slurm.md");
}
