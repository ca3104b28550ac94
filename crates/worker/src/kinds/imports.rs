//! A program's inputs from outside the cluster.
//!
//! Each is pinned to the version that the attempt finds first, which the recipe and the cache of inputs then know it by.
//! What the task's own job has committed for a URL is read from the cluster until it has been exported. Such an output is
//! known by its hash, so that the recipe is the same before the export and after it.

use super::copies::{self, find_copy, require_not_lost};
use super::input_folders::{InputFolder, Tree};
use super::program_inputs::{Input, Item};
use super::tickets::Ticket;
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Listing, Object, Outside, OutsideError};
use crate::sandbox::{FOLDER_ITEMS, InputPiece, Printout, Sandbox};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_protocol::capture::Capture;
use tablestack_protocol::claims::Standing;
use tablestack_protocol::exchange::{self, Blame};
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::{OutsideAccess, Url, name_of};
use tablestack_protocol::remnants::is_given;
use tablestack_protocol::{Inode, Path};

/// How many inputs are looked up at a time, and how many small objects are fetched.
const WINDOW: usize = 16;
const HASHED_AT_ONCE: usize = 4;
/// How long an attempt that has met an outage shows why, before it gives its slots back.
const OUTAGE_PAUSE: Duration = Duration::from_secs(3);

/// Why a step that reaches outside has no result.
pub enum Setback {
    Inside(AttemptError),
    Outside(OutsideError),
}

impl From<OutsideError> for Setback {
    fn from(error: OutsideError) -> Setback {
        Setback::Outside(error)
    }
}

impl From<AttemptError> for Setback {
    fn from(error: AttemptError) -> Setback {
        Setback::Inside(error)
    }
}

impl Setback {
    /// An outage uses no retry. The attempt's log tells of it.
    pub async fn settle(self, attempt: &Attempt) -> AttemptError {
        match self {
            Setback::Inside(error) => error,
            Setback::Outside(OutsideError::Failed(why)) => AttemptError::Failed(why),
            Setback::Outside(error @ OutsideError::Changed(_)) => {
                attempt.follow(Note::of(&format!("tablestack: {error}, so the task begins again\n")));
                AttemptError::Hindered(error.to_string())
            }
            Setback::Outside(OutsideError::Unavailable(why)) => {
                attempt.follow(Note::of(&format!("tablestack: waiting, since {why}\n")));
                tokio::time::sleep(OUTAGE_PAUSE).await;
                AttemptError::Hindered(why)
            }
        }
    }
}

/// Stands in the log for a program that has not begun.
struct Note([Mutex<Capture>; 2]);

impl Note {
    fn of(text: &str) -> Arc<Note> {
        let note = Note(Default::default());
        note.streams()[1].add(text.as_bytes());
        Arc::new(note)
    }
}

