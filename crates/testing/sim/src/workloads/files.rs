//! Clients that fight over a few names, and whose history must be linearizable.
//!
//! They move on to a fresh directory, an *arena*, every so many operations. That keeps each history
//! short enough to check. When all is healed, each arena is read whole, as the last of its operations.

use super::tree::{Change, Item, Seen, Tree};
use super::{crowd, insist, list, path, patient_client, promptly, promptly_after, wait_for_a_zone};
use crate::promise::FILES;
use crate::sim::Sim;
use futures::TryStreamExt;
use futures::future::join_all;
use porcupine_rs::Operation;
use rand::Rng;
use rand::rngs::SmallRng;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tablestack_client::content::Blob;
use tablestack_client::files::{Unreadable, WriteOptions};
use tablestack_client::{Client, Error, Result};
use tablestack_protocol::content::Content;
use tablestack_protocol::files::{FileError, FileOp, Transact};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::{PartitionId, Refusal};
use tablestack_sim_core::chance::{a_while, pick};
use tablestack_sim_core::record::{self, count, ensure, violate};
use tablestack_sim_core::world::LONGEST_DELAY;
use tokio::time::sleep;

const OPERATIONS_AN_ARENA: u32 = 60;
/// The search doubles with each operation that has no answer, so these use up an arena faster.
const COST_OF_DOUBT: u32 = 12;

#[derive(Default)]
struct History {
    /// A counter that orders all beginnings and ends, and tags writes.
    moment: Cell<u32>,
    spent: Cell<u32>,
    arenas: RefCell<BTreeMap<String, Vec<Operation<Tree>>>>,
}

impl History {
    fn next_moment(&self) -> u32 {
        self.moment.replace(self.moment.get() + 1)
    }

    fn add(&self, arena: &str, began: u32, op: Seen) {
        let in_doubt = matches!(op, Seen::Changed { succeeded: None, .. });
        self.spent.update(|spent| spent + if in_doubt { COST_OF_DOUBT } else { 1 });
        let return_time = if in_doubt { i64::MAX } else { self.next_moment().into() };
        let operation =
            Operation { client_id: None, call_time: began.into(), return_time, op, metadata: None };
        self.arenas.borrow_mut().entry(arena.into()).or_default().push(operation);
    }
}

pub async fn run(sim: &Arc<Sim>) {
    let history = History::default();
    join_all((0..sim.scenario.file_clients).map(|_| contend(sim, &history))).await;
    let client = patient_client(sim).await;
    sleep(LONGEST_DELAY).await;
    let arenas: Vec<String> = history.arenas.borrow().keys().cloned().collect();
    for arena in arenas {
        history.add(&arena, history.next_moment(), Seen::Whole(read_whole(&client, &arena).await));
    }
    for (arena, operations) in history.arenas.take() {
        record::add("files: operations found linearizable", operations.len() as u64);
        if !porcupine_rs::check_operations(&operations) {
            operations.iter().for_each(|it| tracing::info!(it.call_time, it.return_time, ?it.op, "history"));
            violate(FILES, format_args!("the history of {arena} is not linearizable"));
        }
    }
}

async fn contend(sim: &Arc<Sim>, history: &History) {
    let random = &mut sim.random();
    let client = &sim.connect(sim.new_process(), Duration::from_secs(pick(random, &[2, 8, 60]))).await;
    while sim.is_stormy() {
        // All clients wake together, so that a few operations make many races.
        let beat = if random.random_ratio(2, 3) { 1 } else { sim.scenario.file_beat_ms };
        let wait = Duration::from_millis(beat - sim.now().as_millis() as u64 % beat);
        sleep(wait + a_while(random, Duration::from_millis(8))).await;
        let (arena, began) =
            (format!("/arena{}", history.spent.get() / OPERATIONS_AN_ARENA), history.next_moment());
        let seen = match random.random_range(0..20) {
            0 => look_around(client, &(arena.clone() + &draw_path(random))).await,
            1..6 => promptly(sim, look(client, &arena, draw_path(random))).await,
            _ => change(sim, client, &arena, random, history).await,
        };
        let found =
            if let Some(Seen::Found { path, item: Some(_) }) = &seen { Some(path.clone()) } else { None };
        seen.into_iter().for_each(|seen| history.add(&arena, began, seen));
        if let Some(from) = found {
            let (began, to) = (history.next_moment(), draw_path(random));
            let seen = promptly(sim, copy(client, &arena, from, to, random.random())).await;
            seen.into_iter().for_each(|seen| history.add(&arena, began, seen));
        }
    }
}

