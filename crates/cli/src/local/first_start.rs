//! Preparing a local cluster's folder, which may hold things that are not ours.
//!
//! It begins with a note, and ends when that is renamed to `shape.json`, before any node starts. Until then there is no
//! data, so an interrupted bootstrap is done again; after that it is never done again. But anything may have been put
//! beside a note since, so the note names its cluster, and stands for no other's files.

use super::{NODES_FILE, SHAPE_FILE, Shape, ports, processes, text};
use crate::Exit;
use crate::bootstrap::{self, NewCluster, STORE_FILE, StoreFile, WORKER_FILE};
use anyhow::Context;
use serde::{Deserialize, Serialize};
use std::fs;
use std::path::{Path, PathBuf};
use tablestack_net::private;

const NOTE_FILE: &str = "bootstrap.json";

#[derive(Serialize, Deserialize)]
struct Note {
    cluster: String,
    #[serde(flatten)]
    shape: Shape,
}

pub fn prepare(folder: &Path, shape: &Shape) -> anyhow::Result<()> {
    let note: Option<Note> = match fs::read(folder.join(NOTE_FILE)) {
        Ok(bytes) => serde_json::from_slice(&bytes).with_context(|| format!("{NOTE_FILE} is damaged"))?,
        Err(_) => None,
    };
    let is_noted = |file: &str| {
        note.as_ref()
            .is_some_and(|note| bootstrap::cluster_of(folder, file).is_ok_and(|id| id == note.cluster))
    };
    if let Some(file) = bootstrap::credentials_in(folder).find(|file| !is_noted(file)) {
        let why = format!("{} has credentials that `up` did not make, in {file}", folder.display());
        return Err(Exit::Usage.because(format!("{why}; choose another folder")));
    }
    // The stores come after their credential, so without that they are not the note's.
    let noted: Vec<_> =
        note.iter().filter(|_| is_noted(STORE_FILE)).flat_map(|it| stores(folder, &it.shape)).collect();
    if noted.iter().any(|data| tablestack_store::has_run_in(data)) {
        // Somebody has started them by hand, so they are the cluster.
        return finish(folder);
    }
    let mut wanted = stores(folder, shape).chain([folder.join(NODES_FILE)]);
    if let Some(taken) = wanted.find(|path| path.exists() && !noted.contains(path)) {
        return Err(Exit::Usage.because(format!("{} exists already; choose another folder", taken.display())));
    }
    refuse_orphans(folder)?;
    let new = NewCluster::plan(ports::choose(shape.stores as usize, folder)?, &[], shape.partitioning)?
        .without_spares();
    noted.iter().filter(|data| data.exists()).try_for_each(fs::remove_dir_all)?;
    bootstrap::credentials_in(folder).try_for_each(|file| fs::remove_file(folder.join(file)))?;

    let note = Note { cluster: new.id().into(), shape: shape.clone() };
    private::write(&folder.join(NOTE_FILE), &serde_json::to_vec_pretty(&note)?)?;
    new.write(folder)?;
    let config = folder.join(STORE_FILE);
    let (file, tuning) = (StoreFile::load(&config)?, shape.tuning.sharing_with(shape.stores));
    for (number, data) in (1..).zip(stores(folder, shape)) {
        bootstrap::prepare_once(&config, &tuning.settings(&file, number, &data))?;
    }
    finish(folder)
}

/// A node is known by its folder, so one that has outlived a cluster there would pass for one of the next.
fn refuse_orphans(folder: &Path) -> anyhow::Result<()> {
    let folder = folder.canonicalize()?;
    let [stores, workers, holders] = [STORE_FILE, WORKER_FILE, "holder-"].map(|file| text(&folder, file));
    let is_holders = |file: &str| file.strip_prefix(&holders).is_some_and(|rest| !rest.contains('/'));
    let orphans = processes::started_with(|file| file == stores || file == workers || is_holders(file))?;
    if orphans.is_empty() {
        return Ok(());
    }
    let (folder, pids) = (folder.display(), orphans.iter().map(u32::to_string).collect::<Vec<_>>().join(" "));
    Err(Exit::Usage
        .because(format!("nodes of an earlier cluster in {folder} still run; `kill {pids}` ends them")))
}

fn stores(folder: &Path, shape: &Shape) -> impl Iterator<Item = PathBuf> {
    (1..=shape.stores).map(move |number| folder.join(bootstrap::store_name(number)))
}

fn finish(folder: &Path) -> anyhow::Result<()> {
    fs::rename(folder.join(NOTE_FILE), folder.join(SHAPE_FILE))?;
    Ok(private::sync_folder(folder)?)
}
