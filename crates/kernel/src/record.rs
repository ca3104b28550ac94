//! Everything that one partition can tell another, or itself. A record cannot be refused.

use crate::Kernel;
use crate::files::{Age, Asker, Demand, Key};
use crate::jobs::PartReport;
use crate::scheduler::{Share, Want};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_protocol::cluster::ClusterMap;
use tablestack_protocol::content::{Address, Content};
use tablestack_protocol::files::{Node, Spread};
use tablestack_protocol::jobs::JobState;
use tablestack_protocol::mail::Message;
use tablestack_protocol::{Inode, JobId, Name, PartitionId, TaskNumber, TaskRef, Time};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// One of the tasks that this one comes after is done.
    Satisfied {
        job: JobId,
        task: TaskNumber,
    },
    TaskMail {
        job: JobId,
        task: TaskNumber,
        message: Message,
    },
    /// The task can never start, because task `cause` failed.
    Doomed {
        job: JobId,
        task: TaskNumber,
        round: u32,
        cause: Name,
    },
    /// The sender's whole need for workers. It replaces the last.
    Wants(Vec<Want>),

    /// The cluster has a new store or partition.
    Map(Arc<ClusterMap>),
    /// The sender may have lost its last entries.
    Forced,
    /// The answer to that: the sender has given back all its loans.
    Recounted,

    JobOpened(JobId),
    JobStopped(JobId, JobState),
    JobRetried {
        job: JobId,
        round: u32,
    },
    JobRemoved(JobId),
    /// To the map partition.
    Progress(JobId, Box<PartReport>),

    MailboxMail {
        mailbox: Name,
        message: Message,
    },
    Crowded {
        mailbox: Name,
        crowded: bool,
    },

    Borrow(Key, Demand),
    /// An exclusive loan moves the node; a shared one copies it.
    Lend {
        key: Key,
        exclusive: bool,
        node: Option<Node>,
    },
    Recall(Key, Age),
    /// Brings the node back, if the loan was exclusive.
    Return(Key, Option<Node>),
    /// Asks a name's home to lend it to these partitions.
    Offer(Key, Vec<PartitionId>),
    Spread(Inode, Arc<Spread>),
    /// The directory has been deleted: free what it held.
    Purge(Inode),

    /// One reference to an attachment is gone.
    FreeExtent(Address),
    UploadLinked(Inode),
    UploadFreed(Inode),
    /// A bulk partition asks whether an upload that was never linked is still wanted.
    UploadDoubted(Inode),
    UploadAbandoned(Inode),

    // The next step of a long chore, which a partition posts to itself.
    ContinuePurge(Inode),
    ContinueRetry {
        job: JobId,
        from: TaskNumber,
    },
    ContinueRemoval(JobId),

    /// Announces a growing job, with its partitions.
    JobBegun(JobId, Vec<PartitionId>),
    JobClosed(JobId),
    Added(JobId, Box<Share>),
    /// A task of a growing job comes after `earlier`, whose home this is.
    Follow {
        job: JobId,
        earlier: Name,
        later: TaskRef,
    },

    /// Asks a name's home for a copy.
    LookUp(Key, Asker),
    Found {
        asker: Asker,
        directory: Inode,
        file: Option<(Inode, Content)>,
    },
    /// Comes before the first copy from a directory.
    Seal(Inode),
    BreakSeal(Inode),
    ReturnSeal(Inode),
}

impl Kernel {
    /// Acts on a record that partition `from` posted at time `at`.
    pub(crate) fn receive(&mut self, from: PartitionId, at: Time, record: Record) {
        match record {
            Record::Satisfied { job, task } => self.satisfy(job, task, at),
            Record::TaskMail { job, task, message } => self.deliver_to_task(job, task, message, at),
            Record::Doomed { job, task, round, cause } => self.doom(job, task, round, cause),
            Record::Wants(wants) => self.scheduler.market.hear(from, wants, self.ticks),

            Record::Map(map) => self.map = map,
            Record::Forced => self.hear_forced(from),
            Record::Recounted => self.end_recount(from),

            Record::JobOpened(job) => self.scheduler.open_part(job),
            Record::JobStopped(job, state) => self.stop_part(job, state),
            Record::JobRetried { job, round } => self.begin_round(job, round),
            Record::JobRemoved(job) => self.remove_part(job),
            Record::Progress(job, report) => self.hear_progress(from, job, *report),

            Record::MailboxMail { mailbox, message } => self.deliver_to_mailbox(from, mailbox, message),
            Record::Crowded { mailbox, crowded } => self.mail.hear_crowded(mailbox, crowded),

            Record::Borrow(key, demand) => self.hear_borrow(from, key, demand),
            Record::Lend { key, exclusive, node } => self.hear_lend(from, key, exclusive, node),
            Record::Recall(key, age) => self.files.hear_recall(key, age),
            Record::Return(key, node) => self.hear_return(from, key, node),
            Record::Offer(key, readers) => self.offer(key, &readers),
            Record::Spread(directory, spread) => self.files.hear_spread(directory, spread),
            Record::Purge(directory) => self.begin_purge(directory),

            Record::FreeExtent(address) => self.content.free_extent(address),
            Record::UploadLinked(upload) => self.content.keep_blocks(upload),
            Record::UploadFreed(upload) => self.content.free_blocks(upload),
            Record::UploadDoubted(upload) => self.answer_doubt(from, upload),
            Record::UploadAbandoned(upload) => self.content.abandon_blocks(upload),

            Record::ContinuePurge(directory) => self.continue_purge(directory),
            Record::ContinueRetry { job, from } => self.continue_retry(job, from),
            Record::ContinueRemoval(job) => self.continue_removal(job),

            Record::JobBegun(job, homes) => self.scheduler.begin_part(job, homes),
            Record::JobClosed(job) => self.scheduler.close_part(job),
            Record::Added(job, share) => self.take_share(job, *share),
            Record::Follow { job, earlier, later } => self.follow(job, &earlier, later),

            Record::LookUp(key, asker) => self.hear_look_up(from, key, asker),
            Record::Found { asker, directory, file } => self.hear_found(from, asker, directory, file),
            Record::Seal(directory) => self.files.hear_seal(from, directory, self.ticks),
            Record::BreakSeal(directory) => self.return_seal(from, directory),
            Record::ReturnSeal(directory) => self.files.hear_seal_return(from, directory),
        }
    }
}
