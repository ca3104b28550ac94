//! `tablestack exec`
//!
//! It writes the job file that the user would have written, and submits that like any other.

use super::{run, submit};
use crate::global::seconds;
use crate::input::{Input, Source};
use crate::{Exit, Global, OrExit, equipment, list, output};
use serde_json::{Map, Value, json};
use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;
use tablestack_jobfile::threads;
use tablestack_protocol::Name;
use tablestack_protocol::limits::MAX_ID_BYTES;

/// Run a command, or an array of them, as a job
///
/// In an array, {} in the command and in the values of --input, --output and --env stands for each item:
///
///   tablestack exec --array 1-40 --input in=/reads/{}.fq --output out=/counts/{} -- sh -c 'wc -l <in >out'
#[derive(clap::Args)]
#[command(verbatim_doc_comment)]
pub struct Args {
    /// One task for each of these numbers, which is also its id. 008-010 keeps its zeros
    #[arg(long, value_name = "FIRST-LAST", value_parser = range, conflicts_with = "each")]
    array: Option<Array>,
    /// One task for each line of this file that is not blank, or of - for standard input. White space around
    /// an item is dropped. Its id is the line's number
    #[arg(long, value_name = "FILE")]
    each: Option<PathBuf>,
    /// A cluster file or a URL to put in the task's folder under that name. A name that ends in / takes a whole folder
    #[arg(long, value_name = "NAME=PATH", value_parser = pair)]
    input: Vec<(String, String)>,
    /// A file that the command leaves in its folder, to become that cluster file or URL. A name that ends in / saves a whole folder
    #[arg(long, value_name = "NAME=PATH", value_parser = pair)]
    output: Vec<(String, String)>,
    /// A variable to add to its environment
    #[arg(long, value_name = "NAME=VALUE", value_parser = pair)]
    env: Vec<(String, String)>,
    /// The slots of each task
    #[arg(long, default_value = "1")]
    slots: NonZeroU32,
    /// The memory of each task, such as 500M or 8G. A task that passes it is killed
    #[arg(long, value_name = "SIZE", value_parser = equipment::megabytes)]
    memory: Option<u32>,
    /// Repeat a task that passes its memory with twice as much, up to this size. That uses no retry
    #[arg(long, value_name = "SIZE", value_parser = equipment::megabytes, requires = "memory")]
    max_memory: Option<u32>,
    /// The scratch room that each task needs, such as 2G. It starts only where that much is not promised to others
    #[arg(long, value_name = "SIZE", value_parser = equipment::megabytes)]
    disk: Option<u32>,
    /// Something that each task needs a count of, such as gpu=1
    #[arg(long, value_name = "NAME=COUNT", value_parser = equipment::resource)]
    resource: Vec<(Name, u32)>,
    /// A label that each task's worker must have
    #[arg(long, value_name = "NAME", value_parser = equipment::label)]
    label: Vec<Name>,
    /// Further attempts after a task fails
    #[arg(long, default_value = "0")]
    retries: u32,
    /// Kill a command that has run for this long
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    time_limit: Option<Duration>,
    /// Wait for the processes that a command leaves running, or kill them, which suits daemons [default: wait]
    #[arg(long, value_name = "WHAT", value_parser = ["wait", "kill"])]
    leftovers: Option<String>,
    /// The job's name. The same command under the same name resumes [default: a new one]
    #[arg(long, value_parser = submit::job_name)]
    name: Option<String>,
    #[command(flatten)]
    reuse: submit::Reuse,
    /// Return when the job is saved
    #[arg(long)]
    no_wait: bool,
    /// Print the job file instead
    #[arg(long, conflicts_with_all = ["no_wait", "name", "reuse"])]
    print: bool,
    /// The program and its arguments. No shell reads them
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

#[derive(Clone)]
struct Array {
    numbers: RangeInclusive<u64>,
    /// Shorter numbers get zeros in front.
    width: usize,
}

impl Array {
    fn items(&self) -> impl Iterator<Item = String> + Clone + use<> {
        let width = self.width;
        self.numbers.clone().map(move |number| format!("{number:0width$}"))
    }
}

/// Each task's id, and what `{}` stands for in it.
type Items = Box<dyn Iterator<Item = (String, Option<String>)> + Send>;

pub fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    equipment::distinct(&args.resource).or_exit(Exit::Usage)?;
    let items = args.items()?;
    if args.print {
        return Ok(args.write(items, output::JobFile::default())?);
    }
    // The job is named after the program, as it would be after its file.
    let source = Source { job: Some(args.command[0].clone().into()), from: None };
    let submission = submit::Args { source, name: args.name.clone(), rate: None, reuse: args.reuse.clone() };
    let proceed = if args.no_wait { submit::submit } else { run::submit_and_wait };
    let (reader, writer) = io::pipe()?;
    // Writing fails only if the submission has stopped reading, and that says why.
    threads::detach(move || _ = args.write(items, writer));
    proceed(&submission, Input::new(reader), global)
}

