//! Drops the keys of an aggregate's order that have become the same as earlier ones since the query was typed.
//!
//! They decide nothing, but DataFusion would count them in one place and not in another.

use crate::mapping::map_expressions;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use std::collections::HashSet;

#[derive(Debug)]
pub struct DropRepeatedKeys;

impl OptimizerRule for DropRepeatedKeys {
    fn rewrite(&self, operator: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        if !matches!(operator, LogicalPlan::Aggregate(_)) {
            return Ok(Transformed::no(operator));
        }
        let names = NamePreserver::new(&operator);
        map_expressions(operator, |expression| {
            let name = names.save(&expression);
            let shorter = expression.transform_up(|part| Ok(drop_repeats(part)))?;
            Ok(if shorter.transformed { shorter.update_data(|it| name.restore(it)) } else { shorter })
        })
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn name(&self) -> &str {
        "drop_repeated_keys"
    }
}

fn drop_repeats(mut expression: Expr) -> Transformed<Expr> {
    let Expr::AggregateFunction(call) = &mut expression else { return Transformed::no(expression) };
    let (written, mut seen) = (call.params.order_by.len(), HashSet::new());
    call.params.order_by.retain(|key| seen.insert(key.expr.clone().unalias_nested().data));
    Transformed::new_transformed(expression, seen.len() < written)
}
