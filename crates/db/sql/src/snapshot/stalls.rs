//! A timeout blames a partition only if the query's own store had the time to listen.
//!
//! On a store that is starved of CPU every wait runs out, though all partitions are up. Work that fails so is done
//! again, until its statement's own deadline.

use crate::error::{Error, Result};
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// A timer of this length is set again and again. The process has *stalled* if one takes twice as long.
const PULSE: Duration = Duration::from_millis(200);

/// Repeats `attempt` for as long as it misses a partition while this process stalls, or while
/// `home_silences` grows. That counts how often the query's own store has not answered in time.
pub async fn despite_stalls<T, F: Future<Output = Result<T>>>(
    home_silences: &AtomicU64,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    loop {
        let silences = home_silences.load(Relaxed);
        let (mut work, mut has_stalled) = (pin!(attempt()), false);
        let outcome = loop {
            let began = Instant::now();
            let outcome = timeout(PULSE, &mut work).await;
            has_stalled |= began.elapsed() >= 2 * PULSE;
            if let Ok(outcome) = outcome {
                break outcome;
            }
        };
        has_stalled |= home_silences.load(Relaxed) > silences;
        if !(has_stalled && matches!(outcome, Err(Error::Unavailable { .. } | Error::SnapshotLost { .. }))) {
            return outcome;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_wire::PartitionId;
    use tokio::time::{advance, sleep};

    #[tokio::test(start_paused = true)]
    async fn only_a_failure_without_a_stall_counts() {
        let (mut attempts, silences) = (0, AtomicU64::new(0));
        let outcome: Result<()> = despite_stalls(&silences, || {
            attempts += 1;
            silences.fetch_add((attempts == 3).into(), Relaxed);
            let stalls = attempts < 3;
            async move {
                if stalls {
                    advance(5 * PULSE).await
                } else {
                    sleep(5 * PULSE).await
                }
                Err(Error::Unavailable { partition: PartitionId::MAP, cause: String::new() })
            }
        })
        .await;
        assert!(outcome.is_err() && attempts == 4);
    }
}
