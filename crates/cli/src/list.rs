//! The lists of `exec --each`.

use crate::input::Input;
use anyhow::{Context, ensure};
use std::io::BufRead;
use std::path::Path;
use tablestack_text::{decode, trim};

/// Each item, with its line's number.
type Items = Vec<(u64, String)>;

/// Those with which spreadsheets save a `.csv` file.
const SEPARATORS: [u8; 3] = *b",;\t";
const AS_LINES: &str = "To make each whole line an item, name the file .txt";

/// Blank lines are left out.
pub fn read(path: &Path) -> anyhow::Result<Items> {
    let place = |number| format!("cannot read line {number} of {}", path.display());
    let is_csv = path.to_string_lossy().to_lowercase().trim_end_matches(".gz").ends_with(".csv");
    let mut lines = Vec::new();
    for (number, line) in (1..).zip(decode(Input::open(path)?)?.lines()) {
        let line = line.with_context(|| place(number))?;
        ensure!(
            !line.contains('\0'),
            "{}: it has a NUL; save the list as UTF-8, one item a line",
            place(number)
        );
        // In a table, a first tab may end an empty cell.
        let margin = if is_csv && line.starts_with('\t') { "\t" } else { "" };
        lines.extend(item(number, &line).map(|(number, text)| (number, format!("{margin}{text}"))));
    }
    if is_csv {
        return values_of_csv(lines).map_err(|flaw| anyhow::anyhow!("{}: {}", place(flaw.line), flaw.cause));
    }
    let padded = |separator| Table::read(separator, &lines).and_then(|table| table.only_column()).ok();
    let Some(column) =
        padded(b';').filter(|_| lines.iter().any(ends_in_a_semicolon)).or_else(|| padded(b','))
    else {
        return Ok(lines);
    };
    if lines.iter().all(|(_, line)| line.starts_with('"')) {
        return Ok(column);
    }
    let has_name = path != Path::new("-") && path.is_file();
    ensure!(
        has_name || column == lines,
        "cannot tell whether the quotes or last separators in the lines of {} belong to the items; \
         save the list as a .txt file if they do, and as a .csv file if not",
        path.display()
    );
    Ok(lines)
}

fn ends_in_a_semicolon((_, line): &(u64, String)) -> bool {
    line.trim_end_matches("\"\"").ends_with(';')
}

/// The values of a table that must fill only its first column.
fn values_of_csv(mut lines: Items) -> Result<Items, Flaw> {
    // Excel names its separator in a first line, and writes an emptied row as separators alone.
    let names = |line: &str| line.strip_prefix("sep=").filter(|it| it.len() == 1).map(|it| it.as_bytes()[0]);
    let named = lines.first().filter(|(number, _)| *number == 1).and_then(|(_, line)| names(line));
    lines.drain(..usize::from(named.is_some()));
    lines.retain(|(_, line)| !line.trim_matches([',', ';']).is_empty());

    let separators = named.as_ref().map_or(&SEPARATORS[..], std::slice::from_ref);
    let mut tables = Vec::from_iter(separators.iter().map(|&it| Table::read(it, &lines)));
    let values = |table: &Table| table.only_column().and_then(|items| table.check_widths().map(|()| items));
    // If one separator pads every row, the others are part of the values. Otherwise none may be outside quotes.
    let split =
        Vec::from_iter(tables.iter().flatten().filter(|it| it.rows.iter().any(|row| row.cells.len() > 1)));
    match split.iter().find(|table| values(table).is_ok()).or(split.first()) {
        Some(table) => values(table),
        None => values(&tables.swap_remove(0)?),
    }
}

/// Why a table is no list.
struct Flaw {
    line: u64,
    cause: String,
}

struct Table<'a> {
    separator: char,
    rows: Vec<Row<'a>>,
}

struct Row<'a> {
    line: u64,
    text: &'a str,
    cells: csv::StringRecord,
}

impl<'a> Table<'a> {
    fn read(separator: u8, lines: &'a Items) -> Result<Table<'a>, Flaw> {
        let text = String::from_iter(lines.iter().flat_map(|(_, line)| [line, "\n"]));
        let mut reader = csv::ReaderBuilder::new();
        let mut table =
            reader.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes());
        let rows = lines.iter().zip(table.records()).map(|(&(line, ref text), cells)| match cells {
            Ok(cells) if !cells.as_slice().contains('\n') => Ok(Row { line, text, cells }),
            _ => Err(Flaw { line, cause: "a quoted value goes on past the line's end".into() }),
        });
        Ok(Table { separator: separator.into(), rows: rows.collect::<Result<_, _>>()? })
    }

    /// The first column, without the quotes and separators that the table's writer has added.
    fn only_column(&self) -> Result<Items, Flaw> {
        let mut items = Vec::new();
        for &Row { line, text, ref cells } in &self.rows {
            if let Some(other) = cells.iter().skip(1).map(trim).find(|it| !it.is_empty()) {
                let cause = format!(
                    "it has a second column, with {other:?} after a {:?}; keep only the column of the items, and quote \
                     a value that has this separator. {AS_LINES}",
                    self.separator
                );
                return Err(Flaw { line, cause });
            }
            // The parser reads on if anything but its separator follows a quoted value.
            let begins_with = |value: &str| text.starts_with(&format!("\"{}\"", value.replace('"', "\"\"")));
            if text.starts_with('"') && !begins_with(&cells[0]) && !begins_with(cells[0].trim_end()) {
                return Err(Flaw { line, cause: format!("more text follows its quoted value. {AS_LINES}") });
            }
            items.extend(item(line, &cells[0]));
        }
        Ok(items)
    }

    fn check_widths(&self) -> Result<(), Flaw> {
        let Some([above, row]) = self.rows.windows(2).find(|it| it[0].cells.len() != it[1].cells.len())
        else {
            return Ok(());
        };
        let cause = format!(
            "the rows are of unequal width: the count of columns is {} here, and {} in line {}; remove any title, and \
             the empty columns. {AS_LINES}",
            row.cells.len(),
            above.cells.len(),
            above.line
        );
        Err(Flaw { line: row.line, cause })
    }
}

fn item(number: u64, text: &str) -> Option<(u64, String)> {
    Some(trim(text)).filter(|text| !text.is_empty()).map(|text| (number, text.into()))
}
