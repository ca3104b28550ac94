//! Teams, the credentials that belong to them, and the directories that are their own. The map carries them, so every
//! store knows what a caller may reach.

use crate::roles::{Credential, Role};
use crate::{Format, Name, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tablestack_schema::{SECRET, masked};

/// How the names in the root begin that an unsafe recovery gives to directories. Those may have been any team's, so they
/// are closed to all while some team has a directory.
pub const RESCUED: &str = "lost+found-";
/// The team of what is closed to all. No real team's name has a space.
pub const OF_ADMINS: &str = "of admins";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Teams {
    pub rows: BTreeMap<Name, Team>,
    /// A credential never changes its team.
    pub members: BTreeMap<Credential, Name>,
    /// By their names in the root. A team has at most one.
    pub directories: BTreeMap<Name, Directory>,
    /// When a team last got a directory.
    pub closed_at: Time,
    /// It is drawn when the first team gets a directory. A submitter's copy of the map lacks it.
    pub key: Option<TicketKey>,
}

/// A team's share, and its ceilings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Team {
    /// It is at least 1.
    pub weight: u32,
    pub max_slots: Option<u32>,
    pub max_priority: Option<i8>,
    /// For the files in its directory.
    pub max_bytes: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub team: Name,
    /// Whether its files had reached the team's ceiling when they were last counted.
    pub is_full: bool,
}

/// The secret from which [tickets](crate::tickets) are made.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketKey(#[serde(serialize_with = "masked")] pub [u8; 32]);

/// Whose rights a caller or a job has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Party {
    /// Any role but a submitter's. No directory is closed to it.
    Trusted,
    /// The submitters of this team. Those without a team have the empty name.
    Team(Name),
}

/// The tasks that may read each other's files on a worker's disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Realm {
    /// Those of the submitters without a team. Any task may read their files.
    Open,
    /// Those of a team, or those [of admins](OF_ADMINS). A team without a directory may get one while its tasks run.
    Closed(Name),
}

/// The names in the root that are closed to some party.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ClosedNames(BTreeSet<Name>);

/// Why teams' directories keep a request or a task out. It names no path, since anybody may read it in `events`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Bar {
    #[error("/{directory} belongs to team {team}, and only that team and admins may use it")]
    Closed { directory: Name, team: Name },
    /// From format 15 on, the file service refuses this instead.
    #[error(
        "team {team} may keep {max_bytes} bytes in /{directory}, and has no room for more; delete files there, or ask \
         an admin for a higher ceiling"
    )]
    Full { directory: Name, team: Name, max_bytes: u64 },
    #[error(
        "the job can read a directory that is closed to you, so its tasks, logs and values are closed too"
    )]
    Job,
    #[error("it was not opened by its path since a team got a directory; open it again")]
    NoTicket,
}

/// The credentials that have no team count together as one such team.
impl Default for Team {
    fn default() -> Team {
        Team { weight: 1, max_slots: None, max_priority: None, max_bytes: None }
    }
}

impl fmt::Debug for TicketKey {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str(SECRET)
    }
}

impl Party {
    pub fn new(role: Role, team: Name) -> Party {
        if role == Role::Submitter { Party::Team(team) } else { Party::Trusted }
    }

    fn admits_to(&self, directory: &Directory) -> bool {
        !matches!(self, Party::Team(team) if *team != directory.team)
    }
}

impl ClosedNames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains(name) || !self.is_empty() && name.starts_with(RESCUED)
    }
}

/// The name in the root with which a path begins. That of the root is empty.
pub fn top_of(path: &str) -> &str {
    let path = path.strip_prefix('/').unwrap_or(path);
    path.split_once('/').map_or(path, |(top, _)| top)
}

impl Teams {
    pub fn of(&self, credential: Credential) -> Option<(&Name, &Team)> {
        self.rows.get_key_value(self.members.get(&credential)?)
    }

    pub fn party_of(&self, credential: Credential) -> Party {
        Party::new(credential.role, self.members.get(&credential).cloned().unwrap_or_default())
    }

    pub fn directory_of(&self, team: &str) -> Option<&Name> {
        self.directories.iter().find(|(_, it)| it.team == team).map(|(name, _)| name)
    }

    /// The most bytes that the directory with this name may hold.
    pub fn ceiling_of(&self, directory: &str) -> Option<u64> {
        self.rows.get(&self.directories.get(directory)?.team)?.max_bytes
    }

    /// Whether any directory is closed to this party.
    pub fn restricts(&self, party: &Party) -> bool {
        self.require_all(party).is_err()
    }

    /// Guards a path. It may be a bare name in the root. The top of a path decides, since stores follow no links.
    pub fn require_path(&self, party: &Party, path: &str) -> Result<(), Bar> {
        let top = top_of(path);
        if top.starts_with(RESCUED) && self.restricts(party) && Format::in_force().has::<15>() {
            return Err(Bar::Closed { directory: top.into(), team: OF_ADMINS.into() });
        }
        self.directories.get_key_value(top).map_or(Ok(()), |it| require_open(party, it))
    }

    pub fn closed_to(&self, party: &Party) -> ClosedNames {
        let closed = self.directories.iter().filter(|(_, it)| !party.admits_to(it));
        ClosedNames(closed.map(|(name, _)| name.clone()).collect())
    }

    /// Guards a path with all that lies below it.
    pub fn require_tree(&self, party: &Party, path: &str) -> Result<(), Bar> {
        if path == "/" { self.require_all(party) } else { self.require_path(party, path) }
    }

    fn require_all(&self, party: &Party) -> Result<(), Bar> {
        self.directories.iter().try_for_each(|it| require_open(party, it))
    }

    /// Before format 15: guards a path that is to get at least so many more bytes.
    pub fn require_room(&self, party: &Party, path: &str, bytes: u64) -> Result<(), Bar> {
        let Some((name, Directory { team, is_full })) = self.directories.get_key_value(top_of(path)) else {
            return Ok(());
        };
        match self.ceiling_of(name) {
            Some(max_bytes) if *party != Party::Trusted && (*is_full || bytes > max_bytes) => {
                Err(Bar::Full { directory: name.clone(), team: team.clone(), max_bytes })
            }
            _ => Ok(()),
        }
    }

    /// Guards what a job's tasks have printed, returned or named. The viewer must be able to read all that the job can.
    pub fn require_job(&self, viewer: &Party, job: &Party) -> Result<(), Bar> {
        let is_open = self.directories.values().all(|it| viewer.admits_to(it) || !job.admits_to(it));
        is_open.then_some(()).ok_or(Bar::Job)
    }

    /// That of a party's tasks, if any directory is closed.
    pub fn realm_of(&self, party: &Party) -> Option<Realm> {
        (!self.directories.is_empty()).then(|| match party {
            Party::Trusted => Realm::Closed(Name::new_static(OF_ADMINS)),
            Party::Team(team) if team.is_empty() => Realm::Open,
            Party::Team(team) => Realm::Closed(team.clone()),
        })
    }

    /// A restored cluster gives out its numbers again, so the earlier tickets must end.
    pub fn restored(&self, now: Time) -> Teams {
        let renew = |TicketKey(key)| TicketKey(blake3::keyed_hash(&key, &now.0.to_le_bytes()).into());
        Teams { key: self.key.map(renew), closed_at: self.closed_at.min(now), ..self.clone() }
    }
}

fn require_open(party: &Party, (name, directory): (&Name, &Directory)) -> Result<(), Bar> {
    match party.admits_to(directory) {
        true => Ok(()),
        false => Err(Bar::Closed { directory: name.clone(), team: directory.team.clone() }),
    }
}
