//! Bounds on what a piece of work may cost, given its weight in bytes.
//!
//! Memory is counted by the allocator, so it is the same in every run. Time is that of this thread on a
//! processor, which a loaded machine hardly changes. Its bound is loose, and catches work that is quadratic.

use cpu_time::ThreadTime;
use std::fmt::Debug;
use std::time::Duration;

/// Instrumented code is this many times slower.
const SLOWDOWN: u32 = if cfg!(fuzzing) { 10 } else { 1 };

pub struct Budget {
    /// What may be in use at one moment, beyond what was before: so much, and so much for each byte.
    pub memory: (usize, usize),
    pub time: (Duration, Duration),
}

impl Budget {
    #[track_caller]
    pub fn spend<T>(&self, weight: usize, what: impl Debug, work: impl FnOnce() -> T) -> T {
        let (start, mut output) = (ThreadTime::now(), None);
        let memory = allocation_counter::measure(|| output = Some(work())).bytes_max as usize;
        let time = start.elapsed();

        let most_memory = self.memory.0 + self.memory.1 * weight;
        let most_time = (self.time.0 + self.time.1 * weight as u32) * SLOWDOWN;
        assert!(memory <= most_memory, "{what:?} weighs {weight} bytes, and took {memory} of memory");
        assert!(time <= most_time, "{what:?} weighs {weight} bytes, and took {time:?}");
        output.expect("the work has run")
    }
}
