//! Answering a partition's report of its slots with its parties' [leads](crate::leads) and [allowances](crate::allowances).

use crate::allowances::{Allowance, Bid, JobAsk, Need, STALE_TICKS};
use crate::leads::{Holding, Rivals, Whole, gain, reckon};
use crate::messages::{JobUse, Party, Standings, Used};
use crate::shares::Shares;
use crate::tables::Jobs;
use std::collections::{BTreeMap, BTreeSet};
use tablestack_engine::{Handle, Sender, Txn};
use tablestack_protocol::jobs::Job;
use tablestack_protocol::steering::Steering;
use tablestack_protocol::{Name, PartitionId};

/// Leads are worked out anew for a report that comes so long after the last reckoning.
const RECKON_EVERY_TICKS: u64 = 2;

impl Handle<Jobs> for Used {
    fn handle(self, jobs: &mut Jobs, txn: &mut Txn, Sender { partition, .. }: Sender) {
        let Used(uses) = self;
        let mut parties = BTreeSet::new();
        for (it, row) in uses.iter().filter_map(|it| Some((it, jobs.rows.get(&it.job)?))) {
            for (party, weight) in parties_of(&row.job) {
                // A party without rivals has no lead.
                if let Some((lead, _)) = jobs.shares.leads.get_mut(&party) {
                    *lead = lead.saturating_add(gain(it.slot_ticks, weight));
                }
                parties.insert(party);
            }
        }
        let allowances = jobs.grant_allowances(txn, partition, &uses);
        match uses.is_empty() {
            true => jobs.shares.reports.remove(&partition),
            false => jobs.shares.reports.insert(partition, (txn.ticks(), uses)),
        };
        if txn.ticks() >= jobs.shares.reckoned_at + RECKON_EVERY_TICKS || jobs.shares.reports.is_empty() {
            jobs.reckon_leads(txn.ticks());
        }
        let standing = |party| jobs.shares.leads.get(&party).map(|&(_, standing)| (party, standing));
        txn.send(
            partition,
            &Standings { parties: parties.into_iter().filter_map(standing).collect(), allowances },
        );
    }
}

/// Each with its weight.
fn parties_of(job: &Job) -> [(Party, u64); 3] {
    let Steering { team, terms, .. } = &job.steering;
    [(Party::Team(team.clone()), terms.weight.into()), (Party::Owner(job.owner), 1), (Party::Job(job.id), 1)]
}

impl Jobs {
    fn reckon_leads(&mut self, ticks: u64) {
        let mut whole = Whole { busy: 0, partitions: 0 };
        let mut groups = BTreeMap::<Option<Party>, Rivals>::new();
        for (_, (_, uses)) in self.shares.reports.iter().filter(|(_, (at, _))| ticks < at + STALE_TICKS) {
            whole.partitions += u64::from(uses.iter().any(|it| it.busy > 0));
            for (it, row) in uses.iter().filter_map(|it| Some((it, self.rows.get(&it.job)?))) {
                whole.busy += it.busy;
                let mut parent = None;
                for (party, weight) in parties_of(&row.job) {
                    let rivals = groups.entry(parent.replace(party.clone())).or_default();
                    let Holding { busy, waits, .. } = rivals.get(&party).copied().unwrap_or_default();
                    rivals.insert(
                        party,
                        Holding { weight, busy: busy + it.busy, waits: waits || it.queued > 0 },
                    );
                }
            }
        }
        let before = std::mem::take(&mut self.shares.leads);
        let lead_of = |party: &Party| before.get(party).map_or(0, |&(lead, _)| lead);
        for (party, lead) in groups.into_values().flat_map(|rivals| reckon(rivals, &whole, lead_of)) {
            self.shares.leads.insert(party, lead);
        }
        self.shares.reckoned_at = ticks;
    }

    fn grant_allowances(&mut self, txn: &Txn, to: PartitionId, uses: &[JobUse]) -> BTreeMap<Name, u64> {
        let mut needs = BTreeMap::<&Name, (Need, Vec<JobAsk>)>::new();
        for (it, row) in uses.iter().filter_map(|it| Some((it, self.rows.get(&it.job)?))) {
            let (need, asks) = needs.entry(&row.job.steering.team).or_default();
            need.held += it.busy + it.reserved;
            need.queued_slots = need.queued_slots.saturating_add(it.queued.saturating_mul(it.width.into()));
            need.width = need.width.max(it.width.into());
            asks.extend(it.asks.iter().map(|&ask| (ask, row.job.owner, it.job)));
        }
        let Shares { allowances, leads, .. } = &mut self.shares;
        let ahead = |owner, job| {
            [Party::Owner(owner), Party::Job(job)]
                .map(|party| leads.get(&party).map_or(0, |it| it.1.ahead_ms))
        };
        let (mut granted, ticks) = (BTreeMap::new(), txn.ticks());
        for (team, terms) in &txn.map().teams.rows {
            let last = allowances.remove(&(team.clone(), to));
            let last = last.as_ref();
            // The partition may use its last allowance until this answer arrives.
            let need = needs.remove(team).or(last.filter(|it| it.slots > 0).map(|_| Default::default()));
            let Some((ceiling, (need, asks))) = terms.max_slots.map(u64::from).zip(need) else { continue };
            let others = allowances.iter_from(&(team.clone(), PartitionId::default()));
            let others = Vec::from_iter(others.map_while(|((of, at), it)| (of == team).then_some((*at, it))));
            let next = if txn.format().has::<15>() {
                let bid = Bid::new(asks, need.held, &ahead, ticks);
                Allowance::next(last, (to, need.held, bid), &others, (ceiling, &ahead), ticks)
            } else {
                Allowance::next_before_15(last, (to, need), &others, ceiling, ticks)
            };
            granted.insert(team.clone(), next.slots);
            allowances.insert((team.clone(), to), next);
        }
        granted
    }
}
