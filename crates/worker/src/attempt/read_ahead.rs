//! Fetching the blocks of a task's large inputs ahead of its reader.
//!
//! The window runs across the ends of files. Otherwise a task that gathers thousands of them would wait for a round trip
//! for each. All the tasks of a process share one fetch of a block.

use super::{WINDOW_BYTES, Workshop};
use crate::memory::{Cache, Key};
use crate::transfers::Transfers;
use bytes::Bytes;
use futures::future::{self, Either, Ready};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use tablestack_client::content::Blocks;
use tablestack_client::task::Owned;
use tablestack_client::{Client, Result};
use tablestack_protocol::content::Striped;
use tablestack_protocol::limits::BLOCK_BYTES;

/// A block takes at least this much of the window, which bounds the number of fetches.
const LEAST_SHARE: u64 = WINDOW_BYTES / 64;

type Fetch = Either<Ready<Result<Bytes>>, Owned<Result<Bytes>>>;

pub(super) struct ReadAhead {
    cache: Cache,
    client: Client,
    transfers: Transfers,
    /// The blocks that have not been asked for yet, in order.
    unasked: VecDeque<(Arc<Striped>, Range<u64>)>,
    /// The reader of the first of those files.
    source: Option<Arc<Blocks>>,
    /// Each fetch with its share of the window.
    fetches: VecDeque<(Key, u64, Fetch)>,
    window_used: u64,
    is_for_later: bool,
}

impl ReadAhead {
    /// Begins to fetch these blocks of these files.
    pub fn new(
        workshop: &Workshop,
        client: Client,
        unasked: VecDeque<(Arc<Striped>, Range<u64>)>,
    ) -> ReadAhead {
        let (cache, transfers) = (workshop.host.cache.clone(), workshop.host.settings.transfers);
        let mut ahead = ReadAhead {
            cache,
            client,
            transfers,
            unasked,
            source: None,
            fetches: VecDeque::new(),
            window_used: 0,
            is_for_later: false,
        };
        ahead.fill_window();
        ahead
    }

    /// The blocks are only to be put into the cache, and so do not count as read there.
    pub fn for_later(self) -> ReadAhead {
        ReadAhead { is_for_later: true, ..self }
    }

    pub async fn next(&mut self) -> Option<Result<Bytes>> {
        self.fill_window();
        let (key, share, fetch) = self.fetches.pop_front()?;
        self.window_used -= share;
        let bytes = fetch.await;
        if !self.is_for_later {
            self.cache.get(&key);
        }
        Some(bytes)
    }

    fn fill_window(&mut self) {
        while let Some((striped, numbers)) = self.unasked.front_mut() {
            let Some(block) = numbers.clone().next() else {
                self.source = None;
                self.unasked.pop_front();
                continue;
            };
            let share = (striped.size - block * BLOCK_BYTES as u64).clamp(LEAST_SHARE, BLOCK_BYTES as u64);
            if self.window_used + share > WINDOW_BYTES {
                return;
            }
            numbers.start += 1;
            let key = Key::Block { upload: striped.upload, linked_at: striped.linked_at, block };
            let fetch = match self.cache.peek(&key) {
                Some(bytes) => Either::Left(future::ok(bytes)),
                None => {
                    let new = || Arc::new(Blocks::new(&self.client, striped.clone()));
                    let (cache, source) = (self.cache.clone(), self.source.get_or_insert_with(new).clone());
                    let read = async move { source.read(block).await };
                    Either::Right(self.transfers.spawn(async move { cache.get_or_fetch(key, read).await }))
                }
            };
            self.window_used += share;
            self.fetches.push_back((key, share, fetch));
        }
    }
}
