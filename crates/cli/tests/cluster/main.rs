//! Tests on real processes. They share one binary, and [`harness`] gives each a cluster of its own.

mod bootstrap;
mod catching_up;
mod damage;
mod driving;
mod extremes;
mod files;
mod harness;
mod jobs;
mod mailboxes;
mod manual;
mod membership;
mod mount;
mod nodes;
mod outage;
mod process;
mod programs;
mod progress;
mod recovery;
mod retired;
mod roles;
mod room;
mod sql;
mod steering;
mod tunnels;
mod web;
mod workers;
