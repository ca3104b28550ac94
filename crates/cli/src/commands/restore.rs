//! `tablestack restore`

use super::backup::{Bar, on_cluster, report};
use super::credentials::require_one_cluster;
use crate::bucket_backups::Staging;
use crate::remote::{Remote, url_of};
use crate::survey::{Health, Survey, roll_call};
use crate::{Exit, Global, block_on, output, revoked};
use anyhow::Context;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use tablestack_backup::{Error, Restored};
use tablestack_net::Credential;
use tablestack_protocol::PartitionId;
use tablestack_protocol::admin::SetReplicas;
use tablestack_protocol::cluster::GetMap;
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
    /// The cluster's folder, whose list `revoked` has the revocations since the backup [default: that of the access file]
    #[arg(long = "dir", value_name = "FOLDER")]
    pub cluster_folder: Option<PathBuf>,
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
    let revoked = revocations(&args, global, &access.cluster)?;
    let restored @ Restored { contents, .. } =
        on_cluster(global, |cluster, bar| tablestack_backup::restore(cluster, &args.dir, &revoked, bar))?;
    block_on(keep_numbers(global, restored))
        .context("the backup is restored, but its numbers of copies are not")?;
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

/// Those since the backup may be known only to the cluster's folder, so its credentials are not restored without that.
fn revocations(args: &Args, global: &Global, cluster: &str) -> anyhow::Result<BTreeSet<Credential>> {
    let beside = global.folder()?;
    let mut all = revoked::read(&beside, cluster)?;
    if let Some(named) = &args.cluster_folder {
        if !named.is_dir() {
            return Err(Exit::Usage.because(format!("{} is no folder", named.display())));
        }
        require_one_cluster(named, global)?;
        all.extend(revoked::read(named, cluster)?);
    }
    let named = args.cluster_folder.as_deref();
    let has_list =
        revoked::belongs_in(&beside, false) || named.is_some_and(|it| revoked::belongs_in(it, true));
    if !has_list && !tablestack_backup::has_other_credentials(&args.dir, cluster)? {
        return Err(Exit::Usage.because(format!(
            "credentials that were revoked since the backup would be let in again, since {} is not the cluster's \
             folder; repeat this command {}",
            named.unwrap_or(&beside).display(),
            revoked::NAME_THE_FOLDER
        )));
    }
    Ok(all)
}

/// Raises the numbers of replicas and copies to the backup's, as far as the nodes go.
async fn keep_numbers(global: &Global, restored: Restored) -> anyhow::Result<()> {
    let client = global.client().await?;
    let map = client.read(PartitionId::MAP, GetMap).await?;
    let stores = map.members().count();
    let holders = roll_call::list(&client, PartitionId::MAP).await?;
    let holders = holders.iter().filter(|(_, holder)| matches!(holder.condition(), "up" | "silent")).count();
    let within = |wanted: u16, nodes: usize| wanted.min(nodes.try_into().unwrap_or(u16::MAX));
    let replicas = within(restored.replicas, stores).max(map.copies);
    let volume_copies = within(restored.volume_copies, holders).max(map.volume_copies());
    if (replicas, volume_copies) != (map.copies, map.volume_copies()) {
        client.call(PartitionId::MAP, SetReplicas { replicas, volume_copies }).await?;
        output::remark(format!(
            "The cluster is going to {replicas} replicas, and {volume_copies} copies of a large file, after the backup's \
             numbers. `tablestack node settle` waits for that."
        ));
    }
    if replicas < restored.replicas || volume_copies < restored.volume_copies {
        let Restored { replicas, volume_copies, .. } = restored;
        output::remark(format!(
            "warning: this cluster has too few nodes for the backup's {replicas} replicas and {volume_copies} copies of a \
             large file; add nodes, and run `tablestack replicas set {replicas} --large-files {volume_copies}`"
        ));
    }
    Ok(())
}
