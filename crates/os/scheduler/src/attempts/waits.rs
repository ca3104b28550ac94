//! Tasks whose inputs are out of reach. They wait aside, since a few of them would otherwise come to hold every slot.
//!
//! One table lists what is [missing](Missing). A wait begins when a worker gives a task back, or when all the holders of
//! an input are known to be down. Each task is compared with the table before it starts. [Probes](super::probes) end the waits.
//!
//! One node's word is not enough to call bytes stranded, since it may be the only one that cannot reach them. Its task first
//! goes to another node.

use super::probes::WaitMessage;
use crate::context::Context;
use crate::messages::SchedulerMessage;
use crate::tables::{Finished, Lack, Lease, Missing, PartMut, Scheduler, Until, Wait, Waits};
use tablestack_engine::{System, Txn};
use tablestack_files::Inputs;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::content::Content;
use tablestack_protocol::exchange::{Outcome, Unanswered};
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::tasks::TaskState;
use tablestack_protocol::{Inode, JobId, LeaseId, PartitionId, SessionId, TaskNumber};

/// A task that reads more files than this from one keeper makes none of them a suspect.
const MAX_SUSPECTS: usize = 64;
/// A task is compared with so many sets of suspects that begin with the same file.
const SETS_COMPARED: usize = 64;
/// Two nodes that miss a keeper's bytes within so many ticks are believed.
const WITNESS_TICKS: u64 = 300;

impl Scheduler {
    /// Ends a lease whose worker could not read from `keeper`.
    pub(crate) fn wait_out_outage(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        lease_id: LeaseId,
        Unanswered { partition: keeper, for_bytes, is_stranded }: Unanswered,
    ) {
        let keeps_bytes =
            [PartitionKind::Work, PartitionKind::Bulk].iter().any(|&it| cx.txn.is_kind(keeper, it));
        let is_here = keeper == cx.txn.here();
        if !keeps_bytes || is_here && !is_stranded {
            return self.take_back(cx, session, lease_id);
        }
        let has_one_witness = is_stranded && self.is_sole_witness(cx.txn, session, keeper);
        let Some((lease, mut part)) = self.end_lease(cx, session, lease_id) else { return };
        let history = part.tasks.get(lease.task).and_then(|task| task.history());
        if has_one_witness && !history.is_some_and(|it| it.failed.was_out_of_reach()) {
            return part.hand_on(cx.txn, lease.task, "it could not fetch an input");
        }
        part.note_interruption(cx.txn, lease.task, "an input was out of reach");
        if !part.is_open() || part.tasks.edit(lease.task).is_withdrawn() {
            return part.run_again(cx.txn, lease.task);
        }
        part.tasks.edit(lease.task).state = TaskState::Ready;
        let files = files_on(&lease.inputs, keeper);
        let missing = match is_stranded {
            true => Missing::of_files(&files),
            false if for_bytes && !files.is_empty() => Missing::Bytes,
            false => Missing::Answers,
        };
        let lack = Lack { keeper, missing };
        part.wait_for(lease.task, lack);

        // The other partitions are told, so that their readers take no slots to find it out.
        if for_bytes && !is_here && self.waits.begin(cx.txn, Lack { keeper, missing: Missing::Bytes }) {
            let others = cx.txn.other_work_partitions().filter(|&it| it != keeper && !cx.txn.is_stalled(it));
            for other in others.collect::<Vec<_>>() {
                cx.txn.send(other, &SchedulerMessage::SeemsDown(keeper));
            }
        }
        self.waits.begin(cx.txn, lack);
        if is_stranded {
            self.note_stranded(cx.txn, lack, &lease, files);
        }
    }

