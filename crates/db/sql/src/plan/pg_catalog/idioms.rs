//! Rewrites the idioms of a query that reads only the catalog, such as `'jobs'::regclass`. No other query is touched.

use super::absence;
use super::empty::check_columns;
use super::empty::last_word;
use super::rows::{CLASS_OID, NAME, tables};
use crate::dialect::headings::folded;
use crate::dialect::{parser_of, text_of};
use crate::error::{Error, Result};
use crate::view::{PUBLIC, Shape};
use crate::visiting::{visit, visit_expressions_mut};
use datafusion::sql::sqlparser::ast::*;
use std::ops::ControlFlow;

const CATALOG_OIDS: [(&str, i64); 2] = [("pg_class", CLASS_OID), ("pg_constraint", 2606)];

pub fn rewrite(statement: &mut Statement, shapes: &[Shape]) -> Result<()> {
    let mut reads = Reads::default();
    if visit(&*statement, &mut reads).is_break() || !reads.has_catalog {
        return Ok(());
    }
    check_columns(statement)?;
    absence::simplify(statement);
    let outcome = visit_expressions_mut(statement, |expression| {
        let rewritten = equivalent(expression, shapes).and_then(|text| {
            text.iter().try_for_each(|text| Ok(parser_of(text)?.parse_expr().map(|it| *expression = it)?))
        });
        rewritten.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    });
    outcome.break_value().map_or(Ok(()), Err)
}

fn equivalent(expression: &Expr, shapes: &[Shape]) -> Result<Option<String>> {
    Ok(match (expression, special_cast(expression)) {
        (_, Some((value, kind))) if kind == "oid" => Some(format!("CAST({value} AS int8)")),
        (_, Some((value, kind))) if kind == "regclass" => match text_of(value) {
            Some(name) => Some(format!("CAST({} AS int8)", oid_of(&name, shapes)?)),
            // A statement is planned once without its parameters, only to learn their types.
            None if matches!(value, Expr::Value(it) if matches!(it.value, Value::Placeholder(_))) => {
                Some(format!("CAST(CAST({value} AS text) AS int8)"))
            }
            None => None,
        },
        (Expr::Cast { expr, data_type: DataType::Text, .. }, _) => special_cast(expr)
            .filter(|(_, kind)| kind == "regtype")
            .map(|(oid, _)| format!("format_type({oid}, null)")),
        (Expr::CompoundFieldAccess { .. }, _) => {
            let text = expression.to_string().replace("pg_catalog.", "");
            (text == "(current_schemas(true))[1]").then(|| format!("'{NAME}'"))
        }
        (Expr::Function(Function { name, args: FunctionArguments::List(list), .. }), _) => {
            let description =
                format!("SELECT description FROM {NAME}.pg_description described WHERE described.objoid");
            match (&*last_word(name), &list.args[..]) {
                ("col_description", [table, column]) => {
                    Some(format!("({description} = ({table}) AND described.objsubid = ({column}))"))
                }
                _ => None,
            }
        }
        _ => None,
    })
}

/// A cast to a type that only the catalog has, and that type's name.
fn special_cast(expression: &Expr) -> Option<(&Expr, String)> {
    match expression {
        Expr::Cast { expr, data_type: DataType::Regclass, .. } => Some((expr, "regclass".into())),
        Expr::Cast { expr, data_type: DataType::Custom(name, _), .. } => Some((expr, last_word(name))),
        _ => None,
    }
}

fn oid_of(name: &str, shapes: &[Shape]) -> Result<i64> {
    let written = parser_of(name)?.parse_object_name(false)?;
    let words = Vec::from_iter(written.0.iter().filter_map(ObjectNamePart::as_ident).map(folded));
    let is_meant = |schema: &str, table: &str| {
        words == [schema, table] || (words == [table] && [NAME, PUBLIC].contains(&schema))
    };
    let ours = tables(shapes).map(|(oid, shape)| (shape.schema, shape.name, oid));
    let mut all = ours.chain(CATALOG_OIDS.map(|(table, oid)| (NAME, table, oid)));
    let found = all.find(|(schema, table, _)| is_meant(schema, table));
    found.map(|(.., oid)| oid).ok_or_else(|| Error::Invalid(format!("there is no table {name}")))
}

/// Breaks at a table that is outside the catalog, and at a name that could mean two things.
#[derive(Default)]
struct Reads {
    has_catalog: bool,
    named_queries: Vec<String>,
}

impl Visitor for Reads {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        for name in query.with.iter().flat_map(|with| &with.cte_tables).map(|it| folded(&it.alias.name)) {
            if self.has_catalog || name.starts_with("pg_") || self.named_queries.contains(&name) {
                return ControlFlow::Break(());
            }
            self.named_queries.push(name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        let (table, is_bare) = (last_word(name), name.0.len() == 1);
        let is_of_catalog = table.starts_with("pg_")
            && (is_bare || name.to_string().to_lowercase() == format!("{NAME}.{table}"));
        self.has_catalog |= is_of_catalog;
        match is_of_catalog || table == "generate_series" || (is_bare && self.named_queries.contains(&table))
        {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }
}
