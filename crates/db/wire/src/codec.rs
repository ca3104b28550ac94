//! The one binary encoding (postcard) and the one checksum (CRC-32).
//!
//! While a cluster's format is raised, values of two formats are on their way. So a whole value that has a field from after
//! [`Format::FIRST_ROLLING`] begins with a *mark*, which names its format. All other values are the same in both.

use crate::Format;
use crate::format::HAS_NEWER_FIELD;
use bytes::Bytes;
use postcard::de_flavors::{Flavor, Slice};
use postcard::ser_flavors;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;

pub use postcard::Error as DecodeError;

pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(buffer)).expect("our types have known lengths");
}

/// Appends one field's bytes. Most are a number of a few bytes, for which a call of `memcpy` costs more than the copy.
#[inline(always)]
pub fn append(buffer: &mut Vec<u8>, bytes: &[u8]) {
    match *bytes {
        [a] => buffer.push(a),
        [a, b] => buffer.extend_from_slice(&[a, b]),
        [a, b, c] => buffer.extend_from_slice(&[a, b, c]),
        _ => buffer.extend_from_slice(bytes),
    }
}

struct Appending<'a>(&'a mut Vec<u8>);

impl ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        append(self.0, bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// No number, length or tag is encoded like this, so an older release fails to decode a marked value.
const MARK: [u8; 10] = [u8::MAX; 10];

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::new();
    encode_whole_into(value, &mut buffer);
    buffer.into()
}

/// Like [`encode_into`], with a mark if the value needs one.
#[inline]
pub fn encode_whole_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    let (format, start, outer) = (Format::in_force(), buffer.len(), HAS_NEWER_FIELD.replace(false));
    format.during(|| encode_into(value, buffer));
    if HAS_NEWER_FIELD.replace(outer) {
        buffer.splice(start..start, MARK.into_iter().chain([format.0]));
    }
}

/// The format that a whole value's mark names, if it has a mark, and the bytes after that.
#[inline]
pub fn unmark(bytes: &[u8]) -> Result<(Option<Format>, &[u8]), DecodeError> {
    match bytes.strip_prefix(&MARK) {
        Some([format, rest @ ..]) if (Format::FIRST_ROLLING..=Format::CURRENT).contains(&Format(*format)) => {
            Ok((Some(Format(*format)), rest))
        }
        Some(_) => Err(DecodeError::DeserializeBadEncoding),
        None => Ok((None, bytes)),
    }
}

#[inline]
fn decode_whole<'a, T>(
    bytes: &'a [u8],
    decode: impl FnOnce(&'a [u8]) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    let (marked, rest) = unmark(bytes)?;
    marked.or(Format::imposed()).unwrap_or(Format::FIRST_ROLLING).during(|| decode(rest))
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_whole(bytes, postcard::from_bytes)
}

/// Encodes the format in force, and then the value. It is for bytes whose container does not say their format.
pub fn encode_versioned_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    // Another thread may hear of a newer format meanwhile.
    let format = Format::in_force();
    format.during(|| encode_into(&(format, value), buffer));
}

pub fn encode_versioned<T: Serialize + ?Sized>(value: &T) -> Bytes {
    let mut buffer = Vec::new();
    encode_versioned_into(value, &mut buffer);
    buffer.into()
}

/// Decodes a value in the format that comes before it.
pub fn decode_versioned<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let (format, value) = decode_first::<Format>(bytes)?;
    if format > Format::CURRENT {
        return Err(DecodeError::DeserializeBadEncoding);
    }
    format.during(|| decode(value))
}

/// The first of several values, and the bytes after it.
pub fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes)
}

/// Decodes what a stranger has sent, or gives `None` if that has more than so many `values`.
///
/// One byte can become an item of a list that takes a hundred. So every byte counts as a value, except those inside
/// strings and byte strings, which do not grow when decoded.
pub fn decode_at_most<T: DeserializeOwned>(bytes: &[u8], values: usize) -> Result<Option<T>, DecodeError> {
    if bytes.len() <= values {
        return decode(bytes).map(Some);
    }
    let left = Cell::new(Some(values));
    let decoded = decode_whole(bytes, |bytes| {
        let metered = Metered { bytes: Slice::new(bytes), left: &left };
        T::deserialize(&mut postcard::Deserializer::from_flavor(metered))
    });
    left.get().map(|_| decoded).transpose()
}

struct Metered<'a> {
    bytes: Slice<'a>,
    /// `None` once there have been too many values.
    left: &'a Cell<Option<usize>>,
}

impl<'a> Flavor<'a> for Metered<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    fn pop(&mut self) -> Result<u8, DecodeError> {
        self.left.update(|left| left?.checked_sub(1));
        self.left.get().ok_or(DecodeError::DeserializeUnexpectedEnd)?;
        self.bytes.pop()
    }

    fn try_take_n(&mut self, count: usize) -> Result<&'a [u8], DecodeError> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> Result<&'a [u8], DecodeError> {
        self.bytes.finalize()
    }
}

/// The values that were encoded one after another into `bytes`, in that format, up to the first that is damaged.
pub fn decode_each<T: DeserializeOwned>(format: Format, mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let rest = Some(bytes).filter(|rest| !rest.is_empty())?;
        let value;
        (value, bytes) = format.during(|| decode_first(rest)).ok()?;
        Some(value)
    })
}

pub fn checksum(bytes: &[u8]) -> u32 {
    crc32fast::hash(bytes)
}

/// The [`checksum`] of so many zeros, without going through them unless that is quicker.
pub fn checksum_of_zeros(len: usize) -> u32 {
    static ZEROS: [u8; 2048] = [0; _];
    if let Some(zeros) = ZEROS.get(..len) {
        return checksum(zeros);
    }
    // Combining appends zeros to the register, which begins as all ones and is inverted at the end.
    let mut register = crc32fast::Hasher::new_with_initial(!0);
    register.combine(&crc32fast::Hasher::new_with_initial_len(0, len as u64));
    !register.finalize()
}

/// A value that stays encoded while it passes through those who need not look inside. Its bytes begin with their
/// format, so a row can hold it across any upgrade.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Encoded<T> {
    #[serde(deserialize_with = "crate::shared::bytes")]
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
        Self::from_bytes(encode_versioned(value))
    }

    pub fn decode(&self) -> Result<T, DecodeError> {
        decode_versioned(&self.bytes)
    }

    /// The value's own bytes are [shares](crate::shared) in these.
    pub fn decode_in_place(self) -> Result<T, DecodeError> {
        crate::shared::with_frame(self.bytes, |bytes| decode_versioned(bytes))
    }
}

impl<T> Encoded<Vec<T>> {
    /// The list of `count` values that were encoded one after another into `run`, in that format.
    pub fn from_run(format: Format, count: usize, run: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(2 + run.len());
        encode_into(&(format, count), &mut bytes);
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
