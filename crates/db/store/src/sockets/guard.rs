//! The one place where a store or a holder keeps a client out of [teams' directories](tablestack_wire::teams), and gives
//! it [tickets](tablestack_wire::tickets). That happens before a call is logged, so replicas need not agree on the map.

use crate::node::{Handout, Maps};
use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use tablestack_engine::Application;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::frames::{Ask, Request};
use tablestack_wire::roles::{Credential, Role};
use tablestack_wire::teams::{Bar, Party};
use tablestack_wire::tickets::{Gives, Reach, Shown, Subject};
use tablestack_wire::{Misuse, Refusal, ensure};

/// Each connection has one.
pub struct Guard {
    peer: Credential,
    maps: Arc<Maps>,
    /// A separate holder has none.
    application: Option<&'static Application>,
    /// It came just before the present request.
    shown: Shown,
    last_id: u64,
}

/// What decides which tickets an answer may bring.
#[derive(Default)]
struct Findings {
    bar: Option<Bar>,
    lists_root: bool,
    /// The answer may be a saved one, from before a directory was closed.
    may_be_old: bool,
}

impl Guard {
    pub fn new(peer: Credential, maps: Arc<Maps>, application: Option<&'static Application>) -> Guard {
        Guard { peer, maps, application, shown: Shown::default(), last_id: 0 }
    }

    /// Keeps what a frame shows for the next request, and returns any other frame.
    pub fn take_shown(&mut self, request: Request) -> Option<Request> {
        let Ask::Show(shown) = request.ask else { return Some(request) };
        self.shown = shown;
        None
    }

    /// Refuses a request, or says how the tickets for its answer are made. A call or a read must have been weighed.
    pub fn check(&mut self, Request { id, ask, .. }: &Request) -> Result<Option<Handout>, Refusal> {
        let Shown { tickets, acts_for } = mem::take(&mut self.shown);
        let (is_new, is_submitter) = (*id > self.last_id, self.peer.role == Role::Submitter);
        self.last_id = self.last_id.max(*id);
        let map = (is_submitter || acts_for.is_some()).then(|| self.maps.kept());
        let Some(map) = map.filter(|map| !map.teams.directories.is_empty()) else { return Ok(None) };

        let (teams, tickets, mut found) = (&map.teams, BTreeSet::from_iter(tickets), Findings::default());
        let party = acts_for.filter(|_| !is_submitter).unwrap_or_else(|| teams.party_of(self.peer));
        let has = |subject| !is_submitter || teams.is_covered(subject, &tickets);
        let mut admit = |reach: Reach| {
            found.lists_root |= matches!(reach, Reach::Root);
            found.may_be_old |= matches!(reach, Reach::AnswerFrom(at) if at < teams.closed_at);
            // A closed path is the better reason, since no ticket would help.
            if matches!(found.bar, None | Some(Bar::NoTicket)) {
                // The format in force is the request's, which its client chooses.
                found.bar =
                    map.format().during(|| teams.admit(&party, reach, has)).err().or(found.bar.take());
            }
        };
        ask.reach(&mut admit);
        let procedure = match self.application {
            Some(application) => application.reach(ask, &mut admit)?,
            None => None,
        };
        if let Some(bar) = found.bar.take() {
            return Err(bar.into());
        }
        let Some((application, procedure)) = self.application.zip(procedure).filter(|_| is_submitter) else {
            return Ok(None);
        };
        // Otherwise another request's answer, whose bytes the client may have chosen, could pass for this one's.
        ensure(is_new, Misuse::RepeatedId)?;
        Ok(Some(handout(map, party, found, move |answer, give| {
            application.hand_out(procedure, answer, give)
        })))
    }
}

fn handout(
    map: Arc<ClusterMap>,
    party: Party,
    found: Findings,
    read: impl Fn(&[u8], Gives) + Send + 'static,
) -> Handout {
    Box::new(move |answer| {
        let mut tickets = Vec::new();
        read(answer, &mut |name, subject| {
            let is_withheld = found.lists_root
                && map.format().during(|| map.teams.require_path(&party, name)).is_err()
                || found.may_be_old && matches!(subject, Subject::Directory(_));
            tickets
                .extend(map.teams.ticket(subject).filter(|_| !is_withheld).map(|it| (subject.label(), it)));
        });
        tickets
    })
}
