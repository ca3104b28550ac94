//! What anybody may know of a job. The record is an argument of the job's task, so it is in `tasks.command`.

use crate::units::Moment;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use tablestack_protocol::limits::COMMAND_LINE_BYTES;

/// An array's indices are below this.
pub const MAX_ARRAY_SIZE: u32 = 100_001;
/// A worker's keeper is this same binary, wherever that is installed.
const RUNNER: [&str; 2] = ["/proc/self/exe", "slurm-job"];

/// `123`, or `123_4` for an element of an array. It is also the id of the job's task.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub u64, pub Option<u32>);

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            JobId(array, Some(index)) => write!(f, "{array}_{index}"),
            JobId(number, None) => write!(f, "{number}"),
        }
    }
}

impl FromStr for JobId {
    type Err = String;

    fn from_str(text: &str) -> Result<JobId, String> {
        let id = match text.split_once('_') {
            Some((array, index)) => array.parse().and_then(|array| Ok(JobId(array, Some(index.parse()?)))),
            None => text.parse().map(|number| JobId(number, None)),
        };
        id.map_err(|_| format!("Invalid job id {text}"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Record {
    pub id: JobId,
    /// Each element of an array has a number of its own. None has the array's, except in arrays of earlier releases.
    pub number: u64,
    pub name: String,
    pub user: String,
    pub partition: String,
    pub account: String,
    pub submitted: Moment,
    pub cpus: u32,
    /// 0 means no limit, here and in `minutes`.
    pub memory_mb: u32,
    pub minutes: u32,
    pub gpus: u32,
    // The rest is only shown.
    pub at_a_time: u32,
    pub dependency: String,
    pub comment: String,
    pub command: String,
    pub folder: String,
    pub output: String,
    pub error: String,
}

impl Record {
    /// The task's command. The cluster keeps only so much of a command, so long paths and remarks are left out.
    pub fn arguments(&self) -> Result<Vec<String>> {
        let fits = |text: &String| text.len() + 64 <= COMMAND_LINE_BYTES;
        let mut text = json(self);
        if !fits(&text) {
            let mut short = self.clone();
            let Record { dependency, comment, command, folder, output, error, .. } = &mut short;
            for field in
                [dependency, comment, command, folder, output, error].into_iter().filter(|it| it.len() > 100)
            {
                *field = format!("{}…", &field[..field.floor_char_boundary(100)]);
            }
            text = json(&short);
        }
        ensure!(fits(&text), "the job's name, partition or account is too long");
        Ok(RUNNER.map(String::from).into_iter().chain([text]).collect())
    }

    /// Reads `tasks.command`.
    pub fn of_command(command: &str) -> Option<Record> {
        serde_json::from_str(command.split_once(" '")?.1.strip_suffix('\'')?).ok()
    }

    /// A text that the command of each job of this name contains. It has no apostrophe.
    pub fn mark_of_name(name: &str) -> String {
        format!("\"name\":{}", json(&name))
    }

    /// Whether `id` names this job, or its whole array.
    pub fn answers_to(&self, id: JobId) -> bool {
        self.id == id || id.1.is_none() && [self.id.0, self.number].contains(&id.0)
    }
}

/// JSON without apostrophes, which a shell's quotes and SQL's leave as it is.
fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("texts and numbers can be encoded").replace('\'', "\\u0027")
}

#[cfg(test)]
mod tests {
    use super::*;
    use tablestack_protocol::codec::Encoded;
    use tablestack_protocol::command_line::command_line;
    use tablestack_protocol::programs::{Command, Program};
    use tablestack_protocol::tasks::Work;

    fn shown(record: &Record) -> String {
        let command = Command { argv: record.arguments().unwrap(), ..Command::default() };
        command_line(&Encoded::new(&Work::Exec(Box::new(Program { command, ..Program::default() })))).unwrap()
    }

    #[test]
    fn a_record_comes_back_from_its_command() {
        let record = Record { name: "it's \"x\"\n\\".into(), id: JobId(7, Some(2)), ..Record::default() };
        assert!(shown(&record).contains(&Record::mark_of_name(&record.name)));
        assert_eq!(Record::of_command(&shown(&record)), Some(record.clone()));
        let long = Record { folder: "é'".repeat(2000), ..record.clone() };
        assert_eq!(Record::of_command(&shown(&long)).unwrap().name, record.name);
        assert!(Record { name: "n".repeat(5000), ..record }.arguments().is_err());
    }
}
