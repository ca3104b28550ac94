//! Why a frame was not sent or received.

use std::io;
use tablestack_wire::codec::DecodeError;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("the connection was closed")]
    Closed,
    #[error("the connection failed: {0}")]
    Io(#[from] io::Error),
    #[error("a frame of {0} bytes is too large")]
    TooLarge(usize),
    #[error("a frame arrives too slowly")]
    TooSlow,
    #[error("a frame does not match its checksum")]
    Damaged,
    #[error("a frame cannot be decoded: {0}")]
    Undecodable(DecodeError),
}
