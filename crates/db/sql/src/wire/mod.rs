//! The PostgreSQL protocol, once a client has logged in: simple and extended queries.
//!
//! The messages are pgwire's. The loop is ours, because a query must end when its client
//! cancels it or vanishes, also while its rows are being sent, and rows must never pile up.

mod binary;
mod conversation;
mod copy;
pub mod framing;
mod messages;
mod portals;
mod prepared;
mod values;

pub use conversation::{Conversation, READS_WITHIN};
