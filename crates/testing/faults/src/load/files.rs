//! Clients that fight over a few names.
//!
//! They move on to a fresh directory, an arena, after every so many calls. That keeps each history short
//! enough to search, and leaves files of every age for the survey at the end.

use std::cell::Cell;
use std::io::Read;

use anyhow::Result;
use futures::TryStreamExt;
use futures::future::try_join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tablestack_client::files::{File, WriteOptions};
use tablestack_client::{Client, Error};
use tablestack_protocol::files::FileError;
use tablestack_protocol::path::Path;

use crate::record::{Answer, FileCall, Node, Seen, Tree, What};
use crate::trial::{Trial, sleep_ms};

/// All that the top of an arena may hold.
pub const NAMES: [&str; 4] = ["a", "b", "f", "g"];
const DIRECTORIES: [&str; 4] = ["a", "b", "a/b", "b/a"];
const FILES: [&str; 7] = ["f", "g", "a/f", "b/f", "a/g", "a/b/f", "b/a/f"];
/// The first two cross: together they would make a loop.
const MOVES: [(&str, &str); 6] =
    [("a", "b/a"), ("b", "a/b"), ("b/a", "a"), ("a/b", "b"), ("a", "b"), ("a", "a/b")];
const CLIENTS: u64 = 4;
const CALLS_IN_AN_ARENA: u64 = 120;

pub async fn run(trial: &Trial) -> Result<()> {
    let calls = Cell::new(0);
    try_join_all((0..CLIENTS).map(|number| contend(trial, number, &calls))).await?;
    let client = trial.cluster.client().await?;
    for arena in 0..calls.get().div_ceil(CALLS_IN_AN_ARENA) {
        Arena { trial, client: &client, number: arena }.call(FileCall::Survey).await;
    }
    Ok(())
}

async fn contend(trial: &Trial, number: u64, calls: &Cell<u64>) -> Result<()> {
    let client = super::client(trial, number).await?;
    let mut random = trial.random("files", number);
    while trial.goes_on() {
        let serial = calls.replace(calls.get() + 1);
        let arena = Arena { trial, client: &client, number: serial / CALLS_IN_AN_ARENA };
        arena.call(draw(&mut random, serial % CALLS_IN_AN_ARENA)).await;
        // Bursts, in which calls overlap, with rests that keep the load small.
        sleep_ms(if random.random_ratio(1, 8) { 200 } else { 0 }).await;
    }
    Ok(())
}

fn draw(random: &mut SmallRng, serial: u64) -> FileCall {
    let (file, other) = (random.random_range(0..FILES.len()), random.random_range(1..FILES.len()));
    let (path, other) = (FILES[file].to_string(), FILES[(file + other) % FILES.len()].to_string());
    let directory = DIRECTORIES[random.random_range(0..DIRECTORIES.len())].to_string();
    let replace = random.random_ratio(2, 3);
    match random.random_range(0..100) {
        0..25 => {
            let base = match random.random_range(0..100) {
                0 => 2 << 20,
                1..10 => 70_000,
                _ => 0,
            };
            FileCall::Write { path, size: base + serial, replace }
        }
        25..35 => FileCall::Rename { from: path, to: other, replace },
        35..53 => {
            let (from, to) = MOVES.choose(random).copied().unwrap_or(MOVES[0]);
            FileCall::Rename { from: from.into(), to: to.into(), replace: false }
        }
        53..58 => FileCall::Delete { path, recursive: false },
        58..61 => FileCall::Delete { path: directory, recursive: replace },
        61..65 => FileCall::MakeDirectory { path: directory },
        65..70 => FileCall::List,
        70..77 => FileCall::Stat { path: directory },
        _ => FileCall::Stat { path },
    }
}

struct Arena<'a> {
    trial: &'a Trial,
    client: &'a Client,
    number: u64,
}

impl Arena<'_> {
    /// Makes the call, and then reads the file if it was a stat that found one.
    async fn call(&self, call: FileCall) {
        let (record, arena) = (&self.trial.recorder, self.number);
        let (began, mut found) = (record.now(), None);
        let answer = self.send(&call, &mut found).await.into();
        record.add(began, What::File { arena, call, answer });
        if let Some(file) = found {
            let began = record.now();
            let answer: Answer<Seen> = self.read(&file).await.map(|()| Seen::Nothing).into();
            record.add(began, What::File { arena, call: FileCall::Read { size: file.size() }, answer });
        }
    }

    async fn send(&self, call: &FileCall, found: &mut Option<File>) -> Result<Seen, Error> {
        let files = self.client.files();
        match call {
            FileCall::Write { path, size, replace } => {
                let options = WriteOptions { replace: *replace, expected_size: None };
                files.write(&self.path(path), &self.content(*size)[..], options).await?;
            }
            FileCall::MakeDirectory { path } => files.make_directory(&self.path(path), false).await?,
            FileCall::Rename { from, to, replace } => {
                files.rename(&self.path(from), &self.path(to), *replace).await?
            }
            FileCall::Delete { path, recursive } => files.delete(&self.path(path), *recursive).await?,
            FileCall::Stat { path } => {
                let path = self.path(path);
                *found = files.stat(&path).await?.content.map(|content| files.open_content(&path, content));
                return Ok(Seen::Node(
                    found.as_ref().map_or(Node::Directory, |file| Node::File(file.size())),
                ));
            }
            FileCall::List => return Ok(Seen::Names(self.list("").await?)),
            FileCall::Survey => return Ok(Seen::Tree(self.survey().await?)),
            FileCall::Read { .. } => unreachable!("a read follows a stat, and is never drawn"),
        }
        Ok(Seen::Nothing)
    }

    async fn list(&self, directory: &str) -> Result<Vec<String>, Error> {
        match self.client.files().list(&self.path(directory)).await {
            Ok(entries) => entries.map_ok(|entry| entry.name.to_string()).try_collect().await,
            // An arena is made by the first call that needs it.
            Err(error) if directory.is_empty() && matches!(error.named(), Some(FileError::NotFound(_))) => {
                Ok(Vec::new())
            }
            Err(error) => Err(error),
        }
    }

    async fn survey(&self) -> Result<Tree, Error> {
        let (files, mut tree) = (self.client.files(), Tree::new());
        let mut unseen = self.list("").await?;
        while let Some(name) = unseen.pop() {
            let path = self.path(&name);
            if let Some(content) = files.stat(&path).await?.content {
                let file = files.open_content(&path, content);
                self.read(&file).await?;
                tree.insert(name, Node::File(file.size()));
            } else {
                unseen.extend(self.list(&name).await?.iter().map(|child| format!("{name}/{child}")));
                tree.insert(name, Node::Directory);
            }
        }
        Ok(tree)
    }

    async fn read(&self, file: &File) -> Result<(), Error> {
        if file.read(0..file.size()).await? == self.content(file.size()) {
            return Ok(());
        }
        Err(Error::Local(std::io::Error::other("the file has other bytes than were written")))
    }

    fn content(&self, size: u64) -> Vec<u8> {
        let mut bytes = vec![0; size as usize];
        let mut stream =
            blake3::Hasher::new().update(format!("{} {size}", self.number).as_bytes()).finalize_xof();
        stream.read_exact(&mut bytes).expect("a hash's output never ends");
        bytes
    }

    fn path(&self, name: &str) -> Path {
        format!("/arenas/{}/{name}", self.number).trim_end_matches('/').parse().expect("the names are valid")
    }
}
