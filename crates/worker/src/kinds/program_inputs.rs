//! Putting a program's inputs into its folder. Large ones are fetched only if their machine lacks them.

use crate::attempt::{Attempt, AttemptError};
use crate::sandbox::{LARGE_INPUTS, LargeInput, Sandbox};
use futures::TryStreamExt;
use std::cmp::Reverse;
use std::mem;
use tablestack_protocol::exchange::{self, Particulars};
use tablestack_protocol::{Time, codec};

/// A smaller input is written faster than it is looked up.
const LARGE_BYTES: u64 = 128 << 10;
/// Unless a task's large inputs are this large together, to write them costs less than to mount them.
const WORTHWHILE_BYTES: u64 = 1 << 20;
/// About what a file or folder takes on disk beyond its bytes.
const INODE_BYTES: u64 = 4 << 10;

pub struct Input {
    pub name: String,
    pub items: Vec<Item>,
}

/// A file or a folder of an input.
#[derive(Clone)]
pub struct Item {
    /// What follows the input's name in the item's. It is empty if the input is this file. A folder's ends in `/`.
    pub suffix: String,
    pub file: Option<exchange::Input>,
    pub time: Option<Time>,
}

impl Input {
    fn bytes(&self) -> u64 {
        let size = |item: &Item| item.file.as_ref().map_or(0, |file| file.content.size());
        self.items.iter().map(|item| size(item) + INODE_BYTES).sum()
    }

    /// Content never changes, and its address is never used again, even after a restore.
    fn as_large(&self) -> LargeInput {
        let mut version = blake3::Hasher::new();
        for Item { suffix, file, time } in &self.items {
            version.update(&codec::encode(&(suffix, file.as_ref().map(|file| &file.content), time)));
        }
        LargeInput { name: self.name.clone(), version: version.finalize().into(), bytes: self.bytes() }
    }
}

/// The files that came with the lease, under these names.
pub fn files(attempt: &mut Attempt, names: Vec<String>) -> Vec<Input> {
    let mut times = match mem::take(&mut attempt.assignment.particulars) {
        Particulars::InputTimes(times) => times.into_iter(),
        _ => Default::default(),
    };
    let input = |(name, file)| {
        let item = Item { suffix: String::new(), file: Some(file), time: times.next() };
        Input { name, items: vec![item] }
    };
    names.into_iter().zip(mem::take(&mut attempt.assignment.inputs)).map(input).collect()
}

pub async fn give(
    attempt: &mut Attempt,
    sandbox: &mut dyn Sandbox,
    mut inputs: Vec<Input>,
) -> Result<(), AttemptError> {
    inputs.sort_by_cached_key(|input| Reverse(Some(input.bytes()).filter(|&bytes| bytes >= LARGE_BYTES)));
    let sizes = inputs.iter().take(LARGE_INPUTS).map(Input::bytes);
    let sizes: Vec<_> = sizes.take_while(|&bytes| bytes >= LARGE_BYTES).collect();
    let is_worthwhile = sizes.iter().sum::<u64>() >= WORTHWHILE_BYTES;
    let (large, small) = inputs.split_at(if is_worthwhile { sizes.len() } else { 0 });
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
        for Item { suffix, file, time } in items {
            let name = format!("{name}{suffix}");
            if file.is_none() {
                sandbox.append(&name, Default::default(), None).await?;
                continue;
            }
            let mut pieces = reader.stream_next().await?;
            while let Some(bytes) = pieces.try_next().await? {
                sandbox.append(&name, bytes, *time).await?;
            }
        }
    }
    Ok(())
}
