//! Rows that are read in several places, and must be the same in all.
//!
//! DataFusion runs a `WITH` query anew for each use. The snapshot is the same each time, but the order in which its
//! partitions answer is not, and with it what a `LIMIT` or a window picks. So such *unsteady* rows are found once, and kept.

use crate::dialect::{MORE_THAN_ALL_ROWS, SHARED_MARK};
use crate::sync::lock;
use async_trait::async_trait;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{
    Distinct, Expr, LogicalPlan, LogicalPlanBuilder, SubqueryAlias, TableType, lit,
};
use datafusion::physical_plan::{ExecutionPlan, collect};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use tokio::sync::OnceCell;

/// All that one query has kept.
#[derive(Default)]
pub struct Kept(Mutex<HashMap<SubqueryAlias, Arc<OnceCell<Vec<RecordBatch>>>>>);

/// For a `WITH` query that has several uses.
pub fn share_if_marked(rows: LogicalPlan) -> Result<LogicalPlan> {
    match &rows {
        LogicalPlan::SubqueryAlias(it) if it.alias.table().starts_with(SHARED_MARK) => {
            share_if_unsteady(rows)
        }
        _ => Ok(rows),
    }
}

pub fn share_if_unsteady(rows: LogicalPlan) -> Result<LogicalPlan> {
    match rows {
        LogicalPlan::SubqueryAlias(it) if has(&it.input, is_unsteady) => {
            let source = provider_as_source(Arc::new(Once(it.clone())));
            LogicalPlanBuilder::scan(it.alias, source, None)?.build()
        }
        steady => Ok(steady),
    }
}

/// Whether its rows depend on the order in which partitions answer, and not on `random()`.
pub fn depends_on_order(plan: &LogicalPlan) -> bool {
    has(plan, is_unsteady) && !is_random(plan)
}

pub fn is_random(plan: &LogicalPlan) -> bool {
    has(plan, draws)
}

fn has(plan: &LogicalPlan, is_wanted: fn(&LogicalPlan) -> bool) -> bool {
    use TreeNodeRecursion::{Continue, Stop};
    plan.apply_with_subqueries(|operator| Ok(if is_wanted(operator) { Stop } else { Continue })).ok()
        != Some(Continue)
}

fn draws(operator: &LogicalPlan) -> bool {
    operator.expressions().iter().any(Expr::is_volatile)
}

/// An aggregate that joins texts or adds floats depends on the order of its rows too.
fn is_unsteady(operator: &LogicalPlan) -> bool {
    match operator {
        LogicalPlan::Limit(limit) => limit.fetch.as_deref() != Some(&lit(MORE_THAN_ALL_ROWS)),
        LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
        LogicalPlan::Aggregate(it) if !it.aggr_expr.is_empty() => true,
        other => draws(other),
    }
}

#[derive(Debug)]
struct Once(SubqueryAlias);

impl Once {
    async fn run(&self, session: &dyn Session) -> Result<Vec<RecordBatch>> {
        let batches = collect(session.create_physical_plan(&self.0.input).await?, session.task_ctx()).await?;
        let as_declared = |batch: RecordBatch| {
            let size = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(self.schema(), batch.columns().into(), &size)?)
        };
        batches.into_iter().map(as_declared).collect()
    }
}

#[async_trait]
impl TableProvider for Once {
    fn schema(&self) -> SchemaRef {
        self.0.schema.inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let kept = session.config().get_extension::<Kept>();
        let kept = kept.ok_or_else(|| internal_datafusion_err!("a query can keep no rows"))?;
        let rows = lock(&kept.0).entry(self.0.clone()).or_default().clone();
        let rows = rows.get_or_try_init(|| self.run(session)).await?;
        Ok(MemorySourceConfig::try_new_exec(
            std::slice::from_ref(rows),
            self.schema(),
            projection.map(Vec::from),
        )?)
    }
}
