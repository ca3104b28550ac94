//! Leadership transfer (Ongaro's thesis, 2014, section 3.10). The leader stops logging, waits until the *transferee*
//! has its whole log, and invites it with `TimeoutNow` to stand at once. The reasons, in order of urgency:
//!
//! 1. this store's disk is stuck, and a follower's is not;
//! 2. this store is stopping, or its replica has diverged or is about to be dropped;
//! 3. this store has been much [slower](crate::pace) than a follower for a while, or its entries have been
//!    slow to reach any follower, or it stutters or is starved of CPU while a follower is steady;
//! 4. this store does not hear the partition's learner, though that is up;
//! 5. the map's preferred replica has kept up for a while, which keeps the stores evenly loaded.
//!
//! Load is no reason, since it would follow the leadership. Between "much slower" and "fast enough to lead again" lies a wide gap,
//! so the leadership does not flap.

use super::followers::{Follower, Followers};
use crate::context::Context;
use crate::log::Raft;
use crate::peer::Readiness;
use std::time::Duration;
use tablestack_wire::NodeId;

/// About how many beats go into a transferee's usual delay.
const USUAL_BEATS: u32 = 64;
/// Most delays of a shared machine pass within seconds, and cost callers only as much as they are long. So a beat of slowness
/// counts in full at this delay, and for more or less in proportion, up to [`HEAVIEST`].
const FULL_DELAY: Duration = Duration::from_millis(400);
const HEAVIEST: f64 = 4.0;
/// It counts for at least this much while calls gather. Other callers wait for each commit, so it then counts at least in full.
const LIGHTEST: f64 = 0.2;
/// A busy leader's commit may take this much longer than its store's delay, since it waits for followers that are busy too.
const BUSY_COMMIT: Duration = Duration::from_millis(200);

pub(super) struct LeadershipTransfer {
    /// Since when the preferred replica has kept up.
    keeping_up_since: Duration,
    /// The last entry on the leader's own disk, and for how long a follower has been ahead of it.
    own_disk: (u64, Duration),
    /// Grows while this store is much slower than its transferee, and faster the larger the gap. Otherwise it shrinks.
    slow_for: Duration,
    /// The transferee's delay, as a running mean.
    transferees_usual: Duration,
    attempt: Option<Attempt>,
    /// An attempt holds up all calls, so after one that failed they are let through for a while.
    not_before: Duration,
    must_resign: bool,
}

struct Attempt {
    to: NodeId,
    /// The transferee may have been waiting for deltas. Calls go on until it has run the log up to here.
    warm_up_to: Option<u64>,
    until: Duration,
    /// How much of the log the transferee had, and had run, at the last beat.
    reached: Option<(u64, u64)>,
    /// Whether the calls in flight are answered first.
    orderly: bool,
    /// Whether the invitation has been sent since the last beat.
    invited: bool,
}

impl Attempt {
    /// A slow store's entries are slow to leave it, and a busy transferee is slow to run them. So an attempt goes on for
    /// as long as it gets further. A transferee ignores an invitation until it has run its log, so that is repeated.
    fn on_beat(&mut self, cx: &Context, followers: &Followers) {
        self.invited = false;
        let Some((_, it)) = followers.fit(cx).find(|&(node, _)| node == self.to) else { return };
        let Some((had, had_run)) = self.reached.replace((it.acknowledged, it.applied)) else { return };
        if it.applied > had_run || (self.warm_up_to.is_none() && it.acknowledged > had) {
            self.until = self.until.max(cx.now + cx.config.election);
        }
    }
}

fn is_about_as_fast(cx: &Context, delay: Duration, as_this: Duration) -> bool {
    delay <= 2 * as_this + cx.config.slow_margin * 2 / 3
}

impl LeadershipTransfer {
    pub fn new(cx: &Context) -> LeadershipTransfer {
        LeadershipTransfer {
            keeping_up_since: cx.now,
            own_disk: (0, Duration::ZERO),
            slow_for: Duration::ZERO,
            transferees_usual: Duration::ZERO,
            attempt: None,
            not_before: cx.now,
            must_resign: false,
        }
    }

