//! The rows of a `COPY … TO STDOUT`, as PostgreSQL writes them.

use super::messages::Outgoing;
use super::values::{self, Encoder};
use crate::error::Result;
use crate::session::{CopyFormat, Layout, Rows};
use bytes::Bytes;
use futures::TryStreamExt;
use pgwire::messages::PgWireBackendMessage as Told;
use pgwire::messages::copy::{CopyData, CopyDone, CopyOutResponse};

/// The signature, no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const BINARY_TRAILER: &[u8] = b"\xff\xff";

/// Returns how many rows there were.
pub async fn send(
    mut batches: Rows,
    columns: Encoder,
    layout: &Layout,
    outgoing: &mut Outgoing,
) -> Result<usize> {
    let data = |bytes: Bytes| Told::CopyData(CopyData::new(bytes));
    let is_binary = layout.format == CopyFormat::Binary;
    let (columns, width) = (columns.with_formats(&[is_binary.into()])?, columns.names().count());
    let opening = CopyOutResponse::new(is_binary.into(), width as i16, vec![is_binary.into(); width]);
    outgoing.send(Told::CopyOutResponse(opening)).await?;
    if layout.has_header {
        outgoing.send(data(line(columns.names().map(|name| Some(name.into())), layout))).await?;
    }
    // Some clients expect the binary header in one message with what follows it.
    let mut header = BINARY_HEADER;
    let mut sent = 0;
    while let Some(batch) = batches.try_next().await? {
        for row in values::rows(&batch)? {
            let bytes = match is_binary {
                true => {
                    let width = (width as i16).to_be_bytes();
                    [std::mem::take(&mut header), &width, &columns.encode(&row?)?.data].concat().into()
                }
                false => line(row?.texts(), layout),
            };
            outgoing.send(data(bytes)).await?;
            sent += 1;
        }
    }
    if is_binary {
        outgoing.send(data([header, BINARY_TRAILER].concat().into())).await?;
    }
    outgoing.send(Told::CopyDone(CopyDone::new())).await?;
    Ok(sent)
}

fn line(values: impl ExactSizeIterator<Item = Option<String>>, layout: &Layout) -> Bytes {
    let (delimiter, is_alone) = (layout.delimiter(), values.len() == 1);
    let needs_quotes = |text: &str| {
        text == layout.null() || text.contains([delimiter, '"', '\r', '\n']) || (is_alone && text == "\\.")
    };
    let mut line = String::new();
    for (position, value) in values.enumerate() {
        line.extend((position > 0).then_some(delimiter));
        match value {
            None => line += layout.null(),
            Some(text) if layout.format == CopyFormat::Text => escape(&text, delimiter, &mut line),
            Some(text) if needs_quotes(&text) => line.extend(["\"", &text.replace('"', "\"\""), "\""]),
            Some(text) => line += &text,
        }
    }
    (line + "\n").into()
}

fn escape(text: &str, delimiter: char, line: &mut String) {
    for letter in text.chars() {
        match letter {
            '\x08'..='\r' => line.extend(['\\', b"btnvfr"[letter as usize - 8].into()]),
            _ if letter == '\\' || letter == delimiter => line.extend(['\\', letter]),
            _ => line.push(letter),
        }
    }
}
