//! Machines whose links have a speed. Only frames with blocks wait for one, since TCP lets small flows pass large ones.

use std::collections::BTreeMap;
use std::time::Duration;
use tablestack_driver::network::Counters;
use tablestack_wire::Name;

/// Smaller frames take no time, and pass a link that drops large ones.
const LARGE_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct Links(BTreeMap<Name, Link>);

#[derive(Default)]
struct Link {
    bytes_a_second: u64,
    stolen_percent: u64,
    jams: bool,
    /// Outward, and inward.
    ways: [Way; 2],
}

#[derive(Default)]
struct Way {
    busy_until: Duration,
    accepted_bytes: u64,
}

impl Links {
    /// A link with a speed of 0 drops all large frames, as a port does whose MTU is too small.
    pub fn set_speed(&mut self, machine: Name, bytes_a_second: u64) {
        self.0.entry(machine).or_default().bytes_a_second = bytes_a_second;
    }

    /// The link drops all large frames, and as with TCP, nothing that follows one on its connection arrives either.
    pub fn jam(&mut self, machine: Name) {
        self.0.insert(machine, Link { jams: true, ..Link::default() });
    }

    pub(super) fn jams(&self, machine: &Name) -> bool {
        self.0.get(machine).is_some_and(|link| link.jams)
    }

    /// What the machine reports of its cores from now on. Its speed is set apart.
    pub fn set_stolen_percent(&mut self, machine: Name, percent: u64) {
        self.0.entry(machine).or_default().stolen_percent = percent;
    }

    pub(super) fn exist(&self) -> bool {
        !self.0.is_empty()
    }

    /// How long a frame takes from one of these machines to the other, unless it is dropped.
    pub(super) fn carry(&mut self, machines: [Name; 2], bytes: usize, now: Duration) -> Option<Duration> {
        let mut done = now;
        for (way, machine) in
            machines.iter().enumerate().filter(|_| bytes >= LARGE_BYTES && machines[0] != machines[1])
        {
            let Some(Link { bytes_a_second, ways, .. }) = self.0.get_mut(machine) else { continue };
            let Way { busy_until, accepted_bytes } = &mut ways[way];
            *busy_until = now.max(*busy_until)
                + Duration::from_secs(bytes as u64).checked_div(*bytes_a_second as u32)?;
            *accepted_bytes += bytes as u64;
            done = done.max(*busy_until);
        }
        Some(done - now)
    }

    pub(super) fn counters(&self, machine: &Name, now: Duration) -> Counters {
        let Some(Link { bytes_a_second, stolen_percent, ways, .. }) = self.0.get(machine) else {
            return Counters::default();
        };
        let queued = |way: &Way| (way.busy_until.saturating_sub(now) * *bytes_a_second as u32).as_secs();
        let carried_bytes = ways.iter().map(|way| way.accepted_bytes.saturating_sub(queued(way))).collect();
        let core_time = now.as_millis() as u64;
        Counters { carried_bytes, core_time, stolen_time: core_time * stolen_percent / 100 }
    }
}
