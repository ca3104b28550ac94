//! A night of real programs. It needs only a shell and the core utilities.
//!
//! One task writes a reference of 200 kB. Each sample is then a pipeline, with as many lanes as its size allows:
//!
//! ```text
//!            ┌ sort ─ match ┐
//!     split ─┼ sort ─ match ┼─ merge ─ tally ──┬─ report
//!            └ sort ─ match ┘       more lanes ┘
//! ```
//!
//! A chunk has 1 to 700 kB, by Zipf's law. Every `match` reads the reference, and `report` deletes the lanes.

use super::script::Script;
use rand::Rng;
use serde_json::{Map, Value, json};
use std::io;

const SMALLEST_LANE: u64 = 4;
const LARGEST_LANE: u64 = 18;
const LARGEST_SAMPLE: u64 = 2_000;
/// The least and the most lines of a chunk.
const LINES: (u64, u64) = (150, 100_000);

pub fn write(script: &mut Script, root: &str, tasks: u64) -> io::Result<()> {
    let reference = format!("{root}/reference");
    let command = shell("seq 1 7 200000 | sort > reference");
    script.task("reference").exec(exec(command, [], [("reference".into(), reference.clone())]))?;
    let (mut left, mut number) = (tasks - 1, 0);
    while left > 0 {
        let size = script.zipf(LARGEST_LANE, LARGEST_SAMPLE);
        let size = if size + SMALLEST_LANE >= left { left } else { size };
        (left, number) = (left - size, number + 1);
        let (name, directory) = (format!("s{number}"), format!("{root}/s{number}"));
        Sample { script, reference: &reference, name, directory }.write(size)?;
    }
    Ok(())
}

struct Sample<'a, 'b> {
    script: &'a mut Script<'b>,
    reference: &'a str,
    name: String,
    directory: String,
}

impl Sample<'_, '_> {
    fn write(&mut self, size: u64) -> io::Result<()> {
        if size <= SMALLEST_LANE {
            return (0..size).try_for_each(|number| {
                self.task(&format!("check{number}"), &[], exec(json!(["true"]), [], []))
            });
        }
        let count = (size - 1).div_ceil(LARGEST_LANE);
        let lanes = (0..count).map(|lane| self.lane(lane, (size - 1 + lane) / count));
        let lasts = lanes.collect::<io::Result<Vec<_>>>()?;
        let inputs = lasts.iter().map(|last| (last.replace('/', "-"), self.path(last)));
        let mut report =
            exec(shell("cksum lane* > report"), inputs, [("report".into(), self.path("report"))]);
        report["deletes"] = (0..count).map(|lane| self.path(&format!("lane{lane}"))).collect();
        self.task("report", &lasts, report)
    }

    /// Returns the last of its tasks. Each that has one output is named as that file.
    fn lane(&mut self, lane: u64, size: u64) -> io::Result<String> {
        let chunks = (size - 2) / 2;
        let lines = chunks * self.script.zipf(LINES.0, LINES.1);
        let (first, step) =
            (self.script.random.random_range(1..1000), self.script.random.random_range(1..10));
        let command =
            format!("seq {first} {step} {} | split -d -a1 -n r/{chunks} - chunk", first + step * lines);
        let outputs =
            (0..chunks).map(|it| (format!("chunk{it}"), self.path(&format!("lane{lane}/chunk{it}"))));
        let split = [format!("lane{lane}/split")];
        self.task(&split[0], &["/reference".into()], exec(shell(&command), [], outputs))?;

        let mut matches = Vec::new();
        for number in 0..chunks {
            let [chunk, sort, matched] =
                ["chunk", "sort", "match"].map(|it| format!("lane{lane}/{it}{number}"));
            let command = json!(["sort", "-o", "out", "in"]);
            self.task(&sort, &split, exec(command, [("in".into(), self.path(&chunk))], self.output(&sort)))?;
            let inputs = [("in".into(), self.path(&sort)), ("reference".into(), self.reference.into())];
            self.task(
                &matched,
                &[sort],
                exec(shell("comm -13 reference in > out"), inputs, self.output(&matched)),
            )?;
            matches.push(matched);
        }
        let [merge, tally] = ["merge", "tally"].map(|it| format!("lane{lane}/{it}"));
        let inputs = matches.iter().enumerate().map(|(number, it)| (format!("in{number}"), self.path(it)));
        self.task(&merge, &matches, exec(shell("sort -m in* > out"), inputs, self.output(&merge)))?;
        if size.is_multiple_of(2) {
            return Ok(merge);
        }
        let inputs = [("in".into(), self.path(&merge))];
        self.task(
            &tally,
            &[merge],
            exec(shell("cut -c1-3 in | uniq -c > out"), inputs, self.output(&tally)),
        )?;
        Ok(tally)
    }

    fn path(&self, file: &str) -> String {
        format!("{}/{file}", self.directory)
    }

    fn output(&self, task: &str) -> [(String, String); 1] {
        [("out".into(), self.path(task))]
    }

    /// A task that is of no sample is named with a `/` before it.
    fn task(&mut self, id: &str, after: &[String], exec: Value) -> io::Result<()> {
        let name = &self.name;
        self.script.task(format_args!("{name}/{id}")).group(name);
        for earlier in after {
            match earlier.strip_prefix('/') {
                Some(other) => self.script.after(other),
                None => self.script.after(format_args!("{name}/{earlier}")),
            };
        }
        self.script.exec(exec)
    }
}

fn shell(command: &str) -> Value {
    json!(["sh", "-c", command])
}

fn exec(
    argv: Value,
    inputs: impl IntoIterator<Item = (String, String)>,
    outputs: impl IntoIterator<Item = (String, String)>,
) -> Value {
    let named = |(name, path): (String, String)| (name, Value::from(path));
    let inputs = Map::from_iter(inputs.into_iter().map(named));
    let outputs = Map::from_iter(outputs.into_iter().map(named));
    json!({"argv": argv, "env": {"LC_ALL": "C"}, "inputs": inputs, "outputs": outputs})
}
