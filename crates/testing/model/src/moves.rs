//! A model of how one replica of three moves to another store of its zone, and of how the voters become more or fewer.
//!
//! Stores hear of each configuration whenever they like, elect leaders, and copy their logs. The move may turn back, and
//! once all the disks of one zone are emptied. Three properties must hold in every state:
//!
//! - [`SAFE`]: no two leaders commit different entries at one index.
//! - [`ZONE`]: the stores outside any one zone are enough to elect and to commit.
//! - [`DISKS`]: the empty disks of one zone never look like a loss of writes, which only an operator could accept.
//!
//! An election and a recovery are one step each, and nobody is excused. The simulator runs the real code.

use stateright::{Model, Property};

pub const SAFE: &str = "a committed entry is never replaced";
pub const ZONE: &str = "any one zone can be lost";
pub const DISKS: &str = "one zone's empty disks lose no write";
pub const ENDS: &str = "the move ends after a zone has lost its disks";

/// One bit for each store.
type Stores = u8;

const STORES: usize = 5;

/// The voters before and after, and the zones that either can do without.
#[derive(Clone, Copy, Debug)]
pub struct Change {
    old: Stores,
    new: Stores,
    zones: &'static [Stores],
    pub most_terms: u8,
}

impl Change {
    pub const MOVE: Change =
        Change { old: 0b0111, new: 0b1011, zones: &[0b0001, 0b0010, 0b1100], most_terms: 2 };
    pub const ONE_TO_THREE: Change = Change { old: 0b001, new: 0b111, zones: &[0b010], most_terms: 3 };
    pub const THREE_TO_FIVE: Change =
        Change { old: 0b00111, new: 0b11111, zones: &[0b00001, 0b01010, 0b10100], most_terms: 2 };

    pub fn reversed(self) -> Change {
        Change { old: self.new, new: self.old, ..self }
    }

    fn voters(self, configuration: Configuration) -> Stores {
        match configuration {
            Before | TurnedBack => self.old,
            Middle => self.old | self.new,
            After => self.new,
        }
    }

    fn has_replica_on(self, configuration: Configuration, store: usize) -> bool {
        has(self.voters(if configuration == Before { Middle } else { configuration }), store)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The middle of the move has one majority of all four voters, as it had before format 14.
    OneMajority,
    /// The middle of the move counts only the new voters.
    SwapAtOnce,
    /// The middle of the move need not settle.
    LeaveBeforeSettled,
    /// A leader leads on in any later configuration.
    AlwaysLeadOn,
    /// A store with an empty disk asks nobody.
    SkipRecovery,
}

pub struct Protocol(pub Option<Bug>, pub Change);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Configuration {
    /// The new store is a learner.
    #[default]
    Before,
    Middle,
    After,
    TurnedBack,
}

use Configuration::{After, Before, Middle, TurnedBack};

/// The term of each entry.
type Log = Vec<u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    configuration: Configuration,
    term: u8,
    log: Log,
    is_recovering: bool,
    /// The end of the best log that its recovery has heard of, until its own is as new.
    best: Option<(u8, usize)>,
    leader: Option<Leader>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    /// How many entries each store has acknowledged.
    acknowledged: [usize; STORES],
    /// Those that have acknowledged the last entry, which this leader logged in its configuration, and have that too.
    settled: Stores,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    issued: Configuration,
    stores: [Store; STORES],
    committed: Log,
    is_forked: bool,
    has_lost_disks: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Issue(Configuration),
    Hear(usize, Configuration),
    Elect(usize, Stores),
    Copy { from: usize, to: usize },
    Empty(Stores),
    Recover(usize),
}

fn each(stores: Stores) -> impl Iterator<Item = usize> {
    (0..STORES).filter(move |store| stores >> store & 1 == 1)
}

fn those(holds: impl Fn(usize) -> bool) -> Stores {
    (0..STORES).filter(|&store| holds(store)).map(|store| 1 << store).sum()
}

fn has(stores: Stores, store: usize) -> bool {
    stores >> store & 1 == 1
}

