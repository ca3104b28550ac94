//! Reading tens of millions of files back.
//!
//! Files are looked up hundreds to a transaction, on the partition that wrote them, and the small ones
//! are fetched together. Only if such a batch is refused are its files read one by one, to learn which.

use crate::files::Unreadable;
use crate::task::Owned;
use crate::{Client, Error, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::mem;
use tablestack_jobfile::audit::{Violation, check_file};
use tablestack_jobfile::expected::ExpectedFile;
use tablestack_protocol::content::{Content, Extent};
use tablestack_protocol::files::{FileError, FileMisuse, FileOp, Transact};
use tablestack_protocol::limits::CALL_BYTES;
use tablestack_protocol::{PartitionId, Path, Refusal};

const BATCH_FILES: usize = 256;
/// A call may have only so many parts of paths, so each byte of a path counts as this many of a file.
const PATH_BYTE_SIZE: u64 = 8;
const BATCHES_IN_FLIGHT: usize = 48;

type Outcome = Result<(), Violation>;

#[derive(Default)]
struct Batch {
    files: Vec<ExpectedFile>,
    bytes: u64,
}

pub(super) async fn read_back(
    client: &Client,
    mut files: impl Iterator<Item = (PartitionId, ExpectedFile)>,
    mut record: impl FnMut(ExpectedFile, Outcome),
) -> Result<()> {
    let mut filling: BTreeMap<PartitionId, Batch> = BTreeMap::new();
    let mut next_batch = || {
        for (partition, file) in files.by_ref() {
            let batch = filling.entry(partition).or_default();
            batch.bytes =
                batch.bytes.saturating_add(file.size).saturating_add(file.path.len() as u64 * PATH_BYTE_SIZE);
            batch.files.push(file);
            if batch.files.len() == BATCH_FILES || batch.bytes >= CALL_BYTES as u64 {
                return Some((partition, mem::take(batch)));
            }
        }
        filling.pop_first()
    };
    let mut in_flight = FuturesUnordered::new();
    loop {
        while in_flight.len() < BATCHES_IN_FLIGHT
            && let Some((partition, batch)) = next_batch()
        {
            in_flight.push(Owned::spawn(judge(client.clone(), partition, batch.files)));
        }
        let Some(judged) = in_flight.next().await else { return Ok(()) };
        judged?.into_iter().for_each(|(file, outcome)| record(file, outcome));
    }
}

async fn judge(
    client: Client,
    partition: PartitionId,
    files: Vec<ExpectedFile>,
) -> Result<Vec<(ExpectedFile, Outcome)>> {
    let together = as_finding(hash_all(&client, partition, &files).await)?;
    let mut judged = Vec::with_capacity(files.len());
    for (position, file) in files.into_iter().enumerate() {
        let hash = match &together {
            Ok(hashes) => Ok(hashes[position]),
            Err(_) => {
                let alone = hash_all(&client, partition, std::slice::from_ref(&file)).await;
                as_finding(alone)?.map(|hashes| hashes[0])
            }
        };
        let outcome = match hash {
            Ok(hash) => check_file(&file, hash),
            Err(error) => Err(Violation::UnreadableFile { path: file.path.clone(), why: error.to_string() }),
        };
        judged.push((file, outcome));
    }
    Ok(judged)
}

/// Separates errors that stop the verification (the outer result) from findings about a file (the inner result).
pub(super) fn as_finding<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if !is_about_the_file(&error) => Err(error),
        outcome => Ok(outcome),
    }
}

fn is_about_the_file(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal::NoBytes | Refusal::Malformed(_)))
        || error.named::<FileError>().is_some()
        || error.named::<Unreadable>().is_some()
}

/// The job's moves may have made it longer than a new path can be.
pub(super) fn path_of(text: &str) -> Result<Path> {
    Path::of_any_length(text).map_err(|why| Error::refused(FileMisuse::BadPath(why.to_string())))
}

/// One hash for each file.
async fn hash_all(
    client: &Client,
    partition: PartitionId,
    files: &[ExpectedFile],
) -> Result<Vec<blake3::Hash>> {
    let stat = |file: &ExpectedFile| Ok(FileOp::Stat { path: path_of(&file.path)? });
    let ops = files.iter().map(stat).collect::<Result<_, Error>>()?;
    let mut nodes = client.call(partition, Transact { ops }).await?.into_iter();

    let mut hashes = vec![blake3::hash(&[]); files.len()];
    let mut small: BTreeMap<PartitionId, (Vec<usize>, Vec<Extent>)> = BTreeMap::new();
    for (position, file) in files.iter().enumerate() {
        let node =
            nodes.next().flatten().ok_or_else(|| Error::refused(FileError::NotFound(file.path.clone())))?;
        match node.into_bytes(&file.path).map_err(Error::refused)? {
            Content::Empty => {}
            Content::Small { partition, extent } => {
                let (positions, extents) = small.entry(partition).or_default();
                positions.push(position);
                extents.push(extent);
            }
            large @ Content::Large(_) => hashes[position] = hash_large(client, file, large).await?,
        }
    }
    for (partition, (positions, extents)) in small {
        for (position, bytes) in positions.into_iter().zip(client.fetch(partition, &extents).await?) {
            hashes[position] = blake3::hash(&bytes);
        }
    }
    Ok(hashes)
}

async fn hash_large(client: &Client, file: &ExpectedFile, content: Content) -> Result<blake3::Hash> {
    let file = client.files().open_content(&path_of(&file.path)?, content);
    let (mut pieces, mut hasher) = (file.stream(0..u64::MAX).boxed(), blake3::Hasher::new());
    while let Some(piece) = pieces.try_next().await? {
        hasher.update(&piece);
    }
    Ok(hasher.finalize())
}
