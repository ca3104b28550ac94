//! Turns `x = ANY (array)` into `x IN (…)`, and `<> ALL` into `NOT IN`. No other use of an array is supported.

use super::build::{call, string, take};
use datafusion::sql::sqlparser::ast::*;
use regex::Regex;
use std::sync::LazyLock;

pub fn array_as_list(expression: &mut Expr) {
    let (left, right, negated) = match expression {
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => (left, right, false),
        Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right } => (left, right, true),
        _ => return,
    };
    let Some(list) = elements(right) else { return };
    *expression = match list.is_empty() {
        // Nothing is in an empty array, not even a null.
        true if negated => Expr::IsNotNull(Expr::Nested(Expr::IsNull(take(left).into()).into()).into()),
        true => Expr::IsNull(Expr::Nested(Expr::IsNull(take(left).into()).into()).into()),
        false => Expr::InList { expr: take(left).into(), list, negated },
    };
}

fn elements(array: &Expr) -> Option<Vec<Expr>> {
    let is_untyped = |element: &&Expr| matches!(element, Expr::Value(it) if !matches!(it.value, Value::Number(..) | Value::Boolean(_)));
    match array {
        // An array takes its type from its own elements, and a list also from `x`. So either all elements must have a
        // type, or none, which makes them text.
        Expr::Array(Array { elem, named: true }) if !elem.is_empty() => {
            match elem.iter().filter(is_untyped).count() {
                0 => Some(elem.clone()),
                untyped if untyped == elem.len() => {
                    Some(elem.iter().map(|it| call("text", [it.clone()])).collect())
                }
                _ => None,
            }
        }
        // A parameter for an array is taken as text, and is planned again once it has a value.
        Expr::Value(ValueWithSpan { value: Value::Placeholder(_), .. }) => Some(Vec::new()),
        Expr::Cast { expr, data_type: DataType::Text, .. } if matches!(**expr, Expr::Value(_)) => {
            elements(expr)
        }
        Expr::Value(ValueWithSpan { value: Value::Null, .. }) => Some(vec![array.clone()]),
        Expr::Value(literal) => parse(&literal.value.clone().into_string()?),
        _ => None,
    }
}

/// Reads an array of one dimension, such as `{a,"b c",NULL}`.
fn parse(text: &str) -> Option<Vec<Expr>> {
    static PATTERNS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        [r#"(?s)^ *(?:"((?:[^"\\]|\\.)*)"|([^\s{}",\\]+)) *(,|\}$)"#, r"(?s)\\(.)"]
            .map(|pattern| Regex::new(pattern).expect("it is valid"))
    });
    let ([element, escape], mut rest, mut list) = (&*PATTERNS, text.strip_prefix('{')?, Vec::new());
    if rest == "}" {
        return Some(list);
    }
    loop {
        let found = element.captures(rest)?;
        list.push(match found.get(1) {
            Some(quoted) => string(escape.replace_all(quoted.as_str(), "$1")),
            None if found[2].eq_ignore_ascii_case("null") => Expr::value(Value::Null),
            None => string(&found[2]),
        });
        if &found[3] == "}" {
            return Some(list);
        }
        rest = &rest[found[0].len()..];
    }
}
