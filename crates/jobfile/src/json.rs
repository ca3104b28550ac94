//! The shapes that JSON values may take in a job file.

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, MapAccess, Unexpected, Visitor};
use std::fmt;
use std::marker::PhantomData;

/// Keeps a quotation from the file to a size that can be shown and stored.
pub(crate) fn shorten(text: &str) -> &str {
    &text[..text.floor_char_boundary(300)]
}

/// Reads `null` as the field's default. A table that is written as JSON has `null` in each empty cell.
pub(crate) fn or_default<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

/// A whole number, which may be written as `1.0`. pandas does that in every column that has an empty cell.
#[derive(Clone, Copy, Default)]
pub(crate) struct Whole<T>(pub T);

/// From 2^53 on, a float may not be the number that was written.
const EXACT_FLOATS: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

impl<'de, T: TryFrom<u64> + TryFrom<i64>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Number<T>(PhantomData<T>);

        impl<T: TryFrom<u64> + TryFrom<i64>> Visitor<'_> for Number<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a whole number")
            }

            fn visit_u64<E: de::Error>(self, number: u64) -> Result<T, E> {
                T::try_from(number).map_err(|_| out_of_range(number))
            }

            fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
                T::try_from(number).map_err(|_| out_of_range(number))
            }

            fn visit_f64<E: de::Error>(self, number: f64) -> Result<T, E> {
                if number.fract() != 0.0 {
                    return Err(E::invalid_value(Unexpected::Float(number), &self));
                }
                if number.abs() >= EXACT_FLOATS {
                    return Err(out_of_range(number));
                }
                self.visit_i64(number as i64)
            }
        }

        deserializer.deserialize_u64(Number(PhantomData)).map(Whole)
    }
}

fn out_of_range<E: de::Error>(number: impl fmt::Debug) -> E {
    E::custom(format_args!("{number:?} is out of range"))
}

/// A struct that must be written as an object. Left to itself, serde would take an array too.
pub(crate) struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct OnlyMaps<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for OnlyMaps<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
                self.0.deserialize(MapAccessDeserializer::new(map))
            }
        }

        deserializer.deserialize_map(OnlyMaps(PhantomData)).map(Object)
    }
}
