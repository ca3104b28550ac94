//! This partition's part in each global snapshot.
//!
//! The algorithm is Lai and Yang's (1987), with a numbered epoch in place of their two colours: every message carries
//! its sender's epoch, and a partition freezes its tables before it applies anything of a newer one.
//!
//! The snapshot of an epoch is the database as it was just before it first reached that epoch. That moment comes once, so
//! a snapshot that has expired is gone, and its query must start again.

use crate::Effect;
use crate::context::Context;
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use tablestack_engine::Database;
use tablestack_wire::planted::Bug;
use tablestack_wire::{Epoch, Refusal};

/// Each snapshot keeps alive the pages that have changed since, so there cannot be many.
const MAX_SNAPSHOTS: usize = 32;

#[derive(Default)]
pub(crate) struct Snapshots {
    snapshots: VecDeque<Snapshot>,
    /// The epoch and token of each request that has no answer yet.
    wanted: Vec<(Epoch, u64)>,
}

struct Snapshot {
    epochs: RangeInclusive<Epoch>,
    database: Arc<Database>,
    used_at: Duration,
}

impl Snapshots {
    pub fn want(&mut self, cx: &Context, epoch: Epoch, token: u64) -> Result<(), Refusal> {
        if self.wanted.len() >= cx.config.waiting_reads {
            return Err(Refusal::Busy);
        }
        self.wanted.push((epoch, token));
        Ok(())
    }

    pub fn are_awaited(&self) -> bool {
        !self.wanted.is_empty()
    }

    /// Keeps the database as it is now for all epochs after `old`, up to `new`.
    pub fn freeze(&mut self, cx: &Context, database: &Database, old: Epoch, new: Epoch) {
        if new <= old || database.awaits_upgrade() || are_released(cx, &(Epoch(old.0 + 1)..=new)) {
            return;
        }
        if self.snapshots.len() == MAX_SNAPSHOTS {
            let stalest = (0..MAX_SNAPSHOTS).min_by_key(|&position| self.snapshots[position].used_at);
            self.snapshots.remove(stalest.unwrap_or(0));
        }
        let (epochs, database) = (Epoch(old.0 + 1)..=new, Arc::new(database.clone()));
        self.snapshots.push_back(Snapshot { epochs, database, used_at: cx.now });
    }

    pub fn poll(&mut self, cx: &mut Context, database: &Database) {
        for (epoch, token) in self.wanted.extract_if(.., |(epoch, _)| *epoch <= database.stamp().epoch) {
            let snapshot =
                self.snapshots.iter_mut().find(|snapshot| snapshot.epochs.contains(&epoch)).map(|snapshot| {
                    snapshot.used_at = cx.now;
                    if Bug::SkipFreeze.is_planted() {
                        Arc::new(database.clone())
                    } else {
                        snapshot.database.clone()
                    }
                });
            cx.effects.push(Effect::Snapshot { token, snapshot: snapshot.ok_or(Refusal::NoSnapshot) });
        }
        self.snapshots.retain(|snapshot| {
            cx.since(snapshot.used_at) < cx.config.snapshot_lifetime && !are_released(cx, &snapshot.epochs)
        });
    }

    pub fn refuse_all(self, cx: &mut Context, refusal: &Refusal) {
        for (_, token) in self.wanted {
            cx.effects.push(Effect::Snapshot { token, snapshot: Err(refusal.clone()) });
        }
    }
}

fn are_released(cx: &Context, epochs: &RangeInclusive<Epoch>) -> bool {
    (epochs.start().0..=epochs.end().0).all(|epoch| cx.released.contains(&Epoch(epoch)))
}
