//! Finds likely mistakes in a valid job: a reader that does not wait for its writer, and two writers of one path.
//!
//! A rename's target or an output folder counts as written, with all below it. If the job deletes or moves a path, or a directory
//! above it, the path may rightly be written again. Then only tasks that the graph leaves unordered are reported.

use crate::block::Block;
use crate::graph::{Graph, Index};
use crate::line::Definition;
use crate::reach::Reach;
use crate::{BLOCK_LINES, Error, source};
use foldhash::{HashMap, HashSet};
use rayon::slice::ParallelSliceMut;
use std::io::Read;
use std::iter;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tablestack_protocol::targets::{Target, Verb};
use tablestack_protocol::{Name, path};

/// A job with more tasks, edges and paths than this, taken together, is not searched.
const MAX_ENTRIES: usize = 8_000_000;
/// Some graphs would take quadratic time.
const MAX_STEPS: usize = 200_000_000;
const MAX_WARNINGS: usize = 20;

#[derive(Debug, Default)]
pub struct Findings {
    pub tasks: u64,
    /// The first few.
    pub warnings: Vec<String>,
    pub warning_count: u64,
    /// False if the job was too large to be searched to the end.
    pub is_complete: bool,
}

/// Like [`check`](crate::check), and looks for hazards too.
pub fn find(input: impl Read + Send + 'static) -> Result<Findings, Error> {
    let (mut graph, mut job, is_too_large) =
        (Graph::default(), Some(Job::default()), Arc::new(AtomicBool::new(false)));
    let skips_paths = is_too_large.clone();
    let blocks = source::in_parallel(input, BLOCK_LINES, move |text| {
        Block::parse(text, |task| if skips_paths.load(Relaxed) { Vec::new() } else { paths_of(&task) })
    });
    for block in blocks {
        let block = block?;
        let indexes = graph.add(&block)?;
        if let Some(job) = &mut job {
            job.add(block, &indexes, &graph);
        }
        if job.take_if(|job| job.tasks.len() + job.edges.len() + job.uses.len() > MAX_ENTRIES).is_some() {
            is_too_large.store(true, Relaxed);
        }
    }
    let findings = Findings { tasks: graph.finish()?, ..Findings::default() };
    let Some(Job { tasks, edges, uses, .. }) = job else { return Ok(findings) };
    let mut search = Search { reach: Reach::new(tasks.len(), edges, MAX_STEPS), tasks, findings };
    search.findings.is_complete = search.all_paths(uses).is_some();
    Ok(search.findings)
}

fn paths_of(task: &Definition) -> Vec<(Name, Verb)> {
    let named = task.work.targets().map(|(target, verb)| match target {
        Target::Path(path) => (path.as_str().into(), verb),
        Target::Url(url) => (url.copy().as_str().into(), verb),
    });
    task.reads.iter().map(|path| (path.into(), Verb::Reads)).chain(named).collect()
}

#[derive(Clone, Default)]
struct Task {
    id: Name,
    line: u32,
    /// Its position in an order that the graph allows.
    rank: u32,
}

struct Use {
    path: Name,
    verb: Verb,
    task: Index,
}

#[derive(Default)]
struct Job {
    tasks: Vec<Task>,
    ranked: u32,
    /// `(earlier, later)`, by `after` or by a message.
    edges: Vec<(Index, Index)>,
    uses: Vec<Use>,
}

impl Job {
    fn add(&mut self, mut block: Block<Vec<(Name, Verb)>>, indexes: &[Index], graph: &Graph) {
        self.tasks.resize(graph.len(), Task::default());
        for (paths, ties) in std::mem::take(&mut block.payloads).into_iter().zip(&block.tasks) {
            let task = indexes[ties.name as usize];
            self.tasks[task as usize] = Task { id: block.name(ties.name).clone(), line: ties.line, rank: 0 };
            self.edges.extend(block.after(ties).iter().map(|&earlier| (indexes[earlier as usize], task)));
            self.edges.extend(block.receivers(ties).iter().map(|&later| (task, indexes[later as usize])));
            self.uses.extend(paths.into_iter().map(|(path, verb)| Use { path, verb, task }));
        }
        for &task in graph.newly_sound() {
            self.tasks[task as usize].rank = self.ranked;
            self.ranked += 1;
        }
    }
}

