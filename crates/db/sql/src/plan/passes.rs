//! Joins whose smaller side does not fit in memory.
//!
//! Rows can only match if their keys have the same hash. So a join may go in *passes*, each of which takes one range of hashes
//! from both sides. A query's snapshot does not change, so each pass simply reads its inputs again, and nothing is written
//! to a disk. This is the *simple hash join* (DeWitt et al., 1984). The first pass tries all hashes, so a small join has only one.

use super::ignorance::RowsExec;
use super::remote::RemoteExec;
use super::scan::ScanExec;
use crate::sync::lock;
use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::hash_utils::create_hashes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, SeededRandomState};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex};

type Plan = Arc<dyn ExecutionPlan>;
type Key = Arc<dyn PhysicalExpr>;

/// Hashes are cut to this many values, which is also the most passes.
const HASHES: u64 = 256;
/// Any seed but that of the join's own table, whose rows would otherwise crowd together.
const SEED: u64 = 0x7061_7373;
/// A pass keeps rows up to the memory limit divided by this. The join copies them once, and the query has other operators.
const MEMORY_DIVISOR: usize = 4;
/// A pass that finds too many rows takes only half of them, so passes aim a little low.
const AIMED_FILL: f64 = 0.9;
/// About what a row takes in the join's table.
const TABLE_BYTES_A_ROW: usize = 40;

/// Runs the hash join below it in as many passes as its memory requires.
#[derive(Debug)]
pub struct PassesExec(Plan);

impl PassesExec {
    /// Leaves any other operator as it is, and a join whose inputs might give other rows each time.
    pub fn above(operator: Plan) -> Plan {
        // A null key of `NOT IN` affects the rows of every hash.
        let is_divisible = operator.downcast_ref().is_some_and(|join: &HashJoinExec| !join.null_aware);
        if is_divisible && is_repeatable(&operator) { Arc::new(PassesExec(operator)) } else { operator }
    }
}

fn is_repeatable(plan: &Plan) -> bool {
    let is_plain = plan.downcast_ref().is_some_and(|scan: &ScanExec| scan.limit.is_none())
        || plan.is::<RemoteExec>()
        || plan.is::<RowsExec>()
        || plan.is::<PassesExec>()
        || plan.is::<HashJoinExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<FilterExec>()
        || plan.is::<ProjectionExec>();
    let mut has_draws = false;
    let looked = plan.apply_expressions(&mut |expression| {
        has_draws |= is_volatile(expression);
        Ok(TreeNodeRecursion::Continue)
    });
    is_plain
        && looked.is_ok()
        && !has_draws
        && plan.fetch().is_none()
        && plan.children().into_iter().all(is_repeatable)
}

/// Joins the rows with these hashes, or with a first part of them if that is all that fits. Also returns the hashes for
/// the next pass: as many as would fill its memory, going by this pass.
async fn pass(
    join: &HashJoinExec,
    mut hashes: Range<u64>,
    context: Arc<TaskContext>,
) -> Result<(SendableRecordBatchStream, Range<u64>)> {
    let (left_keys, right_keys): (Vec<Key>, Vec<Key>) = join.on.iter().cloned().unzip();
    let most_bytes = match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(limit) => limit / MEMORY_DIVISOR,
        _ => usize::MAX,
    };
    let held = MemoryConsumer::new("join").register(context.memory_pool());
    let (mut left, mut kept) = (join.left.execute(0, context.clone())?, Vec::new());
    while let Some(batch) = left.try_next().await? {
        let batch = with_hashes(batch, &left_keys, &hashes)?;
        let mut bytes = held.size() + weight(&batch);
        kept.push(batch);
        // The rows of one key cannot be divided, so they may take all the memory that there is.
        while bytes > most_bytes && hashes.end - hashes.start > 1 {
            hashes.end = hashes.start.midpoint(hashes.end);
            kept = kept
                .into_iter()
                .map(|batch| with_hashes(batch, &left_keys, &hashes))
                .collect::<Result<_>>()?;
            bytes = kept.iter().map(weight).sum();
        }
        kept.pop_if(|batch| batch.num_rows() == 0);
        held.try_resize(bytes)?;
    }
    let (width, fill) = (hashes.end - hashes.start, (held.size() + 1) as f64 / most_bytes as f64);
    let next_width = ((width as f64 * AIMED_FILL / fill) as u64).clamp(1, HASHES);
    // The join counts each batch as it takes it.
    let left = stream::iter(kept).inspect(move |batch| held.shrink(weight(batch))).map(Ok);
    let (right, taken) = (join.right.execute(0, context.clone())?, hashes.clone());
    let right = right.map(move |batch| with_hashes(batch?, &right_keys, &taken));
    let inputs =
        vec![Rows::plan(join.left.schema(), left.boxed())?, Rows::plan(join.right.schema(), right.boxed())?];
    let join = join.builder().reset_state().with_new_children(inputs)?.build()?;
    Ok((join.execute(0, context)?, hashes.end..HASHES.min(hashes.end + next_width)))
}

fn weight(batch: &RecordBatch) -> usize {
    match batch.num_rows() {
        0 => 0,
        rows => get_record_batch_memory_size(batch) + rows * TABLE_BYTES_A_ROW,
    }
}

fn with_hashes(batch: RecordBatch, keys: &[Key], wanted: &Range<u64>) -> Result<RecordBatch> {
    if *wanted == (0..HASHES) {
        return Ok(batch);
    }
    let keys = keys.iter().map(|key| key.evaluate(&batch)?.into_array(batch.num_rows()));
    let (keys, mut hashes) = (keys.collect::<Result<Vec<_>>>()?, vec![0; batch.num_rows()]);
    create_hashes(&keys, SeededRandomState::with_seed(SEED).random_state(), &mut hashes)?;
    let is_wanted =
        BooleanArray::from_iter(hashes.iter().map(|hash| Some(wanted.contains(&(hash % HASHES)))));
    Ok(filter_record_batch(&batch, &is_wanted)?)
}

impl ExecutionPlan for PassesExec {
    fn name(&self) -> &str {
        "PassesExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.0]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Key) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(children.pop().map_or(self, |join| Arc::new(PassesExec(join))))
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Some(join) = self.0.downcast_ref::<HashJoinExec>() else {
            return self.0.execute(output, context);
        };
        let join = Arc::new(join.builder().build()?);
        let passes = stream::try_unfold(0..HASHES, move |hashes| {
            let (join, context) = (join.clone(), context.clone());
            async move {
                if hashes.is_empty() {
                    return Ok(None);
                }
                pass(&join, hashes, context).await.map(Some)
            }
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), passes.try_flatten())))
    }
}

impl DisplayAs for PassesExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// A stream as the input of an operator that runs once.
struct Rows {
    schema: SchemaRef,
    batches: Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>,
}

impl Rows {
    fn plan(schema: SchemaRef, batches: BoxStream<'static, Result<RecordBatch>>) -> Result<Plan> {
        let rows = Arc::new(Rows { schema: schema.clone(), batches: Some(batches).into() });
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![rows], None, [], false, None)?))
    }
}

impl PartitionStream for Rows {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = stream::iter(lock(&self.batches).take()).flatten();
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), batches))
    }
}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Rows")
    }
}
