//! The fuzzer's bytes, read as a series of choices.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

/// A byte from here on ends a step. So an edit of one step leaves the meaning of all the others alone.
const SEPARATORS: u8 = 240;

/// Each choice takes one byte. When those have run out, it goes on at random, seeded by the first few.
#[derive(Clone)]
pub struct Choices<'a> {
    bytes: &'a [u8],
    rest: SmallRng,
}

impl<'a> Choices<'a> {
    /// Cuts an input into steps, of which there is at least one.
    pub fn steps(input: &'a [u8]) -> impl Iterator<Item = Choices<'a>> {
        input.split(|&byte| byte >= SEPARATORS).map(Choices::new)
    }

    pub fn new(bytes: &'a [u8]) -> Choices<'a> {
        Choices { bytes, rest: SmallRng::seed_from_u64(xxh3_64(&bytes[..bytes.len().min(4)])) }
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let (mut number, mut range) = (0u128, 1);
        while range < bound as u128 {
            number = number * u128::from(SEPARATORS) + u128::from(self.byte());
            range *= u128::from(SEPARATORS);
        }
        (number % bound as u128) as usize
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == odds - 1
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    pub fn pick_from<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let mut options: Vec<T> = options.into_iter().collect();
        (!options.is_empty()).then(|| options.swap_remove(self.below(options.len())))
    }

    fn byte(&mut self) -> u8 {
        self.bytes.split_off_first().copied().unwrap_or_else(|| self.rest.random_range(0..SEPARATORS))
    }
}
