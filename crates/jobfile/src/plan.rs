//! Turns a job file into the calls that submit it.
//!
//! The file is [parsed](parse) in blocks, which a [`Planner`] takes in order. A plan depends on nothing but
//! the file, what the job's row fixes, and the [`Advice`] for each block, which is pinned with the block's hash.
//! A resumed submission therefore makes the very same chunks again, and the partitions drop those that they have.

use crate::block::Block;
use crate::flaw::{Error, Flaw, Problem};
use crate::graph::Graph;
use crate::lookahead::{Held, Lookahead};
use crate::needs::require_known;
use crate::outside::{OUTSIDE_FORMAT, transfers};
use crate::placement::{Placement, Position, TaskAddress};
use crate::source::{self, Text};
use crate::usage::{Usage, UsageBuilder};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::io::{self, Read};
use std::mem;
use tablestack_protocol::Name;
use tablestack_protocol::codec::{self, Encoded};
use tablestack_protocol::jobs::{Advice, BlockHash, Job};
use tablestack_protocol::limits::{CALL_BYTES, MAX_TASK_NUMBER};
use tablestack_protocol::tasks::{NewTask, Spec, Submit, Work};
use tablestack_protocol::{Format, JobId, PartitionId, TaskRef};

pub use crate::source::PLAN_VERSION;

/// Generous sizes of the encodings, by which chunks are cut.
const TASK_BYTES: usize = 24;
const EDGE_BYTES: usize = 10;

#[derive(Debug)]
pub struct Chunk {
    pub partition: PartitionId,
    /// About the size of the encoded call.
    pub bytes: usize,
    pub call: Submit,
}

/// A block whose tasks have their places.
#[derive(Debug)]
pub struct Placed {
    pub tasks: u32,
    pub chunks: Vec<Chunk>,
}

/// A block whose tasks have no places yet.
pub struct Parsed {
    pub hash: BlockHash,
    pub bytes: usize,
    pub burden: Burden,
    block: Block<NewTask>,
    usage: Usage,
    has_needs: bool,
}

/// What some tasks' lines tell of the work that they will give their workers.
#[derive(Clone, Copy, Default)]
pub struct Burden {
    pub written_bytes: u64,
    pub programs: u64,
}

impl Burden {
    fn of(work: &Work) -> Burden {
        match work {
            Work::Sim { outputs, .. } | Work::Collect { outputs } => {
                let written_bytes = outputs.writes.iter().fold(0, |sum: u64, it| sum.saturating_add(it.1));
                Burden { written_bytes, programs: 0 }
            }
            Work::Exec(_) | Work::Python { .. } => Burden { written_bytes: 0, programs: 1 },
        }
    }

    pub fn add(&mut self, more: Burden) {
        self.written_bytes = self.written_bytes.saturating_add(more.written_bytes);
        self.programs += more.programs;
    }
}

impl Parsed {
    /// Finds the first task that needs a resource which is not among those that are `known`.
    pub fn check_resources(&self, known: &BTreeSet<Name>) -> Result<(), Flaw> {
        self.block.tasks.iter().zip(&self.block.payloads).take_while(|_| self.has_needs).try_for_each(
            |(ties, task)| {
                require_known(&task.spec.needs, known)
                    .map_err(|why| Flaw::new(ties.line, &task.id, Problem::BadLine(why)))
            },
        )
    }

    pub fn tasks(&self) -> u32 {
        self.block.tasks.len() as u32
    }
}

/// What a job's row fixes of the way in which its file is cut.
#[derive(Clone, Copy)]
pub struct Cutting {
    pub block_lines: u32,
    /// The format of the tasks' work, whose size decides where chunks and sections end. It never follows the cluster's
    /// format, or an upgrade would give a saved chunk's number to other tasks.
    pub format: Format,
}

/// The format of the work of new jobs. Work with a newer field would need a format of its own, in [`Cutting::encode`].
pub const WORK_FORMAT: Format = Format(12);

impl From<u32> for Cutting {
    fn from(block_lines: u32) -> Cutting {
        Cutting { block_lines, format: WORK_FORMAT }
    }
}

impl From<&Job> for Cutting {
    /// A job from format 11 is known by the fields that its row lacks. A submitter of format 12 that had no login name
    /// looks the same, so the partitions refuse a chunk that does not fit those that they have.
    fn from(job: &Job) -> Cutting {
        let format = if job.submitted_by.is_some() || job.reuses { WORK_FORMAT } else { Format(11) };
        Cutting { block_lines: job.block_lines, format }
    }
}

impl Cutting {
    fn encode(self, work: &Work, buffer: &mut Vec<u8>) {
        let fits = |format: Format| format.during(|| Encoded::new(work)).decode().as_ref() == Ok(work);
        let format = if self.format < WORK_FORMAT && fits(self.format) { self.format } else { WORK_FORMAT };
        let format = transfers(work).map_or(format, |_| OUTSIDE_FORMAT);
        format.during(|| codec::encode_versioned_into(work, buffer));
    }
}

/// Parses on the calling thread alone.
pub fn parse<'a>(
    input: impl Read + 'a,
    cutting: impl Into<Cutting>,
) -> impl Iterator<Item = io::Result<Parsed>> {
    let cutting = cutting.into();
    source::texts(input, cutting.block_lines).map(move |text| text.map(|text| prepare(&text, cutting)))
}

