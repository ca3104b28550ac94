//! One worker's loop. It tells the ledger what has happened, and sends the exchanges that the ledger
//! says are due.

use crate::attempt::{Attempt, Workshop};
use crate::host::{Host, Lease};
use crate::ledger::{Dispatch, Identity, Ledger};
use crate::piece::Piece;
use crate::running::Running;
use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tablestack_client::{Client, Error, Push};
use tablestack_protocol::exchange::Assignment;
use tablestack_protocol::{GrantId, PartitionId, Refusal};
use tokio::sync::mpsc;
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
    /// It never gives up on an exchange: the ledger decides when a grant is lost.
    client: Client,
    workshop: Arc<Workshop>,
    pushes: mpsc::Receiver<Push>,
    reports: mpsc::Receiver<(GrantId, Piece)>,
    /// At most one for each grant.
    exchanges: Vec<(GrantId, BoxFuture<'static, Result<u64, Error>>)>,
}

enum Event {
    Pushed(Push),
    Reported(GrantId, Piece),
    Answered(GrantId, Result<u64, Error>),
    Alarm,
}

impl Worker {
    pub(crate) fn new(
        host: Arc<Host>,
        client: &Client,
        index: usize,
        partitions: Vec<PartitionId>,
    ) -> Worker {
        let (client, pushes) = client.sibling_with_orders();
        let (reporter, reports) = mpsc::channel(REPORT_QUEUE);
        let identity = Identity { node: host.settings.node.clone(), index, slots: host.settings.slots };
        Worker {
            index,
            ledger: Ledger::new(identity, partitions, client.random()),
            workshop: Arc::new(Workshop { host, client: client.with_timeout(TASK_PATIENCE), reporter }),
            client: client.with_timeout(Duration::MAX),
            pushes,
            reports,
            exchanges: Vec::new(),
        }
    }

    /// Works until `told_to_leave`, and then leaves in good order; or until an operator drains it, and its
    /// last task has ended. To drop this is to kill the worker.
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
        let _ = timeout(FAREWELL, self.serve_while(Ledger::has_grants)).await;
    }

    async fn serve_while(&mut self, go_on: impl Fn(&Ledger<Running>) -> bool) {
        let mut now = Instant::now();
        let mut alarm = pin!(sleep_until(now));
        self.ledger.advance(now);
        loop {
            self.send_due(now);
            if !go_on(&self.ledger) {
                return;
            }
            let wake_at = self.ledger.wake_at().unwrap_or(now + FAREWELL);
            if wake_at != alarm.deadline() {
                alarm.as_mut().reset(wake_at);
            }
            let event = poll_fn(|context| self.poll_event(context, alarm.as_mut())).await;
            now = Instant::now();
            self.ledger.advance(now);
            self.handle(event, now);
            // Tasks that have ended together share an exchange.
            while let Ok((grant, piece)) = self.reports.try_recv() {
                self.ledger.report(grant, piece, now);
            }
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>, alarm: Pin<&mut Sleep>) -> Poll<Event> {
        for (position, (grant, exchange)) in self.exchanges.iter_mut().enumerate() {
            if let Poll::Ready(answer) = exchange.poll_unpin(context) {
                let event = Event::Answered(*grant, answer);
                drop(self.exchanges.remove(position));
                return Poll::Ready(event);
            }
        }
        if let Poll::Ready(Some(push)) = self.pushes.poll_recv(context) {
            return Poll::Ready(Event::Pushed(push));
        }
        if let Poll::Ready(Some((grant, piece))) = self.reports.poll_recv(context) {
            return Poll::Ready(Event::Reported(grant, piece));
        }
        alarm.poll(context).map(|()| Event::Alarm)
    }

    fn handle(&mut self, event: Event, now: Instant) {
        match event {
            Event::Pushed(Push::Orders(orders)) => {
                let (workshop, index, grant) = (&self.workshop, self.index, orders.grant);
                self.ledger.hear(orders, |partition, assignment| {
                    start(workshop, index, partition, grant, assignment)
                });
            }
            Event::Pushed(Push::Disconnected) => self.ledger.disconnected(),
            Event::Reported(grant, piece) => self.ledger.report(grant, piece, now),
            Event::Answered(grant, Ok(renewals)) => self.ledger.answered(grant, renewals, now),
            Event::Answered(grant, Err(Error::Refused(Refusal::GrantClosed))) => {
                self.ledger.closed(grant, now)
            }
            Event::Answered(grant, Err(Error::Refused(Refusal::GrantUndone))) => self.ledger.undone(grant),
            Event::Answered(_, Err(error)) if error.is_barred() => {
                tracing::error!(worker = %self.ledger.name(), "stopping: {error}");
                self.ledger.abandon();
            }
            // The grant can never be renewed again, so in time it is fenced.
            Event::Answered(_, Err(error)) => {
                tracing::error!(worker = %self.ledger.name(), %error, "an exchange was refused");
            }
            Event::Alarm => {}
        }
    }

    fn send_due(&mut self, now: Instant) {
        while let Some(dispatch) = self.ledger.dispatch(now, || self.client.stamp().time) {
            let Dispatch { partition, exchange, key, attachment, class, receipts } = dispatch;
            let (client, grant) = (self.client.clone(), exchange.grant);
            let sending = async move {
                let renewals = client.exchange(partition, exchange, key, attachment, class).await?;
                receipts.into_iter().for_each(|receipt| receipt.confirm());
                Ok(renewals)
            };
            self.exchanges.retain(|(other, _)| *other != grant);
            self.exchanges.push((grant, sending.boxed()));
        }
        self.exchanges.retain(|(grant, _)| self.ledger.has(*grant));
    }
}

fn start(
    workshop: &Arc<Workshop>,
    worker_index: usize,
    partition: PartitionId,
    grant: GrantId,
    assignment: Assignment,
) -> Running {
    let observed = workshop.host.settings.observer.clone().map(|observer| {
        let Assignment { ticket, job, task, ref id, attempt, slots, .. } = assignment;
        let lease =
            Lease { worker_index, partition, grant, ticket, job, task, id: id.clone(), attempt, slots };
        Box::new((observer, lease))
    });
    Running::start(Attempt::new(workshop.clone(), partition, grant, assignment), observed)
}