fn draw_path(random: &mut SmallRng) -> String {
    (0..pick(random, &[1, 1, 2, 2, 2, 3])).map(|_| pick(random, &["/a", "/b", "/a", "/b", "/c"])).collect()
}

fn draw_change(random: &mut SmallRng, tag: u32) -> Change {
    let (path, flag) = (draw_path(random), random.random_ratio(2, 3));
    match random.random_range(0..10) {
        0..3 => Change::Write { path, tag, replace: flag },
        3..5 => Change::MakeDirectory { path, existing_ok: flag },
        5..8 => Change::Rename { from: path, to: draw_path(random), replace: flag },
        _ => Change::Delete { path, recursive: flag },
    }
}

async fn change(
    sim: &Sim,
    client: &Client,
    arena: &str,
    random: &mut SmallRng,
    history: &History,
) -> Option<Seen> {
    let mut changes = vec![draw_change(random, history.next_moment())];
    let answer = if random.random() || sim.scenario.bytes {
        let size = match random.random_range(0..if sim.scenario.bytes { 9 } else { 40 }) {
            0 => BLOCK_BYTES + 4,
            1..8 => MAX_BLOB_CONTENT_BYTES + 4,
            _ => 40,
        };
        let has_blocks = size > MAX_BLOB_CONTENT_BYTES && matches!(changes[0], Change::Write { .. });
        let wait = if has_blocks { wait_for_a_zone(sim) } else { Duration::ZERO };
        promptly_after(sim, wait, by_library(client, arena, &changes[0], size)).await
    } else {
        changes.extend(random.random_ratio(1, 3).then(|| draw_change(random, history.next_moment())));
        let mut blob = Blob::default();
        let mut ops: Vec<_> = changes.iter().map(|change| as_op(arena, change, &mut blob)).collect();
        if let Some(Change::MakeDirectory { path, .. }) = changes.last()
            && sim.scenario.crowded_directory
            && random.random_ratio(1, 8)
        {
            ops.extend(crowd::passing_names(&format!("{arena}{path}")));
        }
        let partition = PartitionId(random.random_range(1..=sim.scenario.work_partitions));
        promptly(sim, client.call_with(partition, Transact { ops }, blob.into_bytes())).await.map(drop)
    };
    conclude(changes, answer)
}

/// The library is not used, since it falls back on a read and a write, which are no single step.
async fn copy(client: &Client, arena: &str, from: String, to: String, replace: bool) -> Option<Seen> {
    let owner = match client.files().stat(&path(&format!("{arena}{from}"))).await.ok()?.content? {
        Content::Small { partition, .. } => partition,
        Content::Large(striped) if striped.hint.is_some() => striped.stripes[0],
        _ => return None,
    };
    client.map().format().has::<14>().then_some(())?;
    let change = Change::Copy { from, to, replace };
    let ops = vec![as_op(arena, &change, &mut Blob::default())];
    match client.call(owner, Transact { ops }).await {
        Err(error) if matches!(error.named(), Some(FileError::Changed(_))) => None,
        answer => conclude(vec![change], answer.map(|_| count("files: copies that share their bytes"))),
    }
}

fn conclude(changes: Vec<Change>, answer: Result<()>) -> Option<Seen> {
    let succeeded = match answer {
        Ok(()) => Some(true),
        Err(error) if error.named::<FileError>().is_some() => Some(false),
        Err(Error::OutcomeUnknown { .. }) => {
            count("files: operations without an answer");
            None
        }
        Err(error) => return nothing_happened(error),
    };
    Some(Seen::Changed { changes, succeeded })
}

