//! Who a client works for, and so which jobs are the caller's own.

use nix::unistd::{Uid, User};
use std::env;
use tablestack_protocol::Name;
use tablestack_protocol::jobs::Job;
use tablestack_protocol::limits::MAX_ID_BYTES;
use tablestack_protocol::roles::{Credential, Right};

/// A simulated client has neither a credential nor a login name.
#[derive(Clone, Default)]
pub(crate) struct Caller {
    pub credential: Option<Credential>,
    pub user: Option<Name>,
}

impl Caller {
    /// The person who runs this process. One without a login name goes by number, since a job that names nobody is taken
    /// for [one of format 11](tablestack_jobfile::plan::Cutting).
    pub fn here(credential: Option<Credential>) -> Caller {
        let user = || login_name().unwrap_or_else(|| Uid::current().to_string().into());
        Caller { credential, user: credential.map(|_| user()) }
    }

    /// Whether `last` may mean this job. People often share one access file, so the login name must match too, where
    /// both are known. An observer has no jobs and can harm none, so for an observer every job counts.
    pub fn may_mean(&self, job: &Job) -> bool {
        let only_watches = self.credential.is_some_and(|credential| !credential.role.may(Right::Submit));
        only_watches || agree(&self.credential, &job.owner.0) && agree(&self.user, &job.submitted_by)
    }
}

fn agree<T: PartialEq>(one: &Option<T>, other: &Option<T>) -> bool {
    one.is_none() || other.is_none() || one == other
}

/// The name under which this process submits jobs.
pub fn login_name() -> Option<Name> {
    let fits = |name: &String| (1..=MAX_ID_BYTES).contains(&name.len());
    let given = ["USER", "LOGNAME"].into_iter().find_map(|variable| env::var(variable).ok().filter(fits));
    given.or_else(|| Some(User::from_uid(Uid::current()).ok()??.name).filter(fits)).map(Name::from)
}
