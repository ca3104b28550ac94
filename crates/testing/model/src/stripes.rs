//! A model of how one block of a striped volume is written, mended, moved and turned into copies.
//!
//! The volume has four *roles*: the whole copy, two pieces, and their parity. Each role that a holder has is a file of
//! its own. Such a file is numbered, reported and freed by the rules of [`volumes`](crate::volumes), which checks those
//! in every order. This model checks what stripes add, on five holders. A fault takes all files from one disk.
//!
//! [`SAFE`] must hold in every state: the files that the rows name give the block even if any two holders are lost, less
//! one for each fault. Each [`Bug`] drops one rule, and must break it.

use stateright::{Model, Property};

pub const SAFE: &str = "a linked block outlives any two holders";
pub const MOVES: &str = "the whole copy moves after a fault";
pub const DISSOLVES: &str = "three copies take the place of a stripe after a fault";

const WIDTH: usize = 2;
const WHOLE: usize = 0;
const ROLES: usize = WIDTH + 2;
const HOLDERS: usize = ROLES + 1;
const MOST_FAULTS: u8 = 2;
/// The owner adds so many holdings. Three turn a stripe without its whole copy into copies.
const MOST_GAINS: u8 = 3;
/// The pieces and the parity are alike, so only the whole copy and one of them ever gain a holding.
const MOVERS: [usize; 2] = [WHOLE, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The writer offers a block whose parity is not synced.
    OfferWithoutParity,
    /// A holding that is filling counts for its role.
    DropBeforeFilled,
    /// Two holdings of one piece count as two pieces.
    CountHoldingsForRoles,
    /// One holder counts for two roles.
    ShareHolder,
    /// The pieces go when there are two whole copies.
    DissolveIntoTwoCopies,
    /// A holder keeps one file for a volume, so a new role overwrites the old.
    OneFileForAllRoles,
}

/// The protocol, with one rule dropped or none.
pub struct Protocol(pub Option<Bug>);

/// A set of files, with a bit for each holder and role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Files(u32);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_linked: bool,
    /// The holdings in the owner's row, and those of them that count as complete.
    named: Files,
    complete: Files,
    /// The files that have their part of the block synced.
    synced: Files,
    faults: u8,
    gains: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Put {
        role: usize,
    },
    /// The block is linked, and the volume closes.
    Link,
    Gain {
        holder: usize,
        role: usize,
    },
    /// A holder makes its part from the named files, syncs it, and reports.
    Fill {
        holder: usize,
        role: usize,
    },
    /// The owner drops all holdings but these, and the holders delete the files.
    Keep(Files),
    Fault {
        holder: usize,
    },
}

impl Files {
    fn of(files: impl IntoIterator<Item = (usize, usize)>) -> Files {
        Files(files.into_iter().fold(0, |bits, (holder, role)| bits | 1 << (holder * ROLES + role)))
    }

    fn iter(self) -> impl Iterator<Item = (usize, usize)> + Clone {
        (0..HOLDERS * ROLES).filter(move |bit| self.0 >> bit & 1 == 1).map(|bit| (bit / ROLES, bit % ROLES))
    }

    fn has(self, file: (usize, usize)) -> bool {
        self.0 & Files::of([file]).0 != 0
    }

    fn add(&mut self, file: (usize, usize)) {
        self.0 |= Files::of([file]).0;
    }

    fn and(self, other: Files) -> Files {
        Files(self.0 & other.0)
    }

    fn without(self, holder: usize) -> Files {
        Files(self.0 & !Files::of((0..ROLES).map(|role| (holder, role))).0)
    }

    fn count(self, role: usize) -> usize {
        self.iter().filter(|file| file.1 == role).count()
    }

    fn give_the_block(self) -> bool {
        self.count(WHOLE) > 0 || (1..ROLES).filter(|&role| self.count(role) > 0).count() >= WIDTH
    }

