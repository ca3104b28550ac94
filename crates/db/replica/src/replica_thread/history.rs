//! What a replica thread does about stores, and folders, of another [history](tablestack_wire::history).
//!
//! Two histories never mix. Which of them should go on is for the operator to say, so a store that finds itself on the
//! losing side stops, with all its files.

use super::ReplicaThread;
use crate::peer::Says;
use crate::{Effect, PeerMessage};
use tablestack_wire::cluster::History;

impl ReplicaThread {
    /// Deals with a message from another history, and returns whether it was one.
    pub(super) fn turns_away(&mut self, message: &PeerMessage) -> bool {
        let (cx, heading) = (&mut self.cx, &message.heading);
        if heading.history == cx.history {
            return false;
        }
        let is_foreign = cx.map.is_foreign_to(heading.history);
        let has_leader = cx.since(self.gossip.roll_called_at) <= cx.config.silent_after;
        match &message.says {
            Says::Map(map) if cx.map.is_disowned_by(map) => self.give_way(),
            // That cluster serves and counts on this store, and this store's own does not.
            Says::RollCall(_) if is_foreign && !has_leader => self.give_way(),
            // A first store that was installed anew begins a cluster by itself, and answers its own roll calls.
            Says::RollCall(_) if is_foreign && cx.map.stores.len() == 1 => self.give_way(),
            Says::Map(map) if cx.map.disowns(map) => self.gossip.show(cx, heading.from),
            _ if is_foreign => self.gossip.show(cx, heading.from),
            _ => return false,
        }
        true
    }

    /// Gives way if a log was written in another cluster than the map's, as when the folder has lost its own map.
    pub(super) fn check_log(&mut self, written_in: Option<u64>) {
        self.cx.history = self.cx.history.or(written_in.map(History::at_first));
        if written_in.zip(self.cx.history).is_some_and(|(cluster, history)| cluster != history.bootstrap) {
            self.give_way();
        }
    }

    fn give_way(&mut self) {
        self.is_superseded = true;
        self.replicas.clear();
        self.vacancies.clear();
        self.cx.effects.push(Effect::Superseded);
    }
}
