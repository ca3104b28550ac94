//! The database's own tables and procedures, and what a service is.

pub(crate) mod builtin;
mod call;
pub mod content;
pub mod dedup;
pub mod events;
pub mod invariant;
mod service;
pub mod streams;
mod system;
mod txn;

pub use call::Call;
pub(crate) use call::calls;
pub use invariant::OrBroken;
pub use service::{Handle, Occasion, Run, Service, Stored};
pub use streams::{Message, Sender};
pub use system::System;
pub use tablestack_engine::Header;
pub use txn::{Adoption, SystemMessage, Txn};
