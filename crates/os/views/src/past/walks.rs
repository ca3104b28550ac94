//! Following the lineage from one file, by its indexes. A recursive query over `lineage` gives the same rows, but scans, and
//! does not show where the records have gaps.

use super::lineage::{is_copy, joinable, names_of, verb};
use super::steps::{Aliases, HasUrlsBelow, Lives, Touching, VersionsAt, bytes_of};
use crate::files::namespace;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_lineage::{Access, Record, Version};
use tablestack_protocol::outside::Url;
use tablestack_protocol::{Inode, Name, PartitionId, Time};
use tablestack_sql::view::{Viewer, Wanted};
use tablestack_sql::{Error, Result, view};

const NO_WRITER: &str = "no writer";
const CHANGED: &str = "changed";
const HIDDEN: &str = "hidden";

macro_rules! walk {
    ($(#[doc = $doc:literal])+ $view:ident = $name:literal, $rows:path) => {
        view! {
            $(#[doc = $doc])+
            $view = $name, gathered($rows), weighed(shared_bytes) |row: Row| {
                /// A file's path, or a version. A path or URL that names no file stands for all the versions that were recorded under it.
                origin: Text = &row.origin,
                /// How many tasks away it is, from 1. A filter such as `depth <= 2` ends the walk there.
                depth: Integer = row.depth,
                /// As in `lineage`.
                job: Text = row.job.as_ref()?,
                /// Likewise.
                task: Text = &row.record()?.task,
                /// Likewise.
                access: Text = verb(row.access.as_ref()?),
                /// Likewise.
                path: Text = &row.access.as_ref()?.path,
                /// Likewise.
                version: Text = row.access.as_ref()?.version.to_string(),
                /// Likewise.
                record: Integer = row.of.as_ref()?.0.0,
                /// Likewise.
                command: Text = row.record()?.command.as_ref()?,
                /// Likewise.
                worker: Text = &row.record()?.worker,
                /// Likewise.
                finished_at: Timestamp = row.record()?.finished_at,
                /// Why the walk ends at this row, though files may lie beyond. `no writer`: no task is recorded to have written this
                /// version. `changed`: a task wrote this URL, and something else changed it before this read. `hidden`: the row stands
                /// for tasks or files that are closed to you.
                gap: Text = row.gap?,
            }
        }
    };
}

walk! {
    /// The rows of `lineage` that lead to a file: its writer with all that it read, their writers, and so on. It needs a
    /// filter `origin = '…'`.
    ANCESTORS = "ancestors", ancestors
}

walk! {
    /// The rows of `lineage` that lead from a file: its readers with all that they wrote, their readers, and so on. It needs
    /// a filter `origin = '…'`.
    DESCENDANTS = "descendants", descendants
}

struct Row {
    origin: Name,
    depth: i64,
    job: Option<Name>,
    of: Option<(Inode, Arc<Record>)>,
    access: Option<Access>,
    gap: Option<&'static str>,
}

impl Row {
    fn record(&self) -> Option<&Record> {
        self.of.as_ref().map(|(_, record)| &**record)
    }
}

/// The rows of one record share its command.
fn shared_bytes(row: &Row) -> usize {
    row.origin.len() + row.record().and_then(|it| it.command.as_ref()).map_or(0, |it| it.len())
}

async fn ancestors(wanted: &Wanted) -> Result<Vec<Row>> {
    walk(wanted, true).await
}

async fn descendants(wanted: &Wanted) -> Result<Vec<Row>> {
    walk(wanted, false).await
}

/// Each level takes the records that `wrote` the last level's versions, or else that read them.
async fn walk(wanted: &Wanted, wrote: bool) -> Result<Vec<Row>> {
    let unnamed = || Error::execution("say which file to begin at, as in `where origin = '/path'`");
    let origin = Name::new(wanted.keys.text("origin").ok_or_else(unnamed)?);
    let viewer = wanted.viewer().await?;
    if let Some(viewer) = viewer.as_ref().filter(|_| origin.starts_with('/'))
        && let Err(bar) = viewer.teams().require_path(&viewer.party, &origin)
    {
        return Err(wanted.refuse(bar).await);
    }
    let mut level = versions_of(wanted, &origin).await?;
    let first = level.first().cloned();
    level.extend(aliases_of(wanted, &level).await?);
    let copies = if wrote { BTreeSet::new() } else { copies_of(wanted, &origin, first, &level).await? };
    if level.is_empty() && copies.is_empty() {
        require_no_folder(wanted, &origin).await?;
    }
    let has_copies = !copies.is_empty();
    level.extend(copies);
    let (reached, visited, rows, dead_ends) =
        (level.clone(), Default::default(), Vec::new(), Default::default());
    let mut walk = Walk { wanted, viewer, origin, wrote, has_copies, reached, visited, rows, dead_ends };
    for depth in 1..=*wanted.keys.range("depth").end() {
        if level.is_empty() {
            break;
        }
        level = walk.step(depth, level).await?;
    }
    walk.finish().await
}

struct Walk<'a> {
    wanted: &'a Wanted,
    viewer: Option<Viewer>,
    origin: Name,
    wrote: bool,
    /// Whether the first level has the [copies](copies_of) of a URL.
    has_copies: bool,
    reached: BTreeSet<Version>,
    visited: BTreeSet<Inode>,
    rows: Vec<Row>,
    /// The versions that have no writer. Going down, they are the changed ones of URLs that were reached.
    dead_ends: BTreeMap<Version, &'static str>,
}

impl Walk<'_> {
    /// Returns the next level.
    async fn step(&mut self, depth: i64, level: BTreeSet<Version>) -> Result<BTreeSet<Version>> {
        let (wanted, wrote) = (self.wanted, self.wrote);
        let mut found = touching(wanted, &level, wrote).await?;
        if wrote {
            let accesses = found.iter().flat_map(|(.., accesses)| accesses).filter(|access| access.wrote);
            let written = BTreeSet::from_iter(accesses.map(|access| &access.version));
            let unwritten = BTreeSet::from_iter(level.into_iter().filter(|it| !written.contains(it)));
            let changed = changed_versions(wanted, &unwritten).await?;
            let gap = |version| {
                if changed.contains_key(&version) { (version, CHANGED) } else { (version, NO_WRITER) }
            };
            self.dead_ends.extend(unwritten.into_iter().map(gap));
        } else {
            if depth == 1 && self.has_copies {
                // The exports have read the copies too, but they made the URL, and do not come from it.
                found.retain(|(.., accesses)| {
                    !accesses.iter().any(|it| it.wrote && it.version.url().is_some())
                });
            }
            let mut changed = changed_versions(wanted, &level).await?;
            changed.retain(|version, earlier| level.contains(earlier) && !self.reached.contains(version));
            let changed = BTreeSet::from_iter(changed.into_keys());
            // Nobody can tell whether those have anything of the earlier bytes, so their readers' outputs are left out.
            let mut readers = touching(wanted, &changed, false).await?;
            readers.iter_mut().for_each(|(.., accesses)| accesses.retain(|access| !access.wrote));
            found.extend(readers);
            self.dead_ends.extend(changed.into_iter().map(|version| (version, CHANGED)));
        }
        if self.viewer.is_some() {
            let (shown, all) =
                (names_of(wanted, found.iter().map(|it| it.1.job).collect()).await?, found.len());
            found.retain(|(_, record, _)| shown.contains_key(&record.job));
            if found.len() < all {
                self.add_row(depth, None, None);
            }
        }
        let mut next = BTreeSet::new();
        for (number, record, mut accesses) in found {
            let is_new = accesses.iter().any(|it| it.wrote != wrote) && self.visited.insert(number);
            accesses.retain(|access| is_new || access.wrote == wrote);
            let (of, all) = (Some((number, Arc::new(record))), accesses.len());
            accesses.retain(|it| {
                self.viewer.as_ref().is_none_or(|viewer| is_copy(it) || viewer.sees_path(&it.path))
            });
            if accesses.len() < all {
                self.add_row(depth, of.clone(), None);
            }
            for access in accesses {
                if access.wrote != wrote && self.reached.insert(access.version.clone()) {
                    next.insert(access.version.clone());
                }
                self.add_row(depth, of.clone(), Some(access));
            }
        }
        Ok(next)
    }

    /// One without an access stands for what is hidden.
    fn add_row(&mut self, depth: i64, of: Option<(Inode, Arc<Record>)>, access: Option<Access>) {
        let (origin, gap) = (self.origin.clone(), access.is_none().then_some(HIDDEN));
        self.rows.push(Row { origin, depth, job: None, of, access, gap });
    }

    async fn finish(mut self) -> Result<Vec<Row>> {
        let names =
            names_of(self.wanted, self.rows.iter().filter_map(|row| Some(row.record()?.job)).collect())
                .await?;
        for row in &mut self.rows {
            row.job = row.record().and_then(|record| names.get(&record.job)).cloned();
            if let Some(read) = row.access.as_ref().filter(|access| !access.wrote) {
                row.gap = self.dead_ends.get(&read.version).copied();
            }
        }
        Ok(self.rows)
    }
}

