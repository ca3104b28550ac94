//! The scheduler as the database sees it: its procedures, its messages, and what it does in every entry.

use crate::context::Context;
use crate::messages::{ArrivedMail, SchedulerMessage, SweepMessage, TaskMail, TurnMessage};
use crate::tables::{Lack, Missing, PartMut, Scheduler};
use crate::tasks::OutOfNumbers;
use bytes::Bytes;
use tablestack_engine::streams::RawMessage;
use tablestack_engine::{
    self as engine, Handle, NextCalls, NextMessages, Occasion, OrBroken, Recall, Sender, Service, Stored,
    System,
};
use tablestack_files::Woken;
use tablestack_jobs::{PartOrder, Standings};
use tablestack_protocol::cluster::Alert;
use tablestack_protocol::exchange::{DrainWorker, Exchange, SetAside};
use tablestack_protocol::growing::{FindEnding, Grow, ReadEndings, ReadValues, ReleaseValues, Withdraw};
use tablestack_protocol::jobs::{AwaitRound, CloseRelay, JobState, RelayPins};
use tablestack_protocol::logs::{ReadLog, SaveLog};
use tablestack_protocol::mail::ReadMail;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::remnants::GivePaths;
use tablestack_protocol::sections::ReadSection;
use tablestack_protocol::steering::{AwaitSteering, HoldTask};
use tablestack_protocol::tasks::{CancelTask, ExplainTask, ListTasks, Submit};
use tablestack_protocol::workforce::{ListDemanding, ListWorkers, ShouldReturn};
use tablestack_protocol::{Format, JobId, LeaseId, SessionId};
use tablestack_tables::warm::Group;

impl Service for Scheduler {
    const ID: ServiceId = SCHEDULER;
    const PROCEDURES: &[Stored<Scheduler>] = &[
        Stored::call::<Exchange>(),
        Stored::call::<Submit>(),
        Stored::call::<Grow>(),
        Stored::call::<Withdraw>(),
        Stored::call::<ReleaseValues>(),
        Stored::call::<DrainWorker>(),
        Stored::read::<ReadMail>(),
        Stored::read::<ReadSection>(),
        Stored::read::<ReadValues>(),
        Stored::read::<ListTasks>(),
        Stored::read::<ExplainTask>(),
        Stored::read::<ReadLog>(),
        Stored::read::<ReadEndings>(),
        Stored::read::<FindEnding>(),
        Stored::read::<AwaitRound>(),
        Stored::read::<AwaitSteering>(),
        Stored::read::<ListWorkers>(),
        Stored::read::<ListDemanding>(),
        Stored::read::<ShouldReturn>(),
        Stored::call::<SaveLog>(),
        Stored::call::<CancelTask>(),
        Stored::call::<HoldTask>(),
        Stored::call::<GivePaths>(),
        Stored::call::<RelayPins>(),
        Stored::call::<CloseRelay>(),
        Stored::Message { number: <TaskMail as engine::Message>::NUMBER, handle: on_task_mail },
        Stored::message::<crate::attempts::WaitMessage>(),
        Stored::message::<SchedulerMessage>(),
        Stored::message::<PartOrder>(),
        Stored::message::<Standings>(),
        Stored::message::<crate::tasks::SteeringStep>(),
        Stored::message::<TurnMessage>(),
        Stored::message::<crate::repair::Count>(),
        Stored::message::<SweepMessage>(),
    ];
    type Context<'a> = Context<'a>;

    fn on(&mut self, mut cx: Context, occasion: Occasion) {
        let cx = &mut cx;
        match occasion {
            Occasion::Elected { last_term } => {
                self.note_restore(cx.txn);
                self.allow_for_election(cx.txn, last_term);
                self.expire_sessions(cx);
            }
            Occasion::Repair(phase) => self.on_phase(cx, phase),
            Occasion::Begin => {
                self.activity.note(cx.txn.now(), self.parts.values());
                if cx.txn.has_ticked() {
                    self.close_drained_sessions(cx.txn);
                }
            }
            Occasion::FinishInRepair => {}
            Occasion::Raised { to: Format(15) } => self.index_kinds(),
            Occasion::Raised { .. } => self.begin_history(cx.txn),
            Occasion::Upgraded { .. } => self.list_all_jobs(),
            Occasion::Tick => {
                self.expire_sessions(cx);
                self.free_slots_of_stuck_commits(cx.txn);
                self.review_turns(cx.txn);
                self.resume_sweeps(cx.txn);
                self.review_waits(cx.txn);
                self.tell_load(cx.txn);
                self.move_windows();
            }
            Occasion::Resume => self.resume(cx),
            Occasion::Finish => {
                let mut promoted = self.promote_reservations(cx.txn);
                promoted.retain(|_| cx.txn.format().has::<15>());
                self.release_waiting(cx.txn);
                let mut changed = self.list_changed_jobs(cx);
                let shortage = self.dispatch(cx);
                changed.extend(self.list_changed_jobs(cx));
                self.balance_workers(cx.txn, &shortage);
                self.keep_history(cx.txn, changed.union(&promoted));
                self.report_progress(cx.txn, changed);
                self.report_use(cx.txn);
            }
        }
    }

