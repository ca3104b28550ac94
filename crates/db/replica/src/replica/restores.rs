//! What a replica does about a [cold start](crate::cold_start) from old disks.
//!
//! A *revived* replica has gone on from a backup, in a configuration that had been left behind. Its log contradicts those
//! of the later voters, so it passes for one that has lost its log, though it keeps its files. If the others have a
//! leader without it, it is set aside. Otherwise the operator must choose a history, and the cluster serves nothing.

use super::Replica;
use crate::cold_start::ColdStart;
use crate::context::Context;
use crate::peer::{Kind, Says};
use tablestack_wire::PartitionId;

impl Replica {
    pub fn cold_start(&self) -> ColdStart {
        self.raft.store().state.cold_start
    }

    pub fn is_revived(&self) -> bool {
        self.raft.store().state.revived
    }

    /// Keeps the latest cold start that a replica of this configuration knows of. It is on the disk before any vote or
    /// acknowledgement that follows.
    pub(super) fn note_cold_start(&mut self, start: ColdStart) {
        if start.at > self.cold_start().at && !start.is_revival(self.members()) && !self.is_revived() {
            let log = self.raft.mut_store();
            (log.state.cold_start, log.must_write) = (start, true);
        }
    }

    /// Compares the last cold start with the map.
    pub(super) fn check_for_revival(&mut self, cx: &mut Context) {
        let is_revived = self.is_revived() || self.cold_start().is_revival(self.members());
        let log = self.raft.mut_store();
        if is_revived && log.members.accepts_loss {
            (log.state.revived, log.state.cold_start, log.must_write) = (false, ColdStart::default(), true);
        } else if is_revived && !log.state.revived {
            tracing::error!(
                partition = %self.partition,
                "this replica has gone on from an old copy, and another store knows of a later time; \
                 see `tablestack status`"
            );
            (log.state.revived, log.must_write) = (true, true);
            self.recover_anew(cx);
        }
    }

    /// Whether the partition goes on in another history than this replica's, as the sender shows.
    pub(super) fn is_left_behind_by(&self, says: &Says) -> bool {
        let start = match says {
            Says::Raft(message) if self.is_revived() => {
                let leads = matches!(message.kind, Kind::Append | Kind::Heartbeat);
                return leads && message.sender.configuration >= self.members().configuration;
            }
            Says::Raft(message) => message.sender.cold_start,
            Says::RecoveryResponse(response, _) => response.cold_start,
            _ => return false,
        };
        // The entry that opens a term has no time of its own.
        let (header, index) = (self.database.header(), self.applied());
        let is_dated = self.raft.store().state.term_at(index) == Some(header.term);
        is_dated
            && index <= self.found_on_disk
            && !self.is_revived()
            && !start.is_revival(self.members())
            && start.has_forgotten(index, header.stamp.time)
    }

    /// Whether it has been elected after a cold start, and the map partition may yet show that the two are out of step. A
    /// map partition that is down holds up no other for long.
    pub fn awaits_map_partition(&self, cx: &Context) -> bool {
        let (start, streams, patience) = (self.cold_start(), &self.database.streams, cx.config.silent_after);
        let is_unchecked = streams.in_step_at < start.at && start.end > 0 && !streams.out_of_step;
        let Some(leader) = self.leader.as_ref().filter(|_| is_unchecked) else { return false };
        let (now, led) = (cx.stamp().time, cx.since(leader.elected_at));
        let may_answer = now < start.at.after(patience) || !self.database.is_stalled(PartitionId::MAP);
        self.partition != PartitionId::MAP && start.at <= now.before(led) && led < patience && may_answer
    }
}
