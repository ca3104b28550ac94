//! `tablestack backup`

use crate::bucket_backups::Staging;
use crate::remote::{Remote, url_of};
use crate::{Exit, Global, OrExit, block_on, output};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use std::path::PathBuf;
use std::time::Duration;
use tablestack_backup::{Cluster, Contents, Error, Progress, Replaces, Taken};
use tablestack_net::Connector;
use tokio::runtime::Handle;

/// Copy one snapshot of the running cluster into a folder. Run again, it copies only what is new
#[derive(clap::Args)]
pub struct Args {
    /// An empty folder, or one with an earlier backup of this cluster, which this one replaces. It may be an s3:// URL
    pub dir: PathBuf,
    /// Do not read back the files' bytes that the folder has already. Damage to those is then neither found nor mended
    // It saves reading most of the earlier backup. It is off because a backup must not inherit damage unseen. Turn it on
    // where `restore --check` runs apart from the backups. See `journal/backups.md`.
    #[arg(long)]
    pub quick: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let taken = match url_of(&args.dir)? {
        Some(url) => back_up_to_bucket(&Remote::new(url, global)?, global)?,
        None => on_cluster(global, |cluster, bar| {
            tablestack_backup::back_up(cluster, &args.dir, Replaces::WhatTheFolderHas, !args.quick, bar)
        })?,
    };
    let what = format!("Wrote {} to {}, which has", HumanBytes(taken.written_bytes), args.dir.display());
    report(global, &what, &taken.contents, Some(taken.written_bytes))?;
    match taken.contents.lost_values {
        0 => Ok(()),
        _ => Err(Exit::Failed.because("the backup is not whole; all else in it can be restored")),
    }
}

fn back_up_to_bucket(remote: &Remote, global: &Global) -> anyhow::Result<Taken> {
    let (cluster, (earlier, precedent)) = block_on(async {
        let cluster = global.client().await?.map().history().map_or(0, |history| history.bootstrap);
        Ok((cluster, remote.earlier_backup(cluster).await?))
    })?;
    let staging = Staging::open("backup", &remote.url)?;
    let take = || {
        staging.dedicate(&cluster.to_string())?;
        let taken = on_cluster(global, |cluster, bar| {
            tablestack_backup::back_up(cluster, &staging.folder(), Replaces::Elsewhere(precedent), true, bar)
        })?;
        block_on(remote.upload_backup(&staging, cluster, earlier, &Bar::new())).map(|()| taken)
    };
    let taken = take();
    staging.conclude(taken)
}

pub(super) fn on_cluster<T>(
    global: &Global,
    work: impl FnOnce(&Cluster, &Bar) -> Result<T, Error>,
) -> anyhow::Result<T> {
    block_on(async {
        let connector = Connector::new(&global.access()?).or_exit(Exit::Usage)?;
        let cluster =
            Cluster { driver: (*global.client().await?).clone(), connector, runtime: Handle::current() };
        match tokio::task::block_in_place(|| work(&cluster, &Bar::new())) {
            Err(error) if error.is_unavailable() => Err(error).or_exit(Exit::Unavailable),
            outcome => Ok(outcome?),
        }
    })
}

/// `what` is followed by "the backup".
pub(super) fn report(
    global: &Global,
    what: &str,
    contents: &Contents,
    written: Option<u64>,
) -> anyhow::Result<()> {
    let (taken_at, bytes, lost) =
        (output::timestamp(contents.taken_at), contents.bytes(), contents.lost_values);
    if lost > 0 {
        let lost = output::counted(lost, "piece");
        output::remark(format!(
            "warning: the backup lacks {lost} of files that the cluster had lost; `tablestack status` names the files"
        ));
    }
    if global.json {
        return output::json(
            &json!({"taken_at": taken_at, "bytes": bytes, "written_bytes": written, "lost_values": lost}),
        );
    }
    output::remark(format!("{what} the backup of {taken_at}, with {}.", HumanBytes(bytes)));
    Ok(())
}

pub(super) struct Bar(ProgressBar);

impl Bar {
    pub fn new() -> Bar {
        let bar = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        Bar(bar)
    }
}

impl Progress for Bar {
    fn begin(&self, doing: &'static str, bytes: Option<u64>) {
        let template = match bytes {
            Some(_) => "{msg} {wide_bar} {bytes} of {total_bytes}  {bytes_per_sec}  {eta} left",
            None => "{msg} {spinner} {elapsed}",
        };
        self.0.set_style(
            ProgressStyle::with_template(template).unwrap_or_else(|_| ProgressStyle::default_bar()),
        );
        self.0.set_length(bytes.unwrap_or(0));
        self.0.set_message(doing);
        self.0.reset();
    }

    fn advance(&self, bytes: u64) {
        self.0.inc(bytes);
    }
}
