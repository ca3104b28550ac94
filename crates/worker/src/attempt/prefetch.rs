//! Fetching the inputs of tasks that wait in a reserve, into the process's cache.
//!
//! Nothing depends on it: an attempt fetches whatever it does not find there, and meets any error itself.

use super::read_ahead::ReadAhead;
use super::{WINDOW_BYTES, Workshop};
use crate::memory::Key;
use bytes::Bytes;
use futures::future::{BoxFuture, join, join_all};
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use tablestack_client::content::batch_len;
use tablestack_protocol::PartitionId;
use tablestack_protocol::content::{Content, Extent};
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::tasks::Kind;

/// A function, or a program that may be reused, might not read its inputs. A built-in kind reads small ones while it sleeps.
pub fn is_worth_prefetching(task: &Assignment) -> bool {
    match Kind::of(&task.work) {
        Some(Kind::Exec) => !task.reuses,
        Some(Kind::Sim) => task.inputs.iter().any(|input| matches!(input.content, Content::Large(_))),
        _ => false,
    }
}

/// Returns the fetch, unless these tasks lack nothing. An input that is larger than a window is left to the attempt, which may find it on its machine's disk.
pub fn prefetch<'a>(
    workshop: &Arc<Workshop>,
    tasks: impl Iterator<Item = &'a Assignment>,
) -> Option<BoxFuture<'static, ()>> {
    let host = &workshop.host;
    let inputs = tasks.filter(|task| is_worth_prefetching(task)).flat_map(|task| &task.inputs);
    let inputs = inputs.filter(|input| input.bytes.is_none());
    let (mut small, mut large, mut seen, mut room) = (Vec::new(), Vec::new(), HashSet::new(), Vec::new());
    for input in inputs.filter(|input| input.content.size() <= WINDOW_BYTES) {
        let key = match &input.content {
            Content::Empty => continue,
            Content::Small { partition, extent } => Key::Small(*partition, *extent),
            Content::Large(file) => Key::Block { upload: file.upload, linked_at: file.linked_at, block: 0 },
        };
        if !seen.insert(key) || host.cache.peek(&key).is_some() {
            continue;
        }
        let bytes = input.content.size() as u32;
        let Ok(share) = host.prefetching.clone().try_acquire_many_owned(bytes) else { break };
        room.push(share);
        match &input.content {
            Content::Empty => {}
            Content::Small { partition, extent } => small.push((*partition, *extent)),
            Content::Large(file) => large.push(file.clone()),
        }
    }
    let workshop = (!room.is_empty()).then(|| workshop.clone())?;
    Some(Box::pin(async move {
        let large = large.into_iter().map(|file| {
            let blocks = VecDeque::from([(file.clone(), 0..file.blocks())]);
            let mut ahead = ReadAhead::new(&workshop, workshop.client.hasty(), blocks).for_later();
            async move { while let Some(Ok(_)) = ahead.next().await {} }
        });
        join(join_all(large), fetch_small(&workshop, &small)).await;
        drop(room);
    }))
}

async fn fetch_small(workshop: &Workshop, mut wanted: &[(PartitionId, Extent)]) {
    while !wanted.is_empty() {
        let batch;
        (batch, wanted) = wanted.split_at(batch_len(wanted.iter().map(|(_, extent)| extent.len as usize)));
        let Ok(fetched) = workshop.client.hasty().fetch_scattered(batch).await else { return };
        for (&(partition, extent), bytes) in batch.iter().zip(fetched) {
            workshop.host.cache.insert(Key::Small(partition, extent), Bytes::copy_from_slice(&bytes));
        }
    }
}
