//! The sections of long tasks.
//!
//! They have a table of their own, where they never change. So a task's row stays small enough to be copied
//! whenever one of its million prerequisites ends. The row has the first section, and all the receivers.

use crate::protocol::TaskNumber;
use crate::protocol::tasks::{Section, Spec};
use tablestack_tables::{FrozenTables, Tree};

#[derive(Clone, Default, FrozenTables)]
pub struct Sections {
    /// The sections of the tasks whose lists are too long for a row. They are masked, since they may hold `env`.
    #[table]
    pub(crate) rows: Tree<(TaskNumber, u32), Spec>,
    /// How many sections have arrived, for each task that still lacks some.
    #[table]
    arrived: Tree<TaskNumber, u32>,
}

impl Sections {
    /// Takes a task's specification, or a section of that. Returns what belongs in its row, once it is complete.
    pub(crate) fn keep(&mut self, number: TaskNumber, spec: Spec) -> Option<Spec> {
        match spec.section {
            Some(section) => self.add(number, section, spec),
            None if spec.needs_sections() => {
                self.remove(number);
                spec.into_sections().into_iter().filter_map(|section| self.keep(number, section)).last()
            }
            None => Some(spec),
        }
    }

    fn add(&mut self, number: TaskNumber, Section { index, count }: Section, spec: Spec) -> Option<Spec> {
        let is_new = self.rows.insert((number, index), spec).is_none();
        let arrived = self.arrived.get_or_insert_with(&number, || 0);
        *arrived += u32::from(is_new);
        if *arrived < count {
            return None;
        }
        let section = self.arrived.remove(&number).map(|count| Section { index: 0, count });
        let receivers = self.of(number).flat_map(|section| &section.receivers).copied().collect();
        Some(Spec { section, receivers, reads: Default::default(), ..self.of(number).next()?.clone() })
    }

    pub(crate) fn of(&self, number: TaskNumber) -> impl Iterator<Item = &Spec> {
        self.rows
            .iter_from(&(number, 0))
            .map_while(move |((of, _), section)| (*of == number).then_some(section))
    }

    pub(crate) fn remove(&mut self, number: TaskNumber) {
        self.arrived.remove(&number);
        self.rows.drain_from(&(number, 0), |key| key.0 == number, |_, _| {});
    }
}
