//! A mark is the number of the first batch that a stream has yet to send.

use crate::tables::Mail;
use tablestack_engine::{Query, System};
use tablestack_protocol::delivery::{AwaitMark, MarkSent};
use tablestack_protocol::{Refusal, ensure};

impl Query<Mail> for MarkSent {
    fn answer(&self, mail: &Mail, system: &System) -> Result<u64, Refusal> {
        // A mailbox that was removed leaves no row, but has raised `first_version`.
        let has_sent =
            |name| mail.first_version > 0 || mail.mailboxes.get(name).is_some_and(|it| it.sent > 0);
        let outbox = system.streams.outboxes.get(&self.to).filter(|_| self.by.as_ref().is_none_or(has_sent));
        Ok(outbox.filter(|it| !it.is_empty()).map_or(0, |it| it.end()))
    }
}

impl Query<Mail> for AwaitMark {
    fn answer(&self, _: &Mail, system: &System) -> Result<(), Refusal> {
        let streams = &system.streams;
        let next = match self.from == system.here() {
            true => streams.outboxes.get(&self.from).map(|own| own.first()),
            false => streams.received.get(&self.from).copied(),
        };
        ensure(next.unwrap_or(0) >= self.mark, Refusal::NotYet)
    }
}
