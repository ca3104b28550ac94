//! Tests on real processes. They share one binary, and [`harness`] gives each a cluster of its own.

mod damage;
mod driving;
mod files;
mod harness;
mod jobs;
mod mailboxes;
mod manual;
mod membership;
mod mount;
mod nodes;
mod outage;
mod programs;
mod progress;
mod recovery;
mod roles;
mod room;
mod sql;
mod steering;
mod web;
mod workers;
