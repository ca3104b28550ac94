//! Expressions that give PostgreSQL's answer, or an error.
//!
//! DataFusion's own arithmetic, casts and functions differ from PostgreSQL's in many small ways, so a query
//! reaches none of them. DataFusion is left with joins, grouping, sorting, logic, and comparing like with like.
//!
//! 1. [`syntax`] turns each operator, cast and literal into a call, and refuses any form that it does not list.
//! 2. DataFusion resolves names, and builds a plan whose [`calls`] are still unresolved.
//! 3. [`typing`] finds each call's overload among the [`functions`] and [`aggregates`] by PostgreSQL's rules,
//!    and adds the casts that those imply.
//! 4. The functions work on [`values`], a row at a time.
//!
//! `crates/cli/tests/cluster/sql/postgres` compares all of this with a real PostgreSQL.

mod aggregates;
mod calls;
mod columns;
mod forms;
mod functions;
pub mod headings;
mod series;
mod snippets;
mod syntax;
mod types;
mod typing;
mod values;

pub use aggregates::is_running_total;
pub use calls::{decode_function, encode_function};
pub use columns::Column;
pub use functions::{DATABASE, PUBLIC_OIDS, SERVER_VERSION, TYPES};
pub use headings::heading;
pub use snippets::{parser_of, text_of};
pub use syntax::{SHARED_MARK, Tables, translate};
pub use types::Type;
pub use typing::{MORE_THAN_ALL_ROWS, resolve};
pub use values::Value;

use datafusion::catalog::TableFunction;
use datafusion::execution::SessionStateBuilder;
use datafusion::functions::math::random;
use std::sync::Arc;

pub fn is_scalar_function(name: &str) -> bool {
    functions::CATALOG.names().any(|it| it == name)
}

/// Puts our functions in the place of DataFusion's.
pub fn install(mut state: SessionStateBuilder) -> SessionStateBuilder {
    state.aggregate_functions().get_or_insert_default().extend(aggregates::all());
    let series = TableFunction::new(series::NAME.into(), Arc::new(series::Series));
    state
        .with_scalar_functions(calls::unresolved().chain([random()]).collect())
        .with_table_functions([(series::NAME.into(), Arc::new(series))].into())
}
