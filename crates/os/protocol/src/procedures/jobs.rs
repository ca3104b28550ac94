use super::JOBS;
use crate::cost::{Class, Tally};
use crate::growing::{BeginJob, CloseJob};
use crate::jobs::{
    Advice, ComparePins, GetJob, Job, ListJobs, OpenJob, OpenOrResumeJob, PinBlocks, RemoveJob, RetryJob,
    SealJob, StopJob, TouchJob,
};
use crate::procedure::{Call, Read};
use crate::steering::{JoinTeam, NoteBytes, SetTeam, SteerJob, check_directory, check_team_name};
use crate::teams::Team;
use crate::{Refusal, limits};

tablestack_wire::procedures! {
    service JOBS;
    0: OpenJob -> Job, needs Submit to "submit or steer jobs";
    1: PinBlocks -> Vec<Advice>, needs Submit to "submit or steer jobs";
    2: SealJob -> (), needs Submit to "submit or steer jobs";
    3: BeginJob -> Job, needs Submit to "submit or steer jobs";
    4: CloseJob -> (), needs Submit to "submit or steer jobs";
    5: StopJob -> (), needs Submit to "submit or steer jobs";
    6: RetryJob -> u32, needs Submit to "submit or steer jobs";
    7: RemoveJob -> (), needs Submit to "submit or steer jobs";
    8: GetJob -> Job, needs Watch to "look at jobs";
    9: ListJobs -> Vec<Job>, needs Watch to "look at jobs";
    10: TouchJob -> (), needs Submit to "submit or steer jobs";
    11: OpenOrResumeJob -> (Job, bool), needs Submit to "submit or steer jobs";
    12: SteerJob -> u32, needs Submit to "submit or steer jobs";
    13: SetTeam -> Team, needs Administer to "change the cluster";
    14: JoinTeam -> (), needs Administer to "change the cluster";
    15: NoteBytes -> (), needs Replicate to "act as a store";
    16: ComparePins -> Vec<Advice>, needs Submit to "submit or steer jobs";
}

impl Call for OpenJob {
    const SIGNED: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.name.len())?;
        self.user.iter().try_for_each(|user| limits::NAME.check(user.len()))?;
        Ok(Tally::default())
    }
}

impl Call for OpenOrResumeJob {
    const SIGNED: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        self.0.tally()
    }
}

impl Call for PinBlocks {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        Ok(Tally::rows(self.hashes.len()))
    }
}

impl Read for ComparePins {}

impl Call for SealJob {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for TouchJob {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for BeginJob {
    const SIGNED: bool = true;

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.name.len())?;
        self.user.iter().try_for_each(|user| limits::NAME.check(user.len()))?;
        Ok(Tally::default())
    }
}

impl Call for CloseJob {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for StopJob {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for RetryJob {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for RemoveJob {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for SteerJob {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for SetTeam {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        check_team_name(&self.name)?;
        self.directory.iter().flatten().try_for_each(|(name, _)| check_directory(name))?;
        Ok(Tally::default())
    }
}

impl Call for NoteBytes {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for JoinTeam {
    const SIGNED: bool = true;
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        check_team_name(&self.team)?;
        Ok(Tally::default())
    }
}

impl Read for GetJob {
    const SIGNED: bool = true;

    fn weigh(&self) -> Result<usize, Refusal> {
        limits::NAME.check(self.name.len())?;
        Ok(0)
    }
}

impl Read for ListJobs {
    const SIGNED: bool = true;
}
