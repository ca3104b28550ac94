//! Following the lineage from one file, by its indexes. A recursive query over `lineage` gives the same rows, but scans.

use super::lineage::{names_of, verb};
use crate::files::namespace;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_lineage::{Access, Record, Version};
use tablestack_protocol::{Inode, Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Allowance, Error, LongQuestion, Result, view};

/// So many records are read at once, and more in portions.
const FEW_RECORDS: usize = 256;

macro_rules! walk {
    ($(#[doc = $doc:literal])+ $view:ident = $name:literal, $rows:path) => {
        view! {
            $(#[doc = $doc])+
            $view = $name, gathered($rows) |row: Row| {
                /// A file's path, or a version. A path or URL that names no file stands for all the versions that were recorded under it.
                origin: Text = &row.origin,
                /// How many tasks away it is, from 1. A filter such as `depth <= 2` ends the walk there.
                depth: Integer = row.depth,
                /// As in `lineage`.
                job: Text = row.job.as_ref()?,
                /// Likewise.
                task: Text = &row.record.task,
                /// Likewise.
                access: Text = verb(&row.access),
                /// Likewise.
                path: Text = &row.access.path,
                /// Likewise.
                version: Text = row.access.version.to_string(),
                /// Likewise.
                record: Integer = row.number.0,
                /// Likewise.
                command: Text = row.record.command.as_ref()?,
                /// Likewise.
                worker: Text = &row.record.worker,
                /// Likewise.
                finished_at: Timestamp = row.record.finished_at,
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
    number: Inode,
    record: Arc<Record>,
    access: Access,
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
    let everywhere = wanted.snapshot.work_partitions().await?;
    let mut level = versions_of(wanted, &origin).await?;
    let (mut reached, mut visited, mut rows) = (level.clone(), BTreeSet::new(), Vec::new());
    for depth in 1..=*wanted.keys.range("depth").end() {
        let mut questions = BTreeMap::<PartitionId, BTreeSet<Version>>::new();
        for version in std::mem::take(&mut level) {
            let may_know = |partition: &&PartitionId| !matches!(version, Version::File(it) if wrote && it.maker() != **partition);
            for &partition in everywhere.iter().filter(may_know) {
                questions.entry(partition).or_default().insert(version.clone());
            }
        }
        if questions.is_empty() {
            break;
        }
        let questions =
            Vec::from_iter(questions.into_iter().map(|(to, versions)| (to, Touching { versions, wrote })));
        let mut found =
            Vec::from_iter(wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|it| it.1));
        if let Some(viewer) = &viewer {
            let shown = names_of(wanted, found.iter().map(|(_, record, _)| record.job).collect()).await?;
            found.retain(|(_, record, _)| shown.contains_key(&record.job));
            found.iter_mut().for_each(|(.., accesses)| accesses.retain(|it| viewer.sees_path(&it.path)));
        }
        for (number, record, accesses) in found {
            wanted.charge(2 * accesses.len(), accesses.iter().map(|access| access.path.len()).sum())?;
            let (is_new, record) = (visited.insert(number), Arc::new(record));
            for access in accesses.into_iter().filter(|access| is_new || access.wrote == wrote) {
                if access.wrote != wrote && reached.insert(access.version.clone()) {
                    level.insert(access.version.clone());
                }
                rows.push(Row {
                    origin: origin.clone(),
                    depth,
                    job: None,
                    number,
                    record: record.clone(),
                    access,
                });
            }
        }
    }
    let names = names_of(wanted, rows.iter().map(|row| row.record.job).collect()).await?;
    rows.iter_mut().for_each(|row| row.job = names.get(&row.record.job).cloned());
    Ok(rows)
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
            let recorded = wanted.snapshot.ask_work_partitions(VersionsAt(origin.into())).await?;
            Ok(recorded.into_iter().flat_map(|(_, versions)| versions).collect())
        }
    }
}

/// The records that wrote one of these versions, or else that read one. Each comes with those accesses, and with all its
/// accesses of the other kind.
#[derive(Serialize, Deserialize)]
pub struct Touching {
    versions: BTreeSet<Version>,
    wrote: bool,
}

impl LongQuestion for Touching {
    const NAME: &str = "Touching";
    type Answer = Vec<(Inode, Record, Vec<Access>)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let candidates = self.versions.iter().flat_map(|it| snapshot.os().lineage.candidates(it, self.wrote));
        let numbers = Vec::from_iter(BTreeSet::from_iter(candidates));
        let read = |snapshot: &Database, numbers: &[Inode]| {
            let lineage = &snapshot.os().lineage;
            let is_wanted = |it: &Access| it.wrote != self.wrote || self.versions.contains(&it.version);
            let found = numbers.iter().filter_map(|&number| {
                let (record, accesses) = (lineage.records.get(&number)?, lineage.accesses(number));
                let accesses = Vec::from_iter(accesses.filter(is_wanted));
                accesses.iter().any(|it| it.wrote == self.wrote).then(|| (number, record.clone(), accesses))
            });
            Vec::from_iter(found)
        };
        if numbers.len() <= FEW_RECORDS {
            return Ok(read(snapshot, &numbers));
        }
        allowance.collect(snapshot, |snapshot, portion| read(snapshot, &numbers[portion.of(numbers.len())]))
    }
}

/// The versions that were recorded under a path or a URL, or an outside version by its own text. No index has paths.
#[derive(Clone, Serialize, Deserialize)]
pub struct VersionsAt(Name);

impl LongQuestion for VersionsAt {
    const NAME: &str = "VersionsAt";
    type Answer = BTreeSet<Version>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let outside = Version::Outside(self.0.clone());
        let versions = |snapshot: &Database, numbers: &mut dyn Iterator<Item = Inode>| {
            let accesses = numbers.flat_map(|number| snapshot.os().lineage.accesses(number));
            let versions =
                accesses.filter(|it| it.path == self.0 || it.version == outside).map(|it| it.version);
            Vec::from_iter(BTreeSet::from_iter(versions))
        };
        if self.0.starts_with('/') {
            return allowance.collect(snapshot, |snapshot, portion| {
                versions(snapshot, &mut snapshot.os().lineage.records.window(portion).iter().map(|it| it.0))
            });
        }
        let either = [&outside, &Version::outside(&self.0, "")];
        let numbers = either.into_iter().flat_map(|it| snapshot.os().lineage.candidates(it, false));
        let numbers = Vec::from_iter(BTreeSet::from_iter(numbers));
        if numbers.len() <= FEW_RECORDS {
            return Ok(BTreeSet::from_iter(versions(snapshot, &mut numbers.into_iter())));
        }
        allowance.collect(snapshot, |snapshot, portion| {
            versions(snapshot, &mut numbers[portion.of(numbers.len())].iter().copied())
        })
    }
}
