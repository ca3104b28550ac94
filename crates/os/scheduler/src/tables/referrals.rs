//! The searches for workers, and the tasks that wait in each. A search lasts as long as it has a task.

use super::task::Task;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tablestack_engine::OrBroken;
use tablestack_protocol::exchange::Worker;
use tablestack_protocol::resources::Needs;
use tablestack_protocol::{Format, JobId, Name, PartitionId, Since, TaskNumber, codec};
use tablestack_tables::{Row, Tables, Tree};

/// How many searches one entry looks at. They take turns.
const SEARCHES_AN_ENTRY: usize = 64;

/// The hash of what its tasks need.
pub type SearchId = u64;

/// Which search for a worker is looked at first.
#[derive(Clone, Default, Tables)]
#[variables(name = "search_turns")]
pub struct Referrals {
    /// The searches for workers, on behalf of tasks that must avoid the nodes where they have failed.
    #[table(key(search))]
    pub(crate) searches: Tree<SearchId, Search>,
    /// The tasks that wait in each search.
    #[table(name = "referred_tasks", key(search, job, number))]
    tasks: Tree<(SearchId, JobId, TaskNumber), ()>,
    /// The search whose turn it is to be first.
    first: SearchId,
}

#[derive(Clone, Debug, Serialize, Deserialize, Row)]
pub(crate) struct Need {
    /// The priority of its tasks.
    pub priority: i8,
    /// The slots that each of them occupies.
    pub slots: u32,
    /// The nodes that they keep off.
    avoid: Vec<Name>,
    /// Whether they want a second opinion, and not a retry.
    pub(crate) is_for_opinion: bool,
    /// What each of them needs beside slots.
    #[serde(with = "Since::<12>")]
    pub(crate) needs: Needs,
}

#[derive(Clone, Serialize, Deserialize, Row)]
pub(crate) struct Search {
    #[column(flatten)]
    need: Need,
    /// How many tasks wait in it.
    tasks: u64,
    /// The tick at which it last started a task, or was first looked at.
    pub(crate) since: Option<u64>,
    /// The partitions that have said that they know no suitable worker, since one last said that it does.
    pub(crate) denied: BTreeSet<PartitionId>,
    /// Its open question to the other partitions: which of its jobs are seen to work.
    inquiry: Option<Inquiry>,
}
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The tick at which the inquiry began. It tells an answer to this inquiry from a late answer to an earlier one.
    pub(crate) began: u64,
    pub(crate) jobs: BTreeSet<JobId>,
}

/// The answer to a [`Question`]: those of its jobs that are seen to work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence {
    pub(crate) began: u64,
    pub(crate) working: BTreeSet<JobId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// Holds only the jobs that no partition has yet seen to work.
    pub question: Question,
    pub(crate) answered: BTreeSet<PartitionId>,
    /// The next inquiry is about the jobs after this one.
    pub(crate) last_job: JobId,
}

impl Need {
    /// What a task's next attempt needs, if it is to keep off some nodes.
    pub fn of(task: &Task) -> Option<Need> {
        let pending = task.pending()?;
        let failed = Some(&pending.history.as_ref()?.failed).filter(|failed| failed.goes_elsewhere)?;
        Some(Need {
            // The wait for a second opinion ends if no slot comes free, so no other task may take the slots that do.
            priority: if failed.awaits_opinion() { i8::MAX } else { pending.spec.priority },
            slots: task.slots,
            avoid: failed.nodes_to_avoid(),
            is_for_opinion: failed.awaits_opinion(),
            needs: pending.spec.needs.clone(),
        })
    }

    pub fn id(&self) -> SearchId {
        // A search without needs has the same id in every format.
        let format = match self.needs.amounts.disk_mb {
            0 if self.needs.is_empty() => Format(11),
            0 => Format(12),
            _ => Format(14),
        };
        let [a, b, c, d, e, f, g, h, ..] = *blake3::hash(&format.during(|| codec::encode(self))).as_bytes();
        u64::from_le_bytes([a, b, c, d, e, f, g, h])
    }

    pub fn is_met_by(&self, worker: &Worker) -> bool {
        worker.slots >= self.slots && worker.equipment.suits(&self.needs) && !self.avoids(worker)
    }

    pub fn avoids(&self, worker: &Worker) -> bool {
        self.avoid.contains(&worker.node)
    }
}

impl Referrals {
    pub(crate) fn is_empty(&self) -> bool {
        self.searches.is_empty()
    }

    pub(crate) fn waiting(&self) -> usize {
        self.tasks.len()
    }

