//! The files that a function reads: those that its task has named, and those that it opens as it goes.
//!
//! An attempt sees one version of each path, and its commit checks that the path still has that version.

use super::input_folders::{ROOT_ADVICE, path_within};
use super::remnants_before14::ListedRemnants;
use super::sights::Sights;
use crate::attempt::{Attempt, AttemptError};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_client::Error;
use tablestack_protocol::exchange::{Assignment, Input};
use tablestack_protocol::files::{FileError, FileOp, Node};
use tablestack_protocol::interpreter::{Look, Looked, Seen};
use tablestack_protocol::remnants::Sight;
use tablestack_protocol::{Format, Inode, Name, Path, codec};

/// The most files that one attempt may open, and the most names in one of its listings.
const MOST_NAMES: usize = 1 << 20;

#[derive(Default)]
pub struct Opened {
    /// The files that have been opened. Their numbers follow those of the task's reads.
    files: Vec<(Path, Input)>,
    /// What each path named when the function first looked at it.
    seen: BTreeMap<Path, Option<Inode>>,
    listed: BTreeMap<Path, Listing>,
    pub sights: Sights,
    remnants_before14: ListedRemnants,
}

/// How to tell that a directory still has the names that were listed.
#[derive(Clone, PartialEq)]
enum Listing {
    Watched(u64),
    /// The root has no row that could bear a watch, and neither has any directory before format 13.
    Unwatched(BTreeSet<Name>),
}

impl Opened {
    pub fn get<'a>(&'a self, attempt: &'a Attempt, number: usize) -> Option<&'a Input> {
        let named = &attempt.assignment.inputs;
        named.get(number).or_else(|| Some(&self.files.get(number - named.len())?.1))
    }

    /// The sizes of the task's reads, and of the other files that it has opened. One that it opens again counts once.
    pub fn bytes(&self, attempt: &Attempt) -> u64 {
        let named = attempt.assignment.inputs.iter().map(|input| &input.content);
        let opened = BTreeMap::from_iter(self.files.iter().map(|(path, input)| (path, &input.content)));
        let known = BTreeSet::from_iter(named.clone().filter(|_| !opened.is_empty()).map(codec::encode));
        let others = opened.into_values().filter(|content| !known.contains(&codec::encode(*content)));
        named.chain(others).fold(0, |sum, content| sum.saturating_add(content.size()))
    }

    /// A file that was opened may have been replaced since. The task then runs again, as it would for one of its reads.
    pub async fn explain(&self, attempt: &Attempt, number: usize, error: Error) -> AttemptError {
        let position = number.checked_sub(attempt.assignment.inputs.len());
        let Some((path, input)) = position.and_then(|position| self.files.get(position)) else {
            return AttemptError::of_reading(error, format_args!("number {} of its reads", number + 1));
        };
        match attempt.client().hasty().files().stat(path).await {
            Ok(node) if node.content.as_ref() == Some(&input.content) => {
                AttemptError::of_reading(error, path)
            }
            Err(outage) if outage.named::<FileError>().is_none() => outage.into(),
            _ => changed(path),
        }
    }

    /// Has the task run again if what the function has seen is no longer so at its commit.
    pub async fn expect(self, attempt: &mut Attempt) -> Result<(), AttemptError> {
        if self.listed.contains_key(&Path::root()) && attempt.has_changed_files() {
            return Err(AttemptError::Failed(format!("it has listed / and changed files; {ROOT_ADVICE}")));
        }
        match Format::agreed().has::<14>() {
            true => self.sights.tell_commit(attempt).await?,
            false => self.remnants_before14.require_none(self.files.iter().map(|(path, _)| path))?,
        }
        for (path, listing) in self.listed {
            match listing {
                Listing::Watched(watch) => attempt.add_step(FileOp::ExpectNames { path, watch }).await?,
                Listing::Unwatched(names) => {
                    let entries = attempt.client().files().list(&path).await?;
                    if entries.map_ok(|entry| entry.name).try_collect::<BTreeSet<_>>().await? != names {
                        return Err(changed(&path));
                    }
                }
            }
        }
        // An earlier format would check these steps after the function's own changes.
        for (path, inode) in self.seen.into_iter().take_while(|_| Format::agreed().has::<13>()) {
            match inode {
                Some(Inode::ROOT) => {}
                Some(inode) => attempt.add_step(FileOp::Expect { path, inode }).await?,
                None => attempt.add_step(FileOp::ExpectNothing { path }).await?,
            }
        }
        Ok(())
    }

    /// A look at `path` has found a `node`, or has listed `entries`.
    fn note_outputs(
        &mut self,
        &Assignment { job, reuses, .. }: &Assignment,
        path: &Path,
        look: Look,
        node: Option<&Node>,
        entries: &[(Name, Node)],
    ) -> Result<(), AttemptError> {
        let is_overtaken =
            |node: &Node| node.has_replaced_output_of(job) || reuses && node.has_overtaken(job);
        let found = node.filter(|it| !matches!(look, Look::ToEnsure) && is_overtaken(it)).map(|_| "");
        let listed = || entries.iter().find(|(_, it)| is_overtaken(it)).map(|(name, _)| name.as_str());
        if let Some(name) = found.or_else(listed) {
            let path = path_within(path, name)?;
            return Err(AttemptError::Failed(format!("it reads {path}, which a later job has replaced")));
        }
        match (look, node) {
            _ if !reuses => {}
            (Look::Within, _) => {
                self.sights.note_listing(job, path, entries)?;
                self.remnants_before14.note_listing(job, path, entries);
            }
            (Look::Open, Some(node)) => {
                self.sights.note(job, path, node, Sight::File);
                self.remnants_before14.note(job, path.to_string(), node);
            }
            (Look::At, Some(node)) => self.sights.note(job, path, node, Sight::Name),
            (Look::ToEnsure, _) | (_, None) => {}
        }
        Ok(())
    }

