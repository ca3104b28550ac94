//! How many unfinished tasks a job may have while the stores are the limit.
//!
//! Beyond some number, more tasks only lengthen the stores' queues, in which every other call and query waits too. So the
//! *limit* follows the delay of the submitter's own calls, as in TCP Vegas (Brakmo et al., 1994). All submitters see the
//! same delay, so together they hold it too.
//!
//! A delay may have other causes, such as a slow disk. So the limit shrinks only while that costs little of the rate.

use std::time::Duration;
use tokio::time::Instant;

/// The delay to hold.
const TARGET: Duration = Duration::from_millis(25);
/// The share by which the limit changes in a second, at no delay or at twice the target.
const GAIN: f64 = 0.25;
/// The limit grows while the job has less than this share of its full rate.
const KEPT: f64 = 0.92;
/// The seconds over which the rate is averaged.
const RATE_SPAN: f64 = 1.0;
/// A longer gap between two readings counts as this.
const LONGEST_STEP: Duration = Duration::from_millis(250);
/// A job is near a number of unfinished tasks if it has at most so many times as many.
const NEAR: f64 = 1.2;
/// The rate is still rising if it is so many times its average.
const RISING: f64 = 1.02;

/// What the submitter sees at one look.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// How much longer than the quickest the median partition's last answer took.
    pub delay: Duration,
    /// Whether most partitions answer late, and run many short tasks.
    pub is_swamped: bool,
    pub unfinished: u64,
    /// The unfinished tasks that the job may have however late the stores answer, until it has a limit.
    pub allowance: u64,
    pub ends_a_second: f64,
}

pub(super) struct Congestion {
    limit: Option<f64>,
    rate: f64,
    /// The rate that the job has without a limit.
    full_rate: f64,
    read_at: Instant,
}

impl Congestion {
    pub fn new() -> Congestion {
        Congestion { limit: None, rate: 0.0, full_rate: 0.0, read_at: Instant::now() }
    }

    /// Returns whether the job should hold back.
    pub fn is_over_limit(&mut self, reading: Reading) -> bool {
        let Reading { delay, is_swamped, ends_a_second, .. } = reading;
        let (unfinished, allowance) = (reading.unfinished as f64, reading.allowance as f64);
        let now = Instant::now();
        let step = (now - std::mem::replace(&mut self.read_at, now)).min(LONGEST_STEP).as_secs_f64();
        self.rate += (ends_a_second - self.rate) * step / RATE_SPAN;
        let Some(limit) = self.limit else {
            self.full_rate = self.rate;
            // Only a job that has had all its allowance for a while knows its full rate.
            let has_settled = unfinished > allowance && ends_a_second < RISING * self.rate;
            self.limit = (is_swamped && has_settled).then_some(allowance);
            return is_swamped && unfinished > allowance;
        };
        let excess = match delay.div_duration_f64(TARGET) - 1.0 {
            _ if self.rate < KEPT * self.full_rate => -1.0,
            // The last reduction has yet to take effect.
            excess if unfinished > NEAR * limit => excess.min(0.0),
            excess => excess.min(1.0),
        };
        let limit = limit * (1.0 - GAIN * excess * step);
        self.limit = (limit < NEAR * allowance).then_some(limit);
        unfinished > limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: f64 = 100_000.0;
    const STEP: Duration = Duration::from_millis(10);

    /// Jobs share stores on which a task stays for a second, and for ten commits' delay beyond that. A disk adds `fixed` to
    /// every answer. Returns the mean share of the capacity and the mean delay, in the second half of a minute.
    async fn settle(jobs: usize, fixed: Duration) -> (f64, Duration) {
        let mut all = Vec::from_iter((0..jobs).map(|_| (Congestion::new(), 0.0)));
        let (mut rates, mut delays) = (0.0, Duration::ZERO);
        for step in 0..6000 {
            let total: f64 = all.iter().map(|job| job.1).sum();
            let delay = fixed + Duration::from_secs_f64((total / CAPACITY - 1.0).max(0.0) / 10.0);
            for (congestion, unfinished) in &mut all {
                let ends_a_second = *unfinished * (CAPACITY / total).min(1.0);
                *unfinished -= ends_a_second * STEP.as_secs_f64();
                let (is_swamped, allowance) = (delay > Duration::from_millis(40), 2 * ends_a_second as u64);
                let reading =
                    Reading { delay, is_swamped, unfinished: *unfinished as u64, allowance, ends_a_second };
                if !congestion.is_over_limit(reading) {
                    *unfinished += 2.0 * CAPACITY / jobs as f64 * STEP.as_secs_f64();
                }
            }
            if step >= 3000 {
                (rates, delays) = (rates + (total / CAPACITY).min(1.0), delays + delay);
            }
            tokio::time::sleep(STEP).await;
        }
        (rates / 3000.0, delays / 3000)
    }

    #[tokio::test(start_paused = true)]
    async fn one_job_or_many_hold_the_delay_and_keep_the_stores_busy() {
        for jobs in [1, 16] {
            let (share, delay) = settle(jobs, Duration::ZERO).await;
            assert!(share > 0.98 && delay < TARGET * 3 / 2, "{jobs} jobs: {share}, {delay:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_delay_that_no_limit_can_end_costs_little_of_the_rate() {
        for jobs in [1, 16] {
            let (share, _) = settle(jobs, Duration::from_millis(200)).await;
            assert!(share > 0.88, "{jobs} jobs: {share}");
        }
    }
}
