//! Several kernels, and the streams between them.

use tablestack_kernel::{Header, Kernel};
use tablestack_protocol::cluster::{ClusterMap, Store};
use tablestack_protocol::procedures::{Call, CallId, Invocation};
use tablestack_protocol::streams::Deliver;
use tablestack_protocol::{PartitionId, Time, codec};

/// Work partitions by their numbers, whose parcels move only when the story says so.
pub struct Story {
    pub kernels: Vec<Kernel>,
    calls: u128,
}

impl Story {
    pub fn new(partitions: u16) -> Story {
        let store = Store::new(tablestack_protocol::NodeId(1), "nowhere", "");
        let map = ClusterMap::founding(vec![store], 1, partitions, 0);
        Story { kernels: map.partitions.keys().map(|&id| Kernel::new(id, map.clone())).collect(), calls: 0 }
    }

    pub fn entry(&mut self, at: usize, calls: impl IntoIterator<Item = impl Into<Call>>) {
        self.entry_with(at, Header::default(), calls);
    }

    pub fn entry_with(
        &mut self,
        at: usize,
        header: Header,
        calls: impl IntoIterator<Item = impl Into<Call>>,
    ) {
        let kernel = &mut self.kernels[at];
        kernel.begin(header);
        for call in calls.into_iter().map(Into::<Call>::into) {
            self.calls += 1;
            let id = call.needs_id().then_some(CallId { at: Time(0), nonce: self.calls });
            let _ = kernel.call(&codec::encode(&Invocation { id, call }), None);
        }
        kernel.finish();
    }

    pub fn call(&mut self, at: usize, call: impl Into<Call>) {
        self.entry(at, [call]);
    }

    pub fn delivery(&self, from: usize, to: usize) -> Deliver {
        let outbox =
            self.kernels[from].streams.outboxes.get(&PartitionId(to as u16)).cloned().unwrap_or_default();
        let parcels = outbox.iter_from(0).cloned().collect();
        Deliver { from: PartitionId(from as u16), after: 0, first: outbox.first(), parcels }
    }

    /// Lets these partitions talk until they have nothing more to say.
    pub fn settle(&mut self, partitions: &[usize]) {
        for _ in 0..10 {
            for (&from, &to) in partitions.iter().flat_map(|from| partitions.iter().map(move |to| (from, to)))
            {
                if from != to {
                    self.call(to, self.delivery(from, to));
                }
            }
        }
    }
}