/// Makes the same blocks as [`parse`], on all cores.
pub fn parse_in_parallel(
    input: impl Read + Send + 'static,
    cutting: impl Into<Cutting>,
) -> impl Iterator<Item = io::Result<Parsed>> {
    let cutting = cutting.into();
    source::in_parallel(input, cutting.block_lines, move |text| prepare(text, cutting))
}

/// Makes a block's tasks, complete but for their own places and their receivers'.
fn prepare(text: &Text, cutting: Cutting) -> Parsed {
    let (mut works, mut ends) = (Vec::with_capacity(text.len() / 2), Vec::with_capacity(text.line_count));
    let (mut usage, mut burden) = (UsageBuilder::default(), Burden::default());
    let mut block = Block::parse(text, |task| {
        usage.add(&task);
        burden.add(Burden::of(&task.work));
        cutting.encode(&task.work, &mut works);
        ends.push(works.len());
        let (priority, retries, in_steps) =
            (task.priority, task.retries, matches!(task.work, Work::Collect { .. }));
        let spec =
            Spec { priority, retries, in_steps, reads: task.reads, needs: task.needs, ..Spec::default() };
        NewTask { number: 0, id: task.id, slots: task.slots, spec }
    });
    block.drop_misleading_groups();
    let (works, mut start) = (Bytes::from(works), 0);
    for (task, end) in block.payloads.iter_mut().zip(ends) {
        task.spec.work = Encoded::from_bytes(works.slice(mem::replace(&mut start, end)..end));
    }
    let has_needs = block.payloads.iter().any(|task| !task.spec.needs.is_empty());
    Parsed { hash: text.hash(), bytes: text.len(), burden, block, usage: usage.finish(), has_needs }
}

/// Plans a whole file, and spares nobody.
pub fn whole(
    job: JobId,
    partitions: &[PartitionId],
    blocks: impl Iterator<Item = io::Result<Parsed>>,
) -> Result<Vec<Placed>, Error> {
    let (mut planner, mut placed) = (Planner::new(job, partitions), Vec::new());
    let advice = Advice { may_wait: true, follows_names: true, ..Advice::default() };
    for block in blocks {
        placed.extend(planner.add(block?, &advice)?);
    }
    planner.finish()?;
    Ok(placed)
}

pub struct Planner {
    graph: Graph,
    lookahead: Lookahead,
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
            lookahead: Lookahead::default(),
            placement: Placement::new(partitions.len(), job.0 as usize),
            filling: partitions.iter().map(|&partition| Chunk::new(job, partition, 0)).collect(),
            full: Vec::new(),
        }
    }

    /// Takes the file's next block, and returns those that can now be sent. After a flaw the planner is of no more use.
    pub fn add(
        &mut self,
        Parsed { block, usage, bytes, .. }: Parsed,
        advice: &Advice,
    ) -> Result<Vec<Placed>, Flaw> {
        let indexes = self.graph.add(&block)?;
        self.placement.use_only(&advice.used);
        if !self.lookahead.is_long() {
            self.placement.spare(&advice.spared, block.tasks.len());
        }
        self.placement.define(&block, advice.follows_names.then_some(&usage), &indexes, self.graph.len());
        self.lookahead.hold(Held { block, indexes, bytes }, advice.may_wait);

        let mut placed = Vec::new();
        while let Some(held) = self.lookahead.release(|indexes| self.placement.awaited(indexes)) {
            placed.push(self.sort_into_chunks(held)?);
        }
        Ok(placed)
    }

    /// Checks what only the whole file can show, and returns the number of its tasks. If it is valid, no task is
    /// awaited, so no block is held any more.
    pub fn finish(&mut self) -> Result<u64, Flaw> {
        self.graph.finish()
    }

    fn sort_into_chunks(&mut self, Held { mut block, indexes, .. }: Held) -> Result<Placed, Flaw> {
        let places = self.placement.settle(&block, &indexes);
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
            if !spec.needs_sections() {
                self.put(place.position, task);
                continue;
            }
            for spec in mem::take(spec).into_sections() {
                self.put(place.position, NewTask { spec, ..task.clone() });
            }
        }
        self.full.extend(self.filling.iter_mut().filter(|chunk| chunk.bytes > 0).map(Chunk::cut));
        Ok(Placed { tasks: block.tasks.len() as u32, chunks: mem::take(&mut self.full) })
    }

    fn reference(&self, place: TaskAddress) -> TaskRef {
        TaskRef { partition: self.filling[place.position as usize].partition, number: place.number }
    }

    fn put(&mut self, position: Position, task: NewTask) {
        self.room(position, TASK_BYTES + task.id.len() + task.spec.list_bytes() + task.spec.needs.bytes())
            .tasks
            .push(task);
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
        Chunk {
            partition,
            bytes: 0,
            call: Submit { job, reuses: false, chunk, tasks: Vec::new(), edges: Vec::new() },
        }
    }

    /// Takes this chunk, and leaves the partition's next in its place.
    fn cut(&mut self) -> Chunk {
        mem::replace(self, Chunk::new(self.call.job, self.partition, self.call.chunk + 1))
    }
}
