//! Functions that choose among their arguments, of which some may be null.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::Value;
use crate::error::Result;
use std::cmp::Ordering;

pub fn add(catalog: &mut Catalog) {
    catalog.add_variadic("greatest", &[Type::ALL], Type::ALL, |all| first_that(all, Ordering::is_gt));
    catalog.add_variadic("least", &[Type::ALL], Type::ALL, |all| first_that(all, Ordering::is_lt));
    catalog.add_variadic("first known", &[Type::ALL], Type::ALL, |all| first_that(all, |_| false));

    // Its result has the type of its first argument, wherever PostgreSQL can compare the two as they are.
    catalog.add(&["nullif"], &[Type::ALL, Type::ALL], Type::ALL, nullif);
    for &other in Type::INTEGERS {
        catalog.add(&["nullif"], &[Type::INTEGERS, &[other]], Type::INTEGERS, nullif);
    }
    for later in [Type::Timestamp, Type::Timestamptz] {
        catalog.refuse(&["nullif"], &[&[Type::Date, Type::Timestamp], &[later]], "cast both to one type");
    }
}

/// The first argument that no other one beats.
fn first_that(arguments: &[Value<&str>], beats: fn(Ordering) -> bool) -> Result<Value> {
    let known = arguments.iter().filter(|value| !value.is_null());
    let best = known.reduce(|best, next| if beats(next.compare(best)) { next } else { best });
    Ok(best.map_or(Value::Null, Value::owned))
}

fn nullif(arguments: &[Value<&str>]) -> Result<Value> {
    Ok(if arguments[0].compare(&arguments[1]).is_eq() { Value::Null } else { arguments[0].owned() })
}
