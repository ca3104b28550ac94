//! The columns of a query's result, above all those that have no `AS`.
//!
//! PostgreSQL [names](name_of) each, as `count` or `n` for `count(*)` or `n::text`. DataFusion does not, and so would
//! take such a name for a column of some table, if there is one.

use super::build::{quoted, refuse, signed_number};
use super::order::bare_name;
use super::scope::{Column, Scope};
use crate::dialect::forms::MATCHES;
use crate::dialect::headings::{UNKNOWN_NAME, folded, heading, name_of, with_suffix};
use crate::error::{Error, Result};
use crate::visiting::visit_expressions;
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

pub struct Output {
    pub name: String,
    /// Whether it stands for two columns of a join with `USING`.
    pub is_pair: bool,
    /// Whether DataFusion knows it by another name.
    pub is_implied: bool,
    /// The same for two columns that are known to be the same.
    pub identity: Option<Expr>,
}

impl Output {
    pub fn named(name: &str, identity: Option<Expr>) -> Output {
        Output { name: heading(name).into(), is_pair: false, is_implied: heading(name) != name, identity }
    }
}

/// The columns that an item of a `SELECT` stands for.
pub fn of(item: &SelectItem, scope: &Scope, is_pair: impl Fn(&Expr) -> bool) -> Vec<Output> {
    match item {
        SelectItem::UnnamedExpr(value) => {
            let (is_pair, identity) = (is_pair(value), scope.identity(value));
            vec![Output { is_pair, identity, is_implied: !scope.owns(value), name: name_of(value) }]
        }
        SelectItem::ExprWithAlias { alias, expr } => {
            vec![Output::named(&folded(alias), scope.identity(expr))]
        }
        SelectItem::Wildcard(_) => {
            let output = |it: &Column| {
                let identity = it.value().ok().and_then(|value| scope.identity(&value));
                Output { is_pair: it.is_pair(), ..Output::named(&it.name, identity) }
            };
            scope.columns.iter().map(output).collect()
        }
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            let wanted = name.0.last().and_then(ObjectNamePart::as_ident).map(folded);
            let tables = scope.tables.iter().filter(|table| table.called == wanted);
            let all =
                tables.flat_map(|it| it.columns.iter().map(|name| Output::named(name, it.identity(name))));
            all.collect()
        }
        _ => Vec::new(),
    }
}

/// DataFusion takes no two columns of one name, unless each has a table.
pub fn show(name: &str, value: Expr, all: &[Output]) -> SelectItem {
    match all.iter().filter(|it| it.name == name).count() {
        1 if matches!(value, Expr::CompoundIdentifier(_)) => SelectItem::UnnamedExpr(value),
        1 => SelectItem::ExprWithAlias { expr: value, alias: quoted(name) },
        _ => SelectItem::ExprWithAlias { expr: value, alias: quoted(&with_suffix(name, MATCHES)) },
    }
}

/// Writes out each name by which a query around this one could mean a column. One that is there twice is ambiguous.
pub fn give_names(items: &mut [SelectItem], all: &[Output], scope: &Scope) -> Result<()> {
    check_known(all)?;
    for item in items {
        let SelectItem::UnnamedExpr(value) = item else { continue };
        let name = name_of(value);
        if !scope.owns(value) && all.iter().filter(|other| other.name == name).count() == 1 {
            *item = SelectItem::ExprWithAlias { expr: value.clone(), alias: quoted(&name) };
        }
    }
    Ok(())
}

/// DataFusion would give those of a `UNION`'s right side the names of its left side, which `ORDER BY` would then find.
pub fn keep_from_naming(items: &mut [SelectItem], scope: &Scope) {
    for (at, item) in items.iter_mut().enumerate() {
        if matches!(item, SelectItem::UnnamedExpr(value) if !scope.owns(value)) {
            hide_name(item, at);
        }
    }
}

/// Leaves a column its heading, but no name by which DataFusion could find it.
fn hide_name(item: &mut SelectItem, at: usize) {
    let (expr, name) = match item {
        SelectItem::UnnamedExpr(value) => (value.clone(), name_of(value)),
        SelectItem::ExprWithAlias { expr, alias } => (expr.clone(), folded(alias)),
        _ => return,
    };
    *item = SelectItem::ExprWithAlias { expr, alias: quoted(&with_suffix(&name, at)) };
}

