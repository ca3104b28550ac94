//! Subqueries that depend on the row. DataFusion turns them into joins, often of another meaning, so only two
//! forms are taken, and any other is refused:
//!
//! - *rows*: `SELECT ... FROM ... WHERE ...`, under `EXISTS`, `IN`, `ANY` or `ALL`;
//! - *a total*: `SELECT aggregates FROM ... WHERE inner = outer AND ...`, as a value.
//!
//! Either may be `LATERAL`. In both, only that `WHERE` names the row, which is of the query just around it.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::{merge_schema, split_conjunction};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, FetchType, JoinType, LogicalPlan, Operator, Subquery,
};

const ROWS: &str = "EXISTS, IN, ANY or ALL of a subquery that depends on the row takes only \
    SELECT ... FROM ... WHERE ..., with the row named in that WHERE alone; write a join, or compare a total, \
    as in (select count(*) ...) > 1";
const TOTAL: &str = "a value that depends on the row must be SELECT aggregates FROM ... WHERE inner = outer, \
    with the row named nowhere else; write a left join with a grouped subquery";
const LATERAL: &str = "LATERAL takes only SELECT ... FROM ... WHERE inner = outer, with or without aggregates, \
    after JOIN or LEFT JOIN; write a join with a grouped subquery, or use row_number()";
const PLACE: &str = "a subquery that depends on the row can stand only in SELECT, WHERE, GROUP BY and HAVING; \
    make it a column of a subquery in FROM";
const REACH: &str = "a subquery can depend only on the row of the query just around it; write a join";

/// For an operator whose subqueries have been resolved.
pub fn check(operator: &LogicalPlan) -> Result<()> {
    check_lateral(operator)?;
    operator.apply_expressions(|expression| expression.apply(|part| check_use(part, operator))).map(drop)
}

fn check_use(expression: &Expr, operator: &LogicalPlan) -> Result<TreeNodeRecursion> {
    use LogicalPlan::{Aggregate, Filter, Projection};
    let Some(subquery) = subquery_of(expression).filter(|it| !it.outer_ref_columns.is_empty()) else {
        return Ok(TreeNodeRecursion::Continue);
    };
    require(matches!(operator, Filter(_) | Projection(_) | Aggregate(_)), PLACE)?;
    require(names_only(subquery, &merge_schema(&operator.inputs())), REACH)?;
    let plan = &*subquery.subquery;
    match expression {
        Expr::ScalarSubquery(_) => require(is_total(plan), TOTAL)?,
        Expr::Exists(_) => require(is_rows(without_limit_1(plan)), ROWS)?,
        _ => require(is_rows(plan), ROWS)?,
    }
    Ok(TreeNodeRecursion::Continue)
}

fn check_lateral(operator: &LogicalPlan) -> Result<()> {
    for (position, input) in operator.inputs().into_iter().enumerate() {
        let Some(subquery) = lateral(input) else { continue };
        match operator {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Join(join) if position == 1 => {
                let plan = &*subquery.subquery;
                require(matches!(join.join_type, JoinType::Inner | JoinType::Left), LATERAL)?;
                require(names_only(subquery, join.left.schema()), REACH)?;
                require(is_total(plan) || is_matched(under_projections(plan)), LATERAL)?;
            }
            _ => return plan_err!("{LATERAL}"),
        }
    }
    Ok(())
}

fn require(holds: bool, advice: &str) -> Result<()> {
    if holds { Ok(()) } else { plan_err!("{advice}") }
}

fn is_rows(plan: &LogicalPlan) -> bool {
    match under_projections(plan) {
        LogicalPlan::Distinct(Distinct::All(rows)) => is_rows(rows),
        other => ties(other).is_some_and(|ties| !ties.into_iter().any(has_subquery)),
    }
}

fn is_total(plan: &LogicalPlan) -> bool {
    let total = under_projections(plan);
    let LogicalPlan::Aggregate(aggregate) = total else { return false };
    let are_columns = aggregate.group_expr.iter().all(|key| matches!(key, Expr::Column(_)));
    is_plain(total) && are_columns && is_matched(&aggregate.input)
}

/// Whether these are the rows in which some values equal some of the outer row's.
fn is_matched(plan: &LogicalPlan) -> bool {
    let is_pair = |inner: &Expr, outer: &Expr| {
        !inner.contains_outer() && inner.any_column_refs() && !outer.any_column_refs()
    };
    let is_equality = |tie: &Expr| match tie {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            !has_subquery(tie) && (is_pair(left, right) || is_pair(right, left))
        }
        _ => false,
    };
    ties(plan).is_some_and(|ties| ties.into_iter().all(is_equality))
}

/// The conditions that name the outer row, if this is a filter and nothing below it does.
fn ties(plan: &LogicalPlan) -> Option<Vec<&Expr>> {
    let LogicalPlan::Filter(filter) = plan else { return None };
    let ties = split_conjunction(&filter.predicate).into_iter().filter(|it| it.contains_outer());
    filter.input.all_out_ref_exprs().is_empty().then(|| ties.collect())
}

fn under_projections(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Projection(projection) if is_plain(plan) => under_projections(&projection.input),
        other => other,
    }
}

fn without_limit_1(plan: &LogicalPlan) -> &LogicalPlan {
    match plan {
        LogicalPlan::Limit(limit)
            if limit.skip.is_none() && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(1)))) =>
        {
            &limit.input
        }
        other => other,
    }
}

fn lateral(plan: &LogicalPlan) -> Option<&Subquery> {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => lateral(&alias.input),
        LogicalPlan::Subquery(subquery) if !subquery.outer_ref_columns.is_empty() => Some(subquery),
        _ => None,
    }
}

fn is_plain(operator: &LogicalPlan) -> bool {
    !operator.expressions().iter().any(|it| it.contains_outer() || has_subquery(it))
}

fn names_only(subquery: &Subquery, row: &DFSchema) -> bool {
    let is_in_row = |it: &Expr| matches!(it, Expr::OuterReferenceColumn(_, column) if row.has_column(column));
    subquery.outer_ref_columns.iter().all(is_in_row)
}

fn has_subquery(expression: &Expr) -> bool {
    expression.exists(|part| Ok(subquery_of(part).is_some())).unwrap_or(true)
}

fn subquery_of(expression: &Expr) -> Option<&Subquery> {
    match expression {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => Some(subquery),
        _ => None,
    }
}
