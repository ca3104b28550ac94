//! The wide task that [stays](crate::turns) for its turn asks the partitions whether it still should.

use super::Attempt;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tablestack_protocol::Format;
use tablestack_protocol::cluster::PartitionKind;
use tablestack_protocol::workforce::ShouldReturn;
use tokio::time::{sleep, timeout};

const ASKS_EVERY: Duration = Duration::from_secs(1);
/// An idle worker may be at any partition. So many are asked each time, beside the task's own.
const OTHERS_ASKED: usize = 4;

impl Attempt {
    /// `turn` has been asked for with this attempt's [`claim`](Self::claim).
    pub async fn await_turn<T>(&self, turn: impl Future<Output = T>) -> T {
        if self.assignment.slots <= 1 || !Format::agreed().has::<15>() {
            return turn.await;
        }
        tokio::select! {
            biased;
            turn = turn => turn,
            never = Box::pin(self.review_stay()) => never,
        }
    }

    async fn review_stay<T>(&self) -> T {
        let Some(standing) = &self.standing else { return pending().await };
        let (client, task) = (self.client(), &self.assignment);
        let seeks = (task.attempt <= 1).then(|| (task.slots, task.needs.clone()));
        let question = ShouldReturn { job: task.job, seeks };
        let all = Vec::from_iter(client.map().of_kind(PartitionKind::Work));
        let mut others = all.iter().copied().cycle().skip(self.partition.0 as usize);
        loop {
            sleep(ASKS_EVERY).await;
            if standing.stays.load(Relaxed) {
                let asked = BTreeSet::from_iter(others.by_ref().take(OTHERS_ASKED).chain([self.partition]));
                let answers = FuturesUnordered::from_iter(
                    asked.into_iter().map(|it| client.read(it, question.clone())),
                );
                let any_yes = answers.any(|answer| ready(answer.unwrap_or(false)));
                if timeout(ASKS_EVERY, any_yes).await == Ok(true) {
                    standing.yields.store(true, Relaxed);
                }
            }
        }
    }
}