    /// While a transfer is under way, nothing more is logged.
    pub fn is_under_way(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.warm_up_to.is_none())
    }

    pub fn has_transferee(&self) -> bool {
        self.attempt.is_some()
    }

    /// Whether the leader must step down without a transferee, and leave the rest to an ordinary election.
    pub fn must_resign(&self) -> bool {
        self.must_resign
    }

    /// No transferee is chosen until the configuration has `settled`, since an invitation skips the pre-vote,
    /// which is how the others would otherwise be sure to know of that configuration.
    ///
    /// `held_up` is the age of the oldest entry that has not reached both this disk and a follower's.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        raft: &mut Raft,
        followers: &Followers,
        settled: bool,
        held_up: Duration,
    ) {
        let delay = cx.pace.delay + cx.pace.stutter().unwrap_or_default();
        let until = cx.now + cx.config.election / 2 + delay.min(cx.config.election);
        if let Some(attempt) = &mut self.attempt
            && let Some(index) = attempt.warm_up_to
            && (cx.now >= attempt.until
                || followers.fit(cx).any(|(node, it)| node == attempt.to && it.applied >= index))
        {
            (attempt.warm_up_to, attempt.until) = (None, until);
        }
        if cx.beat {
            self.attempt.iter_mut().for_each(|attempt| attempt.on_beat(cx, followers));
            if self.attempt.take_if(|attempt| cx.now >= attempt.until).is_some() {
                (self.keeping_up_since, self.not_before) = (cx.now, cx.now + cx.config.election);
            }
            let rescuer = self.rescuer(cx, raft, followers).map(|to| (to, false));
            // With a stuck disk the configuration would never settle.
            self.must_resign = rescuer.is_some() && !settled;
            let may_choose = self.attempt.is_none() && cx.now >= self.not_before;
            if settled
                && let Some((to, orderly)) =
                    rescuer.or_else(|| may_choose.then(|| self.choose(cx, raft, followers, held_up))?)
            {
                let warm_up_to = followers.may_be_deferring().then_some(raft.raft_log.committed);
                self.attempt.get_or_insert(Attempt {
                    to,
                    warm_up_to,
                    until,
                    reached: None,
                    orderly,
                    invited: false,
                });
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

    /// A follower to transfer to because the leader's disk is stuck: it has long had entries that this disk lacks.
    fn rescuer(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let persisted = raft.raft_log.persisted;
        let ahead = followers.fit(cx).find(|(_, follower)| follower.acknowledged > persisted);
        let stuck = ahead.is_some() && self.own_disk.0 == persisted;
        self.own_disk = (persisted, if stuck { self.own_disk.1 + cx.config.beat } else { Duration::ZERO });
        ahead.filter(|_| self.own_disk.1 >= cx.config.election).map(|(node, _)| node)
    }

    /// The transferee, if there is a reason to transfer, and whether the calls in flight are to be answered first.
    fn choose(
        &mut self,
        cx: &mut Context,
        raft: &Raft,
        followers: &Followers,
        held_up: Duration,
    ) -> Option<(NodeId, bool)> {
        let deserving = self.deserving(cx, raft, followers);
        let Some((transferee, its)) = transferee(cx, raft, followers) else {
            self.slow_for = Duration::ZERO;
            return None;
        };
        if raft.store().state.diverged {
            return Some((transferee, false));
        }
        if cx.leaving || raft.store().members.leavers().contains(&cx.node) {
            return Some((transferee, true));
        }
        // A ping finds its way through a thin link, or past a store's crowd of clients, long before an entry does.
        let delay = cx.pace.delay.max(held_up.saturating_sub(BUSY_COMMIT));
        // In a busy store, pings and commits wait behind its own work, and long polls look like pauses. Only a delay that
        // comes near to costing an election says more than that.
        let is_only_busy = cx.pace.cpu.is_only_busy_beside(its.standing.cpu);
        // A store that has just given a leadership away is quick only because it is rid of it.
        let would_return = its.standing.readiness == Readiness::Slow;
        let excused = match is_only_busy || would_return {
            true => cx.config.election,
            // The calls of a loaded partition would wait longer for its next leader to run the log.
            false if cx.cadence.is_loaded(&cx.config) => BUSY_COMMIT,
            false => Duration::ZERO,
        };
        self.weigh_slowness(cx, delay, excused, its.standing.delay());
        if self.slow_for >= cx.config.slow_timeout {
            tracing::info!(?delay, "this store is slow; transferring a leadership to store {transferee}");
            cx.pace.mark_slow(cx.now);
            return Some((transferee, false));
        }
        // If all stores are starved, all have paused. And under a load that makes any leader stutter, all are soon
        // marked slow. In neither case is there a steady transferee.
        let is_steady = !its.standing.has_paused && its.standing.readiness == Readiness::Willing;
        if let Some(pause) = cx.pace.stutter().filter(|&pause| is_steady && pause > excused) {
            tracing::info!(?pause, "this store stutters; transferring a leadership to store {transferee}");
            cx.pace.mark_slow(cx.now);
            return Some((transferee, false));
        }
        if cx.pace.cpu.is_starved_beside(its.standing.cpu) && is_steady {
            tracing::info!("this store is starved of CPU; transferring a leadership to store {transferee}");
            cx.pace.mark_slow(cx.now);
            return Some((transferee, false));
        }
        let learners = raft.store().members.learners();
        let Some(learner) = learners.max_by_key(|&node| followers.silence_of(cx, node)) else {
            return deserving.map(|preferred| (preferred, true));
        };
        // The map gives up a learner whose store is silent. The preferred replica waits, since it may be the one that is
        // cut off, and the voters take turns.
        if followers.silence_of(cx, learner) < cx.config.unheard_learner {
            return None;
        }
        let next =
            able(cx, raft, followers).map(|(node, _)| node).min_by_key(|&node| (node < cx.node, node))?;
        tracing::warn!(
            "this store does not hear store {learner}, its learner; transferring a leadership to store {next}"
        );
        Some((next, true))
    }

    /// Busy stores' delays vary widely, so a transferee is never taken to be faster than it usually is.
    fn weigh_slowness(&mut self, cx: &Context, own: Duration, excused: Duration, transferees: Duration) {
        self.transferees_usual = (self.transferees_usual * (USUAL_BEATS - 1) + transferees) / USUAL_BEATS;
        let bearable = 3 * transferees.max(self.transferees_usual) + cx.config.slow_margin;
        let lightest = match cx.cadence.has_patient_callers(cx.now) {
            true => LIGHTEST,
            // Its entries are held up, and a transfer will be slow to get through too.
            false if own > cx.pace.delay => HEAVIEST,
            false => 1.0,
        };
        let heaviest = own.div_duration_f64(FULL_DELAY).clamp(lightest, HEAVIEST);
        let beat = |weight: f64| cx.config.beat.mul_f64(weight.min(heaviest));
        let unexcused = own.saturating_sub(excused);
        self.slow_for = match unexcused.div_duration_f64(bearable.max(Duration::from_millis(1))) {
            // Slowness is forgotten slowly, so that a store that stands still again and again gives way too.
            ..=1.0 => self.slow_for.saturating_sub(beat(LIGHTEST)),
            times => self.slow_for + beat((times - 1.0).max(1.0)),
        };
    }

    /// The preferred replica, if it has kept up for long enough.
    fn deserving(&mut self, cx: &Context, raft: &Raft, followers: &Followers) -> Option<NodeId> {
        let preferred = *raft.store().members.replicas.first()?;
        let is_fit = followers.fit(cx).any(|(node, Follower { standing, .. })| {
            node == preferred
                && standing.readiness == Readiness::Willing
                && !standing.cpu.is_starved_beside(cx.pace.cpu)
                && is_about_as_fast(cx, standing.delay(), cx.pace.delay)
        });
        if !is_fit || !followers.keeps_up(cx, preferred) {
            self.keeping_up_since = cx.now;
        }
        (cx.since(self.keeping_up_since) >= cx.config.hand_back).then_some(preferred)
    }
}

/// The followers that could take over at once. A leader whose replica is to be dropped takes a slow one, if it must.
fn able<'a>(
    cx: &Context,
    raft: &Raft,
    followers: &'a Followers,
) -> impl Iterator<Item = (NodeId, &'a Follower)> {
    let leavers = raft.store().members.leavers();
    let is_staying = move |&(node, it): &(NodeId, &Follower)| {
        it.standing.readiness != Readiness::Leaving && !leavers.contains(&node)
    };
    let staying = move || followers.fit(cx).filter(is_staying);
    let takes_slow = leavers.contains(&cx.node) && !staying().any(|(node, _)| followers.keeps_up(cx, node));
    staying().filter(move |&(node, _)| {
        followers.keeps_up(cx, node) || takes_slow && followers.is_as_near_as_it_gets(cx, node)
    })
}

/// Of those, the first in the map that is not slow and has not paused.
fn transferee<'a>(cx: &Context, raft: &Raft, followers: &'a Followers) -> Option<(NodeId, &'a Follower)> {
    let members = &raft.store().members;
    let able = || able(cx, raft, followers);
    let fastest = able().map(|(_, it)| it.standing.delay()).min()?;
    let is_starved = able().any(|(_, it)| cx.pace.cpu.is_starved_beside(it.standing.cpu));
    able().min_by_key(|(node, it)| {
        let rank = members.replicas.iter().position(|voter| voter == node);
        let is_slow = !is_about_as_fast(cx, it.standing.delay(), fastest);
        let is_crowded = is_starved && !cx.pace.cpu.is_starved_beside(it.standing.cpu);
        (is_slow, it.standing.readiness, it.standing.has_paused, is_crowded, rank)
    })
}
