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
        _ => false,
    };
    if is_drawn_twice {
        return not_impl_err!("there is no random() in such a key; make it a column of a subquery in FROM");
    }
    Ok(())
}

fn draws(value: &Expr) -> bool {
    let is_random = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == "random");
    value.exists(|part| Ok(is_random(part))).unwrap_or(true)
}
