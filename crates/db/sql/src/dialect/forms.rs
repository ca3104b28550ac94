//! The calls that are none of our functions, and the type of any call.

use super::functions::CATALOG;
use super::types::Type;
use crate::error::Error;
use datafusion::logical_expr::Operator;

/// The operator that compares a pair of columns in `USING`, of which the first is shown.
pub const MATCHES: &str = "using";

pub const COMPARISONS: [(&str, Operator); 8] = [
    ("=", Operator::Eq),
    ("<>", Operator::NotEq),
    ("<", Operator::Lt),
    ("<=", Operator::LtEq),
    (">", Operator::Gt),
    (">=", Operator::GtEq),
    ("is distinct from", Operator::IsDistinctFrom),
    ("is not distinct from", Operator::IsNotDistinctFrom),
];

/// The calls that become DataFusion's own forms again, for its optimizer to understand.
pub fn forms() -> impl Iterator<Item = &'static str> {
    COMPARISONS.into_iter().map(|(name, _)| name).chain(["in", "coalesce", "untyped", "tagged", MATCHES])
}

pub fn type_of_call(name: &str, given: &[Type]) -> Result<Type, Error> {
    match name {
        "untyped" => Ok(Type::Unknown),
        "coalesce" => Type::common(given.iter().copied()),
        _ if forms().any(|form| form == name) => Ok(Type::Bool),
        _ => CATALOG.resolve(name, given).map(|function| function.gives),
    }
}
