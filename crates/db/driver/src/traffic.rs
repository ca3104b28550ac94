//! The blocks that a process is moving, and how promptly each holder has answered.
//!
//! A request that waits long says nothing by itself. If most other holders are prompt meanwhile, its holder *lags*. If most
//! are late too, the process is under *strain*: its own link is slow, or all links are full.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tablestack_wire::Name;
use tablestack_wire::rates::Direction;
use tokio::time::Instant;

/// A holder that lags has taken this many times as long as others.
const SLOWER: u32 = 4;
/// A holder is named only if most others at their best are this many times as quick as it is at its best.
const FAR_QUICKER: f64 = 10.0;
/// Strain takes requests that have waited for so long, and so many bytes that wait.
const LATE: Duration = Duration::from_millis(250);
const LEAST_BACKLOG: usize = 1 << 20;
const DIRECTIONS: [Direction; 2] = [Direction::Sending, Direction::Receiving];

#[derive(Default)]
pub(crate) struct Traffic {
    last_id: u64,
    waiting: BTreeMap<u64, Request>,
    /// The latest answer from each address.
    answers: BTreeMap<(Direction, Name), Answer>,
    /// The bytes that each address has confirmed or sent since they were last [taken](Traffic::take_moved).
    moved: BTreeMap<(Direction, Name), u64>,
}

struct Request {
    direction: Direction,
    address: Name,
    bytes: usize,
    began: Instant,
}

struct Answer {
    at: Instant,
    took: Duration,
    /// Its bytes and those of earlier answers, which are forgotten by a factor of e each second.
    recent_bytes: f64,
    /// The most bytes a second that one request has made, which is forgotten by a factor of e each minute.
    best_pace: f64,
}

impl Answer {
    fn bytes_a_second(&self) -> f64 {
        self.recent_bytes * (-self.at.elapsed().as_secs_f64()).exp()
    }

    fn best_pace(&self) -> f64 {
        self.best_pace * (-self.at.elapsed().as_secs_f64() / 60.0).exp()
    }
}

/// Says which addresses are those of other machines. The way to the process's own machine is no measure of anything.
pub(crate) type IsRemote<'a> = &'a dyn Fn(&Name) -> bool;

impl Traffic {
    pub fn begin(&mut self, direction: Direction, address: Name, bytes: usize) -> u64 {
        self.last_id += 1;
        self.waiting.insert(self.last_id, Request { direction, address, bytes, began: Instant::now() });
        self.last_id
    }

    pub fn end(&mut self, id: u64, has_succeeded: bool) {
        if let Some(Request { direction, address, bytes, began }) = self.waiting.remove(&id)
            && has_succeeded
        {
            let (key, at) = ((direction, address), Instant::now());
            let recent_bytes = bytes as f64 + self.answers.get(&key).map_or(0.0, Answer::bytes_a_second);
            let pace = bytes as f64 / (at - began).max(Duration::from_millis(1)).as_secs_f64();
            let best_pace = pace.max(self.answers.get(&key).map_or(0.0, Answer::best_pace));
            self.answers.insert(key.clone(), Answer { at, took: at - began, recent_bytes, best_pace });
            *self.moved.entry(key).or_default() += bytes as u64;
        }
    }

    /// Whether the holder lags with a request that it has had `since`.
    pub fn lags(&self, direction: Direction, address: &Name, since: Instant, is_remote: IsRemote) -> bool {
        // A block that is sent again goes to all its holders again, which is worth it only to leave a long queue.
        if direction == Direction::Sending && self.catches_up_within_a_second(direction, address) {
            return false;
        }
        let is_other = |other: &Name| other != address && is_remote(other);
        let limit = since.elapsed() / SLOWER;
        // A writer's backlog makes all holders late at first. What counts is that the others have since caught up.
        let answer_limit = if direction == Direction::Sending { Duration::MAX } else { limit };
        let (prompt, late) = self.poll(direction, since, [answer_limit, limit], &is_other);
        prompt > 2 * late
    }

    /// Whether a holder's quickest save since this was last asked has come near the median holder's. The quickest has stood in
    /// no queue, and met no stall.
    pub fn take_quickness(&mut self, address: &Name, is_remote: IsRemote) -> bool {
        let own = self.answers.get_mut(&(Direction::Sending, address.clone()));
        let own = own.map_or(0.0, |answer| std::mem::take(&mut answer.best_pace));
        let is_measure = |(direction, other): &(Direction, Name)| {
            *direction == Direction::Sending && other != address && is_remote(other)
        };
        let others = self.answers.iter().filter(|(key, _)| is_measure(key)).map(|(_, it)| it.best_pace());
        let (far_quicker, rest): (Vec<_>, Vec<_>) = others.partition(|&pace| pace > own * FAR_QUICKER);
        far_quicker.len() <= rest.len()
    }

    pub fn has_received(&self, since: Instant, is_remote: IsRemote) -> bool {
        let mut answers = self.answers.iter().filter(|(_, answer)| answer.at > since);
        answers.any(|((direction, address), _)| *direction == Direction::Receiving && is_remote(address))
    }

    fn catches_up_within_a_second(&self, direction: Direction, address: &Name) -> bool {
        let waiting = self.waiting.values().filter(|it| it.direction == direction && it.address == *address);
        let rate = self.answers.get(&(direction, address.clone())).map_or(0.0, Answer::bytes_a_second);
        waiting.map(|it| it.bytes as f64).sum::<f64>() < rate
    }

    /// The direction in which the process is under strain, by what has happened `since`. A machine that has lately been found
    /// slow has few tasks, so for such a suspect one late holder is enough.
    pub fn strain(&self, since: Instant, is_suspect: bool, is_remote: IsRemote) -> Option<Direction> {
        let backlog = |direction| -> usize {
            let waiting =
                self.waiting.values().filter(|it| it.direction == direction && is_remote(&it.address));
            waiting.map(|it| it.bytes).sum()
        };
        let (bytes, direction) = DIRECTIONS.map(|it| (backlog(it), it)).into_iter().max()?;
        let (prompt, late) = self.poll(direction, since, [LATE; 2], is_remote);
        (late > prompt && (is_suspect || bytes >= LEAST_BACKLOG && late > 1)).then_some(direction)
    }

    /// The bytes that have gone to other machines, and come from them.
    pub fn take_moved(&mut self, is_remote: IsRemote) -> [u64; 2] {
        let moved = std::mem::take(&mut self.moved);
        DIRECTIONS.map(|direction| {
            moved
                .iter()
                .filter(|((it, address), _)| *it == direction && is_remote(address))
                .map(|it| it.1)
                .sum()
        })
    }

    /// How many holders have answered `since` and are not late, and how many are late: their last answer has taken
    /// `answer_limit`, or a request has waited for `wait_limit`.
    fn poll(
        &self,
        direction: Direction,
        since: Instant,
        [answer_limit, wait_limit]: [Duration; 2],
        counts: IsRemote,
    ) -> (usize, usize) {
        let answers = self.answers.iter().filter(|((it, _), answer)| *it == direction && answer.at >= since);
        let overdue =
            self.waiting.values().filter(|it| it.direction == direction && it.began.elapsed() >= wait_limit);
        let votes = (answers.map(|((_, address), answer)| (address, answer.took >= answer_limit)))
            .chain(overdue.map(|it| (&it.address, true)))
            .filter(|(address, _)| counts(address));
        let late = BTreeSet::from_iter(votes.clone().filter(|&(_, is_late)| is_late).map(|it| it.0));
        (votes.filter(|(address, _)| !late.contains(address)).count(), late.len())
    }
}
