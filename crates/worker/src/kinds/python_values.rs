//! The values that a function takes, and the one that it returns.

use crate::attempt::{Attempt, AttemptError};
use crate::interpreters::{Interpreter, Interpreters};
use crate::memory::PETTY_BYTES;
use crate::sandbox::{MemoryFile, Sandboxes};
use crate::shelf::Place;
use blake3::{Hash, Hasher};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use std::io;
use std::sync::Arc;
use tablestack_client::content::batch_len;
use tablestack_client::growing::Value;
use tablestack_protocol::content::Striped;
use tablestack_protocol::encrypted::{ContentKey, Encrypted};
use tablestack_protocol::exchange::Blame;
use tablestack_protocol::growing::ValueName;
use tablestack_protocol::interpreter::{ToInterpreter, frame};
use tablestack_protocol::limits::{BLOCK_BYTES, MAX_BLOB_CONTENT_BYTES};
use tablestack_protocol::mail::Body;
use tokio::sync::SemaphorePermit;

/// How many of one task's values are mapped. Each takes a descriptor here and in the interpreter. The others are poured.
const MAPPED: usize = 16;
/// How many blocks of a result are copied out of its file at a time.
const READ_AHEAD: usize = 2;

#[derive(Clone, Copy)]
pub struct Values<'a> {
    pub interpreters: &'a Interpreters,
    pub sandboxes: &'a dyn Sandboxes,
}

pub enum Returned<'a> {
    Saved(Hash),
    /// It is saved later, while the interpreter runs the next task.
    Held {
        size: u64,
        source: Source,
        _room: Option<SemaphorePermit<'a>>,
    },
}

pub enum Source {
    Blocks(Vec<Bytes>),
    /// It is sealed.
    File(Box<dyn MemoryFile>),
}

impl<'a> Values<'a> {
    /// Gets a task's values if they are small, before it takes an interpreter, which would otherwise wait for the stores.
    pub async fn fetch_early(
        self,
        attempt: &Attempt,
        names: &[ValueName],
    ) -> Result<Option<Vec<Bytes>>, AttemptError> {
        let bodies = attempt.peek_at_values(&self.interpreters.lookups, names).await?;
        let is_petty = |bodies: &Vec<Body>| bodies.iter().map(Body::size).sum::<u64>() <= PETTY_BYTES as u64;
        let Some(bodies) = bodies.filter(is_petty) else { return Ok(None) };
        let bytes = |value| if let Value::Small(bytes) = value { Some(bytes) } else { None };
        Ok(attempt.client().hasty().open_values(bodies).await?.into_iter().map(bytes).collect())
    }

    /// `mapped` holds the places of the values that this task has been given as files.
    pub async fn send(
        self,
        attempt: &Attempt,
        interpreter: &mut Interpreter,
        mapped: &mut Vec<Arc<Place>>,
        names: &[ValueName],
    ) -> Result<(), AttemptError> {
        let (client, mut bodies) = (attempt.client().hasty(), attempt.find_values(names).await?);
        while !bodies.is_empty() {
            let count = batch_len(bodies.iter().map(|body| body.size() as usize));
            for value in client.open_values(bodies.drain(..count).collect()).await? {
                match value {
                    Value::Small(bytes) => interpreter.announce(bytes.len() as u64, &bytes).await?,
                    Value::Large(value) => self.send_large(attempt, interpreter, mapped, value).await?,
                }
            }
        }
        Ok(())
    }

    async fn send_large(
        self,
        attempt: &Attempt,
        interpreter: &mut Interpreter,
        mapped: &mut Vec<Arc<Place>>,
        value: Encrypted<Arc<Striped>>,
    ) -> Result<(), AttemptError> {
        let size = value.content.size;
        let fetch = || attempt.client().hasty().stream_value(value.clone()).err_into().boxed();
        if mapped.len() < MAPPED {
            let place = self.interpreters.shelf.place(attempt.assignment.job, value.key, size);
            let fill = async || {
                let file = self.sandboxes.memory_file().map_err(|_| None)?;
                fetch().try_for_each(|bytes| file.append(bytes).map_err(lacks_memory)).await?;
                file.seal().map_err(|error| Some(lacks_memory(error)))?;
                Ok::<_, Option<AttemptError>>(file)
            };
            match place.file.get_or_try_init(fill).await {
                Ok(file) if interpreter.hatch.pass(&**file).is_ok() => {
                    mapped.push(place.clone());
                    return interpreter.pour(&frame(&ToInterpreter::File(size))).await;
                }
                Err(Some(error)) => return Err(error),
                // The system has no descriptor to spare.
                Ok(_) | Err(None) => {}
            }
        }
        pour(interpreter, size, fetch()).await
    }

