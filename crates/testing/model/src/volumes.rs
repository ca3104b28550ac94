//! A model of how one block is written, linked, freed, mended and moved, for [`stateright`] to check in every order.
//!
//! The block is in one volume, which opens on three of four holders. Any message may come late or twice. A fault takes
//! the block from one disk. Two properties must hold in every state:
//!
//! - [`SAFE`]: a linked block is synced on three of the holders that the rows name, less one for each fault.
//! - [`TIDY`]: the holders' loop alone leads to a state in which exactly those holders have the block, or none if it is
//!   not linked.
//!
//! Each [`Bug`] drops one rule of the protocol, and must break a property.
//!
//! The owner is one atomic machine here, so the model leaves out unsafe recoveries, restores and migration.
//! The simulator runs the real code.

use stateright::{Model, Property};

pub const SAFE: &str = "a linked block keeps its copies";
pub const TIDY: &str = "the loop mends and frees everything";
pub const MOVES: &str = "a linked block moves after a fault";

const COPIES: usize = 3;
const HOLDERS: usize = 4;
const MOST_FAULTS: u8 = 2;
/// The first three holders are alike, so only one of them and the fourth ever lose or gain a holding.
const MOVERS: [usize; 2] = [0, COPIES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The writer offers a block that only two holders have synced.
    OfferAfterTwoAnswers,
    LinkWhenClosed,
    LinkOverFreedRow,
    /// A holder punches what no row covers, while the volume can still gain rows.
    SweepWhenOpen,
    /// A holder deletes a volume that the owner has not issued yet.
    DeleteUnissued,
    MoveWhenOpen,
    /// A holding that is filling counts as a copy.
    DropBeforeFilled,
    /// A report counts although its holding has a new number.
    IgnoreHoldingNumbers,
    /// A holder asks again while it still acts on an earlier answer.
    OverlapAnswers,
    /// A holder reports bytes that it can read, but has not synced.
    ReportBeforeSync,
    /// A holder takes a `Put` for a volume that it has swept.
    PutAfterSweep,
}

