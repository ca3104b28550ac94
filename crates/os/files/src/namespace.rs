//! What the file service offers to other services.
//!
//! A caller sees transactions that succeed, are refused or must wait. It sees no loan, lock or cache. The file
//! service never calls back: when a wait ends, the caller finds that among the [`Woken`].

use crate::commits::{Loss, Reuse, Touch, Unapplied};
use crate::sharing::likely_readers;
use crate::tables::{Files, Purpose, ReadSet, Temporary, Trail, TxnTimestamp, Woken};
use crate::transaction::{Changes, Plan, Stop};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;
use tablestack_engine::{System, Txn};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::FileOp;
use tablestack_protocol::{
    Inode, JobId, LeaseId, PartitionId, Path, SessionId, Since, TaskNumber, TaskRef, Time, path,
};
use tablestack_tables::{Persist, Sweep};

/// If a commit has more new files than this, their names are not sent home at once. They go later, as idle loans.
const FILES_SENT_HOME: usize = 1 << 10;

/// The way to names. It gives no access to their tables.
pub struct Namespace<'a>(pub(crate) &'a mut Files);

/// The files that a task's reads named when it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inputs {
    /// These are copies, not counted references.
    pub files: Arc<[(Inode, Content)]>,
    /// The time of each file, if the times were asked for.
    #[serde(with = "Since::<12>")]
    pub times: Option<Arc<[Time]>>,
    /// While this holds, the reads still name those files.
    #[serde(skip)]
    read_set: ReadSet,
}

/// What an attempt's changes have come to.
pub struct Committed {
    /// Whether a changed name is at home elsewhere.
    pub is_remote: bool,
    pub temporaries: Vec<Temporary>,
    /// Set if the attempt [is traced](Attempt::is_traced).
    pub touches: Option<Vec<Touch>>,
}

/// A task that is about to start.
pub struct Starter<'a> {
    pub job: JobId,
    pub task: TaskNumber,
    /// Set if it waits for its inputs.
    pub parked: Option<TxnTimestamp>,
    /// What its walks have brought back so far.
    pub trails: &'a [Trail],
    /// A program is told its inputs' times, and does not read what has replaced an output of its job.
    pub is_program: bool,
    /// It is refused if one of these exists.
    pub outputs: &'a [Path],
}

/// An attempt that has ended.
pub struct Attempt<'a, D> {
    pub job: JobId,
    pub task: TaskNumber,
    pub session: SessionId,
    pub lease_id: LeaseId,
    /// Set if its commit has been tried before.
    pub parked: Option<TxnTimestamp>,
    pub inputs: &'a Inputs,
    /// What the task's walks have brought back before it started.
    pub trails: &'a [Trail],
    /// Whether its job reuses outputs, and so replaces the stale ones.
    pub reuses: bool,
    /// Whether it comes after a program or a function.
    pub has_lineage: bool,
    /// Whether another task of its job may have owed it a file.
    pub waits: bool,
    /// Set if its job reuses, and it is a program or a function that has succeeded.
    pub reuse: Option<Reuse<'a>>,
    pub losses: Vec<Loss<'a>>,
    /// The paths that its job was given.
    pub given: &'a [Path],
    /// Whether its lineage is to be recorded.
    pub is_traced: bool,
    /// If its task will be done: the partition of each task that waits for it. They may be about to read its files.
    pub dependants: Option<D>,
}

impl<'a> From<&'a mut Files> for Namespace<'a> {
    fn from(files: &'a mut Files) -> Namespace<'a> {
        Namespace(files)
    }
}

