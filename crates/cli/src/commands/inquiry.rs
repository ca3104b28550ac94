//! Running the queries behind a command, all at one instant.

use super::sql::with_exit;
use crate::{Exit, Global, output};
use serde_json::{Map, Value};
use std::time::Instant;
use tablestack_sql::client::{Client, Column, ColumnKind, Error, Piece};
use tokio::time::timeout;

pub type Object = Map<String, Value>;
type Cells = Vec<Option<String>>;

/// Text as a literal of SQL.
pub fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// Prints the queries, for `--sql`.
pub fn print(queries: &[String]) -> anyhow::Result<()> {
    queries.iter().try_for_each(|query| output::line(format_args!("{query};")))
}

/// The rows of each query.
pub async fn objects<const N: usize>(
    global: &Global,
    queries: &[String; N],
) -> anyhow::Result<[Vec<Object>; N]> {
    let tables: Vec<Vec<Object>> =
        fold(global, queries, |tables: &mut Vec<Vec<Object>>, query, columns, cells| {
            tables.resize_with(N, Vec::new);
            tables[query].push(columns.iter().zip(cells).map(member).collect());
        })
        .await?;
    let mut tables = tables.into_iter();
    Ok(std::array::from_fn(|_| tables.next().unwrap_or_default()))
}

fn member((column, cell): (&Column, Option<String>)) -> (String, Value) {
    let value = cell.map(|text| match column.kind {
        ColumnKind::Boolean => (text == "t").into(),
        ColumnKind::Number => text.parse().map_or(Value::String(text), Value::Number),
        ColumnKind::Other => text.into(),
    });
    (column.name.clone(), value.into())
}

/// Gives `take` each row, with the position of its query. If a store fails, it begins anew.
pub async fn fold<T: Default>(
    global: &Global,
    queries: &[String],
    take: impl Fn(&mut T, usize, &[Column], Cells),
) -> anyhow::Result<T> {
    let (access, started) = (global.access()?, Instant::now());
    let statements = format!("begin; {}; commit", queries.join("; "));
    let mut client = Client::connect(&access, global.timeout).await.map_err(with_exit)?;
    loop {
        let (mut folded, mut query, mut columns) = (T::default(), None, Vec::new());
        let answer = async {
            client.send(&statements).await?;
            let silent = |_| Error::Unreachable(format!("nothing came for {:?}", global.timeout));
            while let Some(piece) = timeout(global.timeout, client.next()).await.map_err(silent)?? {
                match piece {
                    Piece::Columns(next) => (query, columns) = (Some(query.map_or(0, |it| it + 1)), next),
                    Piece::Row(cells) => take(&mut folded, query.unwrap_or(0), &columns, cells),
                    Piece::Complete(_) => {}
                }
            }
            Ok::<_, Error>(())
        };
        match answer.await {
            Ok(()) => return Ok(folded),
            Err(error) if error.invites_repeat() && started.elapsed() < global.timeout => {
                client = match client.elsewhere(&error, &access, global.timeout).await {
                    Some(other) => other,
                    None => Client::connect(&access, global.timeout).await.map_err(with_exit)?,
                }
            }
            Err(error) if error.is_unavailable() => return Err(with_exit(error)),
            Err(error) => return Err(Exit::Failed.because(error)),
        }
    }
}

/// A cell for people. A column whose name ends in `_ms` is a duration.
pub fn shown(row: &Object, column: &str) -> String {
    match row.get(column) {
        Some(Value::String(text)) => text.clone(),
        Some(Value::Number(ms)) if column.ends_with("_ms") => {
            format!("{:.3} s", ms.as_f64().unwrap_or(0.0) / 1e3)
        }
        None | Some(Value::Null) => String::new(),
        Some(other) => other.to_string(),
    }
}

pub fn table<const N: usize>(columns: [&str; N], rows: &[Object]) -> anyhow::Result<()> {
    let heading = columns.map(|column| column.trim_end_matches("_ms"));
    output::table(heading, rows.iter().map(|row| columns.map(|column| shown(row, column))))
}
