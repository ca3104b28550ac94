//! The serializer behind a [`Cell`](crate::Cell).
//!
//! It makes a tree of values. A leaf is the same whether it is a whole cell or lies deep in JSON, so an id that a query
//! finds in one place can be compared with the same id in another.

use crate::kind::TIME;
use heck::ToSnakeCase;
use serde::ser::{self, Serialize, Serializer};
use std::fmt::{self, Write};

pub enum Value {
    Null,
    /// It is kept apart from other integers, since serde writes an array of bytes as a tuple.
    Byte(u8),
    Integer(i64),
    Real(f64),
    Boolean(bool),
    Timestamp(i64),
    Text(String),
    List(Vec<Value>),
    Object(Vec<(String, Value)>),
}

impl Value {
    fn hex(bytes: &[u8]) -> Value {
        let mut text = String::from("\\x");
        bytes.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
        Value::Text(text)
    }

    fn as_byte(&self) -> Option<u8> {
        if let Value::Byte(byte) = self { Some(*byte) } else { None }
    }

    /// Wraps the data of a variant in an object that names it.
    fn within(self, variant: Option<&str>) -> Value {
        match variant {
            Some(variant) => Value::Object(vec![(variant.to_snake_case(), self)]),
            None => self,
        }
    }
}

/// Why a type refused to be serialized.
#[derive(Debug)]
pub struct Unwritable(String);

impl fmt::Display for Unwritable {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Unwritable {}

impl ser::Error for Unwritable {
    fn custom<T: fmt::Display>(reason: T) -> Self {
        Unwritable(reason.to_string())
    }
}

type Result<T = Value, E = Unwritable> = std::result::Result<T, E>;

pub struct Writer;

macro_rules! leaves {
    ($($method:ident($($argument:tt: $type:ty),*) => $value:expr;)+) => {$(
        fn $method(self, $($argument: $type),*) -> Result {
            Ok($value)
        }
    )+};
}

impl Serializer for Writer {
    type Ok = Value;
    type Error = Unwritable;
    type SerializeSeq = List;
    type SerializeTuple = List;
    type SerializeTupleStruct = List;
    type SerializeTupleVariant = List;
    type SerializeMap = Object;
    type SerializeStruct = Object;
    type SerializeStructVariant = Object;

    leaves! {
        serialize_bool(boolean: bool) => Value::Boolean(boolean);
        serialize_i8(integer: i8) => Value::Integer(integer.into());
        serialize_i16(integer: i16) => Value::Integer(integer.into());
        serialize_i32(integer: i32) => Value::Integer(integer.into());
        serialize_i64(integer: i64) => Value::Integer(integer);
        serialize_i128(integer: i128) => Value::hex(&integer.to_be_bytes());
        serialize_u8(byte: u8) => Value::Byte(byte);
        serialize_u16(integer: u16) => Value::Integer(integer.into());
        serialize_u32(integer: u32) => Value::Integer(integer.into());
        serialize_u64(integer: u64) => Value::Integer(integer.cast_signed());
        serialize_u128(integer: u128) => Value::hex(&integer.to_be_bytes());
        serialize_f32(real: f32) => Value::Real(real.into());
        serialize_f64(real: f64) => Value::Real(real);
        serialize_char(character: char) => Value::Text(character.into());
        serialize_str(text: &str) => Value::Text(text.into());
        serialize_bytes(bytes: &[u8]) => Value::hex(bytes);
        serialize_none() => Value::Null;
        serialize_unit() => Value::Null;
        serialize_unit_struct(_: &'static str) => Value::Null;
        serialize_unit_variant(_: &'static str, _: u32, name: &'static str) => Value::Text(name.to_snake_case());
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        value.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Result {
        Ok(match value.serialize(self)? {
            Value::Integer(micros) if name == TIME => Value::Timestamp(micros),
            Value::Byte(byte) => Value::Integer(byte.into()),
            value => value,
        })
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        _: u32,
        variant: &'static str,
        value: &T,
    ) -> Result {
        Ok(value.serialize(self)?.within(Some(variant)))
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<List> {
        Ok(List::default())
    }

    fn serialize_tuple(self, _: usize) -> Result<List> {
        Ok(List::default())
    }

    fn serialize_tuple_struct(self, _: &'static str, _: usize) -> Result<List> {
        Ok(List::default())
    }

    fn serialize_tuple_variant(self, _: &'static str, _: u32, name: &'static str, _: usize) -> Result<List> {
        Ok(List { variant: Some(name), ..List::default() })
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Object> {
        Ok(Object::default())
    }

    fn serialize_struct(self, _: &'static str, _: usize) -> Result<Object> {
        Ok(Object::default())
    }

    fn serialize_struct_variant(
        self,
        _: &'static str,
        _: u32,
        name: &'static str,
        _: usize,
    ) -> Result<Object> {
        Ok(Object { variant: Some(name), ..Object::default() })
    }

    fn is_human_readable(&self) -> bool {
        true
    }
}

#[derive(Default)]
pub struct List {
    variant: Option<&'static str>,
    items: Vec<Value>,
}

impl List {
    fn into_list(self) -> Value {
        Value::List(self.items).within(self.variant)
    }

    fn into_hex_or_list(self) -> Value {
        match self.items.iter().map(Value::as_byte).collect::<Option<Vec<u8>>>() {
            Some(bytes) => Value::hex(&bytes),
            None => self.into_list(),
        }
    }
}

macro_rules! lists {
    ($($trait:ident: $push:ident, $end:ident;)+) => {$(
        impl ser::$trait for List {
            type Ok = Value;
            type Error = Unwritable;

            fn $push<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<()> {
                self.items.push(item.serialize(Writer)?);
                Ok(())
            }

            fn end(self) -> Result {
                Ok(self.$end())
            }
        }
    )+};
}

lists! {
    SerializeSeq: serialize_element, into_list;
    SerializeTuple: serialize_element, into_hex_or_list;
    SerializeTupleStruct: serialize_field, into_list;
    SerializeTupleVariant: serialize_field, into_list;
}

#[derive(Default)]
pub struct Object {
    variant: Option<&'static str>,
    entries: Vec<(String, Value)>,
    /// The key whose value comes next.
    key: String,
}

impl ser::SerializeMap for Object {
    type Ok = Value;
    type Error = Unwritable;

    /// JSON's keys are strings, so any other key is written as its own JSON.
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.key = match key.serialize(Writer)? {
            Value::Text(text) => text,
            other => other.to_string(),
        };
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        self.entries.push((std::mem::take(&mut self.key), value.serialize(Writer)?));
        Ok(())
    }

    fn end(self) -> Result {
        Ok(Value::Object(self.entries))
    }
}

macro_rules! structs {
    ($($trait:ident),+) => {$(
        impl ser::$trait for Object {
            type Ok = Value;
            type Error = Unwritable;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Result<()> {
                self.entries.push((name.into(), value.serialize(Writer)?));
                Ok(())
            }

            fn end(self) -> Result {
                Ok(Value::Object(self.entries).within(self.variant))
            }
        }
    )+};
}

structs!(SerializeStruct, SerializeStructVariant);
