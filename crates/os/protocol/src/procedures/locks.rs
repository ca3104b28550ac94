use super::LOCKS;
use crate::cost::{Class, Tally};
use crate::locks::{FileLock, FindConflict, HasHadWriter, OF_A_TURN, SetLocks};
use crate::procedure::{Call, Read};
use crate::tickets::{Reach, Reaches, Subject};
use crate::{Refusal, Time, limits};

tablestack_wire::procedures! {
    service LOCKS;
    0: SetLocks -> Time, needs Write to "lock files";
    1: FindConflict -> Option<FileLock>, needs Read to "read files";
    2: HasHadWriter -> bool, needs Read to "read files";
}

impl Call for SetLocks {
    const SIGNED: bool = true;

    fn reach(&self, reach: Reaches) {
        if self.begins {
            reach(Reach::Number(Subject::Locks(self.id.file.0 & !OF_A_TURN)));
        }
    }

    /// A full store must go on renewing leases. The service bounds its own tables.
    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        limits::NAME.check(self.host.len().max(self.path.len()))?;
        limits::LOCKS.check(self.locks.len())?;
        Ok(Tally::rows(self.locks.len()))
    }
}

impl Read for FindConflict {}
impl Read for HasHadWriter {}
