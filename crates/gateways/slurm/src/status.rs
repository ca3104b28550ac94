//! How a job stands, in Slurm's terms.
//!
//! A task that fails keeps the last line of its standard error in its `error`. The runner puts the status there.

use std::fmt;
use std::str::FromStr;
use tablestack_protocol::tasks::Terms;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Pending,
    Running,
    Completed,
    Failed,
    Cancelled,
    Timeout,
    OutOfMemory,
    NodeFail,
}

const NAMES: [(State, &str, &str); 8] = [
    (State::Pending, "PENDING", "PD"),
    (State::Running, "RUNNING", "R"),
    (State::Completed, "COMPLETED", "CD"),
    (State::Failed, "FAILED", "F"),
    (State::Cancelled, "CANCELLED", "CA"),
    (State::Timeout, "TIMEOUT", "TO"),
    (State::OutOfMemory, "OUT_OF_MEMORY", "OOM"),
    (State::NodeFail, "NODE_FAIL", "NF"),
];
/// Slurm's other states. A filter may name them, and no job here is ever in one.
const UNUSED: &str = "BOOT_FAIL BF COMPLETING CG CONFIGURING CF DEADLINE DL PREEMPTED PR REQUEUED RQ RESIZING RS \
    REVOKED RV SPECIAL_EXIT SE STOPPED ST SUSPENDED S";

impl State {
    pub fn name(self) -> &'static str {
        NAMES[self as usize].1
    }

    pub fn code(self) -> &'static str {
        NAMES[self as usize].2
    }

    pub fn has_ended(self) -> bool {
        !matches!(self, State::Pending | State::Running)
    }
}

/// The value of an option such as `--states=R,PD`.
#[derive(Clone, Debug)]
pub struct States(pub Vec<State>);

impl FromStr for States {
    type Err = String;

    fn from_str(list: &str) -> Result<States, String> {
        let mut states = Vec::new();
        for word in list.to_uppercase().split(',') {
            let named = NAMES.iter().filter(|(_, name, code)| ["ALL", name, code].contains(&word));
            if named.clone().count() == 0 && !UNUSED.split(' ').any(|it| it == word) {
                return Err(format!("Invalid job state specified: {word}"));
            }
            states.extend(named.map(|(state, ..)| state));
        }
        Ok(States(states))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub state: State,
    pub code: u8,
    pub signal: u8,
}

const MARK: &str = "Slurm job ";

impl Status {
    pub fn new(state: State, code: u8, signal: u8) -> Status {
        Status { state, code, signal }
    }

    /// Takes a task's `state` and `error`.
    pub fn of_task(state: &str, error: &str) -> Status {
        let plain = |state| Status::new(state, 0, 0);
        match state {
            "done" => plain(State::Completed),
            "running" => plain(State::Running),
            "cancelled" | "skipped" => plain(State::Cancelled),
            // The script may have outlived the process that was killed.
            "failed" if error.contains("was killed for passing its") => {
                Status::new(State::OutOfMemory, 0, 125)
            }
            "failed" => Status::of_runner(error).unwrap_or_else(|| Status::of_worker(error)),
            _ => plain(State::Pending),
        }
    }

    fn of_runner(error: &str) -> Option<Status> {
        let mut words = error.split_once(MARK)?.1.split([' ', ':', ';']);
        let name = words.next()?;
        let (state, ..) = NAMES.into_iter().find(|it| it.1 == name)?;
        Some(Status::new(state, words.next()?.parse().ok()?, words.next()?.parse().ok()?))
    }

    /// The runner has had no last word.
    fn of_worker(error: &str) -> Status {
        match error {
            Terms::CUT_SHORT => Status::new(State::NodeFail, 0, 0),
            _ if error.contains("timed out") => Status::new(State::Timeout, 0, 9),
            _ => Status::new(State::Failed, 1, 0),
        }
    }

    /// Why a job failed, by its task's `error`.
    pub fn explain(error: &str) -> &str {
        let Some((_, last_line)) = error.split_once(MARK) else { return error };
        last_line.split_once("; ").map_or("NonZeroExitCode", |(_, why)| why)
    }

    /// What `sbatch --wait` exits with.
    pub fn exit_code(self) -> u8 {
        if self.state == State::Completed { 0 } else { self.code.max(1) }
    }
}

/// The runner's last line.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{MARK}{} {}:{}", self.state.name(), self.code, self.signal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_state_comes_back_from_the_runners_last_line() {
        for (state, name, _) in NAMES {
            assert_eq!(state.name(), name);
            let status = Status::new(state, 127, 15);
            assert_eq!(
                Status::of_task("failed", &format!("x exited with code 1: {status}; timed out")),
                status
            );
        }
    }
}
