//! A task that has been started. It can be held still, and dropping it stops it.
//!
//! A task of a built-in kind begins in its worker's own turn. Most have all their inputs with them, and do their whole
//! work there, while it is in the processor's caches. Only one that must wait for something is spawned.

use crate::attempt::{Attempt, Ending, Programs, Workshop};
use crate::host::{Lease, Observer};
use crate::ledger::Task;
use crate::piece::Piece;
use crate::sleepers::{LONGEST_SLEEP, Sleepers};
use futures::FutureExt;
use futures::future::{self, poll_fn};
use futures::task::AtomicWaker;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use tablestack_client::task::Owned;
use tablestack_protocol::tasks::Kind;
use tokio::time::Instant;

pub struct Running {
    /// A task that is among the [`Sleepers`] has none.
    spawned: Option<Spawned>,
    /// The built-in kinds have none.
    programs: Option<Box<Programs>>,
    is_held: bool,
    /// Whether it has been stopped, and will report that by itself.
    is_stopping: bool,
    observed: Option<Box<(Arc<dyn Observer>, Lease)>>,
}

struct Spawned {
    _task: Owned,
    brake: Arc<Brake>,
}

/// Pauses a future, which is not polled while the brake is on.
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

    /// Runs a future under this brake. It is made here, because a future passed as an argument would be stored twice.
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

impl Spawned {
    fn new<F>(make: impl FnOnce() -> F + Send + 'static) -> Spawned
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let brake = Arc::<Brake>::default();
        Spawned { _task: Owned::spawn(brake.clone().drive(make)), brake }
    }

    fn until_reported(
        ending: impl Future<Output = Ending> + Send + 'static,
        workshop: &Arc<Workshop>,
    ) -> Spawned {
        let workshop = workshop.clone();
        Spawned::new(|| async move { ending.await.report(&workshop).await })
    }
}

impl Running {
    pub fn start(
        mut attempt: Attempt,
        observed: Option<Box<(Arc<dyn Observer>, Lease)>>,
        workshop: &Arc<Workshop>,
        sleepers: &mut Sleepers,
    ) -> Running {
        let is_built_in = matches!(Kind::of(&attempt.assignment.work), Some(Kind::Sim | Kind::Collect));
        let programs = (!is_built_in).then(|| Box::new(attempt.programs()));
        observed.iter().for_each(|observed| observed.0.started(&observed.1));
        let mut work = Box::pin(attempt.run());
        let spawned = match is_built_in.then(|| work.as_mut().now_or_never()).flatten() {
            Some(ending) => wait_out(ending, workshop, sleepers),
            None => Some(Spawned::until_reported(work, workshop)),
        };
        Running { spawned, programs, is_held: false, is_stopping: false, observed }
    }

    fn set_held(&mut self, is_held: bool) {
        self.is_held = is_held;
        self.spawned.iter().for_each(|spawned| spawned.brake.set(is_held));
    }
}

fn wait_out(mut ending: Ending, workshop: &Arc<Workshop>, sleepers: &mut Sleepers) -> Option<Spawned> {
    let remaining = ending.remaining(&workshop.client);
    if remaining > LONGEST_SLEEP {
        return Some(Spawned::until_reported(future::ready(ending), workshop));
    }
    sleepers.add(Instant::now() + remaining, ending);
    None
}

impl Task for Running {
    /// Only built-in kinds can be held. A paused program would keep locks and ports that its next attempt may need.
    fn can_be_held(&self) -> bool {
        self.programs.is_none()
    }

    fn awaits_turn(&self) -> bool {
        self.programs.as_deref().is_some_and(|it| it.standing.waits.load(Ordering::Relaxed))
    }

    fn stays_for_turn(&self) -> bool {
        self.programs.as_deref().is_some_and(|it| {
            it.standing.stays.load(Ordering::Relaxed) && !it.standing.yields.load(Ordering::Relaxed)
        })
    }

    fn vacate(&mut self) {
        if let Some((observer, lease)) = self.observed.as_deref_mut() {
            observer.vacated(lease);
            lease.slots = 0;
        }
    }

    fn waited_until(&self, now: Instant) -> Option<Instant> {
        self.programs.as_deref().map(|it| it.standing.began.get().copied().unwrap_or(now))
    }

    fn is_saving(&self) -> bool {
        self.programs.as_deref().is_some_and(|it| it.standing.saves.load(Ordering::Relaxed))
    }

    fn hold(&mut self) {
        self.set_held(true);
        self.observed.iter().filter(|it| it.0.hears_of_holds()).for_each(|it| it.0.stopped(&it.1));
    }

    fn resume(&mut self) {
        self.observed.iter().filter(|it| it.0.hears_of_holds()).for_each(|it| it.0.started(&it.1));
        self.set_held(false);
    }

    fn stop(&mut self, ending: Piece) -> Option<Piece> {
        if self.is_stopping {
            return None;
        }
        let Some(programs) = self.programs.as_deref().filter(|programs| programs.are_running()) else {
            return Some(ending);
        };
        // This drops the attempt, which ends its programs.
        let programs = programs.clone();
        self.is_stopping = true;
        self.spawned = Some(Spawned::new(|| programs.report_when_gone(ending)));
        None
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((observer, lease)) =
            self.observed.as_deref().filter(|it| !(self.is_held && it.0.hears_of_holds()))
        {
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
