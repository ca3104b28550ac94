//! Checks on the standard streams.

use anyhow::Context;
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::io;
use std::os::fd::AsFd;
pub use tablestack_client::files::local_file::sync;

/// Refuses a standard stream that is open only for the other direction, as `nohup` leaves the input. Rust's own
/// would take that for an empty input, or for a write that has worked.
pub fn refuse_if_only(mode: OFlags, stream: impl AsFd) -> io::Result<()> {
    if rustix::fs::fcntl_getfl(stream)? & OFlags::RWMODE == mode { Err(Errno::BADF.into()) } else { Ok(()) }
}

pub fn check_stdin() -> anyhow::Result<()> {
    refuse_if_only(OFlags::WRONLY, io::stdin()).context("cannot read standard input")
}
