//! The file service: transactions on names, and listings.

use crate::content::{Content, Extent, NewContent};
use crate::ids::stable_hash;
use crate::path::any_length;
use crate::seals::{Imprint, Sealed};
use crate::unix::{Attributes, Special, Unix};
use crate::{
    Format, Inode, JobId, Name, PartitionId, Path, Refusal, Since, Stamp, TaskRef, Time, ensure, limits,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tablestack_schema::Row;
use tablestack_wire::refusals;

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Node {
    /// Its number, which no rename changes.
    pub inode: Inode,
    /// Where its bytes are. A directory has none.
    pub content: Option<Content>,
    /// The date at which it was made, unless a client has set another.
    pub created_at: Time,
    /// The task that wrote it, the file of which it is a later version, or the watch on it.
    pub mark: Mark,
}

/// What else is known of a node. One field serves both files and directories, to keep nodes small.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    None,
    /// The task that made it.
    Writer(JobId, TaskRef),
    /// No name has been added to this directory since the [watch](FileOp::Watch) with this number began.
    Watch(u64),
    /// It was written over an earlier version, has been signed, has attributes or is special.
    Revision(Box<Revision>),
    /// This directory has been moved, last at that time.
    Moved(Time),
    /// It is a program's output, or lies in one, and is as the program left it.
    Sealed(Box<Sealed>),
    /// This directory has attributes, or is both [moved](Mark::Moved) and under a [watch](Mark::Watch).
    Directory(Box<DirectoryMarks>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryMarks {
    moved_at: Option<Time>,
    watch: Option<u64>,
    unix: Option<Box<Unix>>,
    /// The task that made it, unless a client has moved it.
    #[serde(with = "Since::<13>")]
    writer: Option<(JobId, TaskRef)>,
    /// See [`FileOp::WatchNames`].
    #[serde(with = "Since::<13>")]
    names_watch: Option<u64>,
    /// See [`Node::temporary_of`].
    #[serde(with = "Since::<14>")]
    temporary_of: Option<JobId>,
}

impl From<DirectoryMarks> for Mark {
    fn from(marks: DirectoryMarks) -> Mark {
        match (marks.moved_at, marks.watch, &marks.unix, marks.writer) {
            _ if marks.names_watch.is_some() || marks.temporary_of.is_some() => {
                Mark::Directory(Box::new(marks))
            }
            (Some(at), None, None, None) => Mark::Moved(at),
            (None, Some(number), None, None) => Mark::Watch(number),
            (None, None, None, Some((job, task))) => Mark::Writer(job, task),
            (None, None, None, None) => Mark::None,
            _ => Mark::Directory(Box::new(marks)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// See [`Node::first_version`].
    pub first: Inode,
    pub writer: Option<(JobId, TaskRef)>,
    /// See [`FileOp::Sign`].
    pub signature: Option<u64>,
    /// When a client last moved this version or set its time, if one has.
    #[serde(with = "Since::<12>")]
    pub changed_at: Option<Time>,
    /// See [`Node::appends`].
    #[serde(with = "Since::<12>")]
    pub appends: Option<Box<Appends>>,
    /// See [`Node::lead_micros`].
    #[serde(with = "Since::<12>")]
    pub lead_micros: u64,
    #[serde(with = "Since::<12>")]
    pub unix: Option<Box<Unix>>,
    /// See [`Node::renamed_at`].
    #[serde(with = "Since::<14>")]
    pub renamed_at: Option<Time>,
    /// See [`Node::temporary_of`].
    #[serde(with = "Since::<14>")]
    pub temporary_of: Option<JobId>,
    /// See [`Node::displaced`].
    #[serde(with = "Since::<14>")]
    pub displaced: Option<JobId>,
    /// See [`Node::first_displaced`].
    #[serde(with = "Since::<14>")]
    pub first_displaced: Option<JobId>,
    /// See [`Node::is_traced`].
    #[serde(with = "Since::<14>")]
    pub is_traced: bool,
}

/// The run of appends that has led to a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appends {
    /// When the file last had any other change than an append. A mount gives the time of the write, not of its save.
    pub since: Time,
    /// Whether that change may have depended on the earlier bytes. Otherwise it replaced them all.
    pub follows_edit: bool,
    /// The latest [signature](FileOp::Sign) of each mount that has appended since, oldest first.
    pub signatures: Vec<u64>,
}

impl Appends {
    /// An empty run.
    pub fn after(since: Time, follows_edit: bool) -> Appends {
        Appends { since, follows_edit, signatures: Vec::new() }
    }
}

impl Node {
    pub const ROOT: Node = Node { inode: Inode::ROOT, content: None, created_at: Time(0), mark: Mark::None };

    pub fn is_directory(&self) -> bool {
        self.content.is_none()
    }

    pub fn unix(&self) -> Option<&Unix> {
        match &self.mark {
            Mark::Revision(revision) => revision.unix.as_deref(),
            Mark::Sealed(sealed) => sealed.unix.as_deref(),
            Mark::Directory(marks) => marks.unix.as_deref(),
            _ => None,
        }
    }

    pub fn attributes(&self) -> Attributes {
        self.unix().map(|unix| unix.attributes).unwrap_or_default()
    }

    pub fn special(&self) -> Option<&Special> {
        self.unix()?.special.as_ref()
    }

    /// Its kind in one word, for listings.
    pub fn kind(&self) -> &'static str {
        self.special().map_or(if self.is_directory() { "directory" } else { "file" }, Special::kind)
    }

    /// Every reader but a mount checks this, or it would take a link or a pipe for an empty file.
    pub fn require_not_special(&self, path: &str) -> Result<(), FileError> {
        self.special()
            .map_or(Ok(()), |it| Err(FileError::Special { path: path.into(), what: it.to_string() }))
    }

    /// The bytes of the file at `path`, or why this is no file.
    pub fn into_bytes(self, path: &str) -> Result<Content, FileError> {
        self.require_not_special(path)?;
        self.content.ok_or_else(|| FileError::IsADirectory(path.into()))
    }

    /// The same node with other attributes. That is a [change](Node::changed) to a file.
    pub fn with_unix(self, unix: Unix, now: Stamp) -> Node {
        let (mut node, unix) = (self.changed(now), Some(Box::new(unix)));
        match &mut node.mark {
            Mark::Revision(revision) => revision.unix = unix,
            Mark::Sealed(sealed) => sealed.unix = unix,
            _ => node.mark = DirectoryMarks { unix, ..node.directory_marks() }.into(),
        }
        node
    }

    pub fn writer(&self) -> Option<(JobId, TaskRef)> {
        match &self.mark {
            Mark::Writer(job, task) => Some((*job, *task)),
            Mark::Revision(revision) => revision.writer,
            Mark::Sealed(sealed) => sealed.writer,
            Mark::Directory(marks) => marks.writer,
            Mark::None | Mark::Watch(_) | Mark::Moved(_) => None,
        }
    }

    /// What all versions of a file have in common, and no other file has, even if it comes to have the same path.
    pub fn first_version(&self) -> Inode {
        match &self.mark {
            Mark::Revision(revision) => revision.first,
            Mark::Sealed(sealed) => sealed.first,
            _ => self.inode,
        }
    }

    /// Whether it is a file that a program or a function has written. A record of its lineage then waits for its end.
    pub fn is_traced(&self) -> bool {
        match &self.mark {
            Mark::Revision(revision) => revision.is_traced,
            Mark::Sealed(sealed) => sealed.writer.is_some() && !self.is_directory(),
            _ => false,
        }
    }

    pub fn sealed(&self) -> Option<&Sealed> {
        if let Mark::Sealed(sealed) = &self.mark { Some(sealed) } else { None }
    }

    /// See [`Imprint::exported`].
    pub fn exported(&self) -> Option<u64> {
        self.sealed()?.imprint.exported
    }

    /// The latest job whose output a job that reuses has replaced by this one.
    pub fn displaced(&self) -> Option<JobId> {
        match &self.mark {
            Mark::Revision(revision) => revision.displaced,
            _ => self.sealed()?.imprint.displaced,
        }
    }

    /// See [`Imprint::first_displaced`].
    pub fn first_displaced(&self) -> Option<JobId> {
        match &self.mark {
            Mark::Revision(revision) => revision.first_displaced,
            _ => self.sealed()?.imprint.first_displaced,
        }
    }

    /// The first of the jobs whose outputs have replaced each other at its path.
    pub fn first_job(&self) -> Option<JobId> {
        self.first_displaced().or(self.displaced()).or(self.writer().map(|(job, _)| job))
    }

    /// The same file, which has taken the place of those jobs' outputs. It needs format 14.
    pub fn displacing(mut self, first: JobId, latest: JobId) -> Node {
        let (first_displaced, displaced) = (Some(first), Some(latest));
        match &mut self.mark {
            Mark::Revision(it) => (it.first_displaced, it.displaced) = (first_displaced, displaced),
            Mark::Sealed(it) => it.imprint = Imprint { first_displaced, displaced, ..it.imprint },
            _ => {
                let revision = Revision { first_displaced, displaced, ..self.first_revision() };
                self.mark = Mark::Revision(Box::new(revision));
            }
        }
        self
    }

    /// Whether it has taken the place of an output that `job` may have made or reused. If that job read it, its results
    /// would be a mixture of its own and a later job's.
    pub fn has_overtaken(&self, job: JobId) -> bool {
        self.displaced() >= Some(job)
    }

    /// Whether a later job has put it in the place of an output of `job`, which does not reuse.
    pub fn has_replaced_output_of(&self, job: JobId) -> bool {
        [self.displaced(), self.first_displaced()].contains(&Some(job))
    }

    /// Whether it is a file, and no untouched output of `job`.
    pub fn is_file_of_other_than(&self, job: JobId) -> bool {
        !self.is_directory() && (self.is_users() || self.last_job() != Some(job))
    }

    /// Whether it is a file or an output folder that a task has made, and no user has touched.
    pub fn is_output(&self) -> bool {
        !self.is_users() && (!self.is_directory() || self.sealed().is_some())
    }

    /// The latest job that has made or reused it.
    pub fn last_job(&self) -> Option<JobId> {
        self.sealed().map(|sealed| sealed.job).or(self.writer().map(|(job, _)| job))
    }

    /// Whether a client has made, moved or edited it. No task could make it again, so only a task that says so deletes it.
    pub fn is_users(&self) -> bool {
        match &self.mark {
            Mark::Writer(..) | Mark::Sealed(_) => false,
            Mark::Revision(revision) => revision.writer.is_none() || revision.changed_at.is_some(),
            Mark::Directory(marks) => marks.writer.is_none(),
            Mark::None | Mark::Watch(_) | Mark::Moved(_) => true,
        }
    }

    /// Whether a `job` that reuses may replace it. Of two jobs that race, the later so has the last word.
    /// A directory that was no program's output may hold anything, and is never stale.
    pub fn is_stale_for(&self, job: JobId) -> bool {
        (!self.is_directory() || self.sealed().is_some()) && self.last_job().is_none_or(|last| last < job)
    }

    pub fn signature(&self) -> Option<u64> {
        if let Mark::Revision(revision) = &self.mark { revision.signature } else { None }
    }

    /// How far the cluster's clock was ahead of the date at [the last change](Node::changed_at).
    pub fn lead_micros(&self) -> u64 {
        match &self.mark {
            Mark::Revision(revision) => revision.lead_micros,
            Mark::Sealed(sealed) => sealed.lead_micros,
            _ => 0,
        }
    }

    /// The time of [the last change](Node::changed_at) by the cluster's clock, which orders changes.
    pub fn stamped_at(&self) -> Time {
        Time(self.changed_at().0.saturating_add(self.lead_micros()))
    }

    /// The date at which this version was saved, or a client moved it or set its time. No client can set it back.
    pub fn changed_at(&self) -> Time {
        let noted = if let Mark::Revision(revision) = &self.mark { revision.changed_at } else { None };
        noted.unwrap_or(self.created_at)
    }

    /// The appends that have led to this version. For a version that was written whole, the run is empty.
    pub fn appends(&self) -> Appends {
        let noted = if let Mark::Revision(revision) = &self.mark { revision.appends.clone() } else { None };
        noted.map_or(Appends::after(self.stamped_at(), false), |appends| *appends)
    }

    /// The same node, with `now` as its [time of change](Node::changed_at) if it is a file.
    pub fn changed(self, now: Stamp) -> Node {
        if self.is_directory() {
            return self;
        }
        let revision = Revision {
            first: self.first_version(),
            writer: self.writer(),
            signature: self.signature(),
            changed_at: Some(now.date()),
            appends: Some(Box::new(self.appends())),
            lead_micros: now.lead_micros,
            unix: self.unix().cloned().map(Box::new),
            renamed_at: None,
            temporary_of: None,
            displaced: None,
            first_displaced: None,
            is_traced: self.is_traced() && Format::in_force().has::<14>(),
        };
        Node { mark: Mark::Revision(Box::new(revision)), ..self }
    }

    /// The date at which a task last moved this file. Unlike a [client's move](Node::changed_at), that leaves it the task's.
    pub fn renamed_at(&self) -> Option<Time> {
        match &self.mark {
            Mark::Revision(revision) => revision.renamed_at,
            Mark::Sealed(sealed) => sealed.renamed_at,
            _ => None,
        }
    }

    /// What `stat` calls the time of change: the date of the last change or move, by anybody.
    pub fn ctime(&self) -> Time {
        self.changed_at().max(self.renamed_at().unwrap_or_default())
    }

    /// The same file, which a task has moved at this date. It needs format 14.
    pub fn renamed(mut self, at: Time) -> Node {
        match &mut self.mark {
            Mark::Revision(revision) => revision.renamed_at = Some(at),
            Mark::Sealed(sealed) => sealed.renamed_at = Some(at),
            _ => {
                self.mark =
                    Mark::Revision(Box::new(Revision { renamed_at: Some(at), ..self.first_revision() }))
            }
        }
        self
    }

    /// What a file with a small mark would have in a large one.
    fn first_revision(&self) -> Revision {
        Revision {
            first: self.inode,
            writer: self.writer(),
            signature: None,
            changed_at: None,
            appends: None,
            lead_micros: 0,
            unix: None,
            renamed_at: None,
            temporary_of: None,
            displaced: None,
            first_displaced: None,
            is_traced: false,
        }
    }

    /// The job that will delete it, because it is a temporary output or lies in one. No other job may read it, and
    /// nobody may edit it or add to it. An output from before format 14 has no such mark.
    pub fn temporary_of(&self) -> Option<JobId> {
        match &self.mark {
            Mark::Revision(revision) => revision.temporary_of,
            Mark::Sealed(sealed) => sealed.temporary_of,
            Mark::Directory(marks) => marks.temporary_of,
            _ => None,
        }
    }

    /// The same node as a temporary output of `job`, or as a lasting one.
    pub fn with_temporary_of(mut self, job: Option<JobId>) -> Node {
        if self.temporary_of() == job {
            return self;
        }
        match &mut self.mark {
            Mark::Revision(revision) => revision.temporary_of = job,
            Mark::Sealed(sealed) => sealed.temporary_of = job,
            _ if self.content.is_none() => {
                let marks = self.directory_marks();
                self.mark = DirectoryMarks { temporary_of: job, writer: self.writer(), ..marks }.into();
            }
            _ => {
                self.mark = Mark::Revision(Box::new(Revision { temporary_of: job, ..self.first_revision() }))
            }
        }
        self
    }

    /// Refuses a temporary output, unless it is one of the job `except`.
    pub fn require_not_temporary(&self, path: &str, except: Option<JobId>) -> Result<(), FileError> {
        match self.temporary_of().filter(|&job| Some(job) != except) {
            Some(job) => Err(FileError::Temporary { path: path.into(), job }),
            None => Ok(()),
        }
    }

    pub fn watch(&self) -> Option<u64> {
        match &self.mark {
            Mark::Watch(number) => Some(*number),
            Mark::Directory(marks) => marks.watch,
            Mark::Sealed(sealed) => sealed.watch,
            _ => None,
        }
    }

    /// The number of this directory's [watch on its own names](FileOp::WatchNames).
    pub fn names_watch(&self) -> Option<u64> {
        match &self.mark {
            Mark::Directory(marks) => marks.names_watch,
            Mark::Sealed(sealed) => sealed.names_watch,
            _ => None,
        }
    }

    /// Whether it has a watch of either kind, or is a temporary folder. Every writer below it must then look at its row.
    pub fn is_watched(&self) -> bool {
        self.watch().or(self.names_watch()).is_some() || self.is_directory() && self.temporary_of().is_some()
    }

    pub fn with_names_watch(mut self, names_watch: Option<u64>) -> Node {
        if let Mark::Sealed(sealed) = &mut self.mark {
            sealed.names_watch = names_watch;
            return self;
        }
        let marks = DirectoryMarks { names_watch, writer: self.writer(), ..self.directory_marks() };
        Node { mark: marks.into(), ..self }
    }

    /// The same plain directory, as if this task had made it.
    pub fn with_writer(self, writer: (JobId, TaskRef)) -> Node {
        Node { mark: DirectoryMarks { writer: Some(writer), ..self.directory_marks() }.into(), ..self }
    }

    /// When this directory was last moved, if ever. The repair after an unsafe recovery relies on it.
    pub fn moved_at(&self) -> Option<Time> {
        match &self.mark {
            Mark::Moved(at) => Some(*at),
            Mark::Directory(marks) => marks.moved_at,
            _ => None,
        }
    }

    /// The same directory under this watch, or under none.
    pub fn with_watch(mut self, watch: Option<u64>) -> Node {
        if let Mark::Sealed(sealed) = &mut self.mark {
            sealed.watch = watch;
            return self;
        }
        Node { mark: DirectoryMarks { watch, ..self.directory_marks() }.into(), ..self }
    }

    /// The same directory under a new watch. From format 13 on, it keeps its writer.
    pub fn watched(self, watch: u64, format: Format) -> Node {
        if !format.has::<13>() || self.sealed().is_some() {
            return self.with_watch(Some(watch));
        }
        let marks = DirectoryMarks { watch: Some(watch), writer: self.writer(), ..self.directory_marks() };
        Node { mark: marks.into(), ..self }
    }

    /// The same directory after a move, which ends its watch and its seal. Without a `writer`, it is then a user's.
    pub fn moved(self, at: Time, writer: Option<(JobId, TaskRef)>) -> Node {
        let unix = self.directory_marks().unix;
        let marks = DirectoryMarks {
            moved_at: Some(at),
            unix,
            watch: None,
            writer,
            names_watch: None,
            temporary_of: None,
        };
        Node { mark: marks.into(), ..self }
    }

    fn directory_marks(&self) -> DirectoryMarks {
        DirectoryMarks {
            moved_at: self.moved_at(),
            watch: self.watch(),
            names_watch: self.names_watch(),
            temporary_of: self.temporary_of(),
            writer: if let Mark::Directory(marks) = &self.mark { marks.writer } else { None },
            unix: self.unix().cloned().map(Box::new),
        }
    }
}

/// How a task has come upon a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sight {
    /// It has named the file as an input, or opened it.
    File,
    /// The node lies in an input folder.
    InFolder,
    /// A function has listed it or looked it up. A directory then stands for all that it holds.
    Name,
}

/// One step of a transaction. Each sees the steps before it. Missing parents of a new name are made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileOp<C = NewContent> {
    /// With `replace`, a file of that name is replaced; a directory never is.
    Write {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        content: C,
        replace: bool,
    },
    /// With `existing_ok`, a directory of that name is left as it is.
    MakeDirectory { path: Path, existing_ok: bool },
    /// With `replace`, a file may take the place of another file.
    Rename {
        #[serde(deserialize_with = "any_length")]
        from: Path,
        to: Path,
        replace: bool,
    },
    /// A directory goes only with `recursive`.
    Delete {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        recursive: bool,
    },
    /// Adds the path's node to the answer, and fails if there is none.
    Stat {
        #[serde(deserialize_with = "any_length")]
        path: Path,
    },
    /// Adds the node of one name in a directory, or `None`, to the answer.
    Peek { directory: Inode, name: Name },
    /// Fails unless the path still names this node. A file that is written anew is another node.
    Expect {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        inode: Inode,
    },
    /// Sets the time of a file or directory: with `None`, to the present.
    SetTime {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        at: Option<Time>,
    },
    /// Watches a directory, unless somebody does already, and adds its node to the answer. Whoever next adds
    /// a name to it ends the watch, and notices nothing.
    Watch {
        #[serde(deserialize_with = "any_length")]
        path: Path,
    },
    /// Deletes a directory, unless its `watch` has ended. A directory that was listed as empty during the watch is then
    /// still empty.
    DeleteWatched {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        watch: u64,
    },
    /// Leaves a number on this version of a file, by which a writer that gets no answer can recognize it.
    Sign {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        signature: u64,
        /// How the version came about. Without this, it counts as written whole at the present time.
        #[serde(with = "Since::<12>")]
        appends: Option<Box<Appends>>,
    },
    /// Fails unless the path names a version of the file whose [first](Node::first_version) this is. It also fails from
    /// `until` on, so that a call which its sender has given up cannot undo what was saved since.
    ExpectFile {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        first: Inode,
        until: Time,
        /// If given, the file must have had nothing but appends since this time.
        #[serde(with = "Since::<12>")]
        unedited_since: Option<Time>,
    },
    /// Like `Expect`, but it also fails if a restore has given the inode to other bytes.
    ExpectVersion {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        version: VersionId,
    },
    /// The later steps look for the last name of each path in this directory, wherever the directory has moved. They
    /// can make no new name, since the directory may have been deleted.
    InDirectory(Inode),
    /// Fails from this time on. A holder of [locks](crate::locks) gives the time at which its lease expires.
    Before(Time),
    /// Marks a file or directory as a program's output. Only a task may. If the imprint says that the file has been
    /// [exported](Imprint::exported), an empty version takes its place.
    Seal { path: Path, imprint: Box<Imprint> },
    /// Has an output of this task deleted once its job's readers are done. Only a task may.
    Temporary { path: Path },
    /// Makes a link, a pipe or the like, at a path that is free.
    MakeSpecial { path: Path, special: Box<Special> },
    /// Sets those attributes that are given. A file's later versions keep its mode and owner.
    SetAttributes {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        attributes: Box<Attributes>,
    },
    /// Makes a longer version of a large file out of its whole blocks, followed by `content`, which is large too.
    /// Only the partition that owns those blocks can.
    Extend {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        content: C,
    },
    /// Fails if the path names anything. It needs format 13.
    ExpectNothing { path: Path },
    /// Like `Watch`, but this watch ends when a name in that very directory is added, removed or given to another node.
    /// Changes further down leave it alone. It needs format 13.
    WatchNames { path: Path },
    /// Fails unless that watch on the directory's names still lasts. It needs format 13.
    ExpectNames { path: Path, watch: u64 },
    /// Tells the commit of a job that reuses of an output that the task has seen, which may be a
    /// [remnant](crate::remnants). It needs format 14.
    Saw {
        #[serde(deserialize_with = "any_length")]
        path: Path,
        sight: Sight,
    },
    /// Like `Write`, with the bytes of the file `from`, which the two then share. Only the partition that owns those bytes
    /// can, and any other says that `from` has changed. It needs format 14.
    Copy {
        #[serde(deserialize_with = "any_length")]
        from: Path,
        to: Path,
        replace: bool,
    },
}

/// One version of a file. A cluster that has been restored from a backup gives out inodes again, so the bytes have a part in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionId {
    pub inode: Inode,
    bytes: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Origin {
    None,
    Extent(Extent),
    LinkedAt(Time),
    /// A directory under a [watch](FileOp::Watch) is one version until somebody adds a name to its tree.
    Watch(u64),
}

impl VersionId {
    pub fn of(node: &Node) -> VersionId {
        let bytes = match &node.content {
            None => node.watch().map_or(Origin::None, Origin::Watch),
            Some(Content::Empty) => Origin::None,
            Some(Content::Small { extent, .. }) => Origin::Extent(*extent),
            Some(Content::Large(striped)) => Origin::LinkedAt(striped.linked_at),
        };
        VersionId { inode: node.inode, bytes }
    }
}

impl<C> FileOp<C> {
    pub fn only_looks(&self) -> bool {
        matches!(self, FileOp::Stat { .. } | FileOp::Peek { .. })
    }

    /// Whether it states what a task has seen. A commit checks such steps first, and runs the task again if one fails.
    pub fn is_observation(&self) -> bool {
        matches!(
            self,
            FileOp::Expect { .. }
                | FileOp::ExpectVersion { .. }
                | FileOp::ExpectNothing { .. }
                | FileOp::ExpectNames { .. }
                | FileOp::Saw { .. }
        )
    }

    /// Whether it adds an item to its transaction's answer.
    pub fn answers(&self) -> bool {
        self.only_looks() || matches!(self, FileOp::Watch { .. } | FileOp::WatchNames { .. })
    }

    /// Whether it can leave more names than there were. A rename makes the missing parents of its target.
    pub fn makes_names(&self) -> bool {
        self.new_path().is_some()
    }

    pub fn new_path(&self) -> Option<&Path> {
        match self {
            FileOp::Write { path, .. }
            | FileOp::Extend { path, .. }
            | FileOp::MakeDirectory { path, .. }
            | FileOp::MakeSpecial { path, .. } => Some(path),
            FileOp::Rename { to, .. } | FileOp::Copy { to, .. } => Some(to),
            _ => None,
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        let (first, second) = match self {
            FileOp::Peek { .. } | FileOp::InDirectory(_) | FileOp::Before(_) => (None, None),
            FileOp::Rename { from, to, .. } | FileOp::Copy { from, to, .. } => (Some(from), Some(to)),
            FileOp::Write { path, .. }
            | FileOp::MakeDirectory { path, .. }
            | FileOp::Delete { path, .. }
            | FileOp::Stat { path }
            | FileOp::Expect { path, .. }
            | FileOp::SetTime { path, .. }
            | FileOp::Sign { path, .. }
            | FileOp::ExpectFile { path, .. }
            | FileOp::ExpectVersion { path, .. }
            | FileOp::Seal { path, .. }
            | FileOp::Temporary { path }
            | FileOp::MakeSpecial { path, .. }
            | FileOp::SetAttributes { path, .. }
            | FileOp::Extend { path, .. }
            | FileOp::Watch { path }
            | FileOp::ExpectNothing { path }
            | FileOp::WatchNames { path }
            | FileOp::ExpectNames { path, .. }
            | FileOp::Saw { path, .. }
            | FileOp::DeleteWatched { path, .. } => (Some(path), None),
        };
        first.into_iter().chain(second)
    }

    /// The same step, with its content converted if it has any.
    pub fn convert<D, E>(self, convert: impl FnOnce(C) -> Result<D, E>) -> Result<FileOp<D>, E> {
        Ok(match self {
            FileOp::Write { path, content, replace } => {
                FileOp::Write { path, content: convert(content)?, replace }
            }
            FileOp::MakeDirectory { path, existing_ok } => FileOp::MakeDirectory { path, existing_ok },
            FileOp::Rename { from, to, replace } => FileOp::Rename { from, to, replace },
            FileOp::Copy { from, to, replace } => FileOp::Copy { from, to, replace },
            FileOp::Delete { path, recursive } => FileOp::Delete { path, recursive },
            FileOp::Stat { path } => FileOp::Stat { path },
            FileOp::Peek { directory, name } => FileOp::Peek { directory, name },
            FileOp::Expect { path, inode } => FileOp::Expect { path, inode },
            FileOp::SetTime { path, at } => FileOp::SetTime { path, at },
            FileOp::ExpectFile { path, first, until, unedited_since } => {
                FileOp::ExpectFile { path, first, until, unedited_since }
            }
            FileOp::InDirectory(directory) => FileOp::InDirectory(directory),
            FileOp::Before(time) => FileOp::Before(time),
            FileOp::Seal { path, imprint } => FileOp::Seal { path, imprint },
            FileOp::ExpectVersion { path, version } => FileOp::ExpectVersion { path, version },
            FileOp::Sign { path, signature, appends } => FileOp::Sign { path, signature, appends },
            FileOp::Temporary { path } => FileOp::Temporary { path },
            FileOp::MakeSpecial { path, special } => FileOp::MakeSpecial { path, special },
            FileOp::SetAttributes { path, attributes } => FileOp::SetAttributes { path, attributes },
            FileOp::Extend { path, content } => FileOp::Extend { path, content: convert(content)? },
            FileOp::Watch { path } => FileOp::Watch { path },
            FileOp::ExpectNothing { path } => FileOp::ExpectNothing { path },
            FileOp::WatchNames { path } => FileOp::WatchNames { path },
            FileOp::Saw { path, sight } => FileOp::Saw { path, sight },
            FileOp::ExpectNames { path, watch } => FileOp::ExpectNames { path, watch },
            FileOp::DeleteWatched { path, watch } => FileOp::DeleteWatched { path, watch },
        })
    }

    pub fn content(&self) -> Option<&C> {
        if let FileOp::Write { content, .. } | FileOp::Extend { content, .. } = self {
            Some(content)
        } else {
            None
        }
    }

    /// Paths are checked as they are decoded. This checks the other fields that have a length.
    pub fn check(&self) -> Result<(), Refusal> {
        match self {
            FileOp::Peek { name, .. } => limits::PATH_PART.check(name.len()),
            FileOp::Sign { appends: Some(appends), .. } => {
                ensure(appends.signatures.len() <= limits::MAX_APPENDERS, FileMisuse::TooManySignatures)
            }
            FileOp::MakeSpecial { special, .. } => special.check(),
            _ => Ok(()),
        }
    }
}

/// Runs `ops` atomically. Any work partition can; the one that holds the names is fastest.
/// The answer has one item for each `Stat`, `Peek` and `Watch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transact {
    pub ops: Vec<FileOp>,
}

refusals! {
    pub enum FileError as Declined {
        #[error("{0}: no such file or directory")]
        NotFound(String),
        #[error("{0}: exists already")]
        Exists(String),
        #[error("{0}: not a directory")]
        NotADirectory(String),
        #[error("{0}: is a directory")]
        IsADirectory(String),
        #[error("cannot move {from} into itself, to {to}")]
        IntoItself { from: String, to: String },
        #[error("the root directory cannot be moved, replaced or deleted")]
        Root,
        #[error("{0}: has been replaced meanwhile")]
        Changed(String),
        #[error("{0}: directory not empty")]
        NotEmpty(String),
        #[error("the change came after its deadline")]
        TooLate,
        #[error("{0}: is declared temporary, but the task has not written it")]
        NotAnOutput(String),
        #[error("{path}: is {what}, which only a mount can open")]
        Special { path: String, what: String },
        #[error("{0}: cannot be extended here, and must be written whole")]
        NotExtensible(String),
        #[error(
            "{path}: is a temporary output of job number {job}, so no other job may read it, and nobody may edit it, \
             add to it or move a folder of it; work on a copy, or remove it"
        )]
        Temporary { path: String, job: JobId },
        /// A function is told this in place of a [`Bar`](crate::teams::Bar).
        #[error("{0}")]
        Closed(String),
        /// Whoever has seen the directory could go on using it by its inode.
        #[error("{from}: a directory cannot be moved into team {team}'s from outside; copy it, or move its files")]
        IntoTeams { from: String, team: Name },
        /// It is since format 15.
        #[error(
            "team {team} may keep {max_bytes} bytes in /{directory}, and has no room for more; delete files there, or \
             ask an admin for a higher ceiling"
        )]
        Full { directory: Name, team: Name, max_bytes: u64 },
        /// A job has a [claim](crate::claims) on a URL. It is since format 15.
        #[error("{0}")]
        Claimed(String),
    }
}

