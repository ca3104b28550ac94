//! Finding out whether this machine is slow, from its [traffic](crate::traffic) and the map partition's word.
//!
//! A machine is slow only if its *best* is far below what the others move *at the same time*. A slow link has a ceiling,
//! whereas a sound machine that stalls is quick in between. And a full switch, or a holder that stalls, slows all that try.
//! BBR filters its samples for their maximum in the same way (Cardwell et al., 2016).

use crate::driver::Driver;
use crate::network::Counters;
use std::collections::VecDeque;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::rates::{Comparison, Direction, Strain, TellRates};
use tokio::time::{Instant, sleep, timeout};

const ROUND: Duration = Duration::from_millis(400);
/// A machine's rate is taken over so many rounds. Each such span of a strain, after its first round, is a trial.
const SPAN: usize = 3;
/// A machine's best is forgotten after so many trials, which outlast the stall that a lease survives.
const TRIALS: usize = 4;
/// A span is no trial if a hypervisor has withheld more than one part in so many of the machine's cores.
const MOST_STOLEN: u64 = 3;
/// Heartbeats alone can make up so many bytes a second.
const TRICKLE: u64 = 50_000;
/// A process with traffic tells its rate in every second round, or more seldom if it has nobody to be compared with.
const RETELL: (Duration, Duration) = (Duration::from_millis(600), Duration::from_secs(60));
/// In a large cluster the machines take turns, and one tells its rate in about this time.
const TURN: Duration = Duration::from_millis(10);
/// It outlasts the longest rest of a slow worker.
const SUSPICION: Duration = Duration::from_secs(150);

/// A round with traffic.
struct Round {
    ended: Instant,
    /// What this process moved in its busier direction, in bytes a second.
    rate: u64,
    counters: Counters,
}

/// The highest rates from the end of one trial to the end of the next.
#[derive(Clone, Copy, Default)]
struct Best {
    own: u64,
    /// Only what was heard under strain counts.
    median: u64,
}

#[derive(Default)]
struct Gauge {
    /// The latest span, and the round before it.
    rounds: VecDeque<Round>,
    /// How many rounds in a row have been under strain.
    strained: usize,
    /// The latest first.
    bests: [Best; TRIALS],
}

fn rate_of(bytes: u64, time: Duration) -> u64 {
    (bytes as f64 / time.as_secs_f64()) as u64
}

impl Round {
    /// What the whole machine has moved in its busier direction. Its holder and other workers may be what fills its link.
    fn rate_since(&self, earlier: &Round) -> u64 {
        let carried = earlier.counters.carried_bytes.iter().zip(&self.counters.carried_bytes);
        let most = carried.map(|(then, now)| now.saturating_sub(*then)).max();
        rate_of(most.unwrap_or(0), self.ended - earlier.ended)
    }

    fn is_starved_since(&self, earlier: &Round) -> bool {
        let (now, then) = (&self.counters, &earlier.counters);
        now.stolen_time.saturating_sub(then.stolen_time) * MOST_STOLEN
            > now.core_time.saturating_sub(then.core_time)
    }
}

impl Gauge {
    fn note(&mut self, round: Round, strain: Option<Direction>) -> Option<Strain> {
        self.rounds.push_back(round);
        self.rounds.drain(..self.rounds.len().saturating_sub(SPAN + 1));
        self.bests[0].own = self.bests[0].own.max(self.rate_of_span().unwrap_or(0));
        let Some(direction) = strain else {
            self.end_strain();
            return None;
        };
        self.strained += 1;
        let is_trial = self.strained > SPAN && (self.strained - 1).is_multiple_of(SPAN);
        if !is_trial || self.rounds[SPAN].is_starved_since(&self.rounds[0]) {
            return None;
        }
        let rate = self.bests.iter().map(|best| best.own).max()?;
        let median = self.bests.iter().map(|best| best.median).max()?;
        self.bests.rotate_right(1);
        self.bests[0] = Best::default();
        (self.is_steady() || self.strained > TRIALS * SPAN).then_some(Strain { direction, rate, median })
    }

    fn note_median(&mut self, median: u64) {
        // An earlier one may rest on rounds from before the strain.
        if self.strained > SPAN + 1 {
            self.bests[0].median = self.bests[0].median.max(median);
        }
    }

    fn note_idleness(&mut self) {
        self.rounds.clear();
        self.end_strain();
    }

    fn end_strain(&mut self) {
        self.strained = 0;
        self.bests.iter_mut().for_each(|best| best.median = 0);
    }

    fn rate_of_span(&self) -> Option<u64> {
        let of_process = self.rounds.iter().skip(1).map(|it| it.rate).sum::<u64>() / SPAN as u64;
        Some(self.rounds.get(SPAN)?.rate_since(&self.rounds[0]).max(of_process))
    }

    /// A slow link carries about as much in each round. A stall carries nothing, and then much.
    fn is_steady(&self) -> bool {
        let rates = || (0..SPAN).map(|at| self.rounds[at + 1].rate_since(&self.rounds[at]));
        rates().all(|rate| rate >= TRICKLE && rates().all(|other| other <= 4 * rate))
    }
}

