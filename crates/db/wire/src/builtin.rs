//! The database's own procedures, which every application has.

use crate::cluster::{AnnounceUnsureSave, ClusterMap, GetEpoch, GetMap, HoldUnsureSaves, OpenEpoch};
use crate::content::{BeginUpload, Extent, IsLive, LocateBlocks, PutBlock, TouchUploads};
use crate::cost::{Class, Tally};
use crate::membership::TendMap;
use crate::procedure::{Answer, Call, CallId, Read, ServiceId};
use crate::streams::{Deliver, Trim};
use crate::{Epoch, Refusal, UploadId, procedures};
use serde::{Deserialize, Serialize};

pub const BUILTIN: ServiceId = ServiceId(0);

/// Reads the answer of a call that was [parked](Refusal::Parked).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitAnswer {
    pub id: CallId,
}

procedures! {
    service BUILTIN;
    0: Deliver -> u64, needs Replicate to "act as a store";
    1: Trim -> (), needs Replicate to "act as a store";
    2: TendMap -> (), needs Replicate to "act as a store";
    3: OpenEpoch -> Epoch, needs Replicate to "act as a store";
    4: BeginUpload -> UploadId, needs Write to "upload data";
    5: TouchUploads -> (), needs Write to "upload data";
    6: PutBlock -> u32, needs Write to "upload data";
    7: AwaitAnswer -> Answer, needs Read to "wait for a call";
    8: GetMap -> ClusterMap, needs Read to "read the map";
    9: GetEpoch -> Epoch, needs Read to "read the epoch";
    10: LocateBlocks -> Vec<(u64, Extent)>, needs Read to "read data";
    11: AnnounceUnsureSave -> bool, needs Write to "save anything";
    12: HoldUnsureSaves -> u64, needs Replicate to "act as a store";
    13: IsLive -> bool, needs Read to "read data";
}

macro_rules! vital_and_idempotent {
    ($($name:ident),*) => {$(
        impl Call for $name {
            const IDEMPOTENT: bool = true;

            fn class(&self) -> Class {
                Class::Vital
            }
        }
    )*};
}
vital_and_idempotent!(Deliver, Trim, TendMap, OpenEpoch, AnnounceUnsureSave, HoldUnsureSaves);

impl Call for BeginUpload {
    const IDEMPOTENT: bool = true;
}

impl Call for TouchUploads {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        Ok(Tally { rows: 0, mentions: self.uploads.len() })
    }
}

impl Call for PutBlock {
    const IDEMPOTENT: bool = true;
}

impl Read for AwaitAnswer {}
impl Read for GetMap {}
impl Read for GetEpoch {}
impl Read for LocateBlocks {}
impl Read for IsLive {}
