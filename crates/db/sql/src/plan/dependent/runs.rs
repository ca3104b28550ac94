//! What stays the same between the runs of one plan.

use super::references::is_closed;
use crate::dialect::SHARED_MARK;
use crate::plan::once::{depends_on_order, share_if_unsteady};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};

/// For a plan that is run many times: for each row, or in each round of a recursion. Whatever in it depends on neither
/// has the same rows in every run.
pub fn share_among_runs(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_to_keep =
        |rows: &LogicalPlan| depends_on_order(rows) && is_closed(rows) && !reads_last_round(rows, &[]);
    let share = |operator| match operator {
        LogicalPlan::SubqueryAlias(it)
            if !matches!(*it.input, LogicalPlan::Subquery(_)) && is_to_keep(&it.input) =>
        {
            share_if_unsteady(LogicalPlan::SubqueryAlias(it)).map(Transformed::yes)
        }
        LogicalPlan::Subquery(it) if is_to_keep(&it.subquery) => {
            let kept = LogicalPlanBuilder::from(it.subquery.clone()).alias(SHARED_MARK)?.build()?;
            let columns = kept.schema().columns().into_iter().zip(it.subquery.schema().columns());
            let columns = columns.map(|(kept, own)| Expr::from(kept).alias_qualified(own.relation, own.name));
            let rows = LogicalPlanBuilder::from(share_if_unsteady(kept)?).project(columns)?.build()?;
            Ok(Transformed::yes(LogicalPlan::Subquery(it.with_plan(rows.into()))))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_down_with_subqueries(share).data()
}

/// Whether it reads a recursive query from the inside, other than those that it contains and those that are `own`.
fn reads_last_round(plan: &LogicalPlan, own: &[&str]) -> bool {
    use TreeNodeRecursion::{Continue, Jump, Stop};
    let found = plan.apply_with_subqueries(|operator| {
        Ok(match operator {
            LogicalPlan::RecursiveQuery(it) => {
                let own = [own, &[&it.name]].concat();
                if operator.inputs().iter().any(|term| reads_last_round(term, &own)) { Stop } else { Jump }
            }
            LogicalPlan::TableScan(scan) => {
                match source_as_provider(&scan.source)?.downcast_ref::<CteWorkTable>() {
                    Some(table) if !own.contains(&table.name()) => Stop,
                    _ => Continue,
                }
            }
            _ => Continue,
        })
    });
    !matches!(found, Ok(Continue | Jump))
}
