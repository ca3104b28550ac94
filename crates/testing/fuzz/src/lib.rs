//! What the fuzzer runs. A [`Target`] takes any bytes, and panics if they show a bug.
//!
//! `cargo test` gives each target some fixed [samples](Target::sample). `scripts/fuzz` starts libFuzzer
//! from those, through the package in `driver/`, and it then changes them so as to reach new code.

mod asks;
mod calls;
mod choices;
mod cost;
mod decoders;
mod disk;
mod invent;
mod job_file;
mod lone;
mod procedures;
mod requests;
mod wire;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    make_sample: fn(&mut SmallRng) -> Vec<u8>,
}

impl Target {
    pub const ALL: [Target; 5] = [
        Target { name: "calls", run: calls::run, make_sample: noise::<16_000> },
        Target { name: "disk", run: disk::run, make_sample: noise::<32> },
        Target { name: "job_file", run: job_file::run, make_sample: job_file::sample },
        Target { name: "requests", run: requests::run, make_sample: noise::<4_000> },
        Target { name: "wire", run: wire::run, make_sample: wire::sample },
    ];

    pub fn named(name: &str) -> Option<&'static Target> {
        Target::ALL.iter().find(|target| target.name == name)
    }

    /// An input that depends only on the seed, and is likely to get far.
    pub fn sample(&self, seed: u64) -> Vec<u8> {
        (self.make_sample)(&mut SmallRng::seed_from_u64(seed))
    }
}

fn noise<const MOST_BYTES: usize>(random: &mut SmallRng) -> Vec<u8> {
    (0..random.random_range(MOST_BYTES / 8..MOST_BYTES)).map(|_| random.random()).collect()
}
