//! Directories, files and blocks. All are reached by their paths, so one that has no path is not shown.

use super::namespace::{self, Named, Share, Survey};
use super::paths::{Path, Stems};
use crate::scheduler::ids::{self, Known};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_engine::volumes::Volume;
use tablestack_protocol::content::{Address, Content, Extent, Striped};
use tablestack_protocol::files::Node;
use tablestack_protocol::volumes::Place;
use tablestack_protocol::{Inode, JobId, Name, PartitionId, TaskRef, UploadId};
use tablestack_sql::view::{Piece, Size, Source, Wanted, Whereabouts, pieces};
use tablestack_sql::{Allowance, LongQuestion, Question, Result, view};

view! {
    /// One row for each directory, the root included. Filters on `path` and `directory` work as they do
    /// for `files`.
    DIRECTORIES = "directories", gathered(directories), weighed(weigh_directory) |row: (Path, Node, Arc<Stems>)| {
        /// Its number, which stays when it is renamed.
        inode: Integer = row.1.inode.0,
        /// Its absolute path.
        path: Text = or_root(row.0.text(&row.2)?),
        /// The path of the directory that it is in.
        directory: Text = or_root(row.0.text(&row.2)?.rsplit_once('/')?.0.to_owned().into()),
        /// When it was made.
        created_at: Timestamp = Some(row.1.created_at).filter(|_| row.1.inode != Inode::ROOT)?,
    }
}

view! {
    /// One row for each file. A filter on `path` reads only the names on that path; one on `directory`,
    /// or `path LIKE '/some/directory/%'`, only what is there.
    FILES = "files", scanned(plan_files, files, is_long), weighed(weigh_file) |row: (&Source<Given>, Named)| {
        /// Its number, which stays when it is renamed.
        inode: Integer = row.1.node.inode.0,
        /// Its absolute path.
        path: Text = row.1.directory.text_with(row.1.name, &row.0.given.stems)?,
        /// The path of the directory that it is in.
        directory: Text = or_root(row.1.directory.text(&row.0.given.stems)?),
        /// In bytes.
        size: Integer = row.1.node.content.as_ref()?.size(),
        /// When it was written.
        created_at: Timestamp = row.1.node.created_at,
        /// The job of the task that wrote it, if a task did and its job has not been removed.
        job: Text = row.0.given.known.jobs.get(&row.1.node.writer()?.0)?,
        /// The id of that task.
        writer: Text = writer_id(row.0, row.1.node)?,
        /// `file`, or for what a mount has made, `link`, `pipe`, `socket` or `device`. Those have the size 0.
        kind: Text = row.1.node.kind(),
        /// Where a link points.
        target: Text = row.1.node.special()?.target()?,
        /// Its `inode` as text, by which it joins `lineage`.
        version: Text = row.1.node.inode.0.to_string(),
    }
}

view! {
    /// One row for each block of each file. A small file is one block, and an empty one has none. Filters
    /// on `path` work as they do for `files`.
    BLOCKS = "blocks", scanned(plan_blocks, blocks, is_long), weighed(weigh_block) |row: Block| {
        /// Its file's number.
        inode: Integer = row.inode.0,
        /// Its file's path.
        path: Text = row.path()?,
        /// Its position in the file, from 0. One row with null stands for all the blocks that an unsafe recovery left unknown.
        block: Integer = row.known?.0,
        /// In bytes.
        size: Integer = row.known?.1.len,
        /// The CRC-32 of its bytes, inverted if it would mistake them for zeros.
        checksum: Integer = row.known?.1.checksum,
        /// The partition that owns its bytes. Those of a small file are on that partition's replicas.
        partition_id: Integer = row.partition.0,
        /// For a large file: the volume that it is in.
        volume: Text = row.place()?.0.volume.to_string(),
        /// For a large file: that volume's holders, with commas between.
        holders: Text = row.owner?.names_of_holders(row.place()?.1),
        /// For a large file: whether no holder has it. For a small file: true if an unsafe recovery has lost it, and otherwise null.
        lost: Boolean = row.is_gone || row.place()?.1.has_lost(row.known?.1.address.offset) && !row.owner?.content.awaits_heirs(),
        /// `\x` and hexadecimal digits, or null if it is lost. They are fetched only if selected, which fails if the file has since been deleted.
        bytes: Text = row.whereabouts()?.text(),
    }
}

