//! The threads on which all of this crate's I/O runs. They start with its first use.

use std::num::NonZeroUsize;
use std::panic::resume_unwind;
use std::sync::LazyLock;
use std::thread::available_parallelism;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{AbortHandle, JoinHandle};

const MOST_THREADS: usize = 8;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = available_parallelism().map_or(1, NonZeroUsize::get).min(MOST_THREADS);
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(threads)
        .thread_name("outside")
        .enable_all()
        .build()
        .expect("threads can be started")
});

/// Starts `work` at once. Dropping the result stops it.
pub fn spawn<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    work: F,
) -> impl Future<Output = T> + use<T, F> {
    own(RUNTIME.spawn(work))
}

pub fn blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    work: F,
) -> impl Future<Output = T> + use<T, F> {
    own(RUNTIME.spawn_blocking(work))
}

fn own<T>(task: JoinHandle<T>) -> impl Future<Output = T> {
    struct Stopper(AbortHandle);

    impl Drop for Stopper {
        fn drop(&mut self) {
            self.0.abort();
        }
    }

    let stopper = Stopper(task.abort_handle());
    async move {
        let _stopper = stopper;
        task.await.unwrap_or_else(|error| resume_unwind(error.into_panic()))
    }
}
