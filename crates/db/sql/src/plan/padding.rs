//! Outer joins and grouping sets pad rows with nulls.
//!
//! DataFusion goes on believing what it knew of those columns: that one is constant, say, or sorted. It then
//! leaves out a sort that is needed, or ends a group too early. So above each such operator it is made to forget.
//!
//! So it is above a `UNION ALL`. It would not sort that by a key that is constant on each side, and yet let one side's
//! first rows rule out the other's.
//!
//! And so it is above a window. It may find a sort needless there, and lose that sort's `LIMIT` with it.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
};
use std::fmt;
use std::sync::Arc;

type Plan = Arc<dyn ExecutionPlan>;

/// The first rule of the optimizer: it puts a [`PaddedExec`] above every operator that pads, and every union and window.
#[derive(Debug)]
pub struct MarkPadding;

impl PhysicalOptimizerRule for MarkPadding {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let mark = |plan: Plan| {
            let is_window = plan.is::<BoundedWindowAggExec>() || plan.is::<WindowAggExec>();
            Ok(if pads(&plan) || plan.is::<UnionExec>() || is_window {
                Transformed::yes(PaddedExec::above(plan, false))
            } else {
                Transformed::no(plan)
            })
        };
        plan.transform_up(mark).data()
    }

    fn name(&self) -> &str {
        "mark_padding"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// It takes the place of the rule that moves and drops sorts. That may lose a sort's `LIMIT` on the way, so for as
/// long as it runs, a sort that has one knows nothing of its rows, and stays where it is.
#[derive(Debug)]
pub struct PinLimitedSorts(pub Arc<dyn PhysicalOptimizerRule + Send + Sync>);

impl PhysicalOptimizerRule for PinLimitedSorts {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let pin = |plan: Plan| match plan.downcast_ref::<SortExec>() {
            Some(sort) if sort.fetch().is_some() => {
                plan.map_children(|input| Ok(Transformed::yes(PaddedExec::above(input, true))))
            }
            _ => Ok(Transformed::no(plan)),
        };
        let unpin = |plan: Plan| match plan.downcast_ref::<PaddedExec>() {
            Some(padded) if padded.is_pin => Ok(Transformed::yes(padded.input.clone())),
            _ => Ok(Transformed::no(plan)),
        };
        self.0.optimize(plan.transform_up(pin).data()?, options)?.transform_up(unpin).data()
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn schema_check(&self) -> bool {
        self.0.schema_check()
    }
}

fn pads(operator: &Plan) -> bool {
    let join = (operator.downcast_ref().map(HashJoinExec::join_type))
        .or(operator.downcast_ref().map(NestedLoopJoinExec::join_type));
    matches!(join, Some(JoinType::Left | JoinType::Right | JoinType::Full))
        || operator.downcast_ref().is_some_and(|it: &AggregateExec| !it.group_expr().is_single())
}

/// Passes its input's rows on, and nothing that is known of them.
#[derive(Debug)]
struct PaddedExec {
    input: Plan,
    is_pin: bool,
    properties: Arc<PlanProperties>,
}

impl PaddedExec {
    fn above(input: Plan, is_pin: bool) -> Plan {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(PaddedExec { input, is_pin, properties: properties.into() })
    }
}

impl ExecutionPlan for PaddedExec {
    fn name(&self) -> &str {
        "PaddedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let is_pin = self.is_pin;
        Ok(children.pop().map_or(self, |input| PaddedExec::above(input, is_pin)))
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.input.execute(output, context)
    }
}

impl DisplayAs for PaddedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
