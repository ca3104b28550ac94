//! `tablestack init`

use crate::Global;
use crate::global::ACCESS_FILE;
use std::path::PathBuf;
use tablestack_net::{Authority, Role, private};

/// Make a new cluster's credentials
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write them to
    #[arg(long)]
    pub dir: PathBuf,
    /// The address of a store; repeat it for each
    #[arg(long = "store", value_name = "HOST:PORT", required = true)]
    pub stores: Vec<String>,
}

pub fn run(args: Args, _: &Global) -> anyhow::Result<()> {
    private::create_folder(&args.dir)?;
    Ok(Authority::generate()?.issue(Role::Admin, args.stores)?.save(&args.dir.join(ACCESS_FILE))?)
}
