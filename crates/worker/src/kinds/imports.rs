//! A program's inputs from outside the cluster.
//!
//! Each is pinned to the version that the attempt finds first, which the recipe and the cache of inputs then know it by.
//! What the task's own job has committed for a URL is read from the cluster until it has been exported. Such an output is
//! known by its hash, so that the recipe is the same before the export and after it.

use super::input_folders::{Tree, list_within};
use super::later_outputs;
use super::program_inputs::{Input, Item};
use crate::attempt::{Attempt, AttemptError};
use crate::outside::{Object, Outside, OutsideError};
use crate::sandbox::{FOLDER_ITEMS, InputPiece, Printout, Sandbox};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tablestack_protocol::Inode;
use tablestack_protocol::capture::Capture;
use tablestack_protocol::exchange::{self, Blame};
use tablestack_protocol::files::{FileError, Node};
use tablestack_protocol::limits::BLOCK_BYTES;
use tablestack_protocol::outside::{OutsideAccess, Url};

/// How many inputs are looked up at a time, and how many small objects are fetched.
const WINDOW: usize = 16;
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

/// The cluster's copy of what a task has made for `url`.
pub async fn find_copy(attempt: &Attempt, url: &Url) -> Result<Option<Node>, AttemptError> {
    match attempt.look_up(url.copy()).await {
        // A file is in the way of the path.
        Err(error) if error.named::<FileError>().is_some() => Ok(None),
        node => Ok(node?),
    }
}

/// A program's output that an item is.
#[derive(Clone)]
pub struct Made {
    pub url: Url,
    /// That of its copy.
    pub inode: Inode,
    pub hash: [u8; 32],
}

pub async fn pin(attempt: &mut Attempt, inputs: Vec<(String, Url)>) -> Result<Vec<Input>, AttemptError> {
    let pinned = stream::iter(inputs).map(|(name, url)| pin_checked(attempt, name, url));
    let inputs: Vec<_> = match pinned.buffered(WINDOW).try_collect().await {
        Ok(pinned) => pinned,
        Err(setback) => return Err(setback.settle(attempt).await),
    };
    for Item { object, made, .. } in inputs.iter().flat_map(|input| &input.items) {
        let (url, version, copy) = match (object, made) {
            (Some(object), _) => (object.url.clone(), object.version.clone(), None),
            (None, Some(made)) => (made.url.clone(), String::new(), Some(made.inode)),
            (None, None) => continue,
        };
        attempt.note_access(OutsideAccess { wrote: false, url, version, copy }).await?;
    }
    Ok(inputs)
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

async fn pin_checked(attempt: &Attempt, name: String, url: Url) -> Result<Input, Setback> {
    let input = pin_one(attempt, name.clone(), url.clone()).await;
    // A later job may also be why the input is missing.
    later_outputs::refuse(attempt, &name, &url, input.as_ref().map_or(&[], |it| &it.items)).await?;
    input
}

async fn pin_one(attempt: &Attempt, name: String, url: Url) -> Result<Input, Setback> {
    let (outside, job) = (outside_of(attempt)?, attempt.assignment.job);
    let folder = |suffix| Item { suffix, file: None, time: None, object: None, made: None };
    let made = |suffix: &str, node: &Node| {
        let hash = node.sealed()?.imprint.hash?;
        Some(Box::new(Made { url: url.join(suffix).ok()?, inode: node.inode, hash }))
    };
    let of_object = |suffix: String, object: Object, copy: Option<&Node>| {
        let made = copy.filter(|copy| object.has_receipt(copy)).and_then(|copy| made(&suffix, copy));
        Item { time: Some(object.time), object: Some(Box::new(object)), made, ..folder(suffix) }
    };
    // A later job's copy counts only if it may have taken the place of this job's, which then never reaches the URL.
    let is_current = |node: &Node| node.last_job() >= Some(job) && node.first_job() <= Some(job);
    let of_copy = |suffix: &str, node: &Node| {
        let content = node.content.clone().filter(|_| is_current(node) && node.exported().is_none())?;
        let (file, made) = (Some(exchange::Input { content, bytes: None }), Some(made(suffix, node)?));
        Some(Item { file, made, time: Some(node.created_at), ..folder(suffix.into()) })
    };
    let missing = |what: &str, url: &str| {
        OutsideError::Failed(format!("`inputs` has {name:?}: there is no {what} {url}"))
    };
    let copy = find_copy(attempt, &url).await?;
    if !name.ends_with('/') {
        let item = match copy.as_ref().and_then(|node| of_copy("", node)) {
            Some(item) => item,
            None => {
                let found = outside.find(&url).await?.ok_or_else(|| missing("file", url.as_str()))?;
                of_object(String::new(), found.object, copy.as_ref())
            }
        };
        return Ok(Input { name, items: vec![item] });
    }
    let mut copies = Tree::new();
    if let Some(top) = copy.filter(Node::is_directory) {
        copies = list_within(attempt.client(), &url.copy(), top.inode).await?;
        copies.insert(String::new(), top);
    }
    // An export deletes nothing, so an output folder's URL may also hold what an earlier job left there.
    let is_output = |node: &Node| node.is_directory() && node.sealed().is_some() && is_current(node);
    let outputs =
        BTreeSet::from_iter(copies.iter().filter(|(_, it)| is_output(it)).map(|(it, _)| it.clone()));
    let is_in_output = |suffix: &str| {
        outputs.contains("") || suffix.match_indices('/').any(|(end, _)| outputs.contains(&suffix[..=end]))
    };
    let mut awaited = BTreeSet::from_iter(
        copies
            .iter()
            .filter(|(it, node)| node.exported().is_some() && is_in_output(it))
            .map(|it| it.0.clone()),
    );
    let is_all_here = outputs.contains("") && awaited.is_empty();
    let listing = if is_all_here { None } else { outside.list(&url, FOLDER_ITEMS).await? };
    let is_listed = listing.is_some();
    let (listing, suffix) =
        (listing.unwrap_or_default(), |it: &Url| url.suffix_of(it).unwrap_or("").to_owned());
    let folders = listing.folders.iter().filter(|it| **it != url).map(|it| folder(suffix(it) + "/"));
    let objects = listing
        .objects
        .into_iter()
        .map(|it| of_object(suffix(&it.url), it.clone(), copies.get(&suffix(&it.url))));
    let is_shown = |Item { suffix, .. }: &Item| awaited.remove(suffix) || !is_in_output(suffix);
    let mut items = Vec::from_iter(folders.chain(objects).filter(is_shown));
    if let Some(suffix) = awaited.first() {
        return Err(missing("file", &format!("{url}/{suffix}")).into());
    }
    items.extend(outputs.iter().cloned().map(folder));
    items.extend(copies.iter().filter_map(|(suffix, node)| of_copy(suffix, node)));
    if items.is_empty() && !is_listed {
        return Err(missing("folder", url.as_str()).into());
    }
    items.push(folder(String::new()));
    // Of two items with one suffix, the later stays.
    let mut items = BTreeMap::from_iter(items.into_iter().map(|item| (item.suffix.clone(), item)));
    // A folder that holds something needs no item. Whether it had one depends on how far the exports have got.
    let suffixes = Vec::from_iter(items.keys().cloned());
    for pair in suffixes.windows(2).filter(|pair| pair[0].ends_with('/') && pair[1].starts_with(&pair[0])) {
        items.remove(&pair[0]);
    }
    Ok(Input { name, items: items.into_values().collect() })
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
