//! Deleting temporary outputs once their readers are done.
//!
//! Nobody knows where an output's readers are. But a job that is wholly submitted gains no reader, so a partition that
//! has none left will never have one. Each output therefore gets a *ticket*, which travels round the job's partitions,
//! and is held wherever a task has yet to read the output. A ticket that comes home has its output deleted.
//!
//! The tasks of a growing job can still spawn readers behind a ticket's back. So a ticket adds up the partitions'
//! counts of additions, and goes round again until as many have been sent as the lap before had received. No addition
//! was then on its way between the two laps (Mattern's four counters). A job from a file counts 0, and needs one lap.
//!
//! A task that moves or deletes a path counts as its reader. An output whose directory has moved may be read under a
//! path that nobody knows, so its ticket goes round once more, and waits for every reader of anything.
//!
//! A function may open or move any file, or spawn a reader of it. So it counts as a reader of everything.
//!
//! No other job is asked, since the mark on an output's rows keeps other jobs from reading it. Outputs from before format
//! 14 have no mark, and make [detours](super::detours). So do those that were [an earlier job's](super::takeovers).
//!
//! A part counts its tasks' reads only once its partition has a ticket, so without temporary outputs nobody pays.

use super::detours::send_along;
use crate::context::Context;
use crate::messages::SweepMessage;
use crate::tables::{ANYTHING, Part, PartMut, Read, Scheduler, Temporaries, Ticket};
use std::mem;
use tablestack_engine::{Handle, Sender, Txn};
use tablestack_files::{Removal, Temporary, TxnTimestamp};
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::limits::MAX_PARTITION_MESSAGE_BYTES;
use tablestack_protocol::targets::Verb;
use tablestack_protocol::tasks::Work;
use tablestack_protocol::{JobId, PartitionId, TaskNumber};

const ROWS_A_STEP: usize = 1024;
/// The most that a ticket's encoding adds to its path.
const TICKET_BYTES: usize = 64;
/// No more deletions begin while so many transactions are parked.
const MAX_PARKED: usize = 16 << 10;

impl Handle<Scheduler> for SweepMessage {
    fn handle(self, scheduler: &mut Scheduler, mut cx: Context, _: Sender) {
        match self {
            SweepMessage::Step(job) => scheduler.sweep(&mut cx, job),
            SweepMessage::Tickets { job, ring, tickets } => {
                let Some(mut part) = scheduler.part_if_it_may_go_on(job) else { return };
                cx.txn.spend(tickets.len());
                tickets.into_iter().for_each(|ticket| part.temporaries.queue(ticket));
                part.allow_sweep(cx.txn, ring);
            }
            SweepMessage::Detour { job, ring, tickets, route } => {
                scheduler.on_detour(cx.txn, job, ring, tickets, route)
            }
        }
    }
}

impl Scheduler {
    /// One bounded step: counts some tasks' reads, or else passes some tickets on.
    fn sweep(&mut self, cx: &mut Context, job: JobId) {
        let Some(mut part) = self.part_if_open(job) else { return };
        let Some(next) = part.next_in_ring(cx.txn.here()) else { return };
        let (is_marked, taken_from) = part.temporaries.first_kind();
        let asks_others = cx.txn.format().has::<13>() && !is_marked;
        let route =
            if asks_others || taken_from.is_some() { part.detour_to(cx.txn, next) } else { vec![next] };
        if cx.txn.repair.is_under_way()
            || cx.txn.streams.is_congested(route[0])
            || cx.files.parked() >= MAX_PARKED
        {
            self.paused_sweeps.insert(job, ());
            return;
        }
        part.temporaries.is_step_due = false;
        if let Some(first) = taken_from {
            let outputs = part.temporaries.first_paths(ROWS_A_STEP);
            self.note_takeover(cx.txn, job, first, &outputs);
        }
        let others = if asks_others { self.others_with_readers(job) } else { Vec::new() };
        if !self.count_more_reads(cx.txn, [job].into_iter().chain(others.iter().copied())) {
            let others = Vec::from_iter(others.iter().map(|job| self.parts[job].temporaries.clone()));
            self.edit_part(job).into_iter().for_each(|mut part| part.pass_tickets(cx, &route, &others));
        }
        self.edit_part(job).into_iter().for_each(|mut part| part.wake_sweep(cx.txn));
    }

