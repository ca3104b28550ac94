//! The writer and the reader, against a stand-in for a cluster.

mod cluster;
mod holders;
mod thin_links;
