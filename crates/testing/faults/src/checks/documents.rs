//! Files that mounts and fsspec share: each must behave as one list of paragraphs, on which every save
//! happens at one instant before its `close`, `fsync` or `rename` returns.
//!
//! The model is written from `docs/mount.md`. It takes a missing file for an empty one, since a new file
//! is empty until its first save. A mount's rewrite has two steps: its `open` empties the file, and its save
//! fills the file only if that is empty.

use std::collections::{BTreeMap, BTreeSet};

use porcupine_rs::Model;

use super::{Findings, Promise, operation, search};
use crate::record::{Answer, Change, Door, Event, How, Micros, Reason, SECOND, What};

/// The timeout of the patient clients. The loss of a store must cost them a pause, and no error.
const PATIENCE: Micros = 30 * SECOND;
/// A save or a truncation that an outage has put off must undo no change that began this long after its caller gave up.
const LATE: Micros = 2 * SECOND;

#[derive(Clone)]
struct Document;

#[derive(Clone, Debug)]
struct Step {
    claim: Claim,
    began: Micros,
    ended: Micros,
    is_confirmed_change: bool,
}

#[derive(Clone, Debug)]
enum Claim {
    Holds(Vec<u64>),
    Replaced(u64),
    /// The first step of a mount's rewrite with this paragraph.
    Emptied(u64),
    /// The second step. Without an answer, it may have been refused.
    Filled {
        paragraph: u64,
        is_answered: bool,
    },
    /// The second step, refused because the file has another machine's bytes. Only if a rival has replaced the file can the
    /// first step have been refused instead, which then comes after this, and has no effect.
    Withdrawn {
        paragraph: u64,
        may_be_first: bool,
    },
    /// Also an edit without an answer, of which it is not known what it had read.
    Appended(u64),
    /// It was changed in place, so nobody else may have saved it since it was read.
    Edited(Vec<u64>, u64),
}

pub fn check(record: &[Event], findings: &mut Findings) {
    let mut files: BTreeMap<u64, Vec<&Event>> = BTreeMap::new();
    for event in record {
        if let What::Document { file, .. } = event.what {
            files.entry(file).or_default().push(event);
        }
    }
    for (file, events) in files {
        let mut history = Vec::new();
        for event in &events {
            let What::Document { door, change, answer, .. } = &event.what else { continue };
            if !is_excused(event, &events) {
                findings.add(Promise::NeverAWrongAnswer, event, format!("{:?}", event.what));
            }
            if let Some(later) = undone_by(event, &events) {
                findings.add(
                    Promise::SavesAreSeen,
                    event,
                    format!("its late save has undone {:?}", later.what),
                );
            }
            let is_confirmed_change = change.is_some() && matches!(answer, Answer::Done(_));
            for claim in claims(*door, *change, answer, was_replaced(event, &events)) {
                let step = Step { claim, began: event.began, ended: event.ended, is_confirmed_change };
                history.push(operation(event, *answer != Answer::Unknown, step));
            }
        }
        if let Some(why) = search::<Document>(&history) {
            findings.add(Promise::SavesAreSeen, events[0], format!("document {file}: {why}"));
        }
    }
}

fn claims(door: Door, change: Option<Change>, answer: &Answer<Vec<u64>>, was_replaced: bool) -> Vec<Claim> {
    let Some(Change { paragraph, .. }) = change.filter(|it| it.how == How::Replace && door != Door::Fsspec)
    else {
        return Vec::from_iter(claim(change, answer));
    };
    let second = match answer {
        Answer::Done(_) => Claim::Filled { paragraph, is_answered: true },
        Answer::Unknown => Claim::Filled { paragraph, is_answered: false },
        Answer::Refused(Reason::FileChanged) => Claim::Withdrawn { paragraph, may_be_first: was_replaced },
        _ => return Vec::new(),
    };
    vec![Claim::Emptied(paragraph), second]
}

fn claim(change: Option<Change>, answer: &Answer<Vec<u64>>) -> Option<Claim> {
    Some(match (change, answer) {
        (None, Answer::Done(seen)) => Claim::Holds(seen.clone()),
        (None, Answer::Refused(Reason::NotFound)) => Claim::Holds(Vec::new()),
        (Some(Change { how, paragraph }), Answer::Done(_) | Answer::Unknown) => match (how, answer) {
            (How::Replace | How::RenameOver, _) => Claim::Replaced(paragraph),
            (How::Edit, Answer::Done(seen)) => Claim::Edited(seen.clone(), paragraph),
            (How::Append | How::Edit, _) => Claim::Appended(paragraph),
        },
        _ => return None,
    })
}