impl Args {
    fn items(&self) -> anyhow::Result<Items> {
        self.check_names([None].into_iter())?;
        Ok(match (&self.array, &self.each) {
            (Some(array), _) => {
                self.check_names(array.items().map(Some))?;
                Box::new(array.items().map(|number| (number.clone(), Some(number))))
            }
            // All are read first, lest a list that cannot be read pass for a shorter one.
            (_, Some(path)) => {
                let items = list::read(path).or_exit(Exit::Usage)?;
                self.check_names(items.iter().map(|(_, item)| Some(item.clone())))?;
                Box::new(items.into_iter().map(|(number, item)| (number.to_string(), Some(item))))
            }
            (None, None) => Box::new([("1".into(), None)].into_iter()),
        })
    }

    /// Of two files or variables that get one name in a task, one would be left out.
    fn check_names(&self, items: impl Iterator<Item = Option<String>> + Clone) -> anyhow::Result<()> {
        for pairs in [&self.input, &self.output, &self.env] {
            let may_differ = pairs.len() > 1 && pairs.iter().any(|(name, _)| name.contains("{}"));
            for item in items.clone().take(if may_differ { usize::MAX } else { 1 }) {
                let (mut names, mut seen) =
                    (pairs.iter().map(|(name, _)| fill(name, item.as_deref())), HashSet::new());
                if let Some(name) = names.find(|name| !seen.insert(name.clone())) {
                    return Err(Exit::Usage.because(format!("the name {name} is given twice")));
                }
            }
        }
        Ok(())
    }

    fn write(&self, mut items: Items, to: impl Write) -> io::Result<()> {
        let mut to = BufWriter::new(to);
        items.try_for_each(|(id, item)| writeln!(to, "{}", self.task(&id, item.as_deref())))?;
        to.flush()
    }

    fn task(&self, id: &str, item: Option<&str>) -> Value {
        let fill = |text: &String| fill(text, item);
        let mut exec = json!({"argv": self.command.iter().map(fill).collect::<Vec<_>>()});
        for (field, pairs) in [("inputs", &self.input), ("outputs", &self.output), ("env", &self.env)] {
            if !pairs.is_empty() {
                exec[field] =
                    Map::from_iter(pairs.iter().map(|(name, to)| (fill(name), fill(to).into()))).into();
            }
        }
        if let Some(limit) = self.time_limit {
            exec["timeout_s"] = limit.as_secs_f64().into();
        }
        if let Some(leftovers) = &self.leftovers {
            exec["leftovers"] = leftovers.as_str().into();
        }
        let mut task = json!({"id": id, "slots": self.slots, "retries": self.retries, "exec": exec});
        for (field, size) in
            [("memory_mb", self.memory), ("max_memory_mb", self.max_memory), ("disk_mb", self.disk)]
        {
            size.into_iter().for_each(|size| task[field] = size.into());
        }
        for (name, count) in &self.resource {
            task["resources"][name.as_str()] = (*count).into();
        }
        if !self.label.is_empty() {
            task["labels"] = json!(self.label);
        }
        task
    }
}

fn fill(text: &str, item: Option<&str>) -> String {
    item.map_or_else(|| text.into(), |item| text.replace("{}", item))
}

/// As in a shell's `{008..010}`, a zero in front of either end makes all the numbers as wide as the wider end.
fn range(text: &str) -> Result<Array, String> {
    let parse = |(first, last): (&str, &str)| {
        let is_padded = [first, last].iter().any(|end| end.len() > 1 && end.starts_with('0'));
        let width = if is_padded { first.len().max(last.len()) } else { 0 };
        Some(Array { numbers: first.parse().ok()?..=last.parse().ok()?, width })
    };
    let array = text.split_once('-').and_then(parse);
    let array = array.filter(|array| !array.numbers.is_empty() && array.width <= MAX_ID_BYTES);
    array.ok_or_else(|| "expected two numbers, such as 1-100".into())
}

fn pair(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected a name, = and a value")?;
    Ok((name.into(), value.into()))
}
