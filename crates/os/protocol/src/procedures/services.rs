//! The number of each service.

use crate::procedure::ServiceId;

pub const SCHEDULER: ServiceId = ServiceId(1);
pub const FILES: ServiceId = ServiceId(2);
pub const MAIL: ServiceId = ServiceId(3);
pub const JOBS: ServiceId = ServiceId(4);
pub const CLUSTER: ServiceId = ServiceId(5);
pub const LOCKS: ServiceId = ServiceId(6);
pub const LINEAGE: ServiceId = ServiceId(7);
