//! Who may do what.
//!
//! A credential has a [`Role`], and a role has [`Right`]s. Every procedure names the right that it needs,
//! in [the list of them](crate::procedures). A store [checks](Role::check) each request as it comes off
//! the socket, so nothing that is forbidden reaches a partition or its log.

use crate::exchange::Claim;
use crate::procedures::{CallId, CallName};
use crate::wire::Ask;
use crate::{GrantId, Refusal, codec};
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    Read,
    Watch,
    Write,
    Submit,
    Work,
    Administer,
    Replicate,
}

/// What a certificate or a password proves. It is no secret, and is written as `observer-3f9a0c17d2b4e865`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Credential {
    pub role: Role,
    /// From a hash of the public key.
    pub number: u64,
}

/// Revokes a credential for good. It goes into the map, so every store comes to know, and remembers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke(pub Credential);

impl Role {
    pub const ALL: [Role; 5] = [Role::Store, Role::Worker, Role::Submitter, Role::Observer, Role::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Role::Store => "store",
            Role::Worker => "worker",
            Role::Submitter => "submitter",
            Role::Observer => "observer",
            Role::Admin => "admin",
        }
    }

    pub fn may(self, right: Right) -> bool {
        match self {
            Role::Observer => matches!(right, Right::Read | Right::Watch),
            Role::Submitter => matches!(right, Right::Read | Right::Watch | Right::Write | Right::Submit),
            Role::Worker => matches!(right, Right::Read | Right::Write | Right::Work),
            Role::Admin => right != Right::Replicate,
            // It holds the rows, so nothing could be kept from it.
            Role::Store => true,
        }
    }

    pub fn require(self, right: Right) -> Result<(), Refusal> {
        if self.may(right) { Ok(()) } else { Err(Refusal::Forbidden { role: self, right }) }
    }

    pub fn check(self, ask: &Ask) -> Result<(), Refusal> {
        match ask {
            Ask::Call { orders_for, invocation, attachment, .. } => {
                let name = CallName::of(invocation.bytes())?;
                // Anybody may look a path up.
                let only_looks =
                    || attachment.is_empty() && invocation.decode().is_ok_and(|it| it.call.only_looks());
                if name != CallName::Transact || self.may(name.right()) || !only_looks() {
                    self.require(name.right())?;
                }
                check_claim(name, invocation.bytes(), *orders_for)
            }
            Ask::Read { read, .. } => self.require(read.name().right()),
            Ask::Fetch { .. } | Ask::Status { .. } => self.require(Right::Read),
            Ask::Impose(_) => self.require(Right::Administer),
        }
    }
}

/// An exchange, and nothing else, comes with the key of the worker whose grant it names.
fn check_claim(name: CallName, invocation: &[u8], claim: Option<Claim>) -> Result<(), Refusal> {
    let named =
        || codec::decode(invocation).ok().map(|(.., grant): (Option<CallId>, CallName, GrantId)| grant);
    let is_own = |Claim { grant, key }| key.worker() == grant.worker && named() == Some(grant);
    match (name, claim) {
        (CallName::Exchange, Some(claim)) if is_own(claim) => Ok(()),
        (CallName::Exchange, _) | (_, Some(_)) => Err(Refusal::NotYourGrant),
        (_, None) => Ok(()),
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
        role.ok_or("expected store, worker, submitter, observer or admin")
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Right::Read => "read files and the map",
            Right::Watch => "look at jobs, mailboxes and tables",
            Right::Write => "write files or send mail",
            Right::Submit => "submit or steer jobs, or consume mail",
            Right::Work => "run tasks",
            Right::Administer => "change the cluster",
            Right::Replicate => "act as a store",
        })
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
