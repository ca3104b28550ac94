//! One worker's loop. It tells the ledger what has happened, and sends the exchanges that the ledger
//! says are due.

use crate::attempt::{Attempt, Ending, Workshop, is_worth_prefetching, prefetch};
use crate::exchanges::{Exchanges, RENEWAL_PATIENCE};
use crate::host::{Host, Lease};
use crate::ledger::{Dispatch, Identity, Ledger};
use crate::memory::Outage;
use crate::outfit::Gpus;
use crate::piece::{self, Piece};
use crate::running::Running;
use crate::scout::scout;
use crate::sleepers::Sleepers;
use futures::future::{BoxFuture, poll_fn};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;
use tablestack_client::{Client, Envelope, Error, Push};
use tablestack_protocol::exchange::{Assignment, Assignments, Exchange, SessionProof, SessionRefusal};
use tablestack_protocol::limits::{HEARTBEAT, SELF_FENCE};
use tablestack_protocol::resources::Equipment;
use tablestack_protocol::{LeaseId, PartitionId, Refusal, SessionId, codec, shared};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, Sleep, sleep_until, timeout};

/// Reports that tasks have made and the loop has not seen. Tasks wait for room.
const REPORT_QUEUE: usize = 1024;
/// How long a task waits for a partition that it reads from or uploads to, before it gives its slots back.
const TASK_PATIENCE: Duration = Duration::from_secs(15);
/// How long a worker that leaves waits for its partitions to confirm that.
const FAREWELL: Duration = Duration::from_secs(1);

pub struct Worker {
    index: usize,
    ledger: Ledger<Running>,
    /// This client never gives up on an exchange: the ledger decides when a session is lost.
    client: Client,
    workshop: Arc<Workshop>,
    pushes: mpsc::Receiver<Push>,
    reports: mpsc::Receiver<(SessionId, Piece)>,
    vacancies: mpsc::UnboundedReceiver<(SessionId, LeaseId)>,
    slowness: BoxStream<'static, ()>,
    prefetches: JoinSet<()>,
    sleepers: Sleepers,
    /// The uptime at which the watchdogs of idle interpreters are next moved.
    next_idle_renewal: Duration,
    exchanges: Exchanges,
    /// The search for a refuge, while the ledger needs one.
    scout: Option<BoxFuture<'static, PartitionId>>,
    /// One for each partition whose tasks are held or fenced.
    outages: Vec<Arc<Outage>>,
}

#[allow(clippy::large_enum_variant, reason = "an event is handled at once, and never stored")]
enum Event {
    Pushed(Push),
    Reported(SessionId, Piece),
    Vacated(SessionId, LeaseId),
    Answered(SessionId, Result<u64, Error>),
    /// A renewal that was sent at this time has been answered.
    Renewed(SessionId, Instant),
    FoundRefuge(PartitionId),
    FoundSlow,
    Alarm,
}

impl Worker {
    pub(crate) fn new(
        host: Arc<Host>,
        client: &Client,
        index: usize,
        partitions: Vec<PartitionId>,
    ) -> Worker {
        let (client, pushes) = client.sibling_with_pushes();
        let (reporter, reports) = mpsc::channel(REPORT_QUEUE);
        let (vacate, vacancies) = mpsc::unbounded_channel();
        let outfit = host.settings.outfits.get(index).cloned().unwrap_or_default();
        let identity = Identity {
            node: host.settings.node.clone(),
            index,
            slots: host.settings.slots,
            equipment: Equipment { machine: client.machine(), ..outfit.equipment },
        };
        let slowness = host.slowness();
        let workshop = Workshop {
            host,
            client: client.with_timeout(TASK_PATIENCE),
            reporter,
            gpus: outfit.gpus,
            vacancies: vacate,
            watchdogs: Default::default(),
            has_separate_holders: Default::default(),
        };
        Worker {
            index,
            ledger: Ledger::new(identity, partitions, client.secret() as u64),
            workshop: Arc::new(workshop),
            client: client.with_timeout(Duration::MAX),
            pushes,
            reports,
            vacancies,
            slowness,
            prefetches: JoinSet::new(),
            sleepers: Sleepers::default(),
            next_idle_renewal: Duration::ZERO,
            exchanges: Exchanges::default(),
            scout: None,
            outages: Vec::new(),
        }
    }

