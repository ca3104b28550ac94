//! `tablestack mount`

use crate::{Exit, Global, OrExit, block_on, output};
use anyhow::Context;
use std::path::{self, PathBuf};
use std::{env, io};
use tablestack_mount::{Mount, Settings};
use tablestack_protocol::roles::Right;
use tokio::signal::unix::{SignalKind, signal};

/// Show the cluster's files as a folder, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
pub struct Args {
    /// A folder that exists
    folder: PathBuf,
    /// Where files are kept while they are being written [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "FOLDER")]
    scratch: Option<PathBuf>,
    /// Memory for what has been read
    #[arg(long, default_value = "256", value_name = "MIB")]
    cache: u32,
    /// Refuse every change
    #[arg(long)]
    read_only: bool,
    /// Let every user of this machine do in it all that your credentials allow
    #[arg(long)]
    allow_other: bool,
    /// Make each new file its maker's, and let each user do only what the modes allow
    #[arg(long, requires = "allow_other")]
    owners: bool,
}

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    let (settings, folder) = (args.settings().or_exit(Exit::Usage)?, args.folder.display());
    block_on(async {
        let client = global.client().await?;
        let settings =
            Settings { may_write: global.access()?.credential()?.role.may(Right::Write), ..settings };
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let mut told_to_stop =
            async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        let mut mount = Mount::new(client, &args.folder, settings).with_context(|| {
            format!("cannot mount {folder}, which takes /dev/fuse, and fusermount3 or root")
        })?;
        eprintln!("the cluster's files are in {folder}");

        let (mut unmounter, unsaved) = (mount.unmounter(), mount.unsaved());
        let served = async {
            let ended = tokio::task::spawn_blocking(|| mount.serve()).await;
            unsaved.save().await;
            anyhow::Ok(ended??)
        };
        let stopped = async {
            told_to_stop().await;
            match unmounter.unmount() {
                // Somebody else has unmounted it, and what is open is still being served.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                unmounted => unmounted.with_context(|| format!("cannot unmount {folder}"))?,
            }
            eprintln!("unmounted; this ends when nothing in it is open or unsaved, or at a second signal");
            told_to_stop().await;
            anyhow::Ok(())
        };
        tokio::select! { biased; ended = served => ended?, ended = stopped => ended? }
        let lost = unsaved.report() as u64;
        anyhow::ensure!(lost == 0, "the changes to {} could not be saved", output::counted(lost, "file"));
        Ok(())
    })
}

impl Args {
    fn settings(&self) -> anyhow::Result<Settings> {
        let advice = "if a mount there has died, `fusermount3 -u` clears it";
        let listed = self.folder.read_dir().and_then(|_| self.folder.canonicalize());
        let folder = listed.with_context(|| format!("cannot use {} ({advice})", self.folder.display()))?;
        let scratch = path::absolute(self.scratch.clone().unwrap_or_else(env::temp_dir))?;
        tempfile::tempfile_in(&scratch).with_context(|| format!("cannot write in {}", scratch.display()))?;
        anyhow::ensure!(!scratch.canonicalize()?.starts_with(folder), "--scratch must lie outside the mount");
        let (read_only, allow_other) = (self.read_only, self.allow_other);
        Ok(Settings {
            scratch,
            cache_bytes: (self.cache as usize) << 20,
            read_only,
            allow_other,
            keeps_owners: self.owners,
            may_write: true,
        })
    }
}
