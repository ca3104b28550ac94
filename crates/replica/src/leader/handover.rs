//! Giving the leadership away. In order of urgency:
//!
//! 1. this store's disk is stuck, and a follower's is not;
//! 2. this store is stopping, or its replica has diverged or is about to be dropped;
//! 3. this store has been much [slower](crate::pace) than a follower for a while;
//! 4. the map's preferred replica has kept up for a while, which keeps the stores evenly loaded.
//!
//! Between "much slower" and "fast enough to be handed back" lies a wide gap, so it does not flap.

use super::followers::{Follower, Followers};
use crate::context::Context;
use crate::log::Raft;
use crate::peer::Readiness;
use std::time::Duration;
use tablestack_protocol::NodeId;

/// About how many beats go into an heir's usual delay.
const USUAL_BEATS: u32 = 64;
/// No beat of slowness counts as more than this many, so that one hiccup hands nothing over.
const HEAVIEST: f64 = 4.0;

pub(super) struct Handover {
    /// Since when the preferred replica has kept up.
    keeping_up_since: Duration,
    /// The last entry on the leader's own disk, and for how long a follower has been ahead of it.
    own_disk: (u64, Duration),
    /// It grows while this store is much slower than its heir, the faster the worse that is, and else shrinks.
    slow_for: Duration,
    /// The heir's delay, as a running mean.
    heirs_usual: Duration,
    attempt: Option<Attempt>,
    /// An attempt holds up all calls, so after one that failed they are let through for a while.
    not_before: Duration,
    must_resign: bool,
}

struct Attempt {
    to: NodeId,
    /// The heir may have been waiting for patches. Calls go on until it has run the log up to here.
    warm_up_to: Option<u64>,
    until: Duration,
    /// Whether the calls in flight are answered first.
    orderly: bool,
    invited: bool,
}

fn is_about_as_fast(cx: &Context, delay: Duration, as_this: Duration) -> bool {
    delay <= 2 * as_this + cx.config.slow_margin * 2 / 3
}

impl Handover {
    pub fn new(cx: &Context) -> Handover {
        Handover {
            keeping_up_since: cx.now,
            own_disk: (0, Duration::ZERO),
            slow_for: Duration::ZERO,
            heirs_usual: Duration::ZERO,
            attempt: None,
            not_before: cx.now,
            must_resign: false,
        }
    }

