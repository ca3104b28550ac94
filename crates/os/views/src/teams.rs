//! Teams, with what they use.

use crate::files::namespace::bytes_within;
use crate::services::Services;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_engine::Database;
use tablestack_protocol::teams::{Team, Teams};
use tablestack_protocol::{Name, PartitionId};
use tablestack_sql::view::Wanted;
use tablestack_sql::{Question, Result, view};

view! {
    /// One row for each team.
    TEAMS = "teams", gathered(gather) |row: Row| {
        /// Its name.
        team: Text = &row.name,
        /// Teams share slot time in proportion to this.
        weight: Integer = row.team.weight,
        /// The slots that its running tasks hold.
        slots: Integer = row.slots,
        /// The size of the files in its directory. They are counted only if this is selected.
        bytes: Integer = row.bytes,
        /// Its ceiling on slots.
        max_slots: Integer = row.team.max_slots?,
        /// Its ceiling on priority.
        max_priority: Integer = row.team.max_priority?,
        /// Its ceiling on `bytes`.
        max_bytes: Integer = row.team.max_bytes?,
        /// Whether its directory is taken for full, by the last count.
        is_full: Boolean = row.is_full,
        /// The directory that is its own.
        directory: Text = row.directory.as_ref()?,
        /// The credentials that belong to it, and are not revoked.
        members: Integer = row.members,
    }
}

struct Row {
    name: Name,
    team: Team,
    slots: u64,
    bytes: u64,
    is_full: bool,
    directory: Option<String>,
    members: usize,
}

async fn gather(wanted: &Wanted) -> Result<Vec<Row>> {
    let teams = wanted.snapshot.ask(PartitionId::MAP, AllTeams).await?;
    let busy = match wanted.any_of(&["slots"]) {
        true => wanted.snapshot.ask_work_partitions(SlotsOfTeams).await?,
        false => Vec::new(),
    };
    let mut rows = Vec::new();
    for (name, &team) in teams.rows.iter().filter(|(name, _)| wanted.keys.allow("team", name)) {
        let directory = teams.directory_of(name).map(|top| format!("/{top}"));
        let bytes = match &directory {
            Some(top) if wanted.any_of(&["bytes"]) => bytes_within(wanted, top).await?,
            _ => 0,
        };
        let slots = busy.iter().filter_map(|(_, slots)| slots.get(name)).sum();
        let is_full = teams.directories.values().any(|it| it.team == *name && it.is_full);
        let members = teams.members.values().filter(|&of| of == name).count();
        rows.push(Row { name: name.clone(), team, slots, bytes, is_full, directory, members });
    }
    Ok(rows)
}

/// The teams, without their revoked members.
#[derive(Serialize, Deserialize)]
pub struct AllTeams;

impl Question for AllTeams {
    const NAME: &str = "AllTeams";
    type Answer = Teams;

    fn answer(self, snapshot: &Database) -> Teams {
        let map = snapshot.map();
        let mut teams = map.teams.clone();
        teams.members.retain(|member, _| !map.revoked.contains(member));
        teams
    }
}

/// The busy slots of each team.
#[derive(Clone, Serialize, Deserialize)]
pub struct SlotsOfTeams;

impl Question for SlotsOfTeams {
    const NAME: &str = "SlotsOfTeams";
    type Answer = BTreeMap<Name, u64>;

    fn answer(self, snapshot: &Database) -> Self::Answer {
        let mut slots = BTreeMap::new();
        for part in snapshot.scheduler().parts.values().filter_map(|part| part.open()) {
            *slots.entry(part.steering.team.clone()).or_default() += part.busy_slots;
        }
        slots
    }
}
