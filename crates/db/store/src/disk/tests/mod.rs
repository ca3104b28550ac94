mod blob_log;
mod checkpoints;
mod folder;
mod formats;
mod inheritance;
mod old_logs;
mod power_cuts;
pub mod recovery;
mod store_disk;
mod volumes;

use crate::disk::listing::list;
use std::fs;
use std::path::{Path, PathBuf};

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let named = |name: &str| name.ends_with(extension).then_some(());
    let mut paths: Vec<_> = list(folder, named).unwrap().into_iter().map(|((), path)| path).collect();
    paths.sort();
    paths
}

pub fn flip_byte(path: &Path, position: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[position] ^= 0x55;
    fs::write(path, bytes).unwrap();
}
