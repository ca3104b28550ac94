//! Reading tens of millions of files back.
//!
//! Files are looked up hundreds to a transaction, on the partition that wrote them, and the small ones
//! are fetched together. Only if such a batch is refused are its files read one by one, to learn which.

use crate::task::Owned;
use crate::{Client, Error, Result};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::mem;
use tablestack_jobfile::audit::{Violation, check_file};
use tablestack_jobfile::expected::ExpectedFile;
use tablestack_protocol::content::{Content, Extent};
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::limits::CALL_BYTES;
use tablestack_protocol::{PartitionId, Refusal};

const BATCH_FILES: usize = 256;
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
            batch.bytes = batch.bytes.saturating_add(file.size);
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

/// Tells the errors that stop the verifying (outer) from those that are about a file, and so are findings (inner).
fn as_finding<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Ok(_)
        | Err(Error::Refused(Refusal::File(_) | Refusal::NoBytes | Refusal::Malformed(_)))
        | Err(Error::FileChanged(_) | Error::FileDamaged(_)) => Ok(outcome),
        Err(error) => Err(error),
    }
}

/// One hash for each file.
async fn hash_all(
    client: &Client,
    partition: PartitionId,
    files: &[ExpectedFile],
) -> Result<Vec<blake3::Hash>> {
    let stat =
        |file: &ExpectedFile| Ok(FileOp::Stat { path: file.path.parse().map_err(Refusal::malformed)? });
    let ops = files.iter().map(stat).collect::<Result<_, Error>>()?;
    let mut nodes = client.call(partition, Transact { ops }).await?.into_iter();

    let mut hashes = vec![blake3::hash(&[]); files.len()];
    let mut small: BTreeMap<PartitionId, (Vec<usize>, Vec<Extent>)> = BTreeMap::new();
    for (position, file) in files.iter().enumerate() {
        let node = nodes.next().flatten().ok_or_else(|| FileError::NotFound(file.path.clone()))?;
        match node.content.ok_or_else(|| FileError::IsADirectory(file.path.clone()))? {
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
    let file = client.files().open_content(&file.path.parse().map_err(Refusal::malformed)?, content);
    let (mut pieces, mut hasher) = (file.stream(0..u64::MAX).boxed(), blake3::Hasher::new());
    while let Some(piece) = pieces.try_next().await? {
        hasher.update(&piece);
    }
    Ok(hasher.finalize())
}
