//! Tasks whose lists are too long for one call, one row or one assignment.
//!
//! A line of a job file may have millions of paths. Its [`Spec`] is then cut into *sections* of at most
//! [`MAX_SECTION_BYTES`], which are submitted, kept and read by the worker one by one. The task exists once its
//! partition has them all.

use crate::Time;
use crate::codec::Encoded;
use crate::exchange::{Input, LeaseProof};
use crate::limits::MAX_SECTION_BYTES;
use crate::path::Paths;
use crate::tasks::{Section, Spec, TaskRefs};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{iter, mem};

/// The longest encoding of a receiver.
const RECEIVER_BYTES: usize = 8;

/// Reads one section of a lease's assignment. The first came with the lease.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSection {
    pub lease: LeaseProof,
    pub index: u32,
    /// How many inputs the sections before it have.
    pub inputs_before: u32,
}

/// What a section adds to each list of an [`Assignment`](crate::exchange::Assignment).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Continuation {
    pub work: Bytes,
    pub receivers: TaskRefs,
    pub inputs: Vec<Input>,
    /// Empty unless the task is a program.
    pub input_times: Vec<Time>,
}

impl Spec {
    /// The size of its work, its reads and its receivers.
    pub fn list_bytes(&self) -> usize {
        self.work.bytes().len() + self.reads.bytes() + self.receivers.len() * RECEIVER_BYTES
    }

    pub fn needs_sections(&self) -> bool {
        self.list_bytes() > MAX_SECTION_BYTES
    }

    /// Each section has a stretch of one list, and all of the other fields. The first has the start of the work.
    pub fn into_sections(mut self) -> Vec<Spec> {
        let (mut work, reads) = (mem::take(&mut self.work).bytes().clone(), mem::take(&mut self.reads));
        let receivers = mem::take(&mut self.receivers);
        let mut sections = Vec::new();
        while sections.is_empty() || !work.is_empty() {
            let stretch = work.split_to(work.len().min(MAX_SECTION_BYTES));
            sections.push(Spec { work: Encoded::from_bytes(stretch), ..self.clone() });
        }
        sections.extend(stretches(&reads).map(|reads| Spec { reads, ..self.clone() }));
        for stretch in receivers.chunks(MAX_SECTION_BYTES / RECEIVER_BYTES) {
            sections.push(Spec { receivers: stretch.into(), ..self.clone() });
        }
        let count = sections.len() as u32;
        for (index, spec) in (0..).zip(&mut sections) {
            spec.section = Some(Section { index, count });
        }
        sections
    }
}

/// As many of the paths at a time as fit in a section.
fn stretches(paths: &Paths) -> impl Iterator<Item = Paths> {
    let mut rest = paths.iter().peekable();
    iter::from_fn(move || {
        let first = rest.next()?;
        let mut bytes = first.len() + 1;
        let more = iter::from_fn(|| {
            rest.next_if(|path| {
                bytes += path.len() + 1;
                bytes <= MAX_SECTION_BYTES
            })
        });
        Some(iter::once(first).chain(more).collect())
    })
}
