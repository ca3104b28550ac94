//! Files: each arena must behave as one tree on which the calls happen one at a time.
//!
//! The model is written from `docs/files-and-mail.md`. Where a call could be refused for several reasons,
//! any of them will do. A model's tree has no loops and loses nothing, so those need no check of their own.

use std::collections::BTreeMap;

use porcupine_rs::{Model, Operation};

use super::{Findings, Promise, operation, search};
use crate::load::NAMES;
use crate::record::{Answer, Event, FileCall, Node, Reason, Seen, Tree, What};

#[derive(Clone)]
struct Arena;

#[derive(Clone, Debug)]
enum Claim {
    Call(FileCall, Answer<Seen>),
    /// A listing is no snapshot, so it makes one claim for each name.
    Listed {
        name: &'static str,
        present: bool,
    },
    /// A read may fail only once its file has been deleted or replaced.
    Gone {
        size: u64,
    },
}

pub fn check(record: &[Event], findings: &mut Findings) {
    let mut arenas: BTreeMap<u64, Vec<&Event>> = BTreeMap::new();
    for event in record {
        if let What::File { arena, .. } = event.what {
            arenas.entry(arena).or_default().push(event);
        }
    }
    for (arena, events) in arenas {
        let history: Vec<_> = events.iter().flat_map(|event| claims(event, findings)).collect();
        if let Some(why) = search(&history) {
            findings.add(Promise::FilesLinearizable, events[0], format!("arena {arena}: {why}"));
        }
        let surveyed = |event: &&Event| {
            matches!(event.what, What::File { call: FileCall::Survey, answer: Answer::Done(_), .. })
        };
        if !events.iter().any(surveyed) {
            findings.add(
                Promise::SavedMeansAcknowledged,
                events[0],
                format!("arena {arena} was not read back"),
            );
        }
    }
}

fn claims(event: &Event, findings: &mut Findings) -> Vec<Operation<Arena>> {
    let What::File { call, answer, .. } = &event.what else { return Vec::new() };
    let claims = match (call, answer) {
        (_, Answer::Unavailable | Answer::OutOfReach(_) | Answer::Broken(_)) => Vec::new(),
        (FileCall::Read { size }, Answer::Refused(Reason::FileChanged)) => vec![Claim::Gone { size: *size }],
        (FileCall::Read { .. }, Answer::Done(_)) => Vec::new(),
        (FileCall::List, Answer::Done(Seen::Names(names))) => {
            if !names.is_sorted_by(|one, next| one < next)
                || names.iter().any(|name| !NAMES.contains(&&**name))
            {
                findings.add(Promise::FilesLinearizable, event, format!("a listing gave {names:?}"));
            }
            NAMES.map(|name| Claim::Listed { name, present: names.iter().any(|seen| seen == name) }).into()
        }
        _ => vec![Claim::Call(call.clone(), answer.clone())],
    };
    claims.into_iter().map(|claim| operation(event, *answer != Answer::Unknown, claim)).collect()
}

impl Model for Arena {
    type State = Tree;
    type Op = Claim;
    type Metadata = ();

    fn init() -> Tree {
        Tree::new()
    }

    fn step(tree: &Tree, claim: &Claim) -> (bool, Tree) {
        let mut next = tree.clone();
        let possible = match claim {
            Claim::Listed { name, present } => tree.contains_key(*name) == *present,
            Claim::Gone { size } => !tree.values().any(|node| *node == Node::File(*size)),
            Claim::Call(call, answer) => {
                let reasons = objections(tree, call);
                let seen = reasons.is_empty().then(|| perform(&mut next, call));
                match answer {
                    Answer::Done(answered) => seen.as_ref() == Some(answered),
                    Answer::Refused(reason) => reasons.contains(reason),
                    _ => true,
                }
            }
        };
        (possible, next)
    }
}

/// Every reason to refuse the call.
fn objections(tree: &Tree, call: &FileCall) -> Vec<Reason> {
    let missing = |path: &String| (!tree.contains_key(path)).then_some(Reason::NotFound);
    let taken =
        |path: &String, replace: bool| (tree.contains_key(path) && !replace).then_some(Reason::Exists);
    let reasons = match call {
        FileCall::Write { path, replace, .. } => vec![taken(path, *replace)],
        FileCall::MakeDirectory { path } => vec![taken(path, false)],
        FileCall::Rename { from, to, replace } => {
            vec![missing(from), taken(to, *replace), within(to, from).map(|_| Reason::IntoItself)]
        }
        FileCall::Delete { path, recursive } => {
            let directory = tree.get(path) == Some(&Node::Directory);
            vec![missing(path), (directory && !recursive).then_some(Reason::IsADirectory)]
        }
        FileCall::Stat { path } => vec![missing(path)],
        FileCall::Read { .. } | FileCall::List | FileCall::Survey => Vec::new(),
    };
    reasons.into_iter().flatten().collect()
}

fn perform(tree: &mut Tree, call: &FileCall) -> Seen {
    match call {
        FileCall::Write { path, size, .. } => create(tree, path, Node::File(*size)),
        FileCall::MakeDirectory { path } => create(tree, path, Node::Directory),
        FileCall::Rename { from, to, .. } => {
            let moved: Vec<_> = tree.extract_if(.., |path, _| within(path, from).is_some()).collect();
            for (path, node) in moved {
                create(tree, &format!("{to}{}", &path[from.len()..]), node);
            }
        }
        FileCall::Delete { path: top, .. } => tree.retain(|path, _| within(path, top).is_none()),
        FileCall::Stat { path } => return Seen::Node(tree[path]),
        FileCall::Survey => return Seen::Tree(tree.clone()),
        FileCall::Read { .. } | FileCall::List => {}
    }
    Seen::Nothing
}

fn create(tree: &mut Tree, path: &str, node: Node) {
    for (slash, _) in path.match_indices('/') {
        tree.insert(path[..slash].into(), Node::Directory);
    }
    tree.insert(path.into(), node);
}

/// What follows `top` in `path`, if that is `top` or lies below it.
fn within<'a>(path: &'a str, top: &str) -> Option<&'a str> {
    path.strip_prefix(top).filter(|rest| rest.is_empty() || rest.starts_with('/'))
}
