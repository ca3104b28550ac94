//! Printing the answers to queries as they stream in.

use crate::escape;
use crate::output::Stdout;
use serde_json::{Number, Value};
use std::collections::HashSet;
use std::io::{self, BufWriter, Write};
use tablestack_sql::client::{Column, ColumnKind, Piece};

/// A table's columns are as wide as its first so many rows need.
const ROWS_MEASURED: usize = 1000;

type Row = Vec<Option<String>>;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Aligned columns
    Table,
    /// With a header line
    Csv,
    /// An array with an object for each row
    Json,
}

pub struct Printer {
    format: Format,
    out: BufWriter<Stdout>,
    /// Of the statement that is being answered, if it is a query.
    columns: Option<Vec<Column>>,
    /// Rows that have not been printed. Until some are, a query that fails leaves no output.
    waiting: Vec<Row>,
    printed: usize,
    widths: Vec<usize>,
    has_printed: bool,
}

impl Printer {
    pub fn new(format: Format) -> Printer {
        let out = BufWriter::new(Stdout);
        Printer {
            format,
            out,
            columns: None,
            waiting: Vec::new(),
            printed: 0,
            widths: Vec::new(),
            has_printed: false,
        }
    }

    pub fn has_printed(&self) -> bool {
        self.has_printed
    }

    pub fn take(&mut self, piece: Piece) -> io::Result<()> {
        match piece {
            Piece::Columns(mut columns) => {
                if self.format == Format::Json {
                    make_names_unique(&mut columns);
                }
                (self.columns, self.printed) = (Some(columns), 0);
            }
            Piece::Row(mut row) => {
                if self.format == Format::Table {
                    row.iter_mut().flatten().for_each(|cell| *cell = escape::lines(&cell));
                }
                self.waiting.push(row);
                if self.waiting.len() == ROWS_MEASURED {
                    self.print_waiting()?;
                }
            }
            Piece::Complete(_) if self.columns.is_some() => {
                self.print_waiting()?;
                self.print_end()?;
                self.columns = None;
            }
            Piece::Complete(tag) if self.format == Format::Table => eprintln!("{tag}"),
            Piece::Complete(_) => {}
        }
        Ok(())
    }

    fn print_waiting(&mut self) -> io::Result<()> {
        let (rows, columns) = (std::mem::take(&mut self.waiting), self.columns.take().unwrap_or_default());
        if self.printed == 0 {
            self.print_heading(&columns, &rows)?;
        }
        for row in rows {
            match self.format {
                Format::Table => writeln!(self.out, "{}", aligned(&row, &columns, &self.widths))?,
                Format::Csv => writeln!(self.out, "{}", comma_separated(&row))?,
                Format::Json => write!(
                    self.out,
                    "{}{}",
                    if self.printed == 0 { "" } else { ",\n " },
                    object(row, &columns)
                )?,
            }
            self.printed += 1;
        }
        (self.columns, self.has_printed) = (Some(columns), true);
        Ok(())
    }

    fn print_heading(&mut self, columns: &[Column], rows: &[Row]) -> io::Result<()> {
        let names: Row = columns.iter().map(|column| Some(column.name.clone())).collect();
        let width = |position: usize| {
            let cells = rows.iter().chain([&names]).filter_map(|row| row.get(position)?.as_deref());
            cells.flat_map(str::lines).map(|line| line.chars().count()).max().unwrap_or(0)
        };
        self.widths = (0..columns.len()).map(width).collect();
        match self.format {
            Format::Table => writeln!(self.out, "{}", aligned(&names, columns, &self.widths)),
            Format::Csv => writeln!(self.out, "{}", comma_separated(&names)),
            Format::Json => write!(self.out, "["),
        }
    }

    fn print_end(&mut self) -> io::Result<()> {
        if self.format == Format::Json {
            writeln!(self.out, "]")?;
        }
        self.out.flush()
    }
}

fn aligned(row: &Row, columns: &[Column], widths: &[usize]) -> String {
    let mut line = String::new();
    for ((cell, column), &width) in row.iter().zip(columns).zip(widths) {
        let cell = cell.as_deref().unwrap_or_default().trim_end();
        let cell = cell.replace('\n', &format!("\n{}", " ".repeat(line.chars().count())));
        let padding = " ".repeat(width.saturating_sub(cell.chars().count()));
        line.extend(if column.kind == ColumnKind::Number {
            [&padding, &cell, "  "]
        } else {
            [&cell, &padding, "  "]
        });
    }
    line.trim_end().into()
}

/// As PostgreSQL writes it: null is nothing, and an empty string is quoted.
fn comma_separated(row: &Row) -> String {
    let field = |cell: &Option<String>| match cell {
        Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        cell => cell.clone().unwrap_or_default(),
    };
    row.iter().map(field).collect::<Vec<_>>().join(",")
}

/// Of two members of one name, a reader of JSON keeps one. So the second `state` becomes `state_2`.
fn make_names_unique(columns: &mut [Column]) {
    let mut taken: HashSet<String> = columns.iter().map(|column| column.name.clone()).collect();
    let mut seen = HashSet::new();
    for column in columns.iter_mut().filter(|column| !seen.insert(column.name.clone())) {
        let mut names = (2..).map(|number| format!("{}_{number}", column.name));
        column.name = names.find(|name| taken.insert(name.clone())).unwrap_or_default();
    }
}

/// Its members keep the order of the columns.
fn object(row: Row, columns: &[Column]) -> String {
    let member = |(cell, column): (Option<String>, &Column)| {
        let value = match (cell, column.kind) {
            (None, _) => "null".into(),
            (Some(text), ColumnKind::Boolean) => (text == "t").to_string(),
            // As it is, since it may have more digits than a float.
            (Some(text), ColumnKind::Number) if text.parse::<Number>().is_ok() => text,
            (Some(text), _) => Value::String(text).to_string(),
        };
        format!("{}:{value}", Value::from(column.name.as_str()))
    };
    format!("{{{}}}", row.into_iter().zip(columns).map(member).collect::<Vec<_>>().join(","))
}
