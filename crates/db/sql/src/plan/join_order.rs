//! Orders the tables of a `FROM` by conditions that were written elsewhere, such as outside their subquery.

use datafusion::common::{NullEquality, Result};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Projection,
};

/// If a table has no equality with those before it, and a later one has: their product in a better order, with its
/// columns where they were, and all the conditions that its rows must meet.
pub fn improve(conditions: &[Expr], joins: &LogicalPlan) -> Result<Option<(Vec<Expr>, LogicalPlan)>> {
    let (mut first, mut others, mut all) = (joins, Vec::new(), Vec::new());
    while let LogicalPlan::Join(join) = first
        && is_plain(join)
    {
        all.extend(join.on.iter().map(|(left, right)| left.clone().eq(right.clone())));
        others.insert(0, &*join.right);
        first = &join.left;
    }
    // The columns are put back by their names.
    if others.len() < 2 || joins.schema().check_names().is_err() {
        return Ok(None);
    }
    all.extend_from_slice(conditions);
    let (mut order, mut has_changed) = (vec![first], false);
    while !others.is_empty() {
        let next = others.iter().position(|table| all.iter().any(|it| ties(it, &order, table))).unwrap_or(0);
        has_changed |= next > 0;
        order.push(others.remove(next));
    }
    if !has_changed {
        return Ok(None);
    }
    let mut product = LogicalPlanBuilder::from(first.clone());
    for &table in &order[1..] {
        product = product.cross_join(table.clone())?;
    }
    let as_before = Projection::new_from_schema(product.build()?.into(), joins.schema().clone());
    Ok(Some((all, LogicalPlan::Projection(as_before))))
}

/// Whether a join is the same as a product whose keys are compared by `=`.
fn is_plain(join: &Join) -> bool {
    join.join_type == JoinType::Inner
        && join.null_equality == NullEquality::NullEqualsNothing
        && join.filter.is_none()
        && !join.on.iter().any(|(left, right)| left.is_volatile() || right.is_volatile())
}

fn ties(condition: &Expr, earlier: &[&LogicalPlan], table: &LogicalPlan) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return false };
    let is_of = |side: &Expr, tables: &[&LogicalPlan]| {
        let columns = side.column_refs();
        !columns.is_empty() && columns.iter().all(|it| tables.iter().any(|of| of.schema().has_column(it)))
    };
    [(left, right), (right, left)].iter().any(|(one, other)| is_of(one, earlier) && is_of(other, &[table]))
}
