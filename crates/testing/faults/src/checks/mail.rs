//! Mail: each mailbox's state is a register that steps compare and set, and its messages form one queue.
//!
//! The last state leads back through the steps that took effect. What they consumed, followed by what was
//! left at the end, is all that ever arrived, in order. Every send and every look is held against that.

use std::collections::{BTreeMap, HashMap, HashSet};

use porcupine_rs::Model;

use super::{Findings, Promise, operation, search};
use crate::record::{Answer, Event, Inbox, Micros, Reason, What};

pub fn check(record: &[Event], findings: &mut Findings) {
    let mut by_mailbox: BTreeMap<&str, Vec<&Event>> = BTreeMap::new();
    for event in record {
        if let What::Send { mailbox, .. } | What::Peek { mailbox, .. } | What::Step { mailbox, .. } =
            &event.what
        {
            by_mailbox.entry(mailbox).or_default().push(event);
        }
    }
    let (count, mut mailboxes) = (by_mailbox.len(), BTreeMap::new());
    for (name, events) in by_mailbox {
        match Mailbox::reconstruct(name, &events) {
            Ok(mailbox) => drop(mailboxes.insert(name, mailbox)),
            Err(why) => findings.add(
                Promise::SavedMeansAcknowledged,
                events[events.len() - 1],
                format!("{name}: {why}"),
            ),
        }
    }
    for mailbox in mailboxes.values() {
        mailbox.check_state(findings);
        mailbox.check_sends(findings);
        mailbox.check_looks(findings);
        // Without its sender's steps, all forwarded mail would look made up, and bury the real finding.
        if mailboxes.len() == count {
            mailbox.check_origins(&mailboxes, findings);
        }
    }
}

struct Mailbox<'a> {
    name: &'a str,
    events: Vec<&'a Event>,
    /// The steps that took effect, in order.
    steps: Vec<&'a Event>,
    arrived: Vec<u64>,
    /// Where each body is in `arrived`.
    places: HashMap<u64, usize>,
    /// How many messages had been consumed in each state.
    consumed_in: HashMap<u64, usize>,
}