    fn warm_for_calls(&self, calls: NextCalls) {
        let exchanges: Group<&Exchange> = calls.of_type().collect();
        self.warm_for_exchanges(&exchanges);
    }

    fn warm_for_messages(&self, messages: NextMessages) {
        self.warm_for_receivers(messages);
    }

    fn awaits_tick(&self) -> bool {
        !self.is_idle()
    }

    /// Whether the map partition has announced this job, or a later one.
    fn has_reached(&self, job: u64) -> bool {
        job <= self.newest_job.0.into()
    }

    fn pushes(&self, system: &System, session: u128, from: LeaseId, recall: Recall) -> Vec<Bytes> {
        self.encoded_assignments(system, SessionId::from_bits(session), from, recall)
    }

    fn alerts(&self) -> Vec<Alert> {
        let alert =
            |SetAside { worker, why }| Alert { kind: SetAside::ALERT.into(), subject: worker, detail: why };
        self.set_aside_here().into_iter().map(alert).collect()
    }

    fn check(&self, _: &System) -> Result<(), String> {
        self.check_all()
    }

    const PASSING: &[&str] = &[crate::invariants::DRAINING_SESSIONS];

    fn census(&self) -> Vec<(&'static str, usize)> {
        self.count_rows()
    }
}

fn on_task_mail(scheduler: &mut Scheduler, Context { txn, .. }: Context, from: Sender, raw: RawMessage) {
    let Some(mail) = ArrivedMail::decode(raw).or_broken("a partition message can be decoded") else {
        return;
    };
    if let Some(mut part) = scheduler.part_unless_removed(mail.job)
        && part.receive(mail.task, &mail.message, from.at)
    {
        part.reconsider(txn, mail.task);
    } else {
        txn.free(mail.message.stored);
    }
}

impl Handle<Scheduler> for SchedulerMessage {
    fn handle(self, scheduler: &mut Scheduler, mut cx: Context, Sender { partition: from, at }: Sender) {
        match self {
            Self::Satisfied { job, task } => {
                scheduler.if_it_may_go_on(job, |part| part.satisfy(cx.txn, task, at))
            }
            Self::SatisfiedWithSeal { job, task, seal } => scheduler.if_it_may_go_on(job, |part| {
                part.inherit(task, seal);
                part.satisfy(cx.txn, task, at);
            }),
            Self::SatisfiedAt { job, task, seal, at } => scheduler.if_it_may_go_on(job, |part| {
                seal.into_iter().for_each(|seal| part.inherit(task, seal));
                part.satisfy(cx.txn, task, at);
            }),
            Self::Tell(telling) => {
                scheduler.if_it_may_go_on(telling.job, |part| _ = part.continue_telling(cx.txn, telling))
            }
            Self::Doom { job, number, round, followers } => scheduler.if_it_may_go_on(job, |part| {
                // If a retry has begun, they would ignore the news.
                if part.round == round {
                    let doomed = part.doom_dependants(cx.txn, number, followers as usize);
                    cx.txn.spend(doomed);
                }
            }),
            Self::Offer { job, task, earlier, version } => scheduler.if_it_may_go_on(job, |part| {
                if part.tasks.edit(task).pending().is_some() {
                    part.growth.offers.insert((task, version), earlier);
                }
            }),
            Self::Doomed { job, task, round, cause } => scheduler.if_it_may_go_on(job, |part| {
                // The sender may have heard of a retry before this partition has, or after.
                part.begin_round(cx.txn, round);
                if part.round == round {
                    part.doom(cx.txn, task, cause);
                }
            }),
            // The tasks were saved, so a job that has been stopped since still gets their rows.
            Self::Added(job, share) => match scheduler.part_unless_removed(job) {
                Some(mut part) => {
                    let taken = part.take_share(cx.txn, *share);
                    scheduler.cancel_if_exhausted(&mut cx, job, taken);
                }
                None => cx.txn.free(share.additions.contents()),
            },
            Self::Follow { job, earlier, later } => {
                let followed =
                    scheduler.part_unless_removed(job).map(|mut part| part.follow(cx.txn, &earlier, later));
                scheduler.cancel_if_exhausted(&mut cx, job, followed.unwrap_or(Ok(())));
            }
            Self::Wants(wants) => {
                scheduler.answer_searches(cx.txn, from, &wants);
                scheduler.balancer.note(from, wants, cx.txn.ticks(), cx.txn.format());
            }
            Self::Load { tasks, workers } => scheduler.share_load(cx.txn, from, (tasks, workers)),
            Self::HasIdleSlots => scheduler.balancer.put_off_reserving(cx.txn.ticks()),
            Self::Searched { search, knows_one } => scheduler.referrals.on_answer(from, search, knows_one),
            Self::Evidence(search, evidence) => scheduler.referrals.on_evidence(from, search, &evidence),
            Self::Verdict(worker, verdict) => scheduler.health.note(worker, *verdict, cx.txn.ticks()),
            Self::ContinueRetry { job, from } => {
                // The counts have been reset, so the rows must follow even if the job has been stopped since.
                if let Some(mut part) = scheduler.part_unless_removed(job) {
                    part.continue_retry(cx.txn, from);
                }
            }
            Self::ContinueRemoval(job) => scheduler.continue_removal(cx.txn, job),
            Self::Probe => {}
            Self::SeemsDown(keeper) => {
                _ = scheduler.waits.begin(cx.txn, Lack { keeper, missing: Missing::Bytes })
            }
        }
    }
}

