//! Asking the holders and the owners themselves. Partition 0 takes seconds to miss a holder, and an operator who is told
//! that all is well harms the next one at once.

use super::{Health, PATIENCE, Survey, VolumesView};
use crate::Global;
use crate::global::connect;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tablestack_client::Client;
use tablestack_protocol::cluster::{self, GetMap, StoreState};
use tablestack_protocol::holders::{GetProtection, Holder, ListHolders, Protection};
use tablestack_protocol::volumes::Site;
use tablestack_protocol::{Format, HolderId, Name, PartitionId};

/// More than a few racks have, so that their silence is waited for only once.
const CALLED_AT_ONCE: usize = 256;

/// The active holders whose copies the owners count, and that cannot vouch for them now.
#[derive(Default)]
struct RollCall {
    silent: Vec<String>,
    checking: Vec<String>,
    progress: u64,
}

impl RollCall {
    /// A holder has told the owners what it lacks before it answers as checked. So the owners are asked after this.
    async fn take(client: &Client) -> anyhow::Result<RollCall> {
        let mut rows = list(client, PartitionId::MAP).await?;
        rows.retain(|(_, row)| row.state == StoreState::Active && row.health != cluster::Health::Dead);
        let call = async |(holder, row): (HolderId, Holder)| {
            let site = site_of(holder, &row);
            match row.health {
                cluster::Health::Up => {
                    (client.call_roll(&site, PATIENCE.min(client.timeout())).await, row.name)
                }
                _ => (None, row.name),
            }
        };
        Ok(RollCall { progress: progress_of(&rows), ..RollCall::of(rows.into_iter().map(call)).await })
    }

    /// Each call gives a holder's name, and whether it has checked its copies. One that hangs holds up no other.
    async fn of(calls: impl Iterator<Item = impl Future<Output = (Option<bool>, Name)>>) -> RollCall {
        let mut answers: Vec<_> = stream::iter(calls).buffer_unordered(CALLED_AT_ONCE).collect().await;
        answers.sort_unstable();
        let named = |answer| answers.iter().filter(move |it| it.0 == answer).map(|it| it.1.to_string());
        RollCall { silent: named(None).collect(), checking: named(Some(false)).collect(), progress: 0 }
    }

    /// Before format 13 a holder may be of a release that answers at once, checked or not, so what it has reported stands.
    fn enter(self, volumes: &mut VolumesView, format: Format) {
        let checking = &mut volumes.checking_holders;
        checking.retain(|name| !format.has::<13>() && !self.checking.contains(name));
        checking.extend(self.checking);
        (volumes.silent_holders, volumes.progress) = (self.silent, self.progress);
    }
}

impl Survey {
    /// The one test of whether it is safe to go on, and to harm the next node. A survey that has found nothing wrong stays
    /// healthy only if no partition lacks a replica, and the holders and owners say that no volume lacks a copy.
    pub async fn confirm(&mut self, global: &Global) {
        if self.partitions.iter().any(|it| it.health != Health::Healthy) || self.health == Health::Unavailable
        {
            return;
        }
        let (volumes, format) = (&mut self.volumes, self.map.format());
        let confirm = async {
            // A partition that has gone down since the survey must not hold up the answer for a long `--timeout`.
            let client = connect(&global.access()?, global.timeout.min(5 * PATIENCE)).await?;
            require_one_number(&client).await?;
            let roll = RollCall::take(&client).await?;
            volumes.count_anew(&protection(&client, None).await?);
            roll.enter(volumes, format);
            anyhow::Ok(())
        };
        self.volumes.unconfirmed = confirm.await.err().map(|error| error.to_string());
        let lacks_replicas = self.map.partitions.values().any(|it| self.map.lacks_copies(it));
        self.health = if lacks_replicas { Health::Degraded } else { self.volumes.health() };
    }
}

/// An owner hears of a new number of copies later than partition 0, and counts by the old one until then.
async fn require_one_number(client: &Client) -> anyhow::Result<()> {
    let map = client.read(PartitionId::MAP, GetMap).await?;
    let ask =
        async |&owner: &PartitionId| anyhow::Ok((owner, client.read(owner, GetMap).await?.volume_copies()));
    check_numbers(map.volume_copies(), &try_join_all(map.partitions.keys().map(ask)).await?)
}

fn check_numbers(wanted: u16, owners: &[(PartitionId, u16)]) -> anyhow::Result<()> {
    match owners.iter().find(|&&(_, copies)| copies != wanted) {
        Some((owner, copies)) => {
            anyhow::bail!("partition {owner} still counts {copies} of them, and not {wanted}")
        }
        None => Ok(()),
    }
}

pub fn site_of(holder: HolderId, row: &Holder) -> Site {
    Site { holder, address: row.address.clone(), machine: row.machine.clone(), health: row.health }
}

/// A number that changes as long as any of these holders checks or fetches bytes.
pub fn progress_of(holders: &[(HolderId, Holder)]) -> u64 {
    holders.iter().fold(0, |sum, (_, it)| sum.wrapping_add(it.fetched_bytes).wrapping_sub(it.unchecked_bytes))
}

/// All the holders that a partition knows, the stores' too.
pub async fn list(client: &Client, partition: PartitionId) -> anyhow::Result<Vec<(HolderId, Holder)>> {
    let mut all: Vec<(HolderId, Holder)> = Vec::new();
    loop {
        let page = client.read(partition, ListHolders { after: all.last().map(|&(id, _)| id) }).await?;
        if page.is_empty() {
            return Ok(all);
        }
        all.extend(page);
    }
}

/// What each owner says of its volumes.
pub async fn protection(client: &Client, holder: Option<HolderId>) -> anyhow::Result<Vec<Protection>> {
    let owners = Vec::from_iter(client.map().partitions.keys().copied().filter(|&id| id != PartitionId::MAP));
    Ok(try_join_all(owners.into_iter().map(|owner| client.read(owner, GetProtection { holder }))).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silent_holders_among_many_are_waited_for_side_by_side() {
        let call = async |number: usize| {
            let is_dark = number.is_multiple_of(50);
            tokio::time::sleep(if is_dark { PATIENCE } else { PATIENCE / 1_000 }).await;
            ((!is_dark).then_some(true), Name::from(format!("{number:04}")))
        };
        let began = tokio::time::Instant::now();
        let roll = RollCall::of((0..2_000).map(call)).await;
        assert!(began.elapsed() < 2 * PATIENCE);
        assert!(roll.silent.len() == 40 && roll.silent.is_sorted() && roll.checking.is_empty());
    }

    #[test]
    fn an_owner_that_counts_by_an_old_number_confirms_nothing() {
        let owners = |last| [(PartitionId(1), 3), (PartitionId(2), last)];
        assert!(check_numbers(3, &owners(3)).is_ok());
        assert!(
            [1, 5]
                .iter()
                .all(|&old| check_numbers(3, &owners(old)).unwrap_err().to_string().contains("partition 2"))
        );
    }

    #[test]
    fn a_holder_that_reports_verifying_is_cleared_by_its_answer_only_from_format_13_on() {
        let checking_in = |format| {
            let checking_holders = vec!["old".into(), "both".into()];
            let mut volumes = VolumesView { count: 1, checking_holders, ..VolumesView::default() };
            let roll = RollCall { checking: vec!["both".into(), "new".into()], ..RollCall::default() };
            roll.enter(&mut volumes, format);
            volumes.checking_holders
        };
        assert_eq!(checking_in(Format(12)), ["old", "both", "new"]);
        assert_eq!(checking_in(Format(13)), ["both", "new"]);
    }
}