impl<'a> Mailbox<'a> {
    fn reconstruct(name: &'a str, events: &[&'a Event]) -> Result<Mailbox<'a>, String> {
        let last = match events.last().map(|event| &event.what) {
            Some(What::Peek { answer: Answer::Done(inbox), .. })
                if inbox.letters.len() as u64 == inbox.waiting =>
            {
                inbox
            }
            _ => return Err("it was not read to its end".into()),
        };
        let mut by_result = HashMap::new();
        for &event in events {
            if let What::Step { from, to, consumed, .. } = &event.what {
                by_result.insert(*to, (event, *from, consumed));
            }
        }
        let (mut chain, mut state) = (Vec::new(), last.state);
        while state != 0 {
            let (event, from, consumed) =
                by_result.remove(&state).ok_or(format!("no step led to state {state}"))?;
            chain.push((event, state, consumed));
            state = from;
        }
        let (mut steps, mut arrived, mut consumed_in) = (Vec::new(), Vec::new(), HashMap::from([(0, 0)]));
        for (event, state, consumed) in chain.into_iter().rev() {
            steps.push(event);
            arrived.extend(consumed);
            consumed_in.insert(state, arrived.len());
        }
        arrived.extend(&last.letters);
        let places = arrived.iter().enumerate().map(|(place, &body)| (body, place)).collect();
        Ok(Mailbox { name, events: events.into(), steps, arrived, places, consumed_in })
    }

    /// A step without an answer is left out unless it took effect, which only spares the search.
    fn check_state(&self, findings: &mut Findings) {
        let claims = self.events.iter().filter_map(|event| match &event.what {
            What::Peek { answer: Answer::Done(inbox), .. } => {
                Some(operation(event, true, Claim::Is(inbox.state)))
            }
            What::Step { from, to, answer, .. } => match answer {
                Answer::Done(()) => Some(operation(event, true, Claim::Set(*from, *to))),
                Answer::Unknown if self.consumed_in.contains_key(to) => {
                    Some(operation(event, false, Claim::Set(*from, *to)))
                }
                Answer::Refused(Reason::MailboxChanged) => Some(operation(event, true, Claim::IsNot(*from))),
                _ => None,
            },
            _ => None,
        });
        if let Some(why) = search::<Register>(&claims.collect::<Vec<_>>()) {
            findings.add(Promise::MailboxLinearizable, self.events[0], format!("{}: {why}", self.name));
        }
    }

    /// The acknowledged sends that arrived, as when each returned and where its message is.
    fn acknowledged(&self) -> Vec<(Micros, usize)> {
        let placed = self.events.iter().filter_map(|event| match &event.what {
            What::Send { body, answer: Answer::Done(()), .. } => Some((event.ended, *self.places.get(body)?)),
            _ => None,
        });
        let mut placed: Vec<_> = placed.collect();
        placed.sort_unstable();
        placed
    }

    /// For any time, how long the queue must have been, given the sends that had returned before it.
    fn least_length(&self) -> impl Fn(Micros) -> usize {
        let mut lengths = self.acknowledged();
        let mut longest = 0;
        for (_, place) in &mut lengths {
            longest = longest.max(*place + 1);
            *place = longest;
        }
        move |time| {
            lengths[..lengths.partition_point(|(ended, _)| *ended < time)].last().map_or(0, |last| last.1)
        }
    }

    fn check_sends(&self, findings: &mut Findings) {
        let least_length = self.least_length();
        for event in &self.events {
            let What::Send { body, answer, .. } = &event.what else { continue };
            let (promise, complaint) = match (answer, self.places.get(body)) {
                (Answer::Done(()), None) => (Promise::SavedMeansAcknowledged, "never arrived"),
                (Answer::Unavailable, Some(_)) => {
                    (Promise::MailExactlyOnce, "arrived, though it had failed for sure")
                }
                (_, Some(&place)) if place < least_length(event.began) => {
                    (Promise::MailInOrder, "overtook a send that had returned before it began")
                }
                _ => continue,
            };
            findings.add(promise, event, format!("{:?} {complaint}", event.what));
        }
    }

    fn check_looks(&self, findings: &mut Findings) {
        let least_length = self.least_length();
        for event in &self.events {
            let What::Peek { answer: Answer::Done(Inbox { state, letters, waiting }), .. } = &event.what
            else {
                continue;
            };
            // A state that is not in the chain is the register's finding.
            let Some(&consumed) = self.consumed_in.get(state) else { continue };
            if !self.arrived[consumed..].starts_with(letters) {
                findings.add(
                    Promise::MailExactlyOnce,
                    event,
                    format!("state and queue disagree: {:?}", event.what),
                );
            } else if consumed + (*waiting as usize) < least_length(event.began) {
                findings.add(Promise::MailboxLinearizable, event, format!("a stale look: {:?}", event.what));
            }
        }
    }

    /// Each message arrived once, and came from a send or from a step that took effect, in their order.
    fn check_origins(&self, all: &BTreeMap<&str, Mailbox>, findings: &mut Findings) {
        let sent = self.events.iter().filter_map(|event| match event.what {
            What::Send { body, .. } => Some(body),
            _ => None,
        });
        let mut expected: HashSet<u64> = sent.collect();
        for sender in all.values() {
            let mut previous = None;
            for event in &sender.steps {
                let What::Step { to, forward: Some(receiver), .. } = &event.what else { continue };
                if receiver != self.name {
                    continue;
                }
                expected.insert(*to);
                let place = self.places.get(to);
                if place.is_none() {
                    findings.add(
                        Promise::MailExactlyOnce,
                        event,
                        format!("its mail is lost: {:?}", event.what),
                    );
                } else if place < previous {
                    findings.add(
                        Promise::MailInOrder,
                        event,
                        format!("its mail came early: {:?}", event.what),
                    );
                }
                previous = previous.max(place);
            }
        }
        for body in self.arrived.iter().filter(|body| !expected.remove(body)) {
            let detail = format!("{}: message {body} arrived twice, or was never sent", self.name);
            findings.add(Promise::MailExactlyOnce, self.events[0], detail);
        }
    }
}

#[derive(Clone)]
struct Register;

#[derive(Clone, Debug)]
enum Claim {
    Is(u64),
    IsNot(u64),
    Set(u64, u64),
}

impl Model for Register {
    type State = u64;
    type Op = Claim;
    type Metadata = ();

    fn init() -> u64 {
        0
    }

    fn step(&state: &u64, claim: &Claim) -> (bool, u64) {
        match *claim {
            Claim::Is(seen) => (state == seen, state),
            Claim::IsNot(seen) => (state != seen, state),
            Claim::Set(from, to) => (state == from, to),
        }
    }
}
