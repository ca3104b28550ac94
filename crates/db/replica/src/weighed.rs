//! A request together with its cost.

use tablestack_engine::Application;
use tablestack_wire::Refusal;
use tablestack_wire::cost::Cost;
use tablestack_wire::frames::Request;
use tablestack_wire::roles::Role;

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
    /// Weighs a request that has come from a caller in this role.
    pub fn new(application: &Application, role: Role, request: Request) -> Weighed {
        Weighed { cost: application.weigh(role, &request.ask), request, reservation: None }
    }
}
