//! Mending evicted pages from other replicas.
//!
//! All replicas cut their rows into the same pages, and pack those to the same bytes. So a store asks the others for a
//! damaged page by its hash, and they look through their latest checkpoints. The reader goes on with the answer, and the
//! next checkpoint writes the damaged pack anew.
//!
//! If no other replica has the page, a query fails. A procedure can neither fail nor do without, so its store starts again. The
//! start sets the checkpoint aside, and the replica catches up.

use crate::QUERY_THREADS;
use crate::disk::{Checkpoints, Mender, PageHash, ReplicaThreadDisk};
use crate::error::StoreError;
use crate::node::{Input, Node, Purpose};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};
use tablestack_net::Connection;
use tablestack_wire::{NodeId, PartitionId};
use tokio::time::timeout;

/// How long another store may search for one page.
const PATIENCE: Duration = Duration::from_secs(10);
/// A connection is kept for this long, since damage seldom hits only one page.
const KEPT_IDLE: Duration = Duration::from_secs(10);
/// The page may be newer than the other replicas' checkpoints, so a reader that needs it asks for a while.
const ATTEMPTS: u32 = 6;
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
struct FromPeers {
    node: Arc<Node>,
    partition: PartitionId,
    idle: Arc<Mutex<BTreeMap<NodeId, Connection>>>,
    /// When a fetch last failed without an answer from some replica.
    unanswered_at: Arc<Mutex<Option<Instant>>>,
}

/// Comes before any replica of the thread reads its tables.
pub fn mend_pages_from_peers(node: &Arc<Node>, disk: &ReplicaThreadDisk) {
    for (&partition, files) in &disk.partitions {
        files.packs.mender.get_or_init(|| {
            Box::new(FromPeers {
                node: node.clone(),
                partition,
                idle: Arc::default(),
                unanswered_at: Arc::default(),
            })
        });
    }
}

impl Mender for FromPeers {
    fn keeps_peers(&self) -> bool {
        let map = self.node.maps.kept();
        self.has_peers() && map.partitions[&self.partition].destination() != [self.node.settings.node]
    }

    fn were_all_heard(&self, within: Duration) -> bool {
        self.unanswered_at.lock().is_none_or(|at| at.elapsed() > within)
    }

    fn fetch(&self, page: PageHash) -> Option<Bytes> {
        let FromPeers { node, partition, .. } = self;
        node.replica_threads[node.replica_thread_of(*partition)].suspicions.raise();
        let (map, (found, answers)) = (node.maps.kept(), mpsc::channel());
        for &peer in map.partitions.get(partition)?.replicas.iter().filter(|&&it| it != node.settings.node) {
            let (asker, found) = (self.clone(), found.clone());
            node.runtime.spawn(async move { found.send(timeout(PATIENCE, asker.ask(peer, page)).await) });
        }
        drop(found);
        let mut lacks_answer = false;
        for answer in answers {
            match answer {
                Ok(Some(Some(bytes))) if page.is_of(&bytes) => return Some(bytes),
                Ok(Some(None)) => {}
                _ => lacks_answer = true,
            }
        }
        if lacks_answer {
            *self.unanswered_at.lock() = Some(Instant::now());
        }
        None
    }

    fn wait_or_give_up(&self, attempt: u32, error: StoreError) {
        let FromPeers { node, partition, .. } = self;
        if thread::current().name() == Some(QUERY_THREADS) {
            panic!("{error}, and no other replica has sent the page");
        }
        if attempt < ATTEMPTS && self.has_peers() {
            return thread::sleep(PAUSE);
        }
        let marked = Checkpoints::check_at_next_start(&node.folder.checkpoints(*partition));
        let error = if error.is_damage() { StoreError::PageLost(error.to_string()) } else { error };
        tracing::error!(%partition, "stopping: {error}");
        node.stop(marked.err().unwrap_or(error));
        loop {
            thread::park();
        }
    }
}

impl FromPeers {
    fn has_peers(&self) -> bool {
        self.node.maps.kept().partitions.get(&self.partition).is_some_and(|it| it.replicas.len() > 1)
    }

    /// The outer `None` stands for no answer.
    async fn ask(&self, peer: NodeId, page: PageHash) -> Option<Option<Bytes>> {
        let kept = self.idle.lock().remove(&peer);
        // An idle connection may have been closed, which says nothing about a new one.
        if let Some(kept) = kept
            && let Some(answer) = self.ask_on(kept, peer, page).await
        {
            return Some(answer);
        }
        let connection = self.node.peers.dial(peer, Purpose::Pages(self.partition)).await.ok()?;
        self.ask_on(connection, peer, page).await
    }

    async fn ask_on(
        &self,
        mut connection: Connection,
        peer: NodeId,
        page: PageHash,
    ) -> Option<Option<Bytes>> {
        connection.writer.send(&page).await.ok()?;
        let answer = connection.reader.receive().await.ok()?;
        self.idle.lock().insert(peer, connection);
        Some(answer)
    }
}

/// Answers another store's questions for pages. This waits for no replica thread and no saver, since those may be waiting
/// for pages themselves.
pub async fn serve_pages(node: &Node, partition: PartitionId, mut connection: Connection) -> Option<()> {
    let mut position = 0;
    loop {
        let page: PageHash = timeout(KEPT_IDLE, connection.reader.receive()).await.ok()?.ok()?;
        let contents = node.files(partition)?.saved.lock().contents.clone();
        let search = move || (contents.find(page, &mut position), position);
        let (found, found_at) = tokio::task::spawn_blocking(search).await.ok()?;
        position = found_at;
        if found.is_none() {
            node.inbox_of(partition).push(Input::CheckpointWanted(partition));
        }
        connection.writer.send(&found).await.ok()?;
    }
}
