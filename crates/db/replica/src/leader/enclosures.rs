//! Small content of other partitions, which a leader fetches in order to enclose it in its pushes.
//!
//! One request to each partition replaces a fetch by each subscriber. It is not logged, and that partition's leader
//! answers from its [latest blobs](super::blob_log). Nothing depends on the answer: a subscriber fetches what it lacks.

use crate::context::Context;
use crate::peer::{BlobRequest, BlobResponse, Says};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::content::{Extent, has_checksum};

/// How long a push may wait for content. A partition that takes longer is not waited for until it is prompt again.
pub(super) const PATIENCE: Duration = Duration::from_millis(150);
/// A request shares its connection with Raft's messages.
const REQUEST_BYTES: u32 = 256 << 10;
/// The most that is being fetched or kept at a time.
const KEPT_BYTES: u64 = 16 << 20;
/// What an extent costs beyond its bytes.
const EXTENT_BYTES: u32 = 64;
const REMEMBERED: usize = 8192;

pub(super) enum Lookup {
    Here(Bytes),
    Coming,
    /// The subscriber must fetch it.
    Left,
}

#[derive(Default)]
struct Wanted {
    extents: Vec<Extent>,
    bytes: u32,
}

struct Request {
    source: PartitionId,
    at: Duration,
    wanted: Wanted,
    is_answered: bool,
}

#[derive(Default)]
pub(super) struct Enclosures {
    /// What has been wanted lately, with its bytes once they have come.
    contents: BTreeMap<(PartitionId, Extent), Option<Bytes>>,
    kept_bytes: u64,
    unsent: BTreeMap<PartitionId, Wanted>,
    /// The requests whose content is kept, oldest first.
    requests: VecDeque<Request>,
    first_number: u64,
    /// The checksums of some extents that have been fetched. One that is wanted again has many readers, whose caches
    /// serve it better than a copy in each push.
    fetched: Vec<u32>,
    tardy: BTreeSet<PartitionId>,
}

impl Enclosures {
    pub fn get(&self, source: PartitionId, extent: &Extent) -> Option<Lookup> {
        Some(self.contents.get(&(source, *extent))?.clone().map_or(Lookup::Coming, Lookup::Here))
    }

    /// Has an extent fetched with the next [requests](Self::send), if that is worthwhile.
    pub fn want(&mut self, source: PartitionId, extent: &Extent) -> Lookup {
        self.fetched.resize(REMEMBERED, 0);
        let fetched = &mut self.fetched[extent.checksum as usize % REMEMBERED];
        if *fetched == extent.checksum {
            return Lookup::Left;
        }
        // A tardy partition gets an empty request, which shows when it is prompt again.
        let wanted = self.unsent.entry(source).or_default();
        if self.tardy.contains(&source) || wanted.bytes >= REQUEST_BYTES || self.kept_bytes >= KEPT_BYTES {
            return Lookup::Left;
        }
        *fetched = extent.checksum;
        wanted.extents.push(*extent);
        wanted.bytes += extent.len + EXTENT_BYTES;
        self.kept_bytes += u64::from(extent.len + EXTENT_BYTES);
        self.contents.insert((source, *extent), None);
        Lookup::Coming
    }

    /// Asks for what has been wanted.
    pub fn send(&mut self, cx: &mut Context, asker: PartitionId) {
        for (source, wanted) in mem::take(&mut self.unsent) {
            let request = BlobRequest { asker, number: self.asked(), extents: wanted.extents.clone() };
            if let Some(leader) = cx.likely_leader(source) {
                cx.send(leader, source, Says::BlobRequest(request));
            }
            self.requests.push_back(Request { source, at: cx.now, wanted, is_answered: false });
        }
    }

    /// How many requests have been made.
    pub fn asked(&self) -> u64 {
        self.first_number + self.requests.len() as u64
    }

    /// How many of the first requests are no longer waited for.
    pub fn settled(&self) -> u64 {
        let is_settled = |request: &&Request| request.is_answered || request.wanted.extents.is_empty();
        self.first_number + self.requests.iter().take_while(is_settled).count() as u64
    }

    pub fn receive(&mut self, BlobResponse { number, blobs }: BlobResponse) {
        let index = number.checked_sub(self.first_number);
        let Some(request) = index.and_then(|index| self.requests.get_mut(index as usize)) else { return };
        if mem::replace(&mut request.is_answered, true) {
            return;
        }
        self.tardy.remove(&request.source);
        let mut blobs = blobs.into_iter();
        for extent in &request.wanted.extents {
            // The answer may be one to an earlier leader's request of this number.
            let is_it =
                |bytes: &Bytes| bytes.len() == extent.len as usize && has_checksum(bytes, extent.checksum);
            match blobs.next().flatten().filter(is_it) {
                Some(bytes) => self.contents.insert((request.source, *extent), Some(bytes)),
                None => self.contents.remove(&(request.source, *extent)),
            };
        }
    }

    /// Forgets the requests that no push waits for any more.
    pub fn forget_old(&mut self, cx: &Context) {
        while let Some(old) = self.requests.pop_front_if(|oldest| cx.since(oldest.at) >= PATIENCE) {
            self.first_number += 1;
            self.kept_bytes -= u64::from(old.wanted.bytes);
            self.tardy.extend((!old.is_answered).then_some(old.source));
            old.wanted.extents.iter().for_each(|extent| drop(self.contents.remove(&(old.source, *extent))));
        }
    }
}
