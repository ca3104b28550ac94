//! Groups a tree's files into batches, and runs those side by side.
//!
//! A batch is one large file, or small files of one directory, which travel in one call.

use super::tally::Tally;
use anyhow::bail;
use std::path::PathBuf;
use std::sync::Arc;
use tablestack_client::Client;
use tablestack_client::files::Run;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::VersionId;
use tablestack_protocol::limits::{BLOCK_BYTES, CALL_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::{Path, Time};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Each takes two steps of a transaction.
const FILES_A_BATCH: usize = 128;
/// This bounds memory, threads and open files.
const BLOCKS_IN_FLIGHT: u64 = 64;
/// As many as the client keeps in flight for one file.
const BLOCKS_A_FILE: u64 = 16;

/// A file, on both sides.
pub(super) struct Item {
    pub local: PathBuf,
    pub path: Path,
    /// How many bytes are to be copied: the source's size when it was listed.
    pub size: u64,
    /// What the cluster has at `path`.
    pub stored: Option<Content>,
    pub version: Option<VersionId>,
    pub run: Option<Run>,
    /// The source's time, and after the comparison the time that the target is to get.
    pub time: Time,
    /// The time of the file that the target has already.
    pub target_time: Option<Time>,
    pub is_unchanged: bool,
}

impl Item {
    pub fn is_small(&self) -> bool {
        self.size <= MAX_BLOB_CONTENT_BYTES as u64
    }
}

fn group(mut items: Vec<Item>) -> Vec<Vec<Item>> {
    items.sort_by_cached_key(|item| {
        (item.local.parent().map(|it| it.as_os_str().to_owned()), item.is_small())
    });
    let (mut batches, mut bytes) = (Vec::<Vec<Item>>::new(), 0);
    for item in items {
        bytes += item.size;
        let fits = |batch: &&mut Vec<Item>| {
            let is_alike =
                item.is_small() && batch[0].is_small() && item.local.parent() == batch[0].local.parent();
            is_alike && batch.len() < FILES_A_BATCH && bytes <= CALL_BYTES as u64
        };
        match batches.last_mut().filter(fits) {
            Some(batch) => batch.push(item),
            None => {
                bytes = item.size;
                batches.push(vec![item]);
            }
        }
    }
    batches
}

/// Runs `copy` on each batch, on a thread where it may wait for the local disk. The first error or signal stops all.
pub(super) async fn run(
    client: &Client,
    tally: &Arc<Tally>,
    items: Vec<Item>,
    copy: impl AsyncFn(&Client, &Tally, &mut [Item]) -> anyhow::Result<()> + Copy + Send + 'static,
) -> anyhow::Result<Vec<Item>> {
    tally.bar.reset();
    tally.bar.set_length(items.iter().map(|item| item.size).sum());
    let (mut running, (stop, stopped)) =
        (JoinSet::<anyhow::Result<(u64, Vec<Item>)>>::new(), watch::channel(()));
    let copy_all = async {
        let (mut in_flight, mut done) = (0, Vec::new());
        for mut batch in group(items) {
            let blocks = batch[0].size.div_ceil(BLOCK_BYTES as u64).clamp(1, BLOCKS_A_FILE);
            in_flight += blocks;
            while in_flight > BLOCKS_IN_FLIGHT
                && let Some(ended) = running.join_next().await
            {
                let (blocks, batch) = ended??;
                in_flight -= blocks;
                done.extend(batch);
            }
            let (client, tally, mut stopped) = (client.clone(), tally.clone(), stopped.clone());
            running.spawn_blocking(move || {
                let copied = Handle::current().block_on(async {
                    tokio::select! {
                        copied = copy(&client, &tally, &mut batch) => copied,
                        _ = stopped.changed() => Ok(()),
                    }
                });
                copied.map(|()| (blocks, batch))
            });
        }
        while let Some(ended) = running.join_next().await {
            done.extend(ended??.1);
        }
        Ok(done)
    };
    let outcome = tokio::select! {
        biased;
        interrupted = interruption() => interrupted,
        copied = copy_all => copied,
    };
    // Batches that are stopped remove their partial files.
    drop(stop);
    running.shutdown().await;
    outcome
}

async fn interruption<T>() -> anyhow::Result<T> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    bail!("interrupted; the same command copies the rest")
}
