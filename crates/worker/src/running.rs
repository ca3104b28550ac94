//! A task that has been started. It can be held still, and dropping it stops it.

use crate::attempt::Attempt;
use crate::host::{Lease, Observer};
use crate::ledger::Task;
use futures::future::poll_fn;
use futures::task::AtomicWaker;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use tablestack_client::task::Owned;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::tasks::Work;

pub struct Running {
    _task: Owned,
    work: Encoded<Work>,
    brake: Arc<Brake>,
    observed: Option<Box<(Arc<dyn Observer>, Lease)>>,
}

/// While it is on, a future is not polled.
#[derive(Default)]
struct Brake {
    is_on: AtomicBool,
    waker: AtomicWaker,
}

impl Brake {
    fn is_on(&self) -> bool {
        self.is_on.load(Ordering::Acquire)
    }

    fn set(&self, on: bool) {
        self.is_on.store(on, Ordering::Release);
        self.waker.wake();
    }

    /// It makes the future itself, since one that was passed in would take twice its room.
    async fn drive<F: Future>(self: Arc<Brake>, make: impl FnOnce() -> F) -> F::Output {
        let mut future = pin!(make());
        poll_fn(|context| {
            if self.is_on() {
                self.waker.register(context.waker());
            }
            if self.is_on() { Poll::Pending } else { future.as_mut().poll(context) }
        })
        .await
    }
}

impl Running {
    pub fn start(attempt: Attempt, observed: Option<Box<(Arc<dyn Observer>, Lease)>>) -> Running {
        let (work, brake) = (attempt.assignment.work.clone(), Arc::<Brake>::default());
        observed.iter().for_each(|observed| observed.0.started(&observed.1));
        Running { _task: Owned::spawn(brake.clone().drive(|| attempt.run())), work, brake, observed }
    }
}

impl Task for Running {
    /// A program would keep its locks and its ports, which its next attempt may need.
    fn can_be_held(&self) -> bool {
        matches!(self.work.decode(), Ok(Work::Sim { .. } | Work::Collect { .. }))
    }

    fn hold(&mut self) {
        self.brake.set(true);
        self.observed.iter().for_each(|observed| observed.0.stopped(&observed.1));
    }

    fn resume(&mut self) {
        self.observed.iter().for_each(|observed| observed.0.started(&observed.1));
        self.brake.set(false);
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((observer, lease)) = self.observed.as_deref().filter(|_| !self.brake.is_on()) {
            observer.stopped(lease);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::task::yield_now;

    #[tokio::test]
    async fn a_future_does_nothing_while_its_brake_is_on_and_goes_on_afterwards() {
        let (brake, (wake, woken)) = (Arc::<Brake>::default(), tokio::sync::oneshot::channel::<()>());
        let task = tokio::spawn(brake.clone().drive(|| woken));
        yield_now().await;
        brake.set(true);
        wake.send(()).unwrap();
        yield_now().await;
        assert!(!task.is_finished());
        brake.set(false);
        task.await.unwrap().unwrap();
    }
}