pub fn aliases(items: &[SelectItem]) -> Vec<String> {
    let alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        _ => None,
    };
    items.iter().filter_map(alias).collect()
}

/// The names, as they follow a table's alias. Those that are there twice get suffixes.
pub fn list(names: &[String]) -> Result<Vec<TableAliasColumnDef>> {
    let column = |(at, name): (usize, &String)| {
        let name = match names.iter().filter(|&other| other == name).count() {
            _ if name == UNKNOWN_NAME => return Err(unknown_name()),
            1 => quoted(name),
            _ => quoted(&with_suffix(name, at)),
        };
        Ok(TableAliasColumnDef { name, data_type: None })
    };
    names.iter().enumerate().map(column).collect()
}

/// Puts a column's position in the place of each key that is its implied name, or a name that it shares.
pub fn number_implied(keys: &mut [&mut Expr], all: &[Output]) -> Result<()> {
    if keys.iter().any(|key| bare_name(key).is_some()) {
        check_known(all)?;
    }
    for key in keys {
        let Some(name) = bare_name(key) else { continue };
        let Some(at) = all.iter().position(|it| it.name == name) else { continue };
        let first = &all[at];
        let mut namesakes = all[at + 1..].iter().filter(|it| it.name == name).peekable();
        if first.is_implied || namesakes.peek().is_some() {
            **key = Expr::value(Value::Number((at + 1).to_string(), false));
        }
        if namesakes.any(|it| it.identity.is_none() || it.identity != first.identity) {
            return Err(Error::Invalid(format!(
                "the result has two columns named {name}; write a position, or name them apart with AS"
            )));
        }
    }
    Ok(())
}

/// After `DISTINCT`, DataFusion does not know a column's expression again.
pub fn number_repeated(keys: &mut [&mut Expr], all: &[Output]) {
    for key in keys.iter_mut().filter(|key| bare_name(key).is_none() && !is_constant(key)) {
        if let Some(at) = all.iter().position(|it| it.identity.as_ref() == Some(key)) {
            **key = Expr::value(Value::Number((at + 1).to_string(), false));
        }
    }
}

fn is_constant(key: &Expr) -> bool {
    matches!(key, Expr::Value(_)) || signed_number(key).is_some()
}

/// DataFusion cannot order by a table's column beside an alias of that name.
pub fn uncover_columns(items: &mut [SelectItem], keys: &[&mut Expr], scope: &Scope) {
    let mut named = Vec::new();
    for key in keys.iter().filter(|key| bare_name(key).is_none()) {
        let _ = visit_expressions(&**key, |part| {
            if matches!(part, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) {
                named.push(name_of(part));
            }
            ControlFlow::<()>::Continue(())
        });
    }
    for (at, item) in items.iter_mut().enumerate() {
        if matches!(item, SelectItem::ExprWithAlias { alias, .. } if named.contains(&folded(alias)) && scope.has(&folded(alias)))
        {
            hide_name(item, at);
        }
    }
}

/// DataFusion takes no column twice, and no name twice unless each has a table.
pub fn hide_repeats(items: &mut [SelectItem], all: &[Output], scope: &Scope) {
    for (at, item) in items.iter_mut().enumerate() {
        let (name, column) = match item {
            SelectItem::ExprWithAlias { alias, .. } => (folded(alias), None),
            SelectItem::UnnamedExpr(value) => {
                (name_of(value), scope.identity(value).filter(|_| scope.owns(value)))
            }
            _ => continue,
        };
        if all.iter().filter(|it| it.name == name && (column.is_none() || it.identity == column)).count() > 1
        {
            hide_name(item, at);
        }
    }
}

fn check_known(all: &[Output]) -> Result<()> {
    if all.iter().any(|it| it.is_implied && it.name == UNKNOWN_NAME) {
        return Err(unknown_name());
    }
    Ok(())
}

fn unknown_name() -> Error {
    refuse("name for a column that is a subquery of *", "give it one with AS")
}
