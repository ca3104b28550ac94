//! Submitting the jobs, steering them, and judging each as it ends.

use super::{ALL, CONTESTED, Plan, SLOTS, Shuffle, Submission, output};
use crate::scenario::{Call, Kernel, MAP};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeSet;
use tablestack_protocol::growing::{Additions, BeginJob, CloseJob, Grow, NamedTask, Withdraw, home};
use tablestack_protocol::jobs::{
    Advice, GetJob, Job, JobState, OpenJob, PinBlocks, RemoveJob, RetryJob, SealJob, StopJob,
};
use tablestack_protocol::steering::{Change, SteerJob};
use tablestack_protocol::tasks::{CancelTask, NewTask, Spec, Submit, TaskState};
use tablestack_protocol::{JobId, Name, PartitionId, TaskRef, codec};

impl Shuffle {
    fn plan(&mut self, id: Name, earlier: &[Name], depth: u32) -> NamedTask {
        let count = self.random.random_range(0..3);
        let after: Vec<_> = earlier.choose_multiple(&mut self.random, count).cloned().collect();
        let replaces = CONTESTED.choose(&mut self.random).copied().filter(|_| self.random.random_bool(0.3));
        let outputs: Vec<_> = after.iter().map(|id| output(id)).collect();
        let reads = outputs.iter().map(String::as_str).chain(replaces).collect();
        let (mut children, mut earlier) = (Vec::new(), earlier.to_vec());
        for child in 0..self.random.random_range(0..=depth) {
            children.push(self.plan(format!("{id}.{child}").into(), &earlier, depth - 1));
            earlier.push(children[child as usize].id.clone());
        }
        self.plans.insert(id.clone(), Plan { after: after.clone(), replaces, children });
        let slots = *[1, 1, 1, 2, SLOTS].choose(&mut self.random).unwrap();
        let (priority, retries) = (self.random.random_range(0..2), self.random.random_range(0..2));
        NamedTask {
            id,
            slots,
            priority,
            retries,
            after,
            reads,
            work: Default::default(),
            needs: Default::default(),
            terms: Default::default(),
        }
    }

    pub fn open_job(&mut self) {
        self.serial += 1;
        let (name, grows) = (Name::from(format!("job{}", self.serial)), self.random.random_bool(0.5));
        let ids: Vec<Name> =
            (0..self.random.random_range(1..10)).map(|n| format!("{name}-{n}").into()).collect();
        let tasks: Vec<_> =
            (0..ids.len()).map(|n| self.plan(ids[n].clone(), &ids[..n], 2 * u32::from(grows))).collect();
        let opened = match grows {
            true => self.call(MAP, BeginJob { name, key: Default::default(), user: None, reuses: false }),
            false => self.call(MAP, OpenJob { name, block_lines: 1, user: None, reuses: false }),
        };
        let job: Job = codec::decode(&opened.unwrap()).unwrap();
        let mut calls = if grows { self.additions(&job, tasks) } else { self.chunks(job.id, tasks) };
        calls.reverse();
        self.submissions.push(Submission { job, calls, saved: Vec::new(), done_at_cancellation: None });
    }

    fn additions(&mut self, job: &Job, tasks: Vec<NamedTask>) -> Vec<(usize, Call)> {
        let mut calls = Vec::new();
        for task in tasks {
            let withdraw = Withdraw { job: job.id, ids: vec![task.id.clone()] };
            let its_home = home(&job.partitions, &task.id).0.into();
            let additions = Additions { constants: Vec::new(), tasks: vec![task] };
            calls.push((self.random.random_range(1..ALL.len()), Grow { job: job.id, additions }.into()));
            calls.extend(self.random.random_bool(0.1).then(|| (its_home, withdraw.into())));
        }
        calls.push((MAP, CloseJob { job: job.id }.into()));
        calls
    }

    /// Half of the ties between the tasks are messages.
    fn chunks(&mut self, job: JobId, tasks: Vec<NamedTask>) -> Vec<(usize, Call)> {
        let (mut chunks, mut places) = (Vec::<(usize, Submit)>::new(), Vec::<(Name, TaskRef)>::new());
        for (chunk, NamedTask { id, slots, priority, retries, after, reads, .. }) in (0..).zip(tasks) {
            let at = self.random.random_range(1..ALL.len());
            let number = chunks.iter().filter(|it| it.0 == at).count() as u32;
            let place = TaskRef { partition: PartitionId(at as u16), number };
            let mut spec = Spec { priority, retries, reads, ..Spec::default() };
            for ((_, earlier), (_, its)) in
                places.iter().zip(&mut chunks).filter(|it| after.contains(&it.0.0))
            {
                if self.random.random_bool(0.5) {
                    spec.after += 1;
                    its.edges.push((earlier.number, place));
                } else {
                    spec.messages += 1;
                    its.tasks[0].spec.receivers.push(place);
                }
            }
            places.push((id.clone(), place));
            chunks.push((
                at,
                Submit {
                    job,
                    reuses: false,
                    chunk,
                    tasks: vec![NewTask { number, id, slots, spec }],
                    edges: Vec::new(),
                },
            ));
        }
        chunks.shuffle(&mut self.random);
        let pin = PinBlocks {
            job,
            from: 0,
            hashes: Vec::new(),
            advice: Advice::default(),
            last: true,
            estimate: None,
        };
        let seal = SealJob { job, tasks: chunks.len() as u64 };
        chunks
            .into_iter()
            .map(|(at, it)| (at, it.into()))
            .chain([(MAP, pin.into()), (MAP, seal.into())])
            .collect()
    }

