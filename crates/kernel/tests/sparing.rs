//! Whoever pins a block first says who is spared in it, so that every submitter of a file plans alike.

use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::jobs::{OpenJob, PinBlocks, Spared};
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::{JobId, NodeId, PartitionId, Time, codec};

#[test]
fn a_resumed_submission_is_told_who_was_spared_the_first_time() {
    let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, 1, 0);
    let (mut kernel, mut nonce) = (Kernel::new(PartitionId::MAP, map), 0);
    let mut call = |call: Call| {
        nonce += 1;
        kernel.begin(Header::default());
        let invocation = Invocation { id: Some(CallId { at: Time(0), nonce }), call };
        let answer = kernel.call(&codec::encode(&invocation), None);
        kernel.finish();
        answer
    };
    call(OpenJob { name: "job".into(), block_lines: 1 }.into()).unwrap();
    let mut pin = |blocks, spared| {
        let hashes = vec![[1; 16]; blocks];
        let pins = PinBlocks { job: JobId(1), from: 0, hashes, spared, last: false, estimate: None };
        call(pins.into()).ok().map(|answer| codec::decode::<Vec<Spared>>(&answer).unwrap())
    };
    assert_eq!(pin(1, vec![0]), Some(vec![vec![0]]));
    assert_eq!(pin(2, vec![]), Some(vec![vec![0], vec![]]));
    assert_eq!(pin(3, vec![0; 100]), None);
}
