//! Whose turn it is, during one dispatch.
//!
//! The highest priority goes first; within it the oldest [claim](super::claims); or else the team that holds the fewest
//! slots for its weight, of its owners the one that holds the fewest, and likewise of that one's jobs. A
//! [handicap](super::sharing) counts as slots held. A team at its ceiling gets no turn.
//! Within a job the task that comes first in its file goes first,
//! which finishes what has been started before starting more.
//! But in a *descent* the widest takes the turns of the narrower.
//!
//! Thousands of jobs may wait, and the [queues](crate::tables::Queues) have them in order for each footprint and owner. A
//! dispatch merges those lists in a heap for each owner. It *draws* a job only when its row comes to the top, and from
//! then on follows the job's queues itself.

use super::team_turns::{Admission, TeamTurns};
use crate::tables::{Footprint, Part, QueueKey, QueueRow, Scheduler, Share};
use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::iter::successors;
use std::mem;
use tablestack_jobs::Party;
use tablestack_protocol::jobs::Owner;
use tablestack_protocol::{JobId, TaskNumber};

#[derive(Clone, Copy)]
pub(crate) struct Queue {
    pub job: JobId,
    pub head: QueueKey,
    /// The tick of its claim, if it has one.
    pub claimed_at: Option<u64>,
}

impl Queue {
    pub fn priority(&self) -> i8 {
        self.head.priority.0
    }

    pub fn width(&self) -> u32 {
        self.head.slots
    }

    pub fn has_needs(&self) -> bool {
        self.head.class.has_needs()
    }

    /// For how many ticks it has had its claim.
    pub fn waited(&self, ticks: u64) -> u64 {
        self.claimed_at.map_or(0, |since| ticks - since)
    }
}

/// The first task of a queue. The greatest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Head {
    precedence: Precedence,
    /// Its number. In a descent, it takes the turn of any narrower task that comes before it.
    turn: Reverse<TaskNumber>,
    /// The wider goes first.
    place: QueueKey,
}

/// A priority, and the tick of a claim.
type Precedence = (i8, Option<Reverse<u64>>);

impl Head {
    fn new(place: QueueKey, claimed_at: Option<u64>, turn: TaskNumber) -> Head {
        Head { precedence: (place.priority.0, claimed_at.map(Reverse)), turn: Reverse(turn), place }
    }

    fn of(self, job: JobId) -> Queue {
        Queue { job, head: self.place, claimed_at: self.precedence.1.map(|Reverse(at)| at) }
    }
}

/// Something that may have a turn. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    precedence: Reverse<Precedence>,
    /// Includes the job's reservations, and the slots that are kept or held for its tasks.
    share: Share,
    job: JobId,
    source: Source,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    /// A job that has been drawn, by its position in [`Turns::heads`].
    Drawn(usize),
    /// The smallest task of a footprint whose first task did not fit.
    Smallest(Head),
    /// It stands for the rows behind it too.
    Listed(QueueRow),
}

struct Line {
    /// The position of the owner's team in [`Turns::teams`].
    team: usize,
    share: Share,
    ranks: BinaryHeap<Reverse<Rank>>,
}

/// What a dispatch has seen of a job that has more queues than its window.
#[derive(Default)]
struct Seen {
    footprints: BTreeSet<Footprint>,
    /// No candidate ahead of this one is unseen.
    up_to: Option<QueueKey>,
}

#[derive(Default)]
pub(crate) struct Turns {
    ticks: u64,
    widest: u32,
    lines: BTreeMap<Owner, Line>,
    teams: TeamTurns,
    drawn: BTreeSet<JobId>,
    heads: Vec<BinaryHeap<Head>>,
    seen: BTreeMap<JobId, Seen>,
    /// The footprints that fit nowhere, each with the queue that showed it.
    unfit: BTreeMap<Footprint, Queue>,
    /// It is at the top of that owner's line.
    first: Option<(Owner, Rank, Head)>,
    /// The first task of each queue that has been [passed](super::passing).
    passed: Vec<(Owner, Rank, Head)>,
}

impl Turns {
    pub fn new(scheduler: &Scheduler, ticks: u64) -> Turns {
        Turns::up_to(u32::MAX, scheduler, ticks)
    }

