//! Which parts of a blob log a checkpoint refers to.
//!
//! Each checkpoint releases all the rest. Most of its rows are evicted and have not changed since the last checkpoint, so
//! their spans are remembered by the branch.

use super::segments::{DISK_BLOCK_BYTES, Span};
use std::collections::HashMap;
use std::mem;
use tablestack_engine::Database;
use tablestack_tables::PageId;

#[derive(Default)]
pub struct LiveSpans(HashMap<PageId, Box<[Span]>>);

impl LiveSpans {
    /// Spans that cover every live blob, in order of address. They cover no whole disk block that is dead.
    pub fn of(&mut self, database: &Database) -> Vec<Span> {
        let (mut known, mut all) = (mem::take(&mut self.0), Vec::new());
        for (id, rows) in database.content.blobs.copies_by_branch() {
            let read = || joined(rows.map(|(address, blob)| Span { address, len: blob.len }));
            let spans = id.and_then(|id| known.remove(&id)).unwrap_or_else(read);
            all.extend(&spans);
            self.0.extend(id.map(|id| (id, spans)));
        }
        all
    }
}

/// Joins neighbours between which no disk block could be freed.
fn joined(spans: impl Iterator<Item = Span>) -> Box<[Span]> {
    let mut joined: Vec<Span> = Vec::new();
    for span in spans {
        let is_near = |last: &&mut Span| {
            last.address.segment == span.address.segment
                && span.range().start < last.range().end + DISK_BLOCK_BYTES
        };
        match joined.last_mut().filter(is_near) {
            Some(last) => last.len = last.len.max((span.range().end - last.range().start) as u32),
            None => joined.push(span),
        }
    }
    joined.into()
}
