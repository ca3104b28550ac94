//! Finding out whether this machine is slow, from its [traffic](crate::traffic) and the map partition's word.
//!
//! A process estimates what it can move in each direction. A round under strain shows that, and any other round only that
//! it can move at least so much. BBR filters its samples in the same way (Cardwell et al., 2016). When all links fill,
//! all estimates fall in the first round, and so before anybody's strain has lasted long enough to be judged.

use crate::driver::Driver;
use std::collections::VecDeque;
use std::time::Duration;
use tablestack_wire::PartitionId;
use tablestack_wire::rates::{Direction, Strain, TellRates};
use tokio::time::{Instant, sleep, timeout};

const ROUND: Duration = Duration::from_millis(400);
/// A strain is judged when it has lasted for so many rounds after its first, and again after as many more.
const STRAINED_ROUNDS: usize = 3;
/// Rates that have hardly changed are told again after this long, if there is traffic.
const RETELL: Duration = Duration::from_secs(60);

/// A round under strain.
struct Round {
    ended: Instant,
    /// What this process moved in its busier direction, in bytes a second.
    rate: u64,
    /// See [`Network::carried_bytes`](crate::network::Network::carried_bytes).
    carried: Vec<u64>,
}

#[derive(Default)]
struct Gauge {
    rates: [u64; 2],
    told: Option<([u64; 2], Instant)>,
    strained: VecDeque<Round>,
}

fn rate_of(bytes: u64, time: Duration) -> u64 {
    (bytes as f64 / time.as_secs_f64()) as u64
}

impl Gauge {
    fn note(&mut self, moved: [u64; 2], strain: Option<(Direction, Vec<u64>)>) -> Option<Strain> {
        self.rates = [0, 1].map(|it| self.rates[it].max(moved[it]));
        let Some((direction, carried)) = strain else {
            self.strained.clear();
            return None;
        };
        // Links fill in both directions at once, but only one is ever seen to be under strain.
        let rate = moved[0].max(moved[1]).max(1);
        self.rates = self.rates.map(|estimate| estimate.min(rate));
        self.rates[direction as usize] = moved[direction as usize].max(1);
        self.strained.push_back(Round { ended: Instant::now(), rate, carried });
        let (first, last) = (self.strained.front()?, self.strained.get(STRAINED_ROUNDS)?);
        // The machine's holder and other workers may be what fills its link.
        let carried = first.carried.iter().zip(&last.carried).map(|(then, now)| now.saturating_sub(*then));
        let of_machine = rate_of(carried.max().unwrap_or(0), last.ended - first.ended);
        let of_process = self.strained.iter().skip(1).map(|it| it.rate).sum::<u64>() / STRAINED_ROUNDS as u64;
        self.strained.drain(..STRAINED_ROUNDS);
        Some(Strain { direction, rate: of_machine.max(of_process) })
    }

    fn has_news(&self) -> bool {
        let differs = |(told, rate): (u64, u64)| told.abs_diff(rate) > told.min(rate) / 2;
        self.told
            .is_none_or(|(told, at)| at.elapsed() >= RETELL || told.into_iter().zip(self.rates).any(differs))
    }
}

impl Driver {
    /// Keeps the map partition informed of this process's rates, and calls `is_slow` each time that its machine is found
    /// to be slow. One driver of a process may do so. It never returns.
    pub async fn watch_rates(&self, mut is_slow: impl FnMut()) {
        let (mut gauge, mut began) = (Gauge::default(), Instant::now());
        loop {
            sleep((began + ROUND).saturating_duration_since(Instant::now()).max(ROUND / 2)).await;
            let (moved, strain) = self.with_traffic(|traffic, is_remote| {
                (traffic.take_moved(is_remote), traffic.strain(began, is_remote))
            });
            let laggards = Some(self.directory().sites.relapsed(began));
            let laggards = laggards.filter(|it| it.len() <= TellRates::MOST_LAGGARDS).unwrap_or_default();
            let took = std::mem::replace(&mut began, Instant::now()).elapsed();
            // A process that was paused has had no chance to move anything.
            let strain = strain.filter(|_| took < 2 * ROUND).map(|it| (it, self.carried_bytes()));
            let is_idle = moved == [0; 2] && strain.is_none();
            let strain = gauge.note(moved.map(|bytes| rate_of(bytes, took)), strain);
            let (machine, rates) = (self.machine(), gauge.rates);
            if (strain.is_some() || !laggards.is_empty() || !is_idle && gauge.has_news())
                && !machine.is_empty()
                && self.format().has::<15>()
                && let Ok(Ok(is_convicted)) = timeout(
                    ROUND,
                    self.call(PartitionId::MAP, TellRates { machine, rates, strain, laggards }),
                )
                .await
            {
                gauge.told = Some((rates, began));
                if is_convicted {
                    is_slow();
                }
            }
        }
    }
}
