//! Typed calls and reads, each of which ends in an answer or a clear error.

use crate::driver::Driver;
use crate::error::{Error, Result};
use crate::retry::{Errand, catch_up_with_epoch};
use bytes::Bytes;
use std::marker::PhantomData;
use std::time::Duration;
use tablestack_wire::builtin::AwaitAnswer;
use tablestack_wire::cluster::AnnounceUnsureSave;
use tablestack_wire::cost::Class;
use tablestack_wire::frames::{Ask, Wait};
use tablestack_wire::limits::SETTLING;
use tablestack_wire::procedure::{Call, CallId, Invocation, Procedure, Read};
use tablestack_wire::{PartitionId, Refusal, codec};
use tokio::time::{Instant, sleep, sleep_until};

/// How long a leader holds a read that waits. A leader that stalls meanwhile is noticed this much later.
const LONG_POLL: Duration = Duration::from_secs(1);

/// What travels with a call, besides its arguments.
#[derive(Clone, Default)]
pub struct Envelope {
    /// Bytes for the partition's blob log.
    pub blob: Bytes,
    /// Shows that the caller is the [subscriber](Call::subscriber) that the call names. That subscriber's news then
    /// comes to [this driver](Driver::sibling_with_pushes).
    pub proof: Bytes,
    pub can_wait: Wait,
}

/// An idempotent call that is encoded once, however often it is [made](Driver::call_prepared).
pub struct Prepared<C> {
    invocation: Invocation,
    class: Class,
    of: PhantomData<fn() -> C>,
}

impl<C: Call> Prepared<C> {
    pub fn new(call: &C) -> Prepared<C> {
        const { assert!(C::IDEMPOTENT, "any other call is encoded with its id") };
        Prepared { invocation: Invocation::new(None, call), class: call.class(), of: PhantomData }
    }

    pub fn bytes(&self) -> usize {
        self.invocation.0.len()
    }
}

impl Driver {
    /// Runs a stored procedure. However often it has to be sent, it takes effect at most once.
    pub async fn call<C: Call>(&self, partition: PartitionId, call: C) -> Result<C::Output> {
        self.send(partition, call, Envelope::default()).await
    }

    /// Like [`call`](Driver::call), for a caller that keeps the call, to repeat it after an error. Such a caller has
    /// many in flight, so they may gather.
    pub async fn call_prepared<C: Call>(
        &self,
        partition: PartitionId,
        call: &Prepared<C>,
    ) -> Result<C::Output> {
        let invocation = match codec::unmark(&call.invocation.0)?.0 > Some(self.format()) {
            true => self.invocation(None, &call.invocation.procedure::<C>()?),
            false => call.invocation.clone(),
        };
        let ask = Envelope { can_wait: Wait::ToGather, ..Envelope::default() }.around(partition, invocation);
        Ok(codec::decode(&Errand::new(self, partition).of_class(call.class).run(ask).await?)?)
    }

    /// Like [`call`](Driver::call), with bytes for the partition's blob log.
    pub async fn call_with<C: Call>(
        &self,
        partition: PartitionId,
        call: C,
        blob: Bytes,
    ) -> Result<C::Output> {
        self.send(partition, call, Envelope { blob, ..Envelope::default() }).await
    }

    /// Like [`call`](Driver::call), with all that can travel with it.
    pub async fn send<C: Call>(
        &self,
        partition: PartitionId,
        call: C,
        envelope: Envelope,
    ) -> Result<C::Output> {
        let class = Class::of(&call, envelope.blob.len());
        let answer = if C::IDEMPOTENT {
            let ask = envelope.around(partition, self.invocation(None, &call));
            let mut errand = Errand::new(self, partition).of_class(class).reaching(|it| call.reach(it));
            drop(call);
            errand.run(ask).await
        } else {
            self.send_with_id(partition, class, call, envelope, |_| {}).await
        };
        self.take_answer::<C>(partition, answer)
    }

