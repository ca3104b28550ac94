//! Drawing from a seed.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::time::Duration;

pub fn pick<T: Clone>(random: &mut SmallRng, choices: &[T]) -> T {
    choices.choose(random).expect("there is always a choice").clone()
}

/// Up to `longest`, with short times as likely as long ones on a logarithmic scale.
pub fn a_while(random: &mut SmallRng, longest: Duration) -> Duration {
    let limit = longest.as_millis() as u64 >> random.random_range(0..5);
    Duration::from_millis(random.random_range(limit / 2..=limit))
}
