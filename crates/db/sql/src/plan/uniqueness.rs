//! DataFusion remembers that a grouping's keys determine its other columns, and on that ground drops keys of
//! sorts and groupings, and whole joins. Once an outer join has added nulls it is no longer true, so it is made to forget.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::{
    Aggregate, Distinct, DistinctOn, Join, LogicalPlan, Projection, SubqueryAlias, Union, Window,
};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use std::sync::Arc;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

const BELIEVERS: [&str; 4] =
    ["replace_distinct_aggregate", "eliminate_join", "eliminate_duplicated_expr", "optimize_projections"];

/// DataFusion's rules, with [`Forget`] before each that would act on what it remembers.
pub fn optimizer_rules() -> Vec<Rule> {
    let guard = |rule: Rule| {
        let forget = BELIEVERS.contains(&rule.name()).then(|| Arc::new(Forget) as Rule);
        forget.into_iter().chain([rule])
    };
    Optimizer::new().rules.into_iter().flat_map(guard).collect()
}

#[derive(Debug)]
struct Forget;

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