/// The protocol, with one rule dropped or none.
pub struct Protocol(pub Option<Bug>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    owner: Owner,
    holders: [Holder; HOLDERS],
    /// Which holders have answered the writer's `Put`.
    answered: [bool; COPIES],
    faults: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    volume: Volume,
    row: Row,
    holdings: [Holding; HOLDERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Volume {
    #[default]
    Unissued,
    Open,
    Closed,
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Row {
    #[default]
    Absent,
    Live,
    Freed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Holding {
    #[default]
    Absent,
    Filling,
    Whole,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    bytes: Bytes,
    /// The answer that the holder acts on, and with [`Bug::OverlapAnswers`] the one before.
    answers: [Answer; 2],
    /// The holder has swept the closed volume, so the owner does not list its blocks again.
    has_swept: bool,
    /// It has reported its holding whole, under the number that the holding still has. The report may arrive at any time.
    has_reported: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Bytes {
    #[default]
    Absent,
    Unsynced,
    Synced,
}

/// What an answer to `Review` means for the block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Answer {
    #[default]
    Leave,
    /// The volume is gone or held by others, or the block's row is freed.
    Delete,
    /// No row covers the block.
    Sweep,
    /// The holder must have the block. If the holding is filling under the answer's number, the holder then reports it.
    Hold { reports: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Open,
    Put(usize),
    Link,
    Free,
    Close,
    Forget,
    /// A holding becomes filling under a new number: it is new or offered, or its holder has died or lacks a block.
    Number(usize),
    HearReport(usize),
    /// This holder is draining, dead or one too many. Its holding goes, since enough others are whole.
    Settle(usize),
    Ask(usize),
    /// A holder takes the next step that one of its answers calls for.
    Act {
        holder: usize,
        answer: usize,
    },
    Fault(usize),
}

impl Protocol {
    fn has(&self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    fn answer(&self, State { owner, holders, .. }: &State, holder: usize) -> Answer {
        match (owner.volume, owner.row) {
            (Volume::Unissued, _) if !self.has(Bug::DeleteUnissued) => Answer::Leave,
            _ if owner.holdings[holder] == Holding::Absent => Answer::Delete,
            (_, Row::Live) => Answer::Hold { reports: owner.holdings[holder] == Holding::Filling },
            (Volume::Open, Row::Freed) => Answer::Delete,
            (Volume::Open, _) if self.has(Bug::SweepWhenOpen) => Answer::Delete,
            (Volume::Open, _) => Answer::Leave,
            _ if holders[holder].has_swept => Answer::Leave,
            _ => Answer::Sweep,
        }
    }

    /// Returns whether the step is possible.
    fn take(&self, state: &mut State, step: Step) -> bool {
        let State { owner, holders, answered, faults } = state;
        let is_movable =
            owner.volume == Volume::Closed || owner.volume == Volume::Open && self.has(Bug::MoveWhenOpen);
        match step {
            Step::Open if owner.volume == Volume::Unissued => {
                owner.volume = Volume::Open;
                owner.holdings[..COPIES].fill(Holding::Whole);
            }
            Step::Put(holder) if holder < COPIES && owner.volume != Volume::Unissued && !answered[holder] => {
                if holders[holder].has_swept && !self.has(Bug::PutAfterSweep) {
                    return false;
                }
                (holders[holder].bytes, answered[holder]) = (Bytes::Synced, true);
            }
            Step::Link => {
                let needed = COPIES - usize::from(self.has(Bug::OfferAfterTwoAnswers));
                let is_offered = answered.iter().filter(|&&it| it).count() >= needed;
                let is_open = owner.volume == Volume::Open
                    || owner.volume == Volume::Closed && self.has(Bug::LinkWhenClosed);
                let is_free =
                    owner.row == Row::Absent || owner.row == Row::Freed && self.has(Bug::LinkOverFreedRow);
                owner.row = Row::Live;
                return is_offered && is_open && is_free;
            }
            Step::Free if owner.row == Row::Live => {
                owner.row = if owner.volume == Volume::Open { Row::Freed } else { Row::Absent };
            }
            Step::Close if owner.volume == Volume::Open => {
                owner.volume = Volume::Closed;
                if owner.row == Row::Freed {
                    owner.row = Row::Absent;
                }
            }
            Step::Forget if owner.volume == Volume::Closed && owner.row != Row::Live => {
                *owner = Owner { volume: Volume::Gone, ..Owner::default() };
            }
            Step::Number(holder) if is_movable => {
                owner.holdings[holder] = Holding::Filling;
                if !self.has(Bug::IgnoreHoldingNumbers) {
                    holders[holder].outdate_reports();
                }
            }
            // A holder that is told of no row has all that the rows name.
            Step::HearReport(holder) if holders[holder].has_reported || owner.row != Row::Live => {
                return std::mem::replace(&mut owner.holdings[holder], Holding::Whole) == Holding::Filling;
            }
            Step::Settle(unwanted) if is_movable => {
                owner.holdings[unwanted] = Holding::Absent;
                let counts = |&it: &Holding| {
                    it == Holding::Whole || it == Holding::Filling && self.has(Bug::DropBeforeFilled)
                };
                return owner.holdings.into_iter().filter(counts).count() == COPIES;
            }
            Step::Ask(holder) => {
                let answer = self.answer(state, holder);
                let answers = &mut state.holders[holder].answers;
                // One holder with this bug is enough.
                let keeps_last = self.has(Bug::OverlapAnswers) && holder == COPIES;
                *answers = [answer, if keeps_last { answers[0] } else { Answer::Leave }];
            }
            Step::Act { holder, answer } => return self.act(state, holder, answer),
            Step::Fault(holder) if *faults < MOST_FAULTS && holders[holder].bytes == Bytes::Synced => {
                holders[holder].bytes = Bytes::Absent;
                *faults += 1;
            }
            _ => return false,
        }
        true
    }

    fn act(&self, state: &mut State, holder: usize, answer: usize) -> bool {
        let has_source = state.named().any(|it| it.bytes != Bytes::Absent);
        let holder = &mut state.holders[holder];
        match (holder.answers[answer], holder.bytes) {
            (Answer::Leave, _) => return false,
            (Answer::Delete, _) => (holder.bytes, holder.has_swept) = (Bytes::Absent, false),
            (Answer::Sweep, _) => (holder.bytes, holder.has_swept) = (Bytes::Absent, true),
            (Answer::Hold { .. }, Bytes::Absent) => {
                holder.bytes = Bytes::Unsynced;
                return has_source;
            }
            (Answer::Hold { .. }, Bytes::Unsynced) if !self.has(Bug::ReportBeforeSync) => {
                holder.bytes = Bytes::Synced;
                return true;
            }
            (Answer::Hold { reports: true }, _) => holder.has_reported = true,
            (Answer::Hold { reports: false }, _) => holder.bytes = Bytes::Synced,
        }
        holder.answers[answer] = Answer::Leave;
        true
    }

    /// Closes the volume, and has each holder finish its answer and then a new one. The volume is not forgotten, since
    /// its other blocks may live on.
    fn comes_tidy(&self, state: &State) -> bool {
        let mut state = state.clone();
        let mut try_to = |step| self.next_state(&state, step).map(|next| state = next).is_some();
        try_to(Step::Close);
        for holder in 0..HOLDERS {
            while try_to(Step::Act { holder, answer: 0 }) {}
            try_to(Step::Ask(holder));
            while try_to(Step::Act { holder, answer: 0 }) {}
        }
        let should_have =
            |holder: usize| state.owner.row == Row::Live && state.owner.holdings[holder] != Holding::Absent;
        (0..HOLDERS).all(|holder| (state.holders[holder].bytes != Bytes::Absent) == should_have(holder))
    }
}

impl Holder {
    fn outdate_reports(&mut self) {
        self.has_reported = false;
        for answer in &mut self.answers {
            if let Answer::Hold { reports } = answer {
                *reports = false;
            }
        }
    }
}

impl State {
    /// The holders that the rows name.
    fn named(&self) -> impl Iterator<Item = &Holder> {
        self.holders
            .iter()
            .zip(self.owner.holdings)
            .filter_map(|(holder, it)| (it != Holding::Absent).then_some(holder))
    }

    fn is_safe(&self) -> bool {
        let copies = self.named().filter(|it| it.bytes == Bytes::Synced).count();
        self.owner.row != Row::Live || copies + usize::from(self.faults) >= COPIES
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Open, Link, Free, Close, Forget]);
        steps.extend(
            MOVERS.into_iter().flat_map(|holder| [Number(holder), HearReport(holder), Settle(holder)]),
        );
        for holder in 0..HOLDERS {
            steps.extend([Put(holder), Ask(holder), Fault(holder)]);
            steps.extend([0, 1].map(|answer| Act { holder, answer }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.is_safe()),
            Property::always(TIDY, |protocol: &Protocol, state| protocol.comes_tidy(state)),
            Property::sometimes(MOVES, |_, State { owner, faults, .. }: &State| {
                owner.row == Row::Live && owner.holdings[0] == Holding::Absent && *faults > 0
            }),
        ]
    }
}
