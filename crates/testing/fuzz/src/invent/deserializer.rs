//! Answers serde's questions with made-up values, and keeps track of which field is asking.

use super::{CROWD, Choices, Inventor, Target, VALUE_SIZE};
use serde::de::value::Error;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

type Names = &'static [&'static str];

macro_rules! numbers {
    ($($method:ident => $visit:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Inventor<'_, '_> {
    type Error = Error;

    numbers! {
        deserialize_u8 => visit_u8,
        deserialize_u16 => visit_u16,
        deserialize_u32 => visit_u32,
        deserialize_u64 => visit_u64,
        deserialize_u128 => visit_u128,
        deserialize_i8 => visit_i8,
        deserialize_i16 => visit_i16,
        deserialize_i32 => visit_i32,
        deserialize_i64 => visit_i64,
    }

    serde::forward_to_deserialize_any! { f32 f64 char unit unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(!self.is_silent())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.text())
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.text())
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.bytes())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.bytes())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.place.type_name = self.place.type_name.trim_end_matches('>');
        if self.is_silent() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items::list(self))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items::list(self))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Fields { field: self.place.field, inventor: self, names: &[], left: len })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.is_in_span = name == "Span";
        visitor.visit_seq(Fields { field: "", inventor: self, names, left: names.len() })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.variant(variants) as u32;
        visitor.visit_enum(Variant { inventor: self, index })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl Inventor<'_, '_> {
    fn make<'de, T: DeserializeSeed<'de>>(
        &mut self,
        field: &'static str,
        seed: T,
    ) -> Result<T::Value, Error> {
        self.place = Target { field, type_name: std::any::type_name::<T::Value>() };
        self.size += 1;
        seed.deserialize(self)
    }
}

/// Those of a struct or a tuple.
struct Fields<'i, 'a, 'input> {
    inventor: &'i mut Inventor<'a, 'input>,
    names: Names,
    /// A tuple's fields go by its own name.
    field: &'static str,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Fields<'_, '_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.inventor.make(self.names.split_off_first().unwrap_or(&self.field), seed).map(Some)
    }
}

/// Those of a list or a map.
struct Items<'i, 'a, 'input> {
    inventor: &'i mut Inventor<'a, 'input>,
    field: &'static str,
    left: usize,
    /// The choices by which every item of a long list is made.
    pattern: Option<Choices<'input>>,
}

impl<'i, 'a, 'input> Items<'i, 'a, 'input> {
    fn list(inventor: &'i mut Inventor<'a, 'input>) -> Self {
        let left = inventor.length();
        let pattern = (left >= CROWD).then(|| inventor.choices.clone());
        Items { field: inventor.place.field, inventor, left, pattern }
    }

    fn next<'de, T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1).filter(|_| self.inventor.size < VALUE_SIZE) else {
            return Ok(None);
        };
        self.left = left;
        let outer = self.inventor.serial;
        if let Some(pattern) = &self.pattern {
            self.inventor.choices.clone_from(pattern);
            self.inventor.serial = Some(left as u64);
        }
        let item = self.inventor.make(self.field, seed);
        self.inventor.serial = outer;
        item.map(Some)
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next(seed)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        self.next(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        self.inventor.make(self.field, seed)
    }
}

struct Variant<'i, 'a, 'input> {
    inventor: &'i mut Inventor<'a, 'input>,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.index.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.inventor.make(self.inventor.place.field, seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.inventor.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.inventor.deserialize_struct("", names, visitor)
    }
}
