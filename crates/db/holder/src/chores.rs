//! The queue of volumes that may need mending.
//!
//! The queue keeps a volume's name, and not its list of blocks. So it stays small even when a whole disk must be filled.

use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;
use tablestack_wire::volumes::{Span, VolumeId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// The pause before an unfinished chore is tried again doubles between these.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// One damaged block is enough to have its whole volume checked, so a few suspects will do.
const MOST_SUSPECTS: usize = 16;

#[derive(Default)]
pub struct Chores {
    state: Mutex<State>,
    news: Notify,
}

#[derive(Default)]
struct State {
    /// By when they are due. A chore that is being done is not here.
    queue: BTreeSet<(Instant, VolumeId)>,
    all: BTreeMap<VolumeId, Entry>,
}

#[derive(Default)]
struct Entry {
    chore: Chore,
    pause: Duration,
    /// It has been asked for again since it was last begun.
    is_renewed: bool,
}

#[derive(Default)]
pub struct Chore {
    /// Blocks that a reader has asked for in vain. They may be damaged, or freed, or invented.
    pub suspects: Vec<Span>,
    pub filling: Option<Filling>,
}

/// What earlier tries have learned, so that the next need not read the volume again.
pub struct Filling {
    /// The holding for which the volume was checked.
    pub number: u64,
    pub missing: Vec<Span>,
    /// How many blocks the owner has been told are lost.
    pub reported_lost: usize,
    /// When it last saved a block, or else began, or told the owner that it is stuck.
    pub moved_at: Instant,
}

impl Chores {
    /// A chore that is pausing keeps its pause. Otherwise two holders that lack a block would keep each other busy.
    pub fn add(&self, volume: VolumeId, suspect: Option<Span>) {
        let mut state = self.state.lock();
        if !state.all.contains_key(&volume) {
            state.queue.insert((Instant::now(), volume));
            self.news.notify_one();
        }
        let entry = state.all.entry(volume).or_default();
        entry.is_renewed = true;
        entry.chore.suspect(suspect);
    }

    /// Waits for a chore that is due. Nobody else gets that volume until [`end`](Self::end) is called.
    pub async fn begin(&self) -> (VolumeId, Chore) {
        loop {
            let due = {
                let mut state = self.state.lock();
                match state.queue.first().copied() {
                    Some((due, volume)) if due <= Instant::now() => {
                        state.queue.pop_first();
                        // Another may be due, for somebody else.
                        self.news.notify_one();
                        let entry = state.all.entry(volume).or_default();
                        entry.is_renewed = false;
                        return (volume, mem::take(&mut entry.chore));
                    }
                    first => first.map(|(due, _)| due),
                }
            };
            match due {
                Some(due) => drop(timeout_at(due, self.news.notified()).await),
                None => self.news.notified().await,
            }
        }
    }

    pub fn end(&self, volume: VolumeId, unfinished: Option<Chore>) {
        let mut state = self.state.lock();
        let mut entry = state.all.remove(&volume).unwrap_or_default();
        match unfinished {
            Some(Chore { suspects, filling }) => {
                entry.chore.suspect(suspects);
                entry.chore.filling = filling;
            }
            None if entry.is_renewed => {}
            None => return,
        }
        state.queue.insert((Instant::now() + entry.pause, volume));
        entry.pause = (2 * entry.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        state.all.insert(volume, entry);
        self.news.notify_one();
    }
}

impl Chore {
    fn suspect(&mut self, spans: impl IntoIterator<Item = Span>) {
        for span in spans {
            if self.suspects.len() < MOST_SUSPECTS && !self.suspects.contains(&span) {
                self.suspects.push(span);
            }
        }
    }
}
