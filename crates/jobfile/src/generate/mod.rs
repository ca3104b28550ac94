//! Seeded job files of many shapes: the night, and others that each attack one part of the design.
//!
//! Every shape has exactly the tasks asked for, is free of races, and is written as it is made. Its
//! paths lie under `/SHAPE-SEED`, so that jobs which differ in either can share a cluster.

mod hostile;
mod night;
mod programs;
mod script;

use script::Script;
use std::io::{self, Write};
use std::{fmt, str::FromStr};

macro_rules! shapes {
    ($($shape:ident $name:literal $about:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Shape {
            $(#[doc = $about] $shape,)*
        }

        impl Shape {
            pub const ALL: &[Shape] = &[$(Shape::$shape,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Shape::$shape => $name,)*
                }
            }

            pub fn about(self) -> &'static str {
                match self {
                    $(Shape::$shape => $about,)*
                }
            }
        }
    };
}

shapes! {
    Night "night" "A sequencing lab's night, with file bytes at 1/1000",
    Bytes "bytes" "The night with its true 750 kB a task, deleting as it goes",
    Dependent "dependent" "Scatter and gather by `after` alone, with no mail or files",
    Independent "independent" "Tasks that only sleep",
    Shuffled "shuffled" "The night, with its lines in random order",
    Crossing "crossing" "The night, with a chosen share of messages and renames crossing groups",
    GiantGroup "giant-group" "The night, all in one group",
    HotReceiver "hot-receiver" "Every task sends to one `sim` task",
    HotCollector "hot-collector" "Every task sends to one `collect` task",
    HotDirectory "hot-directory" "Every task writes into one directory",
    HotFile "hot-file" "Every task reads one file",
    FanOut "fan-out" "Every task comes after one",
    FanIn "fan-in" "One task comes after all the others",
    Chain "chain" "Deep chains of tasks that do not sleep",
    Renames "renames" "Every task renames a directory",
    Mixed "mixed" "Tasks of mixed widths and priorities",
    Programs "programs" "A night of real programs, which are a shell and the core utilities",
}

impl Shape {
    /// Those that run no program.
    pub const SIMULATED: &[Shape] = Shape::ALL.split_at(Shape::Programs as usize).0;
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("no such shape; `tablestack generate --help` lists them")]
pub struct UnknownShape;

impl FromStr for Shape {
    type Err = UnknownShape;

    fn from_str(name: &str) -> Result<Shape, UnknownShape> {
        Shape::ALL.iter().copied().find(|shape| shape.name() == name).ok_or(UnknownShape)
    }
}

/// All that decides a generated file.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    pub shape: Shape,
    pub tasks: u64,
    pub seed: u64,
    /// For [`Shape::Crossing`]: the share of messages and renames that cross groups.
    pub crossing_percent: u8,
    /// For [`Shape::Chain`]: how deep each chain is.
    pub depth: u64,
}

impl Recipe {
    pub const CROSSING_PERCENT: u8 = 25;
    pub const DEPTH: u64 = 1000;

    pub fn new(shape: Shape, tasks: u64, seed: u64) -> Recipe {
        Recipe { shape, tasks, seed, crossing_percent: Self::CROSSING_PERCENT, depth: Self::DEPTH }
    }

    /// The directory that holds all of the job's files.
    pub fn root(&self) -> String {
        format!("/{}-{}", self.shape, self.seed)
    }

    pub fn write(&self, output: &mut dyn Write) -> io::Result<()> {
        let mut script = Script::new(output, self.seed, self.shape == Shape::Shuffled);
        let (root, tasks) = (&self.root(), self.tasks);
        match self.shape {
            _ if tasks == 0 => Ok(()),
            Shape::Night | Shape::Bytes | Shape::Shuffled | Shape::Crossing | Shape::GiantGroup => {
                night::write(&mut script, root, self)
            }
            Shape::Dependent => hostile::dependent(&mut script, tasks),
            Shape::Independent => hostile::independent(&mut script, tasks),
            Shape::HotReceiver => hostile::hot_receiver(&mut script, tasks, false),
            Shape::HotCollector => hostile::hot_receiver(&mut script, tasks, true),
            Shape::HotDirectory => hostile::hot_directory(&mut script, root, tasks),
            Shape::HotFile => hostile::hot_file(&mut script, root, tasks),
            Shape::FanOut => hostile::fan_out(&mut script, tasks),
            Shape::FanIn => hostile::fan_in(&mut script, tasks),
            Shape::Chain => hostile::chains(&mut script, tasks, self.depth.max(1)),
            Shape::Renames => hostile::renames(&mut script, root, tasks),
            Shape::Mixed => hostile::mixed(&mut script, tasks),
            Shape::Programs => programs::write(&mut script, root, tasks),
        }?;
        script.finish()
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut file = Vec::new();
        self.write(&mut file).expect("a Vec takes any write");
        file
    }
}
