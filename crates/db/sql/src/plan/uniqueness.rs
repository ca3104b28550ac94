//! DataFusion remembers that a grouping's keys determine its other columns, and on that ground drops keys of
//! sorts and groupings, and whole joins. Once an outer join has added nulls it is no longer true, so it is made to forget.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Join, LogicalPlan, Projection, SubqueryAlias, Union, Window,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

#[derive(Debug)]
pub struct Forget;

impl OptimizerRule for Forget {
    fn rewrite(
        &self,
        mut operator: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match &mut operator {
            LogicalPlan::Aggregate(Aggregate { schema, .. })
            | LogicalPlan::Distinct(Distinct::On(DistinctOn { schema, .. }))
            | LogicalPlan::Join(Join { schema, .. })
            | LogicalPlan::Projection(Projection { schema, .. })
            | LogicalPlan::SubqueryAlias(SubqueryAlias { schema, .. })
            | LogicalPlan::Union(Union { schema, .. })
            | LogicalPlan::Window(Window { schema, .. })
                if !schema.functional_dependencies().is_empty() =>
            {
                let none = FunctionalDependencies::empty();
                *schema = DFSchema::clone(schema).with_functional_dependencies(none)?.into();
                Ok(Transformed::yes(operator))
            }
            _ => Ok(Transformed::no(operator)),
        }
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn name(&self) -> &str {
        "forget_unique_keys"
    }
}
