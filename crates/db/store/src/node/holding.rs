//! A process's holder, and the memory that all its connections share.

use crate::disk::VolumeFiles;
use crate::error::{At, Result};
use std::path::Path;
use std::sync::Arc;
use tablestack_holder::{Holder, Settings};
use tokio::sync::Semaphore;

/// The blocks that have arrived, and are not yet on the disk.
const ARRIVED_BYTES: usize = 64 << 20;

pub struct Holding {
    pub holder: Arc<Holder>,
    pub arrived: Arc<Semaphore>,
}

impl Holding {
    pub async fn open(files: VolumeFiles, data: &Path, settings: Settings) -> Result<Arc<Holding>> {
        let holder = Holder::open(Arc::new(files), settings).await.at(data)?;
        Ok(Arc::new(Holding { holder, arrived: Semaphore::new(ARRIVED_BYTES).into() }))
    }
}
