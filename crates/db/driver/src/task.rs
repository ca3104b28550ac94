//! Spawned futures that cannot outlive their owner.

use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::task::JoinHandle;

/// A spawned future that ends when this is dropped. Awaiting it gives its output.
pub struct Owned<T = ()>(JoinHandle<T>);

impl<T: Send + 'static> Owned<T> {
    pub fn spawn(future: impl Future<Output = T> + Send + 'static) -> Owned<T> {
        Owned(tokio::spawn(future))
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<T> Future for Owned<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match std::task::ready!(Pin::new(&mut self.0).poll(context)) {
            Ok(output) => Poll::Ready(output),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop the owner too.
            Err(_) => Poll::Pending,
        }
    }
}
