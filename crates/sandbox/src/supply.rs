//! How an attempt uses the [cache](crate::cache) without making its worker's thread wait for the disk.

use crate::cache::{Cache, Cached, Holder, Lookup};
use crate::keeper::cannot;
use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;
use tablestack_worker::sandbox::{InputPiece, LargeInput, SandboxError};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

/// The pause between two looks at an entry that another attempt fills doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(30));

pub struct Supply {
    pub cache: Arc<Cache>,
    holder: Option<Box<Holder>>,
    /// The entries that it has filled are synced while its program runs.
    sealings: Vec<JoinHandle<io::Result<()>>>,
}

impl Supply {
    pub fn new(cache: Arc<Cache>) -> Supply {
        Supply { cache, holder: None, sealings: Vec::new() }
    }

    /// Whether the cache has the input. If the cache is unusable, the attempt does without it.
    pub async fn find(&mut self, input: LargeInput) -> bool {
        static WARNING: Once = Once::new();
        let mut pause = PAUSES.0;
        while !self.cache.is_off() {
            let input = input.clone();
            match self.with_holder(move |holder| holder.look_up(&input)).await {
                Ok(Lookup::Busy) => sleep(pause).await,
                Ok(lookup) => return lookup == Lookup::Found,
                Err(error) => {
                    let folder = self.cache.folder.display();
                    WARNING.call_once(|| tracing::warn!(%folder, %error, "cannot use the cache of inputs"));
                    break;
                }
            }
            pause = PAUSES.1.min(2 * pause);
        }
        false
    }

    pub fn is_filling(&self) -> bool {
        self.holder.as_ref().is_some_and(|holder| holder.is_filling())
    }

    pub fn found(&self) -> &[Cached] {
        self.holder.as_ref().map_or(&[], |holder| &holder.found)
    }

    pub async fn append(&mut self, piece: InputPiece) -> Result<(), SandboxError> {
        let what = format!("write the input {:?} in {}", piece.name, self.cache.folder.display());
        self.with_holder(move |holder| holder.append(&piece)).await.map_err(cannot(what))
    }

    pub async fn seal(&mut self) -> Result<(), SandboxError> {
        if self.is_filling() {
            let unsealed = self.with_holder(Holder::finish).await.map_err(|error| self.cannot_keep(error))?;
            self.sealings.push(spawn_blocking(|| unsealed.seal()));
        }
        Ok(())
    }

    /// Fails if the disk has not kept an entry that this attempt has filled. Its program may have read other bytes.
    pub async fn confirm(&mut self) -> Result<(), SandboxError> {
        while let Some(sealing) = self.sealings.pop() {
            sealing
                .await
                .unwrap_or_else(|error| Err(error.into()))
                .map_err(|error| self.cannot_keep(error))?;
        }
        Ok(())
    }

    fn cannot_keep(&self, error: io::Error) -> SandboxError {
        cannot(format_args!("keep an input in {}", self.cache.folder.display()))(error)
    }

    async fn with_holder<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Holder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (holder, cache) = (self.holder.take(), self.cache.clone());
        let work = move || {
            let mut holder = holder.map_or_else(|| Holder::new(cache).map(Box::new), Ok)?;
            io::Result::Ok((work(&mut holder), holder))
        };
        let (outcome, holder) = spawn_blocking(work).await??;
        self.holder = Some(holder);
        outcome
    }
}
