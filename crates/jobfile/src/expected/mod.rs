//! What a job must produce, computed without a cluster. It shares no code with the workers.
//!
//! One thread takes the tasks in an order that the graph allows, and plays their effects on a tree of
//! names, to learn which message and which written file each task is given. That needs no hashing, which
//! is most of the work, and is done afterwards on all cores, in waves of tasks that need nothing from
//! each other. A job with races has several right answers, of which this finds one.

mod hashing;
mod programs;
mod tree;

use crate::block::Block;
use crate::graph::{Graph, Index};
use crate::line::Definition;
use crate::names::{Key, Names};
use crate::{BLOCK_LINES, Error, source};
use foldhash::{HashMap, HashSet};
use hashing::{ExpectedTask, Known, Letter, Sum, Written};
use rayon::prelude::*;
use std::io::Read;
use std::mem;
use std::path::PathBuf;
use tablestack_protocol::Name;
use tablestack_protocol::files::FileError;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::tasks::{Outputs, Work};
use tree::{Place, Tree};

/// Hashing waits for this many tasks, so that its waves are wide.
const BATCH_TASKS: usize = 1 << 16;

#[derive(Default)]
pub struct Expected {
    pub digest: Digest,
    pub messages: u64,
    pub file_bytes: u64,
    pub(crate) tasks: Vec<ExpectedTask>,
    /// `(earlier, later)`, by `after` or by mail.
    pub(crate) edges: Vec<(Index, Index)>,
    indexes: Names<Index>,
    /// Every file that was ever written.
    written: Vec<Written>,
    tree: Tree,
}

/// A file that the job leaves behind.
#[derive(Clone, Debug)]
pub struct ExpectedFile {
    pub path: String,
    pub size: u64,
    pub hash: [u8; 32],
    pub(crate) writer: Index,
}

impl Expected {
    pub fn of(input: impl Read + Send + 'static) -> Result<Expected, Error> {
        Expected::running_programs(input, None)
    }

    /// With a `scratch` folder it runs the job's programs there, with this process's rights, and leaves their outputs.
    pub fn running_programs(
        input: impl Read + Send + 'static,
        scratch: Option<PathBuf>,
    ) -> Result<Expected, Error> {
        let mut player = Player { scratch, ..Player::default() };
        for block in source::in_parallel(input, BLOCK_LINES, |text| Block::parse(text, Box::new)) {
            player.add(block?)?;
        }
        player.graph.finish()?;
        player.hash()?;
        player.temporaries.retain(|place| !player.renamed.contains(&place.file));
        player.expected.tree.remove_temporaries(player.temporaries);
        Ok(Expected { indexes: player.graph.into_indexes(), ..player.expected })
    }

    pub fn task_count(&self) -> u64 {
        self.tasks.len() as u64
    }

    /// Each task's id and result.
    pub fn results(&self) -> impl Iterator<Item = (&str, &[u8; 32])> {
        self.tasks.iter().map(|task| (task.id.as_str(), &task.result))
    }

    /// The files that are there in the end, a directory at a time.
    pub fn files(&self) -> impl Iterator<Item = ExpectedFile> {
        self.tree.files().map(|(path, file)| {
            let Written { writer, size, hash, .. } = self.written[file];
            ExpectedFile { path, size, hash, writer }
        })
    }

    /// Each directory that is there in the end, and from which the job has deleted or moved names, with those in order.
    pub fn removed_names(&self) -> impl Iterator<Item = (String, Vec<Name>)> {
        self.tree.removed()
    }

    pub(crate) fn index_of(&self, id: &str) -> Option<Index> {
        self.indexes.get(Key::of(id)).copied()
    }
}

#[derive(Default)]
struct Player {
    expected: Expected,
    graph: Graph,
    scratch: Option<PathBuf>,
    /// Tasks that have been read but not played, with their receivers.
    waiting: HashMap<Index, (Box<Definition>, Vec<Index>)>,
    mail: HashMap<Index, Vec<Letter>>,
    /// Tasks that have been played but not hashed, by wave.
    waves: Vec<Vec<Sum>>,
    first_wave: u32,
    unhashed: usize,
    temporaries: Vec<Place>,
    /// The files that have been renamed. They are to last, even if they come back to their places.
    renamed: HashSet<usize>,
}