impl Handle<Scheduler> for TurnMessage {
    fn handle(self, scheduler: &mut Scheduler, Context { txn, .. }: Context, from: Sender) {
        scheduler.on_turn_message(txn, from.partition, self);
    }
}

impl Handle<Scheduler> for Standings {
    fn handle(self, scheduler: &mut Scheduler, _: Context, _: Sender) {
        scheduler.on_standings(self);
    }
}

impl Handle<Scheduler> for PartOrder {
    fn handle(self, scheduler: &mut Scheduler, mut cx: Context, _: Sender) {
        match self {
            PartOrder::Open(job, owner) => scheduler.open_part(job, owner),
            PartOrder::Begin(job, access, owner, reuses) => {
                scheduler.open_part(job, owner);
                scheduler.unless_freed(job, |part| {
                    part.growth.begin(access);
                    part.reuses = reuses;
                });
            }
            PartOrder::Close(job) => scheduler.unless_freed(job, |part| {
                part.growth.tally.closed = true;
                part.wake_sweep(cx.txn);
            }),
            PartOrder::Submitted(job, ring) => {
                scheduler.if_it_may_go_on(job, |part| part.allow_sweep(cx.txn, ring))
            }
            PartOrder::Stop(job, state) => scheduler.stop_part(&mut cx, job, state),
            PartOrder::Cancel(job) => {
                let may_reopen = scheduler.part_if_open(job).is_some();
                scheduler.stop_part(&mut cx, job, JobState::Cancelled);
                scheduler.unless_freed(job, |part| part.may_reopen = may_reopen);
            }
            PartOrder::Steer(job, steering) => scheduler.steer(cx.txn, job, steering),
            PartOrder::Retry { job, round } => {
                scheduler.unless_freed(job, |part| part.begin_round(cx.txn, round))
            }
            PartOrder::Remove(job) => {
                // Even if the job was never announced here, no late partition message may make a part for it.
                scheduler.newest_job = scheduler.newest_job.max(job);
                cx.files.unpark_starts(cx.txn, job);
                scheduler.relays.remove(&job);
                scheduler.unless_freed(job, |part| part.remove(cx.txn));
            }
        }
    }
}

impl Scheduler {
    /// Goes on with the starts and commits whose wait for names has ended.
    fn resume(&mut self, cx: &mut Context) {
        for woken in cx.files.take_woken() {
            match woken {
                Woken::Start { job, task, parked, trails } => {
                    self.resume_start(cx, parked, job, task, trails)
                }
                Woken::Commit { session, lease_id } => self.resume_commit(cx, session, lease_id),
                Woken::Removal { job, output, parked } => self.resume_removal(cx, job, output, parked),
            }
        }
    }

    /// Acts on news for a job. News that comes after the job was stopped for good, or removed, is dropped.
    fn if_it_may_go_on(&mut self, job: JobId, act: impl FnOnce(&mut PartMut)) {
        if let Some(mut part) = self.part_if_it_may_go_on(job) {
            act(&mut part);
        }
    }

    /// Acts on an order for a job. An order that comes after the job's rows were freed is dropped.
    fn unless_freed(&mut self, job: JobId, act: impl FnOnce(&mut PartMut)) {
        if let Some(mut part) = self.edit_part(job) {
            act(&mut part);
        }
    }

    fn cancel_if_exhausted(&mut self, cx: &mut Context, job: JobId, numbered: Result<(), OutOfNumbers>) {
        if let Err(OutOfNumbers) = numbered {
            self.stop_part(cx, job, JobState::Cancelled);
        }
    }
}
