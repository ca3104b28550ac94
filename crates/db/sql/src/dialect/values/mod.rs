//! The values of each type: their arithmetic, and how they are read from text and written as text.

mod clock;
mod errors;
pub mod float;
mod interval;
mod numeric;
pub mod time;
mod value;

pub use clock::{HOUR, MINUTE, SECOND};
pub use errors::{division_by_zero, fit, out_of_range, unreadable};
pub use interval::Interval;
pub use numeric::{Numeric, Rounding};
pub use value::Value;
