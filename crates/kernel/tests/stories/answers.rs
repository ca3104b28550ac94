//! How long a repeated call is still known for one.

use crate::story::Story;
use tablestack_kernel::Header;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::procedures::{CallId, Invocation};
use tablestack_protocol::{Refusal, Stamp, Time, codec};

#[test]
fn an_answer_is_kept_for_five_minutes_of_ticks_however_the_clock_leaps() {
    let kernel = &mut Story::new(1).kernels[1];
    let ops = vec![FileOp::MakeDirectory { path: "/once".parse().unwrap(), existing_ok: false }];
    let call = Invocation { id: Some(CallId { at: Time(0), nonce: 1 }), call: Transact { ops }.into() };
    let mut repeat_at = |second: u64| {
        let time = Time((second.min(1) * 3600 + second) * 1_000_000);
        kernel.begin(Header { stamp: Stamp { time, ..Stamp::default() }, ticks: 10, ..Header::default() });
        let answer = kernel.call(&codec::encode(&call), None);
        kernel.finish();
        answer.map(drop)
    };
    assert!((0..=300).all(|second| repeat_at(second).is_ok()));
    assert_eq!((301..=320).map(repeat_at).last(), Some(Err(Refusal::Forgotten)));
}
