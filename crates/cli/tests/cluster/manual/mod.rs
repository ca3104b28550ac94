//! The manual tells the truth: its commands run, its references are the program's own, and its links lead somewhere.

mod links;
mod references;
mod runbook;
mod walks;

use std::path::{Path, PathBuf};

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn page(name: &str) -> String {
    std::fs::read_to_string(repository().join(name)).unwrap()
}