    /// Like [`call_with`](Driver::call_with), and tells `note` each id before it is used. Only the last can take effect.
    pub async fn call_noting_id<C: Call>(
        &self,
        partition: PartitionId,
        call: C,
        blob: Bytes,
        note: impl FnMut(CallId),
    ) -> Result<C::Output> {
        let (class, envelope) = (Class::of(&call, blob.len()), Envelope { blob, ..Envelope::default() });
        self.take_answer::<C>(partition, self.send_with_id(partition, class, call, envelope, note).await)
    }

    /// Returns once a call that got no answer has taken effect, or never will. `blank` is a call without any effect.
    /// It is made under the same id, and a partition runs only the first call that comes with an id.
    pub async fn withdraw(&self, partition: PartitionId, id: CallId, blank: impl Call) -> Result<()> {
        let id = if id.is_unsure() { id.reassured() } else { id };
        let ask = Envelope::default().around(partition, self.invocation(Some(id), &blank));
        match Errand::new(self, partition).run(ask).await {
            Err(Error::Refused(refusal @ Refusal::Full(_))) => Err(refusal.into()),
            // This may be the saved answer of the first call.
            Ok(_) | Err(Error::Refused(_)) => Ok(()),
            Err(error) => Err(error.harmless()),
        }
    }

    /// Like [`send`](Driver::send), for an idempotent call that holds [steady times](Driver::steady_time). It waits until
    /// the leader's clock has reached them. If they are too far ahead for that, `redate` corrects them.
    pub async fn send_dated<C: Call>(
        &self,
        partition: PartitionId,
        mut call: C,
        envelope: Envelope,
        redate: impl Fn(&mut C),
    ) -> Result<C::Output> {
        const { assert!(C::IDEMPOTENT) };
        let mut errand = Errand::new(self, partition).of_class(Class::of(&call, envelope.blob.len()));
        errand.is_dated = true;
        loop {
            redate(&mut call);
            let invocation = self.invocation(None, &call);
            // The call may be large, and is hardly ever needed again.
            drop(call);
            match errand.run(envelope.clone().around(partition, invocation.clone())).await {
                Err(Error::Refused(Refusal::Ahead { .. })) => call = invocation.procedure()?,
                answer => return self.take_answer::<C>(partition, answer),
            }
        }
    }

    fn invocation<P: Procedure>(&self, id: Option<CallId>, procedure: &P) -> Invocation {
        self.format().during(|| Invocation::new(id, procedure))
    }

    fn take_answer<C: Procedure>(&self, partition: PartitionId, answer: Result<Bytes>) -> Result<C::Output> {
        if answer.is_ok() {
            self.directory().note_answer::<C>();
        }
        if matches!(answer, Err(Error::Refused(Refusal::UploadExpired))) {
            // Otherwise a caller that writes its content again could be given the same closed volume.
            self.shelves().retire_all(partition);
        }
        Ok(codec::decode(&answer?)?)
    }

