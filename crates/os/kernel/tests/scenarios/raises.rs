//! Calls that reach a partition before it has logged the raise of the format.

use crate::scenario::{Call, Scenario};
use tablestack_engine::Header;
use tablestack_protocol::jobs::{CloseRelay, JobRefusal};
use tablestack_protocol::{Format, JobId, Refusal};

#[test]
fn a_relay_has_a_resumed_submission_wait_until_it_has_logged_the_raise() {
    let mut scenario = Scenario::new(1);
    let mut close_in = |format| {
        scenario.entry_with(1, Header { format, ..*scenario.databases[1].header() }, None::<Call>);
        scenario.call(1, CloseRelay { job: JobId(7) })
    };
    assert_eq!(close_in(Format(13)), Err(Refusal::Busy));
    assert_eq!(close_in(Format::CURRENT), Err(JobRefusal::NoSuchJob.into()));
}
