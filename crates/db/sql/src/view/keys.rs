//! The conditions by which a view can skip rows without reading them.

use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::RangeInclusive;
use tablestack_tables::PARTITION_COLUMN;
use tablestack_wire::PartitionId;

/// What every wanted row satisfies. A view may use any of it or none: the whole filter is still applied
/// to the rows that it yields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Keys(Vec<(String, Key)>, #[serde(skip)] Vec<(String, RangeInclusive<i64>)>);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Key {
    Text(String),
    Integer(i64),
    Prefix(String),
    /// Only of `partition_id`, so that a query can leave out a partition that is down.
    Not(i64),
}

impl Keys {
    pub(crate) fn of(filters: &[Expr]) -> Keys {
        Keys(filters.iter().filter_map(key).collect(), filters.iter().filter_map(range).collect())
    }

    /// Adds that a column must have this value.
    pub fn with_text(mut self, column: &str, value: &str) -> Keys {
        self.0.push((column.into(), Key::Text(value.into())));
        self
    }

    pub(crate) fn is_key(filter: &Expr) -> bool {
        key(filter).is_some()
    }

    pub(crate) fn is_bound(filter: &Expr) -> bool {
        range(filter).is_some()
    }

    /// The value that a column must have.
    pub fn text(&self, column: &str) -> Option<&str> {
        self.on(column).find_map(|key| if let Key::Text(text) = key { Some(text.as_str()) } else { None })
    }

    pub fn integer(&self, column: &str) -> Option<i64> {
        self.on(column).find_map(|key| if let Key::Integer(integer) = key { Some(*integer) } else { None })
    }

    /// The bounds of an integer, or of a timestamp in microseconds. Only the coordinator knows them.
    pub fn range(&self, column: &str) -> RangeInclusive<i64> {
        let ranges = self.1.iter().filter(|(name, _)| name == column);
        ranges
            .fold(i64::MIN..=i64::MAX, |all, (_, it)| *all.start().max(it.start())..=*all.end().min(it.end()))
    }

    /// Whether a row of this partition may be wanted.
    pub fn allow_partition(&self, partition: PartitionId) -> bool {
        self.on(PARTITION_COLUMN).all(|key| match *key {
            Key::Integer(wanted) => wanted == i64::from(partition.0),
            Key::Not(unwanted) => unwanted != i64::from(partition.0),
            Key::Text(_) | Key::Prefix(_) => true,
        })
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
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::NotEq, right }) => {
            match equality(left, right).or_else(|| equality(right, left))? {
                (column, Key::Integer(partition)) if column == PARTITION_COLUMN => {
                    Some((column, Key::Not(partition)))
                }
                _ => None,
            }
        }
        Expr::ScalarFunction(call) if call.name() == "like" => {
            let [expr, pattern] = &call.args[..] else { return None };
            let pattern = pattern.as_literal()?.try_as_str()??;
            let prefix = pattern.split(['%', '_', '\\']).next()?;
            Some((expr.try_as_col()?.name.clone(), Key::Prefix(prefix.into())))
        }
        _ => None,
    }
}

/// A strict bound is taken for one that includes its value.
fn range(filter: &Expr) -> Option<(String, RangeInclusive<i64>)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    let value = match right.as_literal()? {
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => (*value)?,
        _ => return None,
    };
    let range = match op {
        Operator::Eq => value..=value,
        Operator::Gt | Operator::GtEq => value..=i64::MAX,
        Operator::Lt | Operator::LtEq => i64::MIN..=value,
        _ => return None,
    };
    Some((left.try_as_col()?.name.clone(), range))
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
            Key::Not(integer) => write!(f, ", {column}<>{integer}"),
            Key::Prefix(prefix) => write!(f, ", {column}={prefix}..."),
        })
    }
}
