//! Small steps with which the rewrites read and build expressions.

use crate::error::{Error, Result};
use datafusion::sql::sqlparser::ast::*;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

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
        name: quoted(name).into(),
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

pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

pub fn select_all_from(table: TableFactor) -> Query {
    let parsed =
        Parser::new(&PostgreSqlDialect {}).try_with_sql("SELECT *").and_then(|mut it| it.parse_query());
    let mut query = *parsed.expect("this is a query");
    if let SetExpr::Select(select) = &mut *query.body {
        select.from.push(TableWithJoins { relation: table, joins: Vec::new() });
    }
    query
}

pub fn in_parentheses(query: Query) -> Query {
    Query {
        with: None,
        body: SetExpr::Query(query.into()).into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    }
}

pub fn take(expression: &mut Expr) -> Expr {
    std::mem::replace(expression, Expr::value(Value::Null))
}

pub fn refuse(what: impl std::fmt::Display, advice: &str) -> Error {
    Error::Refused(format!("there is no {what}; {advice}"))
}