    /// One step of counting. Returns false if the reads of these jobs had all been counted.
    pub(super) fn count_more_reads(&mut self, txn: &mut Txn, mut jobs: impl Iterator<Item = JobId>) -> bool {
        let uncounted = jobs.find(|job| self.parts[job].temporaries.counted_below < TaskNumber::MAX);
        uncounted.and_then(|job| self.edit_part(job)).map(|mut part| part.count_more_reads(txn)).is_some()
    }

    pub(crate) fn resume_sweeps(&mut self, txn: &mut Txn) {
        for (job, ()) in mem::take(&mut self.paused_sweeps).iter() {
            txn.send(txn.here(), &SweepMessage::Step(*job));
        }
    }

    /// The name of a temporary output has arrived.
    pub(crate) fn resume_removal(
        &mut self,
        cx: &mut Context,
        job: JobId,
        output: Temporary,
        parked: TxnTimestamp,
    ) {
        let removal = cx.files.remove_temporary(cx.txn, job, output, Some(parked));
        if let Some(mut part) = self.part_if_it_may_go_on(job) {
            part.note_removal(cx.txn, removal);
        }
    }

    /// A repair leaves no transaction parked. These deletions begin anew afterwards.
    pub(crate) fn put_off_removals(&mut self, cx: &mut Context) {
        for (job, output) in cx.files.unpark_removals(cx.txn) {
            if let Some(mut part) = self.part_if_it_may_go_on(job) {
                part.temporaries.queue(Ticket::new(output, cx.txn.here()));
                part.wake_sweep(cx.txn);
            }
        }
    }
}

