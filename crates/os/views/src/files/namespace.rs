//! From rows keyed by (directory, name) to paths.
//!
//! Paths are found from the root down, so whatever a deleted directory still holds is not shown. A name's node is
//! in exactly one place: at its home, on exclusive loan or under an intent, or in transit between the two. Those away from home are
//! few, and the coordinator gathers them as *strays*.
//!
//! Moves can nest directories without end, so [`Subdirectories`] answers for many levels at once.
//!
//! After an unsafe recovery a directory may have two names, and is shown under both. One may even lie within it.

use super::paths::{Path, Stems};
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use tablestack_engine::Database;
use tablestack_engine::streams::RawMessage;
use tablestack_files::{FileMessage, Key};
use tablestack_protocol::files::Node;
use tablestack_protocol::teams::{ClosedNames, top_of};
use tablestack_protocol::{Inode, Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::view::transit::{self, Sieve};
use tablestack_sql::{Allowance, LongQuestion, Question, Result};
use tablestack_tables::{Portion, Window};

/// So many leaves of names take a few megabytes unpacked.
const FEW_LEAVES: usize = 512;
/// A count of bytes aims to learn of so many directories with each question. On each level it first asks about only a few.
const DIRECTORIES_AT_ONCE: usize = 32 << 10;
const FIRST_PACE: usize = 64;

/// The names that one partition is to show.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Share {
    /// All that it has at home in these directories.
    directories: Vec<(Inode, Path)>,
    strays: Vec<(Path, Name, Node)>,
    /// The names in the root that it must leave out.
    closed: ClosedNames,
}

pub struct Named<'a> {
    pub directory: &'a Path,
    pub name: &'a str,
    pub node: &'a Node,
}

/// The part of the namespace in which the wanted paths lie.
#[derive(Default)]
pub struct Survey {
    pub directories: Vec<(Path, Node)>,
    pub shares: BTreeMap<PartitionId, Share>,
    pub stems: Stems,
    /// The names in the root that the caller may not see.
    closed: ClosedNames,
}

impl Share {
    pub fn is_single(&self) -> bool {
        self.directories.is_empty()
    }

    pub fn is_long(&self, snapshot: &Database) -> bool {
        are_long(snapshot, self.directories.iter().map(|(inode, _)| *inode))
    }

    pub fn files<'a>(&'a self, snapshot: &'a Database, portion: Portion) -> impl Iterator<Item = Named<'a>> {
        let entries = snapshot.files().names.entries().window(portion);
        let at_home = self.directories.iter().flat_map(move |(inode, directory)| {
            let shown = in_directory(&entries, *inode)
                .filter(|(key, _)| !is_among(&self.closed, key.directory, &key.name));
            shown.map(|(key, node)| Named { directory, name: &key.name, node })
        });
        let strays = self.strays[portion.of(self.strays.len())].iter().map(|(directory, name, node)| Named {
            directory,
            name,
            node,
        });
        at_home.chain(strays).filter(|named| !named.node.is_directory())
    }
}

fn is_among(closed: &ClosedNames, directory: Inode, name: &str) -> bool {
    directory == Inode::ROOT && closed.contains(name)
}

/// Whether these directories have so many names that they must be read in portions.
fn are_long(snapshot: &Database, directories: impl Iterator<Item = Inode>) -> bool {
    directories.take(FEW_LEAVES + 1).map(|inode| leaves(snapshot, inode)).sum::<usize>() > FEW_LEAVES
}

fn leaves(snapshot: &Database, directory: Inode) -> usize {
    let next = Inode(directory.0.saturating_add(1));
    snapshot.files().names.entries().leaves_between(&Key::first_in(directory), &Key::first_in(next))
}

fn in_directory<'a>(
    entries: &Window<'a, Key, Node>,
    directory: Inode,
) -> impl Iterator<Item = &'a (Key, Node)> + use<'a> {
    entries.iter_from(&Key::first_in(directory)).take_while(move |(key, _)| key.directory == directory)
}

impl Named<'_> {
    pub fn path(&self) -> Path {
        self.directory.join(self.name)
    }
}

pub async fn survey(wanted: &Wanted) -> Result<Survey> {
    let keys = &wanted.keys;
    let parent = |path| split(path).0;
    let (top, depth) = match (keys.text("path"), keys.text("directory"), keys.prefix("path")) {
        (Some(path), ..) => (path, 0),
        (_, Some(directory), _) => (directory, 1),
        (.., prefix) => (prefix.map_or("", parent), usize::MAX),
    };
    let closed = wanted.viewer().await?.map(|viewer| viewer.closed()).unwrap_or_default();
    survey_from(wanted, top.trim_end_matches('/'), depth, closed).await
}