refusals! {
    pub enum FileMisuse as Malformed {
        #[error("no partition made that directory")]
        NoSuchDirectory,
        #[error("{0}")]
        BadPath(String),
        #[error("a file has too many signatures")]
        TooManySignatures,
        #[error("only a task can seal an output, or declare it temporary")]
        NotATask,
    }
}

/// Reads one page of the names that a partition keeps for a directory, in bytewise order. Start at
/// the directory's maker; if that answers with a [`Spread`], merge the pages of all its partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub directory: Inode,
    pub after: Option<Name>,
    pub limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// A name without a node is on loan to another partition: [`FileOp::Peek`] tells what it is.
    pub names: Vec<(Name, Option<Node>)>,
    pub more: bool,
    /// Only the directory's maker says so: it has been deleted, and its names are being freed.
    pub is_gone: bool,
    pub spread: Option<Arc<Spread>>,
}

/// The times that mounts show for a directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct DirectoryTimes {
    /// A hash of the directory's names and their inodes, as a mount last listed them.
    pub digest: u64,
    /// When a mount first saw those names, unless a program has set another time.
    pub modified_at: Time,
    /// When a mount first saw those names, or a program set the time.
    pub changed_at: Time,
}

/// Records a directory's times at its maker, and returns those that hold. Times that are recorded for the same digest
/// stay, unless the call `overrides` them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DateDirectory {
    pub directory: Inode,
    pub times: DirectoryTimes,
    pub overrides: bool,
}

