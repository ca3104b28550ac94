//! `tablestack._native`: the Rust client, for the Python package beside it.
//!
//! All that touches the cluster is here, and all that touches Python objects, such as pickling, is in
//! the package. Every method that waits lets go of the interpreter's lock, and gives way to Ctrl-C.
//! `_native.pyi` has the types, and a test holds the two together.

mod baseline;
mod connection;
mod errors;
mod files;
mod job;
mod local_files;
mod mail;
mod meter;
mod runtime;
mod worker;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        baseline::Baseline,
        connection::Connection,
        files::{Reader, Transaction, Writer},
        job::{Follower, Job, LargeValue, Needs, constant_id},
        local_files::{LocalSource, LocalTarget, refuse_url},
        mail::{Delivery, Mailbox},
        worker::{Worker, hash_of_none},
    };

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const RELEASED: &[u8] = tablestack_protocol::growing::RELEASED;
    #[pymodule_export]
    const AWAITS_EXPORT: &[u8] = tablestack_protocol::outside::AWAITS_EXPORT;
    #[pymodule_export]
    const MAX_ID_BYTES: usize = tablestack_protocol::limits::MAX_ID_BYTES;
    #[pymodule_export]
    const LEFTOVER_SECONDS: u64 = tablestack_worker::sandbox::LEFTOVER_WAIT.as_secs();
    #[pymodule_export]
    const EXIT_WITHOUT_LEFTOVERS: u8 = tablestack_worker::sandbox::EXIT_WITHOUT_LEFTOVERS;
}
