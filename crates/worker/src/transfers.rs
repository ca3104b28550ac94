//! Where large inputs and outputs are checked, encrypted and sent.
//!
//! A worker has one thread, which moves only about 200 MB a second to three holders and back. A connection stays with the
//! runtime on which it was first needed, so it is enough to begin each transfer on other threads.

use futures::future::poll_fn;
use std::pin::pin;
use tablestack_client::task::Owned;
use tokio::runtime::Handle;

#[derive(Clone, Copy)]
pub struct Transfers {
    /// Gives the process's runtime for transfers, which has so many threads.
    pub runtime: fn(threads: usize) -> Option<Handle>,
    pub threads: usize,
}

/// The worker's own thread.
impl Default for Transfers {
    fn default() -> Transfers {
        Transfers { runtime: |_| None, threads: 0 }
    }
}

impl Transfers {
    pub(crate) fn spawn<T: Send + 'static>(
        self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Owned<T> {
        self.within(|| Owned::spawn(future))
    }

    /// For a transfer that borrows from its attempt. Only its connections move to the other threads.
    pub(crate) async fn drive<F: Future>(self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| self.within(|| future.as_mut().poll(context))).await
    }

    fn within<T>(self, work: impl FnOnce() -> T) -> T {
        let runtime = (self.runtime)(self.threads);
        let _entered = runtime.as_ref().map(Handle::enter);
        work()
    }
}
