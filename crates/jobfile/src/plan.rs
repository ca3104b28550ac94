//! Turns a job file into the calls that submit it.
//!
//! The file is [parsed](parse) in blocks, which a [`Planner`] takes in order. A plan depends on nothing but
//! the file, what the job's row fixes, and who is spared in each block, which is pinned with the block's hash.
//! A resumed submission therefore makes the very same chunks again, and the partitions drop those that they have.

use crate::block::Block;
use crate::flaw::{Flaw, Problem};
use crate::graph::Graph;
use crate::placement::{Place, Placement, Position};
use crate::source::{self, Text};
use bytes::Bytes;
use std::io::{self, BufRead};
use std::mem;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::jobs::BlockHash;
use tablestack_protocol::limits::{CALL_BYTES, MAX_TASK_NUMBER};
use tablestack_protocol::tasks::{NewTask, Spec, Submit, Work};
use tablestack_protocol::{JobId, PartitionId, TaskRef};

/// Raise this whenever a file's plan changes. It is part of each block's hash, so a submission cannot be
/// resumed by a program that would place its tasks differently.
pub const PLAN_VERSION: u32 = 3;

/// Generous sizes of the encodings, by which chunks are cut.
const TASK_BYTES: usize = 24;
const REFERENCE_BYTES: usize = 6;
const EDGE_BYTES: usize = 10;

#[derive(Debug)]
pub struct Chunk {
    pub partition: PartitionId,
    /// About the size of the encoded call.
    pub bytes: usize,
    pub call: Submit,
}

/// A block whose tasks have no places yet.
pub struct Parsed {
    pub hash: BlockHash,
    pub bytes: usize,
    block: Block<NewTask>,
}

impl Parsed {
    pub fn tasks(&self) -> u32 {
        self.block.tasks.len() as u32
    }
}

/// Parses on the calling thread alone.
pub fn parse(input: impl BufRead, block_lines: u32) -> impl Iterator<Item = io::Result<Parsed>> {
    source::texts(input, block_lines).map(|text| text.map(|text| prepare(&text)))
}

/// Makes the same blocks as [`parse`], on all cores.
pub fn parse_in_parallel(
    input: impl BufRead + Send + 'static,
    block_lines: u32,
) -> impl Iterator<Item = io::Result<Parsed>> {
    source::in_parallel(input, block_lines, prepare)
}

/// Makes a block's tasks, complete but for their own places and their receivers'.
fn prepare(text: &Text) -> Parsed {
    let (mut works, mut ends) = (Vec::new(), Vec::new());
    let mut block = Block::parse(text, |task| {
        codec::encode_into(&task.work, &mut works);
        ends.push(works.len());
        let (priority, retries, in_steps) =
            (task.priority, task.retries, matches!(task.work, Work::Collect { .. }));
        let spec = Spec { priority, retries, in_steps, reads: task.reads, ..Spec::default() };
        NewTask { number: 0, id: task.id, slots: task.slots, spec }
    });
    block.drop_misleading_groups();
    let (works, mut start) = (Bytes::from(works), 0);
    for (task, end) in block.payloads.iter_mut().zip(ends) {
        task.spec.work = Encoded::from_bytes(works.slice(mem::replace(&mut start, end)..end));
    }
    Parsed { hash: text.hash(), bytes: text.len(), block }
}

pub struct Planner {
    graph: Graph,
    placement: Placement,
    /// The chunk that is being filled for each partition.
    filling: Vec<Chunk>,
    full: Vec<Chunk>,
}

impl Planner {
    /// A job has at least one partition.
    pub fn new(job: JobId, partitions: &[PartitionId]) -> Planner {
        Planner {
            graph: Graph::default(),
            placement: Placement::new(partitions.len(), job.0 as usize),
            filling: partitions.iter().map(|&partition| Chunk::new(job, partition, 0)).collect(),
            full: Vec::new(),
        }
    }

    /// Takes the file's next block, and returns its chunks. After a flaw the planner is of no more use.
    pub fn add(&mut self, Parsed { mut block, .. }: Parsed, spared: &[u16]) -> Result<Vec<Chunk>, Flaw> {
        let indexes = self.graph.add(&block)?;
        self.placement.spare(spared, block.tasks.len());
        let places = self.placement.place(&block, &indexes, self.graph.len());
        if let Some(last) = block.tasks.last().filter(|_| self.placement.most_tasks() >= MAX_TASK_NUMBER) {
            return Err(Flaw::new(last.line, block.name(last.name), Problem::TooManyTasks));
        }
        for (mut task, ties) in mem::take(&mut block.payloads).into_iter().zip(&block.tasks) {
            let (place, after) = (places[ties.name as usize], block.after(ties));
            let later = self.reference(place);
            for earlier in after.iter().map(|&earlier| places[earlier as usize]) {
                self.room(earlier.position, EDGE_BYTES).edges.push((earlier.number, later));
            }
            let spec = &mut task.spec;
            (task.number, spec.after, spec.messages) = (place.number, after.len() as u32, ties.messages);
            spec.receivers
                .extend(block.receivers(ties).iter().map(|&to| self.reference(places[to as usize])));
            let lists = spec.reads.bytes() + spec.work.bytes().len() + spec.receivers.len() * REFERENCE_BYTES;
            self.room(place.position, TASK_BYTES + task.id.len() + lists).tasks.push(task);
        }
        self.full.extend(self.filling.iter_mut().filter(|chunk| chunk.bytes > 0).map(Chunk::cut));
        Ok(mem::take(&mut self.full))
    }

    /// Checks what only the whole file can show, and returns the number of its tasks.
    pub fn finish(&mut self) -> Result<u64, Flaw> {
        self.graph.finish()
    }

    fn reference(&self, place: Place) -> TaskRef {
        TaskRef { partition: self.filling[place.position as usize].partition, number: place.number }
    }

    /// A call for this partition, with room for `bytes` more.
    fn room(&mut self, position: Position, bytes: usize) -> &mut Submit {
        let chunk = &mut self.filling[position as usize];
        if chunk.bytes > 0 && chunk.bytes + bytes > CALL_BYTES {
            self.full.push(chunk.cut());
        }
        chunk.bytes += bytes;
        &mut chunk.call
    }
}

impl Chunk {
    fn new(job: JobId, partition: PartitionId, chunk: u32) -> Chunk {
        Chunk { partition, bytes: 0, call: Submit { job, chunk, tasks: Vec::new(), edges: Vec::new() } }
    }

    /// Takes this chunk, and leaves the partition's next in its place.
    fn cut(&mut self) -> Chunk {
        mem::replace(self, Chunk::new(self.call.job, self.partition, self.call.chunk + 1))
    }
}
