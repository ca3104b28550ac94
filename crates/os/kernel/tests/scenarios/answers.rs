//! For how long a repeated call is still recognized as a repeat.

use crate::scenario::Scenario;
use tablestack_engine::Header;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::procedure::{CallId, Invocation};
use tablestack_protocol::{Refusal, Stamp, Time};

#[test]
fn an_answer_is_kept_for_five_minutes_of_ticks_however_the_clock_leaps() {
    let database = &mut Scenario::new(1).databases[1];
    let ops = vec![FileOp::MakeDirectory { path: "/once".parse().unwrap(), existing_ok: false }];
    let call = Invocation::new(Some(CallId { at: Time(0), nonce: 1 }), &Transact { ops });
    let mut repeat_at = |second: u64| {
        let time = Time((second.min(1) * 3600 + second) * 1_000_000);
        database.begin(Header { stamp: Stamp { time, ..Stamp::default() }, ticks: 10, ..Header::default() });
        let answer = database.call(&call.0, None);
        database.finish();
        answer.map(drop)
    };
    assert!((0..=300).all(|second| repeat_at(second).is_ok()));
    assert_eq!((301..=320).map(repeat_at).last(), Some(Err(Refusal::Forgotten)));
}

#[test]
fn calls_that_are_decoded_together_are_answered_as_if_one_at_a_time() {
    let make = |nonce: u128| {
        let ops = vec![FileOp::MakeDirectory {
            path: format!("/{}", nonce % 7).parse().unwrap(),
            existing_ok: false,
        }];
        Invocation::new(Some(CallId { at: Time(0), nonce }), &Transact { ops }).0
    };
    // Each call is repeated at once, and some are cut short in their arguments or in their heads.
    let mut calls: Vec<_> = (0..100).map(|position| make(position / 2)).collect();
    calls.iter_mut().step_by(5).for_each(|call| call.truncate(call.len() - 1));
    calls.iter_mut().skip(3).step_by(11).for_each(|call| call.truncate(1));

    let mut together = Scenario::new(1).databases[1].clone();
    let mut singly = together.clone();
    let answers = together.calls(calls.iter().map(|call| (&call[..], None)));
    assert_eq!(answers, calls.iter().map(|call| singly.call(call, None)).collect::<Vec<_>>());
    assert!(answers.iter().any(Result::is_ok) && answers.iter().any(Result::is_err));
}
