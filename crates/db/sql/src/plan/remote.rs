//! Sending the work to the rows.
//!
//! A scan has one output for each partition that it reads. Many operators treat each output of their input on its
//! own: filters, projections, limits, partial aggregates, and sorts that keep the first few. A scan with all such
//! operators above it is a *fragment*. It is encoded once, and run by each store that holds the snapshot of one of
//! those partitions, so only what is left of the rows travels.

use super::ignorance::RowsExec;
use super::memory;
use super::scan::{Local, Reach, ScanExec};
use super::subqueries::AsConstants;
use super::tame;
use crate::dialect;
use crate::error::Error;
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result, internal_datafusion_err, internal_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::ScalarUDF;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_proto_converter,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use std::fmt;
use std::sync::{Arc, OnceLock};
use tablestack_wire::codec;

/// About what a fragment takes before it has read a row: its line's buffers, and its operators.
const FRAGMENT_BYTES: usize = 64 << 10;
/// How much larger than their encoding a plan and what it is given are, about.
const DECODED_FACTOR: usize = 4;

type Plan = Arc<dyn ExecutionPlan>;

/// Puts a [`RemoteExec`] above every fragment.
pub fn push_down(plan: Plan) -> Result<Plan> {
    let send = |plan: Plan| match tame::scan_under(&plan) {
        Some(_) => Ok(Transformed::new(RemoteExec::above(plan), true, TreeNodeRecursion::Jump)),
        None => Ok(Transformed::no(plan)),
    };
    plan.transform_down(send).data()
}

#[derive(Debug)]
pub struct RemoteExec {
    fragment: Plan,
    /// Set when it first runs, since only then have its subqueries been run.
    encoded: OnceLock<Bytes>,
    metrics: ExecutionPlanMetricsSet,
}

impl RemoteExec {
    fn above(fragment: Plan) -> Plan {
        Arc::new(RemoteExec { fragment, encoded: OnceLock::new(), metrics: ExecutionPlanMetricsSet::new() })
    }

    fn encoded(&self) -> Result<Bytes> {
        if let Some(encoded) = self.encoded.get() {
            return Ok(encoded.clone());
        }
        let encoded = physical_plan_to_bytes_with_proto_converter(
            self.fragment.clone(),
            &ScanCodec(None),
            &AsConstants,
        )?;
        Ok(self.encoded.get_or_init(|| encoded).clone())
    }

    fn reach(&self) -> Option<&Reach> {
        tame::scan_under(&self.fragment).map(|scan| &scan.reach)
    }
}

impl ExecutionPlan for RemoteExec {
    fn name(&self) -> &str {
        "RemoteExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.fragment.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.fragment]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(children.pop().map_or(self, RemoteExec::above))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Some(Reach::Planned(wanted, pieces)) = self.reach() else {
            // A subquery's value has turned out too large for a store, so less can be sent there.
            return push_down(self.fragment.clone())?.execute(output, context);
        };
        let (piece, rows) = (&pieces[output], MetricBuilder::new(&self.metrics).output_rows(output));
        let encoded =
            wanted.snapshot.clone().run(piece.partition, self.encoded()?, Bytes::clone(&piece.given));
        let batches = encoded.try_flatten_stream().map(|encoded| decode_batch(&encoded?));
        let batches = batches.inspect_ok(move |batch| rows.add(batch.num_rows()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for RemoteExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(Reach::Planned(_, pieces)) = self.reach() else { return Ok(()) };
        let partitions: Vec<_> = pieces.iter().map(|piece| piece.partition.0).collect();
        write!(f, "RemoteExec: partitions={partitions:?}")
    }
}

/// Runs an encoded fragment on one snapshot, and yields its batches encoded.
pub fn run_fragment(
    encoded: &[u8],
    local: Local,
    context: Arc<TaskContext>,
) -> Result<impl Stream<Item = Result<Bytes, Error>> + use<>, Error> {
    let own = MemoryConsumer::new("fragment").register(context.memory_pool());
    own.try_grow(FRAGMENT_BYTES + DECODED_FACTOR * (encoded.len() + local.given.len()))?;
    let fragment = physical_plan_from_bytes_with_extension_codec(encoded, &context, &ScanCodec(Some(local)))?;
    let batches = fragment.transform_up(pass_rows_on).data()?.execute(0, context.clone())?;
    let slices = batches.map_ok(|batch| stream::iter(memory::slices(batch).into_iter().map(Ok)));
    Ok(slices.try_flatten().map(move |slice: Result<RecordBatch>| {
        let _until_the_end = &own;
        Ok(memory::counted(encode_batch(&slice?)?, &context)?)
    }))
}

/// A filter would gather rows until it has a full batch, however wide they are, and not count them.
fn pass_rows_on(operator: Plan) -> Result<Transformed<Plan>> {
    Ok(match operator.downcast_ref::<FilterExec>() {
        Some(filter) => Transformed::yes(RowsExec::above(Arc::new(filter.with_batch_size(1)?))),
        None => Transformed::no(operator),
    })
}

fn encode_batch(batch: &RecordBatch) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}

fn decode_batch(encoded: &[u8]) -> Result<RecordBatch> {
    let batch = StreamReader::try_new(encoded, None)?.next();
    Ok(batch.ok_or_else(|| internal_datafusion_err!("a store sent an empty batch"))??)
}

/// Encodes a scan without its pieces, and decodes it as a scan of this snapshot.
struct ScanCodec(Option<Local>);

impl fmt::Debug for ScanCodec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ScanCodec")
    }
}

impl PhysicalExtensionCodec for ScanCodec {
    fn try_encode_udf(&self, function: &ScalarUDF, buffer: &mut Vec<u8>) -> Result<()> {
        dialect::encode_function(function, buffer);
        Ok(())
    }

    fn try_decode_udf(&self, name: &str, encoded: &[u8]) -> Result<Arc<ScalarUDF>> {
        dialect::decode_function(name, encoded)
    }

    fn try_encode(
        &self,
        plan: Plan,
        buffer: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        let Some(scan) = plan.downcast_ref::<ScanExec>() else {
            return internal_err!("{} cannot be sent to another store", plan.name());
        };
        let shape = scan.view.shape;
        codec::encode_into(&(shape.schema, shape.name, &scan.columns, &scan.keys, scan.limit), buffer);
        Ok(())
    }

    fn try_decode(
        &self,
        encoded: &[u8],
        _: &[Plan],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Plan> {
        let (schema, name, columns, keys, limit): (&str, &str, _, _, _) =
            codec::decode(encoded).map_err(|error| DataFusionError::from(Error::execution(error)))?;
        let local = self.0.clone().ok_or_else(|| internal_datafusion_err!("a scan has no snapshot"))?;
        let Some(view) = local.catalog.find(schema, name) else {
            return internal_err!("this store has no table {schema}.{name}");
        };
        Ok(Arc::new(ScanExec::new(view, columns, keys, limit, Reach::Here(local))))
    }
}
