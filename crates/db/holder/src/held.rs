//! What a holder remembers of one volume. All of it is lost in a restart.

use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::mem;
use tablestack_wire::Refusal;
use tablestack_wire::volumes::Span;
use tokio::time::Instant;

pub struct Held {
    /// Taken for every change to the file.
    pub turn: tokio::sync::Mutex<()>,
    pub state: Mutex<State>,
}

pub struct State {
    /// The revision of the last verdict that has been carried out in full, or 0.
    pub revision: u64,
    /// What the writer has sent, or else why it may send no more. A writer may add only to a file that this run of the
    /// holder has made, because only then does the holder know which ranges are taken.
    pub writes: Result<Writes, Refusal>,
    /// The holder has forgotten this entry. Another may stand for the same volume by now.
    pub is_deleted: bool,
    /// A writer has made the file during this run, and no owner has yet known its name.
    pub is_unvouched: bool,
    /// Since when the owner has not known its name.
    pub unknown_since: Option<Instant>,
    /// The blocks that the owner has been told are lost. The copy had all the others then.
    pub lost: Vec<Span>,
    /// The revision of a [spare](tablestack_wire::holders::Listing::SPARE) listing whose blocks the peers have shown.
    pub shown_at: Option<u64>,
}

#[derive(Default)]
pub struct Writes {
    /// By offset, each with whether it is synced.
    taken: BTreeMap<u32, (Span, bool)>,
    /// The blocks that wait for the next sync.
    gathered: Vec<(u32, Bytes)>,
}

impl Held {
    pub fn writable() -> Held {
        Held::new(Ok(Writes::default()))
    }

    pub fn sealed() -> Held {
        Held::new(Err(Refusal::UploadExpired))
    }

    fn new(writes: Result<Writes, Refusal>) -> Held {
        Held {
            turn: Default::default(),
            state: Mutex::new(State {
                revision: 0,
                is_unvouched: writes.is_ok(),
                writes,
                is_deleted: false,
                unknown_since: None,
                lost: Vec::new(),
                shown_at: None,
            }),
        }
    }

    pub fn seal(&self, why: Refusal) {
        self.state.lock().writes = Err(why);
    }

    pub fn with_writes<T>(&self, act: impl FnOnce(&mut Writes) -> T) -> Result<T, Refusal> {
        self.state.lock().writes.as_mut().map(act).map_err(|why| why.clone())
    }
}

impl Writes {
    /// Takes each range once. A repeat of a block changes nothing.
    pub fn take(&mut self, span: Span, bytes: Bytes) -> Result<(), Refusal> {
        match self.taken.range(..span.end() as u32).next_back() {
            Some((_, &(other, _))) if other == span => Ok(()),
            Some((_, (other, _))) if other.end() > span.offset.into() => Err(Refusal::UploadExpired),
            _ => {
                self.taken.insert(span.offset, (span, false));
                self.gathered.push((span.offset, bytes));
                Ok(())
            }
        }
    }

    /// In order of offset.
    pub fn take_gathered(&mut self) -> Vec<(u32, Bytes)> {
        self.gathered.sort_by_key(|&(offset, _)| offset);
        mem::take(&mut self.gathered)
    }

    pub fn note_synced(&mut self, offsets: &[u32]) {
        for &offset in offsets {
            self.taken.entry(offset).and_modify(|(_, is_synced)| *is_synced = true);
        }
    }

    pub fn synced(&self) -> Vec<Span> {
        self.taken.values().filter(|(_, is_synced)| *is_synced).map(|&(span, _)| span).collect()
    }

    pub fn are_synced(&self, spans: &[Span]) -> bool {
        spans.iter().all(|&span| self.taken.get(&span.offset) == Some(&(span, true)))
    }
}
