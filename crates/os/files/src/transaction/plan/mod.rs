//! Planning a transaction: working out its changes, without making them.

mod ceilings;
mod claims;
mod copies;
mod listings;
mod mounts;
mod paths;
mod remnants;
mod remnants_before14;
mod seals;
mod temporaries;
mod touches;
mod trails;

use super::changes::Changes;
use super::parked::{MISSES_AT_ONCE, Missing};
use crate::commits::Touched;
use crate::tables::{Files, Intent, Key, Need, PathCache, Step, Trail, TxnTimestamp};
use hashbrown::HashTable;
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::System;
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{Appends, FileError, FileOp, Mark, Node, Revision, VersionId};
use tablestack_protocol::teams::{Directory, top_of};
use tablestack_protocol::unix::Unix;
use tablestack_protocol::{Inode, JobId, Path, TaskRef, Time};

/// After so many rounds of walks, a transaction borrows what it still misses.
const MAX_ROUNDS: u8 = 4;

/// Why a transaction cannot take effect now.
pub(crate) enum Stop {
    Missing(Missing),
    Refused(FileError),
}

/// A name's node, and for how long a [`ReadSet`](crate::tables::ReadSet) may rely on it. What this plan has made is not to be
/// relied on at all, since it may never be applied.
struct Found {
    node: Node,
    fresh_until: u64,
}

/// A directory that a plan has gone through, and whose names are watched.
struct Listed {
    key: Key,
    is_changed: bool,
}

/// What a file passes on to its next version.
struct Heritage {
    first: Inode,
    unix: Option<Box<Unix>>,
    /// See [`Plan::displaced_with`].
    displaced: Option<(JobId, JobId)>,
}

/// The trails that a plan may use: those in its task's row, and those that came while it was parked.
#[derive(Default)]
struct Trails<'a> {
    lists: [&'a [Trail]; 2],
    /// The latest step to each name. It is filled when it is first needed.
    steps: Option<HashTable<Step<'a>>>,
}

/// Why one step stopped.
enum Halt {
    Missing,
    Refused(FileError),
}

impl From<FileError> for Halt {
    fn from(error: FileError) -> Halt {
        Halt::Refused(error)
    }
}

