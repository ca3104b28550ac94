//! Standard output. When its reader has left, as `head` does, the process ends quietly, with the code of one that
//! `SIGPIPE` has killed. It has not done all that it was asked, and may have been about to fail.

use crate::{escape, local_file};
use indicatif::HumanCount;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{getsockopt, sockopt};
use rustix::fs::{FileType, OFlags};
use serde::Serialize;
use std::ffi::c_int;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::OnceLock;
use tablestack_protocol::Time;

const READER_HAS_LEFT: i32 = 141;
/// A pipe takes up to so many bytes whole, or not at all.
const PIPE_BUF: usize = 4096;

/// Standard output, for streams of data. Wrap it in a `BufWriter` if the writes are small.
/// A terminal gets no control character but newlines and tabs, and all else gets the bytes as they are.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !is_terminal()? {
            return insist(|| io::stdout().write(bytes));
        }
        let shown = escape::lines(String::from_utf8_lossy(bytes));
        let mut rest = shown.as_bytes();
        while !rest.is_empty() {
            rest = &rest[insist(|| io::stdout().write(rest))?..];
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        insist(|| io::stdout().flush())
    }
}

/// If standard output is a pipe or a socket, waits until its reader has taken all that was written.
pub fn await_reader() -> io::Result<()> {
    let stdout = io::stdout();
    let kind = FileType::from_raw_mode(rustix::fs::fstat(&stdout)?.st_mode);
    let is_unread = || match kind {
        FileType::Fifo => io::Result::Ok(rustix::io::ioctl_fionread(&stdout)? > 0),
        FileType::Socket => Ok(unsent_bytes(stdout.as_fd())? > 0),
        _ => Ok(false),
    };
    let mut has_left = false;
    while is_unread()? {
        if has_left {
            std::process::exit(READER_HAS_LEFT);
        }
        // Linux reports that the last reader has left, but has no event for an empty pipe.
        has_left = poll(&mut [PollFd::new(stdout.as_fd(), PollFlags::empty())], 5u8) == Ok(1);
    }
    // A socket is also emptied when its reader leaves, but then it has an error.
    if kind == FileType::Socket && getsockopt(&stdout, sockopt::SocketError)? != 0 {
        std::process::exit(READER_HAS_LEFT);
    }
    Ok(())
}

#[allow(unsafe_code)]
fn unsent_bytes(socket: BorrowedFd) -> io::Result<c_int> {
    nix::ioctl_read_bad!(queued, nix::libc::TIOCOUTQ, c_int);
    let mut bytes = 0;
    // SAFETY: this request writes one `int`, and the descriptor is open.
    unsafe { queued(socket.as_raw_fd(), &raw mut bytes) }?;
    Ok(bytes)
}

/// Fails if it cannot be written at all.
fn is_terminal() -> io::Result<bool> {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    if KNOWN.get().is_none() {
        local_file::refuse_if_only(OFlags::RDONLY, io::stdout())?;
    }
    Ok(*KNOWN.get_or_init(|| io::stdout().is_terminal()))
}

/// Standard output, for a job file. A pipe's reader cannot tell its writer's death from the file's end, so what is
/// written before the last `flush` always ends within a line. That makes a job invalid.
#[derive(Default)]
pub struct JobFile {
    unwritten: Vec<u8>,
}

impl Write for JobFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unwritten.extend_from_slice(bytes);
        let mut written = 0;
        while let Some(most) = self.unwritten.get(written..written + PIPE_BUF) {
            let last = most.iter().rposition(|byte| !b"}\n".contains(byte)).unwrap_or(PIPE_BUF - 1);
            written += write_unbuffered(&most[..=last])?;
        }
        self.unwritten.drain(..written);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.unwritten.is_empty() {
            let written = write_unbuffered(&self.unwritten)?;
            self.unwritten.drain(..written);
        }
        Ok(())
    }
}

/// `io::stdout` would cut the bytes at the end of a line.
fn write_unbuffered(bytes: &[u8]) -> io::Result<usize> {
    if is_terminal()? {
        return Stdout.write(bytes);
    }
    insist(|| Ok(nix::unistd::write(io::stdout(), bytes)?))
}

/// Whoever shares the output, as ssh and Node.js do, may have told it not to block. This waits all the same.
fn insist<T>(mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match write() {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(READER_HAS_LEFT),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                // Whatever has gone wrong, the next write will tell.
                let _ = poll(&mut [PollFd::new(io::stdout().as_fd(), PollFlags::POLLOUT)], PollTimeout::NONE);
            }
            outcome => return outcome,
        }
    }
}

/// Prints text for people, which may reach their terminal by way of a pipe.
pub fn line(text: impl Display) -> anyhow::Result<()> {
    Ok(writeln!(Stdout, "{}", escape::lines(text))?)
}

/// Likewise, on standard error.
pub fn remark(text: impl Display) {
    let _ = writeln!(io::stderr(), "{}", escape::lines(text));
}

/// Prints a value as one line of JSON.
pub fn json(value: &impl Serialize) -> anyhow::Result<()> {
    line(serde_json::to_string(value)?)
}

/// Such as "1 store" or "2,000 workers".
pub fn counted(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

/// A time of the cluster's, in UTC, to the millisecond.
pub fn timestamp(time: Time) -> String {
    let timestamp = jiff::Timestamp::from_microsecond(time.0 as i64).unwrap_or_default();
    format!("{timestamp:.3}")
}

/// Prints rows under a heading, in aligned columns.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    let rows: Vec<_> = [heading.map(String::from)]
        .into_iter()
        .chain(rows.into_iter().map(|row| row.map(escape::one_line)))
        .collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        line(cells.collect::<String>().trim_end())
    })
}
