//! Looking up all the directories of a path in one round trip.
//!
//! Linux asks for a path one name at a time, and may remember none. But a thread mostly goes where it went last. So when it
//! asks for the first directory of that path, the mount reads the others too. Those answers serve only the rest of this
//! walk: any other request of the thread ends it, and so does a pause. A file's own name is never read ahead, and the call
//! that reads it checks its directory's path again.

use crate::errors::Result;
use crate::process::Thread;
use crate::state::entries::{ChildName, Entry};
use crate::state::walks::Walk;
use crate::volume::Volume;
use std::iter;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tablestack_protocol::files::{FileOp, Node};

const MOST_DIRECTORIES: usize = 64;
const PAUSE: Duration = Duration::from_millis(5);
/// The thread may be going elsewhere, so it must not wait long for a partition on its last path.
const PATIENCE: Duration = Duration::from_millis(100);

impl Volume {
    /// Answers a lookup at once, if it is the next step of the thread's walk.
    pub fn go_on(&self, thread: Thread, place: &ChildName) -> Option<Arc<Entry>> {
        let mut walks = self.walks.0.lock();
        let walk = walks.get_mut(&thread).filter(|walk| walk.arrived_at.elapsed() < PAUSE)?;
        let (next, node) = walk.ahead.pop().filter(|_| walk.at.number == place.parent.number)?;
        let mut entries = self.entries.lock();
        let next = entries.at(place).into_iter().find(|entry| entry.number == next.number)?;
        (walk.at, walk.arrived_at) = (next.clone(), Instant::now());
        Some(entries.tell(next.refreshed(&node, walk.arrived_at)))
    }

    pub async fn walk_to(&self, thread: Thread, place: &ChildName) -> Result<Arc<Entry>> {
        let stand_at = |at: &Arc<Entry>, ahead| {
            self.walks.0.lock().put(thread, Walk { at: at.clone(), arrived_at: Instant::now(), ahead });
        };
        if let Some(ahead) = self.read_ahead(thread, place).await {
            stand_at(&place.parent, ahead);
            if let Some(entry) = self.go_on(thread, place) {
                return Ok(entry);
            }
        }
        let mut entry = self.look_up(thread, place).await?;
        while !self.keep_for_reopener(thread, &entry).await {
            self.entries.lock().forget(entry.number, 1);
            entry = self.look_up(thread, place).await?;
        }
        if let Err(failure) = self.release_size(&entry).await {
            self.entries.lock().forget(entry.number, 1);
            return Err(failure);
        }
        // All threads outside the mount's PID namespace have one number.
        if entry.file().is_err() && thread != Thread::UNKNOWN {
            stand_at(&entry, Vec::new());
        }
        Ok(entry)
    }

    /// The directories from the thread's last one up to `place`, if there are several and all are still in place.
    async fn read_ahead(&self, thread: Thread, place: &ChildName) -> Option<Vec<(Arc<Entry>, Node)>> {
        let last = self.walks.0.lock().peek(&thread)?.at.clone();
        let placed = |entry: &Arc<Entry>| Some((entry.clone(), entry.place()?));
        let upwards = iter::successors(placed(&last), |(_, at)| placed(&at.parent));
        let mut chain = Vec::from_iter(upwards.take(MOST_DIRECTORIES));
        let top = chain.iter().position(|(_, at)| at.key() == place.key()).filter(|&top| top > 0)?;
        chain.truncate(top + 1);

        let peek =
            |(_, at): &(_, ChildName)| FileOp::Peek { directory: at.parent.identity, name: at.name.clone() };
        let ops = chain.iter().map(peek).chain([FileOp::Stat { path: place.parent.path().ok()? }]).collect();
        let path = last.path().ok()?;
        let found = tokio::time::timeout(PATIENCE, self.client.files().transact_within(&path, ops)).await;
        let mut nodes = found.ok()?.ok()?;
        let parent = nodes.pop()?.filter(|parent| parent.inode == place.parent.identity)?;
        *place.parent.saved_attributes.lock() = parent.attributes();
        let in_place = |((entry, _), node): ((Arc<Entry>, _), Option<Node>)| {
            node.filter(|node| node.inode == entry.identity).map(|node| (entry, node))
        };
        chain.into_iter().zip(nodes).map(in_place).collect()
    }
}
