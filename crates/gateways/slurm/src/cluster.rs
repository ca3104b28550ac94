//! What every command needs: its cluster, its user and its options.

use anyhow::Result;
use clap::{Args, Command, FromArgMatches};
use nix::unistd::{Uid, User};
use std::convert::Infallible;
use std::ffi::OsString;
use std::time::Duration;
use tablestack_client::Client;
use tablestack_net::Access;

/// The one partition that `sinfo` shows. It has every worker.
pub const PARTITION: &str = "main";
pub const CLUSTER_NAME: &str = "tablestack";
/// How long a command waits for a cluster that does not answer.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// The cluster that the user means. A command asks for it only once its options are known to be good.
pub trait Cluster {
    fn access(&self) -> Result<Access>;
    fn client(&self) -> impl Future<Output = Result<Client>>;
}

pub fn user() -> String {
    tablestack_client::login_name().map_or_else(|| "nobody".into(), String::from)
}

/// Reads a user's name or number.
pub fn user_named(text: &str) -> Result<String, Infallible> {
    let known = text.parse().ok().and_then(|number| User::from_uid(Uid::from_raw(number)).ok()?);
    Ok(known.map_or_else(|| text.into(), |user| user.name))
}

/// Reads options as `getopt_long` does: a long one may be cut short, and the last of two wins.
pub fn parse<T: Args + FromArgMatches>(
    name: &'static str,
    arguments: impl IntoIterator<Item = OsString>,
) -> Result<T, clap::Error> {
    // Slurm's reports use `-h` for something else.
    let help = clap::Arg::new("help").long("help").action(clap::ArgAction::Help).help("Print this");
    let command = Command::new(name).no_binary_name(true).infer_long_args(true).args_override_self(true);
    let command = T::augment_args(command.disable_help_flag(true)).arg(help);
    T::from_arg_matches(&command.try_get_matches_from(arguments)?)
}