    /// The call is encoded once for each id, however many tries that id has.
    async fn send_with_id(
        &self,
        partition: PartitionId,
        class: Class,
        call: impl Call,
        envelope: Envelope,
        mut note: impl FnMut(CallId),
    ) -> Result<Bytes> {
        let is_sure =
            class == Class::Lookup || partition == PartitionId::MAP || catch_up_with_epoch(self).await;
        let mut errand = Errand::new(self, partition).of_class(class).reaching(|it| call.reach(it));
        let (mut has_expired, mut least_lifetime) = (false, Duration::ZERO);
        errand.is_unsure = !is_sure;
        loop {
            let (began, lifetime) = (Instant::now(), errand.time_left().max(least_lifetime));
            let (id, acts_within) = (self.new_call_id(), lifetime.saturating_sub(SETTLING).max(lifetime / 2));
            // A lookup undoes nothing, however late it comes.
            let id = id.lasting(match class {
                Class::Lookup => Duration::MAX,
                _ => self.clock().reached_within(acts_within).since(id.at),
            });
            let id = if errand.is_unsure { id.unsure() } else { id };
            note(id);
            let ask = |id| envelope.clone().around(partition, self.invocation(Some(id), &call));
            let left = errand.time_left();
            let mut answer = errand.run(ask(id)).await;
            errand.renew_if_outlasted(began, left);
            // Queries can hold an unsure save back again and again, so it stays one no longer than it must.
            while errand.is_unsure && matches!(answer, Err(Error::Refused(Refusal::Busy))) {
                errand.pause(Refusal::Busy).await?;
                errand.is_unsure = !catch_up_with_epoch(self).await;
                answer = errand.run(ask(if errand.is_unsure { id } else { id.reassured() })).await;
            }
            let answer = match answer {
                Err(Error::Refused(Refusal::Parked)) => {
                    let is_in_time = began.elapsed() < acts_within / 2;
                    let patience = if has_expired { errand.time_left() } else { self.timeout() };
                    let asked_at = Instant::now();
                    let answer = self.await_answer(partition, id, patience).await;
                    errand.renew_if_outlasted(asked_at, patience);
                    // After long idleness, a call may have been given next to no time.
                    let had_time = id.lifetime() >= Some(acts_within / 4 * 3);
                    errand.is_held_up |=
                        is_in_time && had_time && matches!(answer, Err(Error::Refused(Refusal::Expired)));
                    match answer {
                        // A lookup's answer is not kept for long, but a lookup is safe to repeat.
                        Err(Error::OutcomeUnknown { cause, .. }) if class == Class::Lookup => {
                            errand.pause(cause).await?;
                            continue;
                        }
                        answer => answer,
                    }
                }
                answer => answer,
            };
            match answer {
                Err(Error::Refused(refusal @ Refusal::Expired)) => {
                    has_expired = true;
                    if errand.note_expiry() || began.elapsed() >= lifetime {
                        // Only a link that is slow, and keeps moving, leaves time for another try.
                        least_lifetime = 2 * began.elapsed();
                    }
                    errand.pause(refusal).await?
                }
                // No try can have been acted on, so this is still a new call, and may have a new id.
                Err(Error::Refused(refusal @ Refusal::Forgotten)) => errand.pause(refusal).await?,
                // The caller's next step must come after the last moment at which this one can take effect.
                Err(error @ Error::OutcomeUnknown { .. })
                    if class != Class::Lookup && (has_expired || errand.time_left().is_zero()) =>
                {
                    sleep(acts_within.saturating_add(SETTLING).saturating_sub(began.elapsed())).await;
                    return Err(error);
                }
                answer => return answer,
            }
        }
    }

    /// Makes sure that no global snapshot has what this client saves next on `partition`, unless it also has all that
    /// anybody has saved by now. A call that has an id needs no such step.
    pub async fn keep_order(&self, partition: PartitionId) -> Result<()> {
        let mut errand = Errand::new(self, partition);
        while !catch_up_with_epoch(self).await {
            let announce = Envelope::default().around(partition, Invocation::new(None, &AnnounceUnsureSave));
            if codec::decode(&errand.run(announce).await.map_err(Error::harmless)?)? {
                break;
            }
            errand
                .pause("queries hold it back, and partition 0 does not answer")
                .await
                .map_err(Error::harmless)?;
        }
        Ok(())
    }