/// What a partition is given to show its files and blocks.
#[derive(Default, Serialize, Deserialize)]
struct Given {
    known: Known,
    names: Share,
    stems: Arc<Stems>,
    /// The files whose blocks are here: each one's upload, inode and path.
    uploads: Vec<(UploadId, Inode, Path)>,
    /// The small values of all partitions that an unsafe recovery has lost.
    lost_blobs: Arc<BTreeSet<(PartitionId, Address)>>,
}

fn writer_id(source: &Source<Given>, node: &Node) -> Option<Name> {
    let known = &source.given.known;
    let (job, task) = node.writer().filter(|(job, _)| known.jobs.contains_key(job))?;
    known.id_of(source, job, task)
}

fn weigh_directory((path, ..): &(Path, Node, Arc<Stems>)) -> usize {
    path.stem_bytes()
}

fn weigh_file((_, file): &(&Source<Given>, Named)) -> usize {
    file.directory.stem_bytes()
}

fn weigh_block(block: &Block) -> usize {
    match &block.file {
        File::Small(file) => file.directory.stem_bytes(),
        File::Large(path, _) => path.stem_bytes(),
    }
}

fn or_root(path: Cow<'_, str>) -> Cow<'_, str> {
    if path.is_empty() { "/".into() } else { path }
}

async fn directories(wanted: &Wanted) -> Result<Vec<(Path, Node, Arc<Stems>)>> {
    let Survey { directories, stems, .. } = namespace::survey(wanted).await?;
    let stems = Arc::new(stems);
    Ok(directories.into_iter().map(|(path, node)| (path, node, stems.clone())).collect())
}

async fn share_out(wanted: &Wanted) -> Result<(BTreeMap<PartitionId, Given>, Stems)> {
    let Survey { shares, stems, .. } = namespace::survey(wanted).await?;
    let givens =
        shares.into_iter().map(|(partition, names)| (partition, Given { names, ..Given::default() }));
    Ok((givens.collect(), stems))
}

fn into_pieces(
    wanted: &Wanted,
    givens: BTreeMap<PartitionId, Given>,
    stems: Stems,
) -> Result<Vec<Piece<Given>>> {
    wanted.charge(0, givens.len() * stems.bytes())?;
    let stems = Arc::new(stems);
    let piece = |(partition, given): (_, Given)| {
        let size = if given.names.is_single() { Size::Few } else { Size::Many };
        pieces([partition], Given { stems: stems.clone(), ..given }, size)
    };
    Ok(givens.into_iter().flat_map(piece).collect())
}

fn ask_of_shares<Q>(
    givens: &BTreeMap<PartitionId, Given>,
    question: fn(Share) -> Q,
) -> Vec<(PartitionId, Q)> {
    givens.iter().map(|(&partition, given)| (partition, question(given.names.clone()))).collect()
}

async fn plan_files(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let jobs = if wanted.any_of(&["job", "writer"]) {
        Known::wanted_jobs(wanted).await?.jobs
    } else {
        Arc::default()
    };
    let (mut givens, stems) = share_out(wanted).await?;
    givens.values_mut().for_each(|given| given.known.jobs = jobs.clone());
    if wanted.any_of(&["writer"]) {
        let mentions = wanted.snapshot.ask_each(ask_of_shares(&givens, ForeignWriters)).await?;
        for (partition, ids) in ids::look_up(wanted, mentions).await? {
            givens.entry(partition).or_default().known.ids = ids;
        }
    }
    into_pieces(wanted, givens, stems)
}

fn is_long(Source { snapshot, given, .. }: &Source<Given>) -> bool {
    given.names.is_long(snapshot) || given.uploads.len() > 1
}

fn files(source: &Source<Given>) -> impl Iterator<Item = (&Source<Given>, Named<'_>)> {
    source.given.names.files(&source.snapshot, source.portion).map(move |file| (source, file))
}

/// The tasks on other partitions that wrote these files.
#[derive(Serialize, Deserialize)]
pub struct ForeignWriters(Share);

impl LongQuestion for ForeignWriters {
    const NAME: &str = "ForeignWriters";
    type Answer = Vec<(JobId, TaskRef)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let foreign: BTreeSet<_> = allowance.collect(snapshot, |snapshot, portion| {
            let writers = self.0.files(snapshot, portion).filter_map(|file| file.node.writer());
            writers.filter(|(_, task)| task.partition != snapshot.here()).collect()
        })?;
        Ok(Vec::from_iter(foreign))
    }
}

struct Block<'a> {
    inode: Inode,
    file: File<'a>,
    stems: &'a Stems,
    /// Its number and its extent.
    known: Option<(u64, Extent)>,
    /// Whether an unsafe recovery has lost it.
    is_gone: bool,
    partition: PartitionId,
    /// The rows of the partition that owns a large file's block.
    owner: Option<&'a Database>,
}

