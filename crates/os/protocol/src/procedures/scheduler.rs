use super::{SCHEDULER, rows_of_ops};
use crate::cost::{Class, Tally};
use crate::exchange::{DrainWorker, Exchange, SessionRefusal, WorkerKey};
use crate::growing::{
    Additions, Ending, Endings, FindEnding, Grow, ReadEndings, ReadValues, ReleaseValues, ValueName, Withdraw,
};
use crate::jobs::{AwaitRound, CloseRelay, RelayPins};
use crate::logs::{FoundLog, ReadLog, SaveLog};
use crate::mail::{Body, Message, ReadMail};
use crate::procedure::{Call, Read};
use crate::remnants::GivePaths;
use crate::sections::{Continuation, ReadSection};
use crate::steering::{AwaitSteering, HoldTask};
use crate::tasks::{Backlog, CancelTask, ExplainTask, Explanation, ListTasks, Submit, TaskPage, TaskState};
use crate::tickets::{Gives, Reaches};
use crate::workforce::{Demanding, ListDemanding, ListWorkers, ShouldReturn, Sighting};
use crate::{Limit, Refusal, SessionId, codec, ensure, limits};

tablestack_wire::procedures! {
    service SCHEDULER;
    0: Exchange -> u64, needs Work to "run tasks";
    1: Submit -> Backlog, needs Submit to "submit or steer jobs";
    2: Grow -> (), needs Submit to "submit or steer jobs";
    3: Withdraw -> (), needs Submit to "submit or steer jobs";
    4: DrainWorker -> (), needs Administer to "change the cluster";
    5: ReadMail -> Vec<Message>, needs Work to "run tasks";
    6: ReadSection -> Continuation, needs Work to "run tasks";
    7: ReadValues -> Vec<Body>, needs Work to "run tasks";
    8: ListTasks -> TaskPage, needs Watch to "look at jobs";
    9: ExplainTask -> Option<Explanation>, needs Watch to "look at jobs";
    10: ReadLog -> FoundLog, needs Watch to "look at jobs";
    11: ReadEndings -> Endings, needs Watch to "look at jobs";
    12: FindEnding -> Option<Ending>, needs Watch to "look at jobs";
    13: AwaitRound -> (), needs Watch to "look at jobs";
    14: ListWorkers -> Vec<Sighting>, needs Watch to "look at jobs";
    15: ListDemanding -> Vec<Demanding>, needs Watch to "look at jobs";
    16: SaveLog -> (), needs Work to "run tasks";
    17: CancelTask -> TaskState, needs Submit to "submit or steer jobs";
    18: GivePaths -> (), needs Submit to "submit or steer jobs";
    19: RelayPins -> bool, needs Submit to "submit or steer jobs";
    20: CloseRelay -> u32, needs Submit to "submit or steer jobs";
    30: AwaitSteering -> (), needs Watch to "look at jobs";
    31: HoldTask -> (), needs Submit to "submit or steer jobs";
    32: ShouldReturn -> bool, needs Work to "run tasks";
    40: ReleaseValues -> (), needs Submit to "submit or steer jobs";
}

impl Call for Exchange {
    const IDEMPOTENT: bool = true;
    /// It may carry the tasks of growing jobs, which have a limit of their own.
    const SIZE: Limit = limits::CALL;
    const CLASS_WITH_BLOB: Class = Class::Vital;

    fn class(&self) -> Class {
        Class::Vital
    }

    /// This checks no report. A flawed one fails only its own task, whereas a refusal would end all the worker's.
    fn tally(&self) -> Result<Tally, Refusal> {
        let mut tally = Tally::default();
        for effects in self.reports.iter().map(|report| &report.effects) {
            tally.rows += 1 + rows_of_ops(&effects.files) + effects.sends.len();
            effects.yields.iter().for_each(|yields| count(&yields.additions, &mut tally));
        }
        Ok(tally)
    }

    fn subscriber(&self, proof: &[u8]) -> Result<Option<u128>, Refusal> {
        require_own(self.session, proof)?;
        Ok(Some(self.session.to_bits()))
    }
}

/// The proof is the key of the worker whose session a call names.
fn require_own(session: SessionId, proof: &[u8]) -> Result<(), Refusal> {
    let is_own = codec::decode(proof).is_ok_and(|key: WorkerKey| key.worker() == session.worker);
    ensure(is_own, SessionRefusal::NotYours)
}

