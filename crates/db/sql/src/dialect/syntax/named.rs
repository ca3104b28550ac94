//! Calls by name: of functions, aggregates and window functions.

use super::build::{arguments, call, give_type, refuse, string, take};
use super::clauses;
use super::order::has_subquery;
use crate::dialect::aggregates::Aggregate;
use crate::dialect::functions::CATALOG;
use crate::dialect::headings::folded;
use crate::error::{Error, Result};
use chrono::{DateTime, SecondsFormat, Utc};
use datafusion::sql::sqlparser::ast::*;

/// Those of DataFusion's own that agree with PostgreSQL.
const AGGREGATES: &str = "count string_agg grouping";
const WINDOWS: &str =
    "row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value";

const INSTEAD: [(&str, &str); 5] = [
    ("age", "subtract one timestamp from the other"),
    ("array_agg", "use string_agg"),
    ("make_interval", "write n * interval '1 minute'"),
    ("median approx_median approx_percentile_cont", "write percentile_cont(0.5) within group (order by x)"),
    ("to_unixtime", "write extract(epoch from x)"),
];

/// For a call whose arguments have been translated.
pub fn translate(mut function: Function, now: DateTime<Utc>, drawing: &mut Vec<Function>) -> Result<Expr> {
    let name = name_of(&function.name)?;
    function.name = Ident::with_quote('"', &name).into();
    if name.starts_with("percentile_") {
        order_as_argument(&mut function)?;
    }
    let is_aggregate = Aggregate::named(&name).is_some() || is_among(&name, AGGREGATES);
    let is_window = is_among(&name, WINDOWS) && function.over.is_some();
    check_clauses(&function, is_aggregate, is_window)?;
    if (is_aggregate || is_window) && clauses::calls_random(&function) {
        // DataFusion would compute only one of the two.
        if drawing.contains(&function) {
            return Err(refuse(
                format_args!("second {name} of the same random()"),
                "draw in a subquery in FROM",
            ));
        }
        drawing.push(function.clone());
    }
    match &function.over {
        Some(WindowType::WindowSpec(window)) => clauses::check_window(window)?,
        Some(WindowType::NamedWindow(name)) => {
            return Err(refuse(format_args!("window {name} here"), "write it out after OVER"));
        }
        None => {}
    }
    if name == "string_agg" {
        order_distinct(&mut function);
    }
    mend_order(&mut function)?;
    let mut given = match &mut function.args {
        FunctionArguments::List(list) => arguments(&mut list.args)?,
        _ => Vec::new(),
    };
    given.iter_mut().for_each(|argument| give_type(argument));
    let now = || string(now.to_rfc3339_opts(SecondsFormat::Micros, true));
    Ok(match (name.as_str(), given.len()) {
        ("now" | "current_timestamp" | "transaction_timestamp", 0) => call("timestamptz", [now()]),
        ("localtimestamp", 0) => call("timestamp", [now()]),
        ("current_date", 0) => call("date", [now()]),
        ("concat" | "concat_ws" | "format", _) => {
            let parts = given.into_iter().skip(usize::from(name != "concat"));
            parts.for_each(|part| *part = call("as sent", [take(part)]));
            Expr::Function(function)
        }
        ("ntile", _) if is_window => call("int4", [Expr::Function(function)]),
        _ if is_aggregate
            || is_window
            || is_among(&name, "coalesce random")
            || CATALOG.names().any(|it| it == name) =>
        {
            Expr::Function(function)
        }
        _ => return Err(no_function(&name)),
    })
}

fn name_of(name: &ObjectName) -> Result<String> {
    let words = name.0.iter().filter_map(ObjectNamePart::as_ident);
    match &words.map(folded).collect::<Vec<_>>()[..] {
        [name] => Ok(name.clone()),
        [schema, name] if schema == "pg_catalog" => Ok(name.clone()),
        _ => Err(no_function(&name.to_string())),
    }
}

/// Turns `percentile_cont(0.5) WITHIN GROUP (ORDER BY x)` into `percentile_cont(x, 0.5)`.
fn order_as_argument(function: &mut Function) -> Result<()> {
    match (&mut function.args, &mut std::mem::take(&mut function.within_group)[..]) {
        (FunctionArguments::List(list), [order])
            if list.args.len() == 1 && matches!(order.options.sort, None | Some(OrderBySort::Asc)) =>
        {
            list.args.insert(0, FunctionArg::Unnamed(take(&mut order.expr).into()));
            Ok(())
        }
        _ => {
            Err(refuse("such percentile", "write percentile_cont(0.99) within group (order by x), ascending"))
        }
    }
}

/// PostgreSQL finds distinct values by sorting them, and so joins them in order.
fn order_distinct(function: &mut Function) {
    if let FunctionArguments::List(list) = &mut function.args
        && list.duplicate_treatment == Some(DuplicateTreatment::Distinct)
        && list.clauses.is_empty()
        && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(value))) = list.args.first()
    {
        let key = OrderByExpr { expr: value.clone(), options: OrderByOptions::default(), with_fill: None };
        list.clauses.push(FunctionArgumentClause::OrderBy(vec![key]));
    }
}

/// DataFusion names the keys of an aggregate's order before and after it has run their subqueries, and then fails.
/// It would take a number there for a position among the table's columns, where PostgreSQL has a constant.
fn mend_order(function: &mut Function) -> Result<()> {
    let FunctionArguments::List(list) = &mut function.args else { return Ok(()) };
    for clause in &mut list.clauses {
        if let FunctionArgumentClause::OrderBy(keys) = clause {
            keys.iter_mut().for_each(|key| give_type(&mut key.expr));
        }
    }
    if has_subquery(&list.clauses) {
        return Err(refuse("subquery in an aggregate's order", "make it a column of a subquery in FROM"));
    }
    Ok(())
}

/// DataFusion ignores some clauses where they do not belong.
fn check_clauses(function: &Function, is_aggregate: bool, is_window: bool) -> Result<()> {
    let (is_distinct, clauses) = match &function.args {
        FunctionArguments::List(list) => (list.duplicate_treatment.is_some(), &list.clauses[..]),
        _ => (false, &[][..]),
    };
    let is_plain = !is_distinct && clauses.is_empty();
    let fits = match function.over {
        Some(_) => is_plain && (is_aggregate || (is_window && function.filter.is_none())),
        None if is_aggregate => {
            clauses.iter().all(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)))
        }
        None => is_plain && function.filter.is_none(),
    };
    if fits && function.within_group.is_empty() && function.null_treatment.is_none() {
        return Ok(());
    }
    Err(refuse(
        format_args!("{} with these clauses", function.name),
        "the manual lists aggregates and windows",
    ))
}

fn no_function(name: &str) -> Error {
    let advice = INSTEAD.iter().find(|(names, _)| is_among(name, names)).map(|&(_, advice)| advice);
    let advice = advice.unwrap_or("the manual lists those that there are");
    Error::Invalid(format!("there is no function {name}; {advice}"))
}

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|known| known == name)
}
