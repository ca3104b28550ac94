//! Runs a subquery for each row, as a query of its own in which that row's values are constants. The literature calls
//! this operator *Apply* (Galindo-Legaria and Joshi, 2001). Rows with the same values share one run.

use super::references::{bind, free};
use crate::plan::once;
use crate::snapshot::GlobalSnapshot;
use async_trait::async_trait;
use datafusion::arrow::array::{RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::Session;
use datafusion::common::tree_node::{TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::{SendableRecordBatchStream, SessionState, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{
    Expr, Extension, JoinType, LogicalPlan, UserDefinedLogicalNode, UserDefinedLogicalNodeCore,
    build_join_schema, lit,
};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
    execute_stream,
};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use std::cmp::Ordering;
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

/// The answers that are kept for later rows with the same values.
const REMEMBERED_BYTES: usize = 16 << 20;

type Plan = Arc<dyn ExecutionPlan>;

/// Each of these rows, beside each row that the subquery has for it.
pub fn join(rows: LogicalPlan, subquery: LogicalPlan) -> Result<LogicalPlan> {
    let subquery = super::runs::share_among_runs(subquery)?;
    let given = free(&subquery)?.into_iter().map(|(column, _)| column).collect();
    Ok(LogicalPlan::Extension(Extension { node: Arc::new(EachRow::new(rows, subquery, given)?) }))
}

/// The subquery is no input, so the optimizer leaves it alone until its constants are known.
#[derive(Debug, PartialEq, Eq, Hash)]
struct EachRow {
    rows: LogicalPlan,
    subquery: LogicalPlan,
    given: Vec<Column>,
    schema: DFSchemaRef,
}

impl EachRow {
    fn new(rows: LogicalPlan, subquery: LogicalPlan, given: Vec<Column>) -> Result<EachRow> {
        let schema = build_join_schema(rows.schema(), subquery.schema(), &JoinType::Left)?.into();
        Ok(EachRow { rows, subquery, given, schema })
    }
}

impl PartialOrd for EachRow {
    fn partial_cmp(&self, other: &EachRow) -> Option<Ordering> {
        (self == other).then_some(Ordering::Equal)
    }
}

impl UserDefinedLogicalNodeCore for EachRow {
    fn name(&self) -> &str {
        "EachRow"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.rows]
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn necessary_children_exprs(&self, wanted: &[usize]) -> Option<Vec<Vec<usize>>> {
        let row = self.rows.schema();
        let given = self.given.iter().filter_map(|column| row.maybe_index_of_column(column));
        Some(vec![wanted.iter().copied().filter(|&at| at < row.fields().len()).chain(given).collect()])
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("EachRow")
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<EachRow> {
        EachRow::new(inputs.remove(0), self.subquery.clone(), self.given.clone())
    }
}

/// DataFusion's own planner, which also knows [`EachRow`].
#[derive(Debug)]
pub struct Planner;

#[async_trait]
impl QueryPlanner for Planner {
    async fn create_physical_plan(&self, plan: &LogicalPlan, session: &dyn Session) -> Result<Plan> {
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(Planner)]);
        planner.create_physical_plan(plan, session).await
    }
}

#[async_trait]
impl ExtensionPlanner for Planner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        _: &[&LogicalPlan],
        inputs: &[Plan],
        session: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Plan>> {
        let Some(node) = node.as_any().downcast_ref::<EachRow>() else { return Ok(None) };
        let state = session.as_any().downcast_ref::<SessionState>();
        let state = state.ok_or_else(|| internal_datafusion_err!("a query has no session"))?.clone();
        // Which partitions the runs will read is not known yet.
        session.config().get_extension::<GlobalSnapshot>().inspect(GlobalSnapshot::hold_everything);
        let position = |column: &Column| Ok((column.clone(), node.rows.schema().index_of_column(column)?));
        let subquery = Subquery {
            plan: node.subquery.clone(),
            given: node.given.iter().map(position).collect::<Result<_>>()?,
            is_random: once::is_random(&node.subquery),
            state,
        };
        Ok(Some(EachRowExec::above(inputs[0].clone(), subquery.into())))
    }
}

