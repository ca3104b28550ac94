//! The same messages go to a cluster and to PostgreSQL, and must get the same replies.

use super::server::Postgres;
use crate::harness::{Cluster, Outcome};
use crate::sql::clients::python;

fn compare(script: &str) {
    let (cluster, postgres) = (Cluster::start(&["--stores=1", "--workers=0"]), Postgres::start());
    // This waits until it answers.
    drop(postgres.session());
    Outcome::of(python(&cluster, script).env("POSTGRES", postgres.url()), &[]).ok();
}

#[test]
fn statements_and_portals_get_postgresqls_replies_message_by_message() {
    compare("protocol_client.py");
}

#[test]
fn a_parameter_has_postgresqls_type_in_every_statement() {
    compare("parameters_client.py");
}

#[test]
fn asyncpg_gets_postgresqls_types_and_rows() {
    compare("asyncpg_client.py");
}

#[test]
fn a_copy_has_postgresqls_bytes() {
    compare("copy_client.py");
}
