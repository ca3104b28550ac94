//! The [tickets](tablestack_wire::tickets) that stores have given a client. It stays empty unless teams have directories.

use std::collections::BTreeMap;
use std::mem;
use tablestack_wire::teams::Party;
use tablestack_wire::tickets::{Label, Reach, Reaches, Shown, Ticket};

/// At least so many of the most recently used tickets are kept. Whoever lacks one looks its file up again.
const KEPT: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Wallet {
    recent: BTreeMap<Label, Ticket>,
    older: BTreeMap<Label, Ticket>,
}

impl Wallet {
    pub fn keep(&mut self, label: Label, ticket: Ticket) {
        self.recent.insert(label, ticket);
        if self.recent.len() >= KEPT {
            self.older = mem::take(&mut self.recent);
        }
    }

    /// The tickets for whatever a request reaches for.
    pub fn show(&mut self, acts_for: Option<Party>, request: impl FnOnce(Reaches)) -> Shown {
        let mut tickets = Vec::new();
        if !(self.recent.is_empty() && self.older.is_empty()) {
            request(&mut |reach| {
                if let Reach::Number(subject) = reach {
                    tickets.extend(self.take_out(subject.label()));
                }
            });
            tickets.dedup();
        }
        Shown { tickets, acts_for }
    }

    fn take_out(&mut self, label: Label) -> Option<Ticket> {
        let older = || Some((*self.older.get(&label)?, true));
        let (ticket, is_old) = self.recent.get(&label).map(|&it| (it, false)).or_else(older)?;
        if is_old {
            self.keep(label, ticket);
        }
        Some(ticket)
    }
}
