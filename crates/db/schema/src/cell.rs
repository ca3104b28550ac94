//! The value of one column in one row.

use crate::Kind;
use crate::value::{Unwritable, Value, Writer};
use serde::Serialize;

/// What is shown in the place of a secret.
pub const SECRET: &str = "<secret>";

#[derive(Clone, Debug, PartialEq)]
pub enum Cell {
    Null,
    Integer(i64),
    Real(f64),
    Boolean(bool),
    /// Microseconds since 1970.
    Timestamp(i64),
    Text(String),
}

impl Cell {
    pub fn of<T: Serialize + ?Sized>(value: &T) -> Cell {
        Cell::written_by(|writer| value.serialize(writer))
    }

    /// The cell that a `serialize` function writes. If that fails, the cell says why.
    pub fn written_by(serialize: impl FnOnce(Writer) -> Result<Value, Unwritable>) -> Cell {
        match serialize(Writer) {
            Ok(Value::Null) => Cell::Null,
            Ok(Value::Byte(byte)) => Cell::Integer(byte.into()),
            Ok(Value::Integer(integer)) => Cell::Integer(integer),
            Ok(Value::Real(real)) => Cell::Real(real),
            Ok(Value::Boolean(boolean)) => Cell::Boolean(boolean),
            Ok(Value::Timestamp(micros)) => Cell::Timestamp(micros),
            Ok(Value::Text(text)) => Cell::Text(text),
            Ok(nested @ (Value::List(_) | Value::Object(_))) => Cell::Text(nested.to_string()),
            Err(error) => Cell::Text(format!("<{error}>")),
        }
    }

    pub fn secret() -> Cell {
        Cell::Text(SECRET.into())
    }

    /// Makes it null or of that kind. A type that masks or decodes itself may write another kind than it reads.
    pub fn fitted_to(self, kind: Kind) -> Cell {
        match (self, kind) {
            (cell @ Cell::Integer(_), Kind::Integer)
            | (cell @ Cell::Real(_), Kind::Real)
            | (cell @ Cell::Boolean(_), Kind::Boolean)
            | (cell @ Cell::Timestamp(_), Kind::Timestamp)
            | (cell @ Cell::Text(_), Kind::Text) => cell,
            (Cell::Integer(number) | Cell::Timestamp(number), Kind::Text) => Cell::Text(number.to_string()),
            (Cell::Real(real), Kind::Text) => Cell::Text(real.to_string()),
            (Cell::Boolean(boolean), Kind::Text) => Cell::Text(boolean.to_string()),
            _ => Cell::Null,
        }
    }
}

/// For `#[serde(serialize_with)]` on a secret that may be nested. It is stored as it is, and shown as [`SECRET`].
#[inline]
pub fn masked<S: serde::Serializer>(secret: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { to.serialize_str(SECRET) } else { secret.serialize(to) }
}
