//! `tablestack restore`

use super::backup::{Bar, on_cluster, report};
use crate::remote::{Remote, url_of};
use crate::survey::{Health, Survey};
use crate::{Global, block_on, revoked};
use std::path::PathBuf;
use std::time::Duration;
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

pub fn run(mut args: Args, global: &Global) -> anyhow::Result<()> {
    let download = |url| block_on(async { Remote::new(url, global)?.download_backup(&Bar::new()).await });
    let downloaded = url_of(&args.dir)?.map(download).transpose()?;
    if let Some(folder) = &downloaded {
        args.dir = folder.path().into();
    }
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
