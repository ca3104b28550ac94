//! `tablestack generate`

use crate::{Global, output};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use tablestack_jobfile::generate::{Recipe, Shape};

/// Write a job file to standard output
#[derive(clap::Args)]
pub struct Args {
    /// What kind of job
    #[arg(value_parser = shape())]
    shape: Shape,
    #[command(flatten)]
    measures: Measures,
}

#[derive(clap::Args)]
pub struct Measures {
    /// How many tasks the job has
    #[arg(long, default_value_t = 100_000)]
    tasks: u64,
    /// The same seed gives the same file, and jobs of different seeds can share a cluster
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// For `crossing`: the share of messages and renames that cross groups
    #[arg(long, value_name = "PERCENT", default_value_t = Recipe::CROSSING_PERCENT)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
    crossing: u8,
    /// For `chain`: how deep each chain is
    #[arg(long, default_value_t = Recipe::DEPTH, value_parser = clap::value_parser!(u64).range(1..))]
    depth: u64,
}

impl Measures {
    pub fn recipe(&self, shape: Shape) -> Recipe {
        Recipe {
            shape,
            tasks: self.tasks,
            seed: self.seed,
            crossing_percent: self.crossing,
            depth: self.depth,
        }
    }
}

/// Parses a shape's name, and lists all of them in the help.
pub fn shape() -> impl TypedValueParser<Value = Shape> {
    let shapes = Shape::ALL.iter().map(|shape| PossibleValue::new(shape.name()).help(shape.about()));
    PossibleValuesParser::new(shapes).try_map(|name| name.parse::<Shape>())
}

pub fn run(args: Args, _: &Global) -> anyhow::Result<()> {
    Ok(args.measures.recipe(args.shape).write(&mut output::JobFile::default())?)
}
