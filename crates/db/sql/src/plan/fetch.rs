//! A column whose values are the bytes of files.
//!
//! A store's scan fills the column with [where each value is](Whereabouts). The session's runner then fetches the values,
//! a few at a time, so no store holds them for a query and memory does not depend on the files' sizes.

use crate::error::Error;
use crate::snapshot::GlobalSnapshot;
use crate::view::Whereabouts;
use datafusion::arrow::array::{AsArray, RecordBatch, StringArray};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::{CaseExpr, lit};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, conjunction_opt, split_conjunction};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{TryStreamExt, stream};
use std::fmt;
use std::sync::Arc;

/// The table and the column.
pub const FETCHED: (&str, &str) = ("blocks", "bytes");
/// For each partition's rows.
const AT_A_TIME: usize = 4;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Clone)]
pub struct FetchExec {
    pub input: Plan,
    pub column: usize,
    pub snapshot: Arc<GlobalSnapshot>,
}

/// Tests a filter's other conditions before the fetch too, so that only wanted rows cost one.
pub fn filter_first(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(filter) = plan.downcast_ref::<FilterExec>() else { return Ok(Transformed::no(plan)) };
    let Some(fetch) = filter.input().downcast_ref::<FetchExec>() else { return Ok(Transformed::no(plan)) };
    let early =
        split_conjunction(filter.predicate()).into_iter().filter_map(|it| early_part(it, fetch.column));
    let input = match conjunction_opt(early) {
        Some(early) => Arc::new(FilterExec::try_new(early, fetch.input.clone())?),
        None => fetch.input.clone(),
    };
    // A filter would otherwise gather thousands of rows, each with megabytes.
    let fetch = Arc::new(FetchExec { input, ..fetch.clone() });
    Ok(Transformed::yes(Arc::new(
        FilterExecBuilder::from(filter).with_input(fetch).with_batch_size(1).build()?,
    )))
}

/// A test that does without the fetched column, and that a row must pass to pass `test`.
fn early_part(test: &Arc<dyn PhysicalExpr>, fetched: usize) -> Option<Arc<dyn PhysicalExpr>> {
    let is_early = |test| !is_volatile(test) && collect_columns(test).iter().all(|it| it.index() != fetched);
    if is_early(test) {
        return Some(test.clone());
    }
    // Conditions that must be tested in order have become a `CASE`, each of whose arms turns rows away.
    let arms = test.downcast_ref::<CaseExpr>().filter(|case| case.expr().is_none())?.when_then_expr().iter();
    let guards = arms.take_while(|(when, then)| is_early(when) && then.eq(&lit(false))).cloned().collect();
    Some(Arc::new(CaseExpr::try_new(None, guards, Some(lit(true))).ok()?))
}

impl FetchExec {
    async fn fill(self, row: RecordBatch) -> Result<RecordBatch> {
        let Some(Some(text)) = row.column(self.column).as_string::<i32>().iter().next() else {
            return Ok(row);
        };
        let driver = self.snapshot.cluster.driver().await?;
        let bytes: Result<_, Error> = Whereabouts::fetch(text, driver).await;
        let mut columns = row.columns().to_vec();
        columns[self.column] = Arc::new(StringArray::from(vec![bytes?]));
        Ok(RecordBatch::try_new(row.schema(), columns)?)
    }
}

impl ExecutionPlan for FetchExec {
    fn name(&self) -> &str {
        "FetchExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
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
        Ok(Arc::new(FetchExec { input: children.swap_remove(0), ..FetchExec::clone(&self) }))
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let this = self.clone();
        let rows = |batch: RecordBatch| {
            stream::iter((0..batch.num_rows()).map(move |at| Result::<_>::Ok(batch.slice(at, 1))))
        };
        let rows = self.input.execute(output, context)?.map_ok(rows).try_flatten();
        let filled = rows.map_ok(move |row| this.clone().fill(row)).try_buffered(AT_A_TIME);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), filled)))
    }
}

impl DisplayAs for FetchExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("FetchExec")
    }
}

impl fmt::Debug for FetchExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
