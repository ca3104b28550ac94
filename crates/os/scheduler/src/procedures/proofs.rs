//! What a worker must show to read a task's inputs, so that it reads only those of its own tasks.

use crate::tables::{Lease, Part, Pending, Scheduler};
use std::borrow::Cow;
use tablestack_protocol::exchange::{LeaseProof, SessionProof, SessionRefusal};
use tablestack_protocol::growing::JobKey;
use tablestack_protocol::{JobId, Refusal, ensure};

impl Scheduler {
    /// The live lease that this proves, with its job's part and what its task waits for.
    pub(super) fn proven(&self, proof: &LeaseProof) -> Result<(&Lease, &Part, &Pending), Refusal> {
        let SessionProof { session, key } = proof.session_proof;
        ensure(key.worker() == session.worker, SessionRefusal::NotYours)?;
        let lease = self.lease(session, proof.lease_id).ok_or(SessionRefusal::NoSuchLease)?;
        let (part, _, pending) = self.leased_task(lease).ok_or(SessionRefusal::NoSuchLease)?;
        Ok((lease, part, pending))
    }

    /// A growing job's part, for a worker that shows the job's key. The key stands in for a lease, because a job's
    /// values are mostly on other partitions than the lease that reads them.
    pub(super) fn unlocked_part(&self, job: JobId, key: JobKey) -> Result<Cow<'_, Part>, Refusal> {
        let part = self.growing_part(job)?;
        ensure(part.growth.key == key, SessionRefusal::NoSuchLease)?;
        Ok(part)
    }
}
