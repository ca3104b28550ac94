use super::MAIL;
use crate::cost::{Class, ROW_WEIGHT, Tally};
use crate::delivery::{AwaitMark, MarkSent};
use crate::mail::{Body, ConsumeMail, Inbox, Receive, RemoveMailbox, SendMail, Step};
use crate::procedure::{Call, Read};
use crate::tickets::{Gives, Reaches};
use crate::{Refusal, limits};

tablestack_wire::procedures! {
    service MAIL;
    0: SendMail -> (), needs Write to "send messages";
    1: Step -> u64, needs Submit to "consume messages";
    2: RemoveMailbox -> (), needs Submit to "consume messages";
    3: Receive -> Inbox, needs Watch to "look at mailboxes";
    4: MarkSent -> u64, needs Write to "send messages";
    5: AwaitMark -> (), needs Write to "send messages";
    6: ConsumeMail -> u64, needs Submit to "consume messages";
}

impl Call for SendMail {
    fn reach(&self, reach: Reaches) {
        self.bodies.iter().filter_map(Body::stored).for_each(|content| content.reach(reach));
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.sender.len().max(self.mailbox.len()))?;
        Ok(Tally::rows(self.bodies.len()))
    }
}

impl Call for Step {
    fn reach(&self, reach: Reaches) {
        self.sends.iter().filter_map(|(_, body)| body.stored()).for_each(|content| content.reach(reach));
    }

    /// A step is vital if it sends nothing, and leaves a state no larger than the rows that it consumes.
    fn class(&self) -> Class {
        let shrinks = self.consume > 0 && self.state.len() <= self.consume as usize * ROW_WEIGHT;
        if shrinks && self.sends.is_empty() { Class::Vital } else { Class::Growth }
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.mailbox.len())?;
        limits::STATE.check(self.state.len())?;
        self.sends.iter().try_for_each(|(to, _)| limits::NAME.check(to.len()))?;
        // Each send may make a mailbox too.
        Ok(Tally::rows(2 * self.sends.len()))
    }
}

impl Call for ConsumeMail {
    fn class(&self) -> Class {
        if self.consume > 0 { Class::Vital } else { Class::Growth }
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.mailbox.len())?;
        Ok(Tally::default())
    }
}

impl Call for RemoveMailbox {
    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.mailbox.len())?;
        Ok(Tally::default())
    }
}

impl Read for Receive {
    fn hand_out(inbox: &Inbox, give: Gives) {
        inbox.messages.iter().filter_map(|it| it.body.stored()).for_each(|content| content.hand_out(give));
    }

    fn weigh(&self) -> Result<usize, Refusal> {
        limits::NAME.check(self.mailbox.len())?;
        Ok(0)
    }
}

impl Read for MarkSent {
    fn weigh(&self) -> Result<usize, Refusal> {
        limits::NAME.check(self.by.as_ref().map_or(0, |name| name.len()))?;
        Ok(0)
    }
}

impl Read for AwaitMark {}