/// A confirmed change that began well after this mount's rewrite had failed, and that the kept save has then replaced.
/// The search for an order would allow that, since a call without an answer may take effect at any time.
fn undone_by<'a>(event: &Event, all: &[&'a Event]) -> Option<&'a Event> {
    let What::Document { door, change: Some(late), answer: Answer::Unknown, .. } = &event.what else {
        return None;
    };
    if *door == Door::Fsspec || late.how != How::Replace {
        return None;
    }
    all.iter().copied().filter(|later| later.began >= event.ended + LATE).find(|later| {
        let What::Document { change: Some(change), answer: Answer::Done(_), .. } = &later.what else {
            return false;
        };
        all.iter().filter(|read| read.began >= later.ended).any(|read| {
            matches!(&read.what, What::Document { answer: Answer::Done(seen), .. }
                if seen.contains(&late.paragraph) && !seen.contains(&change.paragraph))
        })
    })
}

/// The other changes that overlap a call, each with its door and whether it may have landed.
fn rivals<'a>(event: &'a Event, all: &'a [&Event]) -> impl Iterator<Item = (How, Door, bool)> + 'a {
    all.iter().filter_map(move |&other| match &other.what {
        What::Document { change: Some(rival), door, answer, .. }
            if !std::ptr::eq(other, event)
                && other.began < event.ended
                && (other.ended > event.began || *answer == Answer::Unknown) =>
        {
            Some((rival.how, *door, matches!(answer, Answer::Done(_) | Answer::Unknown)))
        }
        _ => None,
    })
}

/// Whether another file may have taken the name during a call.
fn was_replaced(event: &Event, all: &[&Event]) -> bool {
    rivals(event, all).any(|(how, door, may_have_landed)| {
        may_have_landed && (how == How::RenameOver || door == Door::Fsspec)
    })
}

/// Whether the documents allow this call to fail as it did, if it did. The search for an order says more of a rewrite.
fn is_excused(event: &Event, all: &[&Event]) -> bool {
    let What::Document { door, change, answer, .. } = &event.what else { return true };
    let mut rivals = rivals(event, all);
    match (answer, change.map(|change| change.how)) {
        (Answer::Done(_), _) | (Answer::Refused(Reason::NotFound), None) => true,
        (Answer::Refused(Reason::FileChanged), None | Some(How::Edit)) => rivals.next().is_some(),
        (Answer::Refused(Reason::FileChanged), Some(How::Replace)) if *door != Door::Fsspec => {
            rivals.any(|(.., may_have_landed)| may_have_landed)
        }
        (Answer::Refused(Reason::FileChanged), Some(How::Replace | How::Append)) => {
            rivals.any(|(how, ..)| how == How::RenameOver)
        }
        (Answer::Unavailable | Answer::Unknown, _) => {
            *door == Door::ImpatientMount || event.length() >= PATIENCE
        }
        (Answer::Refused(_) | Answer::OutOfReach(_) | Answer::Broken(_), _) => false,
    }
}

impl Model for Document {
    /// The paragraphs, the rewrites that have taken one of their two steps, and the latest beginning of a
    /// confirmed change so far.
    type State = (Vec<u64>, BTreeSet<u64>, Micros);
    type Op = Step;
    type Metadata = ();

    fn init() -> Self::State {
        Default::default()
    }

    fn step(state: &Self::State, step: &Step) -> (bool, Self::State) {
        let (mut paragraphs, mut begun, mut latest) = state.clone();
        if step.is_confirmed_change {
            latest = latest.max(step.began);
        }
        let mut holds = true;
        match step.claim {
            Claim::Holds(ref seen) => holds = *seen == paragraphs,
            Claim::Replaced(paragraph) => paragraphs = vec![paragraph],
            Claim::Emptied(paragraph) if begun.contains(&paragraph) => _ = begun.remove(&paragraph),
            Claim::Emptied(paragraph) => {
                begun.insert(paragraph);
                // Without an answer, this step may come at any time. If it comes too late, it must do nothing.
                if latest < step.ended + LATE {
                    paragraphs.clear();
                }
            }
            Claim::Withdrawn { paragraph, may_be_first } => {
                let has_emptied = begun.remove(&paragraph);
                begun.extend((!has_emptied).then_some(paragraph));
                holds = !paragraphs.is_empty() && (has_emptied || may_be_first);
            }
            Claim::Filled { paragraph, is_answered } => {
                let has_emptied = begun.remove(&paragraph);
                holds = has_emptied && (paragraphs.is_empty() || !is_answered);
                if paragraphs.is_empty() {
                    paragraphs.push(paragraph);
                }
            }
            Claim::Appended(paragraph) => paragraphs.push(paragraph),
            Claim::Edited(ref seen, paragraph) => {
                holds = *seen == paragraphs;
                paragraphs.push(paragraph);
            }
        }
        (holds, (paragraphs, begun, latest))
    }
}
