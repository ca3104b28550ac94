//! Deciding which of a tree's files are copied, and which time each gets.
//!
//! `make` and its like tell by the times which files are stale. So a file keeps its source's time, unless one of these
//! rules needs a later one:
//!
//! - A file that replaces other bytes is newer than all that was made of those. That does not hold if an unchanged file is
//!   newer at the source: it may be this one's input, and cannot be moved along, since it may also be a stale result.
//! - An unchanged file does not get older, which would undo the first rule.
//! - A copied file that is newer than another at the source is so at the target.

use super::batches::{self, Item};
use super::stored::Stored;
use super::tally::Tally;
use std::sync::Arc;
use tablestack_client::Client;
use tablestack_protocol::Time;

/// Returns the files that need their bytes or a new time. `now` reads the target's clock.
pub(super) async fn compare(
    client: &Client,
    tally: &Arc<Tally>,
    items: Vec<Item>,
    now: impl Fn() -> Time,
) -> anyhow::Result<Vec<Item>> {
    let (present, mut items): (Vec<_>, Vec<_>) = items.into_iter().partition(|it| it.target_time.is_some());
    items.extend(batches::run(client, tally, present, compare_batch).await?);
    choose_times(&mut items, now());
    items.retain(|it| !it.is_unchanged || it.target_time != Some(it.time));
    for item in items.iter_mut().filter(|it| it.is_unchanged) {
        (item.size, item.stored) = (0, None);
    }
    Ok(items)
}

async fn compare_batch(client: &Client, tally: &Tally, batch: &mut [Item]) -> anyhow::Result<()> {
    let mut verdicts = Vec::new();
    for file in Stored::of_batch(client, batch).await? {
        verdicts.push(file.is_unchanged(tally).await?);
    }
    batch.iter_mut().zip(verdicts).for_each(|(item, verdict)| item.is_unchanged = verdict);
    Ok(())
}

fn choose_times(items: &mut [Item], now: Time) {
    items.sort_by_key(|it| it.time);
    let last_unchanged = items.iter().rfind(|it| it.is_unchanged).map_or(Time(0), |it| it.time);
    let mut next = Time(0);
    for alike in items.chunk_by_mut(|one, other| one.time == other.time) {
        let earliest = next;
        for item in alike {
            item.time = item.time.max(match item.target_time {
                Some(had) if item.is_unchanged => had.min(now),
                Some(_) if item.time >= last_unchanged => earliest.max(now),
                _ => earliest,
            });
            next = next.max(Time(item.time.0.saturating_add(1)));
        }
    }
}