impl Store {
    fn end(&self) -> (u8, usize) {
        (self.log.last().copied().unwrap_or(0), self.log.len())
    }

    fn is_incomplete(&self) -> bool {
        self.is_recovering || self.best.is_some()
    }

    fn elects(&self, candidate: &Store) -> bool {
        !self.is_recovering
            && self.configuration == candidate.configuration
            && self.term <= candidate.term
            && self.end().max(self.best.unwrap_or_default()) <= candidate.end()
    }
}

impl Protocol {
    fn electorates(&self, configuration: Configuration) -> Vec<Stores> {
        match (configuration, self.0) {
            (Middle, Some(Bug::OneMajority)) => vec![self.1.voters(Middle)],
            (Middle, Some(Bug::SwapAtOnce)) => vec![self.1.new],
            (Middle, _) => vec![self.1.old, self.1.new],
            _ => vec![self.1.voters(configuration)],
        }
    }

    fn is_majority(&self, configuration: Configuration, stores: Stores) -> bool {
        self.electorates(configuration).iter().all(|it| (it & stores).count_ones() > it.count_ones() / 2)
    }

    /// Whether the incomplete logs are a majority of some voters, who may have been the last to commit.
    fn looks_lost(&self, state: &State, configuration: Configuration) -> bool {
        let incomplete = those(|store| state.stores[store].is_incomplete());
        self.electorates(configuration)
            .iter()
            .any(|it| (it & incomplete).count_ones() >= it.count_ones().div_ceil(2))
    }

    fn has_settled(&self, store: &Store) -> bool {
        store.leader.as_ref().is_some_and(|leader| self.is_majority(store.configuration, leader.settled))
    }

    fn may_issue(&self, state: &State, next: Configuration) -> bool {
        let mut current = state.stores.iter().filter(|it| it.configuration == state.issued);
        match (state.issued, next) {
            (Before, Middle) => current.any(|it| {
                self.has_settled(it)
                    && it
                        .leader
                        .as_ref()
                        .is_some_and(|leader| self.1.new & !self.1.old & !leader.settled == 0)
            }),
            (Middle, After | TurnedBack) => {
                self.0 == Some(Bug::LeaveBeforeSettled) || current.any(|it| self.has_settled(it))
            }
            _ => false,
        }
    }

    fn hear(&self, state: &mut State, at: usize, configuration: Configuration) {
        let store = &state.stores[at];
        let is_next = matches!((store.configuration, configuration), (Before, Middle) | (Middle, _));
        let leads_on = is_next && self.has_settled(store) || self.0 == Some(Bug::AlwaysLeadOn);
        let store = &mut state.stores[at];
        store.configuration = configuration;
        store.leader.take_if(|_| !leads_on);
        if self.1.has_replica_on(configuration, at) {
            self.log_entry(state, at);
        } else {
            *store = Store { configuration, ..Store::default() };
        }
    }

    fn log_entry(&self, state: &mut State, at: usize) {
        let store = &mut state.stores[at];
        let Some(leader) = &mut store.leader else { return };
        store.log.push(store.term);
        (leader.acknowledged[at], leader.settled) = (store.log.len(), 1 << at);
        self.commit(state, at);
    }

    fn commit(&self, state: &mut State, at: usize) {
        let Store { configuration, term, log, leader: Some(leader), .. } = &state.stores[at] else { return };
        let is_saved = |&end: &usize| {
            log[end - 1] == *term
                && self.is_majority(*configuration, those(|it| leader.acknowledged[it] >= end))
        };
        let Some(end) = (1..=log.len()).rfind(is_saved) else { return };
        state.is_forked |= state.committed.iter().zip(&log[..end]).any(|(one, other)| one != other);
        if end > state.committed.len() {
            state.committed = log[..end].to_vec();
        }
    }

