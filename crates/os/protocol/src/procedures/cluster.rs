use super::CLUSTER;
use crate::NodeId;
use crate::admin::{AddStore, Revoke, SetReplicas, SetStoreState};
use crate::cost::Class;
use crate::procedure::Call;

tablestack_wire::procedures! {
    service CLUSTER;
    0: AddStore -> NodeId, needs Administer to "change the cluster";
    1: SetStoreState -> (), needs Administer to "change the cluster";
    3: Revoke -> (), needs Administer to "change the cluster";
    4: SetReplicas -> (), needs Administer to "change the cluster";
}

impl Call for AddStore {
    const IDEMPOTENT: bool = true;
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for SetStoreState {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for SetReplicas {
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}

impl Call for Revoke {
    const IDEMPOTENT: bool = true;
    const SIGNED: bool = true;

    fn class(&self) -> Class {
        Class::Vital
    }
}
