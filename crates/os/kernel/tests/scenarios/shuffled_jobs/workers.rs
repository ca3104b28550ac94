//! Workers that go where they are sent, and end their tasks in any way.

use super::{ALL, Hand, SLOTS, Shuffle, output};
use crate::crew::DONE;
use crate::scenario::{Kernel, MAP, write};
use rand::Rng;
use rand::seq::IndexedRandom;
use tablestack_protocol::exchange::{
    Assignment, Blame, Effects, Exchange, Opening, Outcome, Report, Unanswered, Worker,
};
use tablestack_protocol::growing::{Additions, Yield};
use tablestack_protocol::mail::{Body, Outgoing, Receiver};
use tablestack_protocol::{Name, PartitionId, SessionId, WorkerId};
use tablestack_scheduler::Session;

impl Shuffle {
    pub fn hire(&mut self) {
        self.serial += 1;
        let (at, reserve) = (self.random.random_range(1..ALL.len()), self.random.random_range(0..2) * SLOTS);
        self.hands.push(Hand { id: WorkerId(self.serial), stays: vec![(at, false)], reserve });
    }

    fn session(&self, hand: usize, stay: usize) -> (SessionId, Option<&Session>) {
        let Hand { id, stays, .. } = &self.hands[hand];
        let id = SessionId { worker: *id, stay: stay as u64 + 1 };
        (id, self.scenario.databases[stays[stay].0].os().scheduler.sessions.get(&id))
    }

    /// Moves on if it has been sent on, and has an exchange in each session. Each task then ends with this `chance`.
    pub fn work(&mut self, hand: usize, chance: f64) {
        let last = self.hands[hand].stays.len() - 1;
        let next = match self.session(hand, last).1 {
            Some(session) => session.move_to.map(|to| to.0.into()),
            None => {
                let (at, is_opened) = self.hands[hand].stays[last];
                let refuges: Vec<_> = self.up.iter().copied().filter(|&it| it != MAP).collect();
                refuges.choose(&mut self.random).copied().filter(|_| is_opened || !self.up.contains(&at))
            }
        };
        if let Some(at) = next {
            // A stay that was never opened is given up.
            self.hands[hand].stays.pop_if(|it| !it.1);
            self.hands[hand].stays.push((at, false));
        }
        let Hand { id: worker, ref stays, reserve } = self.hands[hand];
        let stays = stays.clone();
        for (stay, &(at, is_opened)) in stays.iter().enumerate() {
            let (id, session) = self.session(hand, stay);
            if !self.up.contains(&at) || is_opened && session.is_none() {
                continue;
            }
            let held: u64 = (0..stays.len())
                .filter_map(|it| self.session(hand, it).1)
                .map(|it| it.lent - it.released)
                .sum();
            let more = if stay + 1 == stays.len() { u64::from(SLOTS) - held } else { 0 };
            let lent = session.map_or(0, |it| it.lent) + more;
            let mut reports = Vec::new();
            for group in self.scenario.databases[at].os().scheduler.assignments(id, 0) {
                for lease in group.assignments {
                    if self.random.random_bool(chance) {
                        reports.push(self.report(at, id, &lease));
                    }
                }
            }
            let name: Name = worker.to_string().into();
            let opening = Some(Opening {
                worker: Worker {
                    name: name.clone(),
                    node: name,
                    slots: SLOTS,
                    equipment: Default::default(),
                },
                at: self.now,
                rests: false,
            });
            let (leaving, goes_on, resend_from, renewals) = (false, false, None, 0);
            let exchange = Exchange {
                widest_elsewhere: 0,
                session: id,
                opening,
                lent,
                reserve,
                leaving,
                goes_on,
                resend_from,
                renewals,
                reports,
                lent_amounts: Default::default(),
            };
            self.call(at, exchange).unwrap();
            self.hands[hand].stays[stay].1 = true;
        }
    }

    fn report(&mut self, at: usize, session: SessionId, lease: &Assignment) -> Report {
        let scheduler = &self.scenario.databases[at].os().scheduler;
        let staged = scheduler.lease(session, lease.lease_id).unwrap().finished.as_ref();
        let (part, lease_id) = (staged.map_or(0, |it| it.parts), lease.lease_id);
        let Some(plan) = self.plans.get(&lease.id) else {
            return Report { lease_id, part, effects: Effects::default(), outcome: Some(DONE), worked: None };
        };
        let is_removed = || !self.submissions.iter().any(|it| it.job.id == lease.job);
        assert!(self.done(lease.job).is_superset(&plan.after.iter().cloned().collect()) || is_removed());
        let mut effects = Effects::default();
        if part == 0 {
            effects.files = plan.replaces.map(|path| write(path, true)).into_iter().collect();
            effects.files.push(write(&output(&lease.id), false));
            let receivers = lease.receivers.iter().map(|&task| Receiver::Task(task));
            let receivers = receivers.chain([Receiver::Mailbox("log".into())]);
            effects.sends = receivers.map(|to| Outgoing { to, body: Body::Inline("hello".into()) }).collect();
            let additions = Additions { constants: Vec::new(), tasks: plan.children.clone() };
            effects.yields = lease.values.is_some().then(|| Box::new(Yield { value: None, additions }));
        }
        let failed = |blame| Some(Outcome::Failed { error: "no".into(), blame });
        let outcome = match self.random.random_range(0..20) {
            _ if !self.is_stormy => Some(DONE),
            0..3 => failed(Blame::Task),
            3 => failed(Blame::Unclear),
            4 => Some(Outcome::Abandoned),
            5 => Some(Outcome::Returned),
            6..9 => None,
            9..15 if self.lacks_inputs => Some(Outcome::CutOff(Unanswered {
                partition: PartitionId(self.random.random_range(1..ALL.len() as u16)),
                for_bytes: self.random.random(),
                is_stranded: self.random.random(),
            })),
            _ => Some(DONE),
        };
        Report { lease_id: lease.lease_id, part, effects, outcome, worked: None }
    }
}