impl PartMut<'_> {
    /// Takes on the temporary outputs of a commit.
    pub(crate) fn add_temporaries(&mut self, txn: &mut Txn, outputs: Vec<Temporary>) {
        for output in outputs {
            self.temporaries.undeleted += 1;
            self.temporaries.queue(Ticket::new(output, txn.here()));
        }
        self.wake_sweep(txn);
    }

    /// The job is wholly submitted, and has these partitions.
    pub(crate) fn allow_sweep(&mut self, txn: &mut Txn, ring: Vec<PartitionId>) {
        self.temporaries.ring = ring;
        self.wake_sweep(txn);
    }

    pub(crate) fn wake_sweep(&mut self, txn: &mut Txn) {
        if self.temporaries.has_queued()
            && self.next_in_ring(txn.here()).is_some()
            && !mem::replace(&mut self.temporaries.is_step_due, true)
        {
            txn.send(txn.here(), &SweepMessage::Step(self.job));
        }
    }

    /// A task has just been defined.
    pub(crate) fn count_reads(&mut self, number: TaskNumber) {
        if number < self.temporaries.counted_below {
            self.declared_reads(number).into_iter().for_each(|read| self.temporaries.count_read(read));
        }
    }

    /// A task is about to be done.
    pub(crate) fn uncount_reads(&mut self, txn: &mut Txn, number: TaskNumber) {
        if number < self.temporaries.counted_below {
            self.declared_reads(number).into_iter().for_each(|read| self.temporaries.uncount_read(read));
            self.wake_sweep(txn);
        }
    }

    fn note_removal(&mut self, txn: &mut Txn, removal: Removal) {
        match removal {
            Removal::Ended => self.temporaries.undeleted -= 1,
            Removal::Parked => {}
            Removal::Moved(output) => {
                self.temporaries.queue(Ticket::new(output, txn.here()));
                self.wake_sweep(txn);
            }
        }
    }

    fn count_more_reads(&mut self, txn: &mut Txn) {
        if self.temporaries.counted_below == 0 {
            self.temporaries.counts_functions = txn.format().has::<13>();
        }
        let (mut reads, mut next) = (Vec::new(), TaskNumber::MAX);
        for (seen, (number, _)) in self.tasks.iter_from(self.temporaries.counted_below).enumerate() {
            if seen + reads.len() >= ROWS_A_STEP {
                next = number;
                break;
            }
            reads.extend(self.declared_reads(number));
        }
        txn.spend(ROWS_A_STEP.max(reads.len()));
        self.temporaries.counted_below = next;
        reads.into_iter().for_each(|read| self.temporaries.count_read(read));
    }

    fn pass_tickets(&mut self, cx: &mut Context, route: &[PartitionId], others: &[Temporaries]) {
        let (here, job) = (cx.txn.here(), self.job);
        let (sent, received) = (self.growth.tally.sent.values().sum::<u64>(), self.growth.tally.received);
        let (mut tickets, mut bytes) = (Vec::new(), 0);
        let kind = self.temporaries.first_kind();
        for _ in 0..ROWS_A_STEP.div_ceil(1 + others.len()) {
            // The route suits only one kind of ticket.
            let fits = self.temporaries.has_queued() && self.temporaries.first_kind() == kind;
            if !fits || bytes > MAX_PARTITION_MESSAGE_BYTES / 2 {
                break;
            }
            cx.txn.spend(1 + others.len());
            let Some(mut ticket) = self.temporaries.take_unless_read(cx.txn.format()) else { continue };
            ticket.note_readers(cx.txn.format(), others.iter());
            if ticket.has_left && ticket.origin == here {
                if ticket.sent == ticket.received_before && !ticket.was_held {
                    let removal = match ticket.is_wanted {
                        true => Removal::Ended,
                        false => cx.files.remove_temporary(cx.txn, job, ticket.output, None),
                    };
                    self.note_removal(cx.txn, removal);
                    continue;
                }
                ticket = Ticket { received_before: ticket.received, ..Ticket::new(ticket.output, here) };
            }
            ticket.has_left = true;
            ticket.sent += sent;
            ticket.received += received;
            bytes += TICKET_BYTES + ticket.output.path.as_str().len();
            tickets.push(ticket);
        }
        if !tickets.is_empty() {
            send_along(cx.txn, route, job, self.temporaries.ring.clone(), tickets);
        }
    }
}

impl Part {
    /// The job's partitions, or none while programs may still add tasks here.
    pub(crate) fn ring(&self) -> &[PartitionId] {
        match self.growth.is_in_use() {
            true if self.growth.tally.closed => &self.growth.homes,
            true => &[],
            false => &self.temporaries.ring,
        }
    }

    fn next_in_ring(&self, here: PartitionId) -> Option<PartitionId> {
        let ring = self.ring();
        ring.iter().position(|&it| it == here).map(|position| ring[(position + 1) % ring.len()])
    }

    /// A task that is done or not yet defined has none.
    fn declared_reads(&self, number: TaskNumber) -> Vec<Read> {
        let task = self.tasks.get(number).filter(|task| task.is_defined());
        let Some(pending) = task.and_then(|task| task.pending()) else { return Vec::new() };
        let mut reads = Vec::from_iter(self.reads(number, pending).map(|path| (false, path.into())));
        let work = match pending.spec.section {
            None => pending.spec.work.decode(),
            Some(_) => {
                let stretches = Vec::from_iter(self.sections.of(number).map(|it| &it.work.bytes()[..]));
                Encoded::from_bytes(stretches.concat().into()).decode()
            }
        };
        if self.temporaries.counts_functions && matches!(work, Ok(Work::Python { .. })) {
            reads.push(ANYTHING);
        }
        let trees = work.iter().flat_map(|work: &Work| work.paths(&[Verb::ReadsAll, Verb::Removes]));
        reads.extend(trees.map(|(path, _)| (true, path.as_str().into())));
        reads
    }
}
