//! A value as JSON (RFC 8259).

use crate::value::Value;
use std::fmt::{Display, Formatter, Result, Write};

impl Display for Value {
    fn fmt(&self, json: &mut Formatter) -> Result {
        match self {
            Value::Byte(byte) => write!(json, "{byte}"),
            Value::Integer(number) | Value::Timestamp(number) => write!(json, "{number}"),
            Value::Real(real) if real.is_finite() => write!(json, "{real:?}"),
            Value::Real(_) | Value::Null => json.write_str("null"),
            Value::Boolean(boolean) => write!(json, "{boolean}"),
            Value::Text(text) => write_string(text, json),
            Value::List(items) => write_list(items, json),
            Value::Object(entries) => write_object(entries, json),
        }
    }
}

fn write_string(text: &str, json: &mut Formatter) -> Result {
    json.write_char('"')?;
    for character in text.chars() {
        match character {
            '"' | '\\' => write!(json, "\\{character}")?,
            '\n' => json.write_str("\\n")?,
            ..' ' => write!(json, "\\u{:04x}", u32::from(character))?,
            _ => json.write_char(character)?,
        }
    }
    json.write_char('"')
}

fn write_list(items: &[Value], json: &mut Formatter) -> Result {
    json.write_char('[')?;
    for (position, item) in items.iter().enumerate() {
        write!(json, "{}{item}", comma_before(position))?;
    }
    json.write_char(']')
}

fn write_object(entries: &[(String, Value)], json: &mut Formatter) -> Result {
    json.write_char('{')?;
    for (position, (key, value)) in entries.iter().enumerate() {
        json.write_str(comma_before(position))?;
        write_string(key, json)?;
        write!(json, ":{value}")?;
    }
    json.write_char('}')
}

fn comma_before(position: usize) -> &'static str {
    if position == 0 { "" } else { "," }
}