    /// Notes that a worker has found bytes stranded. Returns whether the fault may be its own machine's, as far as the
    /// partition knows: it has met other nodes, and none has lately said the same.
    fn is_sole_witness(&mut self, system: &System, session: SessionId, keeper: PartitionId) -> bool {
        let row = self.worker_rows.get(&session.worker).filter(|_| system.format().has::<15>());
        let Some(node) = row.map(|row| row.worker.node.clone()) else { return false };
        let last = self.waits.witnesses.insert(keeper, (node.clone(), system.ticks()));
        last.is_none_or(|(other, at)| other == node || system.ticks() > at + WITNESS_TICKS)
            && self.waits.probes.get(&keeper).is_none_or(|probe| probe.stranded_since.is_none())
            && self.worker_rows.iter().any(|(_, row)| row.worker.node != node)
    }

    /// An attempt that is done has read its inputs. So they hold up no other reader, however many nodes have missed them.
    #[inline]
    pub(super) fn clear_suspects(
        &mut self,
        system: &System,
        session: SessionId,
        lease_id: LeaseId,
        finished: &Finished,
    ) -> Option<()> {
        (!self.waits.probes.is_empty() && system.format().has::<15>()).then_some(())?;
        match finished.outcome.as_ref()? {
            Outcome::Done { .. } => {}
            Outcome::Sealed(sealed) if !sealed.is_reused => {}
            _ => return None,
        }
        let stranded = self.waits.probes.iter().filter(|(_, probe)| probe.stranded_since.is_some());
        for keeper in Vec::from_iter(stranded.map(|row| row.0)) {
            let files = files_on(&self.lease(session, lease_id)?.inputs, keeper);
            if let Some(missing) = self.waits.suspects_among(keeper, &files) {
                self.waits.rows.get_mut(&Lack { keeper, missing })?.suspects.clear();
                self.waits.recheck(keeper);
            }
        }
        Some(())
    }

    fn note_stranded(&mut self, system: &System, lack: Lack, lease: &Lease, files: Vec<Inode>) -> Option<()> {
        let since = self.waits.note_vain_attempt(system, lack.keeper, (lease.job, lease.task))?;
        let mut part = self.edit_part(lease.job)?;
        part.history_mut(lease.task)?.tried_in_vain = Some(digest(since, &files));
        // Otherwise it may have been a message's body that was missing, or a function's argument.
        if lease.messages == 0 && !part.growth.is_in_use() && files.len() <= MAX_SUSPECTS {
            self.waits.rows.get_mut(&lack)?.suspects = files;
        }
        Some(())
    }
}

impl Waits {
    /// Notes that something is missing. Returns whether that is news.
    pub(crate) fn begin(&mut self, txn: &mut Txn, lack: Lack) -> bool {
        let is_news = !self.rows.contains(&lack);
        if is_news {
            self.rows.insert(lack, Wait::default());
            self.schedule_probe(txn, lack.keeper);
            if lack.missing < Missing::FIRST_FILES {
                txn.send(lack.keeper, &WaitMessage::Probe(lack.missing));
            }
        }
        is_news
    }

    /// A task is about to get its lease. It may be a scout.
    #[inline]
    pub(crate) fn note_start(&mut self, system: &System, task: (JobId, TaskNumber), inputs: &Inputs) {
        if let Some(&(keeper, ref probe)) = { self.probes.iter().find(|(_, probe)| probe.has_out(task)) }
            && probe.scout.is_some_and(|(sought, ..)| sought != Missing::of_files(&files_on(inputs, keeper)))
        {
            self.dismiss_scout(system, keeper);
        }
    }

    /// A keeper's waits, from this one on.
    pub(super) fn of(&self, keeper: PartitionId, missing: Missing) -> impl Iterator<Item = (Missing, &Wait)> {
        let rows = self.rows.iter_from(&Lack { keeper, missing });
        rows.map_while(move |(lack, wait)| (lack.keeper == keeper).then_some((lack.missing, wait)))
    }

