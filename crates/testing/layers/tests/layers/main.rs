//! No dependency points upward, between crates or between the modules of one.

mod crates;
mod imports;
mod modules;

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    // Asked when the test runs, since its build may be a copy of another worktree's.
    Path::new(&std::env::var("CARGO_MANIFEST_DIR").unwrap()).join("../../..").canonicalize().unwrap()
}

fn crates_in(layer: &str) -> Vec<PathBuf> {
    let folders = fs::read_dir(root().join(layer)).unwrap();
    folders.map(|folder| Path::new(layer).join(folder.unwrap().file_name())).collect()
}
