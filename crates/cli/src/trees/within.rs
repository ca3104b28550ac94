//! `fs cp --recursive`. No bytes move, so there is nothing to gain by comparing files first.

use super::stored::{DIRECTORIES_AT_ONCE, Walk};
use super::tally::Tally;
use anyhow::bail;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use tablestack_client::Client;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, Path};

const FILES_AT_ONCE: usize = 64;

pub async fn copy(client: &Client, from: &Path, inode: Inode, to: &Path) -> anyhow::Result<Tally> {
    let (tally, files) = (Tally::new(), client.files());
    let on_gone = |path: &Path, error| tally.failed(path.as_str().as_ref(), error);
    let (mut walk, mut listed) = (Walk::new(client, (from.clone(), inode)), Vec::new());
    // A copy within its own tree must know all its sources first. Any other goes along with the listing.
    while !walk.has_ended() && (from.contains(to) || to.contains(from)) {
        listed.extend(walk.next(|_| true, on_gone).await?);
    }
    let target_of = |path: &Path| {
        let suffix = path.as_str()[from.as_str().len()..].trim_start_matches('/');
        format!("{}/{suffix}", to.as_str().trim_end_matches('/'))
    };
    // A file could be replaced before it has been copied.
    let sources =
        BTreeSet::from_iter(listed.iter().filter(|it| !it.1.is_directory()).map(|it| it.0.as_str()));
    if let Some(target) = listed.iter().map(|it| target_of(&it.0)).find(|it| sources.contains(it.as_str())) {
        bail!(
            "{target} is among the files to copy, and the copy would replace it; copy to another directory"
        );
    }
    let size = |node: &Node| node.content.as_ref().map_or(0, Content::size);
    tally.bar.set_length(0);
    files.make_directory(to, true).await?;
    let copy_one = async |(path, node): (Path, Node)| {
        let target = target_of(&path).parse::<Path>()?;
        let bytes = size(&node);
        let copied = match node.is_directory() {
            true => files.make_directory(&target, true).await,
            false => files.copy(&path, node, &target, true).await.map(|()| tally.copied(bytes)),
        };
        tally.bar.inc(bytes);
        match copied {
            Err(error) if error.is_unavailable() => return Err(error.into()),
            Err(error) => tally.failed(path.as_str().as_ref(), error),
            Ok(()) => {}
        }
        anyhow::Ok(())
    };
    loop {
        tally.bar.inc_length(listed.iter().map(|(_, node)| size(node)).sum());
        let (directories, others): (Vec<_>, _) =
            listed.into_iter().partition(|(_, node)| node.is_directory());
        for (nodes, at_once) in [(directories, DIRECTORIES_AT_ONCE), (others, FILES_AT_ONCE)] {
            stream::iter(nodes).map(copy_one).buffer_unordered(at_once).try_collect::<()>().await?;
        }
        if walk.has_ended() {
            return Ok(tally);
        }
        listed = walk.next(|_| true, on_gone).await?;
    }
}
