//! The rules that rewrite a query before it gets operators.
//!
//! Many of DataFusion's have changed answers, so there are only those without which a query could not run, or would
//! read or compare far more rows than it must. Each runs once, in this order.

use super::conditions::MoveDown;
use super::constants::Fold;
use super::repeats::DropRepeatedKeys;
use super::uniqueness::Forget;
use datafusion::optimizer::OptimizerRule;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use std::sync::Arc;

pub fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    vec![
        Arc::new(Fold),
        Arc::new(Forget),
        Arc::new(ReplaceDistinctWithAggregate::new()),
        Arc::new(DropRepeatedKeys),
        // This orders the tables of a `FROM` by the equalities in `WHERE`. It must come before any join has keys,
        // since it loses those that do not fit the new order.
        Arc::new(EliminateCrossJoin::new()),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateLimit::new()),
        Arc::new(MoveDown),
        Arc::new(ExtractEquijoinPredicate::new()),
        Arc::new(Forget),
        Arc::new(OptimizeProjections::new()),
    ]
}
