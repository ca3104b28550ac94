//! An application: the services that a database runs.
//!
//! Their types end here. The replicas, the store and SQL are written once, against [`Application`] and
//! [`Database`](crate::Database), and pay one virtual call for each call or partition message.

use crate::builtin::Builtin;
use crate::service::{Decode, Ran, Scope, Weigh};
use crate::streams::RawMessage;
use crate::upgrade::{Predecessor, Upgrade};
use crate::{NextCalls, NextMessages, Occasion, Recall, Sender, Service, Stored, System, Txn, invariant};
use bytes::Bytes;
use std::any::Any;
use std::fmt;
use std::marker::PhantomData;
use tablestack_tables::{AnyTables, Tables};
use tablestack_wire::builtin::AwaitAnswer;
use tablestack_wire::cluster::Alert;
use tablestack_wire::cost::{Arrival, Cost};
use tablestack_wire::frames::Ask;
use tablestack_wire::procedure::{Answer, Invocation, Opened, Procedure, ProcedureId, ServiceId, Signature};
use tablestack_wire::roles::Role;
use tablestack_wire::tickets::{Gives, Reach, Reaches};
use tablestack_wire::{Misuse, Refusal, codec, ensure, shared};

pub struct Application {
    name: &'static str,
    /// Makes the services' tables, empty.
    pub(crate) blank: fn() -> Box<dyn AnyTables>,
    /// From the bottom up.
    pub(crate) services: Vec<Box<dyn Hosted>>,
    procedures: Vec<Listed>,
    pub(crate) predecessor: Option<Predecessor>,
    is_denial: fn(&Refusal) -> bool,
}

/// A call or a read of some service.
#[derive(Clone, Copy)]
pub struct Listed {
    pub signature: Signature,
    pub is_call: bool,
    pub is_idempotent: bool,
    weigh: Weigh,
    scope: Scope,
    /// A read has none.
    pub(crate) decode: Option<Decode>,
}

/// Lists the services whose tables are in a `T`.
pub struct Builder<T> {
    application: Application,
    tables: PhantomData<T>,
}

/// Finds a service in all the tables, with the context that its procedures get. Whatever this does not hand over, those
/// procedures cannot reach.
type Open<T, S> = for<'a> fn(&'a mut T, &'a mut Txn) -> (&'a mut S, <S as Service>::Context<'a>);

impl<T: Tables + Clone + Default + Send + Sync + 'static> Builder<T> {
    /// Adds a service, above those before it.
    pub fn service<S: Service>(mut self, find: fn(&T) -> &S, open: Open<T, S>) -> Builder<T> {
        let Application { services, procedures, .. } = &mut self.application;
        assert!(services.iter().all(|other| other.id() != S::ID), "two services have {:?}", S::ID);
        services.push(Box::new(Host { find, open }));
        for listed in S::PROCEDURES.iter().filter_map(Listed::new) {
            let Signature { id, name, .. } = listed.signature;
            assert!(procedures.iter().all(|other| other.signature.id != id), "{name} has another's number");
            procedures.push(listed);
        }
        self
    }

    /// Has data of the oldest format [opened by frozen code](Upgrade). Without this, the live services run old entries too.
    pub fn upgrading(mut self) -> Builder<T>
    where
        T: Upgrade,
    {
        self.application.predecessor = Some(Predecessor::of::<T>());
        self
    }

    /// Says which of the services' own refusals are for lack of a right.
    pub fn denying(mut self, is_denial: fn(&Refusal) -> bool) -> Builder<T> {
        self.application.is_denial = is_denial;
        self
    }

    pub fn build(self) -> Application {
        self.application
    }
}

impl Listed {
    fn new<S: Service>(stored: &Stored<S>) -> Option<Listed> {
        match *stored {
            Stored::Call { signature, is_idempotent, weigh, scope, decode, .. } => {
                Some(Listed { signature, is_call: true, is_idempotent, weigh, scope, decode: Some(decode) })
            }
            Stored::Read { signature, weigh, scope, .. } => {
                Some(Listed { signature, is_call: false, is_idempotent: true, weigh, scope, decode: None })
            }
            Stored::Message { .. } => None,
        }
    }
}

impl fmt::Debug for Application {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

impl Application {
    /// Begins an application whose services' tables are the fields of `T`.
    pub fn of<T: Tables + Clone + Default + Send + Sync + 'static>(name: &'static str) -> Builder<T> {
        let application = Application {
            name,
            blank: || Box::new(T::default()),
            services: Vec::new(),
            procedures: Vec::new(),
            predecessor: None,
            is_denial: |_| false,
        };
        // `Builtin` has no size, so nothing is leaked.
        Builder { application, tables: PhantomData }
            .service(|_| &Builtin, |_, txn| (Box::leak(Box::new(Builtin)), txn))
    }