async fn touching(
    wanted: &Wanted,
    versions: &BTreeSet<Version>,
    wrote: bool,
) -> Result<Vec<(Inode, Record, Vec<Access>)>> {
    let mut questions = Vec::new();
    for partition in wanted.snapshot.work_partitions().await? {
        let may_know =
            |version: &&Version| !matches!(version, Version::File(it) if wrote && it.maker() != partition);
        let versions = BTreeSet::from_iter(versions.iter().filter(may_know).cloned());
        questions.extend((!versions.is_empty()).then_some((partition, Touching { versions, wrote })));
    }
    let found = Vec::from_iter(wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|it| it.1));
    for (.., accesses) in &found {
        wanted.charge(2 * accesses.len(), accesses.iter().map(bytes_of).sum())?;
    }
    Ok(found)
}

/// Of the URLs of these versions: each version that has no writer, with the one that a task had written before it was read.
async fn changed_versions(wanted: &Wanted, of: &BTreeSet<Version>) -> Result<BTreeMap<Version, Version>> {
    let urls = BTreeSet::from_iter(of.iter().filter_map(Version::url).map(Name::new));
    // A store of an earlier release would not know the question.
    if urls.is_empty() || !wanted.snapshot.map().await?.format().has::<15>() {
        return Ok(BTreeMap::new());
    }
    let ask = async |urls, wrote| {
        let answers: Vec<(PartitionId, _)> =
            wanted.snapshot.ask_work_partitions(Lives { urls, wrote }).await?;
        let lives: Vec<(Version, Time)> = answers.into_iter().flat_map(|it| it.1).collect();
        wanted.charge(2 * lives.len(), 0).map(|()| lives)
    };
    let mut writes = BTreeMap::<Name, BTreeSet<(Time, Version)>>::new();
    let mut written = BTreeSet::new();
    for (version, at) in ask(urls, true).await? {
        writes.entry(version.url().unwrap_or_default().into()).or_default().insert((at, version.clone()));
        written.insert(version);
    }
    let mut reads =
        if writes.is_empty() { Vec::new() } else { ask(writes.keys().cloned().collect(), false).await? };
    // Each version's first read decides, so it comes last.
    reads.sort_by_key(|(_, at)| std::cmp::Reverse(*at));
    let earlier = |(version, read_at): (Version, Time)| {
        let before = writes.get(version.url()?)?.iter().take_while(|(at, _)| *at <= read_at).last();
        Some((version, before.map(|(_, earlier)| earlier.clone())))
    };
    let mut changed = BTreeMap::new();
    changed.extend(reads.into_iter().filter(|(version, _)| !written.contains(version)).filter_map(earlier));
    Ok(changed.into_iter().filter_map(|(version, earlier)| Some((version, earlier?))).collect())
}

