//! The requests that a store has refused for lack of a right, on their way to the table `events`.
//!
//! The first of a kind is told at once, and its repeats are summed up each minute. So a client that keeps trying
//! neither fills the table nor keeps the map partition busy.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tablestack_driver::Driver;
use tablestack_wire::audit::{Note, NoteEvents};
use tablestack_wire::roles::Credential;
use tablestack_wire::{Format, PartitionId};
use tokio::sync::Notify;

const SUMMED_UP_AFTER: Duration = Duration::from_secs(60);
const BETWEEN_CALLS: Duration = Duration::from_millis(250);
/// The most kinds of refusal that are counted at once, for one credential and for all.
const KINDS_OF_ONE: usize = 32;
const KINDS: usize = 1024;

#[derive(Default)]
pub struct Denials {
    counts: Mutex<BTreeMap<(Credential, String), Count>>,
    news: Notify,
}

#[derive(Default)]
struct Count {
    untold: u64,
    told_at: Option<Instant>,
}

impl Denials {
    pub fn add(&self, caller: Credential, words: String) {
        let mut counts = self.counts.lock();
        let own = counts.range((caller, String::new())..).take_while(|((of, _), _)| *of == caller).count();
        let key = (caller, words);
        if counts.contains_key(&key) || own < KINDS_OF_ONE && counts.len() < KINDS {
            counts.entry(key).or_default().untold += 1;
            self.news.notify_one();
        }
    }

    pub async fn keep_telling(&self, driver: Driver) {
        loop {
            if self.counts.lock().is_empty() {
                self.news.notified().await;
            }
            let (due, now) = (self.due(), Instant::now());
            let note = |((caller, words), times): &((Credential, String), u64)| Note {
                is_refusal: true,
                caller: *caller,
                what: if *times > 1 { format!("{words} ({times} times)") } else { words.clone() }.into(),
            };
            let call = NoteEvents(due.iter().map(note).collect());
            // An older format has no place for them.
            let is_settled = due.is_empty()
                || !Format::agreed().has::<14>()
                || driver.call(PartitionId::MAP, call).await.is_ok();
            for (key, times) in due.into_iter().filter(|_| is_settled) {
                self.counts
                    .lock()
                    .entry(key)
                    .and_modify(|it| *it = Count { untold: it.untold - times, told_at: Some(now) });
            }
            tokio::time::sleep(BETWEEN_CALLS).await;
        }
    }

    /// Also forgets the kinds that have not come again.
    fn due(&self) -> Vec<((Credential, String), u64)> {
        let mut counts = self.counts.lock();
        let is_due = |count: &Count| count.told_at.is_none_or(|at| at.elapsed() >= SUMMED_UP_AFTER);
        counts.retain(|_, count| count.untold > 0 || !is_due(count));
        let due = counts.iter().filter(|(_, count)| count.untold > 0 && is_due(count)).take(NoteEvents::MOST);
        due.map(|(key, count)| (key.clone(), count.untold)).collect()
    }
}
