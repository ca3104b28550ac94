//! Reading back what the tasks of a growing job have returned, and freeing it.

use crate::context::Context;
use crate::tables::{Kept, Part, Scheduler};
use bytes::Bytes;
use tablestack_engine::{Query, Run, System};
use tablestack_protocol::content::Content;
use tablestack_protocol::growing::{
    Ending, Endings, FindEnding, RELEASED, ReadEndings, ReadValues, ReleaseValues, ValueName,
};
use tablestack_protocol::jobs::JobRefusal;
use tablestack_protocol::limits::{PAGE_BYTES, PAGE_ROWS};
use tablestack_protocol::mail::Body;
use tablestack_protocol::roles::Credential;
use tablestack_protocol::steering::SteeringRefusal;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Refusal, TaskNumber, ensure};

impl Part {
    fn ending(&self, number: TaskNumber) -> Option<Ending> {
        let task = self.tasks.get(number).filter(|task| task.has_ended() && !self.will_revive(task))?;
        Some(Ending {
            id: task.id.clone(),
            state: self.state_of(task),
            error: task.history().and_then(|history| history.error.clone()),
            value: self.growth.values.get(&Kept::Task(number)).cloned(),
            identity: self.growth.identities.get(&number).copied(),
        })
    }

    fn value(&self, name: &ValueName) -> Option<Body> {
        match name {
            ValueName::Constant(id) => self.growth.values.get(&Kept::Constant(*id)).cloned(),
            ValueName::Task(id) => {
                let ending = self.ending(*self.growth.numbers.get(id)?)?;
                Some(ending.value.unwrap_or(Body::Inline(Bytes::new())))
            }
        }
    }
}

/// The bytes that a reader takes in with an ending. A large value does not count, since it is fetched only on demand.
fn weight(ending: &Ending) -> u64 {
    let small = ending.value.as_ref().filter(|body| !matches!(body.stored(), Some(Content::Large(_))));
    small.map_or(0, Body::size) + ending.error.as_ref().map_or(0, |error| error.len() as u64)
}

impl Query<Scheduler> for ReadValues {
    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Vec<Body>, Refusal> {
        let part = scheduler.unlocked_part(self.job, self.key)?;
        let page: Vec<_> = self.names.iter().take(PAGE_ROWS).map_while(|name| part.value(name)).collect();
        match part.stopped {
            _ if !page.is_empty() || self.names.is_empty() => Ok(page),
            Some(state) => Err(JobRefusal::Is(state).into()),
            None => Err(Refusal::NotYet),
        }
    }
}

impl Query<Scheduler> for ReadEndings {
    fn answer_to(
        &self,
        to: Credential,
        scheduler: &Scheduler,
        system: &System,
    ) -> Result<Self::Output, Refusal> {
        scheduler.require_shown(system, self.job, to).and_then(|()| self.answer(scheduler, system))
    }

    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Endings, Refusal> {
        let part = scheduler.growing_part(self.job)?;
        let mut page = Endings { endings: Vec::new(), next: self.from };
        let mut bytes = 0;
        for &(position, number) in part.growth.endings.iter_from(&self.from).take(PAGE_ROWS) {
            if bytes >= PAGE_BYTES {
                break;
            }
            // A task that is being retried has no ending for now.
            page.endings.extend(part.ending(number).inspect(|ending| bytes += weight(ending)));
            page.next = position + 1;
        }
        ensure(!self.wait || page.next != self.from, Refusal::NotYet)?;
        Ok(page)
    }
}

impl Query<Scheduler> for FindEnding {
    fn answer_to(
        &self,
        to: Credential,
        scheduler: &Scheduler,
        system: &System,
    ) -> Result<Self::Output, Refusal> {
        scheduler.require_shown(system, self.job, to).and_then(|()| self.answer(scheduler, system))
    }

    fn answer(&self, scheduler: &Scheduler, _: &System) -> Result<Option<Ending>, Refusal> {
        let part = scheduler.growing_part(self.job)?;
        Ok(part.growth.numbers.get(&self.id).and_then(|&number| part.ending(number)))
    }
}

impl Run<Scheduler> for ReleaseValues {
    fn run(self, scheduler: &mut Scheduler, Context { txn, .. }: Context) -> Result<(), Refusal> {
        ensure(txn.format().has::<14>(), SteeringRefusal::NeedsUpgrade)?;
        scheduler.growing_part(self.job)?.owner.admit(txn.caller())?;
        let mut part = scheduler.edit_part(self.job).ok_or(JobRefusal::NoSuchJob)?;
        for id in &self.ids {
            let is_done = |&number: &_| part.tasks.get(number).is_some_and(|it| it.state == TaskState::Done);
            if let Some(number) = part.growth.numbers.get(id).copied().filter(is_done)
                && !part.growth.spawners.contains(&number)
                && let Some(value) = part.growth.values.get_mut(&Kept::Task(number))
                && value.stored().is_some()
            {
                txn.free(std::mem::replace(value, Body::Inline(Bytes::from_static(RELEASED))).into_stored());
            }
        }
        Ok(())
    }
}
