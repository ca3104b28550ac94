//! What the map partition knows of the slots that jobs hold.

use crate::allowances::Allowance;
use crate::messages::{JobUse, Party, Standing};
use tablestack_protocol::{Name, PartitionId};
use tablestack_tables::{Tables, Tree};

/// When the shares of slot time were last worked out.
#[derive(Clone, Default, Tables)]
#[variables(name = "share_totals")]
pub(crate) struct Shares {
    /// What each partition last said that its jobs hold and wait for, and at which tick. Only one at which slots are contended says.
    #[table(name = "slot_reports", key(reporter), value(heard_at, jobs))]
    pub reports: Tree<PartitionId, (u64, Vec<JobUse>)>,
    /// How far each team, owner and job is ahead of its rivals.
    #[table(name = "leads", key(party), value(lead, standing))]
    pub leads: Tree<Party, (u64, Standing)>,
    /// The part of each team's ceiling on slots that each partition has.
    #[table(name = "allowances", key(team, grantee), value(allowance))]
    pub allowances: Tree<(Name, PartitionId), Allowance, 51>,
    /// The tick of that reckoning.
    pub reckoned_at: u64,
}
