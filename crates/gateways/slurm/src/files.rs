//! The files of `--input`, `--output` and `--error`.

use crate::record::{JobId, Record};
use nix::unistd::truncate;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use tablestack_client::files::local_file::refuse_url;

/// Reads an option that names a file or a folder.
pub fn local<T: for<'a> From<&'a str>>(text: &str) -> Result<T, String> {
    refuse_url(Path::new(text)).map(|()| text.into())
}

/// Reads an option of `sbatch` that names one of the job's streams.
pub fn stream(text: &str) -> Result<String, String> {
    local(if text.eq_ignore_ascii_case("none") { "/dev/null" } else { text })
}

/// The script or rank for which a pattern is filled in.
#[derive(Clone, Copy, Default)]
pub struct Writer<'a> {
    pub node: &'a str,
    pub restarts: u32,
    /// `None` for the script.
    pub step: Option<u32>,
    pub rank: u32,
}

/// Fills in the `%j` and the like of sbatch(1)'s "filename pattern".
pub fn fill(pattern: &str, job: &Record, writer: Writer) -> PathBuf {
    if pattern.contains('\\') {
        return pattern.replace('\\', "").into();
    }
    let JobId(array, index) = job.id;
    // Slurm's mark for a missing number.
    let index = u64::from(index.unwrap_or(u32::MAX - 1));
    let (mut name, mut rest) = (String::new(), pattern);
    while let Some((before, after)) = rest.split_once('%') {
        let digits = after.find(|it: char| !it.is_ascii_digit()).unwrap_or(after.len());
        let width = after[..digits].parse().unwrap_or(0).min(10);
        let padded = |number: u64| format!("{number:0width$}");
        let value = match (after[digits..].chars().next(), writer.step) {
            (Some('%'), _) => Some("%".into()),
            (Some('A'), _) => Some(padded(array)),
            (Some('a'), _) => Some(padded(index)),
            (Some('b'), _) => Some(padded(index % 10)),
            (Some('J'), Some(step)) => Some(format!("{}.{step}", padded(job.number))),
            (Some('j' | 'J'), _) => Some(padded(job.number)),
            (Some('N'), _) => Some(writer.node.into()),
            (Some('n'), _) => Some(padded(0)),
            (Some('r'), _) => Some(padded(writer.restarts.into())),
            (Some('S'), _) => Some(sluid(job.number, writer.restarts)),
            (Some('s'), Some(step)) => Some(padded(step.into())),
            (Some('s'), None) => Some("batch".into()),
            (Some('t'), _) => Some(padded(writer.rank.into())),
            (Some('u'), _) => Some(job.user.clone()),
            (Some('x'), _) => Some(job.name.clone()),
            _ => None,
        };
        name.extend([before, value.as_deref().unwrap_or("%")]);
        rest = if value.is_some() { &after[digits + 1..] } else { after };
    }
    (name + rest).into()
}

/// Names one run of one job, in Slurm's form: an `s` and 13 digits of Crockford's base 32.
fn sluid(number: u64, restarts: u32) -> String {
    let id = number << 20 | u64::from(restarts);
    let digit = |place: u32| b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"[(id >> (5 * place)) as usize % 32].into();
    ['s'].into_iter().chain((0..13).rev().map(digit)).collect()
}

pub fn create(path: &Path, appends: bool) -> io::Result<File> {
    // `/dev/stdout` and its like lead to a file that the job is writing already.
    let is_stream =
        ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc/self/fd"].iter().any(|it| path.starts_with(it));
    // A file that looks empty may have lines that a lost attempt's machine has yet to save.
    if !appends && !is_stream && path.metadata().is_ok_and(|found| found.is_file()) {
        truncate(path, 0)?;
    }
    // Other jobs, and `>>/dev/stderr` in this one, write to the same file with offsets of their own.
    let open = || File::options().create(true).append(true).open(path);
    open().or_else(|error| path.parent().map_or(Err(error), fs::create_dir_all).and_then(|()| open()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_are_filled_in() {
        let job = Record { name: "%j".into(), id: JobId(7, Some(12)), number: 9, ..Record::default() };
        let script = Writer { node: "n1", restarts: 3, ..Writer::default() };
        let rank = Writer { step: Some(4), rank: 5, ..script };
        for (pattern, writer, expected) in [
            ("%x-%A_%3a.%j@%N%%%é%", script, "%j-7_012.9@n1%%é%"),
            ("%b %2b %r %J %s %t %n %S", script, "2 02 3 9 batch 0 0 s0000000090003"),
            ("%3J %2s %2t", rank, "009.4 04 05"),
            ("a\\%j", script, "a%j"),
        ] {
            assert_eq!(fill(pattern, &job, writer), Path::new(expected));
        }
    }
}
