//! From DataFusion's first plan of operators to the one that runs.
//!
//! DataFusion keeps track of which columns are constant, equal or sorted, and on that ground moves and drops sorts,
//! ends groups early and cuts a `LIMIT` short. Much of what it believes is false after an outer join, a union or a window.
//! So none of its rules for that is used, and no operator learns anything of its input. Outside the
//! [fragments](super::remote) each reads one stream, and every sort is done where it was written.

use super::ignorance::RowsExec;
use super::passes::PassesExec;
use super::remote::{self, RemoteExec};
use super::scan::ScanExec;
use super::{recursion, tame};
use crate::dialect::MORE_THAN_ALL_ROWS;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::{LexOrdering, OrderingRequirements};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::CrossJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use std::sync::Arc;

type Plan = Arc<dyn ExecutionPlan>;

/// Of DataFusion's, one has a join keep its smaller side in memory, and one lets a query be cancelled.
pub fn rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![Arc::new(JoinSelection::new()), Arc::new(Arrange), Arc::new(EnsureCooperative::new())]
}

#[derive(Debug)]
struct Arrange;

impl PhysicalOptimizerRule for Arrange {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let plan = plan.transform_up(recursion::drop_repeats).data()?;
        let plan = plan.transform_up(super::fetch::filter_first).data()?;
        connect(remote::push_down(plan.transform_up(announce_limit).data()?)?)
    }

    fn name(&self) -> &str {
        "arrange"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// The limit itself stays where it is.
fn announce_limit(operator: Plan) -> Result<Transformed<Plan>> {
    let rows = operator.downcast_ref().and_then(|it: &GlobalLimitExec| it.fetch()?.checked_add(it.skip()));
    match rows.filter(|&rows| rows > 0 && rows < MORE_THAN_ALL_ROWS as usize) {
        Some(rows) => operator.map_children(|input| first_rows(input, rows).map(Transformed::yes)),
        None => Ok(Transformed::no(operator)),
    }
}

/// A plan whose rows are as good up to so many, and that may end there.
fn first_rows(plan: Plan, rows: usize) -> Result<Plan> {
    if plan.is::<ProjectionExec>() || plan.is::<LocalLimitExec>() || plan.is::<CrossJoinExec>() {
        return plan.map_children(|input| first_rows(input, rows).map(Transformed::yes)).data();
    }
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return Ok(Arc::new(scan.limited_to(rows)));
    }
    let Some(sort) = plan.downcast_ref::<SortExec>() else {
        let limited: Plan = Arc::new(LocalLimitExec::new(plan.clone(), rows));
        // A filter would wait for a full batch.
        let hurried = plan.downcast_ref().and_then(|filter: &FilterExec| filter.with_fetch(Some(rows)));
        return Ok(if tame::scan_under(&limited).is_some() { limited } else { hurried.unwrap_or(plan) });
    };
    let best_of = |input: &Plan| SortExec::new(sort.expr().clone(), input.clone()).with_fetch(Some(rows));
    let in_each_store: Plan = Arc::new(best_of(sort.input()).with_preserve_partitioning(true));
    Ok(Arc::new(best_of(if tame::scan_under(&in_each_store).is_some() {
        &in_each_store
    } else {
        sort.input()
    })))
}

/// Gives each operator one stream for each input, in the order that it cannot do without.
fn connect(operator: Plan) -> Result<Plan> {
    if operator.is::<RemoteExec>() {
        return Ok(operator);
    }
    let mut orders = operator.required_input_ordering().into_iter();
    let prepare = |input| {
        let mut rows = connect(input)?;
        if rows.output_partitioning().partition_count() > 1 {
            rows = Arc::new(CoalescePartitionsExec::new(rows));
        }
        rows = RowsExec::above(rows);
        if let Some(order @ OrderingRequirements::Hard(_)) = orders.next().flatten() {
            rows = Arc::new(SortExec::new(LexOrdering::from(order.into_single()), rows));
        }
        Ok(Transformed::yes(rows))
    };
    operator.map_children(prepare).data().map(PassesExec::above)
}
