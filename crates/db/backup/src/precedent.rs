//! Whether a new backup may take the place of an earlier one. It may not if that has something which the cluster has lost.

use crate::error::{Error, Result};
use crate::folder::{self, Manifest};
use std::path::Path;
use tablestack_wire::cluster::ClusterMap;

/// The finished backup that a new one would replace.
pub struct Precedent {
    /// Its folder or its URL.
    place: String,
    last_unsafe_recovery: u32,
}

/// What a backup replaces once it is complete.
pub enum Replaces {
    WhatTheFolderHas,
    /// The folder only stages the backup for another place, which may have one.
    Elsewhere(Option<Precedent>),
}

impl Precedent {
    /// From the bytes of its [manifest](crate::MANIFEST). One whose manifest is damaged cannot be restored, and is none.
    pub fn from_manifest(place: &str, bytes: &[u8]) -> Result<Option<Precedent>> {
        match folder::decode(Path::new(place), bytes) {
            Err(Error::Damaged { .. }) => Ok(None),
            manifest => Ok(Some(Precedent::of(place.into(), &manifest?.0))),
        }
    }

    pub(crate) fn of(place: String, manifest: &Manifest) -> Precedent {
        Precedent { place, last_unsafe_recovery: manifest.map.last_unsafe_recovery() }
    }

    /// An unsafe recovery can lose a file together with its name, so `lost_values` does not count all that is lost.
    pub(crate) fn give_way(&self, map: &ClusterMap, lost_values: u64) -> Result<()> {
        if map.last_unsafe_recovery() > self.last_unsafe_recovery {
            Err(Error::Recovered(self.place.clone()))
        } else if lost_values > 0 {
            Err(Error::Lacking(self.place.clone(), lost_values))
        } else {
            Ok(())
        }
    }
}
