//! The logs of attempts that still run, or were cut short.
//!
//! While a program runs, its worker saves what it prints in *pages*. A page that has grown is saved again, and the pages
//! in the middle of a long stream are dropped. When the program ends, its whole [`Log`] takes the place of the pages.

use crate::content::{Content, NewContent};
use crate::encrypted::Encrypted;
use crate::limits::LOG_BYTES;
use crate::programs::Log;
use crate::tasks::TaskState;
use crate::{JobId, LeaseId, SessionId, TaskNumber};
use serde::{Deserialize, Serialize};

pub const LOG_PAGE_BYTES: u64 = 4 << 10;
/// The most pages that are kept of one stream.
pub const LOG_PAGES: u64 = LOG_BYTES as u64 / LOG_PAGE_BYTES;

/// Some pages of one stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pages<C = Content> {
    /// How many bytes have been printed.
    pub size: u64,
    /// Each page, after the offset of its first byte. They are in order.
    pub pages: Vec<(u64, Encrypted<C>)>,
}

impl<C> Default for Pages<C> {
    fn default() -> Self {
        Pages { size: 0, pages: Vec::new() }
    }
}

/// The offsets of the pages that are kept of a stream of this size: the first ones and the last ones.
pub fn kept_pages(size: u64) -> impl Iterator<Item = u64> {
    let (count, half) = (size.div_ceil(LOG_PAGE_BYTES), LOG_PAGES / 2);
    (0..count.min(half)).chain(count.saturating_sub(half).max(half)..count).map(|page| page * LOG_PAGE_BYTES)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AttemptLog {
    /// Standard output and standard error, of a program whose end has not been reported.
    Partial([Pages; 2]),
    Whole(Log),
}

impl AttemptLog {
    pub fn contents(&self) -> Vec<Content> {
        match self {
            AttemptLog::Partial(streams) => streams
                .iter()
                .flat_map(|stream| &stream.pages)
                .map(|(_, page)| page.content.clone())
                .collect(),
            AttemptLog::Whole(log) => log.contents().cloned().collect(),
        }
    }
}

/// Saves the pages of a running attempt that are new or have grown. It does nothing once the lease has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveLog {
    pub session: SessionId,
    pub lease_id: LeaseId,
    pub streams: [Pages<NewContent>; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLog {
    pub job: JobId,
    pub task: TaskNumber,
    /// `None` means the latest attempt that has a log.
    pub attempt: Option<u32>,
}

/// A log, and where its task stood at the same instant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundLog {
    /// The attempt's number, and its log.
    pub log: Option<(u32, AttemptLog)>,
    /// How many attempts the task has begun.
    pub attempts: u32,
    pub state: TaskState,
}