impl Namespace<'_> {
    /// Finds the files that a task `reads`. `consumed` gives the paths that it has declared it will move or delete.
    pub fn find_inputs<'p, R: Iterator<Item = &'p str>>(
        &mut self,
        txn: &mut Txn,
        Starter { job, task, parked, trails, is_program, outputs }: Starter<'p>,
        reads: impl Fn() -> R,
        consumed: impl FnOnce() -> Vec<Path>,
    ) -> Result<Inputs, Unapplied> {
        let (mut found, mut times) = (SmallVec::<[_; 8]>::new(), Vec::new());
        let (mut overtaken, refuses_all_overtaken) = (None, txn.format().has::<14>());
        let mut planned = self.0.plan(txn, parked, None, Some(trails), |plan| {
            found.clear();
            times.clear();
            for path in reads() {
                let Some((inode, content, time)) = plan.read(path, job) else { continue };
                if plan.is_overtaken && (is_program || refuses_all_overtaken) {
                    overtaken = Some(path);
                }
                found.push((inode, content));
                times.extend(is_program.then_some(time));
            }
            outputs.iter().for_each(|path| plan.require_vacant(path.as_str()));
        });
        if let Some(path) = overtaken {
            self.0.unpark(txn, parked);
            return Err(Unapplied::Overtaken(path.into()));
        }
        if let Err(Stop::Missing(missing)) = &mut planned {
            missing.take(consumed);
        }
        let changes = self.settle(txn, planned, parked, Purpose::Start { job, task })?;
        let read_set = self.0.apply(txn, changes).read_set;
        self.0.unpark(txn, parked);
        Ok(Inputs { files: Arc::from(&found[..]), times: is_program.then(|| times.into()), read_set })
    }

    /// Adds the trails with which a task was [woken](Woken::Start) to those in its row, and drops the expired ones.
    pub fn keep_trails(&self, kept: &mut Box<[Trail]>, mut new: Vec<Trail>) {
        new.extend(std::mem::take(kept).into_iter().filter(|trail| !self.0.names.has_expired(trail.serial)));
        *kept = new.into();
    }

    /// Checks that an attempt's `reads` still name its inputs, and makes its changes, all or none. This is optimistic
    /// validation (Kung and Robinson, 1981).
    ///
    /// If it succeeds, the content in `ops` belongs to the file service.
    pub fn commit<'p, R: Iterator<Item = &'p str>>(
        &mut self,
        txn: &mut Txn,
        attempt: Attempt<impl Iterator<Item = PartitionId> + Clone>,
        reads: impl Fn() -> R,
        ops: impl Iterator<Item = &'p FileOp<Content>> + Clone,
    ) -> Result<Committed, Unapplied> {
        let Attempt {
            job,
            task,
            session,
            lease_id,
            parked,
            inputs,
            trails,
            reuses,
            has_lineage,
            waits,
            reuse,
            losses,
            given,
            is_traced,
            dependants,
        } = attempt;
        // Before format 14, a commit counted as a use of the loans on the way to its inputs.
        let as_of = if txn.format().has::<14>() { 0 } else { txn.ticks() };
        let inputs_stand = self.0.names.cache().holds(&inputs.read_set, as_of)
            && !self.0.names.has_expired(inputs.read_set.oldest_walk)
            && losses.is_empty();
        let writer = (job, TaskRef { partition: txn.here(), number: task });
        let validates_all = txn.format().has::<13>();
        let is_observation = move |op: &&FileOp<Content>| validates_all && op.is_observation();
        let (has_seals, is_before14) =
            (ops.clone().any(|op| matches!(op, FileOp::Seal { .. })), !txn.format().has::<14>());
        let is_program = reuses && has_seals;
        let mut invalid = None;
        let planned = self.0.plan(txn, parked, Some(writer), Some(trails), |plan| {
            plan.may_be_partial = !waits && !is_before14;
            (plan.has_seals, plan.may_have_lost) = (has_seals, !losses.is_empty());
            if is_traced {
                plan.trace();
            }
            if reuses {
                plan.replace_stale(inputs.files.iter().map(|(inode, _)| *inode).collect(), is_program);
            }
            match inputs_stand {
                true => plan.pass_over(inputs.files.len()),
                false => {
                    invalid = find_changed_input(plan, job, reads(), inputs).map(Unapplied::InputChanged)
                }
            }
            if !is_before14 {
                plan.forget_uses();
            }
            if validates_all && invalid.is_none() {
                let refused = ops.clone().filter(is_observation).find(|op| {
                    plan.add(op);
                    plan.is_refused()
                });
                invalid = plan.is_refused().then(|| match refused {
                    Some(FileOp::Expect { path, .. }) => Unapplied::Outdated(Some(path.as_str().into())),
                    _ => Unapplied::Outdated(None),
                });
            }
            let suspect = plan.seen_after_loss.iter().find_map(|path| {
                losses.iter().find(|loss| loss.may_affect(path, given)).map(|loss| (path, loss.taker))
            });
            if let (None, Some((path, taker))) = (&invalid, suspect) {
                invalid = Some(Unapplied::Objection(format!(
                    "it reads {}, which a later job may have changed: job number {} has taken outputs of this job \
                     for temporary ones; submit this job anew",
                    tablestack_protocol::outside::name_of(path),
                    taker.0
                )));
            }
            if invalid.is_none() {
                invalid = match is_before14 {
                    false => {
                        reuse.and_then(|reuse| plan.find_remnant(job, waits, reuse, reads(), ops.clone()))
                    }
                    true if validates_all && is_program => {
                        plan.find_foreign_input(job, has_lineage, reads(), ops.clone())
                    }
                    true => None,
                };
            }
            if invalid.is_none() && reuse.is_some() {
                plan.clear_temporary_folders(ops.clone());
            }
            let changes = ops.clone().take_while(|_| invalid.is_none()).filter(|op| !is_observation(op));
            changes.for_each(|op| plan.add(op));
        });
        if let Some(invalid) = invalid {
            self.0.unpark(txn, parked);
            return Err(invalid);
        }
        let planned = planned.map_err(|stop| match stop {
            Stop::Missing(missing)
                if dependants.clone().is_some_and(|it| {
                    let files = if is_before14 { 1 } else { missing.changed_names().max(1) };
                    are_loans_reused(it, txn.here(), files)
                }) =>
            {
                Stop::Missing(missing.borrowing_all())
            }
            stop => stop,
        });
        let mut changes = self.settle(txn, planned, parked, Purpose::Commit { session, lease_id })?;
        let (temporaries, touches) = (std::mem::take(&mut changes.temporaries), changes.touches.take());
        // Tasks elsewhere will walk through the new directories, and look for their names at home.
        let are_walked = dependants
            .clone()
            .is_some_and(|it| it.clone().next().is_some() && !are_mostly_here(it, txn.here()));
        let directories = changes.directories().take_while(|_| are_walked && parked.is_some());
        let homeward: SmallVec<[_; 4]> =
            changes.removed().chain(directories).take(FILES_SENT_HOME).cloned().collect();
        let readers = dependants.and_then(|it| readers_of_new_files(&changes, it, txn, parked.is_some()));
        let leaving: Vec<_> = changes.files().take_while(|_| readers.is_some()).cloned().collect();
        let remote = self.0.apply(txn, changes).remote;
        self.0.unpark(txn, parked);
        if let Some(readers) = readers {
            for directory in written_directories(ops).take_while(|_| !readers.is_empty()) {
                self.0.pass_around_directories(txn, directory, &readers);
            }
            leaving.into_iter().for_each(|key| self.0.pass_around(txn, key, &readers));
        }
        homeward.into_iter().take_while(|_| remote).for_each(|key| self.0.pass_around(txn, key, &[]));
        Ok(Committed { is_remote: remote, temporaries, touches })
    }

    /// Returns the next inode, which no file will have.
    pub fn take_inode(&mut self, txn: &Txn) -> Inode {
        self.0.inodes_made += 1;
        Inode::new(txn.here(), self.0.inodes_made)
    }

    /// Says that a task has started. Its outputs are unknown until it ends, but are mostly beside its inputs. So the
    /// directory that holds all of those can travel to its `dependants` while it runs.
    pub fn expect_outputs<'p>(
        &mut self,
        txn: &mut Txn,
        reads: impl Iterator<Item = &'p str>,
        dependants: impl Iterator<Item = PartitionId> + Clone,
    ) {
        let readers = likely_readers(dependants, txn.here(), 1);
        if !readers.is_empty()
            && let Some(directory) = path::common_directory(reads)
        {
            self.0.pass_around_directories(txn, directory, &readers);
        }
    }

    /// How many transactions are parked.
    pub fn parked(&self) -> usize {
        self.0.parked.len()
    }

    /// Gives up a transaction, if it is parked.
    pub fn unpark(&mut self, txn: &mut Txn, parked: Option<TxnTimestamp>) {
        self.0.unpark(txn, parked);
    }

    /// Gives up the search for inputs of each of a job's tasks.
    pub fn unpark_starts(&mut self, txn: &mut Txn, of: JobId) {
        let is_start = |purpose: &Purpose| matches!(*purpose, Purpose::Start { job, .. } if job == of);
        let starts = self.0.parked.iter().filter(|(_, parked)| is_start(&parked.purpose));
        for timestamp in starts.map(|row| row.0).collect::<Vec<_>>() {
            self.0.unpark(txn, Some(timestamp));
        }
    }

    /// A service that parks transactions calls this on each [`Resume`](tablestack_engine::Occasion::Resume).
    pub fn take_woken(&mut self) -> Vec<Woken> {
        std::mem::take(&mut self.0.woken)
    }

    /// For a caller's [`Txn::pack_if_swollen`].
    pub fn pack(&mut self, sweep: &mut Sweep) {
        self.0.pack(sweep);
    }

    /// Passes on a plan that can be applied. One that misses rows is parked, and one that is refused is unparked.
    #[inline]
    fn settle(
        &mut self,
        txn: &mut Txn,
        planned: Result<Changes, Stop>,
        parked: Option<TxnTimestamp>,
        purpose: Purpose,
    ) -> Result<Changes, Unapplied> {
        planned.map_err(|stop| match stop {
            Stop::Missing(missing) => Unapplied::Parked(self.0.park(txn, parked, purpose, missing)),
            Stop::Refused(error) => {
                self.0.unpark(txn, parked);
                Unapplied::Refused(error)
            }
        })
    }
}

