//! Naming a result's columns as PostgreSQL does: `count`, and not `count(Int64(1))`.
//!
//! DataFusion also refuses two columns of one name. So a repeat gets a suffix, which its client never sees.

use crate::visiting::visit_expressions_mut;
use datafusion::sql::sqlparser::ast::*;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

/// No statement can have this in a name, since the protocol ends its text there.
const SUFFIX_MARK: char = '\0';

pub fn name_columns(body: &mut SetExpr) {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::Query(query) => return name_columns(&mut query.body),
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
            let alias = Ident::with_quote('"', with_suffix(&name_of(expr), number));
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

/// What [`name_of`] gives for a subquery whose column has the name of whatever its `*` stands for.
pub const UNKNOWN_NAME: &str = "*";

/// What PostgreSQL calls a column that has no `AS`. `ORDER BY` and the queries around it know it by that name.
pub fn name_of(expression: &Expr) -> String {
    firm_name(expression).unwrap_or_else(|| last_resort(expression).into())
}

/// A name that also a cast of the expression has, or a `CASE` that ends with it.
fn firm_name(expression: &Expr) -> Option<String> {
    let word = match expression {
        Expr::Identifier(name) => return Some(folded(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(folded),
        Expr::Function(call) => return call.name.0.last()?.as_ident().map(folded),
        Expr::Cast { expr, .. } | Expr::Nested(expr) | Expr::Case { else_result: Some(expr), .. } => {
            return firm_name(expr);
        }
        Expr::Subquery(query) => return Some(first_name(&query.body)),
        Expr::Exists { negated: false, .. } => "exists",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Extract { .. } => "extract",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        _ => return None,
    };
    Some(word.into())
}

fn first_name(body: &SetExpr) -> String {
    match body {
        SetExpr::Select(select) => match select.projection.first() {
            Some(SelectItem::UnnamedExpr(value)) => name_of(value),
            Some(SelectItem::ExprWithAlias { alias, .. }) => heading(&folded(alias)).into(),
            _ => UNKNOWN_NAME.into(),
        },
        SetExpr::Query(query) => first_name(&query.body),
        SetExpr::SetOperation { left, .. } => first_name(left),
        _ => "column1".into(),
    }
}

fn last_resort(expression: &Expr) -> &'static str {
    match expression {
        Expr::Nested(inner) => last_resort(inner),
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            name_of_type(data_type)
        }
        Expr::Interval(_) => "interval",
        Expr::Case { .. } => "case",
        _ => "?column?",
    }
}

pub fn name_of_type(kind: &DataType) -> &'static str {
    use DataType::*;
    match kind {
        Bool | Boolean => "bool",
        SmallInt(_) | Int2(_) => "int2",
        Int(_) | Integer(_) | Int4(_) => "int4",
        BigInt(_) | Int8(_) => "int8",
        DoublePrecision | Float8 | Float(_) => "float8",
        Numeric(_) | Decimal(_) | Dec(_) => "numeric",
        Text => "text",
        Varchar(_) | CharacterVarying(_) => "varchar",
        Date => "date",
        Timestamp(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => "timestamp",
        Timestamp(..) => "timestamptz",
        Interval { .. } => "interval",
        _ => "?column?",
    }
}

pub fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}
