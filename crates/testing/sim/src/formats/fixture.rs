//! Checkpoints and entries, as one version wrote them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::slice;
use tablestack_engine::Database;
use tablestack_kernel::OS;
use tablestack_replica::Entry;
use tablestack_tables::{LoadError, Persist, Place, Sink, Source};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fixture {
    /// The pages of all its checkpoints. No two are equal.
    pages: Vec<Bytes>,
    pub excerpts: Vec<Excerpt>,
    /// Some encoded pairs of a log's state and a checkpoint's mark.
    pub outlines: Vec<Bytes>,
    pub columns: Vec<String>,
}

/// A short stretch of one partition's history.
#[derive(Clone, Serialize, Deserialize)]
pub struct Excerpt {
    /// What it has that no excerpt before it has.
    pub shows: String,
    pub early: Checkpoint,
    pub entries: Vec<Entry>,
    /// For each entry, a checksum of its answers and pushes.
    pub outputs: Vec<u32>,
    pub late: Checkpoint,
    /// The fingerprint of the late checkpoint.
    pub fingerprint: [u8; 32],
}

/// The positions of its pages in the fixture.
pub type Checkpoint = Vec<usize>;

impl Fixture {
    pub fn save(&mut self, database: &Database) -> Checkpoint {
        let mut writer = Writer { pages: &mut self.pages, checkpoint: Vec::new() };
        database.save(&mut writer);
        writer.checkpoint
    }

    pub fn load(&self, checkpoint: &Checkpoint) -> Result<Database, LoadError> {
        let mut database = Database::blank(&OS);
        let mut reader = Reader { pages: &self.pages, unread: checkpoint.iter() };
        database.load(&mut reader)?;
        match reader.unread.next() {
            None => Ok(database),
            Some(_) => Err(LoadError::Damaged("it has too many pages".into())),
        }
    }
}

struct Writer<'a> {
    pages: &'a mut Vec<Bytes>,
    checkpoint: Checkpoint,
}

impl Sink for Writer<'_> {
    fn put(&mut self, bytes: &[u8]) -> Option<Place> {
        let position = self.pages.iter().position(|page| page == bytes).unwrap_or(self.pages.len());
        if position == self.pages.len() {
            self.pages.push(Bytes::copy_from_slice(bytes));
        }
        self.checkpoint.push(position);
        None
    }
}

struct Reader<'a> {
    pages: &'a [Bytes],
    unread: slice::Iter<'a, usize>,
}

impl Source for Reader<'_> {
    fn next_page(&mut self) -> Result<(Option<Place>, &[u8]), LoadError> {
        let &position = self.unread.next().ok_or_else(|| LoadError::Damaged("it ends early".into()))?;
        Ok((None, &self.pages[position]))
    }
}
