//! The database's own procedures, which every application has.

use crate::audit::NoteEvents;
use crate::backup::{
    CloseForRestore, CommitRestore, LocatePlace, OpenBackupEpoch, PinBytes, Pinned, Plan, PlanRestore,
    UnpinBytes,
};
use crate::cluster::{
    AnnounceUnsureSave, ClusterMap, GetEpoch, GetMap, HoldUnsureSaves, OpenEpoch, RaiseFormat,
};
use crate::content::{BeginUpload, IsLive, ReserveRoom, TouchUploads};
use crate::cost::{Class, Tally};
use crate::holders::{
    GetProtection, Heartbeat, Holder, ListHolders, Protection, ReportHoldings, Review, Reviewed,
    SetHolderState, Standing,
};
use crate::limits::{HOLDER_NAME, REVIEW_FILES, VOLUME_LIST};
use crate::membership::TendMap;
use crate::procedure::{Answer, Call, CallId, Read, ServiceId};
use crate::rates::{Comparison, TellRates};
use crate::streams::{Deliver, Trim};
use crate::tickets::{Gives, Reach, Reaches, Subject};
use crate::volumes::{
    GetSharers, GetSites, LocateBlocks, Located, NoteBlocks, OpenVolume, OpenedVolume, Site, TouchVolumes,
    VolumeId,
};
use crate::{Epoch, HolderId, Refusal, UploadId, procedures};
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
    7: AwaitAnswer -> Answer, needs Read to "wait for a call";
    8: GetMap -> ClusterMap, needs Read to "read the map";
    9: GetEpoch -> Epoch, needs Read to "read the epoch";
    11: AnnounceUnsureSave -> bool, needs Write to "save anything";
    12: HoldUnsureSaves -> u64, needs Replicate to "act as a store";
    13: IsLive -> bool, needs Read to "read data";
    14: OpenVolume -> OpenedVolume, needs Write to "upload data";
    15: TouchVolumes -> Vec<VolumeId>, needs Write to "upload data";
    16: NoteBlocks -> (), needs Write to "upload data";
    17: LocateBlocks -> Located, needs Read to "read data";
    18: GetSites -> Vec<Site>, needs Read to "read data";
    19: Heartbeat -> Standing, needs Hold to "act as a holder";
    20: Review -> Reviewed, needs Hold to "act as a holder";
    21: ReportHoldings -> (), needs Hold to "act as a holder";
    22: ListHolders -> Vec<(HolderId, Holder)>, needs Read to "look at the holders";
    23: GetProtection -> Protection, needs Read to "look at the holders";
    24: SetHolderState -> (), needs Administer to "change the holders";
    30: ReserveRoom -> u64, needs Write to "upload data";
    31: TellRates -> Comparison, needs Work to "run tasks";
    40: PinBytes -> Pinned, needs Administer to "take a backup";
    41: UnpinBytes -> (), needs Administer to "take a backup";
    42: OpenBackupEpoch -> Epoch, needs Administer to "take a backup";
    43: CloseForRestore -> u64, needs Administer to "restore a backup";
    44: PlanRestore -> Plan, needs Administer to "restore a backup";
    45: CommitRestore -> (), needs Administer to "restore a backup";
    46: LocatePlace -> Located, needs Administer to "take a backup";
    47: RaiseFormat -> (), needs Administer to "upgrade the cluster";
    48: GetSharers -> Vec<Site>, needs Read to "read data";
    60: NoteEvents -> (), needs Replicate to "act as a store";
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
vital_and_idempotent!(Deliver, Trim, TendMap, OpenEpoch, AnnounceUnsureSave, HoldUnsureSaves, ReserveRoom);
vital_and_idempotent!(PinBytes, UnpinBytes, CloseForRestore, CommitRestore);

impl Call for OpenBackupEpoch {
    const IDEMPOTENT: bool = true;
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for RaiseFormat {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    /// This is checked before the call is logged, since replicas of different releases must run it alike.
    fn tally(&self) -> Result<Tally, Refusal> {
        crate::ensure(self.0 <= crate::Format::CURRENT, crate::Misuse::NoSuchProcedure)
            .map(|()| Tally::default())
    }
}

impl Call for PlanRestore {
    const SIGNED: bool = true;
}

impl Call for NoteEvents {
    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        VOLUME_LIST.with_max(NoteEvents::MOST).check(self.0.len()).map(|()| Tally::rows(self.0.len()))
    }
}

impl Call for BeginUpload {
    const IDEMPOTENT: bool = true;

    fn hand_out(upload: &UploadId, give: Gives) {
        give("", Subject::Upload(*upload));
    }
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

/// A repeat opens another volume, which closes unused.
impl Call for OpenVolume {
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        HOLDER_NAME.check(self.machine.len())?;
        VOLUME_LIST.check(self.shun.len() + self.avoid.len())?;
        VOLUME_LIST.check(self.down.len())?;
        Ok(Tally::default())
    }
}

impl Call for TouchVolumes {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        tally_list(self.touch.len() + self.close.len())
    }
}

impl Call for NoteBlocks {
    const IDEMPOTENT: bool = true;

    fn reach(&self, reach: Reaches) {
        reach(Reach::Number(Subject::Upload(self.upload)));
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        tally_list(self.blocks.len())
    }
}

impl Call for Heartbeat {
    const IDEMPOTENT: bool = true;
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        let names = [&self.name, &self.address, &self.zone, &self.machine];
        names.iter().try_for_each(|name| HOLDER_NAME.check(name.len()))?;
        Ok(Tally::default())
    }
}

impl Call for TellRates {
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        VOLUME_LIST.with_max(TellRates::MOST_LAGGARDS).check(self.laggards.len())?;
        HOLDER_NAME.check(self.machine.len()).map(|()| Tally::default())
    }
}

impl Call for ReportHoldings {
    const IDEMPOTENT: bool = true;
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        tally_list(self.findings.len())
    }
}

impl Call for SetHolderState {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

fn tally_list(rows: usize) -> Result<Tally, Refusal> {
    VOLUME_LIST.check(rows).map(|()| Tally::rows(rows))
}

impl Read for GetSharers {}

impl Read for GetSites {
    fn weigh(&self) -> Result<usize, Refusal> {
        VOLUME_LIST.check(self.holders.len()).map(|()| 0)
    }
}

impl Read for Review {
    fn weigh(&self) -> Result<usize, Refusal> {
        VOLUME_LIST.with_max(REVIEW_FILES).check(self.files.len()).map(|()| 0)
    }
}

impl Read for AwaitAnswer {
    fn reach(&self, reach: Reaches) {
        reach(Reach::AnswerFrom(self.id.at));
    }
}

impl Read for GetMap {
    const SIGNED: bool = true;
}

impl Read for LocateBlocks {
    fn reach(&self, reach: Reaches) {
        reach(Reach::Number(Subject::Upload(self.upload)));
    }

    fn hand_out(located: &Located, give: Gives) {
        located.blocks.iter().for_each(|&(_, place)| give("", Subject::block(place)));
    }
}

impl Read for GetEpoch {}
impl Read for ListHolders {}
impl Read for GetProtection {}
impl Read for IsLive {}
impl Read for LocatePlace {}
