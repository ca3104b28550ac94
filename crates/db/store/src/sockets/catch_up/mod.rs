//! Catching up by a checkpoint, which takes the place of Raft's InstallSnapshot. Each transfer has a connection and two
//! threads of its own.
//!
//! The receiver asks, and the sender answers: first for the checkpoint's pages, and then for the extents of the blob log
//! that its rows refer to. Of both, only what the receiver lacks is sent. The receiver writes extents in place. That
//! is harmless if the stream breaks, since an address has the same bytes on every replica, and the next
//! stream need not bring them again. Nothing counts until the replica has taken the database and written it
//! as a checkpoint of its own.
//!
//! The leader keeps only so much log, so after a long transfer the replica may need another checkpoint.
//! Each [brings less](pace) than the one before, until the log is enough.

mod pace;
mod receive;
mod room;
mod send;
mod stream;

pub use receive::receive_checkpoint;
pub use send::send_checkpoint;
pub use stream::{Failure, Stream};