    fn copy(&self, state: &mut State, from: usize, to: usize) {
        let Store { configuration, term, log, .. } = state.stores[from].clone();
        let follower = &mut state.stores[to];
        (follower.term, follower.leader, follower.log) = (term, None, log);
        let end = follower.end();
        follower.best.take_if(|best| end >= *best);
        let (counts, has_it) = (!follower.is_recovering, follower.configuration == configuration);
        if let Some(leader) = state.stores[from].leader.as_mut().filter(|_| counts) {
            leader.acknowledged[to] = end.1;
            leader.settled |= Stores::from(has_it) << to;
        }
        self.commit(state, from);
    }

    fn survives_each_zone(&self, state: &State) -> bool {
        self.1.zones.iter().all(|&zone| {
            let newest =
                each(self.1.voters(Middle) & !zone).map(|store| state.stores[store].configuration).max();
            self.is_majority(newest.unwrap_or_default(), self.1.voters(Middle) & !zone)
        })
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let issues = [Middle, After, TurnedBack].into_iter().filter(|&next| self.may_issue(state, next));
        actions.extend(issues.map(Action::Issue));
        actions.extend(self.1.zones.iter().copied().filter(|_| !state.has_lost_disks).map(Action::Empty));
        for (at, store) in each(self.1.voters(Middle)).map(|at| (at, &state.stores[at])) {
            let (configuration, voters) = (store.configuration, self.1.voters(store.configuration));
            let news =
                [Middle, state.issued].into_iter().filter(|&it| configuration < it && it <= state.issued);
            actions.extend(news.map(|it| Action::Hear(at, it)));
            if !has(voters, at) {
                continue;
            }
            let willing = voters & those(|it| state.stores[it].elects(store));
            let elections = (0..=self.1.voters(Middle)).filter(|&by| {
                store.term < self.1.most_terms
                    && has(by, at)
                    && by & !willing == 0
                    && self.is_majority(configuration, by)
            });
            actions.extend(elections.map(|by| Action::Elect(at, by)));
            let follows = |&to: &usize| {
                let it = &state.stores[to];
                let heeds = has(self.1.voters(it.configuration), at) && it.term <= store.term;
                let is_member =
                    self.1.has_replica_on(configuration, to) && self.1.has_replica_on(it.configuration, to);
                store.leader.is_some() && to != at && heeds && is_member
            };
            actions.extend((0..STORES).filter(follows).map(|to| Action::Copy { from: at, to }));
            let is_answered = each(voters).all(|it| state.stores[it].configuration == configuration);
            if store.is_recovering && is_answered && !self.looks_lost(state, configuration) {
                actions.push(Action::Recover(at));
            }
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Issue(next) => state.issued = next,
            Action::Hear(at, configuration) => self.hear(&mut state, at, configuration),
            Action::Elect(at, by) => {
                for voter in each(by) {
                    (state.stores[voter].term, state.stores[voter].leader) = (last.stores[at].term + 1, None);
                }
                state.stores[at].leader = Some(Leader::default());
                self.log_entry(&mut state, at);
            }
            Action::Copy { from, to } => self.copy(&mut state, from, to),
            Action::Empty(zone) => {
                let is_recovering = self.0 != Some(Bug::SkipRecovery);
                each(zone).for_each(|at| state.stores[at] = Store { is_recovering, ..Store::default() });
                state.has_lost_disks = true;
            }
            Action::Recover(at) => {
                let asked = || each(self.1.voters(last.stores[at].configuration)).map(|it| &last.stores[it]);
                let store = &mut state.stores[at];
                (store.is_recovering, store.term) = (false, asked().map(|it| it.term).max()?);
                store.best = asked().map(Store::end).max().filter(|&best| best > last.stores[at].end());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| !state.is_forked),
            Property::always(ZONE, Protocol::survives_each_zone),
            Property::always(DISKS, |protocol: &Protocol, state| !protocol.looks_lost(state, state.issued)),
            Property::sometimes(ENDS, |protocol: &Protocol, state: &State| {
                let has_ended = |it: &Store| it.configuration == After && protocol.has_settled(it);
                state.has_lost_disks && state.stores.iter().any(has_ended)
            }),
        ]
    }
}
