//! Packing: outside memory a value is encoded, cut into *pieces*, and each piece is compressed.
//!
//! Nearly every value is a single piece. A full piece says that another follows, so a value of any
//! size can be written, sent and read through buffers of [`MAX_PAGE_BYTES`].
//!
//! A piece begins with its length before compression, in three bytes, and its [`Format`], in one. It is packed in the
//! format in force, and unpacked in its own.

use crate::checkpoint::{LoadError, Sink, Source};
use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::any::type_name;
use tablestack_wire::limits::MAX_PAGE_BYTES;
use tablestack_wire::{Format, codec};

/// Room for a usual page.
const USUAL_BYTES: usize = 32 << 10;
const HEAD_BYTES: usize = 4;
const _: () = assert!(MAX_PAGE_BYTES < 1 << 24, "a piece's length fits in three bytes");

/// Takes a value's encoding, and hands each piece that it fills to `on_full`, which says whether to go on.
struct Cutter<'a> {
    piece: &'a mut Vec<u8>,
    on_full: &'a mut dyn FnMut(&[u8]) -> bool,
}

impl Cutter<'_> {
    #[cold]
    fn extend_beyond_piece(&mut self, mut bytes: &[u8]) -> postcard::Result<()> {
        while let Some(fitting) = bytes.split_off(..MAX_PAGE_BYTES - self.piece.len()) {
            self.piece.extend_from_slice(fitting);
            if !(self.on_full)(self.piece) {
                return Err(postcard::Error::SerializeBufferFull);
            }
            self.piece.clear();
        }
        self.piece.extend_from_slice(bytes);
        Ok(())
    }
}

impl Flavor for Cutter<'_> {
    type Output = ();

    /// It is called for every field of every row, and most are a byte long.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.piece.len() + bytes.len() >= MAX_PAGE_BYTES {
            return self.extend_beyond_piece(bytes);
        }
        codec::append(self.piece, bytes);
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Returns the last piece that was begun, and whether the value has ended in it.
fn cut<T: Serialize>(value: &T, on_full: &mut dyn FnMut(&[u8]) -> bool) -> (Vec<u8>, bool) {
    let mut piece = Vec::with_capacity(USUAL_BYTES);
    let has_ended = postcard::serialize_with_flavor(value, Cutter { piece: &mut piece, on_full }).is_ok();
    (piece, has_ended)
}

/// Packs a value as one piece, or returns `None` if it is too large. Finding that out costs no more than one piece.
pub(crate) fn pack<T: Serialize>(value: &T) -> Option<Bytes> {
    let (piece, has_ended) = cut(value, &mut |_| false);
    has_ended.then(|| compress(&piece).into())
}

/// A value's encoding, as far as one piece goes, and not compressed.
pub(crate) fn first_piece<T: Serialize>(value: &T) -> Vec<u8> {
    cut(value, &mut |_| false).0
}

pub(crate) fn unpack<T: DeserializeOwned>(piece: &[u8]) -> Result<T, LoadError> {
    decode(&decompress(piece)?, format_of(piece))
}

fn decode<T: DeserializeOwned>(encoded: &[u8], format: Format) -> Result<T, LoadError> {
    let (value, rest) = format.during(|| postcard::take_from_bytes(encoded))?;
    if format == Format::HANDOVER && !rest.is_empty() {
        return Err(LoadError::Damaged(format!("{} lacks a field that is not dropped", type_name::<T>())));
    }
    Ok(value)
}

pub fn save_value<T: Serialize>(value: &T, sink: &mut dyn Sink) {
    let (last, has_ended) = cut(value, &mut |full| {
        sink.put(&compress(full));
        true
    });
    assert!(has_ended, "rows have known lengths");
    sink.put(&compress(&last));
}

pub fn load_value<T: DeserializeOwned>(source: &mut dyn Source) -> Result<T, LoadError> {
    load_with_format(source).map(|(value, _)| value)
}

/// Also says in which format the value was saved.
pub fn load_with_format<T: DeserializeOwned>(source: &mut dyn Source) -> Result<(T, Format), LoadError> {
    let (_, first) = source.next_page()?;
    let format = format_of(first);
    let mut encoded = decompress(first)?;
    let mut is_full = encoded.len() == MAX_PAGE_BYTES;
    while is_full {
        let piece = decompress(source.next_page()?.1)?;
        is_full = piece.len() == MAX_PAGE_BYTES;
        encoded.extend_from_slice(&piece);
    }
    Ok((decode(&encoded, format)?, format))
}

/// The size of a piece before compression.
pub fn encoded_len(piece: &[u8]) -> usize {
    head(piece).0
}

pub(crate) fn format_of(piece: &[u8]) -> Format {
    head(piece).1
}

/// Whether packing its value now would give these bytes.
pub(crate) fn is_in_force(piece: &[u8]) -> bool {
    format_of(piece) == Format::in_force()
}

fn head(piece: &[u8]) -> (usize, Format) {
    let [low, middle, high, format] = piece.first_chunk().copied().unwrap_or_default();
    (u32::from_le_bytes([low, middle, high, 0]) as usize, Format(format))
}

fn compress(encoded: &[u8]) -> Vec<u8> {
    let mut piece = lz4_flex::compress_prepend_size(encoded);
    piece[HEAD_BYTES - 1] = Format::in_force().0;
    piece
}

pub(crate) fn decompress(piece: &[u8]) -> Result<Vec<u8>, LoadError> {
    let (len, format) = head(piece);
    if len > MAX_PAGE_BYTES {
        return Err(LoadError::Damaged(format!("a piece claims to have {len} bytes")));
    }
    if format > Format::CURRENT {
        return Err(LoadError::TooNew(format));
    }
    Ok(lz4_flex::decompress(piece.get(HEAD_BYTES..).unwrap_or_default(), len)?)
}
