//! What can be wrong with a job file.

use std::{fmt, io};
use tablestack_protocol::Name;
use tablestack_protocol::files::FileError;

/// What makes a job invalid, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Flaw {
    /// Counts from 1.
    pub line: u32,
    /// The task on that line, if its id could be made out.
    pub task: Option<Name>,
    pub problem: Problem,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("{0}")]
    BadLine(String),
    #[error("duplicate id: line {first_line} has it too")]
    Duplicate { first_line: u32 },
    #[error("unknown id {0:?}: no line defines that task")]
    Unknown(Name),
    #[error("a cycle, in which each task waits for the one before: {}", ring(.0))]
    Cycle(Vec<Name>),
    #[error("it sends task {receiver:?} (line {line}) more than that task's `messages` count allows")]
    SendsTooMany { receiver: Name, line: u32 },
    #[error("its `messages` count is {declared}, but it is sent {sent}")]
    WrongCount { declared: u32, sent: u32 },
    #[error("the job has too many tasks; split it into several")]
    TooManyTasks,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read the job file: {0}")]
    Read(#[from] io::Error),
    #[error("invalid job: {0}")]
    Invalid(#[from] Flaw),
    #[error("the job has no right answer, because task {task:?} fails: {cause}")]
    TaskFails { task: Name, cause: FileError },
    #[error(
        "only a run can tell the job's results, because task {0:?} is a real program; see `verify --run-programs`"
    )]
    Unpredictable(Name),
    #[error(
        "task {0:?} cannot be run here, because it has a folder or a URL, or reads a file that no program wrote"
    )]
    Unrunnable(Name),
    #[error("task {task:?} fails on this machine: {cause}")]
    ProgramFails { task: Name, cause: io::Error },
}

impl Flaw {
    pub(crate) fn new(line: u32, task: &Name, problem: Problem) -> Flaw {
        Flaw { line, task: Some(task.clone()), problem }
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.task {
            Some(task) => write!(f, "line {}, task {task:?}: {}", self.line, self.problem),
            None => write!(f, "line {}: {}", self.line, self.problem),
        }
    }
}

fn ring(tasks: &[Name]) -> String {
    const SHOWN: usize = 16;
    let mut names: Vec<String> = tasks.iter().take(SHOWN).map(|task| format!("{task:?}")).collect();
    if tasks.len() > SHOWN {
        names.push(format!("({} more)", tasks.len() - SHOWN));
    }
    names.extend(names.first().cloned());
    names.join(" -> ")
}
