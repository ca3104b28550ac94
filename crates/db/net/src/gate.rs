//! Who is let in, and for how long. All the ports of a store share one [`Gate`].
//!
//! A connection that has proved a credential, by a certificate or by a password, gets a [`Pass`]. Its
//! port serves it [while that is valid](Pass::while_valid), so a revocation ends it at once. What a
//! store spends on connections is counted by credential, so one that is abused crowds out no other.

use crate::Access;
use crate::descriptors::Share;
use crate::standstill::Traffic;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tablestack_wire::Refusal;
use tablestack_wire::limits::{MAX_ARGUMENT_BYTES, MAX_FETCH_BYTES, MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use tablestack_wire::roles::{Credential, Role};
use tokio::sync::{Semaphore, oneshot};

/// Admits and revokes credentials. It is cheap to clone.
#[derive(Clone)]
pub struct Gate(Arc<Shared>);

struct Shared {
    /// Passwords are derived from this, so a store keeps no list of them.
    secret: [u8; 32],
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    revoked: BTreeSet<Credential>,
    holders: BTreeMap<Credential, Holder>,
    passes_given: u64,
    /// The files of those passes that have not been dropped, of other roles than a store's.
    clients: usize,
    /// The files that queries have, which count among those.
    query_files: usize,
    /// The same by credential, but for admins.
    query_files_of: BTreeMap<Credential, usize>,
}

/// The queries of one credential may have at most so many times the files that they leave to others.
const OWN_TO_LEFT: usize = 3;

/// Files that queries have open on this store, until this is dropped.
pub struct QueryFiles {
    count: usize,
    owner: Option<Credential>,
    gate: Gate,
}

struct Holder {
    /// Dropping one of these senders ends its connection.
    passes: BTreeMap<u64, oneshot::Sender<()>>,
    /// How many of those are tunnels.
    tunnels: usize,
    budget: Budget,
}

/// What one credential may have at one store.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// It may have as many tunnels besides. So any client that the far store would admit can get there.
    pub connections: usize,
    /// The open files of its connections and its tunnels together.
    files: usize,
    pub frame_bytes: usize,
    /// The bytes of large frames that may be arriving at once, on all the credential's connections together.
    pub arriving_bytes: usize,
    /// The bytes of large answers that may be unread, on all its connections together. Thousands of honest workers can
    /// be far behind at once, so theirs are bounded only for each connection.
    pub unread_bytes: Option<usize>,
    /// The bytes that are being read from the blob logs at once, on all its connections together.
    pub fetching_bytes: usize,
}

/// What is left of a credential's [`Allowance`] of bytes. Clones share it.
#[derive(Clone)]
pub struct Budget {
    pub arriving: Arc<Semaphore>,
    pub traffic: Arc<Traffic>,
    pub unread: Option<Arc<Semaphore>>,
    pub fetching: Arc<Semaphore>,
}

/// One connection's permission to be served.
pub struct Pass {
    pub credential: Credential,
    pub budget: Budget,
    number: u64,
    is_tunnel: bool,
    revoked: oneshot::Receiver<()>,
    gate: Gate,
}

impl Allowance {
    pub fn of(role: Role) -> Allowance {
        let (share, connections, frame_bytes) = match role {
            Role::Observer => (Some(Share::OBSERVER), 256, MAX_ARGUMENT_BYTES),
            Role::Submitter => (Some(Share::SUBMITTER), 4096, MAX_REQUEST_BYTES),
            // A whole cluster's workers may share one credential.
            Role::Worker | Role::Admin => (Some(Share::WORKER), 65_536, MAX_REQUEST_BYTES),
            Role::Holder => (Some(Share::WORKER), 65_536, MAX_ARGUMENT_BYTES),
            Role::Store => (None, usize::MAX, MAX_FRAME_BYTES),
        };
        let files = share.map_or(usize::MAX, |share| share.at_most(usize::MAX));
        let unread_bytes = match role {
            Role::Observer => Some(128 << 20),
            Role::Submitter => Some(1 << 30),
            Role::Worker | Role::Admin | Role::Store | Role::Holder => None,
        };
        let fetching_bytes = match role {
            Role::Observer => MAX_FETCH_BYTES,
            Role::Submitter | Role::Worker | Role::Admin | Role::Store | Role::Holder => 4 * MAX_FETCH_BYTES,
        };
        Allowance {
            connections: connections.min(files),
            files,
            frame_bytes,
            arriving_bytes: 4 * frame_bytes,
            unread_bytes,
            fetching_bytes,
        }
    }
}

