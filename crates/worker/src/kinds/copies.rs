//! The cluster's [copies](Url::copy) of outputs that go outside: finding a job's own, and making way for new ones.
//!
//! The commit decides [whose each is](tablestack_protocol::claims). It replaces files one by one, and deletes no folder. So
//! a worker has to clear only where a file and a folder take each other's place.

use super::input_folders::{Tree, expect_tree, list_some, list_within, path_within};
use crate::attempt::{Attempt, AttemptError};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_protocol::claims::Standing;
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::outside::{Url, is_copy, name_of};
use tablestack_protocol::path::ancestors;
use tablestack_protocol::seals::{Imprint, Seal};
use tablestack_protocol::{Format, JobId, Path};

/// How many copies are looked up at a time.
const WINDOW: usize = 64;

pub async fn find_copy(attempt: &Attempt, url: &Url) -> Result<Option<Node>, AttemptError> {
    find(attempt, url.copy()).await
}

async fn find(attempt: &Attempt, path: Path) -> Result<Option<Node>, AttemptError> {
    match attempt.look_up(path).await {
        // A file is in the way of the path.
        Err(error) if error.named::<FileError>().is_some() => Ok(None),
        node => Ok(node?),
    }
}

/// The copy `top` of `url`, and those nodes in it that are to be kept, if their folders are too.
pub async fn list(
    attempt: &Attempt,
    url: &Url,
    top: Node,
    keeps: impl Fn(&Node) -> bool,
) -> Result<Tree, AttemptError> {
    let mut tree = match top.is_directory() {
        true => list_some(attempt.client(), &url.copy(), top.inode, keeps).await?,
        false => Tree::new(),
    };
    tree.insert(String::new(), top);
    // A folder that was deleted while it was listed has seemed to hold less.
    let mut folders = Vec::new();
    for (suffix, node) in tree.iter().filter(|(_, node)| node.is_directory()) {
        folders.push((path_within(&url.copy(), suffix)?, node.inode));
    }
    let looks = stream::iter(folders).map(|(path, inode)| async move {
        find(attempt, path).await.map(|now| now.is_some_and(|it| it.inode == inode))
    });
    match looks.buffer_unordered(WINDOW).try_all(async |stands| stands).await? {
        true => Ok(tree),
        false => Err(AttemptError::Hindered(format!("{url} has changed while it was listed"))),
    }
}

/// The copies of the folders above `url`. Look at these last: what is deleted below leaves its trace here.
pub async fn above(attempt: &Attempt, url: &Url) -> Result<Vec<(Url, Node)>, AttemptError> {
    let look = |url: Url| async move { find_copy(attempt, &url).await.map(|node| Some((url, node?))) };
    Ok(try_join_all(Vec::from_iter(url.upward().skip(1).map(look))).await?.into_iter().flatten().collect())
}

/// Fails if this copy may have taken the place of an output of the attempt's job.
pub fn require_not_lost(attempt: &Attempt, url: &str, node: &Node) -> Result<(), AttemptError> {
    let url = url.trim_end_matches('/');
    let why = match node.standing(attempt.assignment.job) {
        Standing::Own | Standing::Foreign => return Ok(()),
        Standing::Lost => format!("a later job has made {url}, in place of this job's output"),
        Standing::Unknown => {
            format!("too many later jobs have written {url} to tell what this job had there")
        }
    };
    Err(AttemptError::Failed(format!("{why}; submit this job again")))
}

/// For each copy that takes the place of deleted ones, the latest job that had made or reused those.
pub type Displaced = BTreeMap<Path, JobId>;

