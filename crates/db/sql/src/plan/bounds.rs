//! As it moves conditions down, DataFusion drops the comparisons of a column with a constant that others seem to imply.
//! It is right only if each constant stands on the right and is not null, so that is seen to at every step.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, lit};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use std::sync::Arc;

/// It takes the place of [`PushDownFilter`].
#[derive(Debug, Default)]
pub struct PushDownTidily(PushDownFilter);

impl OptimizerRule for PushDownTidily {
    fn rewrite(
        &self,
        mut operator: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        tidy_filters(&mut operator);
        self.0.rewrite(operator, config)
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn name(&self) -> &str {
        self.0.name()
    }
}

/// Filters that stand on each other are merged in one step.
fn tidy_filters(operator: &mut LogicalPlan) {
    if let LogicalPlan::Filter(filter) = operator {
        tidy(&mut filter.predicate);
        if matches!(*filter.input, LogicalPlan::Filter(_)) {
            tidy_filters(Arc::make_mut(&mut filter.input));
        }
    }
}

fn tidy(condition: &mut Expr) {
    use Operator::{And, Eq, Gt, GtEq, Lt, LtEq};
    match condition {
        Expr::Alias(alias) => tidy(&mut alias.expr),
        Expr::BinaryExpr(BinaryExpr { left, op: And, right }) => {
            tidy(left);
            tidy(right);
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Gt | GtEq | Lt | LtEq), right }) => {
            if let (Expr::Literal(..), Expr::Column(_), Some(mirrored)) = (&**left, &**right, op.swap()) {
                std::mem::swap(left, right);
                *op = mirrored;
            }
            if matches!(**left, Expr::Column(_)) && right.as_literal().is_some_and(ScalarValue::is_null) {
                *condition = lit(ScalarValue::Boolean(None));
            }
        }
        _ => {}
    }
}
