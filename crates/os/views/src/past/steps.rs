//! What [a walk](super::walks) asks of each partition. A record may unpack to a thousand times its stored size, so each access
//! that is kept is charged as it comes.

use super::lineage::accesses;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::Database;
use tablestack_lineage::{Access, Record, Version};
use tablestack_protocol::{Inode, Name, Time};
use tablestack_sql::{Allowance, LongQuestion, Result};

/// So many records are read at once, and more in portions.
const FEW_RECORDS: usize = 256;

/// Those that an access refers to.
pub fn bytes_of(access: &Access) -> usize {
    access.path.len() + if let Version::Outside(text) = &access.version { text.len() } else { 0 }
}

/// Gives `visit` each record that may have written one of these versions, or may have read one.
fn visit_candidates(
    (snapshot, allowance): (&Database, &Allowance),
    versions: impl IntoIterator<Item = Version>,
    wrote: bool,
    mut visit: impl FnMut(&Database, Inode, &Record) -> Result<()>,
) -> Result<()> {
    let mut numbers = BTreeSet::new();
    for version in versions {
        for number in snapshot.os().lineage.candidates(&version, wrote) {
            if numbers.insert(number) {
                allowance.charge(size_of::<Inode>())?;
            }
        }
    }
    let numbers = Vec::from_iter(numbers);
    let mut read = |snapshot: &Database, numbers: &[Inode]| {
        let mut records =
            numbers.iter().filter_map(|&it| Some((it, snapshot.os().lineage.records.get(&it)?)));
        records.try_for_each(|(number, record)| visit(snapshot, number, record))
    };
    if numbers.len() <= FEW_RECORDS {
        return read(snapshot, &numbers);
    }
    allowance.try_collect(snapshot, |snapshot, portion| {
        read(snapshot, &numbers[portion.of(numbers.len())]).map(|()| Vec::<()>::new())
    })
}

/// The records that wrote one of these versions, or else that read one. Each comes with those accesses, and with all its
/// accesses of the other kind.
#[derive(Serialize, Deserialize)]
pub struct Touching {
    pub versions: BTreeSet<Version>,
    pub wrote: bool,
}

impl LongQuestion for Touching {
    const NAME: &str = "Touching";
    type Answer = Vec<(Inode, Record, Vec<Access>)>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let (Touching { versions, wrote }, mut found) = (self, Vec::new());
        visit_candidates(
            (snapshot, allowance),
            versions.iter().cloned(),
            wrote,
            |snapshot, number, record| {
                let is_sought = |it: &Access| it.wrote == wrote && versions.contains(&it.version);
                if accesses(snapshot, number).any(|it| is_sought(&it)) {
                    let wanted = accesses(snapshot, number).filter(|it| it.wrote != wrote || is_sought(it));
                    allowance
                        .charge(size_of::<Record>() + record.command.as_ref().map_or(0, |it| it.len()))?;
                    found.push((number, record.clone(), allowance.gather(wanted, bytes_of)?));
                }
                Ok(())
            },
        )?;
        Ok(found)
    }
}

/// The versions of these URLs that records here wrote, or else read, each with the time of the first such record.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lives {
    pub urls: BTreeSet<Name>,
    pub wrote: bool,
}

impl LongQuestion for Lives {
    const NAME: &str = "Lives";
    type Answer = BTreeMap<Version, Time>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let (versions, mut found) = (self.urls.iter().map(|url| Version::outside(url, "")), BTreeMap::new());
        visit_candidates((snapshot, allowance), versions, self.wrote, |snapshot, number, record| {
            for access in accesses(snapshot, number).filter(|it| it.wrote == self.wrote) {
                if access.version.url().is_some_and(|url| self.urls.contains(url))
                    && !found.contains_key(&access.version)
                {
                    allowance.charge(size_of::<Access>() + bytes_of(&access))?;
                    found.insert(access.version, record.finished_at);
                }
            }
            Ok(())
        })?;
        Ok(found)
    }
}

/// The versions that were recorded under a path or a URL, or an outside version by its own text. No index has paths.
#[derive(Clone, Serialize, Deserialize)]
pub struct VersionsAt(pub Name);

impl LongQuestion for VersionsAt {
    const NAME: &str = "VersionsAt";
    type Answer = BTreeSet<Version>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let (outside, mut found) = (Version::Outside(self.0.clone()), BTreeSet::new());
        let mut visit = |snapshot: &Database, number| -> Result<()> {
            for access in accesses(snapshot, number).filter(|it| it.path == self.0 || it.version == outside) {
                let bytes = size_of::<Access>() + bytes_of(&access);
                if found.insert(access.version) {
                    allowance.charge(bytes)?;
                }
            }
            Ok(())
        };
        if self.0.starts_with('/') || self.0.starts_with("value:") {
            allowance.try_collect::<(), ()>(snapshot, |snapshot, portion| {
                let mut records = snapshot.os().lineage.records.window(portion).iter();
                records.try_for_each(|(number, _)| visit(snapshot, *number)).map(|()| Vec::new())
            })?;
        } else {
            let either = [outside.clone(), Version::outside(&self.0, "")];
            visit_candidates((snapshot, allowance), either, false, |snapshot, number, _| {
                visit(snapshot, number)
            })?;
        }
        Ok(found)
    }
}

/// The versions under which records here have the same files of a shared disk by other URLs, as they do behind a link.
#[derive(Clone, Serialize, Deserialize)]
pub struct Aliases(pub BTreeSet<Version>);

impl LongQuestion for Aliases {
    const NAME: &str = "Aliases";
    type Answer = BTreeSet<Version>;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        let mut found = BTreeSet::new();
        visit_candidates((snapshot, allowance), self.0.iter().cloned(), false, |snapshot, number, _| {
            let sought = accesses(snapshot, number).filter(|it| self.0.contains(&it.version));
            let files = BTreeSet::from_iter(sought.filter_map(|it| it.version.on_disk().map(Name::new)));
            for access in accesses(snapshot, number) {
                let bytes = size_of::<Access>() + bytes_of(&access);
                if access.version.on_disk().is_some_and(|it| files.contains(it))
                    && found.insert(access.version)
                {
                    allowance.charge(bytes)?;
                }
            }
            Ok(())
        })?;
        Ok(found)
    }
}

/// Whether a record here has a URL that begins with this text. No index has those.
#[derive(Clone, Serialize, Deserialize)]
pub struct HasUrlsBelow(pub Name);

impl LongQuestion for HasUrlsBelow {
    const NAME: &str = "HasUrlsBelow";
    type Answer = bool;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<bool> {
        let mut is_found = false;
        allowance.try_collect::<(), ()>(snapshot, |snapshot, portion| {
            let mut records = snapshot.os().lineage.records.window(portion).iter();
            is_found = is_found
                || records
                    .any(|(number, _)| accesses(snapshot, *number).any(|it| it.path.starts_with(&*self.0)));
            Ok(Vec::new())
        })?;
        Ok(is_found)
    }
}
