//! `tablestack team …`

use crate::{Global, block_on, output};
use serde_json::json;
use std::str::FromStr;
use tablestack_protocol::cluster::GetMap;
use tablestack_protocol::steering::{MAX_WEIGHT, PRIORITIES, SetTeam, check_team_name};
use tablestack_protocol::teams::Team;
use tablestack_protocol::{Name, PartitionId};

/// Give teams their shares and ceilings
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
        slots: Option<Ceiling<u32>>,
        /// The highest priority at which its tasks run, or `none`
        #[arg(long, value_name = "P", allow_negative_numbers = true, value_parser = priority)]
        priority: Option<Ceiling<i8>>,
    },
    /// List the teams. The view `teams` also has what they use
    List,
}

#[derive(Clone, Copy)]
struct Ceiling<T>(Option<T>);

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    block_on(async {
        let client = global.client().await?;
        let mut only = None;
        if let Verb::Set { team, weight, slots, priority } = args.verb {
            client.require_format_14()?;
            let (max_slots, max_priority) = (slots.map(|it| it.0), priority.map(|it| it.0));
            client
                .call(PartitionId::MAP, SetTeam { name: team.clone(), weight, max_slots, max_priority })
                .await?;
            only = Some(team);
        }
        let map = client.read(PartitionId::MAP, GetMap).await?;
        let members = |name: &Name| {
            map.teams
                .members
                .iter()
                .filter(|(member, team)| *team == name && !map.revoked.contains(member))
                .count()
        };
        let teams = map.teams.rows.iter().filter(|(name, _)| only.as_ref().is_none_or(|only| only == *name));
        if global.json {
            let objects = Vec::from_iter(teams.map(|(name, Team { weight, max_slots, max_priority })| {
                json!({"team": name, "weight": weight, "max_slots": max_slots, "max_priority": max_priority, "members": members(name)})
            }));
            return match only.and(objects.first()) {
                Some(object) => output::json(object),
                None => output::json(&objects),
            };
        }
        let row = |(name, team): (&Name, &Team)| {
            let [slots, priority] = [team.max_slots.map(i64::from), team.max_priority.map(i64::from)]
                .map(|ceiling| ceiling.map_or("none".into(), |it| it.to_string()));
            [name.to_string(), team.weight.to_string(), slots, priority, members(name).to_string()]
        };
        output::table(["team", "weight", "max slots", "max priority", "members"], teams.map(row))
    })
}

pub fn name(text: &str) -> Result<Name, String> {
    check_team_name(text).map(|()| text.into()).map_err(|error| error.to_string())
}

fn ceiling<T: FromStr>(text: &str) -> Option<Ceiling<T>> {
    if text == "none" { Some(Ceiling(None)) } else { text.parse().ok().map(|it| Ceiling(Some(it))) }
}

fn slots(text: &str) -> Result<Ceiling<u32>, &'static str> {
    ceiling(text).ok_or("expected a whole number, or none")
}

fn priority(text: &str) -> Result<Ceiling<i8>, &'static str> {
    let priority = ceiling(text).filter(|Ceiling(it)| it.is_none_or(|it| PRIORITIES.contains(&it)));
    priority.ok_or("expected a number from -100 to 100, or none")
}
