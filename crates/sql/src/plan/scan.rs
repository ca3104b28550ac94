//! Our tables as DataFusion sees them, and the leaf of a plan, which reads one image.

use super::Keys;
use crate::snapshot::Snapshot;
use crate::tables::{Origin, Piece, Source, Table, Wanted};
use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics, internal_datafusion_err, internal_err};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::stream::RecordBatchReceiverStreamBuilder;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use std::fmt;
use std::sync::Arc;

#[derive(Debug)]
pub struct Provider(pub &'static Table);

#[async_trait]
impl TableProvider for Provider {
    fn schema(&self) -> SchemaRef {
        self.0.schema(&self.0.all_columns())
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Inexact, Unsupported};
        Ok(filters.iter().map(|filter| if Keys::is_key(filter) { Inexact } else { Unsupported }).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let table = self.0;
        let snapshot = session.config().get_extension::<Snapshot>();
        let wanted = Wanted {
            table,
            snapshot: snapshot.ok_or_else(|| internal_datafusion_err!("a query has no snapshot"))?,
            columns: projection.cloned().unwrap_or_else(|| table.all_columns()),
            keys: Keys::of(filters),
            memory: MemoryConsumer::new(table.name).register(&session.runtime_env().memory_pool),
        };
        let schema = table.schema(&wanted.columns);
        match table.origin {
            Origin::Gathered(gather) => {
                Ok(MemorySourceConfig::try_new_exec(&[gather(&wanted).await?], schema, None)?)
            }
            Origin::Scanned { plan, .. } => {
                let pieces = plan(&wanted).await?;
                wanted.snapshot.hold(pieces.iter().map(|piece| piece.partition).collect::<Vec<_>>()).await?;
                if pieces.is_empty() {
                    return Ok(Arc::new(EmptyExec::new(schema)));
                }
                let columns = wanted.columns.clone();
                Ok(Arc::new(ScanExec::new(table, columns, limit, Reach::Planned(Arc::new(wanted), pieces))))
            }
        }
    }
}

pub struct ScanExec {
    pub table: &'static Table,
    pub columns: Vec<usize>,
    pub limit: Option<usize>,
    pub reach: Reach,
    properties: Arc<PlanProperties>,
}

pub enum Reach {
    /// On the coordinator, with an output for each piece. It is never run there.
    Planned(Arc<Wanted>, Vec<Piece>),
    /// On the store that has the image of one piece.
    Here(Source),
}

impl ScanExec {
    pub fn new(table: &'static Table, columns: Vec<usize>, limit: Option<usize>, reach: Reach) -> ScanExec {
        let outputs = if let Reach::Planned(_, pieces) = &reach { pieces.len() } else { 1 };
        let properties = PlanProperties::new(
            EquivalenceProperties::new(table.schema(&columns)),
            Partitioning::UnknownPartitioning(outputs),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let properties = Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative));
        ScanExec { table, columns, limit, reach, properties }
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

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (Reach::Here(source), &Origin::Scanned { scan, .. }) = (&self.reach, &self.table.origin) else {
            return internal_err!("a scan was not sent to its rows");
        };
        let (source, columns, limit) =
            (source.clone(), self.columns.clone(), self.limit.unwrap_or(usize::MAX));
        let mut stream = RecordBatchReceiverStreamBuilder::new(self.schema(), 1);
        let batches = stream.tx();
        stream.spawn(async move {
            for batch in scan(&source, &columns, limit) {
                if batches.send(batch).await.is_err() {
                    break;
                }
                // So that a short query is not kept waiting by a long one.
                tokio::task::yield_now().await;
            }
            Ok(())
        });
        Ok(stream.build())
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let columns: Vec<_> = self.columns.iter().map(|&column| self.table.columns[column].name).collect();
        write!(f, "ScanExec: {}({})", self.table.name, columns.join(", "))?;
        if let Reach::Planned(wanted, _) = &self.reach {
            write!(f, "{}", wanted.keys)?;
        }
        self.limit.map_or(Ok(()), |limit| write!(f, ", limit={limit}"))
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
