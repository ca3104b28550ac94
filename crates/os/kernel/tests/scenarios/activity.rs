//! All partitions close a second of `activity` at the same instant, so a sum over them counts no slot twice.

use crate::scenario::{Call, JOB, Kernel, Scenario};
use tablestack_engine::Header;
use tablestack_protocol::tasks::{NewTask, Spec, Submit};
use tablestack_protocol::{Stamp, Time};

#[test]
fn a_slot_that_is_taken_between_a_seconds_end_and_the_next_tick_is_not_counted_in_it() {
    let mut scenario = Scenario::new(1);
    crate::puppet::Puppet::hire(&mut scenario, 1, 4);
    let at = |millis: u64, ticks| Header {
        stamp: Stamp { time: Time(millis * 1000), ..Stamp::default() },
        ticks,
        ..Header::default()
    };
    let tasks = vec![NewTask { number: 0, id: "task".into(), slots: 3, spec: Spec::default() }];
    scenario.entry_with(1, at(10_950, 1), None::<Call>);
    scenario.entry_with(
        1,
        at(11_020, 0),
        [Submit { job: JOB, reuses: false, chunk: 0, tasks, edges: Vec::new() }],
    );
    for tick in [11_050, 12_050] {
        scenario.entry_with(1, at(tick, 1), None::<Call>);
    }
    let seconds = scenario.databases[1].os().scheduler.activity.seconds.iter();
    let busy: Vec<_> = seconds.map(|(began, second)| (began.0 / 1_000_000, second.busy_slots)).collect();
    assert_eq!(busy, [(11, 3)]);
}
