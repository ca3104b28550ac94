//! `tablestack holder`

use super::store::beyond_loopback;
use crate::global::{seconds, size};
use crate::local::tuning::{DEFAULT_DISK_RESERVE, DEFAULT_SCRUB_REST};
use crate::{Exit, Global, OrExit};
use std::path::PathBuf;
use std::time::Duration;
use tablestack_store::{Config, HolderSettings, StoreError};

/// Run one holder in the foreground: it keeps the bytes of large files, and no replica
///
/// It needs an access file of its own, which --cluster names, from `tablestack credentials issue holder NAME`.
#[derive(clap::Args)]
pub struct Args {
    /// Its data folder. With one that is empty or missing, it joins the cluster as a new holder
    #[arg(long, value_name = "FOLDER")]
    pub data: PathBuf,
    /// Where workers and clients reach it
    #[arg(long, value_name = "HOST:PORT", value_parser = super::init::address)]
    pub address: String,
    /// Where to listen [default: that address, or every address if this machine takes that name for its loopback]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// What `node` and SQL call it [default: the machine's name]
    #[arg(long, value_parser = name)]
    pub name: Option<String>,
    /// Its zone. A volume's copies are kept apart by zone, and then by machine
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    pub zone: String,
    /// Leave so much of the disk free [default: 1G]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub disk_reserve: Option<u64>,
    /// The rest between two checks of all that is on the disk [default: 3600]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub scrub_rest: Option<Duration>,
    /// How long it may be silent before its volumes are copied elsewhere [default: 300]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub dead_after: Option<Duration>,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    crate::keep_free_buffers();
    let outcome = tablestack_store::serve_holder(HolderSettings {
        access: global.access()?,
        data: args.data,
        name: args.name,
        listen: args.listen.or_else(|| beyond_loopback(&args.address)),
        address: args.address,
        zone: args.zone,
        disk_reserve: args.disk_reserve.unwrap_or(DEFAULT_DISK_RESERVE),
        scrub_rest: args.scrub_rest.unwrap_or(DEFAULT_SCRUB_REST),
        dead_after: args.dead_after.unwrap_or(Config::default().dead_after),
    });
    match outcome {
        Err(StoreError::NotAHolder(_) | StoreError::TurnedAway(_) | StoreError::Credentials(_)) => {
            outcome.or_exit(Exit::Usage)
        }
        outcome => Ok(outcome?),
    }
}

fn name(text: &str) -> Result<String, &'static str> {
    match text {
        _ if crate::bootstrap::store_number(text).is_ok() => Err("that is a store's name"),
        _ if text.is_empty() || text.contains(char::is_control) => Err("expected a printable name"),
        _ => Ok(text.into()),
    }
}
