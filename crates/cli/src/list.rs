//! The lists of `exec --each`.

use crate::input::Input;
use anyhow::{Context, ensure};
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
    let is_csv = path.to_string_lossy().to_lowercase().trim_end_matches(".gz").ends_with(".csv");
    let column = if is_csv { only_column(&lines, place)? } else { None };
    Ok(column.unwrap_or(lines))
}

/// The values of a table that fills only its first column, without the quotes and commas that its writer has added.
fn only_column(lines: &Items, place: impl Fn(u64) -> String) -> anyhow::Result<Option<Items>> {
    let text = String::from_iter(lines.iter().flat_map(|(_, line)| [line, "\n"]));
    let mut table = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text.as_bytes());
    let (mut items, mut has_others) = (Vec::new(), false);
    for ((number, line), row) in lines.iter().zip(table.records()) {
        let row = row?;
        let is_one_line = !row.as_slice().contains('\n');
        ensure!(is_one_line, "{}: a quoted value goes on past the line's end", place(*number));
        has_others |= row.iter().skip(1).any(|value| !trim(value).is_empty());
        // The parser reads on if a quoted value is followed by another kind of separator.
        has_others |= line.contains("\";") || line.contains("\"\t");
        items.extend(item(*number, &row[0]));
    }
    Ok((!has_others).then_some(items))
}

fn item(number: u64, text: &str) -> Option<(u64, String)> {
    Some(trim(text)).filter(|text| !text.is_empty()).map(|text| (number, text.into()))
}
