//! Naming a result's columns as PostgreSQL does: `count`, and not `count(Int64(1))`.
//!
//! DataFusion also refuses two columns of one name. So a repeat gets a suffix, which its client never sees.

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, SelectItem, SetExpr, Statement, visit_expressions_mut,
};
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

/// No statement can have this in a name, since the protocol ends its text there.
const SUFFIX_MARK: char = '\0';

pub fn name_columns(body: &mut SetExpr) {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, .. } => return name_columns(left),
        _ => return,
    };
    let given = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.to_lowercase()),
        _ => None,
    };
    let mut taken: HashSet<String> = select.projection.iter().filter_map(given).collect();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        let name = match &*expr {
            Expr::Identifier(_) | Expr::CompoundIdentifier(_)
                if taken.insert(expr.to_string().to_lowercase()) =>
            {
                continue;
            }
            other => name_of(other),
        };
        // A bare name could hide the column of that name from `GROUP BY` and `ORDER BY`.
        let is_bare = matches!(expr, Expr::Function(_)) && taken.insert(name.clone());
        let alias = if is_bare { name } else { with_suffix(&name, position) };
        *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', alias) };
    }
}

/// DataFusion calls a scalar subquery by its column, and so could not tell the sum of one `count(*)` from
/// that of another. Repeats of one subquery keep one name, by which `GROUP BY` knows them.
pub fn name_subqueries(statement: &mut Statement) {
    let mut namesakes: HashMap<String, Vec<String>> = HashMap::new();
    let mut rename = |query: &mut Query| {
        let text = query.to_string().to_lowercase();
        let SetExpr::Select(select) = &mut *query.body else { return };
        let [item] = &mut select.projection[..] else { return };
        let SelectItem::UnnamedExpr(expr) = item else { return };
        let seen = namesakes.entry(name_of(expr)).or_default();
        let number = seen.iter().position(|other| *other == text).unwrap_or_else(|| {
            seen.push(text);
            seen.len() - 1
        });
        if number > 0 {
            let alias = Ident::with_quote('"', format!("{} {number}", name_of(expr)));
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    };
    let _ = visit_expressions_mut(statement, |expression| {
        if let Expr::Subquery(query) = expression {
            rename(query);
        }
        ControlFlow::<()>::Continue(())
    });
}

pub fn with_suffix(name: &str, suffix: impl std::fmt::Display) -> String {
    format!("{name}{SUFFIX_MARK}{suffix}")
}

/// What a client is told that a column is called.
pub fn heading(name: &str) -> &str {
    name.split(SUFFIX_MARK).next().unwrap_or(name)
}

pub fn name_of(expression: &Expr) -> String {
    match expression {
        Expr::Identifier(name) => name.value.to_lowercase(),
        Expr::CompoundIdentifier(parts) => {
            parts.last().map(|name| name.value.to_lowercase()).unwrap_or_default()
        }
        Expr::Function(call) => call.name.to_string().to_lowercase(),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => name_of(expr),
        _ => "?column?".into(),
    }
}