    /// A store keeps this in its data folder and tells it to its peers, so that no application reads another's rows.
    pub fn name(&self) -> &'static str {
        self.name
    }

    pub fn procedures(&self) -> &[Listed] {
        &self.procedures
    }

    /// Works out what a request costs. It refuses one that `role` may not make, or that is beyond a limit.
    pub fn weigh(&self, role: Role, ask: &Ask) -> Result<Cost, Refusal> {
        let weigh = |Invocation(bytes): &Invocation, is_call, blob_bytes, proof| {
            let call = Opened::new(bytes)?;
            ensure(call.caller.is_none(), Misuse::NoSuchProcedure)?;
            let listed = self.procedure(call.procedure, is_call)?;
            let (format, arrival) =
                (call.format, Arrival { role, call, bytes: bytes.len(), blob_bytes, proof });
            shared::with_frame(bytes.clone(), |_| format.during(|| (listed.weigh)(&arrival)))
        };
        match ask {
            Ask::Call { invocation, blob, proof, .. } => weigh(invocation, true, blob.len(), &proof[..]),
            Ask::Read { read, .. } => weigh(read, false, 0, &[]),
            Ask::Fetch { .. } | Ask::Status { .. } | Ask::Confirm { .. } => Ok(Cost::default()),
            Ask::Put { .. } | Ask::Get { .. } | Ask::Show(_) => Err(Misuse::NotForLeader.into()),
        }
    }

    /// Tells what a call or a read reaches for, and returns its procedure. It must have been [weighed](Self::weigh).
    pub fn reach(&self, ask: &Ask, reach: Reaches) -> Result<Option<&Listed>, Refusal> {
        let (Ask::Call { invocation, .. } | Ask::Read { read: invocation, .. }) = ask else {
            return Ok(None);
        };
        let call = Opened::new(&invocation.0)?;
        let listed = self.procedure(call.procedure, matches!(ask, Ask::Call { .. }))?;
        call.id.into_iter().for_each(|id| reach(Reach::AnswerFrom(id.at)));
        call.format.during(|| (listed.scope.reach)(call.arguments, reach))?;
        Ok(Some(listed))
    }

    /// Tells the numbers in a procedure's answer. One that cannot be decoded has none.
    pub fn hand_out(&self, procedure: &Listed, answer: &[u8], give: Gives) {
        if procedure.signature.id != AwaitAnswer::SIGNATURE.id {
            _ = (procedure.scope.hand_out)(answer, give);
        } else if let Ok(Ok(answer)) = codec::decode::<Answer>(answer)
            && let Some(parked) = self.procedures.iter().find(|listed| listed.scope.parks)
        {
            self.hand_out(parked, &answer, give);
        }
    }

    /// Whether a request was refused for lack of a right.
    pub fn is_denial(&self, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Forbidden { .. } | Refusal::Barred(_)) || (self.is_denial)(refusal)
    }

    pub(crate) fn procedure(&self, id: ProcedureId, is_call: bool) -> Result<&Listed, Misuse> {
        let is_it = |listed: &&Listed| listed.signature.id == id && listed.is_call == is_call;
        self.procedures.iter().find(is_it).ok_or(Misuse::NoSuchProcedure)
    }

    pub(crate) fn service(&self, id: ServiceId) -> Result<&dyn Hosted, Misuse> {
        self.services
            .iter()
            .map(Box::as_ref)
            .find(|service| service.id() == id)
            .ok_or(Misuse::NoSuchProcedure)
    }
}

/// A read whose arguments have been decoded.
pub(crate) type Reader = Box<dyn Fn(&dyn Any, &System) -> Answer + Send>;

