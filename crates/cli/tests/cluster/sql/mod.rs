//! SQL against running clusters.

mod catalogs;
mod clients;
mod cookbook;
mod crowding;
mod draining;
mod instants;
mod limits;
mod order;
mod postgres;
mod prompt;
mod settings;
mod snapshots;
mod stopping;
mod stored;
mod stuck;
mod subqueries;
mod tables;

use crate::driving::FOR_EVER;
use crate::harness::{Cluster, DEADLINE, eventually, noise};
use serde_json::json;
use tablestack_sql::client::{Client, Error};
use tokio::runtime::{Builder, Runtime};

/// One connection to a store's SQL port.
pub struct Session {
    client: Client,
    runtime: Runtime,
}

impl Session {
    /// The rows, a line each, with `|` between their values.
    pub fn try_query(&mut self, statements: &str) -> Result<String, Error> {
        let rows = self.runtime.block_on(self.client.rows(statements))?;
        let line = |row: Vec<Option<String>>| {
            row.into_iter().map(Option::unwrap_or_default).collect::<Vec<_>>().join("|")
        };
        Ok(rows.into_iter().map(line).collect::<Vec<_>>().join("\n"))
    }

    #[track_caller]
    pub fn query(&mut self, statements: &str) -> String {
        self.try_query(statements).unwrap_or_else(|error| panic!("{statements}: {error}"))
    }

    /// Checks the SQLSTATE, and returns the message.
    #[track_caller]
    pub fn fails(&mut self, statements: &str, expected: &str) -> String {
        match self.try_query(statements) {
            Err(Error::Statement { state, message }) if state == expected => message,
            other => panic!("{statements:.200}: expected {expected}, got {other:?}"),
        }
    }

    #[track_caller]
    pub fn await_rows(&mut self, query: &str, expected: &str) {
        eventually(&format!("{query} gives {expected}"), || {
            self.try_query(query).is_ok_and(|rows| rows == expected)
        });
    }
}

impl Cluster {
    pub fn session(&self) -> Session {
        self.session_with("access.toml")
    }

    fn session_with(&self, access_file: &str) -> Session {
        self.try_session_with(access_file).unwrap()
    }

    fn try_session_with(&self, access_file: &str) -> Result<Session, Error> {
        let access = self.access(access_file);
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Ok(Session { client: runtime.block_on(Client::connect(&access, DEADLINE))?, runtime })
    }

    /// A cluster at rest in the middle of the job `night`, with a task in nearly every state.
    fn with_stuck_night() -> Cluster {
        let cluster = Cluster::start(&["--slots=4"]);
        let write = |path: &str, bytes: u64| json!([{"path": path, "bytes": bytes}]);
        let tasks = [
            json!({"id": "align", "group": "a", "sim": {"writes": write("/night/sample/aligned", 700), "sends": [{"to": "report", "bytes": 20}, {"to": "report", "bytes": 3000}]}}),
            json!({"id": "move", "group": "b", "after": ["align"], "sim": {"renames": [{"from": "/night/sample", "to": "/night/done/sample"}]}}),
            json!({"id": "stuck", "group": "c", "slots": 2, "after": ["move"], "sim": {"sleep_ms": FOR_EVER, "sends": [{"to": "report", "bytes": 1}]}}),
            json!({"id": "report", "group": "d", "messages": 3, "sim": {}}),
            json!({"id": "publish", "group": "e", "after": ["report"], "sim": {}}),
            json!({"id": "wide", "group": "f", "slots": 99, "sim": {}}),
            json!({"id": "broken", "group": "g", "retries": 1, "sim": {"reads": ["/missing"]}}),
            json!({"id": "doomed", "group": "h", "after": ["broken"], "sim": {}}),
        ];
        cluster.with_job("submit", "night", tasks).ok();
        cluster.put("/reference/genome", &noise(1, (2 << 20) + 5));
        cluster.run(&["mail", "send", "box", "hello", "--from", "me"]).ok();
        let mut session = cluster.session();
        session.await_rows("select done, running, failed, skipped from jobs", "2|1|1|1");
        session.await_rows("select count(*) from messages where not in_flight", "3");
        session.await_rows("select count(*) from workers", "2");
        cluster
    }
}