enum File<'a> {
    Small(Named<'a>),
    Large(&'a Path, UploadId),
}

impl Block<'_> {
    fn place(&self) -> Option<(Place, &Volume)> {
        self.owner?.place_of(self.known?.1)
    }

    fn whereabouts(&self) -> Option<Whereabouts> {
        let (number, extent) = self.known?;
        let block = if let File::Large(_, upload) = self.file { Some((upload, number)) } else { None };
        let is_lost = self.place().is_some_and(|(_, volume)| volume.has_lost(extent.address.offset));
        (!is_lost && !self.is_gone).then_some(Whereabouts {
            inode: self.inode.0,
            partition: self.partition,
            extent,
            block,
        })
    }

    fn path(&self) -> Option<Cow<'_, str>> {
        match &self.file {
            File::Small(named) => named.directory.text_with(named.name, self.stems).map(Cow::from),
            File::Large(path, _) => path.text(self.stems),
        }
    }
}

/// An owner knows uploads, and not files. It is told which of its uploads have a path.
async fn plan_blocks(wanted: &Wanted) -> Result<Vec<Piece<Given>>> {
    let (mut givens, stems) = share_out(wanted).await?;
    let answers = wanted.snapshot.ask_each(ask_of_shares(&givens, Uploads)).await?;
    for (inode, path, striped) in answers.into_iter().flat_map(|(_, uploads)| uploads) {
        for &stripe in BTreeSet::from_iter(&striped.stripes) {
            wanted.charge(1, path.own_bytes())?;
            givens.entry(stripe).or_default().uploads.push((striped.upload, inode, path.clone()));
        }
    }
    if wanted.any_of(&["lost", "bytes"]) && wanted.snapshot.map().await?.last_unsafe_recovery() > 0 {
        let mut lost = BTreeSet::new();
        for (partition, addresses) in wanted.snapshot.ask_work_partitions(LostBlobs).await? {
            wanted.charge(addresses.len(), addresses.len() * size_of::<Address>() * givens.len())?;
            lost.extend(addresses.into_iter().map(|address| (partition, address)));
        }
        let lost = Arc::new(lost);
        givens.values_mut().for_each(|given| given.lost_blobs = lost.clone());
    }
    into_pieces(wanted, givens, stems)
}

fn blocks(source: &Source<Given>) -> impl Iterator<Item = Block<'_>> {
    let small = source.given.names.files(&source.snapshot, source.portion).filter_map(|named| {
        match named.node.content {
            Some(Content::Small { partition, extent }) => Some(Block {
                inode: named.node.inode,
                file: File::Small(named),
                stems: &source.given.stems,
                known: Some((0, extent)),
                is_gone: source.given.lost_blobs.contains(&(partition, extent.address)),
                partition,
                owner: None,
            }),
            _ => None,
        }
    });
    let uploads = &source.given.uploads;
    let large =
        uploads[source.portion.of(uploads.len())].iter().flat_map(move |&(upload, inode, ref path)| {
            let (content, partition) = (&source.snapshot.content, source.here());
            let unknown = content.lost_uploads.contains(&upload).then_some(None);
            let block = move |known: Option<_>| Block {
                inode,
                file: File::Large(path, upload),
                stems: &source.given.stems,
                known,
                is_gone: known.is_none(),
                partition,
                owner: Some(&source.snapshot),
            };
            content.blocks_of(upload, 0).map(Some).chain(unknown).map(block)
        });
    small.chain(large)
}

/// The large ones among these files.
#[derive(Serialize, Deserialize)]
pub struct Uploads(Share);

impl LongQuestion for Uploads {
    const NAME: &str = "Uploads";
    type Answer = Vec<(Inode, Path, Arc<Striped>)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let upload = |file: Named| match &file.node.content {
            Some(Content::Large(striped)) => Some((file.node.inode, file.path(), striped.clone())),
            _ => None,
        };
        allowance.collect(snapshot, |snapshot, portion| {
            self.0.files(snapshot, portion).filter_map(upload).collect()
        })
    }
}

/// The partition's small values that an unsafe recovery has lost.
#[derive(Clone, Serialize, Deserialize)]
pub struct LostBlobs;

impl Question for LostBlobs {
    const NAME: &str = "LostBlobs";
    type Answer = Vec<Address>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        snapshot.content.lost_blobs.iter().map(|&(address, _)| address).collect()
    }
}
