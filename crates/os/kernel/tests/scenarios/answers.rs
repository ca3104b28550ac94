//! For how long a repeated call is still recognized as a repeat, and a late one still takes effect.

use crate::scenario::{Call, Kernel, Scenario, write};
use std::time::Duration;
use tablestack_engine::{Database, Header};
use tablestack_protocol::builtin::AwaitAnswer;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::mail::{Body, Inbox, Receive, SendMail};
use tablestack_protocol::procedure::{Answer, CallId, Invocation};
use tablestack_protocol::{Refusal, Stamp, Time, codec};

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

fn begin_at(database: &mut Database, second: u64) {
    let stamp = Stamp { time: Time(second * 1_000_000), ..database.header().stamp };
    database.begin(Header { stamp, ticks: 0, ..*database.header() });
}

fn call_at(database: &mut Database, second: u64, id: CallId, call: impl Into<Call>) -> Result<(), Refusal> {
    begin_at(database, second);
    let answer = database.call(&call.into().encode(Some(id)), None);
    database.finish();
    answer.map(drop)
}

#[test]
fn a_send_that_comes_after_its_sender_has_given_up_does_not_arrive() {
    let mut scenario = Scenario::new(1);
    let id = |nonce| CallId { at: Time(0), nonce }.lasting(Duration::from_secs(5));
    let send =
        || SendMail { sender: "a".into(), mailbox: "b".into(), bodies: vec![Body::Inline("x".into())] };
    let database = &mut scenario.databases[1];
    assert_eq!(call_at(database, 4, id(1), send()), Ok(()));
    assert_eq!(call_at(database, 5, id(2), send()), Err(Refusal::Expired));
    assert_eq!(call_at(database, 6, id(1), send()), Ok(()), "a repeat still gets the first answer");
    let inbox = database.ask(&Receive { mailbox: "b".into(), limit: 9, wait: false }).unwrap();
    assert_eq!(codec::decode::<Inbox>(&inbox).unwrap().waiting, 1);
}

#[test]
fn a_parked_change_takes_no_effect_once_its_caller_may_have_gone() {
    // The caller's timeout, when the rows arrive, and whether the file is then deleted.
    for (timeout, second, is_deleted) in [(5, 4, true), (5, 5, false), (3600, 9, true), (3600, 11, false)] {
        let mut scenario = Scenario::new(2);
        scenario.call(1, Transact { ops: vec![write("/file", false)] }).unwrap();
        let id = CallId { at: Time(0), nonce: 1 << 20 }.lasting(Duration::from_secs(timeout));
        let delete =
            Transact { ops: vec![FileOp::Delete { path: "/file".parse().unwrap(), recursive: false }] };
        assert_eq!(call_at(&mut scenario.databases[2], 0, id, delete), Err(Refusal::Parked));
        for database in &mut scenario.databases[1..] {
            begin_at(database, second);
            database.finish();
        }
        scenario.drain(&[1, 2]);
        assert_eq!(answer_to(&scenario.databases[2], id).err(), (!is_deleted).then_some(Refusal::Expired));
        let mut made = scenario.call(1, Transact { ops: vec![write("/file", false)] });
        if made == Err(Refusal::Parked) {
            let id = scenario.last_call();
            scenario.drain(&[1, 2]);
            made = answer_to(&scenario.databases[1], id);
        }
        assert_eq!(made.is_ok(), is_deleted);
    }
}

fn answer_to(database: &Database, id: CallId) -> Answer {
    codec::decode(&database.ask(&AwaitAnswer { id }).unwrap()).unwrap()
}
