//! An `s3://` URL that a user has given in place of a local file or folder.

use crate::{Exit, Global, OrExit};
use std::path::Path;
use std::time::{Duration, Instant};
use tablestack_outside::{OutsideError, Reach};
use tablestack_protocol::outside::Url;

/// Each of these may have 72 MiB on its way.
pub const FILES_AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_millis(500);

pub struct Remote {
    pub url: Url,
    pub reach: Reach,
    patience: Duration,
}

/// `None` if the name is that of a local file.
pub fn url_of(name: &Path) -> anyhow::Result<Option<Url>> {
    let Some(text) = name.to_str().filter(|text| text.starts_with("s3://")) else { return Ok(None) };
    text.parse().map(Some).map_err(|why| Exit::Usage.because(format!("{text}: {why}")))
}

impl Remote {
    pub fn new(url: Url, global: &Global) -> anyhow::Result<Remote> {
        Ok(Remote {
            reach: Reach::new(vec![url.clone()], Some(global.timeout)).or_exit(Exit::Usage)?,
            url,
            patience: global.timeout,
        })
    }

    /// Repeats `step` while S3 is unavailable or its object changes, for `--timeout` after the first failure. A transfer
    /// that has begun waits out its outages by itself, and keeps what it has done.
    pub async fn persist<T>(&self, mut step: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut first_failure = None;
        loop {
            match step().await {
                Err(error)
                    if matches!(
                        error.downcast_ref(),
                        Some(OutsideError::Unavailable(_) | OutsideError::Changed(_))
                    ) && first_failure.get_or_insert_with(Instant::now).elapsed() < self.patience =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }
}
