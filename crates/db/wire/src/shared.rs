//! Decoding bytes without copying them out of their frame.
//!
//! Serde can lend a decoded value a slice, but not a share in a buffer. So the frame is known to the thread meanwhile.

use crate::Refusal;
use crate::procedure::Answer;
use bytes::Bytes;
use serde::de::{Deserialize, Deserializer, Error, Visitor};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;

thread_local! {
    static FRAME: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
    static CARGO: RefCell<VecDeque<Bytes>> = const { RefCell::new(VecDeque::new()) };
}

/// Any [`bytes`] that `decode` finds in the frame keep the whole frame alive.
pub fn with_frame<T>(frame: Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    FRAME.set(frame.clone());
    let decoded = decode(&frame);
    FRAME.take();
    decoded
}

/// Any empty [`bytes`] that `decode` finds stand for the next of these blocks.
pub fn with_cargo<T>(blocks: VecDeque<Bytes>, decode: impl FnOnce() -> T) -> T {
    CARGO.set(blocks);
    let decoded = decode();
    CARGO.take();
    decoded
}

/// For `#[serde(deserialize_with)]`.
pub fn bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    Shared::deserialize(from).map(|shared| shared.0)
}

/// Likewise.
pub fn optional_bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Bytes>, D::Error> {
    Ok(Option::<Shared>::deserialize(from)?.map(|shared| shared.0))
}

pub(crate) fn answer<'de, D: Deserializer<'de>>(from: D) -> Result<Answer, D::Error> {
    Ok(Result::<Shared, Refusal>::deserialize(from)?.map(|shared| shared.0))
}

struct Shared(Bytes);

struct Sharing;

impl<'de> Deserialize<'de> for Shared {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Shared, D::Error> {
        from.deserialize_byte_buf(Sharing).map(Shared)
    }
}

impl Visitor<'_> for Sharing {
    type Value = Bytes;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Bytes, E> {
        if bytes.is_empty() {
            return Ok(CARGO.with_borrow_mut(VecDeque::pop_front).unwrap_or_default());
        }
        Ok(FRAME.with_borrow(|frame| match frame.as_ptr_range().contains(&bytes.as_ptr()) {
            true => frame.slice_ref(bytes),
            false => Bytes::copy_from_slice(bytes),
        }))
    }
}
