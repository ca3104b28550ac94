//! Small steps with which the rewrites read and build expressions.

use crate::error::{Error, Result};
use datafusion::sql::sqlparser::ast::*;

pub fn signed_number(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Value(ValueWithSpan { value: Value::Number(number, false), .. }) => Some(number.clone()),
        Expr::Nested(inner) => signed_number(inner),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => signed_number(expr)
            .map(|number| number.strip_prefix('-').map_or(format!("-{number}"), Into::into)),
        _ => None,
    }
}

/// An integer is left as it is until it is known to be a value, and no position in `ORDER BY` or the like.
pub fn give_type(expression: &mut Expr) {
    if let Some(number) = signed_number(expression) {
        let name = if number.parse::<i32>().is_ok() { "int4" } else { "int8" };
        *expression = call(name, [string(number)]);
    }
}

pub fn call(name: &str, arguments: impl IntoIterator<Item = Expr>) -> Expr {
    let args = arguments.into_iter().map(|mut argument| {
        give_type(&mut argument);
        FunctionArg::Unnamed(argument.into())
    });
    let list = FunctionArgumentList { duplicate_treatment: None, args: args.collect(), clauses: Vec::new() };
    Expr::Function(Function {
        name: Ident::with_quote('"', name).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(list),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}

/// Leaves out the `*` of `count(*)`.
pub fn arguments(all: &mut [FunctionArg]) -> Result<Vec<&mut Expr>> {
    let plain = all.iter_mut().filter_map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => Some(Ok(expression)),
        FunctionArg::Unnamed(FunctionArgExpr::Wildcard) => None,
        other => Some(Err(refuse(format_args!("argument {other}"), "give plain values, in order"))),
    });
    plain.collect()
}

pub fn string(text: impl ToString) -> Expr {
    Expr::value(Value::SingleQuotedString(text.to_string()))
}

pub fn take(expression: &mut Expr) -> Expr {
    std::mem::replace(expression, Expr::value(Value::Null))
}

pub fn refuse(what: impl std::fmt::Display, advice: &str) -> Error {
    Error::Invalid(format!("there is no {what}; {advice}"))
}
