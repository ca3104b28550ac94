//! The checks that hold for any application. The world runs some by itself, and a story calls the others.

mod copies;
mod cut;
mod emptiness;
mod majority;
mod mutants;
mod replicas;
mod rest;

pub use copies::{Copies, await_protection};
pub use cut::{Cut, InFlight, Spoilt, take_snapshot};
pub use emptiness::{await_emptiness, describe_stall};
pub(crate) use majority::Majority;
pub(crate) use mutants::try_mutants;
pub use replicas::Replicas;
pub(crate) use replicas::fingerprint;
pub use rest::await_rest;