    /// Works until `told_to_leave`, and then leaves in good order; or until an operator drains it, and its last
    /// task has ended. Dropping the future kills the worker.
    pub async fn run(mut self, told_to_leave: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = told_to_leave => {}
            () = self.serve_while(|ledger| !ledger.has_left()) => tracing::info!(worker = %self.ledger.name(), "drained"),
        }
        self.ledger.leave();
        let drain = self.workshop.host.settings.drain;
        let _ = timeout(drain, self.serve_while(|ledger| ledger.running() > 0)).await;
        self.ledger.abandon();
        // The programs that were stopped take a while to go. A fenced session has a deadline for that.
        self.serve_while(|ledger| ledger.running() > 0).await;
        let _ = timeout(FAREWELL, self.serve_while(Ledger::has_sessions)).await;
    }

    async fn serve_while(&mut self, go_on: impl Fn(&Ledger<Running>) -> bool) {
        let mut now = Instant::now();
        let mut alarm = pin!(sleep_until(now));
        self.ledger.advance(now);
        loop {
            self.start_waiting(now);
            self.send_due(now);
            self.renew_overdue(now);
            self.seek_refuge(now);
            self.note_outages();
            if !go_on(&self.ledger) {
                return;
            }
            let event = self.next_event(alarm.as_mut(), now).await;
            now = Instant::now();
            self.ledger.advance(now);
            self.handle(event, now);
            // Tasks that have ended together share an exchange.
            while let Ok((session, piece)) = self.reports.try_recv() {
                self.ledger.report(session, piece, now);
            }
            while let Some((Ending { session, piece, .. }, at)) = self.sleepers.wake(now, &self.client) {
                self.ledger.report(session, piece, at);
            }
        }
    }

    async fn next_event(&mut self, mut alarm: Pin<&mut Sleep>, now: Instant) -> Event {
        let ends = self.sleepers.ends();
        // Timers have a grain of a millisecond, which a task that does not sleep should not pay.
        if ends.is_some_and(|(first, _)| first <= Instant::now()) {
            yield_now().await;
            return poll_fn(|context| self.poll_event(context, alarm.as_mut()))
                .now_or_never()
                .unwrap_or(Event::Alarm);
        }
        let first_to_wake = ends.map(|(first, last)| self.ledger.must_hear_by(first).min(last));
        let wake_at = self.ledger.wake_at().unwrap_or(now + FAREWELL);
        let wake_at =
            [first_to_wake, self.exchanges.next_renewal()].into_iter().flatten().fold(wake_at, Instant::min);
        if wake_at != alarm.deadline() {
            alarm.as_mut().reset(wake_at);
        }
        poll_fn(|context| self.poll_event(context, alarm.as_mut())).await
    }

    fn poll_event(&mut self, context: &mut Context<'_>, alarm: Pin<&mut Sleep>) -> Poll<Event> {
        if let Some((session, answer)) = self.exchanges.poll_answer(context) {
            return Poll::Ready(Event::Answered(session, answer));
        }
        if let Some((session, sent_at)) = self.exchanges.poll_renewal(context) {
            return Poll::Ready(Event::Renewed(session, sent_at));
        }
        if let Poll::Ready(Some(push)) = self.pushes.poll_recv(context) {
            return Poll::Ready(Event::Pushed(push));
        }
        if let Poll::Ready(Some((session, lease_id))) = self.vacancies.poll_recv(context) {
            return Poll::Ready(Event::Vacated(session, lease_id));
        }
        if let Poll::Ready(Some((session, piece))) = self.reports.poll_recv(context) {
            return Poll::Ready(Event::Reported(session, piece));
        }
        if let Some(Poll::Ready(partition)) = self.scout.as_mut().map(|scout| scout.poll_unpin(context)) {
            self.scout = None;
            return Poll::Ready(Event::FoundRefuge(partition));
        }
        if let Poll::Ready(Some(())) = self.slowness.poll_next_unpin(context) {
            return Poll::Ready(Event::FoundSlow);
        }
        alarm.poll(context).map(|()| Event::Alarm)
    }

    fn handle(&mut self, event: Event, now: Instant) {
        match event {
            Event::Pushed(Push::News(news)) => match shared::with_frame(news, |news| codec::decode(news)) {
                Ok(assignments) => self.on_assignments(assignments, now),
                // They count as lost, and are asked for again.
                Err(error) => {
                    tracing::error!(worker = %self.ledger.name(), %error, "assignments made no sense")
                }
            },
            Event::Pushed(Push::Disconnected) => self.ledger.disconnected(),
            Event::Reported(session, piece) => self.ledger.report(session, piece, now),
            Event::Vacated(session, lease_id) => self.ledger.vacate(session, lease_id, now),
            Event::Answered(session, Ok(renewals)) => self.ledger.answered(session, renewals, now),
            Event::Answered(session, Err(error)) => self.on_refusal(session, error, now),
            Event::Renewed(session, sent_at) => self.ledger.renewed(session, sent_at, now),
            Event::FoundRefuge(partition) => self.ledger.found_refuge(partition, now),
            Event::FoundSlow => self.ledger.on_slowness(now),
            Event::Alarm => {}
        }
    }

    fn seek_refuge(&mut self, now: Instant) {
        if !self.ledger.needs_refuge(now) {
            self.scout = None;
        } else if self.scout.is_none() {
            self.scout = Some(scout(self.client.clone(), self.ledger.possible_refuges(now)));
        }
    }

    fn note_outages(&mut self) {
        self.outages.retain(|outage| self.ledger.unrenewed().any(|partition| partition == outage.partition));
        for partition in self.ledger.unrenewed() {
            if self.outages.iter().all(|outage| outage.partition != partition) {
                self.outages.push(self.workshop.host.budget.note_outage(partition));
            }
        }
    }

    fn on_assignments(&mut self, mut assignments: Assignments, now: Instant) {
        self.client.adopt_format(assignments.format);
        self.workshop.has_separate_holders.store(assignments.has_separate_holders, Ordering::Relaxed);
        let waits = |&lease_id: &_| !self.workshop.watchdogs.has_begun(assignments.session, lease_id);
        assignments.cancelled.extend(assignments.withdrawn.drain(..).filter(waits));
        let (session, from) = (assignments.session, assignments.from);
        let may_prefetch = assignments.assignments.iter().any(is_worth_prefetching);
        self.ledger.on_assignments(assignments, now);
        if may_prefetch {
            self.start_waiting(now);
            while self.prefetches.try_join_next().is_some() {}
            let new = self.ledger.waiting(session).filter(|task| task.lease_id >= from);
            if let Some(fetch) = prefetch(&self.workshop, new) {
                self.prefetches.spawn(fetch);
            }
        }
    }

    fn start_waiting(&mut self, now: Instant) {
        let (workshop, index) = (&self.workshop, self.index);
        self.ledger.start_waiting(now, |partition, session_proof, assignment, gpus| {
            start(workshop, &mut self.sleepers, index, partition, session_proof, assignment, gpus)
        });
    }

    fn on_refusal(&mut self, session: SessionId, error: Error, now: Instant) {
        match error {
            error if error.is(SessionRefusal::Closed) => self.ledger.closed(session, now),
            error if error.is(SessionRefusal::Undone) => self.ledger.undone(session),
            Error::Refused(refusal @ Refusal::TooLarge(_)) => {
                self.ledger.too_large(session, format!("the store cannot take one of its effects: {refusal}"))
            }
            error if error.is_barred() => {
                tracing::error!(worker = %self.ledger.name(), "stopping: {error}");
                self.ledger.abandon();
            }
            // The session can never be renewed again, so in time it is fenced.
            error => tracing::error!(worker = %self.ledger.name(), %error, "an exchange was refused"),
        }
    }

    fn renew_idle_interpreters(&mut self, uptime: Duration) {
        if let Some(interpreters) =
            self.workshop.host.interpreters.as_ref().filter(|_| uptime >= self.next_idle_renewal)
        {
            interpreters.keep_idle_until(uptime + SELF_FENCE);
            self.next_idle_renewal = uptime + HEARTBEAT;
        }
    }

    fn send_due(&mut self, now: Instant) {
        while let Some(dispatch) = self.ledger.dispatch(now, || self.client.stamp().time) {
            let Dispatch { partition, exchange, proof, blob, can_wait, receipts } = dispatch;
            let (client, workshop, session) = (self.client.clone(), self.workshop.clone(), exchange.session);
            let sent_at = workshop.host.uptime();
            workshop.watchdogs.sending(session, &exchange.reports, sent_at);
            self.renew_idle_interpreters(sent_at);
            let sending = async move {
                if receipts.iter().any(|receipt| receipt.has_hidden_causes) {
                    while client.keep_order(partition).await.is_err_and(|error| error.is_unavailable()) {}
                }
                let envelope = Envelope { blob, proof, can_wait };
                let redate =
                    |it: &mut Exchange| piece::redate(&mut it.reports, &receipts, client.steady_time());
                let renewals = client.send_dated(partition, exchange, envelope, redate).await?;
                workshop.watchdogs.renewed(session, sent_at);
                receipts.into_iter().for_each(|receipt| receipt.confirm());
                Ok(renewals)
            };
            self.exchanges.add(session, now, sending.boxed());
        }
        self.exchanges.retain(|session| self.ledger.has(session));
        self.workshop.watchdogs.retain(|session| self.ledger.has(session));
    }

    /// A renewal's refusal is ignored, since the exchange that it joins gets the same.
    fn renew_overdue(&mut self, now: Instant) {
        while let Some(session) = self.exchanges.take_overdue(now) {
            let Some(Dispatch { partition, exchange, proof, blob, can_wait, .. }) =
                self.ledger.renewal(session)
            else {
                continue;
            };
            let (client, workshop) = (self.client.clone(), self.workshop.clone());
            let sent_at = workshop.host.uptime();
            self.renew_idle_interpreters(sent_at);
            let sending = async move {
                let answer = client.send(partition, exchange, Envelope { blob, proof, can_wait });
                let is_answered = matches!(timeout(RENEWAL_PATIENCE, answer).await, Ok(Ok(_)));
                if is_answered {
                    workshop.watchdogs.renewed(session, sent_at);
                }
                is_answered
            };
            self.exchanges.add_renewal(session, now, sending.boxed());
        }
    }
}

fn start(
    workshop: &Arc<Workshop>,
    sleepers: &mut Sleepers,
    worker_index: usize,
    partition: PartitionId,
    session_proof: SessionProof,
    assignment: Assignment,
    gpus: Gpus,
) -> Running {
    let session = session_proof.session;
    let observed = workshop.host.settings.observer.clone().map(|observer| {
        let Assignment { lease_id, job, task, ref id, attempt, slots, .. } = assignment;
        let lease = Lease {
            worker_index,
            partition,
            session,
            lease_id,
            job,
            task,
            id: id.clone(),
            attempt,
            slots,
            needs: assignment.needs.clone(),
            gpus,
        };
        Box::new((observer, lease))
    });
    Running::start(
        Attempt::new(workshop.clone(), partition, session_proof, assignment, gpus),
        observed,
        workshop,
        sleepers,
    )
}
