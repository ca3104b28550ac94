//! `tablestack team …`

use crate::global::size;
use crate::spreading::{silent_holders, unaware_partitions, unaware_stores};
use crate::{Global, block_on, output};
use serde_json::json;
use std::str::FromStr;
use tablestack_client::Client;
use tablestack_protocol::cluster::{ClusterMap, GetMap};
use tablestack_protocol::steering::{MAX_WEIGHT, PRIORITIES, SetTeam, check_directory, check_team_name};
use tablestack_protocol::teams::{Team, TicketKey};
use tablestack_protocol::{Name, PartitionId};

/// Give teams their shares, ceilings and directories
///
/// `credentials issue submitter NAME --team TEAM` gives a team its members.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Make a team, or change it. What is not given stays as it is
    Set {
        #[arg(value_parser = name)]
        team: Name,
        /// Teams share slot time in proportion to their weights. A new team has 1
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_WEIGHT)))]
        weight: Option<u32>,
        /// The most slots that its tasks hold at once, or `none`
        #[arg(long, value_name = "N", value_parser = slots)]
        slots: Option<OrNone<u32>>,
        /// The highest priority at which its tasks run, or `none`
        #[arg(long, value_name = "P", allow_negative_numbers = true, value_parser = priority)]
        priority: Option<OrNone<i8>>,
        /// The most that the files in its directory may hold, such as 500G, or `none`
        #[arg(long, value_name = "SIZE", value_parser = bytes)]
        bytes: Option<OrNone<u64>>,
        /// A directory in the root that only the team and admins may use, or `none`. It is made if it is missing
        #[arg(long, value_name = "/NAME", value_parser = directory)]
        directory: Option<OrNone<Name>>,
    },
    /// List the teams. The view `teams` also has what they use
    List,
}

#[derive(Clone, Copy)]
struct OrNone<T>(Option<T>);

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        let Verb::Set { team, weight, slots, priority, bytes, directory } = args.verb else {
            return show(&client, None, global).await;
        };
        client.require_format_14()?;
        let (max_slots, max_priority, max_bytes) =
            (slots.map(|it| it.0), priority.map(|it| it.0), bytes.map(|it| it.0));
        let mut key = TicketKey([0; 32]);
        key.0.chunks_mut(16).for_each(|half| half.copy_from_slice(&client.secret().to_le_bytes()));
        let closes = directory.as_ref().and_then(|it| it.0.clone());
        let directory = directory.map(|it| it.0.map(|name| (name, key)));
        let set = SetTeam { name: team.clone(), weight, max_slots, max_priority, max_bytes, directory };
        client.call(PartitionId::MAP, set).await?;
        await_rights(&client, closes.is_some()).await?;
        if let Some(name) = closes {
            client.files().make_directory(&format!("/{name}").parse()?, true).await?;
        }
        show(&client, Some(team), global).await
    })
}

/// Waits until the stores and partitions go by the teams as they are now. Holders matter only if a directory `closes`.
pub async fn await_rights(client: &Client, closes: bool) -> anyhow::Result<()> {
    let map = client.read(PartitionId::MAP, GetMap).await?;
    // No team has ever had a directory.
    if map.teams.key.is_none() {
        return Ok(());
    }
    let mut unaware = unaware_stores(client, &map, |it| it.version >= map.version).await;
    let is_current = |it: &ClusterMap| {
        let has_none = it.teams.directories.is_empty() && map.teams.directories.is_empty();
        it.version >= map.version || it.teams == map.teams || has_none
    };
    unaware.extend(unaware_partitions(client, &map, is_current).await);
    if closes {
        unaware.extend(silent_holders(client).await?);
    }
    if !unaware.is_empty() {
        tracing::warn!("{} will follow only once back in touch with the others", unaware.join(", "));
    }
    Ok(())
}

async fn show(client: &Client, only: Option<Name>, global: &Global) -> anyhow::Result<()> {
    let ClusterMap { teams, revoked, .. } = client.read(PartitionId::MAP, GetMap).await?;
    let members =
        |name: &Name| teams.members.iter().filter(|(it, of)| *of == name && !revoked.contains(it)).count();
    let directory = |name: &Name| teams.directory_of(name).map(|top| format!("/{top}"));
    let rows = teams.rows.iter().filter(|(name, _)| only.as_ref().is_none_or(|only| only == *name));
    if only
        .iter()
        .any(|it| teams.rows.get(it).is_some_and(|team| team.max_bytes.is_some()) && directory(it).is_none())
    {
        tracing::warn!(
            "the ceiling on bytes is for the team's directory, and it has none; give it one with --directory"
        );
    }
    if global.json {
        let objects =
            Vec::from_iter(rows.map(|(name, Team { weight, max_slots, max_priority, max_bytes })| {
                json!({
                    "team": name, "weight": weight, "max_slots": max_slots, "max_priority": max_priority,
                    "max_bytes": max_bytes, "directory": directory(name), "members": members(name),
                })
            }));
        return match only.and(objects.first()) {
            Some(object) => output::json(object),
            None => output::json(&objects),
        };
    }
    let row = |(name, team): (&Name, &Team)| {
        let (slots, priority) =
            (team.max_slots.map(|it| it.to_string()), team.max_priority.map(|it| it.to_string()));
        let [slots, priority, bytes, directory] =
            [slots, priority, team.max_bytes.map(|it| it.to_string()), directory(name)]
                .map(|it| it.unwrap_or("none".into()));
        [
            name.to_string(),
            team.weight.to_string(),
            slots,
            priority,
            bytes,
            directory,
            members(name).to_string(),
        ]
    };
    output::table(
        ["team", "weight", "max slots", "max priority", "max bytes", "directory", "members"],
        rows.map(row),
    )
}

fn bytes(text: &str) -> Result<OrNone<u64>, String> {
    if text == "none" { Ok(OrNone(None)) } else { Ok(OrNone(Some(size(text)?))) }
}

fn directory(text: &str) -> Result<OrNone<Name>, String> {
    if text == "none" {
        return Ok(OrNone(None));
    }
    let name = text.strip_prefix('/').map_or("", |name| name.strip_suffix('/').unwrap_or(name));
    check_directory(name).map(|()| OrNone(Some(name.into()))).map_err(|error| error.to_string())
}

pub fn name(text: &str) -> Result<Name, String> {
    check_team_name(text).map(|()| text.into()).map_err(|error| error.to_string())
}

fn or_none<T: FromStr>(text: &str) -> Option<OrNone<T>> {
    if text == "none" { Some(OrNone(None)) } else { text.parse().ok().map(|it| OrNone(Some(it))) }
}

fn slots(text: &str) -> Result<OrNone<u32>, &'static str> {
    or_none(text).ok_or("expected a whole number, or none")
}

fn priority(text: &str) -> Result<OrNone<i8>, &'static str> {
    let priority = or_none(text).filter(|OrNone(it)| it.is_none_or(|it| PRIORITIES.contains(&it)));
    priority.ok_or("expected a number from -100 to 100, or none")
}
