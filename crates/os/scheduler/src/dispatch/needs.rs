//! Placing tasks that need memory, resources or labels.
//!
//! Such a task gathers what it needs on one worker, scarcest first: resources, then memory and scratch room, then slots. While it lacks
//! resources or memory, the amounts that come free on the most promising worker are *earmarked* for it. That worker's slots
//! still go to other tasks, so a backlog for a GPU idles no core. Once the amounts are free, the task gathers slots like any
//! [wide task](super::claims).
//!
//! A worker with free slots goes where there is work for them, so an earmark must hold at every partition. The task's want
//! therefore says for how long it has had its claim. Other partitions treat the want as a *rival* of their own tasks: if
//! the rival goes first, they earmark for it, and send it the worker on which its amounts have come free.

use super::claims::workers_to_keep;
use super::pool::{Dispatch, Earmark, Offer, Shortage};
use super::turns::Queue;
use crate::tables::{QueueKey, Request, Scheduler, Session, Task, Want};
use std::cmp::Reverse;
use std::time::Duration;
use tablestack_engine::{System, Txn};
use tablestack_protocol::resources::{Amounts, Needs};
use tablestack_protocol::{JobId, SessionId};

/// A rival goes before a task of its own priority if it has waited this much longer. Short tasks thus get turns of this
/// length, and do not move their worker each time that one ends.
pub(super) const RIVAL_LEAD_TICKS: u64 = 10;
/// A worker stays this long before it is sent to a rival, so that what its last session has released can catch up with it.
/// Otherwise it could go round for ever with a part of its memory one stay behind.
const SETTLING: Duration = Duration::from_millis(50);
/// A worker that has started a task here works for this partition until it has stayed so long, whichever rivals of the same
/// priority wait. Otherwise, once many have waited for long, it would start one task at each stay, and so keep them waiting.
const LEAST_TURN: Duration = Duration::from_millis(100);

impl Scheduler {
    pub(super) fn needs_at(&self, job: JobId, place: QueueKey) -> Needs {
        let task = place.class.has_needs().then(|| self.task(job, place.number)).flatten();
        task.map_or(Needs::NONE, Task::needs).clone()
    }

    /// Whether the session's worker could run such a task, if it ran no other.
    pub(super) fn is_equipped(&self, session: SessionId, needs: &Needs) -> bool {
        needs.is_empty()
            || self.worker_rows.get(&session.worker).is_some_and(|row| row.worker.equipment.suits(needs))
    }

    /// Whether the session lacks nothing but slots to start such a task.
    pub(super) fn has_room(&self, shortage: &Shortage, session: SessionId, needs: &Needs) -> bool {
        needs.is_empty()
            || self.unclaimed(shortage, session).covers(&needs.amounts) && self.is_equipped(session, needs)
    }

    /// Whether the asker could use the session's worker at once, or when enough of its slots have come free.
    pub(super) fn serves(&self, shortage: &Shortage, session: SessionId, want: &Want) -> bool {
        self.has_room(shortage, session, &want.needs)
            && want.search().is_none_or(|(_, need)| self.meets(session, need))
    }

    /// The session's amounts that are free, and not earmarked.
    fn unclaimed(&self, shortage: &Shortage, session: SessionId) -> Amounts {
        let free = self.sessions.get(&session).map(|session| session.free_amounts()).unwrap_or_default();
        shortage.earmarks.get(&session).into_iter().fold(free, |free, earmark| free.minus(&earmark.amounts))
    }

    /// Earmarks amounts for a task that has `waited` for so many ticks, on some of the offers that it `may_use`. A worker
    /// gathers for one task at a time. Otherwise a crowd of tasks that wait would leave nothing for those that fit.
    pub(super) fn earmark(
        &self,
        dispatch: &mut Dispatch,
        needs: &Needs,
        waited: u64,
        may_use: impl Fn(&Offer) -> bool,
    ) {
        if needs.amounts.is_empty() {
            return;
        }
        let Dispatch { pool, shortage, .. } = dispatch;
        for _ in 0..workers_to_keep(waited) {
            let is_gathering = |id| shortage.earmarks.get(&id).is_some_and(|earmark| earmark.is_gathering);
            let usable = pool.iter().filter(|offer| !is_gathering(offer.session) && may_use(offer));
            let equipped = usable.map(|offer| offer.session).filter(|&id| self.is_equipped(id, needs));
            let shortfalls = equipped.map(|id| {
                let lacking = needs.amounts.clone().minus(&self.unclaimed(shortage, id));
                let megabytes = lacking.memory_mb.saturating_add(lacking.disk_mb);
                (lacking.resources.values().copied().map(u64::from).sum::<u64>(), megabytes, id)
            });
            let Some((lacking_resources, _, id)) = shortfalls.min() else { break };
            let mut amounts = needs.amounts.clone();
            if lacking_resources > 0 {
                (amounts.memory_mb, amounts.disk_mb) = (0, 0);
            }
            shortage.earmark(id, &amounts).is_gathering = true;
        }
    }