impl Driver {
    /// Keeps the map partition informed of this process's rate, and calls `is_slow` each time that its machine is found
    /// to be slow. One driver of a process may do so. It never returns.
    pub async fn watch_rates(&self, mut is_slow: impl FnMut()) {
        let (mut gauge, mut began) = (Gauge::default(), Instant::now());
        let (mut due, mut pause, mut suspect_until) = (began, RETELL.0, began);
        loop {
            sleep((began + ROUND).saturating_duration_since(Instant::now()).max(ROUND / 2)).await;
            let (moved, strain) = self.with_traffic(|traffic, is_remote| {
                (traffic.take_moved(is_remote), traffic.strain(began, began < suspect_until, is_remote))
            });
            let laggards = Some(self.directory().sites.laggards(began));
            let laggards = laggards.filter(|it| it.len() <= TellRates::MOST_LAGGARDS).unwrap_or_default();
            let took = std::mem::replace(&mut began, Instant::now()).elapsed();
            // A process that was paused has had no chance to move anything.
            let (rate, strain) = (rate_of(moved[0].max(moved[1]), took), strain.filter(|_| took < 2 * ROUND));
            let is_idle = rate == 0 && strain.is_none();
            let strain = if is_idle {
                gauge.note_idleness();
                None
            } else {
                gauge.note(Round { ended: began, rate, counters: self.counters() }, strain)
            };
            let machine = self.machine();
            let has_news = strain.is_some() || !laggards.is_empty() || !is_idle && began >= due;
            if !has_news || machine.is_empty() || !self.format().has::<15>() {
                continue;
            }
            let answer =
                timeout(ROUND, self.call(PartitionId::MAP, TellRates { machine, rate, strain, laggards }));
            if let Ok(Ok(comparison)) = answer.await {
                gauge.note_median(comparison.median);
                let is_alone = comparison.machines < Comparison::FEWEST_MACHINES;
                pause =
                    if is_alone { 2 * pause } else { TURN * comparison.machines }.clamp(RETELL.0, RETELL.1);
                if comparison.is_slow {
                    suspect_until = began + SUSPICION;
                    is_slow();
                }
            }
            // Machines that have begun together would otherwise go on telling together.
            due = began + RETELL.0 + (pause - RETELL.0).mul_f64((self.random() % 256) as f64 / 128.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: u64 = 200_000_000;
    const SLOW: u64 = 2_000_000;

    #[derive(Default)]
    struct Machine {
        gauge: Gauge,
    }

    impl Machine {
        /// Returns the last strain that it has told. It is under strain unless it is quick.
        fn run(&mut self, rounds: usize, rate: u64, stolen_percent: u64) -> Option<Strain> {
            let mut told = None;
            for _ in 0..rounds {
                let last = self.gauge.rounds.back();
                let count = |of: fn(&Counters) -> u64, more| more + last.map_or(0, |it| of(&it.counters));
                let counters = Counters {
                    carried_bytes: vec![count(|it| it.carried_bytes[0], rate * 2 / 5)],
                    core_time: count(|it| it.core_time, 100),
                    stolen_time: count(|it| it.stolen_time, stolen_percent),
                };
                let round =
                    Round { ended: last.map_or_else(Instant::now, |it| it.ended + ROUND), rate, counters };
                told = self.gauge.note(round, (rate < QUICK).then_some(Direction::Sending)).or(told);
            }
            told
        }
    }

    #[test]
    fn a_link_that_has_never_been_quick_is_judged_at_once_unless_it_stalls_or_its_machine_is_starved() {
        assert_eq!(Machine::default().run(SPAN + 1, SLOW, 10).unwrap().rate, SLOW);
        assert_eq!(Machine::default().run(100, SLOW, 45), None);
        let mut stalled = Machine::default();
        assert_eq!(stalled.run(TRIALS * SPAN, 0, 0), None);
        assert_eq!(stalled.run(1, 0, 0).unwrap().rate, 0);
    }

    #[test]
    fn a_machine_is_judged_by_its_best_until_it_has_failed_all_its_trials() {
        let mut machine = Machine::default();
        for _ in 0..5 {
            machine.run(SPAN + 1, QUICK, 0);
            machine.gauge.note_idleness();
            assert_eq!(machine.run(TRIALS * SPAN + 1, SLOW, 0).unwrap().rate, QUICK);
        }
        assert_eq!(machine.run(SPAN, SLOW, 0).unwrap().rate, SLOW);
    }

    #[test]
    fn a_median_counts_only_for_the_strain_in_which_it_was_heard() {
        let mut machine = Machine::default();
        for (rounds, median) in [(SPAN + 1, 3 * QUICK), (1, QUICK)] {
            machine.run(rounds, SLOW, 0);
            machine.gauge.note_median(median);
        }
        assert_eq!(machine.run(SPAN, SLOW, 0).unwrap().median, QUICK);
        machine.gauge.note_idleness();
        assert_eq!(machine.run(SPAN + 1, SLOW, 0).unwrap().median, 0);
    }
}
