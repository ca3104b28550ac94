//! Checks on local paths and on the standard streams.

use anyhow::Context;
use clap::builder::{PathBufValueParser, TypedValueParser};
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::any::TypeId;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use tablestack_client::files::local_file::refuse_url;
pub use tablestack_client::files::local_file::sync;

/// Makes every argument of the type `PathBuf` refuse a URL, in the subcommands too.
pub fn refusing_urls(command: clap::Command) -> clap::Command {
    let local = || PathBufValueParser::new().try_map(|path| refuse_url(&path).map(|()| path));
    let is_path = |it: &clap::Arg| it.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    command
        .mut_args(|it| if is_path(&it) { it.value_parser(local()) } else { it })
        .mut_subcommands(refusing_urls)
}

/// Refuses a standard stream that is open only for the other direction, as `nohup` leaves the input. Rust's own
/// would take that for an empty input, or for a write that has worked.
pub fn refuse_if_only(mode: OFlags, stream: impl AsFd) -> io::Result<()> {
    if rustix::fs::fcntl_getfl(stream)? & OFlags::RWMODE == mode { Err(Errno::BADF.into()) } else { Ok(()) }
}

pub fn check_stdin() -> anyhow::Result<()> {
    refuse_if_only(OFlags::WRONLY, io::stdin()).context("cannot read standard input")
}
