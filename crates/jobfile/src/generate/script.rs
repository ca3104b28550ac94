//! Writes tasks as lines, a field at a time. Generated names need no escapes, so this is plain text.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::fmt::{Arguments, Display, Write as _};
use std::io::{self, BufWriter, Write};
use std::mem;

/// A shuffle keeps this many lines in memory, so a file of no more is shuffled perfectly.
const SHUFFLE_LINES: usize = 1 << 20;

/// Each task is begun with [`task`](Script::task), and ended with [`sim`](Script::sim) or the like.
pub(super) struct Script<'a> {
    pub random: SmallRng,
    pub written: Totals,
    output: BufWriter<&'a mut dyn Write>,
    shuffling: Option<Vec<String>>,
    line: String,
    after: List,
    reads: List,
    writes: List,
    sends: List,
    renames: List,
    deletes: List,
}

#[derive(Default)]
pub(super) struct Totals {
    pub tasks: u64,
    pub reads: u64,
    pub writes: u64,
    pub sends: u64,
}

#[derive(Default)]
struct List(String);

impl List {
    fn push(&mut self, item: Arguments) {
        let _ = self.0.write_fmt(item);
        self.0.push(',');
    }

    fn move_into(&mut self, line: &mut String, field: &str) {
        if self.0.pop().is_some() {
            line.extend(["\"", field, "\":[", &self.0, "],"]);
            self.0.clear();
        }
    }
}

impl<'a> Script<'a> {
    pub fn new(output: &'a mut dyn Write, seed: u64, shuffle: bool) -> Script<'a> {
        let [after, reads, writes, sends, renames, deletes] = Default::default();
        Script {
            random: SmallRng::seed_from_u64(seed),
            written: Totals::default(),
            output: BufWriter::with_capacity(1 << 18, output),
            shuffling: shuffle.then(Vec::new),
            line: String::new(),
            after,
            reads,
            writes,
            sends,
            renames,
            deletes,
        }
    }

    pub fn task(&mut self, id: impl Display) -> &mut Self {
        self.written.tasks += 1;
        self.line.clear();
        let _ = write!(self.line, r#"{{"id":"{id}","#);
        self
    }

    pub fn group(&mut self, group: impl Display) -> &mut Self {
        let _ = write!(self.line, r#""group":"{group}","#);
        self
    }

    pub fn number(&mut self, field: &str, value: impl Display) -> &mut Self {
        let _ = write!(self.line, r#""{field}":{value},"#);
        self
    }

    pub fn messages(&mut self, count: u64) -> &mut Self {
        if count == 0 { self } else { self.number("messages", count) }
    }

    pub fn after(&mut self, id: impl Display) -> &mut Self {
        self.after.push(format_args!(r#""{id}""#));
        self
    }

    pub fn read(&mut self, path: impl Display) -> &mut Self {
        self.written.reads += 1;
        self.reads.push(format_args!(r#""{path}""#));
        self
    }

    pub fn write_sized(&mut self, path: impl Display, bytes: u64) -> &mut Self {
        self.written.writes += 1;
        self.writes.push(format_args!(r#"{{"path":"{path}","bytes":{bytes}}}"#));
        self
    }

    /// Writes a file of the night's size: two of them make 750 bytes, on average.
    pub fn write(&mut self, path: impl Display) -> &mut Self {
        let bytes = self.random.random_range(0..=750);
        self.write_sized(path, bytes)
    }

    /// Sends a message of the night's size.
    pub fn send(&mut self, to: impl Display) -> &mut Self {
        self.written.sends += 1;
        let bytes = self.random.random_range(16..=256);
        self.sends.push(format_args!(r#"{{"to":"{to}","bytes":{bytes}}}"#));
        self
    }

    pub fn rename(&mut self, from: impl Display, to: impl Display) -> &mut Self {
        self.renames.push(format_args!(r#"{{"from":"{from}","to":"{to}"}}"#));
        self
    }

    pub fn delete(&mut self, path: impl Display) -> &mut Self {
        self.deletes.push(format_args!(r#""{path}""#));
        self
    }

    /// Ends a `sim` task that sleeps as the night's do.
    pub fn sim(&mut self) -> io::Result<()> {
        let sleep_ms = self.random.random_range(20..=200);
        self.sim_sleeping(sleep_ms)
    }

    pub fn sim_sleeping(&mut self, sleep_ms: u64) -> io::Result<()> {
        self.end(format_args!(r#""sim":{{"sleep_ms":{sleep_ms},"#))
    }

    pub fn collect(&mut self) -> io::Result<()> {
        self.end(format_args!(r#""collect":{{"#))
    }

    /// Ends a task that runs a program.
    pub fn exec(&mut self, exec: serde_json::Value) -> io::Result<()> {
        let exec = exec.to_string();
        self.end(format_args!(r#""exec":{}"#, &exec[..exec.len() - 1]))
    }

    /// A size from `least` to `most` by Zipf's law: the chance of exceeding `n` falls as `1/n`.
    pub fn zipf(&mut self, least: u64, most: u64) -> u64 {
        let chance: f64 = self.random.random_range(least as f64 / (most + 1) as f64..=1.0);
        ((least as f64 / chance) as u64).clamp(least, most)
    }

    pub fn finish(mut self) -> io::Result<()> {
        let mut rest = self.shuffling.take().unwrap_or_default();
        rest.shuffle(&mut self.random);
        rest.iter().try_for_each(|line| self.output.write_all(line.as_bytes()))?;
        self.output.flush()
    }

    fn end(&mut self, opening: Arguments) -> io::Result<()> {
        let line = &mut self.line;
        self.after.move_into(line, "after");
        let _ = line.write_fmt(opening);
        self.reads.move_into(line, "reads");
        self.writes.move_into(line, "writes");
        self.sends.move_into(line, "sends");
        self.renames.move_into(line, "renames");
        self.deletes.move_into(line, "deletes");
        line.truncate(line.trim_end_matches(',').len());
        line.push_str("}}\n");
        match &mut self.shuffling {
            Some(held) if held.len() < SHUFFLE_LINES => held.push(mem::take(line).as_str().into()),
            Some(held) => mem::swap(line, &mut held[self.random.random_range(0..SHUFFLE_LINES)]),
            None => {}
        }
        self.output.write_all(line.as_bytes())
    }
}