    /// A volume of which no hinted holder is up. It may have moved since, so its owner will be asked.
    ///
    /// A hint covers only a file's first block. A reader that misses a later block is given back.
    fn doubtful_volume(&self, system: &System, inputs: &Inputs) -> Option<Lack> {
        inputs.files.iter().find_map(|(_, content)| {
            let Content::Large(striped) = content else { return None };
            let hint = striped.hint.as_ref()?;
            let (volume, is_up) =
                (hint.place.volume, hint.holders.iter().any(|&it| system.holders.is_up(it)));
            (!is_up && !self.moved_volumes.contains(&volume))
                .then_some(Lack { keeper: volume.owner, missing: Missing::Volume(volume) })
        })
    }

    /// The wait whose suspects are all among these sorted `files`.
    fn suspects_among(&self, keeper: PartitionId, files: &[Inode]) -> Option<Missing> {
        let beginning_with = |&file: &Inode| {
            let waits = self.of(keeper, Missing::Files(file, 0)).take(SETS_COMPARED);
            waits.take_while(move |&(missing, _)| missing <= Missing::Files(file, u32::MAX))
        };
        let is_read = |suspect: &Inode| files.binary_search(suspect).is_ok();
        let mut waits = files.iter().flat_map(beginning_with);
        Some(waits.find(|(_, wait)| !wait.suspects.is_empty() && wait.suspects.iter().all(is_read))?.0)
    }
}

impl PartMut<'_> {
    /// The first thing for lack of which a task with these inputs would start in vain.
    #[inline]
    pub(crate) fn lack(&self, system: &System, number: TaskNumber, inputs: &Inputs) -> Option<Lack> {
        let at = |keeper| Some(Lack { keeper, missing: self.missing_at(keeper, number, inputs)? });
        self.waits
            .probes
            .iter()
            .find_map(|row| at(row.0))
            .or_else(|| self.waits.doubtful_volume(system, inputs))
    }

    fn missing_at(&self, keeper: PartitionId, number: TaskNumber, inputs: &Inputs) -> Option<Missing> {
        let is_missing = |missing| self.waits.rows.contains(&Lack { keeper, missing });
        let files = files_on(inputs, keeper);
        if !files.is_empty() && is_missing(Missing::Bytes) {
            return Some(Missing::Bytes);
        }
        let since =
            self.waits.probes.get(&keeper).filter(|it| !it.has_out((self.job, number)))?.stranded_since?;
        let tried = self.tasks.get(number).and_then(|task| task.history()?.tried_in_vain);
        let own = (tried == Some(digest(since, &files))).then(|| Missing::of_files(&files));
        own.filter(|&missing| is_missing(missing)).or_else(|| self.waits.suspects_among(keeper, &files))
    }

    /// Puts aside a task that is ready, and in no queue. The caller must [begin](Waits::begin) the wait.
    pub(crate) fn wait_for(&mut self, number: TaskNumber, lack: Lack) {
        self.deferred.insert((Until::Found(lack), self.job, number), ());
        if let Some(history) = self.history_mut(number) {
            history.lacked = Some(lack);
        }
    }
}

impl Missing {
    fn of_files(files: &[Inode]) -> Missing {
        Missing::Files(files.first().copied().unwrap_or(Inode(0)), digest(0, files))
    }
}

fn digest(salt: u64, files: &[Inode]) -> u32 {
    let numbers = [salt].into_iter().chain(files.iter().map(|file| file.0));
    stable_hash(&String::from_iter(numbers.map(|number| format!("{number} ")))) as u32
}

/// The inputs that have bytes on `keeper`, sorted.
fn files_on(inputs: &Inputs, keeper: PartitionId) -> Vec<Inode> {
    let is_there = |content: &Content| match content {
        Content::Empty => false,
        Content::Small { partition, .. } => *partition == keeper,
        Content::Large(striped) => {
            striped.stripes.iter().take(striped.blocks() as usize).any(|&it| it == keeper)
        }
    };
    let mut files = Vec::from_iter(inputs.files.iter().filter(|file| is_there(&file.1)).map(|file| file.0));
    files.sort_unstable();
    files
}
