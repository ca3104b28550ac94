//! From rows keyed by (directory, name) to paths.
//!
//! Paths are found from the root down, so nothing shows that a deleted directory still holds. A name's
//! node is in exactly one place: at its home, on exclusive loan, or in transit between the two. Those
//! away from home are few, and the coordinator gathers them as *strays*.

use super::Wanted;
use super::transit::{self, Posted};
use crate::error::Result;
use crate::snapshot::Question;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_kernel::Kernel;
use tablestack_kernel::files::{Key, in_directory};
use tablestack_kernel::record::Record;
use tablestack_protocol::files::Node;
use tablestack_protocol::{Inode, Name, PartitionId};

/// The names that one partition is to show. A directory's path has no `/` at its end, so the root's is empty.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Share {
    /// All that it has at home in these directories.
    directories: Vec<(Inode, String)>,
    strays: Vec<(String, Name, Node)>,
}

pub struct Named<'a> {
    pub directory: &'a str,
    pub name: &'a str,
    pub node: &'a Node,
}

/// The part of the namespace in which the wanted paths lie.
#[derive(Default)]
pub struct Survey {
    pub directories: Vec<(String, Node)>,
    pub shares: BTreeMap<PartitionId, Share>,
}

impl Share {
    pub fn is_single(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn files<'a>(&'a self, image: &'a Kernel) -> impl Iterator<Item = Named<'a>> {
        let at_home = self.directories.iter().flat_map(|(inode, directory)| {
            let entries = in_directory(&image.files.entries, &Key::first_in(*inode));
            entries.map(|(key, node)| Named { directory, name: &key.name, node })
        });
        let strays = self.strays.iter().map(|(directory, name, node)| Named { directory, name, node });
        at_home.chain(strays).filter(|named| !named.node.is_directory())
    }
}

impl Named<'_> {
    pub fn path(&self) -> String {
        [self.directory, "/", self.name].concat()
    }
}

pub async fn survey(wanted: &Wanted) -> Result<Survey> {
    let (keys, mut survey) = (&wanted.keys, Survey::default());
    let parent = |path| split(path).0;
    let (top, depth) = match (keys.text("path"), keys.text("directory"), keys.prefix("path")) {
        (Some(path), ..) => (path, 0),
        (_, Some(directory), _) => (directory, 1),
        (.., prefix) => (prefix.map_or("", parent), usize::MAX),
    };
    let top = top.trim_end_matches('/');
    match look_up(wanted, top).await? {
        Some((_, node)) if node.is_directory() => {
            survey.directories.push((top.into(), node));
            survey.descend(wanted, depth).await?;
        }
        Some((partition, node)) if depth == 0 => {
            let (directory, name) = split(top);
            survey.shares.entry(partition).or_default().strays.push((directory.into(), name.into(), node));
        }
        _ => {}
    }
    Ok(survey)
}

fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

impl Survey {
    /// Adds what is below the one directory so far, a level at a time.
    async fn descend(&mut self, wanted: &Wanted, depth: usize) -> Result<()> {
        if depth == 0 {
            return Ok(());
        }
        let mut away = Away::gather(wanted).await?;
        let mut level = 0..1;
        for _ in 0..depth {
            let parents =
                self.directories[level.clone()].iter().map(|(path, node)| (node.inode, path.clone()));
            let below = self.share_out(wanted, parents.collect(), &mut away).await?;
            if below.is_empty() {
                break;
            }
            wanted.charge(2 * below.len(), below.iter().map(|(path, _)| 2 * path.len()).sum())?;
            level = level.end..level.end + below.len();
            self.directories.extend(below);
        }
        Ok(())
    }

    /// Gives these directories to the partitions that have their names, and returns their subdirectories.
    async fn share_out(
        &mut self,
        wanted: &Wanted,
        parents: BTreeMap<Inode, String>,
        away: &mut Away,
    ) -> Result<Vec<(String, Node)>> {
        let (mut below, mut questions) = (Vec::new(), BTreeMap::<_, Subdirectories>::new());
        for (&inode, path) in &parents {
            for home in away.spreads.remove(&inode).unwrap_or_else(|| vec![inode.maker()]) {
                self.shares.entry(home).or_default().directories.push((inode, path.clone()));
                questions.entry(home).or_default().0.push(inode);
            }
            for (name, node) in away.strays.remove(&inode).unwrap_or_default() {
                match node.is_directory() {
                    true => below.push((format!("{path}/{name}"), node)),
                    false => {
                        self.shares.entry(inode.maker()).or_default().strays.push((path.clone(), name, node))
                    }
                }
            }
        }
        let found = wanted.snapshot.ask_each(questions).await?.into_iter().flat_map(|(_, found)| found);
        below.extend(found.filter_map(|(key, node)| {
            Some((format!("{}/{}", parents.get(&key.directory)?, key.name), node))
        }));
        Ok(below)
    }
}