impl Printout for Note {
    fn streams(&self) -> [MutexGuard<'_, Capture>; 2] {
        self.0.each_ref().map(|stream| stream.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

pub fn outside_of(attempt: &Attempt) -> Result<Arc<dyn Outside>, AttemptError> {
    let outside = attempt.host().settings.outside.clone();
    outside.ok_or_else(|| AttemptError::Blamed(Blame::Unclear, "its worker has no --outside".into()))
}

pub async fn hash_of(outside: &dyn Outside, object: &Object) -> Result<[u8; 32], OutsideError> {
    let (mut hasher, mut pieces) = (blake3::Hasher::new(), outside.read(object));
    while let Some(bytes) = pieces.try_next().await? {
        hasher.update(&bytes);
    }
    Ok(hasher.finalize().into())
}

/// Gives each item its hash, if only that tells whether it has changed.
async fn add_hashes(
    outside: &Arc<dyn Outside>,
    items: &mut BTreeMap<String, Item>,
) -> Result<(), OutsideError> {
    let doubtful = items.values().filter(|item| item.object.as_ref().is_some_and(|it| it.hides_changes));
    let doubtful = Vec::from_iter(doubtful.filter_map(|it| Some((it.suffix.clone(), it.object.clone()?))));
    let hash = |(suffix, object): (String, Box<Object>)| {
        let outside = outside.clone();
        async move { hash_of(&*outside, &object).await.map(|hash| (suffix, hash)) }
    };
    let mut hashes = stream::iter(doubtful).map(hash).buffer_unordered(HASHED_AT_ONCE);
    while let Some((suffix, hash)) = hashes.try_next().await? {
        items.entry(suffix).and_modify(|item| item.hash = Some(Box::new(hash)));
    }
    Ok(())
}

/// A program's output that an item is.
#[derive(Clone)]
pub struct Made {
    pub url: Url,
    /// The URL by which the task has asked for it, if that is a link's.
    pub link: Option<Url>,
    /// That of its copy.
    pub inode: Inode,
    pub hash: [u8; 32],
}

pub async fn pin(attempt: &Attempt, inputs: Vec<(String, Url)>) -> Result<Vec<InputFolder>, AttemptError> {
    let pinned = stream::iter(inputs).map(|(name, url)| pin_one(attempt, name, url));
    match pinned.buffered(WINDOW).try_collect().await {
        Ok(pinned) => Ok(pinned),
        Err(setback) => Err(setback.settle(attempt).await),
    }
}

/// Tells the lineage what the program is given. A file behind a link has both its names there.
pub async fn note(attempt: &mut Attempt, inputs: &[Input]) -> Result<(), AttemptError> {
    for Item { object, made, .. } in inputs.iter().flat_map(|input| &input.items) {
        let (url, version, copy) = match (object, made) {
            (Some(object), _) => (object.url.clone(), object.version.clone(), None),
            (None, Some(made)) => (made.url.clone(), String::new(), Some(made.inode)),
            (None, None) => continue,
        };
        let link = made.iter().filter_map(|it| it.link.clone());
        for url in object.iter().filter_map(|it| it.real.clone()).chain(link).chain([url]) {
            attempt.note_access(OutsideAccess { wrote: false, url, version: version.clone(), copy }).await?;
        }
    }
    Ok(())
}

/// The copies' paths of the objects that a program reads, and may not replace because its job reuses.
pub struct KeptInputs(BTreeSet<Path>);

impl KeptInputs {
    pub fn of(attempt: &Attempt, inputs: &[Input]) -> KeptInputs {
        let items = inputs.iter().filter(|_| attempt.assignment.reuses).flat_map(|input| &input.items);
        let objects = items.flat_map(|item| &item.object);
        KeptInputs(objects.flat_map(|it| it.real.iter().chain([&it.url])).map(Url::copy).collect())
    }

    pub fn require_spared<'a>(
        &self,
        mut outputs: impl Iterator<Item = &'a Path>,
    ) -> Result<(), AttemptError> {
        let Some(path) = outputs.find(|path| self.0.contains(path)) else { return Ok(()) };
        Err(AttemptError::Failed(format!(
            "{}, and the task reads it",
            FileError::Exists(name_of(path.as_str()))
        )))
    }
}

/// Has the task begin again if a copy among its `inputs` has gone. Its export frees its bytes, even while they are read.
pub async fn require_copies(attempt: &Attempt, inputs: &[Input]) -> Result<(), AttemptError> {
    let copies = inputs.iter().flat_map(|input| &input.items).filter(|item| item.object.is_none());
    for Made { url, inode, .. } in Vec::from_iter(copies.filter_map(|item| item.made.as_deref())) {
        if find_copy(attempt, url).await?.is_none_or(|now| now.inode != *inode) {
            return Err(AttemptError::Hindered(format!(
                "{url} was exported or replaced while it was fetched"
            )));
        }
    }
    Ok(())
}

/// The copies at and below a URL. None has taken the place of an output of the reader's job.
struct Copies {
    tree: Tree,
    /// The suffixes of the job's own output folders. The empty one also stands for any above the URL.
    outputs: BTreeSet<String>,
}

impl Copies {
    async fn of(attempt: &Attempt, url: &Url, is_folder: bool) -> Result<Copies, AttemptError> {
        let job = attempt.assignment.job;
        let is_own = |node: &Node| node.standing(job) == Standing::Own;
        let top = find_copy(attempt, url).await?;
        let is_own_top = top.as_ref().is_some_and(is_own);
        let keeps =
            |node: &Node| !is_own_top || node.is_directory() || node.standing(job) != Standing::Foreign;
        let tree = match top {
            Some(top) if is_folder => copies::list(attempt, url, top, keeps).await?,
            top => Tree::from_iter(top.map(|top| (String::new(), top))),
        };
        let mut outputs = BTreeSet::new();
        for (suffix, node) in &tree {
            require_not_lost(attempt, &format!("{url}/{suffix}"), node)?;
            outputs.extend((node.is_directory() && is_own(node)).then(|| suffix.clone()));
        }
        for (above, node) in if is_own_top { Vec::new() } else { copies::above(attempt, url).await? } {
            require_not_lost(attempt, above.as_str(), &node)?;
            outputs.extend((node.is_directory() && is_own(&node)).then(String::new));
        }
        Ok(Copies { tree, outputs })
    }

    /// An export deletes nothing, so an output folder's URL may also hold what others have put there.
    fn is_in_output(&self, suffix: &str) -> bool {
        self.outputs.contains("")
            || suffix.match_indices('/').any(|(end, _)| self.outputs.contains(&suffix[..=end]))
    }
}

/// What is at `url` now, by suffix. `None` means that there is no such folder.
async fn look_outside(
    outside: &dyn Outside,
    url: &Url,
    is_folder: bool,
) -> Result<Option<Vec<(String, Option<Object>)>>, OutsideError> {
    if !is_folder {
        return Ok(outside.find(url).await?.map(|found| vec![(String::new(), Some(found.object))]));
    }
    let Some(Listing { objects, folders }) = outside.list(url, FOLDER_ITEMS).await? else { return Ok(None) };
    let suffix = |it: &Url| url.suffix_of(it).unwrap_or("").to_owned();
    let folders = folders.iter().filter(|&it| it != url).map(|it| (suffix(it) + "/", None));
    Ok(Some(folders.chain(objects.into_iter().map(|it| (suffix(&it.url), Some(it)))).collect()))
}

fn made(url: Option<Url>, copy: &Node) -> Option<Box<Made>> {
    Some(Box::new(Made { url: url?, link: None, inode: copy.inode, hash: copy.sealed()?.imprint.hash? }))
}

/// An item that is read from the cluster.
fn unexported(suffix: &str, url: Option<Url>, copy: &Node) -> Item {
    let file = copy.content.clone().map(|content| exchange::Input { content, bytes: None });
    let time = file.as_ref().map(|_| copy.created_at);
    Item { file, time, made: made(url, copy), ..Item::folder(suffix.into()) }
}

async fn pin_one(attempt: &Attempt, name: String, url: Url) -> Result<InputFolder, Setback> {
    let (outside, job, is_folder) = (outside_of(attempt)?, attempt.assignment.job, name.ends_with('/'));
    let missing = |what: &str, url: &str| {
        Setback::from(OutsideError::Failed(format!("`inputs` has {name:?}: there is no {what} {url}")))
    };
    let mut copies = Copies::of(attempt, &url, is_folder).await?;
    copies.tree.retain(|suffix, node| !suffix.is_empty() || node.is_directory() == is_folder);
    let (mut items, mut exported) = (BTreeMap::new(), BTreeMap::new());
    for (suffix, node) in copies.tree.iter().filter(|(_, node)| node.standing(job) == Standing::Own) {
        if node.exported().is_some() {
            exported.insert(suffix.clone(), node);
            continue;
        }
        items.insert(suffix.clone(), unexported(suffix, url.join(suffix).ok(), node));
    }
    let is_all_here = exported.is_empty() && (copies.is_in_output("") || items.contains_key(""));
    let found = if is_all_here { None } else { look_outside(&*outside, &url, is_folder).await? };
    let exists = found.is_some() && !copies.is_in_output("");
    for (suffix, object) in found.into_iter().flatten() {
        if exported.contains_key(&suffix) || !copies.is_in_output(&suffix) {
            let receipt =
                copies.tree.get(&suffix).filter(|it| object.as_ref().is_some_and(|o| o.has_receipt(it)));
            let (made, time) =
                (receipt.and_then(|it| made(url.join(&suffix).ok(), it)), object.as_ref().map(|it| it.time));
            let item = Item { time, object: object.map(Box::new), made, ..Item::folder(suffix.clone()) };
            items.entry(suffix).or_insert(item);
        }
    }
    // The hash of the job's own bytes, for each of its outputs in whose place lies something else.
    let mut replaced = BTreeMap::new();
    for (suffix, receipt) in
        exported.into_iter().filter(|it| items.get(&it.0).is_none_or(|it| it.made.is_none()))
    {
        // Another job commits its copy before it exports, or holds the ticket until then if it writes through a link.
        // So if there is no ticket, and then the receipt is still there, no job has changed the object.
        let url = url.join(&suffix).map_err(OutsideError::Failed)?;
        if let Some(object) = items.get(&suffix).and_then(|it| it.object.as_ref())
            && Ticket::find(attempt, object.real.as_ref().unwrap_or(&url)).await?.is_some()
        {
            let why = format!("{url} has changed since this job's export, and another job is exporting it");
            return Err(OutsideError::Failed(why).into());
        }
        if find_copy(attempt, &url).await?.is_none_or(|now| now.inode != receipt.inode) {
            return Err(OutsideError::Changed(url).into());
        }
        if !items.contains_key(&suffix) {
            return Err(missing("file", url.as_str()));
        }
        replaced.insert(suffix, receipt.sealed().and_then(|it| it.imprint.hash));
    }
    if items.is_empty() && !exists {
        let what = if is_folder { "folder" } else { "file" };
        let place = if copies.is_in_output("") { " in this job's output" } else { "" };
        return Err(missing(what, &format!("{url}{place}")));
    }
    // A folder that holds something needs no item. Whether it had one depends on how far the exports have got.
    items.entry(String::new()).or_insert(Item::folder(String::new()));
    let suffixes = Vec::from_iter(items.keys().cloned());
    for pair in suffixes.windows(2).filter(|pair| pair[0].ends_with('/') && pair[1].starts_with(&pair[0])) {
        items.remove(&pair[0]);
    }
    // An object is no job's output if it has another version than its receipt. But `chmod` changes a file's version too,
    // and leaves the time that the export gave it.
    copies.tree.retain(|suffix, node| {
        let is_shown = !suffix.is_empty() || items.len() == 1;
        let is_output =
            |it: &Item| it.made.is_some() || node.exported().is_none() || it.time == Some(node.created_at);
        is_shown && items.get(suffix).is_some_and(is_output)
    });
    let mut real_paths = BTreeMap::new();
    for (suffix, real, node) in copies_behind_links(attempt, &items).await? {
        require_not_lost(attempt, real.as_str(), &node)?;
        let (task, hash) = (&attempt.assignment, node.sealed().and_then(|it| it.imprint.hash));
        let Some(object) = items[&suffix].object.clone() else { continue };
        let mut is_output = object.has_receipt(&node) || object.time == node.created_at;
        if node.standing(job) == Standing::Own && !node.is_directory() {
            if node.exported().is_none() {
                let mut item = unexported(&suffix, Some(real.clone()), &node);
                item.made.iter_mut().for_each(|made| made.link = Some(object.url.clone()));
                items.insert(suffix.clone(), item);
                is_output = true;
            } else if !is_output
                && outside.find(&object.url).await?.is_none_or(|now| now.object.version != object.version)
            {
                return Err(OutsideError::Changed(object.url).into());
            }
        } else if is_output
            && node.last_job() > Some(job)
            && replaced.get(&suffix).is_some_and(|own| *own != hash)
        {
            let why = format!(
                "{} now leads to {real}, which a later job has made; submit this job again",
                object.url
            );
            return Err(OutsideError::Failed(why).into());
        }
        let is_given = url.join(&suffix).is_ok_and(|it| is_given(&task.given, it.copy().as_str()));
        if task.reuses && is_output && !is_given && !copies.tree.contains_key(&suffix) {
            real_paths.insert(suffix.clone(), real.copy());
            copies.tree.insert(suffix, node);
        }
    }
    add_hashes(&outside, &mut items).await?;
    Ok(InputFolder::of_url(
        Input { name, items: items.into_values().collect() },
        &url,
        copies.tree,
        real_paths,
    ))
}

/// For each file that lies behind a link: its suffix, its real URL, and the copy there, which says whose output it is.
async fn copies_behind_links(
    attempt: &Attempt,
    items: &BTreeMap<String, Item>,
) -> Result<Vec<(String, Url, Node)>, AttemptError> {
    let mut folders = BTreeMap::<Url, Vec<(String, Url)>>::new();
    for (suffix, item) in items.iter().filter(|_| copies::has_claims()) {
        if let Some(real) = item.object.as_ref().and_then(|it| it.real.clone()) {
            folders.entry(real.parent()).or_default().push((suffix.clone(), real));
        }
    }
    // No job has written into most folders.
    let looks = stream::iter(folders)
        .map(|(folder, files)| async move { find_copy(attempt, &folder).await.map(|it| it.map(|_| files)) });
    let written: Vec<_> = looks.buffered(WINDOW).try_collect().await?;
    let looks =
        stream::iter(Vec::from_iter(written.into_iter().flatten().flatten())).map(
            |(suffix, real)| async move {
                find_copy(attempt, &real).await.map(|node| Some((suffix, real, node?)))
            },
        );
    Ok(looks.buffered(WINDOW).try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// Writes the objects among the `inputs` into the sandbox.
pub async fn fetch(
    attempt: &Attempt,
    sandbox: &mut dyn Sandbox,
    inputs: &[Input],
) -> Result<(), AttemptError> {
    let mut objects = Vec::new();
    for Input { name, items } in inputs {
        objects
            .extend(items.iter().filter_map(|it| Some((format!("{name}{}", it.suffix), it.object.clone()?))));
    }
    if objects.is_empty() {
        return Ok(());
    }
    let outside = outside_of(attempt)?;
    let copy = async {
        // Small objects are fetched ahead of their turn. A large one has parallel ranges of its own.
        let open = |(name, object): (String, Box<Object>)| {
            let mut pieces = outside.read(&object);
            async move {
                let first = if object.size <= BLOCK_BYTES as u64 { pieces.next().await } else { None };
                (name, Some(object.time), stream::iter(first).chain(pieces))
            }
        };
        let mut opened = stream::iter(objects).map(open).buffered(WINDOW).boxed();
        while let Some((name, time, mut pieces)) = opened.next().await {
            let mut written = 0;
            while let Some(bytes) = pieces.try_next().await? {
                let offset = written;
                written += bytes.len() as u64;
                let piece = InputPiece { name: name.clone(), offset, bytes, time };
                sandbox.append(piece).await.map_err(AttemptError::from)?;
            }
        }
        Ok::<_, Setback>(())
    };
    match copy.await {
        Ok(()) => Ok(()),
        Err(setback) => Err(setback.settle(attempt).await),
    }
}
