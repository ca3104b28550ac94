//! The formulas of `docs/jobs.md`. No message or file is ever kept: its bytes are derived from its
//! maker's result at the moment when they are hashed.

use super::programs;
use crate::Error;
use crate::graph::Index;
use crate::line::Definition;
use blake3::Hasher;
use std::ops::Range;
use std::path::Path;
use tablestack_protocol::Name;
use tablestack_protocol::jobs::Digest;
use tablestack_protocol::programs::Program;
use tablestack_protocol::tasks::Work;

pub(super) struct Letter {
    pub sender: Index,
    /// Its position among the sender's sends.
    pub send: u32,
    pub bytes: u32,
}

#[derive(Clone, Default)]
pub(crate) struct ExpectedTask {
    pub id: Name,
    pub result: [u8; 32],
    pub sleep_ms: u64,
    pub slots: u32,
    /// The wave in which it is hashed.
    pub(super) wave: u32,
}

pub(super) struct Written {
    pub writer: Index,
    pub is_programs: bool,
    pub size: u64,
    pub hash: [u8; 32],
}

/// The tasks and files of the earlier waves have their hashes.
pub(super) struct Known<'a> {
    pub tasks: &'a [ExpectedTask],
    pub written: &'a [Written],
    /// Where programs are run, if they may be.
    pub scratch: Option<&'a Path>,
}

/// A task, with all that it is given. Files are positions in [`Known::written`].
pub(super) struct Sum {
    pub index: Index,
    pub task: Box<Definition>,
    pub mail: Vec<Letter>,
    pub reads: Vec<usize>,
    pub files: Range<usize>,
}

pub(super) struct Outcome {
    pub index: Index,
    pub result: [u8; 32],
    pub share: Digest,
    pub files: Range<usize>,
    /// Each with its file's size.
    pub file_hashes: Vec<([u8; 32], u64)>,
}

impl Sum {
    pub fn work_out(mut self, known: &Known) -> Result<Outcome, Error> {
        let mut hasher = Hasher::new();
        hasher.update(self.task.id.as_bytes()).update(&[0]);
        match &self.task.work {
            Work::Sim { .. } => {
                self.mail.sort_by_key(|letter| known.tasks[letter.sender as usize].id.as_str());
                self.mail.iter().for_each(|letter| letter.record_into(&mut hasher, known));
                for &file in &self.reads {
                    hasher.update(&known.written[file].hash);
                }
            }
            Work::Collect { .. } => {
                let mut state = Digest::default();
                for letter in &self.mail {
                    let mut record = Hasher::new();
                    letter.record_into(&mut record, known);
                    state.add(Digest(record.finalize().into()));
                }
                hasher.update(&state.0);
            }
            Work::Exec(program) => return self.run(program, hasher, known),
            Work::Python { .. } => unreachable!("a job file has no functions"),
        }
        let result = hasher.finalize().into();
        let file_hashes = (0..).zip(&known.written[self.files.clone()]).map(|(write, file)| {
            derive_into(hasher.reset(), &result, b'f', write, file.size);
            (hasher.finalize().into(), file.size)
        });
        Ok(self.outcome(result, file_hashes.collect()))
    }

    fn run(&self, program: &Program, mut hasher: Hasher, known: &Known) -> Result<Outcome, Error> {
        let task = &self.task.id;
        let scratch = known.scratch.ok_or_else(|| Error::Unpredictable(task.clone()))?;
        let (slots, memory_mb) = (self.task.slots, self.task.needs.amounts.memory_mb);
        let outputs =
            programs::run(scratch, task, slots, memory_mb, program, &self.reads, self.files.clone())
                .map_err(|cause| Error::ProgramFails { task: task.clone(), cause })?;
        outputs.iter().for_each(|(hash, _)| _ = hasher.update(hash));
        Ok(self.outcome(hasher.finalize().into(), outputs))
    }

    fn outcome(&self, result: [u8; 32], file_hashes: Vec<([u8; 32], u64)>) -> Outcome {
        let share = Digest::of_task(&self.task.id, &result);
        Outcome { index: self.index, result, share, file_hashes, files: self.files.clone() }
    }
}

impl Letter {
    fn record_into(&self, hasher: &mut Hasher, known: &Known) {
        let sender = &known.tasks[self.sender as usize];
        hasher.update(sender.id.as_bytes()).update(&[0]).update(&self.bytes.to_le_bytes());
        derive_into(hasher, &sender.result, b'm', self.send, self.bytes.into());
    }
}

fn derive_into(hasher: &mut Hasher, result: &[u8; 32], tag: u8, position: u32, mut bytes: u64) {
    let mut source =
        Hasher::new().update(result).update(&[tag]).update(&position.to_le_bytes()).finalize_xof();
    let mut buffer = vec![0; bytes.min(64 << 10) as usize];
    while bytes > 0 {
        buffer.truncate(bytes.min(64 << 10) as usize);
        source.fill(&mut buffer);
        hasher.update(&buffer);
        bytes -= buffer.len() as u64;
    }
}