/// The tasks of a job that writes a URL read its copy in the cluster, which has a version of its own.
async fn copies_of(
    wanted: &Wanted,
    origin: &str,
    first: Option<Version>,
    versions: &BTreeSet<Version>,
) -> Result<BTreeSet<Version>> {
    let named = first.as_ref().filter(|_| Url::is_meant(origin)).and_then(Version::url);
    let is_one_version = named.is_some_and(|url| url != origin);
    let Ok(url) = Url::try_from(named.unwrap_or(origin).to_owned()) else { return Ok(BTreeSet::new()) };
    let (copy, exports) = (url.copy(), touching(wanted, versions, true).await?);
    let mut copies = BTreeSet::new();
    for (.., accesses) in &exports {
        let read = |is_it: &(dyn Fn(&str) -> bool + Sync)| {
            let found = accesses.iter().filter(|it| !it.wrote && is_it(&it.path));
            Some(Vec::from_iter(found.map(|it| it.version.clone()))).filter(|found| !found.is_empty())
        };
        // Through a link, the copy has the URL's other name.
        let is_namesake = |path: &str| path.rsplit('/').next() == copy.as_str().rsplit('/').next();
        let found =
            read(&|path| path == copy.as_str()).or_else(|| read(&is_namesake)).or_else(|| read(&|_| true));
        copies.extend(found.into_iter().flatten());
    }
    // A copy may never have been exported, and an export's record may have expired.
    if !is_one_version && (!exports.is_empty() || namespace::look_up(wanted, copy.as_str()).await?.is_some())
    {
        let recorded = wanted.snapshot.ask_work_partitions(VersionsAt(copy.as_str().into())).await?;
        copies.extend(recorded.into_iter().flat_map(|(_, versions)| versions));
    }
    Ok(copies)
}

