//! SQL in, JSON out. The statements run in a session like any other, with the asker's role and limits.
//!
//! An answer is kept whole until it is sent, so it is bounded. One that would be larger ends in an error
//! that says so. Values are the text that psql would show, since a browser's numbers have only 53 bits.

use serde::Serialize;
use tablestack_sql::client::{Client, ColumnKind, Error, Piece};

const MAX_ROWS: usize = 5000;
const MAX_BYTES: usize = 1 << 20;
/// What a value costs beyond its text.
const VALUE_BYTES: usize = 8;

/// A table for each query that began to answer. If there is an error, the last may lack rows.
#[derive(Default, Serialize)]
struct Answer {
    tables: Vec<Table>,
    error: Option<Failure>,
}

#[derive(Serialize)]
struct Table {
    columns: Vec<Column>,
    rows: Vec<Vec<Option<String>>>,
}

#[derive(Serialize)]
struct Column {
    name: String,
    kind: &'static str,
}

#[derive(Serialize)]
struct Failure {
    state: String,
    message: String,
}

pub async fn run(mut client: Client, statements: &str) -> Vec<u8> {
    let mut answer = Answer::default();
    answer.error = answer.fill(&mut client, statements).await.err().map(|error| match error {
        Error::Statement { state, message } => Failure { state, message },
        other => Failure { state: "08006".into(), message: other.to_string() },
    });
    serde_json::to_vec(&answer).unwrap_or_default()
}

impl Answer {
    async fn fill(&mut self, client: &mut Client, statements: &str) -> Result<(), Error> {
        client.limit_messages(MAX_BYTES);
        client.send(statements).await?;
        let (mut rows, mut bytes) = (0, 0);
        while let Some(piece) = client.next().await? {
            match piece {
                Piece::Columns(columns) => {
                    bytes += columns.iter().map(|column| column.name.len() + 4 * VALUE_BYTES).sum::<usize>();
                    let columns =
                        columns.into_iter().map(|it| Column { name: it.name, kind: describe(it.kind) });
                    self.tables.push(Table { columns: columns.collect(), rows: Vec::new() });
                }
                Piece::Row(row) => {
                    rows += 1;
                    bytes +=
                        row.iter().map(|it| VALUE_BYTES + it.as_ref().map_or(0, String::len)).sum::<usize>();
                    if let Some(table) = self.tables.last_mut().filter(|_| rows <= MAX_ROWS) {
                        table.rows.push(row);
                    }
                }
                Piece::Complete(_) => {}
            }
            if rows > MAX_ROWS || bytes > MAX_BYTES {
                let message = format!(
                    "the answer was cut short at {MAX_ROWS} rows or 1 MiB; for all of it, use `tablestack sql`"
                );
                return Err(Error::Statement { state: "54000".into(), message });
            }
        }
        Ok(())
    }
}

fn describe(kind: ColumnKind) -> &'static str {
    match kind {
        ColumnKind::Number => "number",
        ColumnKind::Boolean => "boolean",
        ColumnKind::Other => "text",
    }
}
