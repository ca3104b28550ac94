//! What `drain`, `remove` and `settle` wait for. Each wait fails once nothing has moved for the timeout.

use crate::survey::{self, Survey};
use crate::{Exit, Global};
use std::time::Duration;
use std::time::Instant;
use tablestack_client::{Client, Error};
use tablestack_protocol::PartitionId;
use tablestack_protocol::cluster::{ClusterMap, GetMap, Health, Store};
use tablestack_protocol::holders::HolderRefusal;
use tablestack_protocol::procedure::Call;

pub(super) const POLL: Duration = Duration::from_millis(200);
/// How often the stores are asked whether replicas are moving.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Waits until the map has none of something. It gives up only while nothing at all is moving.
pub async fn await_none(
    global: &Global,
    client: &Client,
    what: &str,
    count: impl Fn(&ClusterMap) -> usize,
) -> anyhow::Result<()> {
    let (mut told, mut moving_at, mut looked_at, mut wanted) = (0, Instant::now(), Instant::now(), None);
    loop {
        let map = client.read(PartitionId::MAP, GetMap).await?;
        let left = count(&map);
        if left == 0 {
            return Ok(());
        }
        if std::mem::replace(&mut told, left) != left {
            eprintln!("{what}: {left}");
            moving_at = Instant::now();
        }
        if looked_at.elapsed() >= LOOK_EVERY.min(client.timeout()) {
            let survey = Survey::take(&global.access()?, global.timeout).await?;
            let (is_copying, wanted_now) = progress_of_replicas(&survey);
            looked_at = Instant::now();
            if (std::mem::replace(&mut wanted, wanted_now) != wanted_now) | is_copying {
                moving_at = looked_at;
            } else if moving_at.elapsed() > client.timeout() {
                let advice = match wanted {
                    Some(_) => {
                        "replicas that are to stay have damage, which their stores' logs name. The others are \
                                kept until it is mended, or `tablestack replicas set` raises the number again"
                    }
                    None => {
                        "see `tablestack status`; a replica needs a majority to copy from, and a store to go to"
                    }
                };
                return Err(Exit::Failed.because(format!("{what}: {left}, and nothing is moving; {advice}")));
            }
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Whether a leader is filling a learner, or a replica that is to stay is reading back and has met no damage. And how much
/// damage such replicas have yet to mend, if any is reading.
fn progress_of_replicas(survey: &Survey) -> (bool, Option<u64>) {
    let (mut is_copying, mut wanted) = (false, None);
    for partition in survey.partitions.iter().filter(|partition| partition.leader.is_some()) {
        let stayers =
            Vec::from_iter(survey.map.partitions[&partition.partition_id].stayers().map(Store::name_of));
        for replica in &partition.replicas {
            let lacking = replica.wanted_values.filter(|_| stayers.iter().any(|name| *name == replica.node));
            is_copying |= replica.role == "learner" && replica.lag.is_some() && !replica.leaderless
                || lacking == Some(0);
            wanted = lacking.map(|count| count + wanted.unwrap_or(0)).or(wanted);
        }
    }
    (is_copying, wanted)
}

/// The count comes with a number that changes with any finer progress.
pub async fn await_volumes(
    client: &Client,
    advice: &str,
    count: impl AsyncFn() -> anyhow::Result<(u64, u64)>,
) -> anyhow::Result<()> {
    let (mut last, mut changed_at) = ((0, 0), Instant::now());
    loop {
        let now @ (left, _) = count().await?;
        if left == 0 {
            return Ok(());
        }
        if last.0 != left {
            eprintln!("volumes left to move: {left}");
        }
        if std::mem::replace(&mut last, now) != now {
            changed_at = Instant::now();
        } else if changed_at.elapsed() > client.timeout() {
            let why = format!("volumes left to move: {left}, and nothing is moving; {advice}");
            return Err(Exit::Failed.because(why));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Waits until no replica is looking for bytes, since a drained store may have the last good copy among its leftovers.
pub async fn await_bytes(global: &Global) -> anyhow::Result<()> {
    let (mut told, mut changed_at) = (None, Instant::now());
    loop {
        let survey = Survey::take(&global.access()?, global.timeout).await?;
        let replicas = survey.partitions.iter().flat_map(|partition| &partition.replicas);
        let wanted = replicas.clone().filter_map(|it| it.wanted_values).reduce(|sum, more| sum + more);
        let is_up =
            |name: &str| survey.map.members().any(|(_, it)| it.name == name && it.health == Health::Up);
        let all_have_said =
            !survey.partitions.is_empty() && replicas.clone().all(|it| it.lag.is_some() || !is_up(&it.node));
        if all_have_said && wanted.is_none() {
            return Ok(());
        }
        let wanted = wanted.unwrap_or(0);
        if told.replace(wanted) != Some(wanted) {
            eprintln!("replicas are verifying or fetching their bytes; known to be missing: {wanted}");
            changed_at = Instant::now();
        }
        if !all_have_said && wanted == 0 && changed_at.elapsed() > global.timeout {
            return Err(
                Exit::Unavailable.because(format!("the nodes are still needed: {}", survey.summary()))
            );
        }
        if wanted > 0 && changed_at.elapsed() > global.timeout {
            return Err(Exit::Failed.because(
                "keep the nodes, since replicas lack bytes of which a store that does not answer may have the \
                 last good copy; start it, or give those bytes up with `node remove --accept-data-loss`",
            ));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Waits until `status` would exit with 0.
pub async fn await_safety(global: &Global) -> anyhow::Result<()> {
    let (mut last, mut changed_at) = (None::<(u64, _, _)>, Instant::now());
    loop {
        let mut survey = Survey::take(&global.access()?, global.timeout).await?;
        survey.confirm(global).await;
        if survey.health == survey::Health::Healthy {
            return Ok(());
        }
        let replicas = survey.partitions.iter().flat_map(|partition| &partition.replicas);
        let wanted = replicas.filter_map(|it| it.wanted_values).reduce(|sum, more| sum + more);
        let now = (survey.volumes.unsettled, survey.volumes.progress, wanted);
        if last.is_none_or(|(unsettled, ..)| unsettled != now.0) {
            eprintln!("not yet at rest: {}", survey.summary());
        }
        // A replica that has found nothing missing is still reading.
        if last.replace(now) != Some(now) || wanted == Some(0) {
            changed_at = Instant::now();
        } else if changed_at.elapsed() > global.timeout {
            let why = format!("not yet at rest, and nothing is moving: {}", survey.summary());
            return Err(Exit::Failed.because(why));
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Changes a node's state. Partition 0 hears a little later than this command that a drain has ended.
pub async fn once_drained(client: &Client, change: impl Call<Output = ()> + Clone) -> anyhow::Result<()> {
    let started = Instant::now();
    loop {
        match client.call(PartitionId::MAP, change.clone()).await {
            Err(Error::Refused(refusal))
                if matches!(refusal.named(), Some(HolderRefusal::StillNeeded(_)))
                    && started.elapsed() < client.timeout() => {}
            outcome => return Ok(outcome?),
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Waits until `node list` shows what partition 0 has committed. A store tells of a map only once it has saved it.
pub async fn await_news(global: &Global, client: &Client) -> anyhow::Result<()> {
    let (version, started) = (client.read(PartitionId::MAP, GetMap).await?.version, Instant::now());
    while Survey::take(&global.access()?, global.timeout).await?.map.version < version
        && started.elapsed() < global.timeout
    {
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}