    /// Only the tasks of at most so many slots get turns.
    pub fn up_to(widest: u32, scheduler: &Scheduler, ticks: u64) -> Turns {
        let mut turns = Turns { ticks, widest, ..Turns::default() };
        let firsts = scheduler.queues.firsts().take_while(|row| row.footprint.slots <= widest);
        firsts.for_each(|row| turns.add_row(scheduler, row));
        let claims = scheduler.claims.places().filter(|(_, place)| place.slots <= widest);
        claims.for_each(|(job, _)| turns.draw(scheduler, job));
        turns.settle(scheduler);
        turns
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }

    pub fn first(&self) -> Option<Queue> {
        self.first.map(|(_, rank, head)| head.of(rank.job))
    }

    /// Moves the first queue past its head, which has started, been put aside, or had a worker kept for it.
    pub fn advance(&mut self, scheduler: &mut Scheduler, holds_slots: bool) {
        let Some((owner, mut rank, Head { place, turn: Reverse(turn), .. })) = self.take_first() else {
            return;
        };
        let job = rank.job;
        if let Some(line) = self.lines.get_mut(&owner).filter(|_| holds_slots) {
            self.teams[line.team].take(place.slots.into());
            for share in [&mut rank.share, &mut line.share] {
                *share = Share {
                    slots: share.slots + u64::from(place.slots),
                    last_lease: scheduler.leases_granted,
                };
            }
        }
        if let Source::Drawn(position) = rank.source {
            if let Some(part) = scheduler.parts.get(&job)
                && let Some(next) = part.first_from(place.next())
            {
                // A claim is for one task, so the next does not inherit it.
                let is_another = (next.priority, next.class) != (place.priority, place.class);
                let claim = is_another.then(|| scheduler.claims.since(job, next)).flatten();
                let inherits = turn < place.number && part.is_in_descent(&next);
                self.heads[position].push(Head::new(next, claim, if inherits { turn } else { next.number }));
            }
            self.see_another_queue(scheduler, job, position);
            self.put_back(owner, rank, position);
        } else if let Some(&first) = self.unfit.get(&place.footprint())
            && let Some(next) = scheduler.smallest(first).filter(|it| (it.job, it.head) != (job, place))
        {
            self.add_smallest(scheduler, next);
        }
        self.settle(scheduler);
    }

    /// Moves the first queue past its head, which stays there.
    pub fn pass(&mut self, scheduler: &mut Scheduler) {
        let is_new =
            |(_, rank, _): &(Owner, Rank, Head)| self.passed.iter().all(|it| it.1.source != rank.source);
        self.passed.extend(self.first.filter(is_new));
        self.advance(scheduler, false);
    }

    /// Gives the tasks that were passed their turns again.
    pub fn go_back(&mut self, scheduler: &Scheduler) {
        for (owner, mut rank, head) in mem::take(&mut self.passed) {
            let (Source::Drawn(position), Some(line)) = (rank.source, self.lines.get_mut(&owner)) else {
                continue;
            };
            rank = line.ranks.iter().map(|it| it.0).find(|it| it.source == rank.source).unwrap_or(rank);
            line.ranks.retain(|it| it.0.source != rank.source);
            self.heads[position].retain(|it| it.place.footprint() != head.place.footprint());
            self.heads[position].push(head);
            self.put_back(owner, rank, position);
            self.first = None;
        }
        self.settle(scheduler);
    }

    /// Each turn that a job takes brings in its next candidate from beyond the window, so its tasks start in their order.
    fn see_another_queue(&mut self, scheduler: &Scheduler, job: JobId, position: usize) -> Option<()> {
        let seen = self.seen.get_mut(&job)?;
        let mut heads = scheduler.parts.get(&job)?.kinds.candidates_from(seen.up_to);
        let next = heads.find(|head| seen.footprints.insert(head.footprint()))?;
        seen.up_to = Some(next);
        if next.slots <= self.widest {
            self.heads[position].push(Head::new(next, scheduler.claims.since(job, next), next.number));
        }
        Some(())
    }

