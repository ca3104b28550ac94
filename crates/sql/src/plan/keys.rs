//! The conditions by which a table can skip rows without reading them.

use datafusion::logical_expr::{BinaryExpr, Expr, Like, Operator};
use datafusion::scalar::ScalarValue;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What every wanted row satisfies. A table may use any of it or none: the whole filter is still applied
/// to the rows that it yields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keys(Vec<(String, Key)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Key {
    Text(String),
    Integer(i64),
    Prefix(String),
}

impl Keys {
    pub fn of(filters: &[Expr]) -> Keys {
        Keys(filters.iter().filter_map(key).collect())
    }

    pub fn is_key(filter: &Expr) -> bool {
        key(filter).is_some()
    }

    /// The value that a column must have.
    pub fn text(&self, column: &str) -> Option<&str> {
        self.on(column).find_map(|key| if let Key::Text(text) = key { Some(text.as_str()) } else { None })
    }

    pub fn integer(&self, column: &str) -> Option<i64> {
        self.on(column).find_map(|key| if let Key::Integer(integer) = key { Some(*integer) } else { None })
    }

    /// What a column's value must begin with.
    pub fn prefix(&self, column: &str) -> Option<&str> {
        self.on(column).find_map(|key| if let Key::Prefix(text) = key { Some(text.as_str()) } else { None })
    }

    /// Whether a row with this value may be wanted.
    pub fn allow(&self, column: &str, value: &str) -> bool {
        self.text(column).is_none_or(|wanted| wanted == value)
    }

    fn on(&self, column: &str) -> impl Iterator<Item = &Key> {
        self.0.iter().filter(move |(name, _)| name == column).map(|(_, key)| key)
    }
}

fn key(filter: &Expr) -> Option<(String, Key)> {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            equality(left, right).or_else(|| equality(right, left))
        }
        Expr::Like(Like { negated: false, case_insensitive: false, escape_char: None, expr, pattern }) => {
            let pattern = pattern.as_literal()?.try_as_str()??;
            let prefix = pattern.split(['%', '_', '\\']).next()?;
            Some((expr.try_as_col()?.name.clone(), Key::Prefix(prefix.into())))
        }
        _ => None,
    }
}

fn equality(column: &Expr, value: &Expr) -> Option<(String, Key)> {
    let key = match value.as_literal()? {
        ScalarValue::Int64(integer) => Key::Integer((*integer)?),
        text => Key::Text(text.try_as_str()??.into()),
    };
    Some((column.try_as_col()?.name.clone(), key))
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(column, key)| match key {
            Key::Text(text) => write!(f, ", {column}={text}"),
            Key::Integer(integer) => write!(f, ", {column}={integer}"),
            Key::Prefix(prefix) => write!(f, ", {column}={prefix}..."),
        })
    }
}
