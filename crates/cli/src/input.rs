//! Where a command's input comes from: a file, standard input, or a command that writes it.

use crate::producer::Producer;
use crate::{Exit, OrExit, ctrl_c};
use anyhow::Context;
use futures::stream;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use tokio::io::AsyncRead;
use tokio_util::io::StreamReader;

/// As much as a pipe holds by default.
const PIECE_BYTES: u64 = 64 << 10;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Source {
    /// The job file, or - for standard input
    pub job: Option<PathBuf>,
    /// Run this bash command, and take its output as the job file. The job is whole only if the command, and each
    /// stage of its pipelines, exits with 0
    #[arg(long, value_name = "COMMAND")]
    pub from: Option<String>,
}

impl Source {
    pub fn open(&self) -> anyhow::Result<Input> {
        match &self.job {
            Some(path) => Input::open(path),
            None => Input::produce(self.from.as_deref().unwrap_or_default()),
        }
    }
}

/// Reading it ends in an error if its writer is known not to have finished.
pub struct Input {
    file: File,
    producer: Option<Producer>,
}

impl Input {
    /// Opens a file, or standard input for `-`.
    pub fn open(path: &Path) -> anyhow::Result<Input> {
        let open = || {
            let is_stdin = path == Path::new("-");
            let file =
                if is_stdin { io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(path)? };
            // A folder opens like a file, and would fail only after a job had been made for it.
            match file.metadata()?.is_dir() {
                true => Err(io::Error::from(rustix::io::Errno::ISDIR)),
                false => Ok(Input::new(file)),
            }
        };
        open().with_context(|| format!("cannot read {}", path.display())).or_exit(Exit::Usage)
    }

    pub fn new(file: impl Into<OwnedFd>) -> Input {
        Input { file: file.into().into(), producer: None }
    }

    pub fn produce(command: &str) -> anyhow::Result<Input> {
        let (producer, output) = Producer::start(command)?;
        Ok(Input { producer: Some(producer), ..Input::new(output) })
    }

    pub fn into_async(self) -> impl AsyncRead + Unpin + Send {
        let next_piece = |mut input: Input| {
            let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
            let count = input.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)?;
            io::Result::Ok((count > 0).then_some((io::Cursor::new(piece), input)))
        };
        StreamReader::new(Box::pin(stream::try_unfold(self, move |input| async move {
            tokio::task::spawn_blocking(move || next_piece(input)).await?
        })))
    }

    /// A pipe ends in the same way whether its writer has finished or died.
    fn check_end(&mut self) -> io::Result<()> {
        ctrl_c::check()?;
        self.producer.as_mut().map_or(Ok(()), Producer::check_end)
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        if count == 0 && !buffer.is_empty() {
            self.check_end()?;
        }
        Ok(count)
    }
}

impl AsFd for Input {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