/// Its methods give `None` when the search has run out of steps.
struct Search {
    tasks: Vec<Task>,
    reach: Reach,
    findings: Findings,
}

impl Search {
    fn all_paths(&mut self, mut uses: Vec<Use>) -> Option<()> {
        let order = |it: &Use| (self.rank(it.task), it.verb);
        uses.par_sort_unstable_by(|one, other| {
            one.path.cmp(&other.path).then_with(|| order(one).cmp(&order(other)))
        });
        let with_verb = |verb| uses.iter().filter(move |it| it.verb == verb);
        let removed: HashSet<_> = with_verb(Verb::Removes).map(|it| it.path.as_str()).collect();
        let [readers_of_all, writers_of_all] = [Verb::ReadsAll, Verb::WritesAll].map(|verb| {
            let mut tasks = HashMap::<_, Vec<_>>::default();
            with_verb(verb).for_each(|it| tasks.entry(it.path.as_str()).or_default().push(it.task));
            tasks
        });

        for uses in uses.chunk_by(|one, other| one.path == other.path) {
            let path = uses[0].path.as_str();
            let upward = || iter::successors(Some(path), |path| Some(path::split(path)?.0));
            let writes = uses.iter().filter(|it| matches!(it.verb, Verb::Writes | Verb::WritesAll));
            let writers = Vec::from_iter(writes.map(|it| it.task));
            let is_reused = || upward().any(|path| removed.contains(path));
            for pair in writers.windows(2) {
                if !(is_reused() && self.are_ordered(pair[0], pair[1])?) {
                    self.warn(pair[1], pair[0], |other| format!("it writes {path}, and so does {other}"));
                }
            }
            for &writer in &writers {
                for &reader in upward().skip(1).filter_map(|path| readers_of_all.get(path)).flatten() {
                    if !self.are_ordered(writer, reader)? && !self.are_ordered(reader, writer)? {
                        self.reader(path, reader, &[writer], false)?;
                        break;
                    }
                }
            }
            let sources = if writers.is_empty() {
                upward().find_map(|path| writers_of_all.get(path))
            } else {
                Some(&writers)
            };
            let Some(sources) = sources else { continue };
            for reader in uses.iter().filter(|it| matches!(it.verb, Verb::Reads | Verb::ReadsAll)) {
                self.reader(path, reader.task, sources, is_reused())?;
            }
        }
        Some(())
    }

    /// The `writers` are in order of rank, so only the two beside the reader need a look.
    fn reader(&mut self, path: &str, reader: Index, writers: &[Index], is_reused: bool) -> Option<()> {
        let (before, after) =
            writers.split_at(writers.partition_point(|&it| self.rank(it) < self.rank(reader)));
        let writer = match (before.last(), after.first()) {
            (Some(&writer), _) if !self.reach.waits_for(reader, writer)? => writer,
            (None, Some(&writer)) if !is_reused => writer,
            (_, Some(&writer)) if !self.are_ordered(reader, writer)? => writer,
            _ => return Some(()),
        };
        self.warn(reader, writer, |other| match reader == writer {
            true => format!("it reads {path} and also writes it, but an output must be a new file"),
            false => format!("it reads {path}, but does not wait for {other}, which writes it; use `after`"),
        });
        Some(())
    }

    fn are_ordered(&mut self, earlier: Index, later: Index) -> Option<bool> {
        Some(earlier == later || self.reach.waits_for(later, earlier)?)
    }

    fn rank(&self, task: Index) -> u32 {
        self.tasks[task as usize].rank
    }

    fn warn(&mut self, task: Index, other: Index, describe: impl FnOnce(String) -> String) {
        self.findings.warning_count += 1;
        if self.findings.warnings.len() < MAX_WARNINGS {
            let [task, other] = [task, other].map(|it| &self.tasks[it as usize]);
            let hazard = describe(format!("task {:?} (line {})", other.id, other.line));
            self.findings.warnings.push(format!("line {}, task {:?}: {hazard}", task.line, task.id));
        }
    }
}
