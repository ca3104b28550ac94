//! Finds the parameters in a statement's syntax, and reads their numbers.

use crate::error::{Error, Result};
use crate::visiting::{visit_expressions, visit_expressions_mut};
use datafusion::sql::sqlparser::ast::{Expr, Value, Visit, VisitMut};
use std::ops::ControlFlow;

/// The number under which one use is told from the others. No client's parameter has it.
pub const MARKED: usize = 1 << 16;

pub fn number_in(name: &str) -> Option<usize> {
    name.strip_prefix('$')?.parse().ok().filter(|&number| number > 0)
}

/// The name of a parameter, such as `$1`.
fn name_of(expression: &Expr) -> Option<&str> {
    let Expr::Value(value) = expression else { return None };
    if let Value::Placeholder(name) = &value.value { Some(name) } else { None }
}

pub fn number_of(expression: &Expr) -> Option<usize> {
    number_in(name_of(expression)?)
}

/// The highest number of a parameter.
pub fn count(syntax: &impl Visit) -> Result<usize> {
    let mut highest = 0;
    let visited = visit_expressions(syntax, |expression| {
        match (name_of(expression), number_of(expression)) {
            (_, Some(number @ ..MARKED)) => highest = highest.max(number),
            (Some(name), _) => return ControlFlow::Break(Error::NoParameter(name.into())),
            _ => {}
        }
        ControlFlow::Continue(())
    });
    visited.break_value().map_or(Ok(highest), Err)
}

/// Visits each use of a parameter, with the parameter's number.
pub fn for_each(syntax: &mut impl VisitMut, mut act: impl FnMut(usize, &mut Expr)) {
    let _ = visit_expressions_mut(syntax, |expression| {
        if let Some(number) = number_of(expression) {
            act(number, expression);
        }
        ControlFlow::<()>::Continue(())
    });
}