/// `'p` is the lifetime of the paths that it is given.
pub(crate) struct Plan<'a, 'p> {
    files: &'a Files,
    path_cache: &'a mut PathCache,
    system: &'a System,
    writer: Option<(JobId, TaskRef)>,
    /// The names that were prepared for this transaction.
    intents: &'a [Intent],
    trails: Trails<'a>,
    may_walk: bool,
    /// Whether the present step reads a task's input.
    is_reading: bool,
    /// Whether the input that was read last has replaced an output of the reader's job.
    pub is_overtaken: bool,
    /// Whether its job has a [`Loss`](crate::Loss).
    pub may_have_lost: bool,
    /// What the task has seen that the loss may have changed.
    pub seen_after_loss: Vec<String>,
    /// See [`Sealed::may_be_partial`](tablestack_protocol::seals::Sealed::may_be_partial).
    pub may_be_partial: bool,
    changes: Changes,
    missing: Missing,
    /// How many steps the plan has been given, and how many of the first it skips because it is looking ahead.
    steps: usize,
    left_out: usize,
    refusal: Option<FileError>,
    /// The directory that was resolved last. Neighbouring paths mostly share theirs.
    last_directory: (&'p str, Inode),
    /// Whether the plan has removed a directory's name or begun a watch. The path cache knows nothing of those changes.
    avoids_path_cache: bool,
    /// Whether the plan has gone through a watched directory. `last_directory` may then be behind a watch that a write
    /// must end.
    has_passed_watch: bool,
    /// See [`FileOp::InDirectory`].
    in_directory: Option<Inode>,
    /// Whether a step has expected one version of a file. The later writes may then be based on its bytes.
    has_expected_version: bool,
    /// See [`Plan::replace_stale`].
    replaces_stale_but: Option<BTreeSet<Inode>>,
    is_program: bool,
    /// Whether this is the commit of a program or an export.
    pub has_seals: bool,
    /// The [copies](claims) that the plan has written over, until it has sealed the new ones.
    replaced_copies: BTreeMap<&'p str, Node>,
    /// The files and watched directories whose versions a step has expected.
    expected: BTreeSet<Inode>,
    listed: BTreeMap<Inode, Listed>,
    /// The folders that the plan has declared temporary.
    temporary_folders: Vec<(&'p Path, Inode)>,
    /// Those of them that take the place of an earlier job's, with the first job that had each.
    replaced_folders: BTreeMap<&'p str, JobId>,
    /// See [`Plan::adopt_directories`].
    adopted: BTreeSet<&'p str>,
    /// By how many bytes the plan changes each directory that has a [ceiling](ceilings).
    growth: BTreeMap<&'p str, i128>,
}

impl<'a, 'p> Plan<'a, 'p> {
    pub(super) fn new(
        files: &'a Files,
        path_cache: &'a mut PathCache,
        system: &'a System,
        writer: Option<(JobId, TaskRef)>,
    ) -> Plan<'a, 'p> {
        Plan {
            changes: Changes {
                inodes_made: files.inodes_made,
                read_set: path_cache.read_set(),
                ..Changes::default()
            },
            intents: &[],
            trails: Trails::default(),
            may_walk: false,
            is_reading: false,
            is_overtaken: false,
            may_have_lost: false,
            seen_after_loss: Vec::new(),
            may_be_partial: false,
            steps: 0,
            left_out: 0,
            files,
            path_cache,
            system,
            writer,
            avoids_path_cache: false,
            has_passed_watch: false,
            in_directory: None,
            has_expected_version: false,
            replaces_stale_but: None,
            is_program: false,
            has_seals: false,
            replaced_copies: BTreeMap::new(),
            expected: BTreeSet::new(),
            listed: BTreeMap::new(),
            temporary_folders: Vec::new(),
            replaced_folders: BTreeMap::new(),
            adopted: BTreeSet::new(),
            growth: BTreeMap::new(),
            missing: Missing::default(),
            refusal: None,
            last_directory: ("", Inode::ROOT),
        }
    }

    /// Plans a transaction, whose steps `give` adds. If the transaction is parked, `timestamp` identifies it. One that
    /// is [looking ahead](super::parked) does that first, so `give` may be called twice.
    #[inline]
    pub(super) fn run(
        mut self,
        timestamp: Option<TxnTimestamp>,
        trails: Option<&'a [Trail]>,
        mut give: impl FnMut(&mut Plan<'a, 'p>),
    ) -> Result<Changes, Stop> {
        (self.may_walk, self.trails.lists[0]) = (trails.is_some(), trails.unwrap_or_default());
        if let Some(parked) = timestamp.and_then(|timestamp| self.files.parked.get(&timestamp)) {
            self.left_out = parked.unseen_from;
            self.intents = &parked.intents;
            self.trails.lists[1] = &parked.trails;
            self.may_walk &= parked.rounds < MAX_ROUNDS;
            self.changes.prepared_for = timestamp.filter(|_| !parked.intents.is_empty());
        }
        if self.left_out > 0 {
            let lists = self.trails.lists;
            // A task that looks ahead for its inputs has seen none of them yet. Indexing all its trails each time would take
            // quadratic time, so it goes by the newest, which come first.
            // So does a commit that has lost its trails, whose new ones gather in its parked row, newest last.
            if self.writer.is_none() && self.system.format().has::<14>() || self.system.format().has::<15>() {
                self.trails.lists[0] = &lists[0][..lists[0].len().min(MISSES_AT_ONCE)];
            }
            if self.system.format().has::<15>() {
                self.trails.lists[1] = &lists[1][lists[1].len().saturating_sub(MISSES_AT_ONCE)..];
            }
            give(&mut self);
            if self.missing.count() > 0 {
                return Err(Stop::Missing(Missing { is_ahead: true, ..self.missing }));
            }
            let anew = Plan::new(self.files, self.path_cache, self.system, self.writer);
            self = Plan { trails: Trails { lists, steps: None }, may_walk: self.may_walk, ..anew };
        }
        give(&mut self);
        self.mark_temporary_folders();
        self.adopt_directories();
        self.end_names_watches();
        match self.refusal {
            Some(error) => Err(Stop::Refused(error)),
            None if self.missing.count() == 0 => {
                self.lack_of_room().map_or(Ok(self.changes), |error| Err(Stop::Refused(error)))
            }
            None => Err(Stop::Missing(self.missing)),
        }
    }

    /// Counts steps that need not be planned this time.
    pub fn pass_over(&mut self, steps: usize) {
        self.steps += steps;
    }

    /// Has the steps so far leave no trace, so that it makes no difference whether they were planned or passed over.
    pub fn forget_uses(&mut self) {
        self.changes.loans_used.clear();
        self.last_directory = ("", Inode::ROOT);
    }

    /// Reads the file at `path`, which is an input of a task of `job`. A task's inputs must be the plan's first steps. If this
    /// returns `None`, [`run`](Plan::run) says why. The file's time is returned too.
    pub fn read(&mut self, path: &'p str, job: JobId) -> Option<(Inode, Content, Time)> {
        (self.is_reading, self.is_overtaken) = (true, false);
        let file = self.step(|plan| {
            let key = plan.locate(path, (Need::Read, Need::Read))?;
            if let Some((inode, step)) = plan.follow_trail(key.directory, &key.name)
                && let Some((content, time)) = step.file
                // A trail does not say who has written the file.
                && !plan.may_have_lost
            {
                plan.changes.read_set.rely_on_walk(inode, step.serial);
                return Ok((inode, content.clone(), *time));
            }
            let found = plan.get_at_hand(&key, Need::Read).inspect_err(|_| {
                plan.miss_way(key.clone(), path, path.len() - key.name.len(), (Need::Read, Need::Read))
            })?;
            let found = found.ok_or_else(|| FileError::NotFound(path.into()))?;
            plan.changes.read_set.rely_on(&key, found.fresh_until);
            found.node.require_not_temporary(path, Some(job))?;
            plan.note_if_after_loss(path, &found.node);
            plan.is_overtaken = found.node.has_replaced_output_of(job);
            let Node { inode, created_at, .. } = found.node;
            Ok((inode, found.node.into_bytes(path)?, created_at))
        });
        self.is_reading = false;
        file
    }

    /// Refuses the plan if no new file could be made at `path`. It changes nothing.
    pub fn require_vacant(&mut self, path: &'p str) {
        self.step(|plan| {
            match plan.locate(path, (Need::Read, Need::Create)).and_then(|key| plan.get(&key, Need::Create)) {
                Ok(Some(_)) => Err(FileError::Exists(path.into()).into()),
                Ok(None) | Err(Halt::Refused(FileError::NotFound(_))) => Ok(()),
                Err(halt) => Err(halt),
            }
        });
    }

    pub fn add(&mut self, op: &'p FileOp<Content>) {
        if let (true, FileOp::ExpectNames { path, .. } | FileOp::ExpectNothing { path }) =
            (self.may_have_lost, op)
        {
            self.seen_after_loss.push(path.to_string());
        }
        self.step(|plan| match op {
            FileOp::Write { path, content, replace } => plan.write(path, content, *replace),
            FileOp::MakeDirectory { path, existing_ok } => plan.make_directory(path, *existing_ok),
            FileOp::Rename { from, to, replace } => plan.rename(from, to, *replace),
            FileOp::Copy { from, to, replace } => plan.copy(from, to, *replace),
            FileOp::Delete { path, recursive } => plan.delete(path, *recursive),
            FileOp::Expect { path, inode } => plan.expect(path, *inode),
            FileOp::ExpectFile { path, first, until, unedited_since } => {
                plan.expect_file(path, *first, *until, *unedited_since)
            }
            FileOp::InDirectory(directory) => {
                plan.in_directory = Some(*directory);
                Ok(())
            }
            FileOp::Before(time) if plan.system.now() < *time => Ok(()),
            FileOp::Before(_) => Err(FileError::TooLate.into()),
            FileOp::ExpectVersion { path, version } => plan.expect_version(path, *version),
            FileOp::SetTime { path, at } => plan.set_time(path, *at),
            FileOp::Sign { path, signature, appends } => plan.sign(path, *signature, appends.clone()),
            FileOp::Seal { path, imprint } => plan.seal(path, **imprint),
            FileOp::Temporary { path } => plan.declare_temporary(path),
            FileOp::MakeSpecial { path, special } => plan.make_special(path, special),
            FileOp::SetAttributes { path, attributes } => plan.set_attributes(path, **attributes),
            FileOp::Extend { path, content } => plan.extend(path, content),
            FileOp::Watch { path } => plan.watch(path),
            FileOp::DeleteWatched { path, watch } => plan.delete_watched(path, *watch),
            FileOp::ExpectNothing { path } => plan.expect_nothing(path),
            FileOp::WatchNames { path } => plan.watch_names(path),
            FileOp::ExpectNames { path, watch } => plan.expect_names(path, *watch),
            FileOp::Saw { .. } => Ok(()),
            FileOp::Stat { path } => plan.stat(path),
            FileOp::Peek { directory, name } => plan.peek(Key { directory: *directory, name: name.clone() }),
        });
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.is_some()
    }

    /// Whether rows have been missed or steps left out, so that nothing seen so far is final.
    pub fn is_blocked(&self) -> bool {
        self.missing.count() > 0 || self.left_out > 0
    }

    /// Plans one step. After a miss, later steps run only to find more misses, so that many rows are fetched at once.
    fn step<T>(&mut self, step: impl FnOnce(&mut Self) -> Result<T, Halt>) -> Option<T> {
        self.steps += 1;
        if self.refusal.is_some() || self.steps <= self.left_out || self.missing.unseen_from > 0 {
            return None;
        }
        match step(self) {
            Ok(value) => return Some(value),
            Err(Halt::Refused(error)) if !self.is_blocked() => self.refusal = Some(error),
            Err(_) if self.missing.count() >= MISSES_AT_ONCE => self.missing.unseen_from = self.steps,
            Err(_) => {}
        }
        None
    }

    fn write(&mut self, path: &'p Path, content: &Content, replace: bool) -> Result<(), Halt> {
        let replace = replace || self.has_seals && self.replaces_copy(path)?;
        let (key, replaced) = self.vacate(path, true, replace)?;
        self.add_version(path, key, content.clone(), replaced);
        Ok(())
    }

    #[inline]
    fn add_version(&mut self, path: &'p Path, key: Key, content: Content, replaced: Option<Heritage>) {
        let mut node = self.new_node(Some(content));
        let lead_micros = self.system.stamp().lead_micros;
        if replaced.is_some() || lead_micros > 0 || self.is_traced() {
            let Heritage { first, unix, displaced } =
                replaced.unwrap_or(Heritage { first: node.inode, unix: None, displaced: None });
            let (first_displaced, displaced) = displaced.unzip();
            let appends =
                self.has_expected_version.then(|| Box::new(Appends::after(self.system.now(), true)));
            let revision = Revision {
                first,
                writer: self.writer,
                signature: None,
                changed_at: None,
                appends,
                lead_micros,
                unix,
                renamed_at: None,
                temporary_of: None,
                displaced,
                first_displaced,
                is_traced: self.is_traced(),
            };
            node.mark = Mark::Revision(Box::new(revision));
        }
        self.touch(Touched::Written, path, &node);
        self.count_added(path, &node);
        self.note_name(&key);
        self.changes.rows.insert(key, Some(node));
    }

    fn make_directory(&mut self, path: &'p Path, existing_ok: bool) -> Result<(), Halt> {
        let exists = || FileError::Exists(path.to_string()).into();
        if *path == Path::root() {
            return if existing_ok { Ok(()) } else { Err(exists()) };
        }
        // The way to a new name ends watches, so it is not taken to a directory that exists.
        if existing_ok && self.system.format().has::<13>() {
            let key = self.locate(path.as_str(), (Need::Read, Need::Create));
            match key.and_then(|key| self.get_last(&key, Need::Create)) {
                Ok(Some(found)) if found.node.is_directory() => return Ok(()),
                Ok(_) | Err(Halt::Refused(_)) => {}
                Err(Halt::Missing) => return Err(Halt::Missing),
            }
        }
        let key = self.locate(path.as_str(), (Need::Create, Need::Create))?;
        if !existing_ok && self.has_stale(&key, true)? {
            self.delete(path, true)?;
        }
        match self.get_last(&key, Need::Create)? {
            Some(Found { node, .. }) if existing_ok && node.is_directory() => {}
            Some(_) => return Err(exists()),
            None if self.in_directory.is_some() => return Err(FileError::NotFound(path.to_string()).into()),
            None => _ = self.new_directory(key),
        }
        Ok(())
    }

    fn rename(&mut self, from: &'p Path, to: &'p Path, replace: bool) -> Result<(), Halt> {
        let source = self.existing_or_temporary(from.as_str(), Need::Write);
        if let Err(Halt::Missing) = source {
            let _ = self.vacate(to, true, replace);
        }
        let (source, Found { mut node, .. }) = source?;
        if from == to && replace {
            return Ok(());
        }
        self.note_removal(from, &node);
        node = self.take_to_move(from, node)?;
        if from != to && from.contains(to) && node.is_directory() {
            return Err(FileError::IntoItself { from: from.to_string(), to: to.to_string() }.into());
        }
        let top = top_of(to.as_str());
        if let Some(Directory { team, .. }) = self.system.map().teams.directories.get(top)
            && node.is_directory()
            && top_of(from.as_str()) != top
        {
            return Err(FileError::IntoTeams { from: from.to_string(), team: team.clone() }.into());
        }
        let (target, replaced) = self.vacate(to, !node.is_directory(), replace)?;
        if let Some((first, latest)) = replaced.and_then(|it| it.displaced) {
            node = node.displacing(first, latest);
        }
        if node.is_directory() {
            // Of two names that an unsafe recovery leaves, the later has the later time, whatever the clocks say.
            let before = node.moved_at().unwrap_or_default();
            let writer = node.writer().filter(|_| self.writer.is_some() && self.system.format().has::<13>());
            node = node.moved(self.system.now().max(Time(before.0 + 1)), writer);
        }
        if self.writer.is_none() {
            node = node.changed(self.system.stamp());
        } else if self.system.format().has::<14>() && !node.is_directory() {
            // A file that this very commit has made has the right date, and keeps its small row.
            let now = self.system.stamp().date();
            if node.ctime() != now {
                node = node.renamed(now);
            }
        }
        self.touch(Touched::Moved, to, &node);
        self.count_removed(from, &node);
        self.count_added(to, &node);
        self.note_name(&source);
        self.note_name(&target);
        self.remove(source, &node);
        self.changes.rows.insert(target, Some(node));
        Ok(())
    }

    fn delete(&mut self, path: &'p Path, recursive: bool) -> Result<(), Halt> {
        let (key, Found { node, .. }) = self.existing_or_temporary(path.as_str(), Need::Write)?;
        if node.is_directory() && !recursive {
            return Err(FileError::IsADirectory(path.to_string()).into());
        }
        self.note_name(&key);
        self.note_removal(path, &node);
        self.count_removed(path, &node);
        self.remove(key, &node);
        self.changes.deleted.push(node);
        Ok(())
    }

    fn expect(&mut self, path: &'p Path, inode: Inode) -> Result<(), Halt> {
        let (_, Found { node, .. }) = self.existing(path.as_str(), Need::Read)?;
        self.has_expected_version |= !node.is_directory();
        self.touch(Touched::Seen, path, &node);
        self.note_if_after_loss(path.as_str(), &node);
        if node.inode == inode { Ok(()) } else { Err(FileError::Changed(path.to_string()).into()) }
    }

    fn expect_nothing(&mut self, path: &'p Path) -> Result<(), Halt> {
        match self.existing(path.as_str(), Need::Read) {
            Err(Halt::Refused(FileError::NotFound(_))) => Ok(()),
            Err(halt) => Err(halt),
            Ok(_) => Err(FileError::Exists(path.to_string()).into()),
        }
    }

    fn expect_version(&mut self, path: &'p Path, version: VersionId) -> Result<(), Halt> {
        let (_, Found { node, .. }) = self.existing(path.as_str(), Need::Read)?;
        self.has_expected_version = true;
        self.touch(Touched::Seen, path, &node);
        self.note_if_after_loss(path.as_str(), &node);
        if VersionId::of(&node) == version {
            if !node.is_directory() || node.watch().is_some() {
                self.expected.insert(node.inode);
            }
            Ok(())
        } else {
            Err(FileError::Changed(path.to_string()).into())
        }
    }

    fn expect_file(
        &mut self,
        path: &'p Path,
        first: Inode,
        until: Time,
        unedited_since: Option<Time>,
    ) -> Result<(), Halt> {
        let (_, Found { node, .. }) = self.existing(path.as_str(), Need::Read)?;
        let holds = node.first_version() == first
            && self.system.now() < until
            && unedited_since.is_none_or(|time| node.appends().since <= time);
        if holds { Ok(()) } else { Err(FileError::Changed(path.to_string()).into()) }
    }

    fn set_time(&mut self, path: &'p Path, at: Option<Time>) -> Result<(), Halt> {
        let (key, Found { node, .. }) = self.existing(path.as_str(), Need::Write)?;
        let node = node.changed(self.system.stamp());
        self.changes
            .rows
            .insert(key, Some(Node { created_at: at.unwrap_or(self.system.stamp().date()), ..node }));
        Ok(())
    }

    fn sign(&mut self, path: &'p Path, signature: u64, appends: Option<Box<Appends>>) -> Result<(), Halt> {
        let (key, Found { node, .. }) = self.existing(path.as_str(), Need::Write)?;
        if node.is_directory() {
            return Err(FileError::IsADirectory(path.to_string()).into());
        }
        let revision = Revision {
            first: node.first_version(),
            writer: node.writer(),
            signature: Some(signature),
            changed_at: None,
            appends,
            lead_micros: node.lead_micros(),
            unix: node.unix().cloned().map(Box::new),
            renamed_at: node.renamed_at(),
            temporary_of: None,
            displaced: None,
            first_displaced: None,
            is_traced: node.is_traced() && self.system.format().has::<14>(),
        };
        self.changes.rows.insert(key, Some(Node { mark: Mark::Revision(Box::new(revision)), ..node }));
        Ok(())
    }

    fn watch(&mut self, path: &'p Path) -> Result<(), Halt> {
        let (key, Found { mut node, .. }) = self.existing_or_temporary(path.as_str(), Need::Write)?;
        if !node.is_directory() {
            return Err(FileError::NotADirectory(path.to_string()).into());
        }
        if node.watch().is_none() {
            node = node.watched(self.new_inode().0, self.system.format());
            self.change_paths(key, Some(node.clone()));
        }
        self.changes.answers.push(Some(node));
        Ok(())
    }

    fn delete_watched(&mut self, path: &'p Path, watch: u64) -> Result<(), Halt> {
        if self.existing_or_temporary(path.as_str(), Need::Write)?.1.node.watch() != Some(watch) {
            return Err(FileError::NotEmpty(path.to_string()).into());
        }
        self.delete(path, true)
    }

    fn stat(&mut self, path: &'p Path) -> Result<(), Halt> {
        let node =
            if path.as_str() == "/" { Node::ROOT } else { self.existing(path.as_str(), Need::Read)?.1.node };
        self.changes.answers.push(Some(node));
        Ok(())
    }

    fn peek(&mut self, key: Key) -> Result<(), Halt> {
        let found = self.get(&key, Need::Read)?;
        self.changes.answers.push(found.map(|found| found.node));
        Ok(())
    }

    /// Frees `path` for a new node, and makes its parents. Also returns what is kept of the file that was there.
    fn vacate(
        &mut self,
        path: &'p Path,
        is_file: bool,
        replace: bool,
    ) -> Result<(Key, Option<Heritage>), Halt> {
        let last = if replace { Need::Write } else { Need::Create };
        let key = self.locate(path.as_str(), (Need::Create, last))?;
        let replace = is_file && (replace || self.has_stale(&key, false)?);
        match self.get_last(&key, if replace { Need::Write } else { Need::Create })?.map(|found| found.node) {
            None if self.in_directory.is_some() => Err(FileError::NotFound(path.to_string()).into()),
            None => Ok((key, None)),
            Some(_) if !replace => Err(FileError::Exists(path.to_string()).into()),
            Some(node) if node.is_directory() => Err(FileError::IsADirectory(path.to_string()).into()),
            Some(node) => {
                self.require_replaceable(path, &node)?;
                let displaced = self.displaced_with(&node);
                let heritage = Heritage::of(&node).map(|it| Heritage { displaced, ..it });
                self.count_removed(path, &node);
                self.changes.deleted.push(node);
                Ok((key, heritage))
            }
        }
    }

    fn new_directory(&mut self, key: Key) -> Inode {
        let node = self.new_node(None);
        let inode = node.inode;
        self.changes.directories_made.push(inode);
        self.note_name(&key);
        self.changes.rows.insert(key, Some(node));
        inode
    }

    fn new_node(&mut self, content: Option<Content>) -> Node {
        let mark = self.writer.map_or(Mark::None, |(job, task)| Mark::Writer(job, task));
        Node { inode: self.new_inode(), content, created_at: self.system.stamp().date(), mark }
    }

    fn new_inode(&mut self) -> Inode {
        self.changes.inodes_made += 1;
        Inode::new(self.system.here(), self.changes.inodes_made)
    }
}
