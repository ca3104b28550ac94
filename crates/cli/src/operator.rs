//! The operator who watches a benchmark: a query every second while it runs, and a few more after it.

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;
use std::time::{Duration, Instant};
use tablestack_net::Access;
use tablestack_sql::client::Client;
use tokio::time::{MissedTickBehavior, interval};

/// Counts the workers whose capacity rows disagree with their leases, or are over their slots.
pub const CAPACITY: &str = "select count(*) from workers w \
    left join (select worker, sum(slots) as leased from leases group by worker) l on l.worker = w.worker \
    where w.busy <> coalesce(l.leased, 0) or w.busy > w.slots";
/// How often each query is timed after the run.
const REPEATS: usize = 11;

pub struct Operator {
    client: Client,
    access: Access,
    patience: Duration,
    during_run: Vec<Duration>,
}

/// `None` where there was nothing to time.
#[derive(Serialize)]
pub struct Timings {
    capacity_during_run: Option<Latencies>,
    capacity: Option<Latencies>,
    point_lookup: Option<Latencies>,
    worker_lookup: Option<Latencies>,
    count_by_state: Option<Latencies>,
}

#[derive(Serialize)]
struct Latencies {
    queries: usize,
    median_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Operator {
    pub async fn connect(access: Access, patience: Duration) -> anyhow::Result<Operator> {
        Ok(Operator {
            client: Client::connect(&access, patience).await?,
            access,
            patience,
            during_run: Vec::new(),
        })
    }

    /// Returns only if a query fails, or finds capacity and leases at odds.
    pub async fn watch(&mut self) -> anyhow::Error {
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            seconds.tick().await;
            let started = Instant::now();
            match self.client.rows(CAPACITY).await {
                Ok(rows) if rows == [[Some("0".into())]] => self.during_run.push(started.elapsed()),
                Ok(rows) => {
                    return anyhow!("the operator's query found workers at odds with their leases: {rows:?}");
                }
                Err(error) => return anyhow!(error).context("the operator's query failed"),
            }
        }
    }

    /// Times queries on the cluster at rest, with all of the job's tasks stored.
    pub async fn timings(mut self, job: &str) -> anyhow::Result<Timings> {
        // Its connection may have been left in the middle of a query.
        self.client = Client::connect(&self.access, self.patience).await?;
        let sample =
            format!("select id, worker from tasks where job = '{job}' order by result limit {REPEATS}");
        let sample = self.client.rows(&sample).await?;
        let quoted =
            |column: usize| sample.iter().flat_map(move |row| &row[column]).map(|it| it.replace('\'', "''"));
        let by_id = |id| format!("select * from tasks where job = '{job}' and id = '{id}'");
        let by_worker = |name| format!("select count(*), avg(run_ms) from tasks where worker = '{name}'");
        Ok(Timings {
            point_lookup: self.time(quoted(0).map(by_id).collect()).await?,
            worker_lookup: self.time(quoted(1).map(by_worker).collect()).await?,
            capacity: self.time(vec![CAPACITY.into(); REPEATS]).await?,
            count_by_state: self
                .time(vec!["select state, count(*) from tasks group by state".into(); REPEATS])
                .await?,
            capacity_during_run: Latencies::of(self.during_run),
        })
    }

    /// How many partitions have had at least half of an even share of the job. A small or slow job uses only a few.
    pub async fn partitions_used(&self, job: &str, even_share: u64) -> anyhow::Result<usize> {
        let query = format!(
            "select 1 from tasks where job = '{job}' group by partition_id having 2 * count(*) >= {even_share}"
        );
        Ok(Client::connect(&self.access, self.patience).await?.rows(&query).await?.len())
    }

    async fn time(&mut self, queries: Vec<String>) -> anyhow::Result<Option<Latencies>> {
        let mut times = Vec::new();
        for query in queries {
            let started = Instant::now();
            let rows = self.client.rows(&query).await.with_context(|| format!("cannot run {query}"))?;
            times.push(started.elapsed());
            ensure!(rows.len() <= 1, "{query} has {} rows", rows.len());
        }
        Ok(Latencies::of(times))
    }
}

impl Latencies {
    fn of(mut times: Vec<Duration>) -> Option<Latencies> {
        times.sort_unstable();
        let last = times.len().checked_sub(1)?;
        let at = |quantile: f64| times[(last as f64 * quantile).ceil() as usize].as_micros() as f64 / 1e3;
        Some(Latencies { queries: times.len(), median_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) })
    }
}
