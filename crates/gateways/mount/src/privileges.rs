//! The set-user-ID and set-group-ID bits, which a write, a truncation or a new owner takes away.
//!
//! Linux would do that by setting the whole mode that it last heard of, and so undo another machine's `chmod`.

use crate::attributes::USUAL_MODE;
use crate::errors::Result;
use crate::permissions::{SET_GROUP, SET_USER};
use crate::process::Thread;
use crate::state::entries::{Entry, Setting};
use crate::volume::Volume;
use fuser::Errno;
use tablestack_protocol::Time;
use tablestack_protocol::files::{FileOp, Node};
use tablestack_protocol::unix::Attributes;

/// Unless the group may run the file, its set-group-ID bit gives no privilege.
fn without_privileges(mode: u16) -> u16 {
    mode & !(SET_USER | if mode & 0o010 == 0 { 0 } else { SET_GROUP })
}

fn mode_of(node: &Node) -> u16 {
    node.attributes().mode.unwrap_or(USUAL_MODE)
}

impl Entry {
    pub fn has_privileges(&self) -> bool {
        self.saved_attributes.lock().mode.is_some_and(|mode| mode != without_privileges(mode))
    }
}

impl Volume {
    /// Takes the bits from the mode that the cluster has now.
    pub async fn drop_privileges(&self, thread: Thread, entry: &Entry) -> Result<()> {
        let _paths = self.paths.read().await;
        let Some(place) = entry.place() else {
            entry.saved_attributes.lock().mode.iter_mut().for_each(|mode| *mode = without_privileges(*mode));
            return Ok(());
        };
        let (path, mut node) = (entry.last_path(), self.newest_version(entry).await?);
        let mut wanted = without_privileges(mode_of(&node));
        while mode_of(&node) != wanted {
            let attributes = Attributes { mode: Some(wanted), ..Attributes::default() };
            let mut ops = vec![
                FileOp::InDirectory(place.parent.identity),
                FileOp::ExpectFile {
                    path: path.clone(),
                    first: entry.identity,
                    until: Time(u64::MAX),
                    unedited_since: None,
                },
                FileOp::Stat { path: path.clone() },
            ];
            ops.extend(
                Setting { attributes, time: None }.steps(&path).chain([FileOp::Stat { path: path.clone() }]),
            );
            let found =
                self.fenced(thread, ops, |ops| self.client.files().transact_for_all(&path, ops)).await;
            let [Some(before), Some(after)] = &found.map_err(|it| it.or_stale())?[..] else {
                return Err(Errno::EIO.into());
            };
            if mode_of(before) != mode_of(&node) {
                // A `chmod` has come in between, and is made again.
                wanted = without_privileges(mode_of(before));
            }
            node = after.clone();
        }
        *entry.saved_attributes.lock() = node.attributes();
        Ok(())
    }
}
