//! The night of `docs/night.md`, and its variants.
//!
//! One task writes the reference files. Each sample is then a pipeline, with as many lanes and calls as
//! its size allows, and a few collectors hear from all samples:
//!
//! ```text
//!              one lane of many
//!            ┌ align ─ sort ┐                    ┌ call ┐
//!     split ─┼ align ─ sort ┼─ merge ─── model ──┼ call ┼─ report ─ publish
//!            └ align ─ sort ┘                    └ call ┘
//! ```
//!
//! The pipeline needs fewer messages, writes and reads than the night has. So each task of a wide stage
//! adds progress messages, logs and reference reads, as many as keep the file's totals on their ratios.

use super::script::Script;
use super::{Recipe, Shape, hostile};
use rand::Rng;
use std::f64::consts::TAU;
use std::fmt::{self, Display};
use std::{io, mem};

const SMALLEST_PIPELINE: u64 = 8;
const LARGEST_SAMPLE: u64 = 20_000;
const SHARDS_IN_LANE: u64 = 8;
const REFERENCES: u64 = 4;
const COLLECTORS: u64 = 8;
/// One message in so many goes to a collector.
const COLLECTED: u64 = 16;

pub fn write(script: &mut Script, root: &str, recipe: &Recipe) -> io::Result<()> {
    let collectors = (recipe.tasks / 32).clamp(1, COLLECTORS);
    let Some(mut left) = recipe.tasks.checked_sub(1 + collectors).filter(|&left| left >= SMALLEST_PIPELINE)
    else {
        return hostile::independent(script, recipe.tasks);
    };
    let mut night = Night {
        script,
        root,
        shape: recipe.shape,
        crossing: (recipe.shape == Shape::Crossing).then_some(f64::from(recipe.crossing_percent) / 100.0),
        collected: vec![0; collectors as usize],
        sample: 0,
        name: String::new(),
        directory: String::new(),
        is_last: false,
        for_next_sample: 0,
    };
    night.references()?;
    let least = (recipe.tasks / 8).clamp(SMALLEST_PIPELINE, 16);
    while left > 0 {
        let size = night.script.zipf(least, (recipe.tasks / 4).clamp(least, LARGEST_SAMPLE));
        let size = if size + SMALLEST_PIPELINE > left { left } else { size };
        left -= size;
        night.sample(size, left == 0)?;
    }
    night.collectors()
}

struct Night<'a, 'b> {
    script: &'a mut Script<'b>,
    root: &'a str,
    shape: Shape,
    /// The chance that a message or rename is diverted to another sample.
    crossing: Option<f64>,
    /// The messages sent to each collector.
    collected: Vec<u64>,
    sample: u64,
    name: String,
    directory: String,
    is_last: bool,
    for_next_sample: u64,
}

/// A task of the current sample, and the messages that it has been sent.
struct Task {
    stage: &'static str,
    number: u64,
    mail: u64,
}

impl Task {
    fn new(stage: &'static str, number: u64) -> Task {
        Task { stage, number, mail: 0 }
    }
}

impl Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.stage, self.number)
    }
}

impl Night<'_, '_> {
    fn references(&mut self) -> io::Result<()> {
        self.script.task("reference");
        let bytes = if self.shape == Shape::Bytes { 375_000 } else { 375 };
        for part in 0..REFERENCES {
            self.script.write_sized(format_args!("{}/reference/part{part}", self.root), bytes);
        }
        self.script.sim()
    }

    fn collectors(&mut self) -> io::Result<()> {
        for (collector, &mail) in self.collected.iter().enumerate() {
            self.script.task(format_args!("quality{collector}")).messages(mail);
            self.script.write(format_args!("{}/quality/{collector}", self.root)).collect()?;
        }
        Ok(())
    }

    fn sample(&mut self, size: u64, is_last: bool) -> io::Result<()> {
        (self.sample, self.is_last) = (self.sample + 1, is_last);
        self.name = format!("s{}", self.sample);
        self.directory = match self.crossing {
            Some(_) => format!("{}/{}/running", self.root, self.name),
            None => format!("{}/running/{}", self.root, self.name),
        };
        let mut report = Task { mail: mem::take(&mut self.for_next_sample), ..Task::new("report", 0) };
        let mut model = Task::new("model", 0);

        // Three tasks stand alone, about a fifth are calls, and a lane has two besides its shards.
        let pairs = (size - 3 - (size - 3) / 5) / 2;
        let lanes = pairs.div_ceil(SHARDS_IN_LANE + 1);
        for lane in 0..lanes {
            self.lane(lane, (pairs + lane) / lanes - 1, &mut model)?;
        }
        let mut calls: Vec<Task> = (0..size - 3 - 2 * pairs).map(|call| Task::new("call", call)).collect();

        self.begin(&model);
        for lane in 0..lanes {
            self.gather(&Task::new("merge", lane), format_args!("lane{lane}/merged"));
            if self.shape == Shape::Bytes {
                self.script.delete(format_args!("{}/lane{lane}", self.directory));
            }
        }
        self.write("model");
        calls.iter_mut().for_each(|call| self.send(call));
        self.script.sim()?;

        for call in &calls {
            self.begin(call);
            self.gather(&model, "model");
            self.write(format_args!("calls/{call}"));
            self.send(&mut report);
            self.fill(format_args!("calls/{call}"), &mut report)?;
        }

        self.begin(&report);
        calls.iter().for_each(|call| self.gather(call, format_args!("calls/{call}")));
        self.write("report");
        self.script.sim()?;
        self.publish(&report)
    }

