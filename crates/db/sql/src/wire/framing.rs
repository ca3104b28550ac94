//! Cuts a client's bytes into messages, and checks that each holds exactly the fields of its kind.
//!
//! pgwire's decoder trusts every length and count. It panics at a short message, or reads on into the next.

use crate::error::{Error, Result};
use bytes::BytesMut;
use std::ffi::CStr;

const MAX_LOGIN_BYTES: usize = 16 << 10;
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// More than this is not read ahead. It holds the largest message.
pub const MAX_BUFFERED_BYTES: usize = 1 + MAX_MESSAGE_BYTES;
/// In place of a protocol version.
const CANCEL_REQUEST: i32 = 80_877_102;
/// In place of a value's length.
const NULL: i32 = -1;

/// How far a connection has got, which decides what it may send.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// The first message has no byte for its kind.
    Startup,
    Mechanism,
    Proof,
    Session,
}

pub struct Frame {
    pub bytes: BytesMut,
    /// Whether all its strings are valid. pgwire's decoder would put one replacement for any bad byte.
    pub is_utf8: bool,
}

/// Takes the first message out of `buffer`, once all of it is there.
pub fn take(buffer: &mut BytesMut, stage: Stage) -> Result<Option<Frame>> {
    let kind_bytes = usize::from(stage != Stage::Startup);
    let Some(&length) = buffer.get(kind_bytes..).and_then(<[u8]>::first_chunk) else { return Ok(None) };
    // The length counts itself.
    let length = u32::from_be_bytes(length) as usize;
    let max = if stage == Stage::Session { MAX_MESSAGE_BYTES } else { MAX_LOGIN_BYTES };
    if !(4..=max).contains(&length) {
        return Err(Error::Protocol(format!("a message's length must be from 4 to {max}, not {length}")));
    }
    let Some(body) = buffer.get(kind_bytes + 4..kind_bytes + length) else { return Ok(None) };
    let mut fields = Fields { rest: body, is_utf8: true };
    if fields.message(stage, buffer[0]).is_none() || !fields.rest.is_empty() {
        return Err(Error::Protocol("this message is malformed, or out of place".into()));
    }
    Ok(Some(Frame { is_utf8: fields.is_utf8, bytes: buffer.split_to(kind_bytes + length) }))
}

/// What is left of a message's body. Each method passes over something, or finds that it is not there.
struct Fields<'a> {
    rest: &'a [u8],
    is_utf8: bool,
}

impl Fields<'_> {
    fn message(&mut self, stage: Stage, kind: u8) -> Option<()> {
        match (stage, kind) {
            (Stage::Startup, _) => self.startup()?,
            (Stage::Mechanism, b'p') => self.text()?.value()?,
            (Stage::Proof, b'p') => self.bytes(self.rest.len())?,
            (Stage::Session, b'Q') => self.text()?,
            (Stage::Session, b'P') => self.text()?.text()?.list(|types| types.bytes(4))?,
            (Stage::Session, b'B') => self.text()?.text()?.formats()?.list(Self::value)?.formats()?,
            (Stage::Session, b'D' | b'C') => self.bytes(1)?.text()?,
            (Stage::Session, b'E') => self.text()?.bytes(4)?,
            (Stage::Session, b'H' | b'S') | (_, b'X') => self,
            _ => return None,
        };
        Some(())
    }

    fn startup(&mut self) -> Option<&mut Self> {
        if i32::from_be_bytes(self.number()?) == CANCEL_REQUEST {
            // A process's number, and a secret of four bytes or more.
            return self.bytes(self.rest.len().max(8));
        }
        while *self.rest.first()? != 0 {
            self.text()?.text()?;
        }
        self.bytes(1)
    }

    fn formats(&mut self) -> Option<&mut Self> {
        self.list(|formats| formats.bytes(2))
    }

    fn list(&mut self, item: fn(&mut Self) -> Option<&mut Self>) -> Option<&mut Self> {
        (0..u16::from_be_bytes(self.number()?)).try_fold(self, |fields, _| item(fields))
    }

    fn value(&mut self) -> Option<&mut Self> {
        match i32::from_be_bytes(self.number()?) {
            NULL => Some(self),
            length => self.bytes(length.try_into().ok()?),
        }
    }

    fn text(&mut self) -> Option<&mut Self> {
        let text = CStr::from_bytes_until_nul(self.rest).ok()?;
        self.is_utf8 &= text.to_str().is_ok();
        self.bytes(text.count_bytes() + 1)
    }

    fn bytes(&mut self, count: usize) -> Option<&mut Self> {
        self.rest = self.rest.get(count..)?;
        Some(self)
    }

    fn number<const N: usize>(&mut self) -> Option<[u8; N]> {
        let number = *self.rest.first_chunk()?;
        self.bytes(N).and(Some(number))
    }
}
