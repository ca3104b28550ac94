//! Job files, and all that can be done with one without a cluster. `docs/jobs.md` has the format.
//!
//! A file is cut into blocks of lines, which are parsed on all cores. One thread then takes the blocks
//! in order, and adds them to the job's graph, which finds what is wrong with it. On that rest:
//!
//! - [`check`], which wants nothing more;
//! - [`hazards`], which also finds tasks that would race for a file;
//! - [`plan`], which places the tasks and makes the calls that submit them;
//! - [`expected`], which computes every result, so that [`audit`] can judge a run.
//!
//! [`generate`] writes job files.

pub mod audit;
mod block;
mod exec;
pub mod expected;
mod flaw;
pub mod generate;
mod graph;
pub mod hazards;
mod json;
mod line;
mod lookahead;
mod names;
mod needs;
mod outside;
mod placement;
pub mod plan;
mod reach;
mod source;
pub mod threads;
mod usage;

pub use exec::parse_exec;
pub use flaw::{Error, Flaw, Problem};
pub use line::declare_temporary;
pub use needs::{parse_needs, require_known};
pub use outside::{Export, encode_work, with_reach};
pub use source::BLOCK_LINES;

use block::Block;
use graph::Graph;
use std::io::Read;

/// Finds whatever would make a job invalid, or else counts its tasks.
pub fn check(input: impl Read + Send + 'static) -> Result<u64, Error> {
    let mut graph = Graph::default();
    for block in source::in_parallel(input, BLOCK_LINES, |text| Block::parse(text, |_| ())) {
        graph.add(&block?)?;
    }
    Ok(graph.finish()?)
}