    fn lane(&mut self, lane: u64, shards: u64, model: &mut Task) -> io::Result<()> {
        let (split, mut merge) = (Task::new("split", lane), Task::new("merge", lane));
        let numbers = lane * SHARDS_IN_LANE..lane * SHARDS_IN_LANE + shards;
        let mut aligns: Vec<Task> = numbers.clone().map(|shard| Task::new("align", shard)).collect();

        self.begin(&split);
        self.script.after("reference");
        for align in &mut aligns {
            self.write(format_args!("lane{lane}/chunk{}", align.number));
            self.send(align);
        }
        self.script.sim()?;

        for align in &aligns {
            let mut sort = Task::new("sort", align.number);
            self.begin(align);
            self.gather(&split, format_args!("lane{lane}/chunk{}", align.number));
            self.write(format_args!("lane{lane}/{align}"));
            self.send(&mut merge);
            self.fill(format_args!("lane{lane}/{align}"), &mut sort)?;

            self.begin(&sort);
            self.script.after(format_args!("{}/{align}", self.name));
            self.script.read(format_args!("{}/lane{lane}/{align}", self.directory));
            self.write(format_args!("lane{lane}/{sort}"));
            self.send(&mut merge);
            self.fill(format_args!("lane{lane}/{sort}"), &mut merge)?;
        }

        self.begin(&merge);
        for sort in numbers.map(|shard| Task::new("sort", shard)) {
            self.gather(&sort, format_args!("lane{lane}/{sort}"));
        }
        self.write(format_args!("lane{lane}/merged"));
        self.send(model);
        self.script.sim()
    }

    fn publish(&mut self, report: &Task) -> io::Result<()> {
        self.begin(&Task::new("publish", 0));
        let (root, name) = (self.root, &self.name);
        let target = match self.crossing.map(|chance| self.script.random.random_bool(chance.min(1.0))) {
            Some(true) => format!("{root}/s{}/from-{name}", self.sample - 1),
            Some(false) => format!("{root}/{name}/done"),
            None => format!("{root}/done/{name}"),
        };
        self.script.after(format_args!("{name}/{report}")).read(format_args!("{}/report", self.directory));
        self.script.rename(&self.directory, target).sim()
    }

    fn begin(&mut self, task: &Task) {
        let group = if self.shape == Shape::GiantGroup { "all" } else { &self.name };
        self.script.task(format_args!("{}/{task}", self.name)).group(group).messages(task.mail);
    }

    /// Reads a file from a task that has sent a message. If that may have been diverted, `after` stands in.
    fn gather(&mut self, writer: &Task, file: impl Display) {
        self.script.read(format_args!("{}/{file}", self.directory));
        if self.crossing.is_some() {
            self.script.after(format_args!("{}/{writer}", self.name));
        }
    }

    fn write(&mut self, file: impl Display) {
        let path = format_args!("{}/{file}", self.directory);
        if self.shape == Shape::Bytes {
            let bytes = heavy_tailed_size(&mut self.script.random);
            self.script.write_sized(path, bytes);
        } else {
            self.script.write(path);
        }
    }

    fn send(&mut self, to: &mut Task) {
        if !self.crossing.is_some_and(|chance| self.script.random.random_bool(chance.min(1.0))) {
            to.mail += 1;
            self.script.send(format_args!("{}/{to}", self.name));
        } else if self.is_last {
            self.send_to_collector();
        } else {
            self.for_next_sample += 1;
            self.script.send(format_args!("s{}/report0", self.sample + 1));
        }
    }

    fn send_to_collector(&mut self) {
        let weights = (1..=self.collected.len()).map(|rank| 1.0 / rank as f64);
        let mut point = self.script.random.random_range(0.0..weights.clone().sum());
        let passed = weights.take_while(|weight| {
            point -= weight;
            point >= 0.0
        });
        let collector = passed.count().min(self.collected.len() - 1);
        self.collected[collector] += 1;
        self.script.send(format_args!("quality{collector}"));
    }

    /// Ends a task of a wide stage, with what the night's ratios still lack.
    fn fill(&mut self, output: impl Display, next: &mut Task) -> io::Result<()> {
        let written = &self.script.written;
        let reads = (written.tasks * 5 / 2).saturating_sub(written.reads).clamp(1, REFERENCES - 1);
        let writes = (written.tasks * 2).saturating_sub(written.writes).min(2);
        let sends = (written.tasks * 8 / 3).saturating_sub(written.sends).min(4);
        let first = self.script.random.random_range(0..REFERENCES);
        for part in first..first + reads {
            self.script.read(format_args!("{}/reference/part{}", self.root, part % REFERENCES));
        }
        for kind in &["log", "index"][..writes as usize] {
            self.write(format_args!("{output}.{kind}"));
        }
        for _ in 0..sends {
            let collected: u64 = self.collected.iter().sum();
            match self.crossing.is_none() && collected * COLLECTED < self.script.written.sends {
                true => self.send_to_collector(),
                false => self.send(next),
            }
        }
        self.script.sim()
    }
}

/// Log-normal, with a mean of 375 kB. One in fifty is empty, and one in 20,000 is over 150 MB.
fn heavy_tailed_size(random: &mut impl Rng) -> u64 {
    if random.random_ratio(1, 50) {
        return 0;
    }
    let (radius, angle): (f64, f64) = random.random();
    let normal = (-2.0 * (1.0 - radius).ln()).sqrt() * (TAU * angle).cos();
    (43_000.0 * (2.1 * normal).exp()).min(500e6) as u64
}
