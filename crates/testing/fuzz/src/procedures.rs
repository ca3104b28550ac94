//! Every call and every read as a variant of an enum, so that the [inventor](crate::invent) can make one up.

use crate::decoders::{Decoder, of};
use serde::Deserialize;
use tablestack_engine::Listed;
use tablestack_kernel::OS;
use tablestack_protocol::admin::{AddStore, Revoke, SetReplicas, SetStoreState};
use tablestack_protocol::audit::NoteEvents;
use tablestack_protocol::backup::{
    CloseForRestore, CommitRestore, LocatePlace, OpenBackupEpoch, PinBytes, PlanRestore, UnpinBytes,
};
use tablestack_protocol::builtin::AwaitAnswer;
use tablestack_protocol::cluster::{
    AnnounceUnsureSave, GetEpoch, GetMap, HoldUnsureSaves, OpenEpoch, RaiseFormat,
};
use tablestack_protocol::content::{BeginUpload, IsLive, ReserveRoom, TouchUploads};
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tablestack_protocol::exchange::{DrainWorker, Exchange};
use tablestack_protocol::files::{DateDirectory, GetDirectoryTimes, List, Transact};
use tablestack_protocol::growing::{
    BeginJob, CloseJob, FindEnding, Grow, ReadEndings, ReadValues, ReleaseValues, Withdraw,
};
use tablestack_protocol::holders::{
    GetProtection, Heartbeat, ListHolders, ReportHoldings, Review, SetHolderState,
};
use tablestack_protocol::jobs::{
    AwaitRound, CloseRelay, ComparePins, GetJob, ListJobs, OpenJob, OpenOrResumeJob, PinBlocks, RelayPins,
    RemoveJob, RetryJob, SealJob, StopJob, TouchJob,
};
use tablestack_protocol::locks::{FindConflict, HasHadWriter, SetLocks};
use tablestack_protocol::logs::{ReadLog, SaveLog};
use tablestack_protocol::mail::{ConsumeMail, ReadMail, Receive, RemoveMailbox, SendMail, Step};
use tablestack_protocol::membership::TendMap;
use tablestack_protocol::procedure::{CallId, Invocation, Opened, Procedure};
use tablestack_protocol::rates::TellRates;
use tablestack_protocol::remnants::GivePaths;
use tablestack_protocol::sections::ReadSection;
use tablestack_protocol::steering::{AwaitSteering, HoldTask, JoinTeam, NoteBytes, SetTeam, SteerJob};
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::tasks::{CancelTask, ExplainTask, ListTasks, Submit};
use tablestack_protocol::volumes::{
    GetSharers, GetSites, LocateBlocks, NoteBlocks, OpenVolume, TouchVolumes,
};
use tablestack_protocol::workforce::{ListDemanding, ListWorkers, ShouldReturn};

macro_rules! any_of {
    ($list:ident: $($name:ident),+) => {
        #[derive(Debug, Deserialize)]
        pub enum $list {
            $($name($name),)+
        }

        $(impl From<$name> for $list {
            fn from(arguments: $name) -> $list {
                $list::$name(arguments)
            }
        })+

        impl $list {
            /// A decoder for each procedure's output.
            pub const ANSWERS: &[Decoder] = &[$(of::<<$name as Procedure>::Output>(),)+];
            #[cfg(test)]
            const NAMES: &[&str] = &[$(stringify!($name),)+];


            pub fn invocation(&self, id: Option<CallId>) -> Invocation {
                match self {
                    $($list::$name(arguments) => Invocation::new(id, arguments),)+
                }
            }
        }
    };
}

// A new procedure goes at the end, so that an input keeps its meaning as far as possible.
any_of!(Call:
    Exchange, Deliver, Trim, Submit, OpenJob, PinBlocks, SealJob, StopJob, RetryJob, RemoveJob, Transact,
    BeginUpload, TouchUploads, NoteBlocks, SendMail, Step, RemoveMailbox, OpenEpoch, AddStore, SetStoreState,
    TendMap, DrainWorker, Revoke, BeginJob, Grow, CloseJob, Withdraw, ReleaseValues, AnnounceUnsureSave,
    HoldUnsureSaves, TouchJob, SetLocks, DateDirectory, SaveLog, CancelTask, OpenVolume, TouchVolumes,
    Heartbeat, ReportHoldings, SetHolderState,
    PinBytes, UnpinBytes, OpenBackupEpoch, CloseForRestore, PlanRestore, CommitRestore, ReserveRoom,
    TellRates, RaiseFormat, GivePaths,
    ConsumeMail, OpenOrResumeJob, RelayPins, CloseRelay, SetReplicas,
    SteerJob, SetTeam, JoinTeam, HoldTask, NoteEvents, NoteBytes
);
any_of!(Read:
    AwaitAnswer, GetMap, GetEpoch, GetJob, ListJobs, ListTasks, ExplainTask, ReadMail, Receive, List,
    LocateBlocks, ReadLog, ReadValues, ReadEndings, FindEnding, AwaitRound, ReadSection, ListWorkers,
    ListDemanding, IsLive, FindConflict, HasHadWriter, GetDirectoryTimes, GetSharers, GetSites, Review, ListHolders, GetProtection,
    LocatePlace, MarkSent, AwaitMark,
    AwaitSteering, ShouldReturn, ComparePins
);

impl Call {
    /// What the operating system says of its procedure.
    pub fn listed(&self) -> &'static Listed {
        listed(&self.invocation(None)).expect("it is one of the operating system's")
    }
}

/// `None` if the invocation is garbled.
pub fn listed(Invocation(bytes): &Invocation) -> Option<&'static Listed> {
    let id = Opened::new(bytes).ok()?.procedure;
    OS.procedures().iter().find(|listed| listed.signature.id == id)
}

#[test]
fn every_procedure_can_be_made_up() {
    for listed in OS.procedures() {
        let names = if listed.is_call { Call::NAMES } else { Read::NAMES };
        assert!(names.contains(&listed.signature.name), "{} is not fuzzed", listed.signature.name);
    }
}
