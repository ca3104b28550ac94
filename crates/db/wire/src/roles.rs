//! Who may do what.
//!
//! A credential has a [`Role`], and a role has [`Right`]s. Every [procedure](crate::procedure) names the right that it
//! needs. A store checks each request as it comes off the socket, so nothing that is forbidden reaches a partition or
//! its log.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Store,
    Worker,
    Submitter,
    Observer,
    Admin,
    Holder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// Every role has it.
    Read,
    /// To look at what others are doing, as with SQL.
    Watch,
    Write,
    /// To start and steer work.
    Submit,
    /// To carry out work.
    Work,
    Administer,
    /// To act as a store.
    Replicate,
    /// To act as a holder.
    Hold,
}

/// What a certificate or a password proves. It is no secret, and is written as `observer-3f9a0c17d2b4e865`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credential {
    pub role: Role,
    /// From a hash of the public key.
    pub number: u64,
}

impl Role {
    pub const ALL: [Role; 6] =
        [Role::Store, Role::Worker, Role::Submitter, Role::Observer, Role::Admin, Role::Holder];

    pub fn name(self) -> &'static str {
        match self {
            Role::Store => "store",
            Role::Worker => "worker",
            Role::Submitter => "submitter",
            Role::Observer => "observer",
            Role::Admin => "admin",
            Role::Holder => "holder",
        }
    }

    pub fn may(self, right: Right) -> bool {
        match self {
            Role::Observer => matches!(right, Right::Read | Right::Watch),
            Role::Submitter => matches!(right, Right::Read | Right::Watch | Right::Write | Right::Submit),
            Role::Worker => matches!(right, Right::Read | Right::Write | Right::Work),
            Role::Admin => !matches!(right, Right::Replicate | Right::Hold),
            Role::Holder => matches!(right, Right::Read | Right::Hold),
            // A store holds the rows, so nothing could be kept from it.
            Role::Store => true,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, Self::Err> {
        let role = Role::ALL.into_iter().find(|role| role.name() == text);
        role.ok_or("expected store, holder, worker, submitter, observer or admin")
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.role, self.number)
    }
}

impl FromStr for Credential {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Credential, Self::Err> {
        let parsed =
            text.split_once('-').filter(|(_, number)| number.len() == 16).and_then(|(role, number)| {
                Some(Credential { role: role.parse().ok()?, number: u64::from_str_radix(number, 16).ok()? })
            });
        parsed.ok_or("expected a credential's id, such as observer-3f9a0c17d2b4e865")
    }
}