/// Has the commit delete what it cannot replace by itself. Each of the `products` is a name, a path, and whether it lies
/// in an output folder. It fails if the commit would, which spares the upload.
///
/// Before format 15, the commit replaces nothing, so each output is deleted whole.
pub async fn make_way(
    attempt: &mut Attempt,
    products: &[(String, Path, bool)],
    has_claims: bool,
) -> Result<Displaced, AttemptError> {
    let (job, mut displaced, mut cleared) = (attempt.assignment.job, Displaced::new(), BTreeSet::new());
    let mut shared_folders = BTreeSet::new();
    for looks_within in [false, true] {
        let is_due = |(_, path, is_in_folder): &&(String, Path, bool)| {
            is_copy(path)
                && *is_in_folder == looks_within
                && (!looks_within || ancestors(path.as_str()).any(|it| shared_folders.contains(it)))
        };
        let due = Vec::from_iter(products.iter().filter(is_due));
        let paths = Vec::from_iter(due.iter().map(|it| it.1.clone()));
        let looks = stream::iter(paths).map(|path| in_the_way(attempt, path));
        let obstacles: Vec<_> = looks.buffered(WINDOW).try_collect().await?;
        for ((name, path, _), obstacle) in due.into_iter().zip(obstacles) {
            let Some((at, node)) = obstacle else {
                if !has_claims {
                    attempt.add_step(FileOp::ExpectNothing { path: path.clone() }).await?;
                }
                continue;
            };
            if has_claims && at == *path && node.is_directory() == name.ends_with('/') {
                match node.is_directory() {
                    true => _ = shared_folders.insert(path.as_str()),
                    false => require_replaceable(&at, &node, job)?,
                }
            } else if cleared.insert(node.inode)
                && let Some(latest) = clear(attempt, &at, node).await?
            {
                if at != *path && has_claims {
                    mark_folder(attempt, at, latest).await?;
                } else {
                    displaced.insert(path.clone(), latest);
                }
            }
        }
    }
    Ok(displaced)
}

/// Whether commits keep claims, and so let jobs share a folder.
pub fn has_claims() -> bool {
    Format::agreed().has::<15>()
}

pub fn require_replaceable(path: &Path, node: &Node, job: JobId) -> Result<(), AttemptError> {
    let refuse = |why| Err(AttemptError::Failed(format!("{why} {}", name_of(path.as_str()))));
    node.objection_to_replacing(job).map_or(Ok(()), refuse)
}

/// The copy at `path`, or a file that has the place of a folder above it.
async fn in_the_way(attempt: &Attempt, mut path: Path) -> Result<Option<(Path, Node)>, AttemptError> {
    loop {
        match attempt.look_up(path.clone()).await {
            Err(error) => match error.named() {
                Some(FileError::NotADirectory(file)) if file.len() < path.as_str().len() => {
                    path = file.parse().map_err(|_| AttemptError::from(error))?
                }
                _ => return Err(error.into()),
            },
            Ok(node) => return Ok(node.map(|node| (path, node))),
        }
    }
}

/// Returns the latest job that loses something.
async fn clear(attempt: &mut Attempt, path: &Path, mut top: Node) -> Result<Option<JobId>, AttemptError> {
    let mut tree = Tree::new();
    if top.is_directory() {
        let changed = || AttemptError::Hindered(format!("{path} has changed"));
        top = attempt.watch(path.clone()).await.ok().flatten().ok_or_else(changed)?;
        tree = list_within(attempt.client(), path, top.inode).await?;
    }
    tree.insert(String::new(), top);
    tree.values().try_for_each(|node| require_replaceable(path, node, attempt.assignment.job))?;
    expect_tree(attempt, path, &tree).await?;
    attempt.delete(path.clone()).await?;
    Ok(tree.values().filter_map(Node::last_job).max())
}

/// Makes the folder on the way to an output, and notes there whose file it replaces.
async fn mark_folder(attempt: &mut Attempt, path: Path, displaced: JobId) -> Result<(), AttemptError> {
    let imprint = Box::new(Imprint {
        seal: Seal::default(),
        hash: None,
        maker: None,
        displaced: Some(displaced),
        executable: None,
        first_displaced: None,
        folder_files: None,
        exported: None,
    });
    attempt.add_step(FileOp::MakeDirectory { path: path.clone(), existing_ok: false }).await?;
    attempt.add_step(FileOp::Seal { path, imprint }).await
}
