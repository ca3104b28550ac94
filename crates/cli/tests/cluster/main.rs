//! Tests on real processes. They share one binary, and [`harness`] gives each a cluster of its own.

mod harness;
mod jobs;
mod nodes;
mod recovery;
