//! Harms real clusters under load, and checks what their clients saw against each promise.
//!
//! This crate stands outside the system. It knows the `tablestack` command, the client library and the
//! documents, and nothing of how they are built. `docs/guarantees.md` lists the promises and their checks.
//!
//! A [`trial`] starts a [`cluster`], puts it under [`load`], and applies the [`faults`] that its seed
//! draws. All that happens goes into a [`record`]. The [`checks`] read only the record, so a kept record
//! can be judged again, and a doctored one shows that they can fail.

pub mod checks;
pub mod cluster;
pub mod faults;
pub mod figures;
pub mod grammar;
pub mod load;
pub mod record;
pub mod recorder;
pub mod trial;
