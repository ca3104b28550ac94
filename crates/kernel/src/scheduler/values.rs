//! Reading back what the tasks of a growing job have returned.

use super::growth::Kept;
use super::parts::Part;
use crate::Kernel;
use crate::mail::PAGE_BYTES;
use crate::procedure::Query;
use bytes::Bytes;
use tablestack_protocol::content::Content;
use tablestack_protocol::growing::{
    Ending, Endings, FindEnding, ReadEndings, ReadHomes, ReadValues, ValueName,
};
use tablestack_protocol::limits::PAGE_ROWS;
use tablestack_protocol::mail::Body;
use tablestack_protocol::{PartitionId, Refusal, TaskNumber};

impl Part {
    fn ending(&self, number: TaskNumber) -> Option<Ending> {
        let task = self.tasks.get(number).filter(|task| task.has_ended() && !self.will_revive(task))?;
        Some(Ending {
            id: task.id.clone(),
            state: task.state,
            error: task.history().and_then(|history| history.error.clone()),
            value: self.growth.values.get(&Kept::Task(number)).cloned(),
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

/// What a reader takes in at once. It fetches a large value only when it is wanted.
fn weight(ending: &Ending) -> u64 {
    let small = ending.value.as_ref().filter(|body| !matches!(body, Body::Stored(Content::Large(_))));
    small.map_or(0, Body::size) + ending.error.as_ref().map_or(0, |error| error.len() as u64)
}

impl Query for ReadHomes {
    fn answer(&self, kernel: &Kernel) -> Result<Vec<PartitionId>, Refusal> {
        Ok(kernel.scheduler.growing_part(self.job)?.growth.homes.clone())
    }
}

impl Query for ReadValues {
    fn answer(&self, kernel: &Kernel) -> Result<Vec<Body>, Refusal> {
        let part = kernel.scheduler.growing_part(self.job)?;
        let page: Vec<_> = self.names.iter().take(PAGE_ROWS).map_while(|name| part.value(name)).collect();
        match part.stopped {
            _ if !page.is_empty() || self.names.is_empty() => Ok(page),
            Some(state) => Err(Refusal::JobIs(state)),
            None => Err(Refusal::NotYet),
        }
    }
}

impl Query for ReadEndings {
    fn answer(&self, kernel: &Kernel) -> Result<Endings, Refusal> {
        let part = kernel.scheduler.growing_part(self.job)?;
        let (mut page, mut bytes) = (Endings { endings: Vec::new(), next: self.from }, 0);
        for &(position, number) in part.growth.endings.iter_from(&self.from).take(PAGE_ROWS) {
            if bytes >= PAGE_BYTES {
                break;
            }
            // A task that is being retried has no ending for now.
            page.endings.extend(part.ending(number).inspect(|ending| bytes += weight(ending)));
            page.next = position + 1;
        }
        if self.wait && page.next == self.from { Err(Refusal::NotYet) } else { Ok(page) }
    }
}

impl Query for FindEnding {
    fn answer(&self, kernel: &Kernel) -> Result<Option<Ending>, Refusal> {
        let part = kernel.scheduler.growing_part(self.job)?;
        Ok(part.growth.numbers.get(&self.id).and_then(|&number| part.ending(number)))
    }
}
