//! The one binary encoding (postcard) and the one checksum (CRC-32).

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::marker::PhantomData;

pub use postcard::Error as DecodeError;

pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("our types have known lengths, and a Vec takes any write");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer.into()
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
}

/// The values that were encoded one after another into `bytes`, up to the first that is damaged.
pub fn decode_each<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(Some(bytes).filter(|rest| !rest.is_empty())?).ok()?;
        Some(value)
    })
}

pub fn checksum(bytes: &[u8]) -> u32 {
    crc32fast::hash(bytes)
}

/// A value that stays encoded while it passes through those who need not look inside.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Encoded<T> {
    bytes: Bytes,
    #[serde(skip)]
    of: PhantomData<fn() -> T>,
}

impl<T> Encoded<T> {
    pub fn from_bytes(bytes: Bytes) -> Self {
        Encoded { bytes, of: PhantomData }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl<T: Serialize + DeserializeOwned> Encoded<T> {
    pub fn new(value: &T) -> Self {
        Self::from_bytes(encode(value))
    }

    pub fn decode(&self) -> Result<T, DecodeError> {
        decode(&self.bytes)
    }
}

impl<T> Encoded<Vec<T>> {
    /// The list of `count` values that were encoded one after another into `run`.
    pub fn from_run(count: usize, run: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(1 + run.len());
        encode_into(&count, &mut bytes);
        bytes.extend_from_slice(run);
        Self::from_bytes(bytes.into())
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self::from_bytes(self.bytes.clone())
    }
}

impl<T> Default for Encoded<T> {
    fn default() -> Self {
        Self::from_bytes(Bytes::new())
    }
}

impl<T> fmt::Debug for Encoded<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "<{} bytes>", self.bytes.len())
    }
}
