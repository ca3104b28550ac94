//! Tasks that wait for a node on which they have not failed yet.
//!
//! A broken worker fails fastest, so it is always the one with a free slot. A task that has failed therefore does not
//! go back into its job's queue. Tasks with the same `Need` share a *search*. The search takes the first suitable
//! slot here, and has the balancer ask for suitable workers. Each partition that is asked answers
//! whether it knows one, busy or not. When none does, the search ends: a retry then runs anywhere, and a task that
//! wanted a second opinion is to blame. When the suitable workers all stay busy for long, the search
//! holds an inquiry.

use super::inquiries::{OPINION_PATIENCE_TICKS, RELEASED_AN_ENTRY};
use crate::engine::{OrBroken, System, Txn};
use crate::protocol::cluster::PartitionKind;
use crate::protocol::limits::{LEASE_TICKS, TICK};
use crate::protocol::{JobId, PartitionId, TaskNumber};
use crate::scheduler::messages::SchedulerMessage;
use crate::scheduler::tables::{Need, Presence, Scheduler, SearchId, Want};

/// Retries run anywhere when their search has started nothing for this long.
const RETRY_PATIENCE_TICKS: u64 = 50;

impl Scheduler {
    /// Drops the tasks of stopped jobs from the front of a search, and returns the first that is left.
    pub(super) fn first_open_task(&mut self, id: SearchId) -> Option<(JobId, TaskNumber)> {
        for _ in 0..RELEASED_AN_ENTRY {
            let (job, number) = self.referrals.first_task(id)?;
            if self.is_open(job) {
                return Some((job, number));
            }
            self.referrals.remove_task(id, job, number);
        }
        None
    }

    /// Whether this partition knows a worker that meets `need`. A worker that was sent on still counts for a while, so
    /// that some partition always knows one that is on its way.
    fn knows_worker(&self, system: &System, need: &Need) -> bool {
        let scheduler = self;
        scheduler.worker_rows.iter().any(|&(id, ref worker_row)| {
            let is_on_its_way = system.now().since(worker_row.seen_at) < TICK * LEASE_TICKS as u32;
            worker_row.presence == Presence::Active
                && (is_on_its_way || scheduler.sessions_of(id).next().is_some())
                && need.is_met_by(&worker_row.worker)
                && !scheduler.health.is_set_aside(id)
        })
    }

    pub(crate) fn answer_searches(&mut self, txn: &mut Txn, asker: PartitionId, wants: &[Want]) {
        for (want, &(search, ref need)) in wants.iter().filter_map(|want| Some((want, want.search()?))) {
            txn.send(asker, &SchedulerMessage::Searched { search, knows_one: self.knows_worker(txn, need) });
            if let Some(question) = &want.question {
                let evidence = Box::new(self.find_evidence(need, question));
                txn.send(asker, &SchedulerMessage::Evidence(search, evidence));
            }
        }
    }

    /// Releases the tasks of a search that has found no slot, if there is no more point in waiting.
    pub(super) fn review_search(&mut self, txn: &mut Txn, id: SearchId, need: &Need) {
        let knows_one = self.knows_worker(txn, need);
        self.referrals.on_answer(txn.here(), id, knows_one);
        let search = self.referrals.searches.get_mut(&id).or_broken("only its own review ends a search");
        let Some(search) = search else { return };
        let waited = txn.ticks() - *search.since.get_or_insert(txn.ticks());
        // A slow disk or an election stalls a stream too. Only a long silence passes for a denial.
        let stays_silent = |other| txn.silence(other) >= TICK * OPINION_PATIENCE_TICKS as u32;
        let has_denied = |other| search.denied.contains(&other) || stays_silent(other);
        let is_in_vain = !knows_one && txn.map().of_kind(PartitionKind::Work).all(has_denied);
        if is_in_vain || waited >= RETRY_PATIENCE_TICKS && !need.is_for_opinion {
            self.release_search(txn, id, need);
        } else if waited >= OPINION_PATIENCE_TICKS && txn.has_ticked() {
            self.inquire(txn, id, need);
        }
    }

    fn release_search(&mut self, txn: &mut Txn, id: SearchId, need: &Need) {
        for _ in 0..RELEASED_AN_ENTRY {
            let Some((job, number)) = self.referrals.take_task(id) else { break };
            let Some(mut part) = self.part_if_open(job) else { continue };
            if need.is_for_opinion {
                part.blame_task(txn, number);
            } else if let Some(history) = part.history_mut(number) {
                history.failed.goes_elsewhere = false;
                part.enqueue(number);
            }
        }
    }
}
