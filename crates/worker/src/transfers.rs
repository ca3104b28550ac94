//! Where the large inputs and outputs of programs and functions are checked, encrypted and sent.
//!
//! A worker has one thread, which moves only about 200 MB a second to three holders and back. A connection stays with the
//! runtime on which it was first needed, so it is enough to begin each transfer on other threads.

use futures::future::poll_fn;
use std::pin::pin;
use tablestack_client::task::Owned;
use tokio::runtime::Handle;

/// The default is the worker's own thread.
#[derive(Clone, Copy, Default)]
pub struct Transfers(pub Option<fn() -> Option<Handle>>);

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
        let runtime = self.0.and_then(|find| find());
        let _entered = runtime.as_ref().map(Handle::enter);
        work()
    }
}