    /// Ends the attempt if an earlier look has found something else.
    fn remember(&mut self, path: &Path, inode: Option<Inode>) -> Result<(), AttemptError> {
        if *self.seen.entry(path.clone()).or_insert(inode) == inode { Ok(()) } else { Err(changed(path)) }
    }

    /// A look has met something at `path` that is no directory.
    async fn remember_obstacle(&mut self, attempt: &Attempt, path: &Path) -> Result<(), AttemptError> {
        match attempt.client().files().stat(path).await {
            Ok(node) if !node.is_directory() => self.remember(path, Some(node.inode)),
            Err(outage) if outage.named::<FileError>().is_none() => Err(outage.into()),
            _ => Err(changed(path)),
        }
    }

    /// Returns the encoded answer. An outage ends the attempt, since a function might take an error for a missing file.
    pub async fn look(&mut self, attempt: &Attempt, path: Path, look: Look) -> Result<Bytes, AttemptError> {
        let (client, number) =
            (attempt.client_for_task(), attempt.assignment.inputs.len() + self.files.len());
        let seen = |name, node: &Node| Seen {
            name,
            size: node.content.as_ref().map(|content| content.size()),
            inode: node.inode,
            time: node.created_at,
        };
        let (mut listing, mut found_node, mut listed_node, mut nodes) = (None, None, None, Vec::new());
        let found = async {
            let mut all = Vec::new();
            if let Look::Within = look {
                let watched = match Format::agreed().has::<13>() && path != Path::root() {
                    true => {
                        let missing = || Error::refused(FileError::NotFound(path.to_string()));
                        Some(attempt.watch_names(path.clone()).await?.ok_or_else(missing)?)
                    }
                    false => None,
                };
                listing = watched.as_ref().and_then(Node::names_watch).map(Listing::Watched);
                listed_node = watched.clone();
                let mut entries = std::pin::pin!(match watched {
                    // The path may lead to another directory by now.
                    Some(directory) => client.files().list_found(&path, directory.inode).left_stream(),
                    None => client.files().list(&path).await?.right_stream(),
                });
                while let Some(entry) = entries.try_next().await?.filter(|_| all.len() <= MOST_NAMES) {
                    let matters = attempt.assignment.reuses || entry.node.displaced().is_some();
                    nodes.extend(matters.then(|| (entry.name.clone(), entry.node.clone())));
                    all.push(seen(entry.name, &entry.node));
                }
                listing.get_or_insert_with(|| {
                    Listing::Unwatched(all.iter().map(|it| it.name.clone()).collect())
                });
                return Ok(all);
            }
            let node = client.files().stat(&path).await?;
            found_node = Some(node.clone());
            all.push(seen(Name::default(), &node));
            if let Look::Open = look {
                node.require_not_temporary(path.as_str(), Some(attempt.assignment.job))
                    .map_err(Error::refused)?;
                let content = node.into_bytes(path.as_str()).map_err(Error::refused)?;
                self.files.push((path.clone(), Input { content, bytes: None }));
            }
            Ok::<_, Error>(all)
        };
        let answer: Looked = match found.await {
            Ok(all) if all.len().max(number).max(self.seen.len() + self.listed.len()) > MOST_NAMES => {
                let why = format!("at {path}, it has opened or listed more than {MOST_NAMES} files");
                return Err(AttemptError::Failed(why));
            }
            Ok(all) => Ok((number as u32, all)),
            Err(error) if error.bar().is_some() => Err(FileError::Closed(error.to_string())),
            Err(error) => match error.named().ok_or(error)? {
                // A function that caught this would get a result that depends on when the other job deletes the file.
                refusal @ FileError::Temporary { .. } => {
                    return Err(AttemptError::Failed(refusal.to_string()));
                }
                error => Err(error),
            },
        };
        self.note_outputs(
            &attempt.assignment,
            &path,
            look,
            found_node.as_ref().or(listed_node.as_ref()),
            &nodes,
        )?;
        let inode = found_node.map(|node| node.inode);
        match (listing, &answer) {
            (Some(listing), _) => {
                if *self.listed.entry(path.clone()).or_insert_with(|| listing.clone()) != listing {
                    return Err(changed(&path));
                }
            }
            (None, _) if inode.is_some() => self.remember(&path, inode)?,
            (None, Err(FileError::NotFound(_))) if !matches!(look, Look::ToEnsure) => {
                self.remember(&path, None)?
            }
            (None, Err(FileError::NotADirectory(obstacle))) => {
                self.remember_obstacle(attempt, &obstacle.parse().unwrap_or(path)).await?
            }
            (None, _) => {}
        }
        Ok(codec::encode(&answer))
    }
}

fn changed(path: &Path) -> AttemptError {
    AttemptError::Hindered(format!("{path} has changed while it was being read"))
}
