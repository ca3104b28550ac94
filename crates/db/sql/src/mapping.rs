//! Rewrites an operator's expressions. Use this, and never DataFusion's own `map_expressions`.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeContainer};
use datafusion::logical_expr::{Expr, LogicalPlan};

/// The operator keeps its schema. DataFusion would work a projection's out again, and so fail if the new expressions name
/// columns that its input is only about to get.
pub fn map_expressions(
    operator: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    // So that DataFusion's code is compiled once for all callers.
    let change: &mut dyn FnMut(Expr) -> Result<Transformed<Expr>> = &mut change;
    let LogicalPlan::Projection(mut projection) = operator else { return operator.map_expressions(change) };
    let changed = std::mem::take(&mut projection.expr).map_elements(change)?;
    Ok(changed.update_data(|expressions| {
        projection.expr = expressions;
        LogicalPlan::Projection(projection)
    }))
}