/// A task records a file behind a link by the URL that it gave and by the real one, and other tasks may give other URLs.
async fn aliases_of(wanted: &Wanted, versions: &BTreeSet<Version>) -> Result<BTreeSet<Version>> {
    let on_disk = BTreeSet::from_iter(versions.iter().filter(|it| it.on_disk().is_some()).cloned());
    // A store of an earlier release would not know the question.
    if on_disk.is_empty() || !wanted.snapshot.map().await?.format().has::<15>() {
        return Ok(BTreeSet::new());
    }
    Ok(wanted.snapshot.ask_work_partitions(Aliases(on_disk)).await?.into_iter().flat_map(|it| it.1).collect())
}

/// An empty answer for a folder would say that no task has read or written its files.
async fn require_no_folder(wanted: &Wanted, origin: &str) -> Result<()> {
    if !Url::is_meant(origin) || !wanted.snapshot.map().await?.format().has::<15>() {
        return Ok(());
    }
    let below = HasUrlsBelow(format!("{}/", origin.trim_end_matches('/')).into());
    match wanted.snapshot.ask_work_partitions(below).await?.into_iter().any(|(_, is_found)| is_found) {
        true => Err(Error::execution(format!("{origin} is a folder, and only a file has a lineage"))),
        false => Ok(()),
    }
}

async fn versions_of(wanted: &Wanted, origin: &str) -> Result<BTreeSet<Version>> {
    let named = match Version::parse(origin) {
        version @ Version::File(_) => return Ok([version].into()),
        _ if origin.starts_with('/') => namespace::look_up(wanted, origin.trim_end_matches('/')).await?,
        _ => None,
    };
    match named {
        Some((_, node)) if node.is_directory() => {
            Err(Error::execution(format!("{origin} is a directory, and only a file has a lineage")))
        }
        Some((_, node)) => Ok([Version::File(node.inode)].into()),
        None => {
            let format = wanted.snapshot.map().await?.format();
            let name = joinable(Version::parse(origin), format).to_string().into();
            let recorded = wanted.snapshot.ask_work_partitions(VersionsAt(name)).await?;
            Ok(recorded.into_iter().flat_map(|(_, versions)| versions).collect())
        }
    }
}