    /// The first queue gets no further turn.
    pub fn leave_out_queue(&mut self, scheduler: &Scheduler) {
        self.drop_first();
        self.settle(scheduler);
    }

    /// The first task fits nowhere. So no other of its footprint gets a turn, unless it needs less memory.
    pub fn leave_out_footprint(&mut self, scheduler: &mut Scheduler) {
        let Some(first @ Queue { head, .. }) = self.drop_first() else { return };
        if let Entry::Vacant(unfit) = self.unfit.entry(head.footprint())
            && let Some(smallest) =
                scheduler.smallest(*unfit.insert(first)).filter(|it| it.head.class < head.class)
        {
            self.add_smallest(scheduler, smallest);
        }
        self.settle(scheduler);
    }

    /// For each footprint that has not been left out, some queues: the first of each owner, and the one with the smallest task.
    pub fn into_queues(self, scheduler: &mut Scheduler) -> Vec<Queue> {
        let (mut queues, mut smallest) = (Vec::new(), Vec::new());
        let lines = self.lines.into_values().filter(|line| self.teams[line.team].has_room());
        for Reverse(Rank { job, source, .. }) in lines.flat_map(|line| line.ranks) {
            match source {
                Source::Drawn(position) => queues.extend(self.heads[position].iter().map(|&it| it.of(job))),
                Source::Smallest(head) => smallest.push(head.of(job)),
                Source::Listed(row) => {
                    let mut rows = successors(Some(row), |&it| scheduler.queues.behind(it));
                    let undrawn = rows.find(|row| !self.drawn.contains(&row.job));
                    queues.extend(undrawn.and_then(|QueueRow { job, footprint, .. }| {
                        let head = scheduler.parts.get(&job)?.first_from(footprint.first_place())?;
                        Some(Queue { job, head, claimed_at: None })
                    }));
                }
            }
        }
        queues.retain(|queue| !self.unfit.contains_key(&queue.head.footprint()));
        let with_memory = queues.iter().filter(|queue| queue.head.class.has_memory());
        let firsts = BTreeMap::from_iter(with_memory.map(|&queue| (queue.head.footprint(), queue)));
        smallest.extend(firsts.into_values().filter_map(|first| scheduler.smallest(first)));
        queues.extend(smallest);
        queues
    }

    fn line(&mut self, scheduler: &Scheduler, part: &Part) -> &mut Line {
        let handicap = scheduler.sharing.of(&Party::Owner(part.owner)).handicap;
        let line = self.lines.entry(part.owner).or_insert_with(|| {
            let mut share = scheduler.queues.share_of(part.owner);
            share.slots += handicap;
            Line { team: self.teams.find(scheduler, part), share, ranks: BinaryHeap::new() }
        });
        self.teams[line.team].note_job(handicap + part.handicap);
        line
    }

    fn add_row(&mut self, scheduler: &Scheduler, row @ QueueRow { priority, share, job, .. }: QueueRow) {
        let rank = Rank { precedence: Reverse((priority.0, None)), share, job, source: Source::Listed(row) };
        if let Some(part) = scheduler.parts.get(&job) {
            self.line(scheduler, part).ranks.push(Reverse(rank));
        }
    }

    fn add_smallest(&mut self, scheduler: &Scheduler, Queue { job, head: place, claimed_at }: Queue) {
        let Some(part) = scheduler.parts.get(&job) else { return };
        let head @ Head { precedence, .. } = Head::new(place, claimed_at, place.number);
        let rank = Rank {
            precedence: Reverse(precedence),
            share: Share::of(part),
            job,
            source: Source::Smallest(head),
        };
        self.line(scheduler, part).ranks.push(Reverse(rank));
    }