/// Goes down so many levels from `top`.
async fn survey_from(wanted: &Wanted, top: &str, depth: usize, closed: ClosedNames) -> Result<Survey> {
    let mut survey = Survey { closed, ..Survey::default() };
    // No path is relative, and a lookup would take the first name of one for the root.
    if !top.is_empty() && !top.starts_with('/') || survey.closed.contains(top_of(top)) {
        return Ok(survey);
    }
    let path = |text| Path::new(wanted.any_of(&["path", "directory"]).then_some(text));
    match look_up(wanted, top).await? {
        Some((_, node)) if node.is_directory() => {
            survey.directories.push((path(top), node));
            survey.descend(wanted, depth).await?;
        }
        Some((partition, node)) if depth == 0 => {
            let (directory, name) = split(top);
            survey.shares.entry(partition).or_default().strays.push((path(directory), name.into(), node));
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
        let away = Away::gather(wanted).await?;
        let (top, mut heard) = (self.directories[0].clone(), Heard::default());
        let mut level = vec![Step { landmark: top.1.inode, path: top.0, node: top.1 }];
        for steps in 1..=depth {
            level = self.share_out(wanted, level, &away, &mut heard).await?;
            level.retain(|step| step.node.inode != step.landmark);
            if level.is_empty() {
                break;
            }
            if steps.is_power_of_two() {
                level.iter_mut().for_each(|step| step.landmark = step.node.inode);
            }
            wanted.charge(2 * level.len(), level.iter().map(|step| 2 * step.path.own_bytes()).sum())?;
            level.iter_mut().for_each(|step| self.stems.shorten(&mut step.path));
            self.directories.extend(level.iter().map(|step| (step.path.clone(), step.node.clone())));
        }
        Ok(())
    }

    /// Gives these directories to the partitions that have their names, and returns their subdirectories.
    async fn share_out(
        &mut self,
        wanted: &Wanted,
        mut parents: Vec<Step>,
        away: &Away,
        heard: &mut Heard,
    ) -> Result<Vec<Step>> {
        parents.sort_by_key(|parent| parent.node.inode);
        let (mut below, mut places) = (Vec::new(), BTreeSet::new());
        for parent @ Step { path, node: Node { inode, .. }, .. } in &parents {
            for &home in away.spreads.get(inode).map_or(&[inode.maker()][..], Vec::as_slice) {
                let share = self.shares.entry(home).or_default();
                share.directories.push((*inode, path.clone()));
                if *inode == Inode::ROOT {
                    share.closed = self.closed.clone();
                }
                places.insert((home, *inode));
            }
            for (name, node) in away.strays.get(inode).into_iter().flatten().cloned() {
                match node.is_directory() {
                    _ if is_among(&self.closed, *inode, &name) => {}
                    true => below.push(parent.down(&name, node)),
                    false => {
                        self.shares.entry(inode.maker()).or_default().strays.push((path.clone(), name, node))
                    }
                }
            }
        }
        for (key, node) in heard.subdirectories(wanted, places).await? {
            if is_among(&self.closed, key.directory, &key.name) {
                continue;
            }
            let first = parents.partition_point(|parent| parent.node.inode < key.directory);
            let named = parents[first..].iter().take_while(|parent| parent.node.inode == key.directory);
            below.extend(named.map(|parent| parent.down(&key.name, node.clone())));
        }
        Ok(below)
    }
}

/// A directory, as one path reaches it.
struct Step {
    path: Path,
    node: Node,
    /// A directory on that path. To come to it again is to go in a circle (Brent, 1980).
    landmark: Inode,
}

impl Step {
    fn down(&self, name: &str, node: Node) -> Step {
        Step { path: self.path.join(name), node, landmark: self.landmark }
    }
}

/// The subdirectories that partitions have told of ahead of time, by partition and directory.
#[derive(Default)]
struct Heard(BTreeMap<(PartitionId, Inode), Vec<(Key, Node)>>);

impl Heard {
    /// Asks for those that it has not heard.
    async fn subdirectories(
        &mut self,
        wanted: &Wanted,
        places: BTreeSet<(PartitionId, Inode)>,
    ) -> Result<Vec<(Key, Node)>> {
        let (mut found, mut questions) = (Vec::new(), BTreeMap::<_, Subdirectories>::new());
        for (home, inode) in places {
            match self.0.remove(&(home, inode)) {
                Some(heard) => found.extend(heard),
                None => questions.entry(home).or_default().0.push(inode),
            }
        }
        for (home, (asked, ahead)) in wanted.snapshot.ask_each(questions).await? {
            found.extend(asked);
            self.0.extend(ahead.into_iter().map(|(inode, below)| ((home, inode), below)));
        }
        Ok(found)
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
    let nodes = transit::among(wanted, among, NodesOf(only)).await?;
    Ok(nodes.into_iter().map(|(_, node)| node).collect())
}

/// Keeps what partition messages carry as the only copy of this name's node, or of any name's.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodesOf(Option<Key>);

impl Sieve for NodesOf {
    const NAME: &str = "NodesOf";
    type Kept = (Key, Node);

    fn keep(&self, raw: RawMessage) -> Option<(Key, Node)> {
        let (key, node) = raw.decode::<FileMessage>()?.into_moving_node()?;
        self.0.as_ref().is_none_or(|only| *only == key).then_some((key, node))
    }
}

/// Walks a path, asking only the partitions that have its names. Returns the last one asked, too.
pub async fn look_up(wanted: &Wanted, path: &str) -> Result<Option<(PartitionId, Node)>> {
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
    if let Whereabouts::SpreadTo(partition) = place {
        (home, place) = (partition, ask(partition).await?);
    }
    let node = match place {
        Whereabouts::Here(node) => Some(node),
        Whereabouts::LentTo(holder) => match ask(holder).await? {
            Whereabouts::Here(node) => Some(node),
            _ => nodes_in_transit(wanted, vec![home, holder], Some(key.clone()))
                .await?
                .pop()
                .map(|(_, node)| node),
        },
        Whereabouts::SpreadTo(_) | Whereabouts::Nowhere => None,
    };
    Ok(node.map(|node| (home, node)))
}

/// Where one name's node is, as far as a partition knows.
#[derive(Serialize, Deserialize)]
pub struct Entry(Key);

#[derive(Serialize, Deserialize)]
pub enum Whereabouts {
    Here(Node),
    LentTo(PartitionId),
    SpreadTo(PartitionId),
    Nowhere,
}

impl Question for Entry {
    const NAME: &str = "Entry";
    type Answer = Whereabouts;

    fn answer(self, snapshot: &Database) -> Whereabouts {
        let (files, key) = (snapshot.files(), &self.0);
        let borrowed = || files.foreign_node(key);
        let holder = files.lent.get(key).filter(|lent| lent.exclusive).and_then(|lent| lent.holders.first());
        match (files.names.entries().get(key).or_else(borrowed), holder) {
            (Some(node), _) => Whereabouts::Here(node.clone()),
            (None, Some(&holder)) => Whereabouts::LentTo(holder),
            (None, None) if files.home(key) != snapshot.here() => Whereabouts::SpreadTo(files.home(key)),
            (None, None) => Whereabouts::Nowhere,
        }
    }
}

/// The nodes that a partition has of other homes, and how the directories that it made have spread.
#[derive(Clone, Serialize, Deserialize)]
pub struct Borrowed;

impl Question for Borrowed {
    const NAME: &str = "Borrowed";
    type Answer = (Vec<(Key, Node)>, Vec<(Inode, Vec<PartitionId>)>);

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let held = snapshot.files().foreign_nodes().map(|(key, node)| (key.clone(), node.clone()));
        let spreads =
            snapshot.files().all_spreads().filter(|(directory, _)| directory.maker() == snapshot.here());
        (held.collect(), spreads.map(|(directory, spread)| (*directory, spread.over.clone())).collect())
    }
}

/// The directories that a partition has at home in these. It also tells some of what is further down,
/// so that a deep tree does not take a round trip for each level.
#[derive(Default, Serialize, Deserialize)]
pub struct Subdirectories(Vec<Inode>);

impl LongQuestion for Subdirectories {
    const NAME: &str = "Subdirectories";
    type Answer = (Vec<(Key, Node)>, Vec<(Inode, Vec<(Key, Node)>)>);

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer> {
        // It is asked once for each level of a tree, and most levels are small.
        if are_long(snapshot, self.0.iter().copied()) {
            let read = |snapshot: &Database, portion| subdirectories(snapshot, portion, &self.0);
            return Ok((allowance.collect(snapshot, read)?, Vec::new()));
        }
        let asked = subdirectories(snapshot, Portion::WHOLE, &self.0);
        let ahead = read_ahead(snapshot, &asked);
        Ok((asked, ahead))
    }
}

fn subdirectories(snapshot: &Database, portion: Portion, directories: &[Inode]) -> Vec<(Key, Node)> {
    let entries = snapshot.files().names.entries().window(portion);
    let entries = directories.iter().flat_map(|&inode| in_directory(&entries, inode));
    entries.filter(|(_, node)| node.is_directory()).cloned().collect()
}

/// The subdirectories of these, and of theirs, as far as this partition made them and they take few leaves.
fn read_ahead(snapshot: &Database, from: &[(Key, Node)]) -> Vec<(Inode, Vec<(Key, Node)>)> {
    let made_here = |(_, node): &(Key, Node)| (node.inode.maker() == snapshot.here()).then_some(node.inode);
    let mut waiting: Vec<_> = from.iter().filter_map(made_here).collect();
    let (mut ahead, mut spent) = (Vec::new(), 0);
    while let Some(inode) = waiting.pop() {
        spent += leaves(snapshot, inode).max(1);
        if spent > FEW_LEAVES {
            break;
        }
        let below = subdirectories(snapshot, Portion::WHOLE, &[inode]);
        waiting.extend(below.iter().filter_map(made_here));
        ahead.push((inode, below));
    }
    ahead
}

/// The size of all the files below a path, whoever asks. It goes depth first, so it holds few of the directories at a time.
pub async fn bytes_within(wanted: &Wanted, top: &str) -> Result<u64> {
    let node = match look_up(wanted, top).await? {
        Some((_, node)) if node.is_directory() => node,
        _ => return Ok(0),
    };
    let (away, mut heard, mut survey) = (Away::gather(wanted).await?, Heard::default(), Survey::default());
    // Each level has its depth, the directories that wait there, and how many of them are taken next.
    let mut levels = vec![(1_usize, vec![Step { landmark: node.inode, path: Path::new(None), node }], 1)];
    let (mut bytes, mut shared, mut waiting, mut charged) = (0_u64, 0, 1, 0);
    while let Some((depth, mut steps, pace)) = levels.pop() {
        let parents = steps.split_off(steps.len().saturating_sub(pace));
        let taken = parents.len();
        let mut below = survey.share_out(wanted, parents, &away, &mut heard).await?;
        below.retain(|step| step.node.inode != step.landmark);
        if depth.is_power_of_two() {
            below.iter_mut().for_each(|step| step.landmark = step.node.inode);
        }
        (shared, waiting) = (shared + taken, waiting - taken + below.len());
        wanted.charge(2 * waiting.saturating_sub(charged), 0)?;
        charged = charged.max(waiting);
        let next_pace =
            (taken * DIRECTORIES_AT_ONCE / below.len().max(1)).clamp(1, DIRECTORIES_AT_ONCE.min(16 * taken));
        levels.extend(
            [(depth, steps, next_pace), (depth + 1, below, FIRST_PACE)]
                .into_iter()
                .filter(|it| !it.1.is_empty()),
        );
        if shared >= DIRECTORIES_AT_ONCE || levels.is_empty() {
            let questions = Vec::from_iter(
                mem::take(&mut survey.shares).into_iter().map(|(at, share)| (at, BytesOf(share))),
            );
            let sums = wanted.snapshot.ask_each(questions).await?;
            (bytes, shared) = (sums.into_iter().fold(bytes, |sum, (_, more)| sum.saturating_add(more)), 0);
        }
    }
    Ok(bytes)
}

#[derive(Serialize, Deserialize)]
pub struct BytesOf(Share);

impl LongQuestion for BytesOf {
    const NAME: &str = "BytesOf";
    type Answer = u64;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<u64> {
        let sum = |snapshot: &Database, portion| {
            let sizes =
                self.0.files(snapshot, portion).filter_map(|file| Some(file.node.content.as_ref()?.size()));
            vec![sizes.fold(0, u64::saturating_add)]
        };
        let sums: Vec<u64> = match self.0.is_long(snapshot) {
            true => allowance.collect(snapshot, sum)?,
            false => sum(snapshot, Portion::WHOLE),
        };
        Ok(sums.into_iter().fold(0, u64::saturating_add))
    }
}