    /// The question may wait its turn on a slow link, so only the partition's word shows that the call is still parked.
    pub(crate) async fn await_answer(
        &self,
        partition: PartitionId,
        id: CallId,
        patience: Duration,
    ) -> Result<Bytes> {
        let (began, read) = (Instant::now(), self.invocation(None, &AwaitAnswer { id }));
        let cause = loop {
            let (asked_at, left) = (Instant::now(), patience.saturating_sub(began.elapsed()));
            let ask =
                Ask::Read { partition, read: read.clone(), wait_ms: left.min(LONG_POLL).as_millis() as u32 };
            let answer = Errand::new(self, partition).with_time_left(left).run(ask).await;
            match self.take_answer::<AwaitAnswer>(partition, answer) {
                Ok(answer) => return Ok(answer?),
                Err(Error::Refused(Refusal::NotYet)) if began.elapsed() < patience => {
                    sleep_until(asked_at + left.min(LONG_POLL / 10)).await
                }
                Err(Error::Refused(Refusal::NotYet)) => break Refusal::Parked.to_string(),
                Err(Error::Unavailable { cause, .. }) => break cause,
                Err(error) => break error.to_string(),
            }
        };
        Err(Error::OutcomeUnknown { partition, cause })
    }

    /// A linearizable read: the leader answers only after it has confirmed that it still leads.
    pub async fn read<R: Read>(&self, partition: PartitionId, read: R) -> Result<R::Output> {
        let ask = Ask::Read { partition, read: self.invocation(None, &read), wait_ms: 0 };
        let mut errand = Errand::new(self, partition).reaching(|it| read.reach(it));
        self.take_answer::<R>(partition, errand.run(ask).await)
    }

    /// Repeats a read until it is no longer refused with `NotYet`, for as long as the partition answers.
    pub async fn wait_for<R: Read>(&self, partition: PartitionId, read: R) -> Result<R::Output> {
        let wait_ms = LONG_POLL.as_millis() as u32;
        let ask = Ask::Read { partition, read: self.invocation(None, &read), wait_ms };
        loop {
            let asked_at = Instant::now();
            let mut errand = Errand::new(self, partition).reaching(|it| read.reach(it));
            match errand.run(ask.clone()).await {
                // A leader with no room for another waiting read answers at once.
                Err(Error::Refused(Refusal::NotYet)) => sleep_until(asked_at + LONG_POLL / 10).await,
                answer => return self.take_answer::<R>(partition, answer),
            }
        }
    }
}

impl Envelope {
    fn around(self, partition: PartitionId, invocation: Invocation) -> Ask {
        let Envelope { blob, proof, can_wait } = self;
        Ask::Call { partition, can_wait, proof, invocation, blob }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery;
    use crate::driver::Options;
    use crate::network::{Connection, Network};
    use futures::channel::mpsc;
    use futures::future::{self, BoxFuture};
    use futures::{FutureExt, SinkExt, StreamExt};
    use std::io;
    use std::sync::{Arc, OnceLock};
    use tablestack_wire::audit::NoteEvents;
    use tablestack_wire::cluster::{ClusterMap, HoldUnsureSaves, Store, StoreState, StoreStatus};
    use tablestack_wire::content::TouchUploads;
    use tablestack_wire::frames::{Request, Response, Tell};
    use tablestack_wire::holders::SetHolderState;
    use tablestack_wire::procedure::{Answer, Opened};
    use tablestack_wire::{Epoch, Format, HolderId, NodeId, Stamp, Time, UploadId};

    const STORE: NodeId = NodeId(1);

    fn status_of(address: &str) -> Bytes {
        let map = ClusterMap::bootstrap(vec![Store::new(STORE, address, "")], 1, 1, 0);
        codec::encode(&StoreStatus {
            unchecked_bytes: 0,
            node: STORE,
            map_version: map.version,
            history: map.history(),
            map,
            replicas: Vec::new(),
            short_of: None,
            disk_bytes: None,
            ailment: None,
            consent: None,
            uptime: Default::default(),
            format: tablestack_wire::Format::CURRENT,
            outdated: Vec::new(),
        })
    }

    fn connection(
        mut answer: impl FnMut(Ask) -> Answer + Send + 'static,
    ) -> BoxFuture<'static, io::Result<Connection>> {
        let respond = move |Request { id, ask, .. }| {
            Ok(Response { stamp: Stamp::default(), tell: Tell::Answer { id, answer: answer(ask) } })
        };
        let (requests, received) = mpsc::unbounded();
        let requests = Box::pin(requests.sink_map_err(io::Error::other));
        future::ok(Connection { requests, responses: received.map(respond).boxed() }).boxed()
    }

