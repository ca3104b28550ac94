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

/// The commands and arguments that take an `s3://` URL in place of a path.
const TAKING_S3: [(&str, &str); 4] =
    [("put", "first_name"), ("get", "local"), ("backup", "dir"), ("restore", "dir")];

/// Makes every argument of the type `PathBuf` refuse any other URL, in the subcommands too.
pub fn refusing_urls(command: clap::Command) -> clap::Command {
    let name = command.get_name().to_owned();
    let local = |it: clap::Arg| {
        let takes_s3 = TAKING_S3.contains(&(name.as_str(), it.get_id().as_str()));
        it.value_parser(PathBufValueParser::new().try_map(move |path| {
            match takes_s3 && path.to_str().is_some_and(|text| text.starts_with("s3://")) {
                true => Ok(path),
                false => refuse_url(&path).map(|()| path),
            }
        }))
    };
    let is_path = |it: &clap::Arg| it.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    command.mut_args(|it| if is_path(&it) { local(it) } else { it }).mut_subcommands(refusing_urls)
}

/// Refuses a standard stream that is open only for the other direction, as `nohup` leaves the input. Rust's own
/// would take that for an empty input, or for a write that has worked.
pub fn refuse_if_only(mode: OFlags, stream: impl AsFd) -> io::Result<()> {
    if rustix::fs::fcntl_getfl(stream)? & OFlags::RWMODE == mode { Err(Errno::BADF.into()) } else { Ok(()) }
}

pub fn check_stdin() -> anyhow::Result<()> {
    refuse_if_only(OFlags::WRONLY, io::stdin()).context("cannot read standard input")
}