    /// The searches that this entry looks at.
    pub(crate) fn in_turn(&self) -> Vec<(SearchId, Need)> {
        let earlier = self.searches.iter().take_while(|(id, _)| *id < self.first);
        let all = self.searches.iter_from(&self.first).chain(earlier);
        all.take(SEARCHES_AN_ENTRY).map(|(id, search)| (*id, search.need.clone())).collect()
    }

    /// The searches after this one are the first to be looked at next.
    pub(crate) fn pass_turn(&mut self, id: SearchId) {
        self.first = id.wrapping_add(1);
    }

    /// The slots that its tasks need, if any still wait.
    pub(crate) fn wanted_slots(&self, id: SearchId) -> Option<u64> {
        self.searches.get(&id).map(|search| search.tasks * u64::from(search.need.slots))
    }

    pub(crate) fn add_task(&mut self, need: Need, job: JobId, number: TaskNumber) {
        let id = need.id();
        if self.tasks.insert((id, job, number), ()).is_none() {
            let search = || Search { need, tasks: 0, since: None, denied: BTreeSet::new(), inquiry: None };
            self.searches.get_or_insert_with(&id, search).tasks += 1;
        }
    }

    pub(crate) fn has_task(&self, need: &Need, job: JobId, number: TaskNumber) -> bool {
        self.tasks.contains(&(need.id(), job, number))
    }

    /// The search is gone if the task that has started was its last.
    pub(crate) fn note_start(&mut self, id: SearchId, ticks: u64) {
        if let Some(search) = self.searches.get_mut(&id) {
            search.since = Some(ticks);
            search.inquiry = None;
        }
    }

    pub(crate) fn inquiry(&mut self, id: SearchId) -> Option<&mut Option<Inquiry>> {
        Some(&mut self.searches.get_mut(&id)?.inquiry)
    }

    /// What the other partitions are to be asked for its inquiry.
    pub(crate) fn question(&self, id: SearchId) -> Option<&Question> {
        Some(&self.searches.get(&id)?.inquiry.as_ref()?.question)
    }

    /// The first job that has tasks in a search, or the first `after` that one.
    pub(crate) fn next_job(&self, id: SearchId, after: Option<JobId>) -> Option<JobId> {
        let from = after.map_or((id, JobId(0), 0), |job| (id, job, TaskNumber::MAX));
        let &((of, job, _), ()) =
            self.tasks.iter_from(&from).find(|((_, job, _), ())| Some(*job) != after)?;
        (of == id).then_some(job)
    }

    pub(crate) fn tasks_of(&self, id: SearchId, job: JobId) -> impl Iterator<Item = TaskNumber> {
        let tasks = self.tasks.iter_from(&(id, job, 0));
        tasks.map_while(move |&((search, of, number), ())| ((search, of) == (id, job)).then_some(number))
    }

    /// An answer may come after its search has ended.
    pub(crate) fn on_answer(&mut self, from: PartitionId, id: SearchId, knows_one: bool) {
        match self.searches.get_mut(&id) {
            Some(search) if knows_one => search.denied.clear(),
            Some(search) => drop(search.denied.insert(from)),
            None => {}
        }
    }

    /// Evidence may come after its inquiry has ended.
    pub(crate) fn on_evidence(&mut self, from: PartitionId, id: SearchId, evidence: &Evidence) {
        let inquiry = self.inquiry(id).and_then(Option::as_mut);
        if let Some(inquiry) = inquiry.filter(|inquiry| inquiry.question.began == evidence.began) {
            inquiry.question.jobs.retain(|job| !evidence.working.contains(job));
            inquiry.answered.insert(from);
        }
    }

    pub(crate) fn first_task(&self, id: SearchId) -> Option<(JobId, TaskNumber)> {
        let &((of, job, number), ()) = self.tasks.iter_from(&(id, JobId(0), 0)).next()?;
        (of == id).then_some((job, number))
    }

    pub(crate) fn take_task(&mut self, id: SearchId) -> Option<(JobId, TaskNumber)> {
        let (job, number) = self.first_task(id)?;
        self.remove_task(id, job, number);
        Some((job, number))
    }

    pub(crate) fn remove_task(&mut self, id: SearchId, job: JobId, number: TaskNumber) {
        let search = self.tasks.remove(&(id, job, number)).and(self.searches.get_mut(&id));
        let Some(search) = search.or_broken("a task leaves a search that it is in") else { return };
        search.tasks -= 1;
        if search.tasks == 0 {
            self.searches.remove(&id);
        }
    }
}
