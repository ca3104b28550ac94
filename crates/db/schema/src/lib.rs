//! Rows as typed, documented columns.
//!
//! `#[derive(Row)]` makes each field of a struct a column, with the field's name and its doc comment.
//!
//! ```
//! use tablestack_schema::{Cell, Kind, Row};
//!
//! #[derive(Row)]
//! struct Account {
//!     /// In cents.
//!     balance: i64,
//!     /// Who may draw on it.
//!     holders: Vec<String>,
//! }
//!
//! assert_eq!(Account::columns()[0].kind, Kind::Integer);
//! assert_eq!(Account::columns()[0].doc, "In cents.");
//! let account = Account { balance: 5, holders: vec!["ada".into()] };
//! assert_eq!(account.cell(1), Cell::Text(r#"["ada"]"#.into()));
//! ```
//!
//! Any type that serde can write and read is a column. Its `Deserialize` tells the column's [`Kind`], and its
//! `Serialize` makes the [`Cell`].
//!
//! | the field | the column |
//! | --- | --- |
//! | an integer of up to 64 bits | integer. A `u64` keeps its bits, so a hash may be negative |
//! | a float, a `bool`, a string | real, boolean, text |
//! | a newtype struct named `Time` | timestamp, from microseconds since 1970 |
//! | any other newtype, `Box`, `Arc` | as what it holds |
//! | `Option` | as what it holds, or null |
//! | bytes, an array of bytes, a 128-bit integer | text: `\x` and hexadecimal digits |
//! | a variant without data | text: its name in snake case |
//! | a list, a map, a struct, a variant with data | text: JSON, whose leaves are as in this table |
//!
//! | on a field | means |
//! | --- | --- |
//! | `#[column(flatten)]` | The field is itself a [`Row`], and its columns take its place. They are null for `None` |
//! | `#[column(secret)]` | The column always shows `<secret>` |
//! | `#[serde(skip)]` | The field is no column |
//! | `#[serde(with = "...")]` | The column is what that module writes |
//!
//! JSON is made by serde alone, which knows no `#[column(secret)]`. So a secret that may be nested is written by
//! [`masked`]. That gives [`SECRET`] to a serializer that `is_human_readable`, as ours is and the stored format is not.
//!
//! The modules, from the bottom up: `kind`, `value`, `json`, `cell` and `row`.

mod cell;
mod json;
mod kind;
mod row;
mod value;

pub use cell::{Cell, SECRET, masked};
pub use kind::Kind;
pub use row::{Column, Row};
pub use tablestack_derive::Row;

/// What the derived code names.
#[doc(hidden)]
pub mod derived {
    pub use serde;
}
