//! References to the row of a query around a subquery. Each means the nearest row that has such a column, and is
//! *free* in a plan if that row is outside it.

use super::steps::subquery_of;
use crate::mapping::map_expressions;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ExprSchema, Result, not_impl_err, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery};

type Replace<'a> = &'a mut dyn FnMut(&Column, &FieldRef) -> Option<Expr>;

pub fn free(plan: &LogicalPlan) -> Result<Vec<(Column, FieldRef)>> {
    let mut found: Vec<(Column, FieldRef)> = Vec::new();
    bind(plan.clone(), &mut |column, field| {
        if found.iter().all(|(known, _)| known != column) {
            found.push((column.clone(), field.clone()));
        }
        None
    })?;
    Ok(found)
}

pub fn is_closed(plan: &LogicalPlan) -> bool {
    free(plan).is_ok_and(|free| free.is_empty())
}

/// The columns of its own row that an expression needs, also for its subqueries.
pub fn named_in(expression: &Expr) -> Result<Vec<Column>> {
    let mut named: Vec<_> = expression.column_refs().into_iter().cloned().collect();
    expression.apply(|part| {
        if let Some(subquery) = subquery_of(part) {
            named.extend(free(&subquery.subquery)?.into_iter().map(|(column, _)| column));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(named)
}

/// To PostgreSQL, an aggregate that names only the columns of a query around its own is an aggregate of that query.
pub fn check_aggregates(query: &LogicalPlan) -> Result<()> {
    let check = |operator: &LogicalPlan, part: &Expr| {
        if let Expr::AggregateFunction(_) = part {
            let named = named_in(part)?;
            let is_own = |column| operator.inputs().iter().any(|rows| rows.schema().has_column(column));
            if (part.contains_outer() || !named.is_empty()) && !named.iter().any(is_own) {
                return not_impl_err!(
                    "an aggregate of only the outer query's columns must stand in that query"
                );
            }
        }
        Ok(TreeNodeRecursion::Continue)
    };
    query
        .apply_with_subqueries(|operator| {
            operator.apply_expressions(|it| it.apply(|part| check(operator, part)))
        })
        .map(drop)
}

/// A subquery was given its types first, with those that the columns around it seemed to have.
pub fn check(subquery: &LogicalPlan, row: &DFSchema) -> Result<()> {
    let columns = row.columns();
    for (column, seemed) in free(subquery)? {
        let Some(position) = columns.iter().position(|it| *it == column) else {
            return plan_err!("a subquery cannot use {column} here; group by it, or select it");
        };
        if row.field(position).data_type() != seemed.data_type() {
            return not_impl_err!(
                "a subquery cannot use {column}, which is made of values of several types; cast it"
            );
        }
    }
    Ok(())
}

/// The same expression, for a subquery of the operator that reads `row`.
pub fn as_outer(expression: Expr, row: &DFSchema) -> Result<Expr> {
    let replace = |part| match part {
        Expr::Column(column) if row.has_column(&column) => {
            let own = Column::from(row.qualified_field_from_column(&column)?);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(row.field_from_column(&column)?.clone(), own)))
        }
        other => Ok(Transformed::no(other)),
    };
    expression.transform_up(replace).data()
}

/// Whether the right side of a join can see the left. DataFusion marks only a `LATERAL` that names the row
/// outside its own subqueries.
pub fn is_lateral(side: &LogicalPlan) -> bool {
    fn is_marked(side: &LogicalPlan) -> bool {
        match side {
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Join(_) => side.inputs().into_iter().any(is_marked),
            other => matches!(other, LogicalPlan::Subquery(_)),
        }
    }
    is_marked(side) || side.all_out_ref_exprs().is_empty()
}

/// Replaces free references.
pub fn bind(plan: LogicalPlan, replace: Replace) -> Result<Transformed<LogicalPlan>> {
    let row: Vec<_> = plan.inputs().into_iter().flat_map(|input| input.schema().columns()).collect();
    let left = match &plan {
        LogicalPlan::Join(join) if is_lateral(&join.right) => join.left.schema().columns(),
        _ => Vec::new(),
    };
    let mut hidden = [&[][..], &left].into_iter();
    let bound = plan
        .map_children(|input| bind_all_but(hidden.next().unwrap_or_default(), input, replace))?
        .transform_data(|plan| {
        map_named(plan, |it| it.transform_up(|part| bind_part(part, &row, replace)))
    })?;
    if bound.transformed { bound.map_data(LogicalPlan::recompute_schema) } else { Ok(bound) }
}

fn bind_all_but(hidden: &[Column], plan: LogicalPlan, replace: Replace) -> Result<Transformed<LogicalPlan>> {
    bind(plan, &mut |column, field| if hidden.contains(column) { None } else { replace(column, field) })
}

fn bind_part(mut part: Expr, row: &[Column], replace: Replace) -> Result<Transformed<Expr>> {
    match &mut part {
        Expr::OuterReferenceColumn(field, column) => {
            Ok(replace(column, field).map_or(Transformed::no(part), Transformed::yes))
        }
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => {
            let bound = bind_all_but(row, (*subquery.subquery).clone(), replace)?;
            if bound.transformed {
                let outer_ref_columns = bound.data.all_out_ref_exprs();
                *subquery = Subquery { outer_ref_columns, ..subquery.with_plan(bound.data.into()) };
            }
            Ok(Transformed::new_transformed(part, bound.transformed))
        }
        _ => Ok(Transformed::no(part)),
    }
}

/// Changes an operator's expressions. Those that the operators above know by name keep their names.
pub fn map_named(
    operator: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = match operator {
        LogicalPlan::Sort(_) | LogicalPlan::Values(_) | LogicalPlan::Distinct(_) => None,
        _ => Some(NamePreserver::new(&operator)),
    };
    let mut change = |expression: Expr| {
        let name = names.as_ref().map(|names| names.save(&expression));
        Ok(change(expression)?.update_data(|new| name.into_iter().fold(new, |new, name| name.restore(new))))
    };
    map_expressions(operator, |expression| match expression {
        Expr::GroupingSet(_) => expression.map_children(&mut change),
        _ => change(expression),
    })
}
