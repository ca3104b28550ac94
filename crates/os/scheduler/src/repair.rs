//! The scheduler's part in the [repair](tablestack_engine::repair) after an unsafe recovery.
//!
//! All sessions end first, and their attempts' effects with them. The references to stored bytes that are left are in
//! the jobs' parts: messages, logs and values.

use crate::context::Context;
use crate::tables::{Kept, Part, Scheduler};
use serde::{Deserialize, Serialize};
use tablestack_engine::repair::{ROWS_A_STEP, step_of};
use tablestack_engine::{Handle, Message, Sender, Txn};
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::SCHEDULER;
use tablestack_protocol::repair::Phase;
use tablestack_protocol::{JobId, TaskNumber};

/// A full bag has up to 256 messages, and a partial log up to 128 pages.
const BAGS_A_STEP: usize = 32;

/// The next step in counting references, which a partition sends to itself. It is for the first part from this job on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Count(JobId, Cursor);

/// A table of a part, and the key from which its scan goes on. The tables are scanned in this order.
#[derive(Serialize, Deserialize)]
enum Cursor {
    OpenBags(TaskNumber),
    FullBags((TaskNumber, u32)),
    Logs(TaskNumber),
    OtherLogs((TaskNumber, u32)),
    Values(Kept),
}

impl Message for Count {
    const TO: ServiceId = SCHEDULER;
    const NUMBER: u8 = 4;
}

impl Scheduler {
    pub(crate) fn on_phase(&mut self, cx: &mut Context, phase: Phase) {
        match phase {
            Phase::End => {
                self.end_all_sessions(cx);
                self.put_off_removals(cx);
            }
            // Tasks and turns may still arrive during `End`.
            Phase::Mend(0) if cx.txn.repair.follows_loss() => {
                self.stop_unfinished_parts(cx);
                self.forget_turns(cx.txn);
                self.report_all_again();
                let changed = self.list_changed_jobs(cx);
                self.report_progress(cx.txn, changed);
            }
            Phase::Count => cx.txn.send(cx.txn.here(), &Count(JobId::default(), Cursor::OpenBags(0))),
            _ => {}
        }
    }
}

impl Handle<Scheduler> for Count {
    fn handle(self, scheduler: &mut Scheduler, Context { txn, .. }: Context, _: Sender) {
        let Count(from, cursor) = self;
        // The step is late if another unsafe recovery has interrupted its repair.
        let is_due = txn.repair.phase() == Some(Phase::Count);
        let Some((&job, part)) = scheduler.parts.range(from..).next().filter(|_| is_due) else { return };
        let next = match count_some(txn, part, cursor) {
            Some(cursor) => Some(Count(job, cursor)),
            None => job.0.checked_add(1).map(|next| Count(JobId(next), Cursor::OpenBags(0))),
        };
        next.iter().for_each(|next| txn.send(txn.here(), next));
    }
}

/// Counts one step's worth of a part's references, and returns where the next step begins.
fn count_some(txn: &mut Txn, part: &Part, cursor: Cursor) -> Option<Cursor> {
    match cursor {
        Cursor::OpenBags(_) if part.unconsumed == 0 => Some(Cursor::Logs(0)),
        Cursor::OpenBags(from) => {
            let mut tasks = part.tasks.iter_from(from);
            for (_, task) in tasks.by_ref().take(ROWS_A_STEP) {
                txn.spend(1);
                txn.count(task.pending().into_iter().flat_map(|pending| pending.bag.contents()));
            }
            Some(tasks.next().map_or(Cursor::FullBags((0, 0)), |(number, _)| Cursor::OpenBags(number)))
        }
        Cursor::FullBags(from) => {
            let mut bags = part.bags.iter_from(&from);
            txn.spend(BAGS_A_STEP);
            txn.count(bags.by_ref().take(BAGS_A_STEP).flat_map(|(_, bag)| bag.contents()));
            Some(bags.next().map_or(Cursor::Logs(0), |&(key, _)| Cursor::FullBags(key)))
        }
        Cursor::Logs(from) => {
            let (logs, next) = step_of(part.logs.iter_from(&from));
            txn.spend(logs.len());
            txn.count(logs.iter().flat_map(|(_, log)| log.contents()));
            Some(next.map_or(Cursor::OtherLogs((0, 0)), Cursor::Logs))
        }
        Cursor::OtherLogs(from) => {
            let mut logs = part.other_logs.iter_from(&from);
            txn.spend(BAGS_A_STEP);
            txn.count(logs.by_ref().take(BAGS_A_STEP).flat_map(|(_, row)| row.log.contents()));
            Some(logs.next().map_or(Cursor::Values(Kept::Task(0)), |&(key, _)| Cursor::OtherLogs(key)))
        }
        Cursor::Values(from) => {
            let (values, next) = step_of(part.growth.values.iter_from(&from));
            txn.spend(values.len());
            txn.count(values.iter().filter_map(|(_, body)| body.stored()));
            next.map(Cursor::Values)
        }
    }
}
