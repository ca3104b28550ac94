//! Putting a program's inputs into its folder. Large ones are fetched only if their machine lacks them.

use super::imports::{self, Made};
use crate::attempt::{Attempt, AttemptError};
use crate::outside::Object;
use crate::sandbox::{InputPiece, LARGE_INPUTS, LargeInput, Sandbox};
use futures::TryStreamExt;
use std::cmp::Reverse;
use std::mem;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{self, Particulars};
use tablestack_protocol::{Time, codec};

/// To make a file takes about as long as to write this many bytes. An input's *cost* is its size, and this for each item.
const ITEM_COST: u64 = 32 << 10;
/// An input that costs less is written faster than it is looked up.
const LARGE_COST: u64 = 128 << 10;
/// Unless a task's large inputs cost this much together, to write them is faster than to mount them.
const WORTHWHILE_COST: u64 = 1 << 20;
/// About what a file or folder takes on disk beyond its bytes.
const INODE_BYTES: u64 = 4 << 10;

pub struct Input {
    pub name: String,
    pub items: Vec<Item>,
}

/// A file or a folder of an input.
#[derive(Clone)]
pub struct Item {
    /// What follows the input's name in the item's. It is empty for the input itself. Any other folder's ends in `/`.
    pub suffix: String,
    pub file: Option<exchange::Input>,
    pub time: Option<Time>,
    /// Takes the place of `file`, if the bytes are outside the cluster.
    pub object: Option<Box<Object>>,
    pub made: Option<Box<Made>>,
    /// That of an `object` whose version [says too little](Object::hides_changes).
    pub hash: Option<Box<[u8; 32]>>,
}

impl Item {
    pub fn folder(suffix: String) -> Item {
        Item { suffix, file: None, time: None, object: None, made: None, hash: None }
    }
}

impl Input {
    fn bytes(&self, for_each_item: u64) -> u64 {
        let size = |item: &Item| item.file.as_ref().map_or(0, |file| file.content.size());
        let outside = |item: &Item| item.object.as_ref().map_or(0, |object| object.size);
        self.items.iter().map(|item| size(item) + outside(item) + for_each_item).sum()
    }

    /// Content never changes, and its address is never used again, even after a restore.
    pub fn version(&self) -> [u8; 32] {
        let mut version = blake3::Hasher::new();
        for Item { suffix, file, time, object, made, hash } in &self.items {
            if let Some(made) = made {
                version.update(&codec::encode(&(suffix, &made.url, hash.as_deref().unwrap_or(&made.hash))));
                continue;
            }
            // An object that is uploaded again with the same ETag has not changed, though its time has.
            if let Some(object) = object {
                version.update(&codec::encode(&(suffix, &object.url, object.size, &object.version)));
                hash.iter().for_each(|hash| _ = version.update(&**hash));
                continue;
            }
            version.update(&codec::encode(&(suffix, file.as_ref().map(|file| &file.content), time)));
        }
        version.finalize().into()
    }

    /// Each comes with its file's time, if that is known.
    pub fn contents(&self) -> impl Iterator<Item = (&Content, Option<Time>)> {
        self.items.iter().filter_map(|item| Some((&item.file.as_ref()?.content, item.time)))
    }

    fn as_large(&self) -> LargeInput {
        LargeInput { name: self.name.clone(), version: self.version(), bytes: self.bytes(INODE_BYTES) }
    }
}

/// The files that came with the lease, under these names.
pub fn files(attempt: &mut Attempt, names: Vec<String>) -> Vec<Input> {
    let mut times = match mem::take(&mut attempt.assignment.particulars) {
        Particulars::InputTimes(times) => times.into_iter(),
        _ => Default::default(),
    };
    let input = |(name, file)| {
        let item = Item {
            suffix: String::new(),
            file: Some(file),
            time: times.next(),
            object: None,
            made: None,
            hash: None,
        };
        Input { name, items: vec![item] }
    };
    names.into_iter().zip(mem::take(&mut attempt.assignment.inputs)).map(input).collect()
}

pub async fn give(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    mut inputs: Vec<Input>,
) -> Result<(), AttemptError> {
    attempt.input_bytes = inputs.iter().map(|input| input.bytes(0)).sum();
    let placed = place(attempt, sandbox, &mut inputs).await;
    if matches!(placed, Err(AttemptError::Failed(_))) {
        imports::require_copies(attempt, &inputs).await?;
    }
    placed
}

async fn place(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    inputs: &mut [Input],
) -> Result<(), AttemptError> {
    let may_be_kept =
        |input: &Input| !input.items.iter().flat_map(|it| &it.object).any(|it| it.hides_changes);
    let cost_if_large =
        |input: &Input| Some(input.bytes(ITEM_COST)).filter(|&cost| cost >= LARGE_COST && may_be_kept(input));
    inputs.sort_by_cached_key(|input| Reverse(cost_if_large(input)));
    let costs: Vec<_> = inputs.iter().take(LARGE_INPUTS).map_while(cost_if_large).collect();
    let is_worthwhile = costs.iter().sum::<u64>() >= WORTHWHILE_COST;
    let (large, small) = inputs.split_at(if is_worthwhile { costs.len() } else { 0 });
    // Smaller inputs are more often the task's own. It fetches those while another task fetches what they share.
    fetch(attempt, sandbox, small).await?;
    for input in large.rchunks(1) {
        if !sandbox.find(input[0].as_large()).await {
            fetch(attempt, sandbox, input).await?;
            sandbox.share().await?;
        }
    }
    Ok(sandbox.arrange().await?)
}

async fn fetch(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    inputs: &[Input],
) -> Result<(), AttemptError> {
    let files = inputs.iter().flat_map(|input| &input.items).filter_map(|item| item.file.clone()).collect();
    let mut reader = attempt.reader_of(files);
    for Input { name, items } in inputs {
        for Item { suffix, file, time, .. } in items.iter().filter(|item| item.object.is_none()) {
            let name = format!("{name}{suffix}");
            if file.is_none() {
                sandbox.append(InputPiece { name, offset: 0, bytes: Default::default(), time: None }).await?;
                continue;
            }
            let name_it = |error| AttemptError::of_reading(error, format_args!("{name:?}"));
            let mut pieces = reader.stream_next().await.map_err(name_it)?;
            let mut written = 0;
            while let Some(bytes) = pieces.try_next().await.map_err(name_it)? {
                let offset = written;
                written += bytes.len() as u64;
                sandbox.append(InputPiece { name: name.clone(), offset, bytes, time: *time }).await?;
            }
        }
    }
    drop(reader);
    imports::fetch(attempt, sandbox, inputs).await
}