    /// While it is, nothing more is logged.
    pub fn is_under_way(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.warm_up_to.is_none())
    }

    pub fn has_heir(&self) -> bool {
        self.attempt.is_some()
    }

    /// Whether the leader must step down without an heir, and leave the rest to an ordinary election.
    pub fn must_resign(&self) -> bool {
        self.must_resign
    }

    /// No heir is chosen until the generation has `settled`, since an invitation skips the pre-vote,
    /// which is how the others would otherwise be sure to know of that generation.
    pub fn poll(&mut self, cx: &mut Context, raft: &mut Raft, followers: &Followers, settled: bool) {
        let until = cx.now + cx.config.election / 2 + cx.pace.delay.min(cx.config.election);
        if let Some(attempt) = &mut self.attempt
            && let Some(index) = attempt.warm_up_to
            && (cx.now >= attempt.until
                || followers.fit(cx).any(|(node, it)| node == attempt.to && it.applied >= index))
        {
            (attempt.warm_up_to, attempt.until) = (None, until);
        }
        if cx.beat {
            if self.attempt.take_if(|attempt| cx.now >= attempt.until).is_some() {
                (self.keeping_up_since, self.not_before) = (cx.now, cx.now + cx.config.election);
            }
            let rescuer = self.rescuer(cx, raft, followers).map(|to| (to, false));
            // With a stuck disk it would never settle.
            self.must_resign = rescuer.is_some() && !settled;
            let may_choose = self.attempt.is_none() && cx.now >= self.not_before;
            if settled
                && let Some((to, orderly)) =
                    rescuer.or_else(|| may_choose.then(|| self.choose(cx, raft, followers))?)
            {
                let warm_up_to = followers.may_be_deferring().then_some(raft.raft_log.committed);
                self.attempt.get_or_insert(Attempt { to, warm_up_to, until, orderly, invited: false });
            }
        }
        let is_due = |attempt: &&mut Attempt| !attempt.invited && attempt.warm_up_to.is_none();
        let Some(attempt) = self.attempt.as_mut().filter(is_due) else { return };
        let last = raft.raft_log.last_index();
        let caught_up = followers.fit(cx).any(|(node, it)| node == attempt.to && it.acknowledged == last);
        if caught_up && (!attempt.orderly || raft.raft_log.applied == last) {
            attempt.invited = true;
            raft.send_timeout_now(attempt.to.0.into());
        }
    }

    /// A follower that has long had what the leader's own disk has not.
    fn rescuer(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let persisted = raft.raft_log.persisted;
        let ahead = followers.fit(cx).find(|(_, follower)| follower.acknowledged > persisted);
        let stuck = ahead.is_some() && self.own_disk.0 == persisted;
        self.own_disk = (persisted, if stuck { self.own_disk.1 + cx.config.beat } else { Duration::ZERO });
        ahead.filter(|_| self.own_disk.1 >= cx.config.election).map(|(node, _)| node)
    }

    /// Whom to hand over to, if anybody, and whether in good order.
    fn choose(&mut self, cx: &mut Context, raft: &Raft, followers: &Followers) -> Option<(NodeId, bool)> {
        let deserving = self.deserving(cx, raft, followers);
        let Some((heir, its)) = heir(cx, raft, followers) else {
            self.slow_for = Duration::ZERO;
            return None;
        };
        if raft.store().state.diverged {
            return Some((heir, false));
        }
        if cx.leaving || raft.store().members.leaver() == Some(cx.node) {
            return Some((heir, true));
        }
        self.weigh_slowness(cx, its.standing.delay());
        if self.slow_for >= cx.config.slow_patience {
            tracing::info!(delay = ?cx.pace.delay, "this store is slow; handing a partition to store {heir}");
            cx.pace.shun(cx.now);
            return Some((heir, false));
        }
        deserving.map(|preferred| (preferred, true))
    }

    /// Busy stores' delays leap about, so an heir is not believed to be faster than it usually is.
    fn weigh_slowness(&mut self, cx: &Context, heirs: Duration) {
        self.heirs_usual = (self.heirs_usual * (USUAL_BEATS - 1) + heirs) / USUAL_BEATS;
        let bearable = 3 * heirs.max(self.heirs_usual) + cx.config.slow_margin;
        self.slow_for = match cx.pace.delay.div_duration_f64(bearable.max(Duration::from_millis(1))) {
            ..=1.0 => self.slow_for.saturating_sub(cx.config.beat),
            times => self.slow_for + cx.config.beat.mul_f64((times - 1.0).clamp(1.0, HEAVIEST)),
        };
    }

    /// The preferred replica, if it has kept up for long enough.
    fn deserving(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let preferred = *raft.store().members.replicas.first()?;
        let is_fit = followers.fit(cx).any(|(node, Follower { standing, .. })| {
            node == preferred
                && standing.readiness == Readiness::Willing
                && is_about_as_fast(cx, standing.delay(), cx.pace.delay)
        });
        if !is_fit || !followers.keeps_up(cx, preferred) {
            self.keeping_up_since = cx.now;
        }
        (cx.since(self.keeping_up_since) >= cx.config.hand_back).then_some(preferred)
    }
}

/// Of the followers that could take over at once, the first in the map that is not slow.
fn heir<'a>(cx: &Context, raft: &Raft, followers: &'a Followers) -> Option<(NodeId, &'a Follower)> {
    let members = &raft.store().members;
    let able = || {
        let staying = followers.fit(cx).filter(|(_, it)| it.standing.readiness != Readiness::Leaving);
        staying.filter(|&(node, _)| followers.keeps_up(cx, node) && members.leaver() != Some(node))
    };
    let fastest = able().map(|(_, it)| it.standing.delay()).min()?;
    able().min_by_key(|(node, it)| {
        let rank = members.replicas.iter().position(|voter| voter == node);
        (!is_about_as_fast(cx, it.standing.delay(), fastest), it.standing.readiness, rank)
    })
}
