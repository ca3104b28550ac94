//! A small client of the SQL port, for the command line and for Python. It sends simple queries, and reads text.
//!
//! From the bottom up: `client` is a session, and `login` opens one.

mod client;
mod login;

pub use client::{
    Client, Column, ColumnKind, Error, FORBIDDEN, Piece, STOPPING, STORE_LOST, UNAVAILABLE, only_read,
};
pub use login::{Directions, Login, directions};