/// Reads what [`DateDirectory`] has recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetDirectoryTimes {
    pub directory: Inode,
}

/// How a busy directory's names are divided among partitions. It never changes once made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Row)]
pub struct Spread {
    /// The partitions that are homes of its new names. The directory's maker is among them.
    pub over: Vec<PartitionId>,
    /// Sorted hashes of the names that were in use when it spread. They stay with its maker.
    pub staying: Vec<u32>,
}

impl Spread {
    /// A directory may spread once other partitions have made so many of its names.
    pub const AFTER_VISITS: u32 = 1024;

    /// Whether a directory is considered for spreading at this visit.
    pub fn is_due(visits: u32) -> bool {
        visits >= Spread::AFTER_VISITS && visits.is_power_of_two()
    }

    /// A directory with more names than this does not spread, since every partition keeps four bytes for each that stays.
    pub fn most_staying(visits: u32) -> usize {
        (2 * visits as usize).min(64 << 10)
    }

    pub fn home(&self, directory: Inode, name: &str) -> PartitionId {
        let hash = stable_hash(name);
        if self.stays(hash as u32) {
            directory.maker()
        } else {
            self.over[Spread::position(hash, self.over.len())]
        }
    }

    /// Whether this name has stayed with the directory's maker.
    pub fn keeps(&self, name: &str) -> bool {
        self.stays(stable_hash(name) as u32)
    }

    /// Which of so many partitions gets a new name with this [`stable_hash`].
    pub fn position(hash: u64, partitions: usize) -> usize {
        (hash >> 32) as usize % partitions
    }

    /// Whether `staying` has this hash. Hashes are spread evenly, so the search begins where it should be, and touches
    /// little memory.
    fn stays(&self, hash: u32) -> bool {
        let all = &self.staying[..];
        let guess = ((u64::from(hash) * all.len() as u64) >> 32) as usize;
        let near = &all[guess.saturating_sub(32)..all.len().min(guess + 32)];
        let is_near = near.first().zip(near.last()).is_some_and(|(low, high)| (low..=high).contains(&&hash));
        if is_near { near } else { all }.binary_search(&hash).is_ok()
    }
}
