//! Exit codes, which scripts rely on. An error exits with 1 unless it was marked with another code.

use crate::output;
use std::fmt::Display;
use std::process::ExitCode;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The job or operation failed.
    Failed = 1,
    /// Bad usage, or an invalid job.
    Usage = 2,
    /// The cluster is unavailable.
    Unavailable = 3,
}

#[derive(Debug, thiserror::Error)]
#[error("{error:#}")]
struct Marked {
    exit: Exit,
    error: anyhow::Error,
}

impl Exit {
    /// An error that ends the process with this code.
    pub fn because(self, why: impl Display) -> anyhow::Error {
        Marked { exit: self, error: anyhow::anyhow!("{why:#}") }.into()
    }

    pub fn of(error: &anyhow::Error) -> Exit {
        if let Some(marked) = error.downcast_ref::<Marked>() {
            return marked.exit;
        }
        let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<tablestack_client::Error>());
        if causes.any(|cause| cause.is_unavailable()) { Exit::Unavailable } else { Exit::Failed }
    }
}

pub trait OrExit<T> {
    /// Marks the error, if there is one, with an exit code.
    fn or_exit(self, exit: Exit) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> OrExit<T> for Result<T, E> {
    fn or_exit(self, exit: Exit) -> anyhow::Result<T> {
        self.map_err(|error| Marked { exit, error: error.into() }.into())
    }
}

pub(crate) fn report(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::remark(format_args!("error: {error:#}"));
            ExitCode::from(Exit::of(&error) as u8)
        }
    }
}
