//! `random()`, which DataFusion would draw for other rows than PostgreSQL does.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::*;

/// A key would be drawn once to group or sort by, and again to be shown.
pub fn check(operator: &LogicalPlan) -> Result<()> {
    let is_drawn_twice = match operator {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter().any(draws),
        LogicalPlan::Distinct(Distinct::On(DistinctOn { on_expr, sort_expr, select_expr, .. })) => {
            let mut keys = on_expr.iter().chain(sort_expr.iter().flatten().map(|sort| &sort.expr));
            keys.any(draws) && select_expr.iter().any(draws)
        }
        LogicalPlan::Join(join) if join.filter.iter().any(draws) => {
            return not_impl_err!("there is no random() in ON; put it in WHERE");
        }
        _ => false,
    };
    if is_drawn_twice {
        return not_impl_err!("there is no random() in such a key; make it a column of a subquery in FROM");
    }
    Ok(())
}

/// DataFusion would move a condition that draws below a grouping or a window, or to one side of a join. So those are
/// applied last, above a `fence`.
pub fn keep_in_place(filter: Filter, fence: fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    if !draws(&filter.predicate) || (is_table(&filter.input) && !filter.predicate.contains_outer()) {
        return Ok(LogicalPlan::Filter(filter));
    }
    let (drawing, others): (Vec<_>, _) =
        utils::split_conjunction_owned(filter.predicate).into_iter().partition(draws);
    let apply = |all, rows: LogicalPlan| match utils::conjunction(all) {
        Some(condition) => Filter::try_new(condition, rows.into()).map(LogicalPlan::Filter),
        None => Ok(rows),
    };
    apply(drawing, fence(apply(others, LogicalPlan::clone(&filter.input))?)?)
}

fn is_table(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::SubqueryAlias(alias) => is_table(&alias.input),
        other => matches!(other, LogicalPlan::TableScan(_)),
    }
}

fn draws(value: &Expr) -> bool {
    let is_random = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == "random");
    value.exists(|part| Ok(is_random(part))).unwrap_or(true)
}
