//! A partition's tables, and finding the service that a call or a message is for.

use crate::engine::streams::RawMessage;
use crate::engine::{Sender, Service, Stored, Txn, invariant};
use crate::files::Files;
use crate::jobs::Jobs;
use crate::mail::Mail;
use crate::protocol::procedures::{CLUSTER, FILES, JOBS, MAIL, SCHEDULER};
use crate::scheduler::Scheduler;
use tablestack_tables::FrozenTables;
use tablestack_wire::builtin::BUILTIN;
use tablestack_wire::procedure::{Answer, ServiceId};

/// All the tables of one partition.
#[derive(Clone, Default)]
pub struct Partition {
    pub txn: Txn,
    pub os: Os,
}

#[derive(Clone, Default, FrozenTables)]
pub struct Os {
    #[table]
    pub files: Files,
    #[table]
    pub mail: Mail,
    #[table]
    pub jobs: Jobs,
    #[table]
    pub scheduler: Scheduler,
}

/// From the bottom up.
pub const SERVICES: [ServiceId; 6] = [BUILTIN, CLUSTER, FILES, MAIL, JOBS, SCHEDULER];

/// Evaluates an expression for the service with an id, and its context. It gives `None` if there is no such service.
macro_rules! with_service {
    ($partition:expr, $id:expr, |$service:ident, $cx:ident| $work:expr) => {{
        use $crate::cluster::Cluster;
        use $crate::engine::builtin::Builtin;
        use $crate::scheduler::{Context, Scheduler};
        let Partition { txn, os } = &mut *$partition;
        macro_rules! on {
            ($tables:expr, $context:expr) => {{
                let ($service, $cx) = ($tables, $context);
                Some($work)
            }};
        }
        match $id {
            Builtin::ID => on!(&mut Builtin, txn),
            Cluster::ID => on!(&mut Cluster, txn),
            $crate::files::Files::ID => on!(&mut os.files, txn),
            $crate::mail::Mail::ID => on!(&mut os.mail, txn),
            $crate::jobs::Jobs::ID => on!(&mut os.jobs, txn),
            Scheduler::ID => {
                on!(
                    &mut os.scheduler,
                    Context { txn, files: (&mut os.files).into(), mail: (&os.mail).into() }
                )
            }
            _ => None,
        }
    }};
}
pub(super) use with_service;

pub fn is_idempotent<S: Service>(_: &S, call: u8) -> Option<bool> {
    S::PROCEDURES.iter().find_map(|stored| match *stored {
        Stored::Call { number, is_idempotent, .. } if number == call => Some(is_idempotent),
        _ => None,
    })
}

pub fn run<'a, S: Service>(
    service: &'a mut S,
    cx: S::Context<'a>,
    call: u8,
    arguments: &[u8],
) -> Option<(Answer, bool)> {
    let run = S::PROCEDURES.iter().find_map(|stored| match *stored {
        Stored::Call { number, run, .. } if number == call => Some(run),
        _ => None,
    });
    Some(run?(service, cx, arguments))
}

pub fn handle<'a, S: Service>(service: &'a mut S, cx: S::Context<'a>, from: Sender, message: RawMessage) {
    for stored in S::PROCEDURES {
        if let Stored::Message { number, handle } = stored
            && *number == message.id.number
        {
            return handle(service, cx, from, message);
        }
    }
    invariant::report("a service lists every type of message that is sent to it");
}