    pub fn submit(&mut self, which: usize) {
        let Submission { calls, saved, .. } = &self.submissions[which];
        let repeat =
            saved.choose(&mut self.random).filter(|_| self.is_stormy && self.random.random_bool(0.2));
        let is_repeat = repeat.is_some();
        let Some((at, call)) = repeat.or(calls.last()).filter(|it| self.up.contains(&it.0)).cloned() else {
            return;
        };
        if self.call(at, call).is_ok() && !is_repeat {
            let Submission { calls, saved, .. } = &mut self.submissions[which];
            saved.extend(calls.pop());
        }
    }

    /// The task may be in any state, or not exist.
    pub fn cancel_task(&mut self, which: usize, at: usize) {
        let (job, task) = (self.submissions[which].job.id, self.random.random_range(0..3));
        _ = self.call(at, CancelTask { job, task });
    }

    pub fn letters(&self) -> BTreeSet<Name> {
        let mut letters = BTreeSet::new();
        for (_, letter) in self.scenario.databases.iter().flat_map(|it| it.os().mail.messages.iter()) {
            assert!(letters.insert(letter.sender.clone()), "{} has taken effect twice", letter.sender);
        }
        letters
    }

    /// The tasks that the rows call done.
    pub fn done(&self, job: JobId) -> BTreeSet<Name> {
        let parts = self.scenario.databases.iter().filter_map(|it| it.os().scheduler.parts.get(&job));
        let tasks = parts.flat_map(|part| part.tasks.iter_from(0));
        tasks.filter(|(_, task)| task.state == TaskState::Done).map(|(_, task)| task.id.clone()).collect()
    }

    /// Returns whether it has done something to the job.
    fn meddle(&mut self, which: usize, job: &Job) -> bool {
        let steer = |change| Call::from(SteerJob { job: job.id, change });
        let Submission { calls, done_at_cancellation, .. } = &mut self.submissions[which];
        let call = match (job.state, self.random.random_range(0..10)) {
            (JobState::Running, _) if !self.is_stormy && job.is_paused() => steer(Change::Resume),
            (JobState::Running, _) if !self.is_stormy => return false,
            (JobState::Running, 0) => steer(Change::Pause),
            (JobState::Running, 1..3) => steer(Change::Resume),
            (JobState::Running, 3..5) => steer(Change::Priority(self.random.random_range(-2..3))),
            (JobState::Running, 5..8) => StopJob { job: job.id, flaw: None }.into(),
            // A retry closes a growing job, so its remaining additions would be refused.
            (JobState::Cancelled, 0..9) if job.settled && (!job.grows || calls.is_empty()) => {
                *done_at_cancellation = None;
                *self.ends.entry("reopened".into()).or_default() += 1;
                RetryJob { job: job.id }.into()
            }
            _ => return false,
        };
        self.call(MAP, call).is_ok()
    }

    /// Checks a job that has settled, and then retries or removes it. One that runs may be cancelled.
    pub fn steer(&mut self, which: usize) {
        let get = GetJob { name: self.submissions[which].job.name.clone(), settled: false };
        let job: Job = codec::decode(&self.scenario.databases[MAP].ask(&get).unwrap()).unwrap();
        let done = self.done(job.id);
        let stem = format!("{}-", job.name);
        let planned: BTreeSet<_> = self.plans.keys().filter(|id| id.starts_with(&stem)).cloned().collect();
        if job.settled {
            assert_eq!(job.progress.done, done.len() as u64, "{job:?}");
        }
        if self.is_steered && self.meddle(which, &job) {
            return;
        }
        let is_rash = self.is_stormy && self.random.random_bool(0.1);
        match job.state {
            JobState::Running if is_rash => {
                return drop(self.call(MAP, StopJob { job: job.id, flaw: None }).unwrap());
            }
            JobState::Running => return,
            JobState::Failed if !is_rash => return drop(self.call(MAP, RetryJob { job: job.id }).unwrap()),
            JobState::Done => assert_eq!(planned, done),
            JobState::Cancelled if !is_rash => {
                let seen = &mut self.submissions[which].done_at_cancellation;
                match *seen {
                    Some(before) => assert_eq!(before, done.len()),
                    None => return *seen = job.settled.then_some(done.len()),
                }
            }
            _ => {}
        }
        self.call(MAP, RemoveJob { job: job.id }).unwrap();
        *self.ends.entry(job.state.to_string()).or_default() += 1;
        self.submissions.remove(which);
        self.never_done.extend(planned.difference(&done).filter(|_| job.settled).cloned());
        self.seen_done.extend(done);
    }
}
