//! A column's type, which is found by probing.
//!
//! A type's `Deserialize` begins by telling the deserializer what it expects. The [`Probe`] has no data to give, and
//! fails at once, with that expectation as its error.

use serde::de::{self, DeserializeOwned, Deserializer, Visitor};
use std::fmt;

/// The name of the newtype struct that is a timestamp.
pub(crate) const TIME: &str = "Time";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Integer,
    Real,
    Boolean,
    Timestamp,
    Text,
}

impl Kind {
    pub fn of<T: DeserializeOwned>() -> Kind {
        Kind::read_by(T::deserialize)
    }

    /// The kind that a `deserialize` function reads.
    pub fn read_by<T>(deserialize: impl FnOnce(Probe) -> Result<T, Expected>) -> Kind {
        deserialize(Probe).err().map_or(Kind::Text, |Expected(kind)| kind)
    }
}

pub struct Probe;

#[derive(Debug)]
pub struct Expected(Kind);

impl fmt::Display for Expected {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "it expects {:?}", self.0)
    }
}

impl std::error::Error for Expected {}

impl de::Error for Expected {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Expected(Kind::Text)
    }
}

macro_rules! expect {
    ($kind:ident: $($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Expected> {
            Err(Expected(Kind::$kind))
        }
    )+};
}

impl<'de> Deserializer<'de> for Probe {
    type Error = Expected;

    expect!(Integer: deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);
    expect!(Integer: deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    expect!(Real: deserialize_f32 deserialize_f64);
    expect!(Boolean: deserialize_bool);
    expect!(Text: deserialize_any);

    serde::forward_to_deserialize_any! {
        i128 u128 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map struct enum
        identifier ignored_any
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Expected> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Expected> {
        if name == TIME { Err(Expected(Kind::Timestamp)) } else { visitor.visit_newtype_struct(self) }
    }

    fn is_human_readable(&self) -> bool {
        true
    }
}
