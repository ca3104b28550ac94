//! Filling the tables of the [past](crate::Past).

use crate::tables::{Presence, Scheduler};
use std::collections::BTreeSet;
use tablestack_engine::System;
use tablestack_protocol::cluster::Health;
use tablestack_protocol::{JobId, PartitionId, Time};

const SURVEY_EVERY_TICKS: u64 = 10;

impl Scheduler {
    /// It comes at the end of each entry, before any part is folded.
    pub(crate) fn keep_history<'j>(&mut self, system: &System, changed: impl Iterator<Item = &'j JobId>) {
        if !system.format().has::<14>() {
            return;
        }
        self.past.advance(system.now());
        for job in changed {
            if let Some(part) = self.parts.get(job).and_then(|part| part.open()) {
                self.past.note(system.now(), *job, part);
            }
        }
        if system.is_time_for(SURVEY_EVERY_TICKS) {
            self.survey_nodes(system);
            self.past.drop_old_rows(system);
        }
    }

    pub(crate) fn begin_history(&mut self, system: &System) {
        // A partition that has kept its history under an earlier format goes on counting.
        let has_begun = system.format().has::<15>() && self.past.surveyed_at != Time::default();
        self.parts
            .iter()
            .filter(|_| system.format().has::<14>() && !has_begun)
            .for_each(|(&job, part)| self.past.pass_over(job, part));
    }

    fn survey_nodes(&mut self, system: &System) {
        let (now, past) = (system.now(), &mut self.past);
        let before = std::mem::replace(&mut past.surveyed_at, now);
        if system.here() == PartitionId::MAP {
            system
                .map()
                .members()
                .for_each(|(_, store)| past.note_node(system, &store.name, "store", store.condition()));
            let separate = system.holders.holders.iter().filter(|(id, _)| id.store().is_none());
            let separate = Vec::from_iter(separate.map(|(_, holder)| holder));
            // A holder with a new disk has a new id, and the row of its old one stays until it is removed.
            let up = separate.iter().filter(|it| it.health == Health::Up && system.format().has::<15>());
            let up = BTreeSet::from_iter(up.map(|it| (&it.name, &it.address)));
            for holder in &separate {
                if holder.health == Health::Up || !up.contains(&(&holder.name, &holder.address)) {
                    past.note_node(system, &holder.name, "holder", holder.condition());
                }
            }
        }
        let staying = BTreeSet::from_iter(self.sessions.iter().map(|(id, _)| id.worker));
        for (id, row) in self.worker_rows.iter() {
            let condition = match row.presence {
                Presence::Lost if row.seen_at > before => "lost",
                _ if row.seen_at <= before && !staying.contains(id) => continue,
                _ if self.health.is_set_aside(*id) => "set aside",
                _ => "up",
            };
            past.note_node(system, &row.worker.node, "worker", condition);
        }
    }
}
