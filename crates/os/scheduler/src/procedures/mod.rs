//! The scheduler as clients and workers call it.
//!
//! `guards`, `adoption` and `proofs` serve several procedures. Each other module has one procedure, or a few that read
//! the same rows.

mod adoption;
mod assignments;
mod cancel;
mod drain;
mod exchange;
mod give;
mod grow;
mod guards;
mod hold;
mod inputs;
mod inspect;
mod logs;
mod proofs;
mod relay;
mod submit;
mod values;
mod withdraw;
