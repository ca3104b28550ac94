//! Finding an open file that another machine has moved.
//!
//! There is no index from inodes to names. So the mount lists directories, the nearest first, until it meets the file's
//! identity. It passes over the directories for which it gets no [ticket](tablestack_protocol::tickets): those are closed,
//! or have moved since a team got a directory, and then a listing from above leads to them again.

use crate::errors::Result;
use crate::state::directory::Directory;
use crate::state::entries::{ChildName, Entry, Kind};
use crate::volume::Volume;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use tablestack_client::files::Entry as Listed;
use tablestack_protocol::Inode;
use tablestack_protocol::teams::Bar;

/// The search ends after so many names outside the file's own directory, since the file may well have been deleted.
const MOST_NAMES: usize = 100_000;
const MOST_DIRECTORIES: usize = 2_000;
const LISTINGS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    OwnDirectory,
    Tree,
}

/// How the search has come to a directory: down these names from one that is known here.
struct Way {
    known: Arc<Entry>,
    down: Vec<Listed>,
}

impl Way {
    fn to(known: Arc<Entry>) -> Arc<Way> {
        Arc::new(Way { known, down: Vec::new() })
    }

    fn end(&self) -> Inode {
        self.down.last().map_or(self.known.identity, |it| it.node.inode)
    }
}

fn lacks_ticket(listed: &tablestack_client::Result<Listed>) -> bool {
    listed.as_ref().is_err_and(|error| error.bar() == Some(&Bar::NoTicket))
}

impl Volume {
    /// Looks for a file that is no longer at its place. Returns whether it has found another way to it.
    pub async fn follow_move(&self, entry: &Entry, reach: Reach) -> Result<bool> {
        let Some(from) = entry.place() else { return Ok(false) };
        let Some((way, found)) = self.search(entry.identity, &from.parent, reach).await? else {
            return Ok(false);
        };
        let _paths = self.paths.write().await;
        let (mut entries, mut parent) = (self.entries.lock(), way.known.clone());
        for Listed { name, node } in &way.down {
            let place = ChildName { parent, name: name.clone() };
            parent =
                entries.at(&place).into_iter().find(|it| it.identity == node.inode).unwrap_or_else(|| {
                    let made = entries.add(
                        &place,
                        node,
                        Kind::Directory(Directory::new(node.inode, node.created_at)),
                    );
                    // Linux is not told of it.
                    entries.forget(made.number, 1);
                    made
                });
        }
        // The search goes down to the file's own directory only if that had no ticket, which it has now.
        let has_moved =
            parent.identity != from.parent.identity || found.name != from.name || !way.down.is_empty();
        entries.rename(&from, &ChildName { parent, name: found.name }, entry.identity);
        Ok(has_moved && entry.place().is_some_and(|it| it.key() != from.key()))
    }

    /// A directory that is known here gets a new ticket by its path.
    async fn list_at(&self, way: Arc<Way>) -> BoxStream<'_, (Arc<Way>, tablestack_client::Result<Listed>)> {
        let list = || self.client.files().list_directory(way.end()).boxed();
        let (mut first, mut rest) = list().into_future().await;
        if way.down.is_empty()
            && first.as_ref().is_some_and(lacks_ticket)
            && let Ok(path) = way.known.path()
            && self.client.files().stat(&path).await.is_ok()
        {
            (first, rest) = list().into_future().await;
        }
        stream::iter(first).chain(rest).map(move |it| (way.clone(), it)).boxed()
    }

    async fn search(
        &self,
        file: Inode,
        start: &Arc<Entry>,
        reach: Reach,
    ) -> Result<Option<(Arc<Way>, Listed)>> {
        let (mut level, mut top) = (vec![Way::to(start.clone())], start.clone());
        let (mut met, mut names) = (HashSet::from([start.identity]), 0);
        while !level.is_empty() {
            let listings =
                Vec::from_iter(level.drain(..).map(|way| self.list_at(way).flatten_stream().boxed()));
            if let Some(above) =
                top.place().filter(|it| reach == Reach::Tree && met.insert(it.parent.identity))
            {
                top = above.parent;
                level.push(Way::to(top.clone()));
            }
            let mut listed = pin!(stream::iter(listings).flatten_unordered(LISTINGS_AT_ONCE));
            while let Some((way, it)) = listed.next().await {
                if lacks_ticket(&it) {
                    met.remove(&way.end());
                    continue;
                }
                let it = it?;
                names += usize::from(way.end() != start.identity);
                if it.node.first_version() == file {
                    return Ok(Some((way, it)));
                } else if names > MOST_NAMES {
                    return Ok(None);
                } else if reach == Reach::Tree
                    && it.node.is_directory()
                    && met.len() < MOST_DIRECTORIES
                    && met.insert(it.node.inode)
                {
                    level.push(Arc::new(Way {
                        known: way.known.clone(),
                        down: [&way.down[..], &[it]].concat(),
                    }));
                }
            }
        }
        Ok(None)
    }
}
