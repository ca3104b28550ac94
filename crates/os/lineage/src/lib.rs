//! The lineage service: which versions of files each program and function has read and written.
//!
//! A task's *record* is written by the transaction that records its result, on its own partition. A version of a file is
//! its inode, which a move keeps and a write replaces. The inode names the partition that made it, and a record's number is
//! the inode after those of its outputs. So a version leads to its writer by one lookup. Each partition also indexes its
//! records by what they have read.
//!
//! From the bottom up: `accesses` packs a record's list of files, `tables` has the rows, `recording` adds a record, and
//! `expiry` drops those from which no file descends. `journal/lineage.md` has the design's rivals.

mod accesses;
mod expiry;
mod messages;
mod recording;
mod tables;

pub use accesses::{Access, Version};
pub use expiry::{KEPT_FOR, MOST_ORPHANS};
pub use recording::{Finished, Recorder};
pub use tables::{Lineage, Record};

use messages::LineageMessage;
use tablestack_engine::{Handle, Occasion, Sender, Service, Stored, System, Txn};
use tablestack_files::Gone;
use tablestack_jobs::Jobs;
use tablestack_protocol::procedure::ServiceId;
use tablestack_protocol::procedures::LINEAGE;
use tablestack_protocol::repair::Phase;

const EXPIRE_EVERY_TICKS: u64 = 10;

pub struct Context<'a> {
    pub txn: &'a mut Txn,
    /// For the names of jobs, on partition 0.
    pub jobs: &'a Jobs,
}

impl Service for Lineage {
    const ID: ServiceId = LINEAGE;
    const PROCEDURES: &[Stored<Lineage>] = &[Stored::message::<Gone>(), Stored::message::<LineageMessage>()];
    type Context<'a> = Context<'a>;

    fn on(&mut self, Context { txn, .. }: Context, occasion: Occasion) {
        match occasion {
            Occasion::Tick => {
                if txn.format().has::<15>() {
                    self.index_earlier_records(txn);
                }
                if txn.is_time_for(EXPIRE_EVERY_TICKS) {
                    self.tell_of_released(txn);
                    self.begin_poll(txn);
                }
            }
            Occasion::Repair(Phase::Serve) => self.abandon_poll(),
            _ => {}
        }
    }

    fn check(&self, _: &System) -> Result<(), String> {
        self.check_all()
    }
}

impl Handle<Lineage> for Gone {
    fn handle(self, lineage: &mut Lineage, Context { txn, .. }: Context, _: Sender) {
        lineage.on_gone(txn, self.0);
    }
}

impl Handle<Lineage> for LineageMessage {
    fn handle(self, lineage: &mut Lineage, Context { txn, jobs }: Context, from: Sender) {
        match self {
            Self::Keeps(job) => {
                if let Some(row) = jobs.rows.get(&job) {
                    lineage.keep_name(&row.job, from.partition);
                }
            }
            Self::Forgot(job) => lineage.release_name(job, from.partition),
            Self::Poll(began, outputs) => lineage.answer_poll(txn, from.partition, began, outputs),
            Self::WereRead(began, records) => lineage.on_answer(txn, from.partition, began, &records),
            Self::Drop(record) => lineage.drop_record(txn, record),
            Self::Released(versions) => lineage.on_released(txn, &versions),
            Self::PollOutside(began, versions) => {
                lineage.answer_for_outside(txn, from.partition, began, versions)
            }
            Self::WereReadOutside(began, records) => lineage.on_answer_for_outside(began, &records),
            Self::CannotTell(began) if began == lineage.polled_at => lineage.abandon_poll(),
            Self::CannotTell(_) => {}
            Self::ReleasedOutside(hashes) => lineage.on_released_outside(txn, &hashes),
        }
    }
}