    fn draw(&mut self, scheduler: &Scheduler, job: JobId) {
        let part = self.drawn.insert(job).then(|| scheduler.parts.get(&job)).flatten();
        let Some(part) = part.filter(|part| !part.is_blocked()) else { return };
        let (mut share, held) = (Share::of(part), scheduler.claims.slots_held_for(job, self.ticks));
        share.slots += held;
        self.line(scheduler, part).share.slots += held;
        let position = self.heads.len();
        // The narrowest comes first.
        let mut earliest = TaskNumber::MAX;
        let head = |place: QueueKey| {
            let is_in_descent = part.is_in_descent(&place);
            earliest = if is_in_descent { earliest.min(place.number) } else { earliest };
            Head::new(
                place,
                scheduler.claims.since(job, place),
                if is_in_descent { earliest } else { place.number },
            )
        };
        self.heads.push(part.heads().take_while(|place| place.slots <= self.widest).map(head).collect());
        if part.kinds.exceed_window() {
            let footprints = part.heads().map(|head| head.footprint()).collect();
            self.seen.insert(job, Seen { footprints, up_to: None });
        }
        let rank = Rank { precedence: Reverse((0, None)), share, job, source: Source::Drawn(position) };
        self.put_back(part.owner, rank, position);
    }

    /// Puts a drawn job in line with the precedence of its first queue, if it has one left.
    fn put_back(&mut self, owner: Owner, rank: Rank, position: usize) {
        if let Some((&Head { precedence, .. }, line)) =
            self.heads[position].peek().zip(self.lines.get_mut(&owner))
        {
            line.ranks.push(Reverse(Rank { precedence: Reverse(precedence), ..rank }));
        }
    }

    /// Takes the first rank out of its line, and its head out of its job's.
    fn take_first(&mut self) -> Option<(Owner, Rank, Head)> {
        let first @ (owner, rank, _) = self.first.take()?;
        self.lines.get_mut(&owner)?.ranks.pop();
        if let Source::Drawn(position) = rank.source {
            self.heads[position].pop();
        }
        Some(first)
    }

    fn drop_first(&mut self) -> Option<Queue> {
        let (owner, rank, head) = self.take_first()?;
        if let Source::Drawn(position) = rank.source {
            self.put_back(owner, rank, position);
        }
        Some(head.of(rank.job))
    }

    /// Draws jobs and drops what cannot fit, until a task is at the top.
    fn settle(&mut self, scheduler: &Scheduler) {
        while self.first.is_none() {
            let tops =
                self.lines.iter_mut().filter_map(|(&owner, line)| Some((owner, line.ranks.peek()?.0, line)));
            let tops = tops.filter(|(.., line)| self.teams[line.team].has_room());
            let top =
                tops.min_by_key(|(_, top, line)| (top.precedence, self.teams[line.team].load(), line.share));
            let Some((owner, rank, line)) = top else { return };
            let team = line.team;
            match rank.source {
                Source::Smallest(head) => self.first = Some((owner, rank, head)),
                Source::Drawn(position) => {
                    self.first = self.heads[position].peek().map(|&head| (owner, rank, head));
                    if self.first().is_some_and(|queue| self.unfit.contains_key(&queue.head.footprint())) {
                        self.drop_first();
                    }
                }
                Source::Listed(row) => {
                    line.ranks.pop();
                    if !self.unfit.contains_key(&row.footprint) {
                        scheduler.queues.behind(row).into_iter().for_each(|it| self.add_row(scheduler, it));
                        self.draw(scheduler, row.job);
                    }
                }
            }
            match self.first().map(|queue| self.teams[team].admit(scheduler, queue.head)) {
                Some(Admission::TeamWaits) => self.first = None,
                Some(Admission::PassOver) => _ = self.drop_first(),
                Some(Admission::Start) | None => {}
            }
        }
    }
}

impl Scheduler {
    /// The task that needs the least memory in the footprint of this `first` one, in any job.
    ///
    /// Its turn comes only after the first's, so its claim counts as no older. Otherwise it could win a worker from
    /// another partition, which the first would yield again at once.
    fn smallest(&mut self, first: Queue) -> Option<Queue> {
        let footprint = first.head.footprint();
        loop {
            let (job, listed) = self.queues.smallest(footprint)?;
            match self.parts.get(&job).and_then(|part| part.smallest(footprint)) {
                Some(head) if (QueueKey { number: 0, ..head }) == listed => {
                    let claims = self.claims.since(job, head).zip(first.claimed_at);
                    return Some(Queue {
                        job,
                        head,
                        claimed_at: claims.map(|(own, firsts)| own.max(firsts)),
                    });
                }
                // This dispatch has started that task.
                _ => self.list_job(job),
            }
        }
    }
}