/// Plans the task's reads, and stops at the first that is known to name another file than it did at the start. Returns
/// its position.
fn find_changed_input<'p>(
    plan: &mut Plan<'_, 'p>,
    job: JobId,
    reads: impl Iterator<Item = &'p str>,
    inputs: &Inputs,
) -> Option<usize> {
    reads.zip(&*inputs.files).position(|(path, (given, _))| {
        plan.read(path, job).is_none_or(|(inode, ..)| inode != *given) && !plan.is_blocked()
    })
}

/// Who is likely to read a commit's new files. The list is empty if their names should only go home, and `None` means
/// that they should stay here.
fn readers_of_new_files(
    changes: &Changes,
    dependants: impl Iterator<Item = PartitionId> + Clone,
    system: &System,
    has_borrowed: bool,
) -> Option<Vec<PartitionId>> {
    let (files, here) = (changes.files().count(), system.here());
    let directories = changes.directories().take_while(|_| files > 0 && system.format().has::<14>()).count();
    let readers = likely_readers(dependants.clone(), here, files + directories);
    let go_home = has_borrowed && files <= FILES_SENT_HOME && !are_mostly_here(dependants, here);
    (!readers.is_empty() || go_home).then_some(readers)
}

/// Whether a commit's new `files` will be read here or lent ahead. Its names are then worth a loan, which outlasts it.
fn are_loans_reused(
    dependants: impl Iterator<Item = PartitionId> + Clone,
    here: PartitionId,
    files: usize,
) -> bool {
    are_mostly_here(dependants.clone(), here) || !likely_readers(dependants, here, files).is_empty()
}

fn are_mostly_here(dependants: impl Iterator<Item = PartitionId>, here: PartitionId) -> bool {
    dependants.map(|partition| if partition == here { 1 } else { -1 }).sum::<i64>() > 0
}

/// The directories in which these steps write. A run of files in one directory gives it only once.
fn written_directories<'p>(ops: impl Iterator<Item = &'p FileOp<Content>>) -> impl Iterator<Item = &'p str> {
    let mut last = None;
    let directories = ops.filter_map(|op| match op {
        FileOp::Write { path, .. } => Some(path::split(path.as_str())?.0),
        _ => None,
    });
    directories.filter(move |&directory| last.replace(directory) != Some(directory))
}