impl Gate {
    /// Stores with the same credential accept the same passwords.
    pub fn new(store: &Access) -> Gate {
        let secret = blake3::derive_key("tablestack passwords", store.key.as_bytes());
        Gate(Arc::new(Shared { secret, state: Mutex::default() }))
    }

    /// Lets in a credential that has been proved.
    pub fn admit(&self, credential: Credential) -> Result<Pass, Refusal> {
        self.admit_as(credential, false)
    }

    /// A tunnel takes a second file, for its far end.
    pub(crate) fn admit_as(&self, credential: Credential, is_tunnel: bool) -> Result<Pass, Refusal> {
        let (allowance, mut state) = (Allowance::of(credential.role), self.state());
        state.check(credential, is_tunnel)?;
        state.passes_given += 1;
        let number = state.passes_given;
        let holder = state.holders.entry(credential).or_insert_with(|| Holder {
            passes: BTreeMap::new(),
            tunnels: 0,
            budget: Budget {
                arriving: Semaphore::new(allowance.arriving_bytes).into(),
                traffic: Arc::default(),
                unread: allowance.unread_bytes.map(|bytes| Semaphore::new(bytes).into()),
                fetching: Semaphore::new(allowance.fetching_bytes).into(),
            },
        });
        let (valid, revoked) = oneshot::channel();
        holder.passes.insert(number, valid);
        holder.tunnels += usize::from(is_tunnel);
        let budget = holder.budget.clone();
        state.clients += client_files(credential.role, is_tunnel);
        Ok(Pass { credential, budget, number, is_tunnel, revoked, gate: self.clone() })
    }

    /// Whether a credential would be let in. This keeps nothing, so it may come before the proof.
    pub fn would_admit(&self, credential: Credential) -> Result<(), Refusal> {
        self.state().check(credential, false)
    }

    /// Counts files that are opened for a query of this role. A store of an earlier release does not name the `owner`.
    pub fn open_for_query(
        &self,
        role: Role,
        owner: Option<Credential>,
        count: usize,
    ) -> Result<QueryFiles, Refusal> {
        let (of_queries, of_all) = match role {
            Role::Admin | Role::Store => (Share::QUERIES, Share::CLIENTS),
            _ => (Share::QUERIES_BUT_ADMINS, Share::CLIENTS_BUT_ADMINS),
        };
        let mut state = self.state();
        let files = state.query_files;
        let owner = owner.filter(|_| !matches!(role, Role::Admin | Role::Store));
        let own = owner.map_or(0, |it| state.query_files_of.get(&it).unwrap_or(&0) + count);
        if of_queries
            .at_most(usize::MAX)
            .checked_sub(files + count)
            .is_none_or(|left| own > OWN_TO_LEFT * left)
            || state.clients + count > of_all.at_most(usize::MAX)
        {
            return Err(Refusal::Full(format!(
                "queries have {files} files of a store open, and its limit on open files allows no more"
            )));
        }
        (state.query_files, state.clients) = (files + count, state.clients + count);
        state.query_files_of.extend(owner.map(|it| (it, own)));
        Ok(QueryFiles { count, owner, gate: self.clone() })
    }

    /// Lets in whoever shows a [password](Gate::password), unless it is wrong or its credential is refused.
    pub fn admit_password(&self, password: &str) -> Option<Pass> {
        let credential = password.rsplit_once('-')?.0.parse().ok()?;
        // Hashes are compared in constant time.
        let is_right =
            blake3::hash(password.as_bytes()) == blake3::hash(self.password(credential).as_bytes());
        is_right.then(|| self.admit(credential).ok())?
    }

    /// What stands for a credential where no certificate can be shown: its id, and a signature of that.
    pub fn password(&self, credential: Credential) -> String {
        let id = credential.to_string();
        format!("{id}-{}", &blake3::keyed_hash(&self.0.secret, id.as_bytes()).to_hex()[..32])
    }

