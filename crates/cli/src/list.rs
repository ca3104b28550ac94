//! The lists of `exec --each`.

use crate::input::Input;
use anyhow::{Context, anyhow, ensure};
use std::io::BufRead;
use std::path::Path;
use tablestack_text::{decode, trim};

/// Each item, with its line's number.
type Items = Vec<(u64, String)>;

/// Blank lines are left out.
pub fn read(path: &Path) -> anyhow::Result<Items> {
    let place = |number| format!("cannot read line {number} of {}", path.display());
    let mut lines = Vec::new();
    for (number, line) in (1..).zip(decode(Input::open(path)?)?.lines()) {
        let line = line.with_context(|| place(number))?;
        ensure!(
            !line.contains('\0'),
            "{}: it has a NUL; save the list as UTF-8, one item a line",
            place(number)
        );
        lines.extend(item(number, &line));
    }
    if path.to_string_lossy().to_lowercase().trim_end_matches(".gz").ends_with(".csv") {
        // Excel names its separator in a first line, and writes an emptied row as separators alone.
        let names = |line: &str| ["sep=,", "sep=;"].contains(&line).then(|| line.as_bytes()[4]);
        let named = lines.first().filter(|(number, _)| *number == 1).and_then(|(_, line)| names(line));
        lines.drain(..usize::from(named.is_some()));
        lines.retain(|(_, line)| !line.trim_matches([',', ';']).is_empty());
        let column = named
            .map_or_else(|| only_column(&lines), |it| only_column_by(it, &lines))
            .map_err(|number| anyhow!("{}: a quoted value goes on past the line's end", place(number)))?;
        return Ok(column.unwrap_or(lines));
    }
    let Ok(Some(column)) = only_column(&lines) else { return Ok(lines) };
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

/// The values of a table that fills only its first column, without the quotes and separators that its writer has
/// added. The error is the number of a line that ends within quotes.
fn only_column(lines: &Items) -> Result<Option<Items>, u64> {
    let has_padding = |line: &str| line.trim_end_matches("\"\"").ends_with(';');
    match lines.iter().any(|(_, line)| has_padding(line)).then(|| only_column_by(b';', lines)) {
        Some(Ok(Some(column))) => Ok(Some(column)),
        _ => only_column_by(b',', lines),
    }
}

fn only_column_by(separator: u8, lines: &Items) -> Result<Option<Items>, u64> {
    let text = String::from_iter(lines.iter().flat_map(|(_, line)| [line, "\n"]));
    let mut reader = csv::ReaderBuilder::new();
    let mut table =
        reader.delimiter(separator).has_headers(false).flexible(true).from_reader(text.as_bytes());
    let (mut items, mut has_others) = (Vec::new(), false);
    for ((number, line), row) in lines.iter().zip(table.records()) {
        let row = row.ok().filter(|row| !row.as_slice().contains('\n')).ok_or(*number)?;
        has_others |= row.iter().skip(1).any(|value| !trim(value).is_empty());
        // The parser reads on if anything but its separator follows a quoted value.
        let begins_with = |value: &str| line.starts_with(&format!("\"{}\"", value.replace('"', "\"\"")));
        has_others |= line.starts_with('"') && !begins_with(&row[0]) && !begins_with(row[0].trim_end());
        items.extend(item(*number, &row[0]));
    }
    Ok((!has_others).then_some(items))
}

fn item(number: u64, text: &str) -> Option<(u64, String)> {
    Some(trim(text)).filter(|text| !text.is_empty()).map(|text| (number, text.into()))
}
