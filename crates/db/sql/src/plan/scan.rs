//! Views as DataFusion sees them, and the leaf of a plan, which reads one partition's snapshot.

use super::fetch::{FETCHED, FetchExec};
use super::memory;
use crate::catalog::Catalog;
use crate::snapshot::{Allowance, GlobalSnapshot};
use crate::view::{Batches, Keys, Opening, Origin, Piece, Reader, SYS, View, Wanted};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics, internal_datafusion_err, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::stream::RecordBatchReceiverStreamBuilder;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use std::fmt;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_tables::weigh_unpacking;
use tokio::sync::mpsc::Sender;

pub struct Provider {
    pub catalog: &'static Catalog,
    pub view: &'static View,
}

impl fmt::Debug for Provider {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Provider({})", self.view.shape)
    }
}

#[async_trait]
impl TableProvider for Provider {
    fn schema(&self) -> SchemaRef {
        self.view.shape.arrow_schema(&self.view.shape.all_columns())
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let shape = self.view.shape;
        let snapshot = session.config().get_extension::<GlobalSnapshot>();
        let wanted = Wanted {
            shape,
            listed: self.catalog.shapes(),
            snapshot: snapshot.ok_or_else(|| internal_datafusion_err!("a query has no snapshot"))?,
            columns: projection.map_or_else(|| shape.all_columns(), Vec::from),
            keys: Keys::of(filters),
            memory: MemoryConsumer::new(shape.name).register(&session.runtime_env().memory_pool),
        };
        if shape.schema == SYS && wanted.viewer().await?.is_some() {
            let why = format!("{shape} has rows of other teams' directories; use the views, or ask an admin");
            return Err(wanted.refuse(why).await.into());
        }
        let schema = shape.arrow_schema(&wanted.columns);
        match self.view.origin {
            Origin::Gathered(gather) => Ok(gather(&wanted).await?),
            Origin::Scanned(scanner) => {
                let pieces = scanner.plan(&wanted).await?;
                wanted.snapshot.hold(pieces.iter().map(|piece| piece.partition).collect::<Vec<_>>()).await?;
                if pieces.is_empty() {
                    return Ok(Arc::new(EmptyExec::new(schema)));
                }
                let columns = wanted.columns.clone();
                let keys = wanted.keys.clone();
                let snapshot = wanted.snapshot.clone();
                let fetched = columns.iter().position(|&at| (shape.name, shape.columns[at].name) == FETCHED);
                let reach = Reach::Planned(Arc::new(wanted), pieces);
                let input = Arc::new(ScanExec::new(self.view, columns, keys, limit, reach));
                Ok(match fetched {
                    Some(column) => Arc::new(FetchExec { input, column, snapshot }),
                    None => input,
                })
            }
        }
    }
}

pub struct ScanExec {
    pub view: &'static View,
    pub columns: Vec<usize>,
    pub keys: Keys,
    pub limit: Option<usize>,
    pub reach: Reach,
    properties: Arc<PlanProperties>,
}

#[derive(Clone)]
pub enum Reach {
    /// On the coordinator, with an output for each piece. It is never run there.
    Planned(Arc<Wanted>, Vec<Piece<Bytes>>),
    /// On the store that has the snapshot of one piece.
    Here(Local),
}

/// What a store runs a fragment on.
#[derive(Clone)]
pub struct Local {
    pub catalog: &'static Catalog,
    pub snapshot: Arc<Database>,
    pub given: Bytes,
}

impl ScanExec {
    pub fn new(
        view: &'static View,
        columns: Vec<usize>,
        keys: Keys,
        limit: Option<usize>,
        reach: Reach,
    ) -> ScanExec {
        let outputs = if let Reach::Planned(_, pieces) = &reach { pieces.len() } else { 1 };
        let properties = PlanProperties::new(
            EquivalenceProperties::new(view.shape.arrow_schema(&columns)),
            Partitioning::UnknownPartitioning(outputs),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let properties = Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative));
        ScanExec { view, columns, keys, limit, reach, properties }
    }

    pub fn limited_to(&self, rows: usize) -> ScanExec {
        ScanExec::new(self.view, self.columns.clone(), self.keys.clone(), Some(rows), self.reach.clone())
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    /// Only good enough for a join to keep the smaller side in memory.
    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        let mut statistics = Statistics::new_unknown(&self.schema());
        if let Reach::Planned(_, pieces) = &self.reach {
            statistics.num_rows = Precision::Inexact(pieces.iter().map(|piece| piece.size as usize).sum());
        }
        Ok(Arc::new(statistics))
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (Reach::Here(local), Origin::Scanned(scanner)) = (&self.reach, &self.view.origin) else {
            return internal_err!("a scan was not sent to its rows");
        };
        let Local { snapshot, given, .. } = local.clone();
        let opening = Opening {
            snapshot: snapshot.clone(),
            columns: self.columns.clone(),
            keys: self.keys.clone(),
            given,
        };
        let reader = scanner.open(opening)?;
        let mut stream = RecordBatchReceiverStreamBuilder::new(self.schema(), 1);
        let held = MemoryConsumer::new("scan").register(context.memory_pool());
        let output = Output { queue: stream.tx(), held, context };
        stream.spawn(output.send_portions(reader, snapshot, self.limit.unwrap_or(usize::MAX)));
        Ok(stream.build())
    }
}

struct Output {
    queue: Sender<Result<RecordBatch>>,
    held: MemoryReservation,
    context: Arc<TaskContext>,
}

impl Output {
    async fn send_portions(
        self,
        mut reader: Box<dyn Reader>,
        snapshot: Arc<Database>,
        mut limit: usize,
    ) -> Result<()> {
        let allowance = Allowance::new(&self.context);
        let whole = || tablestack_tables::View::whole(snapshot.clone());
        let portions: Box<dyn Iterator<Item = _> + Send> = match reader.is_long() {
            true => Box::new(allowance.portions(&snapshot)),
            false => Box::new(std::iter::once(whole())),
        };
        for view in portions {
            let bytes = view.bytes;
            reader.turn_to(view);
            limit -= self.send_all(reader.batches(limit), bytes).await?;
            // This frees what the portion has unpacked, before the next is made.
            reader.turn_to(whole());
            if limit == 0 || self.queue.is_closed() {
                break;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Sends a portion's batches for as long as they are wanted, and returns how many rows they had. The
    /// pages that it unpacks are counted once they are far more than `expected_bytes`, as when its rows
    /// refer to others all over the tables.
    async fn send_all(&self, mut batches: Batches<'_>, expected_bytes: usize) -> Result<usize> {
        let (mut rows, mut unpacked) = (0, 0);
        while let (Some(batch), bytes) = weigh_unpacking(|| batches.next()) {
            let batch = batch?;
            (rows, unpacked) = (rows + batch.num_rows(), unpacked + bytes);
            self.held
                .try_resize(batch.get_array_memory_size() + unpacked.saturating_sub(2 * expected_bytes))?;
            for slice in memory::slices(batch) {
                if self.queue.send(Ok(slice)).await.is_err() {
                    return Ok(rows);
                }
                // So that a short query is not kept waiting by a long one.
                tokio::task::yield_now().await;
            }
            // A batch is counted until it has been taken, and only then is the next one made.
            drop(self.queue.reserve().await);
        }
        Ok(rows)
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let columns: Vec<_> =
            self.columns.iter().map(|&column| self.view.shape.columns[column].name).collect();
        write!(f, "ScanExec: {}({}){}", self.view.shape, columns.join(", "), self.keys)?;
        self.limit.map_or(Ok(()), |limit| write!(f, ", limit={limit}"))
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
