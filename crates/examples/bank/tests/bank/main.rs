//! The bank shows that the database stands alone: it is replicated, simulated and queried with no other service.

mod cluster;
mod procedures;
mod record;
mod simulated;
mod tellers;