    fn outlive(self, losses: u8) -> bool {
        match losses {
            0 => self.give_the_block(),
            _ => (0..HOLDERS).all(|holder| self.without(holder).outlive(losses - 1)),
        }
    }

    fn subsets(self) -> impl Iterator<Item = Files> {
        std::iter::successors(Some(self.0), move |&bits| Some(bits.checked_sub(1)? & self.0)).map(Files)
    }
}

impl Protocol {
    fn has(&self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    /// Whether a volume needs no other holdings: they are three copies, or each role on a holder of its own.
    fn suffice(&self, files: Files) -> bool {
        let (all, copies) = (files.iter().count(), 3 - usize::from(self.has(Bug::DissolveIntoTwoCopies)));
        let holders = (0..HOLDERS).filter(|&holder| files.without(holder) != files).count();
        let has_roles = (0..ROLES).all(|role| files.count(role) == 1)
            || self.has(Bug::CountHoldingsForRoles) && files.count(WHOLE) == 1;
        all == copies && files.count(WHOLE) == copies
            || all == ROLES && has_roles && (holders == ROLES || self.has(Bug::ShareHolder))
    }

    /// Returns whether the step is possible.
    fn take(&self, state: &mut State, step: Step) -> bool {
        match step {
            Step::Put { role } if !state.is_linked && !state.complete.has((role, role)) => {
                state.synced.add((role, role));
                state.complete.add((role, role));
            }
            Step::Link if !state.is_linked => {
                let needed = ROLES - usize::from(self.has(Bug::OfferWithoutParity));
                let is_offered = (0..needed).all(|role| state.complete.has((role, role)));
                (state.is_linked, state.complete) = (true, state.named);
                return is_offered;
            }
            Step::Gain { holder, role }
                if state.is_linked && state.gains < MOST_GAINS && !state.named.has((holder, role)) =>
            {
                state.named.add((holder, role));
                state.gains += 1;
            }
            Step::Fill { holder, role }
                if state.is_linked && state.named.has((holder, role)) && state.sources().give_the_block() =>
            {
                if self.has(Bug::OneFileForAllRoles) {
                    state.synced = state.synced.without(holder);
                }
                state.synced.add((holder, role));
                state.complete.add((holder, role));
            }
            Step::Keep(kept) if state.is_linked && self.suffice(kept) => {
                (state.named, state.complete, state.synced) = (kept, kept, state.synced.and(kept));
            }
            Step::Fault { holder } if state.faults < MOST_FAULTS => {
                state.synced = state.synced.without(holder);
                state.faults += 1;
            }
            _ => return false,
        }
        true
    }
}

impl State {
    fn sources(&self) -> Files {
        self.synced.and(self.named)
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { named: Files::of((0..ROLES).map(|role| (role, role))), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..ROLES).map(|role| Step::Put { role }).chain([Step::Link]));
        for holder in 0..HOLDERS {
            steps.extend(MOVERS.map(|role| Step::Gain { holder, role }));
            steps.push(Step::Fault { holder });
        }
        steps.extend(state.named.iter().map(|(holder, role)| Step::Fill { holder, role }));
        let counted = if self.has(Bug::DropBeforeFilled) { state.named } else { state.complete };
        steps.extend(
            counted
                .subsets()
                .filter(|it| (2..=ROLES).contains(&(it.0.count_ones() as usize)))
                .map(Step::Keep),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, it: &State| {
                !it.is_linked || it.sources().outlive(MOST_FAULTS - it.faults)
            }),
            Property::sometimes(MOVES, |protocol: &Protocol, it: &State| {
                it.faults > 0
                    && protocol.suffice(it.sources())
                    && it.named.count(WHOLE) == 1
                    && !it.named.has((0, WHOLE))
            }),
            Property::sometimes(DISSOLVES, |_, it: &State| {
                it.faults > 0 && it.sources().count(WHOLE) == 3 && it.named.iter().count() == 3
            }),
        ]
    }
}
