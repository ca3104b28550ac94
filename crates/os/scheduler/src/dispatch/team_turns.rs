//! What each team holds during one dispatch, and whether it may hold more.

use crate::tables::{Part, QueueKey, Scheduler};
use smallvec::SmallVec;
use std::ops::{Index, IndexMut};
use tablestack_jobs::Party;
use tablestack_protocol::Name;
use tablestack_protocol::teams::Team;

/// Slots are divided by weights in this fraction of a slot.
const SCALE: u64 = 1 << 16;

#[derive(Default)]
pub(super) struct TeamTurns(SmallVec<[TeamTurn; 2]>);

pub(super) struct TeamTurn {
    name: Name,
    terms: Team,
    /// The slots that it holds, with its handicap.
    slots: u64,
    /// The least handicap that any of its jobs here has within the team. It counts against the team here, so that the
    /// team takes its share where its least served jobs are.
    inner_handicap: Option<u64>,
    /// The slots that are left of its allowance.
    room: u64,
}

/// What is to become of a task whose turn has come.
pub(super) enum Admission {
    Start,
    /// Its team gets no further turn, so that narrower tasks do not use up the room that this one waits for.
    TeamWaits,
    /// It is wider than its team's ceiling, or [rests](super::asks).
    PassOver,
}

impl TeamTurns {
    /// The position of a part's team.
    pub fn find(&mut self, scheduler: &Scheduler, part: &Part) -> usize {
        let (name, terms) = (&part.steering.team, part.steering.terms);
        self.0.iter().position(|team| team.name == *name).unwrap_or_else(|| {
            let mut team =
                TeamTurn { name: name.clone(), terms, slots: 0, inner_handicap: None, room: u64::MAX };
            if scheduler.queues.has_teams() {
                let held = |job| scheduler.parts.get(&job).map_or(0, |it| it.busy_slots + it.reserved_slots);
                let held = scheduler.queues.held_by_team(name, held);
                team.slots = held + scheduler.sharing.of(&Party::Team(name.clone())).handicap;
                if let Some(ceiling) = terms.max_slots {
                    let allowance = scheduler.sharing.standings.allowances.get(name).copied().unwrap_or(0);
                    team.room = allowance.min(ceiling.into()).saturating_sub(held);
                }
            }
            self.0.push(team);
            self.0.len() - 1
        })
    }
}

impl Scheduler {
    /// The slots that are left of the allowance of a part's team.
    pub(crate) fn room_of_team(&self, part: &Part) -> u64 {
        if part.steering.terms.max_slots.is_none() {
            return u64::MAX;
        }
        let mut teams = TeamTurns::default();
        let position = teams.find(self, part);
        teams[position].room
    }
}

impl Index<usize> for TeamTurns {
    type Output = TeamTurn;

    fn index(&self, position: usize) -> &TeamTurn {
        &self.0[position]
    }
}

impl IndexMut<usize> for TeamTurns {
    fn index_mut(&mut self, position: usize) -> &mut TeamTurn {
        &mut self.0[position]
    }
}

impl TeamTurn {
    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    /// The team with the least goes first.
    pub fn load(&self) -> u64 {
        (self.slots + self.inner_handicap.unwrap_or(0)).saturating_mul(SCALE) / u64::from(self.terms.weight)
    }

    pub fn note_job(&mut self, handicap: u64) {
        self.inner_handicap = Some(handicap.min(self.inner_handicap.unwrap_or(u64::MAX)));
    }

    pub fn take(&mut self, slots: u64) {
        self.slots += slots;
        self.room = self.room.saturating_sub(slots);
    }

    pub fn admit(&mut self, scheduler: &Scheduler, head: QueueKey) -> Admission {
        let stall = || scheduler.sharing.stalls.get(&(self.name.clone(), head.footprint()));
        if u64::from(head.slots) <= self.room {
            Admission::Start
        } else if self.terms.max_slots.is_some_and(|ceiling| head.slots > ceiling)
            || stall().is_some_and(|stall| stall.rests_until.is_some())
        {
            Admission::PassOver
        } else {
            self.room = 0;
            Admission::TeamWaits
        }
    }
}
