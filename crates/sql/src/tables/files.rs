//! Directories, files and blocks. All are reached by their paths, so nothing shows that has none.

use super::namespace::{self, Named, Share};
use super::{Given, Piece, Size, Source, Wanted, jobs, pieces, tasks};
use crate::error::Result;
use crate::snapshot::Question;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_kernel::Kernel;
use tablestack_protocol::content::{Content, Extent, Striped};
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, JobId, PartitionId, TaskRef};

table! {
    /// One row for each directory, the root included. Filters on `path` and `directory` work as they do
    /// for `files`.
    DIRECTORIES = "directories", gathered(directories) |row: (String, Node)| {
        /// Its number, which stays when it is renamed.
        inode: Integer = row.1.inode.0,
        /// Its absolute path.
        path: Text = or_root(&row.0),
        /// The path of the directory that it is in.
        directory: Text = or_root(row.0.rsplit_once('/')?.0),
        /// When it was made.
        created_at: Timestamp = Some(row.1.created_at).filter(|_| row.1.inode != Inode::ROOT)?,
    }
}

table! {
    /// One row for each file. A filter on `path` reads only the names on that path; one on `directory`,
    /// or `path LIKE '/some/directory/%'`, only what is there.
    FILES = "files", scanned(plan_files, files) |row: (&Source, Named)| {
        /// Its number, which stays when it is renamed.
        inode: Integer = row.1.node.inode.0,
        /// Its absolute path.
        path: Text = row.1.path(),
        /// The path of the directory that it is in.
        directory: Text = or_root(row.1.directory),
        /// In bytes.
        size: Integer = row.1.node.content.as_ref()?.size(),
        /// When it was written.
        created_at: Timestamp = row.1.node.created_at,
        /// The job of the task that wrote it, if a task did and its job has not been removed.
        job: Text = row.0.given.jobs.get(&row.1.node.writer()?.0)?,
        /// The id of that task.
        writer: Text = row.1.node.writer().filter(|(job, _)| row.0.given.jobs.contains_key(job)).and_then(|(job, task)| row.0.id_of(job, task))?,
    }
}

table! {
    /// One row for each block of each file. A small file is one block, and an empty one has none. Filters
    /// on `path` work as they do for `files`.
    BLOCKS = "blocks", scanned(plan_blocks, blocks) |row: Block| {
        /// Its file's number.
        inode: Integer = row.inode.0,
        /// Its file's path.
        path: Text = row.path(),
        /// Its position in the file, from 0.
        block: Integer = row.number,
        /// In bytes.
        size: Integer = row.extent.len,
        /// The CRC-32 of its bytes.
        checksum: Integer = row.extent.checksum,
        /// The partition whose replicas have its bytes.
        partition_id: Integer = row.partition.0,
    }
}

fn or_root(path: &str) -> &str {
    if path.is_empty() { "/" } else { path }
}

async fn directories(wanted: &Wanted) -> Result<Vec<(String, Node)>> {
    Ok(namespace::survey(wanted).await?.directories)
}

async fn share_out(wanted: &Wanted) -> Result<BTreeMap<PartitionId, Given>> {
    let shares = namespace::survey(wanted).await?.shares.into_iter();
    Ok(shares.map(|(partition, names)| (partition, Given { names, ..Given::default() })).collect())
}

fn into_pieces(givens: BTreeMap<PartitionId, Given>) -> Vec<Piece> {
    let piece = |(partition, given): (_, Given)| {
        let size = if given.names.is_single() { Size::Few } else { Size::Many };
        pieces([partition], given, size)
    };
    givens.into_iter().flat_map(piece).collect()
}

fn ask_of_shares<Q>(
    givens: &BTreeMap<PartitionId, Given>,
    question: fn(Share) -> Q,
) -> Vec<(PartitionId, Q)> {
    givens.iter().map(|(&partition, given)| (partition, question(given.names.clone()))).collect()
}

async fn plan_files(wanted: &Wanted) -> Result<Vec<Piece>> {
    let jobs = if wanted.any_of(&["job", "writer"]) {
        jobs::names(&wanted.snapshot, None).await?
    } else {
        Arc::default()
    };
    let mut givens = share_out(wanted).await?;
    givens.values_mut().for_each(|given| given.jobs = jobs.clone());
    if wanted.any_of(&["writer"]) {
        let mentions = wanted.snapshot.ask_each(ask_of_shares(&givens, ForeignWriters)).await?;
        tasks::give_ids(wanted, mentions, &mut givens).await?;
    }
    Ok(into_pieces(givens))
}

fn files(source: &Source) -> impl Iterator<Item = (&Source, Named<'_>)> {
    source.given.names.files(&source.image).map(move |file| (source, file))
}

/// The tasks on other partitions that wrote these files.
#[derive(Serialize, Deserialize)]
pub struct ForeignWriters(Share);

impl Question for ForeignWriters {
    type Answer = Vec<(JobId, TaskRef)>;

    fn answer(self, image: &Kernel) -> Self::Answer {
        let writers = self.0.files(image).filter_map(|file| file.node.writer());
        Vec::from_iter(
            writers.filter(|(_, task)| task.partition != image.partition()).collect::<BTreeSet<_>>(),
        )
    }
}

struct Block<'a> {
    inode: Inode,
    file: File<'a>,
    number: u64,
    extent: Extent,
    partition: PartitionId,
}

enum File<'a> {
    Small(Named<'a>),
    Large(&'a str),
}

impl Block<'_> {
    fn path(&self) -> Cow<'_, str> {
        match &self.file {
            File::Small(named) => named.path().into(),
            File::Large(path) => (*path).into(),
        }
    }
}

/// A bulk partition knows uploads, and not files. It is told which of its uploads have a path.
async fn plan_blocks(wanted: &Wanted) -> Result<Vec<Piece>> {
    let mut givens = share_out(wanted).await?;
    let answers = wanted.snapshot.ask_each(ask_of_shares(&givens, Uploads)).await?;
    for (inode, path, striped) in answers.into_iter().flat_map(|(_, uploads)| uploads) {
        for &stripe in BTreeSet::from_iter(&striped.stripes) {
            wanted.charge(1, path.len())?;
            givens.entry(stripe).or_default().uploads.push((striped.upload, inode, path.clone()));
        }
    }
    Ok(into_pieces(givens))
}

fn blocks(source: &Source) -> impl Iterator<Item = Block<'_>> {
    let small = source.given.names.files(&source.image).filter_map(|named| match named.node.content {
        Some(Content::Small { partition, extent }) => {
            Some(Block { inode: named.node.inode, file: File::Small(named), number: 0, extent, partition })
        }
        _ => None,
    });
    let large = source.given.uploads.iter().flat_map(move |&(upload, inode, ref path)| {
        source.image.content.blocks.iter_from(&(upload, 0)).map_while(move |&((owner, number), extent)| {
            (owner == upload).then(|| Block {
                inode,
                file: File::Large(path),
                number,
                extent,
                partition: source.here(),
            })
        })
    });
    small.chain(large)
}

/// The large ones among these files.
#[derive(Serialize, Deserialize)]
pub struct Uploads(Share);

impl Question for Uploads {
    type Answer = Vec<(Inode, String, Arc<Striped>)>;

    fn answer(self, image: &Kernel) -> Self::Answer {
        let upload = |file: Named| match &file.node.content {
            Some(Content::Large(striped)) => Some((file.node.inode, file.path(), striped.clone())),
            _ => None,
        };
        self.0.files(image).filter_map(upload).collect()
    }
}
