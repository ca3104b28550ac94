//! The `UNION` of a recursive query, which passes each row on only once.
//!
//! DataFusion takes a row for new if it gets a higher number than all before it, but numbers the rows of a batch out of
//! order where their hashes collide, as those of `(1, null)` and `(null, 1)` do. So it is left only with `UNION ALL`.

use crate::sync::lock;
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use std::collections::HashSet;
use std::fmt;
use std::sync::{Arc, Mutex};

/// About what a row that is remembered takes, beside its bytes.
const ROW_BYTES: usize = 48;

type Plan = Arc<dyn ExecutionPlan>;

pub fn drop_repeats(operator: Plan) -> Result<Transformed<Plan>> {
    let Some(query) = operator.downcast_ref::<RecursiveQueryExec>().filter(|it| it.is_distinct()) else {
        return Ok(Transformed::no(operator));
    };
    let seen = Arc::<Mutex<Seen>>::default();
    let unseen =
        |term: &Plan, is_first| Arc::new(UnseenExec { input: term.clone(), seen: seen.clone(), is_first });
    let (first, further) = (unseen(query.static_term(), true), unseen(query.recursive_term(), false));
    let query = RecursiveQueryExec::try_new(query.name().into(), query.schema(), first, further, false)?;
    Ok(Transformed::yes(Arc::new(query)))
}

#[derive(Debug, Default)]
struct Seen {
    rows: HashSet<Box<[u8]>>,
    memory: Option<MemoryReservation>,
}

impl Seen {
    fn keep_new(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let types = batch.columns().iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(types.collect())?.convert_columns(batch.columns())?;
        let are_new: Vec<_> = rows.iter().map(|row| self.rows.insert(row.data().into())).collect();
        let added = rows.iter().zip(&are_new).filter(|(_, is_new)| **is_new);
        if let Some(memory) = &self.memory {
            memory.try_grow(added.map(|(row, _)| ROW_BYTES + row.data().len()).sum())?;
        }
        Ok(filter_record_batch(batch, &BooleanArray::from(are_new))?)
    }
}

/// Those of a term's rows that neither term has had yet.
#[derive(Clone, Debug)]
struct UnseenExec {
    input: Plan,
    seen: Arc<Mutex<Seen>>,
    /// With its first term a query begins anew, as it does in each round of another that it is part of.
    is_first: bool,
}

impl ExecutionPlan for UnseenExec {
    fn name(&self) -> &str {
        "UnseenExec"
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
        Ok(Arc::new(UnseenExec { input: children.remove(0), ..UnseenExec::clone(&self) }))
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if self.is_first {
            let memory = MemoryConsumer::new("recursion").register(context.memory_pool());
            *lock(&self.seen) = Seen { rows: HashSet::new(), memory: Some(memory) };
        }
        let seen = self.seen.clone();
        let rows = self.input.execute(output, context)?.map(move |batch| lock(&seen).keep_new(&batch?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

impl DisplayAs for UnseenExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