    /// Ends these credentials' connections, and lets them in no more.
    pub fn revoke(&self, credentials: &BTreeSet<Credential>) {
        let mut state = self.state();
        state.revoked.extend(credentials);
        state.holders.retain(|credential, _| !credentials.contains(credential));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a pass takes of the clients' share of files.
fn client_files(role: Role, is_tunnel: bool) -> usize {
    if role == Role::Store { 0 } else { 1 + usize::from(is_tunnel) }
}

impl State {
    fn check(&self, credential: Credential, is_tunnel: bool) -> Result<(), Refusal> {
        if self.revoked.contains(&credential) {
            return Err(Refusal::Revoked(credential));
        }
        let share = if credential.role == Role::Admin { Share::CLIENTS } else { Share::CLIENTS_BUT_ADMINS };
        let files = client_files(credential.role, is_tunnel);
        if files > 0 && self.clients + files > share.at_most(usize::MAX) {
            let clients = self.clients;
            return Err(Refusal::Full(format!(
                "this store has {clients} connections, and its limit on open files allows no more"
            )));
        }
        let allowance = Allowance::of(credential.role);
        let (passes, tunnels) =
            self.holders.get(&credential).map_or((0, 0), |it| (it.passes.len(), it.tunnels));
        let (alike, what) =
            if is_tunnel { (tunnels, "tunnels through") } else { (passes - tunnels, "connections to") };
        if alike >= allowance.connections || passes + tunnels + files > allowance.files {
            return Err(Refusal::Full(format!("{credential} has {alike} {what} this store already")));
        }
        Ok(())
    }
}

impl QueryFiles {
    /// Whether so many are open that none should be kept for later.
    pub fn are_scarce(&self) -> bool {
        self.gate.state().query_files > Share::QUERIES_BUT_ADMINS.at_most(usize::MAX) / 3
    }
}

impl Drop for QueryFiles {
    fn drop(&mut self) {
        let mut state = self.gate.state();
        if let Some((owner, own)) = self.owner.and_then(|it| state.query_files_of.remove_entry(&it)) {
            state.query_files_of.extend((own > self.count).then(|| (owner, own - self.count)));
        }
        state.query_files -= self.count;
        state.clients -= self.count;
    }
}

impl Pass {
    pub fn credential(&self) -> Credential {
        self.credential
    }

    pub fn role(&self) -> Role {
        self.credential.role
    }

    /// Does `work`, and drops it if the credential is revoked first.
    pub async fn while_valid<T>(mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = &mut self.revoked => None,
            outcome = work => Some(outcome),
        }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut state = self.gate.state();
        state.clients -= client_files(self.role(), self.is_tunnel);
        if let Some(holder) = state.holders.get_mut(&self.credential) {
            holder.passes.remove(&self.number);
            holder.tunnels -= usize::from(self.is_tunnel);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tunnels_are_bounded_by_their_own_credentials_allowance_alone() {
        let gate = Gate(Arc::new(Shared { secret: [0; 32], state: Mutex::default() }));
        let [one, other] = [1, 2].map(|number| Credential { role: Role::Observer, number });
        let Allowance { connections, files, .. } = Allowance::of(Role::Observer);
        let fill = |is_tunnel| Vec::from_iter(std::iter::from_fn(|| gate.admit_as(one, is_tunnel).ok()));
        let (tunnels, direct) = (fill(true), fill(false));
        assert_eq!(tunnels.len(), connections.min(files / 2));
        assert_eq!(direct.len(), connections.min(files - 2 * tunnels.len()));
        assert_eq!(gate.state().clients, 2 * tunnels.len() + direct.len());
        assert!(gate.admit_as(other, true).is_ok());
        drop((tunnels, direct));
        assert_eq!(gate.state().clients, 0);
        assert!(gate.admit_as(one, true).is_ok());
    }

    #[test]
    fn a_credential_that_is_only_asked_about_leaves_nothing() {
        let gate = Gate(Arc::new(Shared { secret: [0; 32], state: Mutex::default() }));
        let credential = "observer-0123456789abcdef".parse().unwrap();
        gate.would_admit(credential).unwrap();
        assert!(gate.state().holders.is_empty());
        gate.revoke(&[credential].into());
        assert!(gate.would_admit(credential).is_err());
    }
}
