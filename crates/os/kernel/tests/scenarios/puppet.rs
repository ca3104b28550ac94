//! A worker that says whatever the test wants, at one partition.

use crate::scenario::{Kernel, Scenario};
use tablestack_engine::Database;
use tablestack_protocol::exchange::{
    Assignment, Effects, Exchange, Opening, Outcome, Report, SessionProof, Worker, WorkerKey,
};
use tablestack_protocol::resources::{Amounts, Equipment};
use tablestack_protocol::{SessionId, Time};

pub const DONE: Option<Outcome> = Some(Outcome::Done { result: [0; 32] });

pub fn session_proof() -> SessionProof {
    let key = WorkerKey(1);
    SessionProof { session: SessionId { worker: key.worker(), stay: 1 }, key }
}

pub struct Puppet {
    at: usize,
    slots: u32,
    amounts: Amounts,
    session: SessionId,
}

impl Puppet {
    pub fn hire(scenario: &mut Scenario, at: usize, slots: u32) -> Puppet {
        Puppet::hire_with_disk(scenario, at, slots, 0)
    }

    pub fn hire_with_disk(scenario: &mut Scenario, at: usize, slots: u32, disk_mb: u32) -> Puppet {
        let amounts = Amounts { disk_mb, ..Amounts::NONE };
        let puppet = Puppet { at, slots, amounts, session: session_proof().session };
        puppet.open(scenario);
        puppet
    }

    /// Begins another stay, when its session has been closed.
    pub fn come_back(&mut self, scenario: &mut Scenario) {
        self.session.stay += 1;
        self.open(scenario);
    }

    fn open(&self, scenario: &mut Scenario) {
        let equipment = Equipment { amounts: self.amounts.clone(), ..Equipment::default() };
        let worker = Worker { name: "w".into(), node: "n".into(), slots: self.slots, equipment };
        self.exchange(scenario, Some(Opening { worker, at: Time(0), rests: false }), Vec::new());
    }

    pub fn report(
        &self,
        scenario: &mut Scenario,
        lease: &Assignment,
        part: u32,
        effects: Effects,
        outcome: Option<Outcome>,
    ) {
        self.exchange(
            scenario,
            None,
            vec![Report { lease_id: lease.lease_id, part, effects, outcome, worked: None }],
        );
    }

    pub fn beat(&self, scenario: &mut Scenario) {
        self.exchange(scenario, None, Vec::new());
    }

    pub fn leases(&self, scenario: &Scenario) -> Vec<Assignment> {
        self.database(scenario)
            .os()
            .scheduler
            .assignments(self.session, 0)
            .into_iter()
            .flat_map(|assignments| assignments.assignments)
            .collect()
    }

    pub fn must_stop(&self, scenario: &Scenario, lease: &Assignment) -> bool {
        self.database(scenario).os().scheduler.assignments(self.session, lease.lease_id)[0]
            .cancelled
            .contains(&lease.lease_id)
    }

    pub fn exchange(&self, scenario: &mut Scenario, opening: Option<Opening>, reports: Vec<Report>) {
        let lent = self.slots.into();
        let exchange = Exchange {
            session: self.session,
            opening,
            lent,
            reserve: 0,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts: self.amounts.clone(),
            widest_elsewhere: 0,
        };
        scenario.call(self.at, exchange).unwrap();
        self.database(scenario).check().unwrap();
    }

    fn database<'a>(&self, scenario: &'a Scenario) -> &'a Database {
        &scenario.databases[self.at]
    }
}