#[derive(Debug)]
struct Subquery {
    plan: LogicalPlan,
    /// The columns that it names, and where they are in the row.
    given: Vec<(Column, usize)>,
    is_random: bool,
    state: SessionState,
}

impl Subquery {
    async fn run(&self, values: &[ScalarValue]) -> Result<SendableRecordBatchStream> {
        let value_of = |column: &Column| self.given.iter().position(|(given, _)| given == column);
        let bound =
            bind(self.plan.clone(), &mut |column, _| Some(lit(values[value_of(column)?].clone()))).data()?;
        execute_stream(self.state.create_physical_plan(&bound).await?, self.state.task_ctx())
    }
}

/// The runs for one stream of rows.
struct Runs {
    subquery: Arc<Subquery>,
    remembered: HashMap<Vec<ScalarValue>, Vec<RecordBatch>>,
    bytes: usize,
}

impl Runs {
    async fn answer(&mut self, row: &RecordBatch) -> Result<Vec<RecordBatch>> {
        let values =
            self.subquery.given.iter().map(|&(_, at)| ScalarValue::try_from_array(row.column(at), 0));
        let values = values.collect::<Result<Vec<_>>>()?;
        if let Some(answer) = self.remembered.get(&values) {
            return Ok(answer.clone());
        }
        // A run that waits for no store must still let its statement be cancelled.
        tokio::task::yield_now().await;
        let answer: Vec<_> = self.subquery.run(&values).await?.try_collect().await?;
        if self.bytes > REMEMBERED_BYTES {
            (self.remembered, self.bytes) = Default::default();
        }
        if !self.subquery.is_random {
            self.bytes += ScalarValue::size_of_vec(&values);
            self.bytes += answer.iter().map(RecordBatch::get_array_memory_size).sum::<usize>();
            self.remembered.insert(values, answer.clone());
        }
        Ok(answer)
    }
}

#[derive(Debug)]
struct EachRowExec {
    input: Plan,
    subquery: Arc<Subquery>,
    properties: Arc<PlanProperties>,
}

impl EachRowExec {
    fn above(input: Plan, subquery: Arc<Subquery>) -> Plan {
        let added =
            subquery.plan.schema().fields().iter().map(|it| Arc::new((**it).clone().with_nullable(true)));
        let fields: Vec<_> = input.schema().fields().iter().cloned().chain(added).collect();
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Schema::new(fields).into()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(EachRowExec { input, subquery, properties: properties.into() })
    }
}

impl ExecutionPlan for EachRowExec {
    fn name(&self) -> &str {
        "EachRowExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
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
        Ok(EachRowExec::above(children.remove(0), self.subquery.clone()))
    }

    fn execute(&self, output: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let one_by_one = |rows: RecordBatch| {
            stream::iter((0..rows.num_rows()).map(move |at| Result::<_>::Ok(rows.slice(at, 1))))
        };
        let rows: BoxStream<Result<RecordBatch>> =
            self.input.execute(output, context)?.map_ok(one_by_one).try_flatten().boxed();
        let runs = Runs { subquery: self.subquery.clone(), remembered: HashMap::new(), bytes: 0 };
        let joined = stream::try_unfold((rows, runs, self.schema()), |(mut rows, mut runs, schema)| async {
            let Some(row) = rows.try_next().await? else { return Result::<_>::Ok(None) };
            let answer = runs.answer(&row).await?;
            let joined: Vec<_> = answer.iter().map(|answer| beside(&row, answer, &schema)).collect();
            Ok(Some((stream::iter(joined), (rows, runs, schema))))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), joined.try_flatten())))
    }
}

fn beside(row: &RecordBatch, answer: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let mut columns = take_arrays(row.columns(), &UInt32Array::from(vec![0; answer.num_rows()]), None)?;
    columns.extend_from_slice(answer.columns());
    Ok(RecordBatch::try_new(schema.clone(), columns)?)
}

impl DisplayAs for EachRowExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let given: Vec<_> = self.subquery.given.iter().map(|(column, _)| column.to_string()).collect();
        write!(f, "EachRowExec: a subquery is run for each ({})", given.join(", "))
    }
}