/// Whatever is not with the partition that made its directory.
#[derive(Default)]
struct Away {
    strays: BTreeMap<Inode, Vec<(Name, Node)>>,
    spreads: BTreeMap<Inode, Vec<PartitionId>>,
}

impl Away {
    async fn gather(wanted: &Wanted) -> Result<Away> {
        let everywhere = wanted.snapshot.work_partitions().await?;
        let mut strays = nodes_in_transit(wanted, everywhere, None).await?;
        let mut away = Away::default();
        for (_, (held, spreads)) in wanted.snapshot.ask_work_partitions(Borrowed).await? {
            wanted.charge(held.len(), 0)?;
            strays.extend(held);
            away.spreads.extend(spreads);
        }
        for (key, node) in strays {
            away.strays.entry(key.directory).or_default().push((key.name, node));
        }
        Ok(away)
    }
}

async fn nodes_in_transit(
    wanted: &Wanted,
    among: Vec<PartitionId>,
    only: Option<Key>,
) -> Result<Vec<(Key, Node)>> {
    let records = transit::among(wanted, among, Posted::Nodes(only)).await?;
    let node_of = |(_, record)| match record {
        Record::Lend { key, node, .. } | Record::Return(key, node) => Some((key, node?)),
        _ => None,
    };
    Ok(records.into_iter().filter_map(node_of).collect())
}

/// Walks a path, asking only the partitions that have its names. Returns the last one asked, too.
async fn look_up(wanted: &Wanted, path: &str) -> Result<Option<(PartitionId, Node)>> {
    let mut found = (Inode::ROOT.maker(), Node::ROOT);
    for name in path.split('/').skip(1) {
        let key = Key { directory: found.1.inode, name: name.into() };
        match find(wanted, key).await? {
            Some(next) => found = next,
            None => return Ok(None),
        }
    }
    Ok(Some(found))
}

async fn find(wanted: &Wanted, key: Key) -> Result<Option<(PartitionId, Node)>> {
    let ask = |partition| wanted.snapshot.ask(partition, Entry(key.clone()));
    let mut home = key.directory.maker();
    let mut place = ask(home).await?;
    if let Place::SpreadTo(partition) = place {
        (home, place) = (partition, ask(partition).await?);
    }
    let node = match place {
        Place::Here(node) => Some(node),
        Place::LentTo(holder) => match ask(holder).await? {
            Place::Here(node) => Some(node),
            _ => nodes_in_transit(wanted, vec![home, holder], Some(key.clone()))
                .await?
                .pop()
                .map(|(_, node)| node),
        },
        Place::SpreadTo(_) | Place::Nowhere => None,
    };
    Ok(node.map(|node| (home, node)))
}

/// Where one name's node is, as far as a partition knows.
#[derive(Serialize, Deserialize)]
pub struct Entry(Key);

#[derive(Serialize, Deserialize)]
pub enum Place {
    Here(Node),
    LentTo(PartitionId),
    SpreadTo(PartitionId),
    Nowhere,
}

impl Question for Entry {
    type Answer = Place;

    fn answer(self, image: &Kernel) -> Place {
        let (files, key) = (&image.files, &self.0);
        let borrowed = || files.loans.get(key)?.held().filter(|held| held.exclusive)?.node.as_ref();
        let holder = files.lent.get(key).filter(|lent| lent.exclusive).and_then(|lent| lent.holders.first());
        match (files.entries.get(key).or_else(borrowed), holder) {
            (Some(node), _) => Place::Here(node.clone()),
            (None, Some(&holder)) => Place::LentTo(holder),
            (None, None) if files.home(key) != image.partition() => Place::SpreadTo(files.home(key)),
            (None, None) => Place::Nowhere,
        }
    }
}

/// The nodes that a partition has on exclusive loan, and how the directories that it made have spread.
#[derive(Clone, Serialize, Deserialize)]
pub struct Borrowed;

impl Question for Borrowed {
    type Answer = (Vec<(Key, Node)>, Vec<(Inode, Vec<PartitionId>)>);

    fn answer(self, image: &Kernel) -> Self::Answer {
        let held = image.files.loans.iter().filter_map(|(key, loan)| {
            let node = loan.held().filter(|held| held.exclusive)?.node.clone()?;
            Some((key.clone(), node))
        });
        let spreads =
            image.files.spreads.iter().filter(|(directory, _)| directory.maker() == image.partition());
        (held.collect(), spreads.map(|(directory, spread)| (*directory, spread.over.clone())).collect())
    }
}

/// The directories that a partition has at home in these.
#[derive(Default, Serialize, Deserialize)]
pub struct Subdirectories(Vec<Inode>);

impl Question for Subdirectories {
    type Answer = Vec<(Key, Node)>;

    fn answer(self, image: &Kernel) -> Self::Answer {
        let entries =
            self.0.into_iter().flat_map(|inode| in_directory(&image.files.entries, &Key::first_in(inode)));
        entries.filter(|(_, node)| node.is_directory()).cloned().collect()
    }
}
