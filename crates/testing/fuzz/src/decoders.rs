//! Decoding one type within a budget, and making up an example of it.

use crate::choices::Choices;
use crate::cost::Budget;
use crate::invent::{Style, invent};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::any::type_name;
use std::time::Duration;
use tablestack_protocol::codec;

/// Serde reserves up to 1 MiB for a list whose length it is told, and lists are nested.
pub const BUDGET: Budget =
    Budget { memory: (4 << 20, 256), time: (Duration::from_millis(200), Duration::from_micros(2)) };

#[derive(Clone, Copy)]
pub struct Decoder {
    pub run: fn(&[u8]),
    pub example: fn(&mut Choices) -> Vec<u8>,
}

pub const fn of<T: Serialize + DeserializeOwned>() -> Decoder {
    Decoder { run: |bytes| _ = decode::<T>(bytes), example: example::<T> }
}

pub fn example<T: Serialize + DeserializeOwned>(choices: &mut Choices) -> Vec<u8> {
    let style = Style::new(choices);
    let value: Option<T> = invent(choices, style, &|_| Vec::new());
    value.map(|value| codec::encode(&value).into()).unwrap_or_default()
}

pub fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value: T = BUDGET.spend(bytes.len(), type_name::<T>(), || codec::decode(bytes)).ok()?;
    let sent = codec::encode(&value);
    assert_eq!(codec::encode(&codec::decode::<T>(&sent).expect("what was encoded decodes")), sent);
    Some(value)
}
