//! Steering a running job, and the teams that share a cluster. The calls about a whole job or a team go to the map partition.
//! All of this is since format 14.

use crate::outside::COPIES;
use crate::roles::Credential;
use crate::teams::{Team, TicketKey};
use crate::{JobId, Name, Path};
use serde::{Deserialize, Serialize};
use tablestack_wire::refusals;

pub const MAX_TEAMS: usize = 256;
/// All the credentials that have ever joined a team. Every map carries them.
pub const MAX_MEMBERS: usize = 4096;
pub const MAX_WEIGHT: u32 = 1000;
pub const MAX_TEAM_NAME_BYTES: usize = 64;
pub const PRIORITIES: std::ops::RangeInclusive<i8> = -100..=100;

/// What decides when a job's tasks start, besides the tasks themselves. Each of the job's partitions has a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steering {
    /// The team of the job's owner. It is empty if there is none.
    pub team: Name,
    /// That team's weight and ceilings.
    pub terms: Team,
    pub paused: bool,
    /// The priority that replaces those of the job's tasks.
    pub priority: Option<i8>,
    /// How often all this has changed.
    pub version: u32,
}

impl Steering {
    /// The priority at which a task runs that has asked for this one.
    pub fn priority_for(&self, asked: i8) -> i8 {
        self.priority.unwrap_or(asked).min(self.terms.max_priority.unwrap_or(i8::MAX))
    }
}

/// Changes a running job. The answer is the new version of its [`Steering`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SteerJob {
    pub job: JobId,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    /// No further task starts. Those that run finish.
    Pause,
    Resume,
    /// The tasks that have not started take this priority, and so do those that are added later.
    Priority(i8),
}

/// Asks one of a job's partitions whether it follows this version of the job's [`Steering`]. It refuses with
/// [`NotYet`](crate::Refusal::NotYet) until it has that, and while a paused job has tasks in workers' reserves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitSteering {
    pub job: JobId,
    pub version: u32,
}

/// Keeps a task of a growing job from starting, or lets it start again. An attempt that has begun goes on. It goes to the
/// task's [home](crate::growing::home).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldTask {
    pub job: JobId,
    pub id: Name,
    pub held: bool,
}

/// Makes a team, or changes those of its terms that are given. The answer is all its terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SetTeam {
    pub name: Name,
    pub weight: Option<u32>,
    pub max_slots: Option<Option<u32>>,
    pub max_priority: Option<Option<i8>>,
    pub max_bytes: Option<Option<u64>>,
    /// A name in the root. The key is drawn at random, and the cluster takes it if it has none yet.
    pub directory: Option<Option<(Name, TicketKey)>>,
}

/// Tells how many bytes have been counted in some teams' directories, by the directories' names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteBytes(pub Vec<(Name, u64)>);

/// Puts a submitter's credential into a team for good, and makes the team if it is new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinTeam {
    pub credential: Credential,
    pub team: Name,
}

pub fn check_team_name(name: &str) -> Result<(), SteeringMisuse> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    let is_good = is_plain && (1..=MAX_TEAM_NAME_BYTES).contains(&name.len());
    is_good.then_some(()).ok_or(SteeringMisuse::TeamName)
}

pub fn check_directory(name: &str) -> Result<(), SteeringMisuse> {
    let path = format!("/{name}");
    let is_good = !name.is_empty() && !name.contains('/') && Path::check(&path).is_ok() && path != COPIES;
    is_good.then_some(()).ok_or(SteeringMisuse::Directory)
}

refusals! {
    pub enum SteeringRefusal as Declined {
        #[error("this needs a newer format; run `tablestack upgrade`")]
        NeedsUpgrade,
        #[error("team {team} may use priorities up to {ceiling}")]
        AboveCeiling { team: Name, ceiling: i8 },
        #[error("the credential belongs to team {0}; issue another")]
        HasTeam(Name),
        #[error("/{directory} belongs to team {team}; `team set {team} --directory none` opens it to all")]
        HasDirectory { team: Name, directory: Name },
    }
}

refusals! {
    pub enum SteeringMisuse as Malformed {
        #[error("a team's name has 1 to {MAX_TEAM_NAME_BYTES} letters, digits, - and _")]
        TeamName,
        #[error("a weight is from 1 to {MAX_WEIGHT}")]
        Weight,
        #[error("a priority is from -100 to 100")]
        Priority,
        #[error("a cluster has at most {MAX_TEAMS} teams, with {MAX_MEMBERS} credentials in all")]
        TooMany,
        #[error("only a submitter's credential can belong to a team")]
        NotASubmitter,
        #[error("a team's directory is a name in the root, such as /vision, and not {COPIES}")]
        Directory,
    }
}
