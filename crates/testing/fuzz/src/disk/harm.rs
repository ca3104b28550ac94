//! What disks and their owners do to files.

use crate::choices::Choices;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// By their paths within the data folder.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

const HEADER_BYTES: usize = 96;

pub fn apply(files: &mut Files, choices: &mut Choices) {
    // Logs and checkpoints have the most ways to go wrong.
    let aim = [is_log, is_checkpoint, |_: &Path| true][choices.below(3)];
    let paths = files.keys().filter(|path| aim(path));
    let Some(path) = choices.pick_from(paths).cloned() else { return };
    let mut bytes = files.remove(&path).unwrap_or_default();
    let start = position(&bytes, choices);
    let new = match choices.below(9) {
        0 => return,
        1 => {
            bytes.truncate(start);
            Vec::new()
        }
        2 => vec![0; 1 + choices.below(5_000)],
        // A write that went to the wrong place, in this file or from another.
        3 => bytes[position(&bytes, choices)..].iter().take(4096).copied().collect(),
        4 => choices.pick_from(files.values()).cloned().unwrap_or_default(),
        5 => bytes.get(start).map(|byte| byte ^ 1 << choices.below(8)).into_iter().collect(),
        _ => (0..1 + choices.below(8)).map(|_| choices.below(256) as u8).collect(),
    };
    bytes[start..].iter_mut().zip(new).for_each(|(byte, new)| *byte = new);
    files.insert(path, bytes);
}

fn is_log(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "raftlog")
}

fn is_checkpoint(path: &Path) -> bool {
    path.iter().any(|part| part == "checkpoints")
}

fn position(bytes: &[u8], choices: &mut Choices) -> usize {
    // The zeros of preallocation hold nothing.
    let used = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
    match choices.below(8) {
        0 => 0,
        1..4 => choices.below(used.min(HEADER_BYTES)),
        _ => choices.below(used),
    }
}

pub fn save(files: &Files, folder: &Path) {
    for (path, bytes) in files {
        fs::create_dir_all(folder.join(path).parent().unwrap()).unwrap();
        fs::write(folder.join(path), bytes).unwrap();
    }
}

pub fn load(folder: &Path) -> Files {
    let (mut files, mut unread) = (Files::new(), vec![folder.to_owned()]);
    while let Some(path) = unread.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => unread.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => _ = files.insert(path.strip_prefix(folder).unwrap().into(), fs::read(&path).unwrap()),
        }
    }
    files
}
