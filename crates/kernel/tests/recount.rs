//! A loan that was on its way when its borrower was forced must not be mistaken for a later one.

use std::collections::BTreeMap;
use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::content::NewContent;
use tablestack_protocol::files::{FileOp, Transact};
use tablestack_protocol::procedures::{Answer, Call, CallId, Invocation};
use tablestack_protocol::streams::{Deliver, Trim};
use tablestack_protocol::{NodeId, PartitionId, Time, codec};

const HOME: PartitionId = PartitionId(1);
const FORCED: PartitionId = PartitionId(2);

struct Story {
    kernels: BTreeMap<PartitionId, Kernel>,
    calls: u128,
}

impl Story {
    fn new() -> Story {
        let map = ClusterMap::founding(vec![Store::new(NodeId(1), "nowhere", "")], 1, 2, 0);
        Story { kernels: [HOME, FORCED].map(|id| (id, Kernel::new(id, map.clone()))).into(), calls: 0 }
    }

    fn call(&mut self, at: PartitionId, call: impl Into<Call>) -> Answer {
        let (kernel, call): (_, Call) = (self.kernels.get_mut(&at).unwrap(), call.into());
        self.calls += 1;
        let id = call.needs_id().then_some(CallId { at: Time(0), nonce: self.calls });
        kernel.begin(kernel.header());
        let answer = kernel.call(&codec::encode(&Invocation { id, call }), None);
        kernel.finish();
        kernel.check().unwrap();
        answer
    }

    fn write(&mut self, at: PartitionId, replace: bool) -> Answer {
        let write = FileOp::Write { path: "/file".parse().unwrap(), content: NewContent::Empty, replace };
        self.call(at, Transact { ops: vec![write] })
    }

    fn force(&mut self) {
        let kernel = self.kernels.get_mut(&FORCED).unwrap();
        kernel.begin(Header { forced: 1, ..kernel.header() });
        kernel.finish();
    }

    /// Carries the oldest parcel that `from` has for the other.
    fn deliver(&mut self, from: PartitionId) {
        let to = if from == HOME { FORCED } else { HOME };
        let outbox = self.kernels[&from].streams.outboxes.get(&to).cloned().unwrap_or_default();
        let Some(parcel) = outbox.iter_from(0).next().cloned() else { return };
        self.call(to, Deliver { from, after: 0, first: outbox.first(), parcels: vec![parcel] }).unwrap();
        self.call(from, Trim { delivered: vec![(to, outbox.first() + 1)] }).unwrap();
    }
}

#[test]
fn a_name_is_in_one_place_though_its_loan_crossed_with_a_forcing() {
    for existed in [false, true] {
        let mut story = Story::new();
        if existed {
            story.write(HOME, false).unwrap();
        }
        story.write(FORCED, true).unwrap_err();
        story.deliver(FORCED);
        story.force();
        (0..10).flat_map(|_| [FORCED, HOME]).for_each(|from| story.deliver(from));

        let [home, forced] = [HOME, FORCED].map(|id| &story.kernels[&id].files);
        assert!(forced.parked.is_empty());
        assert!(forced.loans.iter().any(|(_, loan)| loan.held().is_some_and(|held| held.exclusive)));
        assert!(home.entries.is_empty() && !home.lent.is_empty());
        assert!(story.write(HOME, false).is_err(), "a second file of that name was made");
    }
}