impl Player {
    fn add(&mut self, mut block: Block<Box<Definition>>) -> Result<(), Error> {
        let indexes = self.graph.add(&block)?;
        self.expected.tasks.resize(self.graph.len(), ExpectedTask::default());
        let index_of = |&local: &u32| indexes[local as usize];
        for (definition, ties) in mem::take(&mut block.payloads).into_iter().zip(&block.tasks) {
            let index = index_of(&ties.name);
            self.expected.edges.extend(block.after(ties).iter().map(|earlier| (index_of(earlier), index)));
            self.waiting.insert(index, (definition, block.receivers(ties).iter().map(index_of).collect()));
        }
        for position in 0..self.graph.newly_sound().len() {
            let index = self.graph.newly_sound()[position];
            let (definition, receivers) = self.waiting.remove(&index).expect("a sound task is defined");
            let task = definition.id.clone();
            self.require_playable(&definition)?;
            self.play(index, definition, &receivers).map_err(|cause| Error::TaskFails { task, cause })?;
            if self.unhashed >= BATCH_TASKS {
                self.hash()?;
            }
        }
        Ok(())
    }

    fn require_playable(&mut self, task: &Definition) -> Result<(), Error> {
        let (Work::Exec(program), Expected { tree, written, .. }) = (&task.work, &mut self.expected) else {
            return Ok(());
        };
        let has_no_bytes = |path| tree.read(path).is_ok_and(|file| !written[file].is_programs);
        match self.scratch {
            None => Err(Error::Unpredictable(task.id.clone())),
            Some(_) if programs::has_only_files(program) && !task.reads.iter().any(has_no_bytes) => Ok(()),
            Some(_) => Err(Error::Unrunnable(task.id.clone())),
        }
    }

    fn play(&mut self, index: Index, task: Box<Definition>, receivers: &[Index]) -> Result<(), FileError> {
        let Expected { tasks, edges, written, tree, messages, .. } = &mut self.expected;
        let (sleep_ms, outputs) = match &task.work {
            Work::Sim { sleep_ms, outputs } => (*sleep_ms, outputs),
            Work::Collect { outputs } => (0, outputs),
            Work::Exec(program) => (
                0,
                &Outputs {
                    writes: program.outputs.iter().map(|(_, path)| (path.clone(), 0)).collect(),
                    temporary: program.temporary.clone(),
                    deletes: program.deletes.clone(),
                    ..Outputs::default()
                },
            ),
            Work::Python { .. } => unreachable!("a job file has no functions"),
        };
        let is_programs = matches!(task.work, Work::Exec(_));
        let mail = self.mail.remove(&index).unwrap_or_default();
        let reads = task.reads.iter().map(|path| tree.read(path)).collect::<Result<Vec<_>, _>>()?;
        let first_file = written.len();
        for (path, size) in &outputs.writes {
            tree.write(path, written.len())?;
            written.push(Written { writer: index, is_programs, size: *size, hash: [0; 32] });
        }
        for path in &outputs.temporary {
            self.temporaries.push(tree.place_of(path)?);
        }
        for (from, to) in &outputs.renames {
            self.renamed.extend(tree.read(from.as_str()).ok());
            tree.rename(from, to)?;
        }
        outputs.deletes.iter().try_for_each(|path| tree.delete(path))?;
        for (send, (&receiver, &bytes)) in (0..).zip(receivers.iter().zip(&outputs.sends)) {
            self.mail.entry(receiver).or_default().push(Letter { sender: index, send, bytes });
            if edges.last() != Some(&(index, receiver)) {
                edges.push((index, receiver));
            }
        }
        *messages += receivers.len() as u64;

        let sources =
            mail.iter().map(|letter| letter.sender).chain(reads.iter().map(|&file| written[file].writer));
        let wave = sources.map(|source| tasks[source as usize].wave + 1).fold(self.first_wave, u32::max);
        tasks[index as usize] =
            ExpectedTask { id: task.id.clone(), result: [0; 32], sleep_ms, slots: task.slots, wave };
        let position = (wave - self.first_wave) as usize;
        self.waves.resize_with(self.waves.len().max(position + 1), Vec::new);
        self.waves[position].push(Sum { index, task, mail, reads, files: first_file..written.len() });
        self.unhashed += 1;
        Ok(())
    }

    fn hash(&mut self) -> Result<(), Error> {
        let expected = &mut self.expected;
        for wave in self.waves.drain(..) {
            let known = Known {
                tasks: &expected.tasks,
                written: &expected.written,
                scratch: self.scratch.as_deref(),
            };
            let outcomes: Result<Vec<_>, _> = wave.into_par_iter().map(|sum| sum.work_out(&known)).collect();
            for outcome in outcomes? {
                expected.tasks[outcome.index as usize].result = outcome.result;
                expected.digest.add(outcome.share);
                for (file, (hash, size)) in
                    expected.written[outcome.files].iter_mut().zip(outcome.file_hashes)
                {
                    (file.hash, file.size) = (hash, size);
                    expected.file_bytes = expected.file_bytes.saturating_add(size);
                }
            }
            self.first_wave += 1;
        }
        self.unhashed = 0;
        Ok(())
    }
}
