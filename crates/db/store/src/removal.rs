//! The mark that a removed store leaves *beside* its data folder.
//!
//! An older copy of the folder does not know of the removal. With others of its kind, and out of the cluster's reach, it
//! would serve. Nothing tells that from the restore of a backup, so the operator does, by deleting the mark.

use crate::Settings;
use crate::disk::atomic_file;
use crate::error::{Result, StoreError};
use std::fs;
use std::path::PathBuf;
use tablestack_wire::{Format, NodeId};

fn file(settings: &Settings) -> PathBuf {
    settings.beside_data(".removed")
}

pub fn mark(settings: &Settings) {
    // An old copy of the folder may come with an old release, which must be able to read the mark.
    let write = || atomic_file::write(&file(settings), &(&settings.access.cluster, settings.node));
    if let Err(error) = Format::OLDEST.during(write) {
        tracing::warn!("{error}; so an older copy of this store's folder would start in its place");
    }
}

/// The folder has joined anew. After a restore, it may have been given a number that was removed before.
pub fn forget(settings: &Settings) {
    let _ = fs::remove_file(file(settings));
}

pub fn check(settings: &Settings) -> Result<()> {
    let marked = atomic_file::read::<(String, NodeId)>(&file(settings));
    let (says, unless) = ("which store was removed", "this one is still a member");
    match marked.map_err(|cause| StoreError::Unguarded { cause: cause.into(), says, unless })? {
        Some((cluster, node)) if cluster == settings.access.cluster && node == settings.node => {
            Err(StoreError::RemovedSince { node, mark: file(settings) })
        }
        _ => Ok(()),
    }
}