    /// Leads to one store, which refuses the first call on a connection, and notes whether each call can wait.
    struct RefusesOnce(Refusal, mpsc::UnboundedSender<bool>);

    impl Network for RefusesOnce {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, mut refusal, notes) = (status_of(address), Some(self.0.clone()), self.1.clone());
            connection(move |ask| match ask {
                Ask::Call { can_wait, .. } => {
                    notes.unbounded_send(can_wait == Wait::ForTick).unwrap();
                    refusal.take().map_or(Ok(Bytes::new()), Err)
                }
                _ => Ok(status.clone()),
            })
        }
    }

    /// Leads to one store, which holds unsure saves back for good, and tells the epoch only after it has refused one.
    #[derive(Default)]
    struct HoldsUnsureSaves(Arc<OnceLock<CallId>>);

    impl Network for HoldsUnsureSaves {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, refused) = (status_of(address), self.0.clone());
            connection(move |ask| match ask {
                Ask::Read { .. } if refused.get().is_some() => Ok(codec::encode(&Epoch::default())),
                Ask::Read { .. } => Err(Refusal::Busy),
                Ask::Call { invocation, .. } => {
                    let id = Opened::new(&invocation.0).unwrap().id.unwrap();
                    assert_eq!(*refused.get_or_init(|| id), id.first());
                    if id.is_unsure() { Err(Refusal::Busy) } else { Ok(Bytes::new()) }
                }
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unsure_save_that_is_held_back_goes_ahead_once_the_map_partition_answers() {
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver =
            Driver::connect(Arc::new(HoldsUnsureSaves::default()), &["store".into()], options).await.unwrap();
        driver
            .send_with_id(PartitionId(1), Class::Growth, HoldUnsureSaves, Envelope::default(), |_| {})
            .await
            .unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_its_caller_leaves_unpolled_holds_up_no_other() {
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver =
            Driver::connect(Arc::new(HoldsUnsureSaves::default()), &["store".into()], options).await.unwrap();
        let steps = || {
            [
                ("list", discovery::consult_list(&driver).boxed()),
                ("witnesses", discovery::confirm_map(&driver).boxed()),
                ("map", driver.recent_map().map(drop).boxed()),
                ("epoch", catch_up_with_epoch(&driver).map(drop).boxed()),
            ]
        };
        let locks = {
            let directory = driver.directory();
            [&directory.listed_at, &directory.confirmed_at, &directory.refreshed_at].map(Arc::clone)
        };
        let held = locks.each_ref().map(|lock| lock.try_lock().unwrap());
        let mut unpolled = steps();
        assert!(unpolled.iter_mut().all(|(_, step)| step.now_or_never().is_none()));
        drop(held);

        let mut stuck = Vec::new();
        for (name, step) in steps() {
            stuck.extend(tokio::time::timeout(Duration::from_secs(60), step).await.err().map(|_| name));
        }
        assert_eq!(stuck, [""; 0]);
    }

    /// Leads to one store of format 12.
    struct NotUpgraded;

    impl Network for NotUpgraded {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let status = status_of(address);
            connection(move |ask| match ask {
                Ask::Call { invocation, .. } => match Opened::new(&invocation.0).unwrap().format {
                    Format(12) => Ok(Bytes::new()),
                    _ => Err(Refusal::Busy),
                },
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_are_in_their_clusters_format_though_the_process_has_used_a_newer_cluster() {
        Format::CURRENT.agree();
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver = Driver::connect(Arc::new(NotUpgraded), &["store".into()], options).await.unwrap();
        let call = SetHolderState { holder: HolderId(1), state: StoreState::Active, accepts_loss: false };
        driver.call(PartitionId::MAP, call).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn calls_are_in_a_format_that_a_leader_has_named_before_the_map_has_it() {
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver = Driver::connect(Arc::new(NotUpgraded), &["store".into()], options).await.unwrap();
        [Format::CURRENT, Format::FIRST_ROLLING].into_iter().for_each(|it| driver.adopt_format(it));
        let call = SetHolderState { holder: HolderId(1), state: StoreState::Active, accepts_loss: false };
        assert_eq!(Opened::new(&driver.invocation(None, &call).0).unwrap().format, Format::CURRENT);
    }

    /// Leads to one store whose clock stays at zero. It takes only a call that names no upload.
    struct StaysBehind;

    impl Network for StaysBehind {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let status = status_of(address);
            connection(move |ask| match ask {
                Ask::Call { invocation, .. } => {
                    match invocation.procedure::<TouchUploads>().unwrap().uploads[..] {
                        [] => Ok(Bytes::new()),
                        _ => Err(Refusal::Ahead { time: Time::default() }),
                    }
                }
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dated_call_is_corrected_once_the_clock_has_been_set_back() {
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver = Driver::connect(Arc::new(StaysBehind), &["store".into()], options).await.unwrap();
        let tomorrow = Time::default().after(Duration::from_secs(86_400));
        driver.clock().hear(Stamp { time: tomorrow, ..Stamp::default() }, Instant::now());
        let redate = |call: &mut TouchUploads| call.uploads.retain(|_| driver.stamp().time >= tomorrow);
        let call = TouchUploads { uploads: vec![UploadId(1)] };
        driver.send_dated(PartitionId(1), call, Envelope::default(), redate).await.unwrap();
    }

    /// Whether a heartbeat can wait at its first try, which is refused, and at its second.
    async fn tries_of_a_heartbeat(refusal: Refusal) -> Vec<bool> {
        let (notes, noted) = mpsc::unbounded();
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let network = Arc::new(RefusesOnce(refusal, notes));
        let driver = Driver::connect(network, &["store".into()], options).await.unwrap();
        let envelope = Envelope { can_wait: Wait::ForTick, ..Envelope::default() };
        driver.send(PartitionId(1), TouchUploads { uploads: Vec::new() }, envelope).await.unwrap();
        noted.take(2).collect().await
    }

    /// Leads to one store, which is full until a moment at which it lets one call expire. Later calls get another refusal.
    struct FullUntil(Instant);

    impl Network for FullUntil {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, until, mut has_expired) = (status_of(address), self.0, false);
            connection(move |ask| match ask {
                Ask::Call { .. } if Instant::now() < until => Err(Refusal::Full("the mailbox".into())),
                Ask::Call { .. } if !std::mem::replace(&mut has_expired, true) => Err(Refusal::Expired),
                Ask::Call { .. } => Err(Refusal::NoBytes),
                _ => Ok(status.clone()),
            })
        }
    }

    async fn refusal_of_a_call_that_expires_after(time: Duration) -> Refusal {
        let network = Arc::new(FullUntil(Instant::now() + time));
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver = Driver::connect(network, &["store".into()], options).await.unwrap();
        match driver.call(PartitionId(1), NoteEvents(Vec::new())).await {
            Err(Error::Refused(refusal)) => refusal,
            other => panic!("{other:?}"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_expires_while_it_waits_for_room_says_what_was_full() {
        let refusal = refusal_of_a_call_that_expires_after(Duration::from_millis(9900)).await;
        assert_eq!(refusal, Refusal::Full("the mailbox".into()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_a_leap_of_the_clock_ends_early_is_made_again() {
        for time in [1000, 8000].map(Duration::from_millis) {
            assert_eq!(refusal_of_a_call_that_expires_after(time).await, Refusal::NoBytes);
        }
    }

    /// Leads to one store, which is full until a moment from which every call has expired.
    struct FullThenLate(Instant);

    impl Network for FullThenLate {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, until) = (status_of(address), self.0);
            connection(move |ask| match ask {
                Ask::Call { .. } if Instant::now() < until => Err(Refusal::Full("the mailbox".into())),
                Ask::Call { .. } => Err(Refusal::Expired),
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_whose_last_ids_expire_on_their_way_still_says_what_was_full() {
        let network = Arc::new(FullThenLate(Instant::now() + Duration::from_secs(8)));
        let options = Options { timeout: Duration::from_secs(10), seed: 0 };
        let driver = Driver::connect(network, &["store".into()], options).await.unwrap();
        let outcome = driver.call(PartitionId(1), NoteEvents(Vec::new())).await;
        assert!(matches!(outcome, Err(Error::Refused(Refusal::Full(_)))), "{outcome:?}");
    }

    /// Leads to one store, which parks every call, and lets it expire after ten seconds.
    struct ExpiresParked;

    impl Network for ExpiresParked {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, mut parked_at) = (status_of(address), Instant::now());
            connection(move |ask| match ask {
                Ask::Call { .. } => {
                    parked_at = Instant::now();
                    Err(Refusal::Parked)
                }
                Ask::Read { .. } if parked_at.elapsed() < Duration::from_millis(10_500) => {
                    Err(Refusal::NotYet)
                }
                Ask::Read { .. } => Ok(codec::encode(&Answer::Err(Refusal::Expired))),
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_parked_call_that_keeps_expiring_gives_up_at_its_timeout() {
        let options = Options { timeout: Duration::from_secs(30), seed: 0 };
        let driver = Driver::connect(Arc::new(ExpiresParked), &["store".into()], options).await.unwrap();
        let (began, mut tries) = (Instant::now(), 0);
        let call =
            driver.call_noting_id(PartitionId(1), NoteEvents(Vec::new()), Bytes::new(), |_| tries += 1);
        assert!(matches!(call.await, Err(Error::OutcomeUnknown { .. })));
        assert_eq!((tries, began.elapsed().as_secs()), (3, 30));
    }

    /// Leads to one store, which tells the id of each call.
    struct TellsIds(mpsc::UnboundedSender<CallId>);

    impl Network for TellsIds {
        fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Connection>> {
            let (status, ids) = (status_of(address), self.0.clone());
            connection(move |ask| match ask {
                Ask::Call { invocation, .. } => {
                    ids.unbounded_send(Opened::new(&invocation.0).unwrap().id.unwrap()).unwrap();
                    Ok(Bytes::new())
                }
                _ => Ok(status.clone()),
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_has_expired_when_its_caller_gives_up_though_the_clusters_clock_is_braked() {
        for idle in [0, 80].map(Duration::from_secs) {
            let ((tell, mut ids), timeout) = (mpsc::unbounded(), Duration::from_secs(32));
            let options = Options { timeout, seed: 0 };
            let driver = Driver::connect(Arc::new(TellsIds(tell)), &["store".into()], options).await.unwrap();
            let heard = Time::default().after(Duration::from_secs(86_400));
            driver.clock().hear(Stamp { time: heard, ..Stamp::default() }, Instant::now());
            sleep(idle).await;
            driver.call(PartitionId(1), NoteEvents(Vec::new())).await.unwrap();
            let (id, given_up) =
                (ids.next().await.unwrap(), heard.after((idle + timeout - SETTLING) / 8 * 7));
            assert!(id.has_expired(Format::CURRENT, given_up));
            assert!(!id.has_expired(Format::CURRENT, given_up.before(Duration::from_millis(200))));
        }
    }

    /// If it were hurried, a partition whose leader's clock is slow would never come to rest.
    #[tokio::test(start_paused = true)]
    async fn a_heartbeat_is_hurried_when_it_looks_for_its_leader_but_not_when_it_is_ahead_of_it() {
        assert_eq!(tries_of_a_heartbeat(Refusal::NotLeader { leader: None }).await, [true, false]);
        assert_eq!(tries_of_a_heartbeat(Refusal::Ahead { time: Time::default() }).await, [true, true]);
    }
}
