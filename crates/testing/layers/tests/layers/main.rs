//! No dependency points upward, between crates or between the modules of one.

mod crates;
mod imports;
mod modules;

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").canonicalize().unwrap()
}

fn crates_in(layer: &str) -> Vec<PathBuf> {
    let folders = fs::read_dir(root().join(layer)).unwrap();
    folders.map(|folder| Path::new(layer).join(folder.unwrap().file_name())).collect()
}
