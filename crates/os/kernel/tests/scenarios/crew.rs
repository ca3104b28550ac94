//! Two partitions, and workers that go where they are sent. Their tasks end only when the test says so.

use crate::scenario::{Call, JOB, Kernel, MAP, Scenario, write};
use tablestack_engine::Header;
use tablestack_protocol::exchange::{Effects, Exchange, Opening, Outcome, Report, Worked, Worker};
use tablestack_protocol::files::Transact;
use tablestack_protocol::jobs::OpenJob;
use tablestack_protocol::limits::TICK;
use tablestack_protocol::procedure::{Answer, CallId, Invocation};
use tablestack_protocol::resources::{Amounts, Demand, Equipment};
use tablestack_protocol::roles::{Credential, Role};
use tablestack_protocol::streams::Trim;
use tablestack_protocol::tasks::{NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{JobId, Name, PartitionId, SessionId, TaskNumber, Time, WorkerId, codec};
use tablestack_scheduler::{Session, Task};

pub const HERE: usize = 1;
pub const THERE: usize = 2;
pub const DONE: Outcome = Outcome::Done { result: [0; 32] };

pub struct Crew {
    pub scenario: Scenario,
    hands: Vec<Hand>,
    /// The partition and the job of each task, by its number.
    homes: Vec<(usize, JobId)>,
    /// The job of the tasks that are submitted next, and the file that they read.
    pub job: JobId,
    pub reads: Option<&'static str>,
    /// The memory of the tasks that are submitted next, or of the workers that are hired next.
    pub memory_mb: u32,
    /// Whether the two partitions hear nothing of each other.
    pub is_split: bool,
    /// Whether they talk to the map partition too.
    pub hears_map: bool,
}

struct Hand {
    slots: u32,
    reserve: u32,
    memory_mb: u32,
    /// The partition of each stay so far.
    stays: Vec<usize>,
    is_alive: bool,
}

impl Crew {
    pub fn new() -> Crew {
        let mut crew = Crew {
            scenario: Scenario::new(2),
            hands: Vec::new(),
            homes: Vec::new(),
            job: JOB,
            reads: None,
            memory_mb: 0,
            is_split: false,
            hears_map: false,
        };
        // The start of 1970 stands for never.
        crew.wait(1);
        crew
    }

    /// Submits tasks that are alike, and returns their numbers.
    pub fn submit<const N: usize>(&mut self, at: usize, slots: u32, priority: i8) -> [TaskNumber; N] {
        let first = self.submit_of_widths(at, [slots; N], priority);
        std::array::from_fn(|index| first + index as TaskNumber)
    }

    /// Submits a task of each width, and returns the number of the first.
    pub fn submit_of_widths(
        &mut self,
        at: usize,
        widths: impl IntoIterator<Item = u32>,
        priority: i8,
    ) -> TaskNumber {
        let first = self.homes.len() as TaskNumber;
        let needs = Demand { amounts: memory(self.memory_mb), ..Demand::default() }.into();
        let spec = Spec { priority, needs, reads: self.reads.into_iter().collect(), ..Spec::default() };
        let task = |(number, slots): (TaskNumber, _)| NewTask {
            number,
            id: number.to_string().into(),
            slots,
            spec: spec.clone(),
        };
        let tasks: Vec<_> = (first..).zip(widths).map(task).collect();
        self.homes.extend(tasks.iter().map(|_| (at, self.job)));
        self.scenario
            .call(at, Submit { job: self.job, reuses: false, chunk: first, tasks, edges: Vec::new() })
            .unwrap();
        first
    }

    /// Opens a job with this credential, for the tasks that are submitted next.
    pub fn open_job(&mut self, owner: u64) {
        self.job = JobId(self.scenario.databases[MAP].os().jobs.rows.len() as u32 + 1);
        let open = OpenJob { name: self.job.to_string().into(), block_lines: 1, user: None, reuses: false };
        let call =
            Invocation::new(Some(CallId { at: Time(0), nonce: u128::MAX - u128::from(self.job.0) }), &open);
        let call = call.signed(Credential { role: Role::Submitter, number: owner }).unwrap();
        let map = &mut self.scenario.databases[MAP];
        map.begin(*map.header());
        map.call(&call.0, None).unwrap();
        map.finish();
        [HERE, THERE].into_iter().for_each(|at| self.carry(MAP, at));
    }

    /// Makes a file whose name is [`HERE`].
    pub fn write(&mut self, path: &str) {
        self.scenario.call(HERE, Transact { ops: vec![write(path, false)] }).unwrap();
    }

    /// Returns the new worker's number.
    pub fn hire(&mut self, at: usize, slots: u32, reserve: u32) -> usize {
        self.hands.push(Hand { slots, reserve, memory_mb: self.memory_mb, stays: vec![at], is_alive: true });
        self.follow_orders(self.hands.len() - 1);
        self.hands.len() - 1
    }

    pub fn kill(&mut self, hand: usize) {
        self.hands[hand].is_alive = false;
    }

    pub fn report(&mut self, number: TaskNumber, outcome: Outcome, worked: Option<Worked>) {
        self.report_part(number, Some(outcome), worked);
    }

    pub fn begin_last_probation(&mut self, number: TaskNumber) {
        self.report_part(number, None, None);
    }

    fn report_part(&mut self, number: TaskNumber, outcome: Option<Outcome>, worked: Option<Worked>) {
        let (at, _) = self.homes[number as usize];
        let sessions = &self.scenario.databases[at].os().scheduler.sessions;
        let held = sessions
            .iter()
            .find_map(|(id, session)| Some((*id, session.leases.iter().find(|it| it.task == number)?)));
        let (id, lease) = held.expect("the task has a lease");
        let effects = Effects::default();
        let report = Report { lease_id: lease.lease_id, part: 0, effects, outcome, worked };
        self.exchange(at, id, 0, vec![report]);
    }

    pub fn finish(&mut self, number: TaskNumber) {
        self.report(number, DONE, None);
    }

    /// Lets so many ticks pass, in each of which everybody is heard.
    pub fn wait(&mut self, ticks: u64) {
        for _ in 0..ticks {
            (0..self.hands.len()).for_each(|hand| self.move_if_sent_on(hand));
            for at in [HERE, THERE].into_iter().chain(self.hears_map.then_some(MAP)) {
                let mut header = Header { ticks: 1, ..*self.scenario.databases[at].header() };
                header.stamp.time = header.stamp.time.after(TICK);
                self.scenario.entry_with(at, header, Vec::<Exchange>::new());
            }
            if !self.is_split {
                self.carry(HERE, THERE);
                self.carry(THERE, HERE);
            }
            if self.hears_map {
                [HERE, THERE].into_iter().for_each(|at| self.carry(at, MAP));
                [HERE, THERE].into_iter().for_each(|at| self.carry(MAP, at));
            }
            (0..self.hands.len()).for_each(|hand| self.follow_orders(hand));
        }
    }

    /// Makes a call on the map partition, and lets the others hear of it.
    pub fn command(&mut self, call: impl Into<Call>) -> Answer {
        let answer = self.scenario.call(MAP, call);
        [HERE, THERE].into_iter().for_each(|at| self.carry(MAP, at));
        answer
    }

    /// The job, the number and the slots of each task that runs.
    pub fn running(&self) -> Vec<(JobId, TaskNumber, u32)> {
        let sessions = self.scenario.databases.iter().flat_map(|it| it.os().scheduler.sessions.iter());
        let leases = sessions.flat_map(|(_, session)| &session.leases).filter(|lease| !lease.is_reserved);
        leases.map(|lease| (lease.job, lease.task, lease.slots)).collect()
    }

    pub fn task(&self, number: TaskNumber) -> &Task {
        let (at, job) = self.homes[number as usize];
        self.scenario.databases[at].os().scheduler.task(job, number).unwrap()
    }

    pub fn states<const N: usize>(&self, numbers: [TaskNumber; N]) -> [TaskState; N] {
        numbers.map(|number| self.task(number).state)
    }

    /// Moves on if the worker has been sent on, lends what has been released, and renews its sessions.
    fn follow_orders(&mut self, hand: usize) {
        if !self.hands[hand].is_alive {
            return;
        }
        self.move_if_sent_on(hand);
        let Hand { slots, ref stays, .. } = self.hands[hand];
        let stays = stays.clone();
        let sessions = (0..stays.len()).filter_map(|stay| self.session(hand, stay));
        let held: u64 = sessions.map(|session| session.lent - session.released).sum();
        for (stay, &at) in stays.iter().enumerate() {
            let lent = self.session(hand, stay).map(|session| session.lent);
            let current = (stay + 1 == stays.len()).then(|| lent.unwrap_or(0) + u64::from(slots) - held);
            if let Some(lent) = current.or(lent) {
                self.exchange(at, id(hand, stay), lent, Vec::new());
            }
        }
    }

    fn move_if_sent_on(&mut self, hand: usize) {
        let last = self.hands[hand].stays.len() - 1;
        if let Some(to) = self.session(hand, last).and_then(|session| session.move_to) {
            self.hands[hand].stays.push(to.0.into());
        }
    }

    fn session(&self, hand: usize, stay: usize) -> Option<&Session> {
        self.scenario.databases[self.hands[hand].stays[stay]].os().scheduler.sessions.get(&id(hand, stay))
    }

    fn exchange(&mut self, at: usize, session: SessionId, lent: u64, reports: Vec<Report>) {
        let hand = session.worker.0 as usize;
        let Hand { slots, reserve, memory_mb, ref stays, .. } = self.hands[hand];
        // The current session is lent all the memory that the earlier ones do not use.
        let earlier = (0..stays.len() - 1).filter_map(|stay| self.session(hand, stay));
        let spare = earlier.fold(memory(memory_mb), |spare, it| spare.minus(&it.busy_amounts));
        let lent_amounts = if session == id(hand, stays.len() - 1) { spare } else { Amounts::NONE };
        let equipment = Equipment { amounts: memory(memory_mb), ..Equipment::default() };
        let name: Name = session.worker.to_string().into();
        let worker = Worker { name: name.clone(), node: name, slots, equipment };
        let opening = Some(Opening { worker, at: Time(0), rests: false });
        let exchange = Exchange {
            session,
            opening,
            lent,
            reserve,
            leaving: false,
            goes_on: false,
            resend_from: None,
            renewals: 0,
            reports,
            lent_amounts,
            widest_elsewhere: 0,
        };
        self.scenario.call(at, exchange).unwrap();
        self.scenario.databases[at].check().unwrap();
    }

    /// A stream that is not trimmed looks stalled.
    fn carry(&mut self, from: usize, to: usize) {
        let next = codec::decode(&self.scenario.call(to, self.scenario.delivery(from, to)).unwrap()).unwrap();
        self.scenario.call(from, Trim { delivered: vec![(PartitionId(to as u16), next)] }).unwrap();
    }
}

fn id(hand: usize, stay: usize) -> SessionId {
    SessionId { worker: WorkerId(hand as u64), stay: stay as u64 + 1 }
}

fn memory(memory_mb: u32) -> Amounts {
    Amounts { memory_mb, ..Amounts::NONE }
}
