use super::CLUSTER;
use crate::admin::{Abandon, AddStore, Revoke, SetStoreState};
use crate::cost::{Class, Tally};
use crate::procedure::Call;
use crate::{NodeId, Refusal};

tablestack_wire::procedures! {
    service CLUSTER;
    0: AddStore -> NodeId, needs Administer to "change the cluster";
    1: SetStoreState -> (), needs Administer to "change the cluster";
    2: Abandon -> (), needs Administer to "change the cluster";
    3: Revoke -> (), needs Administer to "change the cluster";
}

impl Call for AddStore {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for SetStoreState {
    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for Abandon {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        Ok(Tally::rows(self.stores.len() + self.partitions.len()))
    }
}

impl Call for Revoke {
    const IDEMPOTENT: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}