    /// The first task of this queue has no room on any offer. If it has needs, it claims its turn and gathers for them.
    pub(super) fn wait_for_room(
        &mut self,
        system: &System,
        dispatch: &mut Dispatch,
        queue: Queue,
        needs: &Needs,
    ) {
        if !needs.is_empty() {
            self.claims.make(queue.job, queue.head, system.ticks());
            self.earmark(dispatch, needs, queue.waited(system.ticks()), |offer| {
                offer.capacity >= queue.width()
            });
        }
        dispatch.shortage.queues.push(queue);
    }

    /// The other partitions' wants for tasks with needs. The last goes first.
    pub(super) fn rivals(&self, ticks: u64) -> Vec<Request> {
        let requests = self.balancer.requests.iter().filter(|it| !it.want.is_for_allowance);
        let mut rivals =
            Vec::from_iter(requests.filter(|it| !it.want.needs.is_empty() && it.is_live(ticks)).cloned());
        rivals.sort_by_key(|rival| (rival.want.priority, rival.want.waited, Reverse(rival.from)));
        rivals
    }

    /// Gives their turns to the rivals that go before this `queue`. Each is sent at most one worker for one asking.
    pub(super) fn yield_to_rivals(&mut self, txn: &mut Txn, dispatch: &mut Dispatch, queue: Queue) {
        let bar = (queue.priority(), queue.waited(txn.ticks()) + RIVAL_LEAD_TICKS);
        let goes_first = |rival: &mut Request| (rival.want.priority, rival.want.waited) >= bar;
        while let Some(Request { from, want, .. }) = dispatch.rivals.pop_if(goes_first) {
            if want.priority == queue.priority() && self.is_ahead_of(&want, queue.job) {
                continue;
            }
            let takes_turns = want.priority == queue.priority() && txn.format().has::<15>();
            let has_turn = |it: &Session| it.next_lease_id > 0 && txn.now().since(it.opened_at) < LEAST_TURN;
            let may_use = |offer: &Offer| {
                offer.may_be_claimed(want.width)
                    && !(takes_turns && self.sessions.get(&offer.session).is_some_and(has_turn))
            };
            let serves =
                |offer: &Offer| may_use(offer) && self.serves(&dispatch.shortage, offer.session, &want);
            match dispatch.pool.iter().position(serves) {
                Some(emptiest) if dispatch.pool[emptiest].free > want.gathered => {
                    let id = dispatch.pool[emptiest].session;
                    if self
                        .sessions
                        .get(&id)
                        .is_some_and(|session| txn.now().since(session.opened_at) < SETTLING)
                    {
                        dispatch.shortage.earmark(id, &want.needs.amounts);
                        dispatch.hold(emptiest, want.width);
                        continue;
                    }
                    self.send_on(txn, dispatch.pool.remove(emptiest).session, from);
                    self.balancer.requests.retain(|it| (it.from, &it.want.needs) != (from, &want.needs));
                }
                None if want.gathered == 0 => {
                    let search = want.search().filter(|_| txn.format().has::<15>());
                    let meets =
                        |offer: &Offer| search.is_none_or(|(_, need)| self.meets(offer.session, need));
                    self.earmark(dispatch, &want.needs, want.waited, |offer| may_use(offer) && meets(offer));
                }
                _ => {}
            }
        }
    }
}

impl Shortage {
    pub(super) fn earmark(&mut self, session: SessionId, amounts: &Amounts) -> &mut Earmark {
        let earmark = self.earmarks.entry(session).or_default();
        earmark.amounts = amounts.clone().plus(&earmark.amounts);
        earmark
    }
}
