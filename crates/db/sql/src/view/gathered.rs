//! Views whose rows the coordinator has put together.

use super::arrays::ArrayRef;
use super::shape::{Shape, batch_len};
use crate::error::Result;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use std::sync::Arc;
use std::{fmt, iter};

/// Rows that weigh more than this together become batches only as those are read.
const HEAVY_BYTES: usize = 4 << 20;

struct HeavyRows<R> {
    shape: Shape,
    schema: SchemaRef,
    rows: Arc<[R]>,
    weigh: fn(&R) -> usize,
    values: fn(&str, &[R]) -> ArrayRef,
}

impl Shape {
    /// The scan of these rows. The other arguments are those of [`batches`](Shape::batches).
    pub fn scan_of<R: Send + Sync + 'static>(
        self,
        rows: Vec<R>,
        columns: &[usize],
        weigh: fn(&R) -> usize,
        values: fn(&str, &[R]) -> ArrayRef,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = self.arrow_schema(columns);
        if rows.iter().map(weigh).sum::<usize>() <= HEAVY_BYTES {
            let batches = self.batches(rows.into_iter(), columns, weigh, values);
            let batches = batches.collect::<datafusion::error::Result<_>>()?;
            return Ok(MemorySourceConfig::try_new_exec(&[batches], schema, None)?);
        }
        let rows = HeavyRows { shape: self, schema: schema.clone(), rows: rows.into(), weigh, values };
        Ok(Arc::new(StreamingTableExec::try_new(schema, vec![Arc::new(rows)], None, [], false, None)?))
    }
}

impl<R: Send + Sync + 'static> PartitionStream for HeavyRows<R> {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let (schema, all, weigh, values) = (self.schema.clone(), self.rows.clone(), self.weigh, self.values);
        let mut done = 0;
        let batches = iter::from_fn(move || {
            let rest = Some(&all[done..]).filter(|rest| !rest.is_empty())?;
            let rows = &rest[..batch_len(rest, weigh)];
            done += rows.len();
            let arrays = schema.fields().iter().map(|field| values(field.name(), rows)).collect();
            let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
            Some(RecordBatch::try_new_with_options(schema.clone(), arrays, &options).map_err(Into::into))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), futures::stream::iter(batches)))
    }
}

impl<R> fmt::Debug for HeavyRows<R> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} rows of {}", self.rows.len(), self.shape)
    }
}
