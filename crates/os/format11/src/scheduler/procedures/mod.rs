//! The scheduler as clients and workers call it.

mod adoption;
mod drain;
mod exchange;
mod grow;
mod guards;
mod submit;
mod withdraw;
