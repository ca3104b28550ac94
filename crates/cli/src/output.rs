//! Standard output. When its reader has left, as `head` does, the process ends quietly.

use indicatif::HumanCount;
use serde::Serialize;
use std::fmt::Display;
use std::io::{self, Write};
use tablestack_protocol::Time;

/// Standard output, for streams of data. Wrap it in a `BufWriter` if the writes are small.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        leave_if_closed(io::stdout().write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        leave_if_closed(io::stdout().flush())
    }
}

fn leave_if_closed<T>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::process::exit(0),
        outcome => outcome,
    }
}

pub fn line(text: impl Display) -> anyhow::Result<()> {
    Ok(writeln!(Stdout, "{text}")?)
}

/// Prints a value as one line of JSON.
pub fn json(value: &impl Serialize) -> anyhow::Result<()> {
    line(serde_json::to_string(value)?)
}

/// Such as "1 store" or "2,000 workers".
pub fn counted(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

/// A time of the cluster's, in UTC, to the millisecond.
pub fn timestamp(time: Time) -> String {
    let timestamp = jiff::Timestamp::from_microsecond(time.0 as i64).unwrap_or_default();
    format!("{timestamp:.3}")
}

/// Prints rows under a heading, in aligned columns.
pub fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    let rows: Vec<_> = [heading.map(String::from)].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        line(cells.collect::<String>().trim_end())
    })
}
