//! A program can stop its keeper with SIGSTOP, and the worker that would wake the keeper may be paused or dead.
//! So the keeper has Linux send it SIGCONT shortly, and puts that off for as long as it runs: a dead man's switch.

use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use std::time::Duration;

/// How often a keeper puts its alarms off, while a program runs.
pub const SNOOZE: Duration = Duration::from_millis(100);
/// The first delay is shorter than the time from a watchdog's deadline to its lease's end. The second alarm is for
/// a keeper that was waiting for a processor when the first rang, and was stopped before it had set them again.
const DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];

pub struct Alarms([Timer; 2]);

impl Alarms {
    pub fn new() -> nix::Result<Alarms> {
        let wake = || SigEvent::new(SigevNotify::SigevSignal { signal: Signal::SIGCONT, si_value: 0 });
        let alarm = || Timer::new(ClockId::CLOCK_BOOTTIME, wake());
        Ok(Alarms([alarm()?, alarm()?]))
    }

    pub fn snooze(&mut self) {
        self.set(DELAYS);
    }

    pub fn switch_off(&mut self) {
        self.set([Duration::ZERO; 2]);
    }

    fn set(&mut self, delays: [Duration; 2]) {
        for (alarm, delay) in self.0.iter_mut().zip(delays) {
            let set = alarm.set(Expiration::OneShot(delay.into()), TimerSetTimeFlags::empty());
            set.expect("the timer exists, and the delay is valid");
        }
    }
}
