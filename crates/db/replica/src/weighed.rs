//! A request together with its cost.

use tablestack_engine::Application;
use tablestack_wire::Refusal;
use tablestack_wire::cost::Cost;
use tablestack_wire::frames::{Ask, Request};
use tablestack_wire::roles::{Credential, Role};

/// Whatever a host wants kept until a request has been answered or dropped, and no longer.
pub type Reservation = Option<Box<dyn Send>>;

/// Weighing decodes the call, so a host with threads to spare does it before the request reaches the replica thread.
pub struct Weighed {
    pub request: Request,
    /// A refusal is passed on to the caller.
    pub cost: Result<Cost, Refusal>,
    pub reservation: Reservation,
}

impl Weighed {
    /// Weighs a request that has come from a caller in this role, for a host that tells no two such callers apart.
    pub fn new(application: &Application, role: Role, request: Request) -> Weighed {
        let weighed = Weighed { cost: application.weigh(role, &request.ask), request, reservation: None };
        weighed.signed(Credential { role, number: 0 })
    }

    /// Signs the request, if it needs that.
    pub fn signed(mut self, caller: Credential) -> Weighed {
        if let (
            Ask::Call { invocation, .. } | Ask::Read { read: invocation, .. },
            Ok(Cost { needs_signing: true, .. }),
        ) = (&mut self.request.ask, &self.cost)
        {
            match invocation.signed(caller) {
                Ok(signed) => *invocation = signed,
                Err(error) => self.cost = Err(error.into()),
            }
        }
        self
    }
}
