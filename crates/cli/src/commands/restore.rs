//! `tablestack restore`

use super::backup::{Bar, on_cluster, report};
use crate::bucket_backups::Staging;
use crate::remote::{Remote, url_of};
use crate::survey::{Health, Survey};
use crate::{Global, block_on, revoked};
use std::path::PathBuf;
use std::time::Duration;
use tablestack_backup::Error;
use tokio::time::{sleep, timeout};

/// Put a backup into a running cluster that is new and empty. It may have any number of stores, and needs as many
/// partitions as the backup
#[derive(clap::Args)]
pub struct Args {
    /// The folder or s3:// URL that `tablestack backup` wrote
    pub dir: PathBuf,
    /// Only read the backup against its checksums. This needs no cluster
    #[arg(long)]
    pub check: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let Some(url) = url_of(&args.dir)? else { return from_folder(args, global) };
    let staging = Staging::open("restore", &url)?;
    let download = async { Remote::new(url, global)?.download_backup(&staging, &Bar::new()).await };
    let outcome =
        block_on(download).and_then(|()| from_folder(Args { dir: staging.folder(), ..args }, global));
    // The damage may be the local folder's, so the next try fetches all again.
    if outcome.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(Error::Damaged { .. }))) {
        staging.dedicate("")?;
    }
    staging.conclude(outcome)
}

fn from_folder(args: Args, global: &Global) -> anyhow::Result<()> {
    if args.check {
        let contents = tablestack_backup::check(&args.dir, &Bar::new())?;
        return report(global, "Found no damage in", &contents, None);
    }
    let access = global.access()?;
    let revoked = revoked::read(&global.folder()?, &access.cluster)?;
    let contents =
        on_cluster(global, |cluster, bar| tablestack_backup::restore(cluster, &args.dir, &revoked, bar))?;
    // It serves already. But the stores read their bytes back, as after any start, and a script may ask `status` next.
    let settle = async {
        while !Survey::take(&access, global.timeout)
            .await
            .is_ok_and(|survey| survey.health == Health::Healthy)
        {
            sleep(Duration::from_millis(100)).await;
        }
    };
    if contents.lost_values == 0 {
        block_on(async { Ok(timeout(global.timeout, settle).await.ok()) })?;
    }
    report(global, "Restored", &contents, None)
}