impl Call for SaveLog {
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        Ok(Tally::rows(self.streams.iter().map(|stream| stream.pages.len()).sum()))
    }

    fn subscriber(&self, proof: &[u8]) -> Result<Option<u128>, Refusal> {
        require_own(self.session, proof).map(|()| None)
    }
}

impl Call for CancelTask {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for HoldTask {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.id.len())?;
        Ok(Tally::default())
    }
}

impl Call for Submit {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        self.tasks.iter().try_for_each(|task| limits::NAME.check(task.id.len()))?;
        let mentions = self.tasks.iter().map(|task| task.spec.receivers.len()).sum();
        Ok(Tally { rows: self.tasks.len() + self.edges.len(), mentions })
    }

    /// The job must have been announced, or its rows could never be removed.
    fn prerequisite(&self) -> Option<u64> {
        Some(self.job.0.into())
    }
}

impl Call for GivePaths {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        self.check().map(|()| Tally::rows(self.paths.len()))
    }

    fn prerequisite(&self) -> Option<u64> {
        Some(self.job.0.into())
    }
}

impl Call for RelayPins {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        self.0.tally()
    }

    fn prerequisite(&self) -> Option<u64> {
        Some(self.0.job.0.into())
    }
}

impl Call for CloseRelay {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn prerequisite(&self) -> Option<u64> {
        Some(self.job.0.into())
    }
}

impl Call for Grow {
    const SIGNED: bool = true;
    /// It carries the tasks of a growing job, which have a limit of their own.
    const SIZE: Limit = limits::CALL;

    fn reach(&self, reach: Reaches) {
        self.additions.contents().for_each(|content| content.reach(reach));
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        let mut tally = Tally::default();
        count(&self.additions, &mut tally);
        Ok(tally)
    }
}

fn count(Additions { constants, tasks }: &Additions, tally: &mut Tally) {
    tally.rows += constants.len() + tasks.len();
    tally.mentions += tasks.iter().map(|task| task.after.len()).sum::<usize>();
}

impl Call for Withdraw {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        self.ids.iter().try_for_each(|id| limits::NAME.check(id.len()))?;
        Ok(Tally::rows(self.ids.len()))
    }
}

impl Call for ReleaseValues {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        self.ids.iter().try_for_each(|id| limits::NAME.check(id.len()))?;
        Ok(Tally::rows(self.ids.len()))
    }
}

impl Call for DrainWorker {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Read for ReadValues {
    fn weigh(&self) -> Result<usize, Refusal> {
        limits::LOOKUPS.check(self.names.len())?;
        let weigh = |name: &ValueName| {
            let bytes = if let ValueName::Task(id) = name { id.len() } else { 0 };
            limits::NAME.check(bytes)?;
            Ok(size_of::<ValueName>() + bytes)
        };
        self.names.iter().map(weigh).sum()
    }
}

impl Read for ExplainTask {
    const SIGNED: bool = true;

    fn weigh(&self) -> Result<usize, Refusal> {
        limits::NAME.check(self.id.len())?;
        Ok(0)
    }
}

impl Read for FindEnding {
    const SIGNED: bool = true;

    fn hand_out(ending: &Option<Ending>, give: Gives) {
        hand_out_values(ending.as_slice(), give);
    }

    fn weigh(&self) -> Result<usize, Refusal> {
        limits::NAME.check(self.id.len())?;
        Ok(0)
    }
}

impl Read for ReadEndings {
    const SIGNED: bool = true;

    fn hand_out(page: &Endings, give: Gives) {
        hand_out_values(&page.endings, give);
    }
}

fn hand_out_values(endings: &[Ending], give: Gives) {
    endings.iter().filter_map(|it| it.value.as_ref()?.stored()).for_each(|content| content.hand_out(give));
}

impl Read for ReadLog {
    const SIGNED: bool = true;

    fn hand_out(found: &FoundLog, give: Gives) {
        found.log.iter().flat_map(|(_, log)| log.contents()).for_each(|content| content.hand_out(give));
    }
}

impl Read for ListTasks {
    const SIGNED: bool = true;
}

impl Read for ReadMail {}
impl Read for ReadSection {}
impl Read for AwaitRound {}
impl Read for AwaitSteering {}
impl Read for ListWorkers {}
impl Read for ListDemanding {}
impl Read for ShouldReturn {}
