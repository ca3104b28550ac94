//! A partition of format 11, as the live engine sees it.

mod entry;
mod services;

pub use entry::LossAdmitted;
pub use services::{Os, Partition};

use std::sync::Arc;
use tablestack_engine::{Frozen, Header, Outline};
use tablestack_tables::{LoadError, Persist, Sampler, Sink, Source, Sweep, digest};
use tablestack_wire::PartitionId;
use tablestack_wire::cluster::ClusterMap;
use tablestack_wire::content::Extent;

impl Frozen for Partition {
    fn start(&mut self, partition: PartitionId, map: Arc<ClusterMap>) {
        (self.txn.system.partition, self.txn.system.map) = (partition, map);
    }

    fn begin(&mut self, header: Header) {
        self.open_entry(header);
    }

    fn call(&mut self, invocation: &[u8], blob: Option<Extent>) {
        self.run_call(invocation, blob);
    }

    fn finish(&mut self) {
        self.close_entry();
    }

    fn outline(&self) -> Outline {
        let system = &self.txn.system;
        Outline {
            partition: system.partition,
            map: system.map.clone(),
            header: system.header,
            blobs: system.content.blobs.clone(),
            out_of_step: system.streams.out_of_step,
        }
    }

    fn snapshot(&self) -> Box<dyn Frozen> {
        Box::new(self.clone())
    }

    fn save(&self, sink: &mut dyn Sink) {
        self.txn.save(sink);
        self.os.save(sink);
    }

    fn load(&mut self, source: &mut dyn Source) -> Result<(), LoadError> {
        self.txn.system.load(source)?;
        self.os.load(source)
    }

    fn pack(&mut self, sweep: &mut Sweep) {
        self.txn.system.pack(sweep);
        self.os.pack(sweep);
    }

    fn sample(&self, sampler: &mut Sampler) {
        self.txn.sample(sampler);
        self.os.sample(sampler);
    }

    fn digests(&self) -> [[u8; 32]; 2] {
        [digest(&self.txn.system), digest(&self.os)]
    }
}