    /// Gives the interpreter a file for its value. A task with a memory limit gets none, since the file would go on
    /// counting against that limit after the task.
    pub async fn lend_file(
        self,
        attempt: &Attempt,
        interpreter: &mut Interpreter,
    ) -> Result<Option<Box<dyn MemoryFile>>, AttemptError> {
        let file =
            self.sandboxes.memory_file().ok().filter(|_| attempt.assignment.needs.amounts.memory_mb == 0);
        let file = file.filter(|file| interpreter.hatch.pass(&**file).is_ok());
        let answer = if file.is_some() { ToInterpreter::File(0) } else { ToInterpreter::Bytes(0) };
        interpreter.pour(&frame(&answer)).await.map(|()| file)
    }

    /// Takes the value from `file`, or else from behind the interpreter's last message.
    pub async fn take(
        self,
        attempt: &mut Attempt,
        interpreter: &mut Interpreter,
        size: u64,
        file: Option<Box<dyn MemoryFile>>,
    ) -> Result<Returned<'a>, AttemptError> {
        if file.as_ref().is_some_and(|file| file.seal().ok() != Some(size)) {
            return Err(AttemptError::Failed("the function has tampered with the file of its value".into()));
        }
        let room = match size <= MAX_BLOB_CONTENT_BYTES as u64 {
            true => Some(None),
            false => u32::try_from(size)
                .ok()
                .and_then(|size| self.interpreters.unsaved.try_acquire_many(size).ok())
                .map(Some),
        };
        let (source, _room) = match (file, room) {
            (Some(file), Some(room)) => (Source::File(file), room),
            (None, Some(room)) => (Source::Blocks(blocks(interpreter, size).try_collect().await?), room),
            (Some(file), None) => {
                return Box::pin(self.save_file(attempt, size, file)).await.map(Returned::Saved);
            }
            (None, None) => {
                let saved = Box::pin(save(attempt, size, blocks(interpreter, size))).await;
                return saved.map(|(hash, _)| Returned::Saved(hash));
            }
        };
        Ok(Returned::Held { size, source, _room })
    }

    /// Returns the value's hash.
    pub async fn finish(self, attempt: &mut Attempt, returned: Returned<'_>) -> Result<Hash, AttemptError> {
        let (size, source, _room) = match returned {
            Returned::Saved(hash) => return Ok(hash),
            Returned::Held { size, source, _room } => (size, source, _room),
        };
        attempt.write_no_more_while_working();
        if size > MAX_BLOB_CONTENT_BYTES as u64 {
            attempt.begin_saving(size);
            attempt.vacate();
        }
        match source {
            Source::Blocks(blocks) => Ok(save(attempt, size, stream::iter(blocks).map(Ok).boxed()).await?.0),
            Source::File(file) => Box::pin(self.save_file(attempt, size, file)).await,
        }
    }

    /// The file also goes on the shelf, since the task that takes the value may run here.
    async fn save_file(
        self,
        attempt: &mut Attempt,
        size: u64,
        file: Box<dyn MemoryFile>,
    ) -> Result<Hash, AttemptError> {
        let read = |offset: u64| file.read(offset, (size - offset).min(BLOCK_BYTES as u64) as usize);
        let blocks = stream::iter((0..size).step_by(BLOCK_BYTES)).map(read).buffered(READ_AHEAD);
        let (hash, key) = save(attempt, size, blocks.map_err(lacks_memory).boxed()).await?;
        let shelf = &self.interpreters.shelf;
        if let Some(key) = key.filter(|_| size > MAX_BLOB_CONTENT_BYTES as u64 && shelf.welcomes(size)) {
            let _ = shelf.place(attempt.assignment.job, key, size).file.set(file);
        }
        Ok(hash)
    }
}

/// Returns the value's hash, and its key if it is stored out of line.
async fn save(
    attempt: &mut Attempt,
    size: u64,
    blocks: BoxStream<'_, Result<Bytes, AttemptError>>,
) -> Result<(Hash, Option<ContentKey>), AttemptError> {
    let mut hasher = Hasher::new();
    let key = attempt.return_value(size, blocks.inspect_ok(|bytes| _ = hasher.update(bytes)).boxed()).await?;
    Ok((hasher.finalize(), key))
}

fn lacks_memory(error: io::Error) -> AttemptError {
    let why = format!("its worker cannot keep a value in memory: {error}");
    AttemptError::Blamed(Blame::Unclear, why)
}

/// The `size` bytes that follow a message.
pub fn blocks(interpreter: &mut Interpreter, size: u64) -> BoxStream<'_, Result<Bytes, AttemptError>> {
    let blocks = stream::try_unfold((interpreter, size), |(interpreter, left)| async move {
        let len = left.min(BLOCK_BYTES as u64);
        if len == 0 {
            return Ok(None);
        }
        Ok(Some((interpreter.take(len as usize).await?, (interpreter, left - len))))
    });
    blocks.boxed()
}

pub async fn pour(
    interpreter: &mut Interpreter,
    size: u64,
    mut pieces: impl Stream<Item = Result<Bytes, impl Into<AttemptError>>> + Unpin,
) -> Result<(), AttemptError> {
    interpreter.announce(size, &[]).await?;
    while let Some(bytes) = pieces.try_next().await.map_err(Into::into)? {
        interpreter.pour(&bytes).await?;
    }
    Ok(())
}
