//! The record of a trial: what each client sent and got back, and what was done to the cluster.
//!
//! All times are microseconds on the harness's one clock. A call is timed from before it was sent until
//! after its answer came, so whatever it did, it did in between, unless its outcome is unknown.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tablestack_client::Error;
use tablestack_client::files::Unreadable;
use tablestack_protocol::Refusal;
use tablestack_protocol::files::FileError;
use tablestack_protocol::mail::MailRefusal;

use crate::faults::Fault;

pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub began: Micros,
    pub ended: Micros,
    pub what: What,
}

impl Event {
    pub fn length(&self) -> Micros {
        self.ended - self.began
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum What {
    /// Ties the record's clock to that of the nodes' logs.
    Start {
        seed: u64,
        at: String,
    },
    /// A call on the few names of one arena, which is a directory of its own.
    File {
        arena: u64,
        call: FileCall,
        answer: Answer<Seen>,
    },
    Send {
        mailbox: String,
        sender: String,
        body: u64,
        answer: Answer<()>,
    },
    Peek {
        mailbox: String,
        answer: Answer<Inbox>,
    },
    /// A step that turns the state `from` into `to`, and with `forward` also sends `to` to that mailbox.
    Step {
        mailbox: String,
        from: u64,
        to: u64,
        consumed: Vec<u64>,
        forward: Option<String>,
        answer: Answer<()>,
    },
    /// A write to one partition, of which only the length matters.
    Pulse {
        partition: u16,
        answered: bool,
    },
    /// A fresh read or a write, by a client that can reach only this store.
    Witness {
        store: usize,
        write: bool,
        answered: bool,
    },
    /// A query that counts what must not exist.
    Query {
        invariant: String,
        answer: Answer<u64>,
    },
    /// A generated query, and what a store and a real PostgreSQL have said to it.
    Expression {
        query: String,
        ours: SqlAnswer,
        theirs: SqlAnswer,
    },
    Executors {
        look: ExecutorsLook,
        reruns_allowed: bool,
    },
    /// An observer's lookup of thousands of names, which may be refused.
    HostileLookup {
        answered: bool,
    },
    Job {
        name: String,
        outcome: JobOutcome,
    },
    /// A look at a program or function that has ended.
    Task {
        look: TaskLook,
        reruns_allowed: bool,
    },
    /// A task that has ended, and whose one input a client has changed.
    Reader {
        task: String,
        upset: Upset,
        /// Its output was seen before the change was sent.
        done_before: bool,
        /// Its output was there when the change had been acknowledged.
        done_after: bool,
        state: String,
        /// The version that explains its result, if any does.
        read: Option<Version>,
    },
    /// How two tasks ended, each of which takes away the other's input.
    Duel {
        name: String,
        states: [String; 2],
    },
    /// A process of this task still held its lock 10 s after a later attempt or task had begun.
    Survivor {
        job: String,
        id: String,
    },
    /// A call on a shared file, from its opening until its save. Without a change it is a read.
    /// The answer has the paragraphs that it read.
    Document {
        file: u64,
        door: Door,
        change: Option<Change>,
        answer: Answer<Vec<u64>>,
    },
    /// From now on this credential may not write: it is an observer's, or every store has heard of its revocation.
    Forbidden {
        credential: String,
    },
    Write {
        credential: String,
        answered: bool,
    },
    /// A leader's log says that it sent its followers the pages that had changed.
    Delta,
    Fault(Fault),
    /// No byte passed between this store and the others.
    Isolated {
        store: usize,
    },
    /// From the loss of a worker until all its tasks were seen to run elsewhere, or the watch was given up.
    Reassignment {
        with_leader: bool,
        complete: bool,
    },
    /// From the end of a fault until `status` was content, or the wait was given up.
    Recovery {
        healthy: bool,
    },
    /// A store was killed before another had recovered, and `status` said that a partition waited for it.
    AwaitedDeadStore,
    /// The store that had the last good copy of some bytes was dead, or had yet to hand them on.
    LastCopiesAway,
    /// A node ended, though nothing was done to it that explains that.
    Died {
        node: String,
        status: String,
    },
    /// A store said in this line of its log that it gave up files, on a disk that nobody had damaged.
    SetAsideUndamaged {
        line: String,
    },
    /// A store said in this line of its log that its tables differ from its leader's.
    Diverged {
        line: String,
    },
    /// The harness's own sleep and fsync took this long, so the machine was slow for everyone.
    Hiccup,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer<T> {
    Done(T),
    /// Refused because of what was there.
    Refused(Reason),
    /// It has not happened, and never will.
    Unavailable,
    /// It has happened once or not at all, and may yet happen.
    Unknown,
    /// No holder of the bytes answered. Only [`What::LastCopiesAway`] excuses that, and only for a read.
    OutOfReach(String),
    /// An answer that no fault excuses.
    Broken(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reason {
    NotFound,
    Exists,
    IsADirectory,
    IntoItself,
    FileChanged,
    MailboxChanged,
}

/// Paths are relative to the arena. No two files of an arena have one size, so a size names a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileCall {
    Write {
        path: String,
        size: u64,
        replace: bool,
    },
    MakeDirectory {
        path: String,
    },
    Rename {
        from: String,
        to: String,
        replace: bool,
    },
    Delete {
        path: String,
        recursive: bool,
    },
    Stat {
        path: String,
    },
    /// Reads the bytes of a version that a stat has found. Wrong bytes make the answer `Broken`.
    Read {
        size: u64,
    },
    /// Lists the arena itself.
    List,
    /// Walks the whole arena and reads its files, once all else is over.
    Survey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    Nothing,
    Node(Node),
    Names(Vec<String>),
    Tree(Tree),
}

pub type Tree = BTreeMap<String, Node>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Node {
    Directory,
    File(u64),
}

/// Every state and every body is a number that is used once. A new mailbox has the state 0.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inbox {
    pub state: u64,
    pub letters: Vec<u64>,
    pub waiting: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JobOutcome {
    /// The submitter was killed or gave up, and another takes over.
    Interrupted,
    Acknowledged,
    Ended {
        state: String,
        tasks: u64,
        reruns: u64,
        reruns_allowed: bool,
        digest: String,
        expected: String,
    },
    Verified,
    /// A command failed for another reason than an unavailable cluster.
    Failed {
        command: String,
        output: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskLook {
    pub job: String,
    pub id: String,
    /// Every attempt at it fails, after it has asked for its effects.
    pub doomed: bool,
    pub state: String,
    /// Its runs that no retry explains, as they counted themselves outside the cluster.
    pub reruns: u64,
    /// For each place where it has an effect, the marks of the attempts that were found there.
    pub traces: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SqlAnswer {
    /// As psql prints them, sorted.
    Rows(Vec<String>),
    Error {
        state: String,
    },
    Silence,
}

/// How many calls Python's executors have treated otherwise than the standard ones do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExecutorsLook {
    /// Their futures never ended, after a result that could not be loaded.
    pub stranded: u64,
    /// They had begun, and `shutdown(cancel_futures=True)` cancelled them all the same.
    pub killed: u64,
    /// They had not begun when their `map` failed, and were left to run.
    pub unwithdrawn: u64,
}

/// What is done to a task's input.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Upset {
    Replace,
    Move,
    Delete,
    MoveDirectory,
    DeleteDirectory,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Version {
    Old,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Door {
    PatientMount,
    ImpatientMount,
    Fsspec,
}

/// No two changes write the same paragraph.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub how: How,
    pub paragraph: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum How {
    Replace,
    /// Writes a new file, and gives it the name while it is still open.
    RenameOver,
    Append,
    /// Reads the file, and writes at its end without `O_APPEND`.
    Edit,
}

impl<T> From<tablestack_client::Result<T>> for Answer<T> {
    fn from(result: tablestack_client::Result<T>) -> Self {
        let refusal = match result {
            Ok(value) => return Answer::Done(value),
            Err(Error::Refused(refusal)) => refusal,
            Err(Error::Unavailable { .. } | Error::Unreachable { .. }) => {
                return Answer::Unavailable;
            }
            Err(Error::OutcomeUnknown { .. }) => return Answer::Unknown,
            Err(error @ Error::OutOfReach { .. }) => return Answer::OutOfReach(error.to_string()),
            Err(other) => return Answer::Broken(other.to_string()),
        };
        if let Some(reason) = Reason::of(&refusal) {
            return Answer::Refused(reason);
        }
        match refusal {
            Refusal::Busy | Refusal::Full(_) | Refusal::UploadExpired => Answer::Unavailable,
            other => Answer::Broken(format!("refused: {other}")),
        }
    }
}

impl Reason {
    /// `None` if no workload expects this refusal.
    fn of(refusal: &Refusal) -> Option<Reason> {
        if let Some(Unreadable::Changed(_)) = refusal.named() {
            return Some(Reason::FileChanged);
        }
        if let Some(MailRefusal::MailboxChanged(_)) = refusal.named() {
            return Some(Reason::MailboxChanged);
        }
        match refusal.named()? {
            FileError::NotFound(_) => Some(Reason::NotFound),
            FileError::Exists(_) => Some(Reason::Exists),
            FileError::IsADirectory(_) => Some(Reason::IsADirectory),
            FileError::IntoItself { .. } => Some(Reason::IntoItself),
            _ => None,
        }
    }
}

/// The longest write to any partition from the beginning of a fault until the recovery from it. What a write
/// had waited until the recovery from the fault before belongs to that one, which may have taken the majority.
pub fn longest_pulse(record: &[Event], fault: &Event) -> Option<Event> {
    let recoveries = || record.iter().filter(|event| matches!(event.what, What::Recovery { .. }));
    let since =
        recoveries().map(|event| event.ended).filter(|&ended| ended <= fault.began).max().unwrap_or(0);
    let until = recoveries().find(|event| event.began >= fault.ended).unwrap_or(fault).ended;
    let pulses = record.iter().filter(|event| matches!(event.what, What::Pulse { .. }));
    let overlapping = pulses.filter(|pulse| pulse.ended > fault.began && pulse.began < until);
    overlapping
        .map(|pulse| Event { began: pulse.began.max(since), ..pulse.clone() })
        .max_by_key(Event::length)
}

pub fn save(record: &[Event], path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for event in record {
        writeln!(file, "{}", serde_json::to_string(event)?)?;
    }
    Ok(file.flush()?)
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    BufReader::new(File::open(path)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}