async fn by_library(client: &Client, arena: &str, change: &Change, size: usize) -> Result<()> {
    let (files, full) = (client.files(), |name: &str| path(&format!("{arena}{name}")));
    match change {
        Change::Write { path, tag, replace } => {
            let options = WriteOptions { replace: *replace, expected_size: Some(size as u64) };
            files.write(&full(path), &bytes_of(*tag, size)[..], options).await.map(drop)
        }
        Change::MakeDirectory { path, existing_ok } => files.make_directory(&full(path), *existing_ok).await,
        Change::Rename { from, to, replace } => files.rename(&full(from), &full(to), *replace).await,
        Change::Delete { path, recursive } => files.delete(&full(path), *recursive).await,
        Change::Copy { .. } => unreachable!("`copy` makes these"),
    }
}

fn as_op(arena: &str, change: &Change, blob: &mut Blob) -> FileOp {
    let full = |name: String| path(&format!("{arena}{name}"));
    match change.clone() {
        Change::Write { path, tag, replace } => {
            FileOp::Write { path: full(path), content: blob.add(&bytes_of(tag, 40)), replace }
        }
        Change::MakeDirectory { path, existing_ok } => {
            FileOp::MakeDirectory { path: full(path), existing_ok }
        }
        Change::Rename { from, to, replace } => FileOp::Rename { from: full(from), to: full(to), replace },
        Change::Copy { from, to, replace } => FileOp::Copy { from: full(from), to: full(to), replace },
        Change::Delete { path, recursive } => FileOp::Delete { path: full(path), recursive },
    }
}

/// The tag, the size, and the tag again and again.
fn bytes_of(tag: u32, size: usize) -> Vec<u8> {
    let mut bytes = tag.to_le_bytes().repeat(size / 4);
    bytes[4..8].copy_from_slice(&(size as u32).to_le_bytes());
    bytes
}

async fn read(client: &Client, name: &str) -> Result<Option<Item>> {
    match client.files().read(&path(name)).await {
        Ok(bytes) => {
            let tag = bytes.first_chunk().copied().map_or(0, u32::from_le_bytes);
            ensure!(
                FILES,
                bytes.len() >= 8 && bytes == bytes_of(tag, bytes.len()),
                "{name} has bytes that nobody wrote"
            );
            Ok(Some(Item::File(tag)))
        }
        Err(error) if matches!(error.named(), Some(FileError::IsADirectory(_))) => Ok(Some(Item::Directory)),
        Err(error) if error.named::<FileError>().is_some() => Ok(None),
        Err(error) => Err(error),
    }
}

async fn look(client: &Client, arena: &str, path: String) -> Option<Seen> {
    let found = read(client, &format!("{arena}{path}")).await;
    found.map_or_else(nothing_happened, |item| Some(Seen::Found { path, item }))
}

/// A listing is not a snapshot, so it has no place in the history. It does recall loans.
async fn look_around(client: &Client, directory: &str) -> Option<Seen> {
    let entries: Vec<_> = client.files().list(&path(directory)).await.ok()?.try_collect().await.ok()?;
    ensure!(FILES, entries.is_sorted_by(|one, next| one.name < next.name), "{directory} lists {entries:?}");
    None
}

/// These errors say that nothing has changed, and the history holds them to it.
fn nothing_happened(error: Error) -> Option<Seen> {
    let excused = matches!(error.named(), Some(Unreadable::Changed(_)))
        || matches!(error, Error::Refused(Refusal::Full(_) | Refusal::UploadExpired));
    ensure!(FILES, excused || error.is_unavailable(), "an operation failed: {error}");
    None
}

async fn read_whole(client: &Client, arena: &str) -> Tree {
    let (mut tree, mut directories) = (Tree::default(), vec![String::new()]);
    while let Some(directory) = directories.pop() {
        for entry in list(client, &format!("{arena}{directory}")).await {
            let name = format!("{directory}/{}", entry.name);
            let full = format!("{arena}{name}");
            let item = insist(FILES, || read(client, &full)).await;
            ensure!(FILES, item.is_some(), "{full} is listed, and is not there");
            directories.extend((item == Some(Item::Directory)).then(|| name.clone()));
            tree.0.extend(item.map(|item| (name, item)));
        }
    }
    tree
}