/// A [`Service`] without its type. `tables` are always those of the whole application.
pub(crate) trait Hosted: Send + Sync {
    fn id(&self) -> ServiceId;
    fn call(&self, tables: &mut dyn Any, txn: &mut Txn, procedure: ProcedureId, call: Box<dyn Any>) -> Ran;
    fn warm_for_calls(&self, tables: &dyn Any, calls: NextCalls);
    fn warm_for_messages(&self, tables: &dyn Any, messages: NextMessages);
    fn prepare(&self, read: &Opened) -> Result<Reader, Refusal>;
    fn handle(&self, tables: &mut dyn Any, txn: &mut Txn, from: Sender, message: RawMessage);
    fn on(&self, tables: &mut dyn Any, txn: &mut Txn, occasion: Occasion);
    fn awaits_tick(&self, tables: &dyn Any) -> bool;
    fn has_reached(&self, tables: &dyn Any, mark: u64) -> bool;
    fn pushes(
        &self,
        tables: &dyn Any,
        system: &System,
        subscriber: u128,
        from: u64,
        recall: Recall,
    ) -> Vec<Bytes>;
    fn alerts(&self, tables: &dyn Any) -> Vec<Alert>;
    fn check(&self, tables: &dyn Any, system: &System) -> Result<(), String>;
    fn census(&self, tables: &dyn Any) -> Vec<(&'static str, usize)>;
    fn passing(&self) -> &'static [&'static str];
}

struct Host<T, S: Service> {
    find: fn(&T) -> &S,
    open: Open<T, S>,
}

const OWN_TABLES: &str = "a database has the tables that its application made";

impl<T: 'static, S: Service> Host<T, S> {
    fn find<'a>(&self, tables: &'a dyn Any) -> &'a S {
        (self.find)(tables.downcast_ref().expect(OWN_TABLES))
    }

    fn open<'a>(&self, tables: &'a mut dyn Any, txn: &'a mut Txn) -> (&'a mut S, S::Context<'a>) {
        (self.open)(tables.downcast_mut().expect(OWN_TABLES), txn)
    }
}

impl<T: 'static, S: Service> Hosted for Host<T, S> {
    fn id(&self) -> ServiceId {
        S::ID
    }

    fn call(&self, tables: &mut dyn Any, txn: &mut Txn, procedure: ProcedureId, call: Box<dyn Any>) -> Ran {
        for stored in S::PROCEDURES {
            if let Stored::Call { signature, run, .. } = stored
                && signature.id == procedure
            {
                let (service, cx) = self.open(tables, txn);
                return run(service, cx, call);
            }
        }
        (Err(Misuse::NoSuchProcedure.into()), false)
    }

    fn warm_for_calls(&self, tables: &dyn Any, calls: NextCalls) {
        self.find(tables).warm_for_calls(calls);
    }

    fn warm_for_messages(&self, tables: &dyn Any, messages: NextMessages) {
        self.find(tables).warm_for_messages(messages);
    }

    fn prepare(&self, read: &Opened) -> Result<Reader, Refusal> {
        for stored in S::PROCEDURES {
            if let Stored::Read { signature, prepare, .. } = stored
                && signature.id == read.procedure
            {
                let (answer, find) = (read.format.during(|| prepare(read))?, self.find);
                return Ok(Box::new(move |tables, system| {
                    answer(find(tables.downcast_ref().expect(OWN_TABLES)), system)
                }));
            }
        }
        Err(Misuse::NoSuchProcedure.into())
    }

    fn handle(&self, tables: &mut dyn Any, txn: &mut Txn, from: Sender, message: RawMessage) {
        for stored in S::PROCEDURES {
            if let Stored::Message { number, handle } = stored
                && *number == message.id.number
            {
                let (service, cx) = self.open(tables, txn);
                return handle(service, cx, from, message);
            }
        }
        invariant::report("a service lists every type of message that is sent to it");
    }

    fn on(&self, tables: &mut dyn Any, txn: &mut Txn, occasion: Occasion) {
        let (service, cx) = self.open(tables, txn);
        service.on(cx, occasion);
    }

    fn awaits_tick(&self, tables: &dyn Any) -> bool {
        self.find(tables).awaits_tick()
    }

    fn has_reached(&self, tables: &dyn Any, mark: u64) -> bool {
        self.find(tables).has_reached(mark)
    }

    fn pushes(
        &self,
        tables: &dyn Any,
        system: &System,
        subscriber: u128,
        from: u64,
        recall: Recall,
    ) -> Vec<Bytes> {
        self.find(tables).pushes(system, subscriber, from, recall)
    }

    fn alerts(&self, tables: &dyn Any) -> Vec<Alert> {
        self.find(tables).alerts()
    }

    fn check(&self, tables: &dyn Any, system: &System) -> Result<(), String> {
        self.find(tables).check(system)
    }

    fn census(&self, tables: &dyn Any) -> Vec<(&'static str, usize)> {
        self.find(tables).census()
    }

    fn passing(&self) -> &'static [&'static str] {
        S::PASSING
    }
}
