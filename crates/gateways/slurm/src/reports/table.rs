//! Slurm's tables: columns of fixed widths, or values between delimiters.

use anyhow::{Context, Result};
use std::io::{self, BufWriter, Write};

/// One thing that can be shown of a row.
pub struct Field<T> {
    /// Its names in lists such as `--format=JobID,State`, with spaces between them.
    pub names: &'static str,
    /// Its letter in patterns such as `%i %t`, and its heading there.
    pub letter: Option<(char, &'static str)>,
    pub value: fn(&T) -> String,
}

pub struct Column<T> {
    pub heading: String,
    pub value: fn(&T) -> String,
    /// Longer values are cut, and shorter ones are padded.
    pub width: Option<usize>,
    pub is_right_aligned: bool,
    pub suffix: String,
}

pub struct Table<T> {
    pub prefix: String,
    pub columns: Vec<Column<T>>,
    /// Whether a `+` marks a value that was cut, and dashes underline the headings.
    pub is_accounting: bool,
}

const WIDEST: usize = 4096;

impl<T> Table<T> {
    /// Reads a pattern such as `%.18i %t`.
    pub fn of_pattern(pattern: &str, fields: &[Field<T>]) -> Result<Table<T>> {
        let mut pieces = pattern.split('%');
        let prefix = pieces.next().unwrap_or_default().into();
        let column = |piece: &str| {
            let (size, rest) = piece.split_at(piece.find(char::is_alphabetic).unwrap_or(piece.len()));
            let find = |field: &Field<T>| {
                let (letter, heading) = field.letter?;
                Some(Column {
                    suffix: rest.strip_prefix(letter)?.into(),
                    ..Column::new(heading, field, size)?
                })
            };
            fields.iter().find_map(find).with_context(|| format!("Invalid format specification: %{piece}"))
        };
        Ok(Table { prefix, columns: pieces.map(column).collect::<Result<_>>()?, is_accounting: false })
    }

    /// Reads a list such as `JobID:.10,State:|`.
    pub fn of_list(list: &str, fields: &[Field<T>]) -> Result<Table<T>> {
        let column = |item: &str| {
            let (name, rest) = item.split_once(':').unwrap_or((item, "20"));
            let (size, suffix) =
                rest.split_at(rest.find(|it| !"0123456789.".contains(it)).unwrap_or(rest.len()));
            let (_, field) = named(name, fields)?;
            let heading = field.letter.map_or(name.to_uppercase(), |(_, heading)| heading.into());
            let column =
                Column::new(&heading, field, size).with_context(|| format!("Invalid size in {item}"))?;
            Ok(Column { suffix: suffix.into(), ..column })
        };
        let columns = list.split(',').map(column).collect::<Result<_>>()?;
        Ok(Table { prefix: String::new(), columns, is_accounting: false })
    }

    pub fn print(&self, rows: &[T], with_headings: bool) -> Result<()> {
        let mut out = BufWriter::new(io::stdout().lock());
        let mut line = |value: &dyn Fn(&Column<T>) -> String| {
            let cells = self.columns.iter().map(|column| column.fit(&value(column), self.is_accounting));
            writeln!(out, "{}{}", self.prefix, String::from_iter(cells))
        };
        if with_headings {
            line(&|column| column.heading.clone())?;
            if self.is_accounting {
                line(&|column| "-".repeat(column.width.unwrap_or(0)))?;
            }
        }
        rows.iter().try_for_each(|row| line(&|column| (column.value)(row)))?;
        Ok(out.flush()?)
    }
}

impl<T> Column<T> {
    /// A `size` is a width, or nothing. A dot in front of it aligns the column to the right.
    pub fn new(heading: &str, field: &Field<T>, size: &str) -> Option<Column<T>> {
        let digits = size.trim_start_matches('.');
        let width = if digits.is_empty() { 0 } else { digits.parse().ok().filter(|&it| it <= WIDEST)? };
        let (width, is_right_aligned) = (Some(width).filter(|&it| it > 0), size.starts_with('.'));
        Some(Column {
            heading: heading.into(),
            value: field.value,
            width,
            is_right_aligned,
            suffix: String::new(),
        })
    }

    fn fit(&self, value: &str, marks_cuts: bool) -> String {
        let (mut value, suffix) = (printable(value), &self.suffix);
        let Some(width) = self.width else { return value + suffix };
        if marks_cuts && value.chars().count() > width {
            value = value.chars().take(width - 1).chain(['+']).collect();
        }
        match self.is_right_aligned {
            true => format!("{value:>width$.width$}{suffix}"),
            false => format!("{value:<width$.width$}{suffix}"),
        }
    }
}

/// The field of this name in any case, with the name as it is spelt. The start of a name will do.
pub fn named<'a, T>(name: &str, fields: &'a [Field<T>]) -> Result<(&'static str, &'a Field<T>)> {
    let all = || fields.iter().flat_map(|field| field.names.split(' ').map(move |it| (it, field)));
    let begins =
        |(it, _): &(&str, _)| !name.is_empty() && it.to_lowercase().starts_with(&name.to_lowercase());
    let found = all().find(|(it, _)| it.eq_ignore_ascii_case(name)).or_else(|| all().find(begins));
    let known = || Vec::from_iter(all().map(|(it, _)| it)).join(" ");
    found.with_context(|| format!("Invalid field requested: \"{name}\"; there are {}", known()))
}

/// A user's text must not pass for another line, or command a terminal.
pub fn printable(text: &str) -> String {
    text.replace(char::is_control, "?")
}
