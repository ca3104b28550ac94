//! The mail service as clients call it.

use crate::delivery::{self, MailMessage};
use crate::post::{adopt_body, page};
use crate::tables::{Mail, Mailbox};
use tablestack_engine::{Query, Run, System, Txn};
use tablestack_protocol::ids::require_name;
use tablestack_protocol::limits::{MAILBOX_MESSAGES, MAX_STATE_BYTES};
use tablestack_protocol::mail::{
    Body, ConsumeMail, Inbox, MailMisuse, MailRefusal, Message, Receive, RemoveMailbox, SLURM_NUMBERS,
    SLURM_NUMBERS_LEAP, SendMail, Step, next_slurm_number,
};
use tablestack_protocol::{Misuse, Name, Refusal, ensure};

impl Run<Mail> for SendMail {
    fn run(self, mail: &mut Mail, txn: &mut Txn) -> Result<(), Refusal> {
        require_name(&self.sender)?;
        let mailbox = mail.mailbox(txn, &self.mailbox)?;
        require_room(mailbox.waiting() < MAILBOX_MESSAGES, &self.mailbox)?;
        let bodies: Vec<Body> =
            txn.adopt(|adoption| self.bodies.into_iter().map(|body| adopt_body(adoption, body)).collect())?;

        for body in bodies {
            mail.append(&self.mailbox, Message { sender: self.sender.clone(), seq: 0, body });
        }
        Ok(())
    }
}

impl Query<Mail> for Receive {
    fn answer(&self, mail: &Mail, system: &System) -> Result<Inbox, Refusal> {
        let mailbox = mail.mailbox(system, &self.mailbox)?;
        let waiting = mailbox.waiting();
        ensure(waiting > 0 || !self.wait, Refusal::NotYet)?;
        let rows = mail.messages.iter_from(&(self.mailbox.clone(), 0));
        let oldest = rows.map(|(_, message)| message.clone()).take(waiting.min(self.limit.into()) as usize);
        Ok(Inbox {
            version: mailbox.version,
            waiting,
            state: mailbox.state,
            messages: page(oldest).collect(),
        })
    }
}

impl Run<Mail> for Step {
    fn run(self, mail: &mut Mail, txn: &mut Txn) -> Result<u64, Refusal> {
        let Step { mailbox: name, version, consume, state, sends } = self;
        let mut mailbox = mail.mailbox(txn, &name)?;
        ensure(mailbox.version == version, MailRefusal::MailboxChanged(name.clone()))?;
        ensure(u64::from(consume) <= mailbox.waiting(), MailMisuse::ConsumesTooMany)?;
        ensure(state.len() <= MAX_STATE_BYTES, MailMisuse::StateTooLarge)?;
        ensure(!is_counter(txn, &name) || rises(&mailbox.state, &state), MailMisuse::CounterSetBack)?;
        let to_itself = sends.iter().filter(|(to, _)| *to == name).count();
        require_room(mailbox.waiting() < MAILBOX_MESSAGES || to_itself <= consume as usize, &name)?;
        for (to, _) in &sends {
            require_name(to)?;
            require_room(*to == name || !mail.crowded.contains(to), to)?;
            require_room(!txn.streams.is_congested(txn.map().home_of(to)), to)?;
        }
        let sends: Vec<(Name, Body)> = txn.adopt(|adoption| {
            sends.into_iter().map(|(to, body)| Ok((to, adopt_body(adoption, body)?))).collect()
        })?;

        for (to, body) in sends {
            delivery::send(txn, to, Message { sender: name.clone(), seq: 0, body });
            mailbox.sent += 1;
        }
        mail.consume(txn, &name, &mut mailbox, consume.into());
        mail.mailboxes.insert(name, Mailbox { version: version + 1, state, ..mailbox });
        Ok(version + 1)
    }
}

impl Run<Mail> for ConsumeMail {
    fn run(self, mail: &mut Mail, txn: &mut Txn) -> Result<u64, Refusal> {
        ensure(txn.format().has::<13>(), Misuse::NoSuchProcedure)?;
        let ConsumeMail { mailbox, version, consume } = self;
        let state = mail.mailbox(txn, &mailbox)?.state;
        Step { mailbox, version, consume, state, sends: Vec::new() }.run(mail, txn)
    }
}

impl Run<Mail> for RemoveMailbox {
    fn run(self, mail: &mut Mail, txn: &mut Txn) -> Result<(), Refusal> {
        mail.mailbox(txn, &self.mailbox)?;
        ensure(!is_counter(txn, &self.mailbox), MailMisuse::CounterSetBack)?;
        if let Some(mut mailbox) = mail.mailboxes.remove(&self.mailbox) {
            let all = mailbox.waiting();
            mail.consume(txn, &self.mailbox, &mut mailbox, all);
            mail.first_version = mail.first_version.max(mailbox.version + 1);
        }
        Ok(())
    }
}

fn is_counter(txn: &Txn, mailbox: &str) -> bool {
    mailbox == SLURM_NUMBERS && txn.format().has::<13>()
}

fn rises(from: &[u8], to: &[u8]) -> bool {
    let rise = next_slurm_number(to).and_then(|to| to.checked_sub(next_slurm_number(from).unwrap_or(0)));
    rise.is_some_and(|rise| rise <= SLURM_NUMBERS_LEAP)
}

fn require_room(has_room: bool, mailbox: &str) -> Result<(), Refusal> {
    let advice = "is full, or is not taking mail; it must be read before more is sent";
    if has_room { Ok(()) } else { Err(Refusal::Full(format!("mailbox {mailbox} {advice}"))) }
}

impl Mail {
    /// A copy of the mailbox's row, or of the row that it would have.
    fn mailbox(&self, system: &System, name: &Name) -> Result<Mailbox, Refusal> {
        require_name(name)?;
        ensure(system.map().home_of(name) == system.here(), MailMisuse::NotItsHome)?;
        let new = || Mailbox { version: self.first_version, ..Mailbox::default() };
        Ok(self.mailboxes.get(name).cloned().unwrap_or_else(new))
    }

    fn consume(&mut self, txn: &mut Txn, name: &Name, mailbox: &mut Mailbox, count: u64) {
        mailbox.consumed += count;
        let end = (name.clone(), mailbox.consumed);
        self.messages.drain_from(
            &(name.clone(), 0),
            |key| *key < end,
            |_, message| txn.free(message.body.stored()),
        );
        // Clients may send again from here on, and could keep the mailbox above any lower mark.
        let mark = if txn.format().has::<15>() { MAILBOX_MESSAGES } else { MAILBOX_MESSAGES / 2 };
        if mailbox.waiting() < mark {
            for sender in std::mem::take(&mut mailbox.holding_back) {
                txn.send(sender, &MailMessage::Cleared(name.clone()));
            }
        }
    }
}
