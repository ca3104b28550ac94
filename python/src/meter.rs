//! Measures what each of an interpreter's tasks uses.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::fs;
use tablestack_protocol::resources::Usage;

/// The kernel's record of the process's peak is reset only when it has risen by this much, which spares small tasks the call.
const STALE_PEAK_BYTES: u64 = 1 << 20;

/// The totals after the last task, of the interpreter and of the children that it has waited for.
#[derive(Default)]
pub struct Meter {
    own: Usage,
    children: Usage,
}

impl Meter {
    /// What has been used since the last call.
    pub fn lap(&mut self) -> Usage {
        let (own, children) = (total(UsageWho::RUSAGE_SELF), total(UsageWho::RUSAGE_CHILDREN));
        let of_child =
            Some(children.peak_memory_bytes).filter(|&peak| peak > self.children.peak_memory_bytes);
        let usage = Usage {
            cpu_micros: (own.cpu_micros + children.cpu_micros)
                .saturating_sub(self.own.cpu_micros + self.children.cpu_micros),
            peak_memory_bytes: own.peak_memory_bytes.max(of_child.unwrap_or(0)),
        };
        (self.own.cpu_micros, self.children) = (own.cpu_micros, children);
        if own.peak_memory_bytes > self.own.peak_memory_bytes + STALE_PEAK_BYTES {
            let _ = fs::write("/proc/self/clear_refs", "5");
            self.own.peak_memory_bytes = total(UsageWho::RUSAGE_SELF).peak_memory_bytes;
        }
        usage
    }
}

fn total(who: UsageWho) -> Usage {
    let Ok(usage) = getrusage(who) else { return Usage::default() };
    let cpu_micros = (usage.user_time() + usage.system_time()).num_microseconds() as u64;
    Usage { cpu_micros, peak_memory_bytes: (usage.max_rss() as u64) << 10 }
}
