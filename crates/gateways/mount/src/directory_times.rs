//! A directory's times, which move when its names change.
//!
//! The cluster does not date a directory when a name changes, since every task would pay for that. So `stat` lists the
//! directory, and compares a digest of the names with the one that the cluster has on record. If the two differ, or it
//! has none, the present becomes the directory's time. That is never before the real change, so `make` and `tar` miss nothing.

use crate::errors::Result;
use crate::state::directory::{Directory, Seen};
use crate::volume::Volume;
use futures::TryStreamExt;
use std::pin::pin;
use std::time::{Duration, Instant};
use tablestack_protocol::Time;
use tablestack_protocol::files::{DateDirectory, DirectoryTimes, GetDirectoryTimes};
use tablestack_protocol::ids::stable_hash;

/// After a listing has failed, the mount rests this many times as long as it took.
const REST: u32 = 10;
/// `stat` gives up a listing after this long, and shows the present.
pub const PATIENCE: Duration = Duration::from_secs(5);

impl Directory {
    pub async fn update(&self, volume: &Volume) {
        let began = Instant::now();
        if self.seen.lock().blind_until.is_none_or(|until| until <= began) {
            if let Ok(Ok(())) = tokio::time::timeout(PATIENCE, self.record(volume, None)).await {
                return;
            }
            self.seen.lock().blind_until = Some(began + began.elapsed() * REST);
        }
        let (times, now) = (&mut self.seen.lock().times, volume.date());
        *times = Some(DirectoryTimes { modified_at: now, changed_at: now, ..times.unwrap_or_default() });
    }

    /// Moves the time of change, and sets that of modification if one is given.
    pub async fn note_change(&self, volume: &Volume, modified_at: Option<Time>) -> Result<()> {
        if modified_at.is_none() {
            self.record(volume, None).await?;
        }
        self.record(volume, Some(modified_at.unwrap_or(self.times().0))).await
    }

    /// Lists the directory and records its times, with `set_to` as that of modification.
    async fn record(&self, volume: &Volume, set_to: Option<Time>) -> Result<()> {
        let (client, directory) = (&volume.client, self.inode);
        let recorded = async { Ok(client.read(directory.maker(), GetDirectoryTimes { directory }).await?) };
        let (recorded, digest) = tokio::try_join!(recorded, self.digest(volume))?;
        // A mount that may not write keeps a record of its own.
        let known = [recorded, self.seen.lock().times.filter(|_| !volume.may_write)];
        let mut times = known.into_iter().flatten().find(|it| it.digest == digest && set_to.is_none());
        if times.is_none() {
            let (now, overrides) = (volume.date(), set_to.is_some());
            let present = DirectoryTimes { modified_at: set_to.unwrap_or(now), changed_at: now, digest };
            let call = DateDirectory { directory, times: present, overrides };
            times =
                Some(if volume.may_write { client.call(directory.maker(), call).await? } else { call.times });
        }
        *self.seen.lock() = Seen { times, blind_until: None };
        Ok(())
    }

    async fn digest(&self, volume: &Volume) -> Result<u64> {
        let mut digest = 0u64;
        let mut entries = pin!(volume.client.files().list_directory(self.inode));
        while let Some(entry) = entries.try_next().await? {
            digest =
                digest.wrapping_add(stable_hash(&format!("{}/{}", entry.node.first_version().0, entry.name)));
        }
        Ok(digest)
    }
}
