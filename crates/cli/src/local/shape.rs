//! What a local cluster is made of.

use super::tuning::Tuning;
use crate::bootstrap::Partitioning;
use crate::equipment::EquipmentFlags;
use crate::output::counted;
use clap::value_parser;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Shape {
    /// Stores, each a process
    #[arg(long, default_value_t = Shape::default().stores, value_parser = value_parser!(u32).range(1..=1000))]
    pub stores: u32,
    /// Holders of large files' bytes, each a process. Without them the stores hold the bytes
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=2000))]
    #[serde(default)]
    pub holders: u32,
    /// Workers
    #[arg(long, default_value_t = Shape::default().workers, value_parser = value_parser!(u32).range(0..=100_000))]
    pub workers: u32,
    /// Slots of each worker
    #[arg(long, default_value_t = Shape::default().slots, value_parser = value_parser!(u32).range(1..=65_535))]
    pub slots: u32,
    /// Processes that host the workers [default: one for each]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub worker_processes: Option<u32>,
    #[command(flatten)]
    #[serde(default)]
    pub equipment: EquipmentFlags,
    #[command(flatten)]
    pub partitioning: Partitioning,
    #[command(flatten)]
    pub tuning: Tuning,
}

impl Default for Shape {
    fn default() -> Shape {
        let (equipment, partitioning, tuning) = Default::default();
        Shape {
            stores: 3,
            holders: 0,
            workers: 4,
            slots: 64,
            worker_processes: None,
            equipment,
            partitioning,
            tuning,
        }
    }
}

impl Shape {
    /// How many workers each worker process hosts.
    pub(super) fn crews(&self) -> impl Iterator<Item = u32> {
        let (workers, processes) =
            (self.workers, self.worker_processes.unwrap_or(u32::MAX).min(self.workers));
        (0..processes).map(move |process| workers / processes + u32::from(process < workers % processes))
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (stores, workers) = (counted(self.stores, "store"), counted(self.workers, "worker"));
        let holders =
            if self.holders > 0 { format!(" {},", counted(self.holders, "holder")) } else { "".into() };
        write!(f, "{stores},{holders} and {workers} of {}", counted(self.slots, "slot"))
    }
}
