//! DataFusion, set up to read the cluster and nothing else.
//!
//! [`scan`] gives it the views, and [`remote`] moves the bottom of each plan to where the rows are,
//! as far as it is [`tame`], and once its [`subqueries`] have their values.
//! Its optimizer is left out, but for the few rules in [`rewriting`] and [`operators`].

mod conditions;
mod constants;
mod dependent;
mod fetch;
mod ignorance;
mod join_order;
mod memory;
mod once;
mod operators;
mod passes;
mod pg_catalog;
mod recursion;
mod remote;
mod repeats;
mod rewriting;
mod scan;
mod subqueries;
mod tame;
mod uniqueness;

pub use memory::counted;
pub use remote::run_fragment;
pub use scan::Local;

use crate::catalog::Catalog;
use crate::dialect::{self, DATABASE};
use crate::error::Result;
use crate::snapshot::GlobalSnapshot;
use crate::view::{PUBLIC, SYS};
use crate::visiting::visit_relations;
use datafusion::catalog::{CatalogProvider, MemoryCatalogProvider, MemorySchemaProvider, SchemaProvider};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::Analyzer;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

pub struct Engine {
    pub catalog: &'static Catalog,
    state: SessionState,
}

fn runtime(memory_bytes: usize) -> Result<Arc<RuntimeEnv>> {
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(memory::Memory::new(memory_bytes)))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled));
    Ok(runtime.build_arc()?)
}

impl Engine {
    pub fn new(catalog: &'static Catalog, memory_bytes: usize) -> Result<Engine> {
        let mut analysis = Analyzer::new().rules;
        analysis.insert(0, Arc::new(dependent::Unnest));
        analysis.insert(1, Arc::new(subqueries::Prepare));
        let state = SessionStateBuilder::new_with_default_features()
            .with_config(configuration()?)
            .with_runtime_env(runtime(memory_bytes)?)
            .with_query_planner(Arc::new(dependent::Planner))
            .with_analyzer_rules(analysis)
            .with_optimizer_rules(rewriting::rules())
            .with_physical_optimizer_rules(operators::rules());
        let context = SessionContext::new_with_state(dialect::install(state).build());
        context.register_catalog(DATABASE, provide(catalog)?);
        Ok(Engine { catalog, state: context.state() })
    }

    /// What another store's fragments run in.
    pub fn context(&self) -> Arc<TaskContext> {
        self.state.task_ctx()
    }

    /// Likewise, with memory of its own.
    pub fn context_apart(&self, memory_bytes: usize) -> Result<Arc<TaskContext>> {
        Ok(Arc::new(TaskContext::from(&self.state).with_runtime(runtime(memory_bytes)?)))
    }

    /// Resolves names and types. This reads no partition.
    pub async fn plan(&self, mut query: ast::Statement, now: SystemTime) -> Result<LogicalPlan> {
        pg_catalog::rewrite(&mut query, self.catalog.shapes())?;
        let tables = self.tables_in(&query).await;
        dialect::translate(&mut query, &tables, now.into())?;
        let plan = self.state.statement_to_plan(Statement::Statement(Box::new(query))).await?;
        dependent::check_aggregates(&plan)?;
        Ok(dialect::resolve(plan)?)
    }

    async fn tables_in(&self, query: &ast::Statement) -> dialect::Tables {
        let mut tables = dialect::Tables::new();
        let _ = visit_relations(query, |name| {
            tables.insert(name.clone(), Vec::new());
            ControlFlow::<()>::Continue(())
        });
        for (name, columns) in &mut tables {
            *columns = self.columns_of(name).await.unwrap_or_default();
        }
        tables
    }

    async fn columns_of(&self, name: &ast::ObjectName) -> Option<Vec<String>> {
        let name = object_name_to_table_reference(name.clone(), true).ok()?;
        let table = self.state.schema_for_ref(name.clone()).ok()?.table(name.table()).await.ok()??;
        Some(table.schema().fields().iter().map(|field| field.name().clone()).collect())
    }

    pub async fn run(
        &self,
        plan: &LogicalPlan,
        snapshot: Arc<GlobalSnapshot>,
    ) -> Result<SendableRecordBatchStream> {
        let mut state = self.state.clone();
        state.config_mut().set_extension(snapshot);
        state.config_mut().set_extension(Arc::new(once::Kept::default()));
        Ok(execute_stream(state.create_physical_plan(plan).await?, state.task_ctx())?)
    }
}

fn provide(catalog: &'static Catalog) -> Result<Arc<dyn CatalogProvider>> {
    let schemas = MemoryCatalogProvider::new();
    for name in [PUBLIC, SYS, pg_catalog::NAME, pg_catalog::STANDARD] {
        let schema = MemorySchemaProvider::new();
        for &view in catalog.views().iter().filter(|view| view.shape.schema == name) {
            schema.register_table(view.shape.name.into(), Arc::new(scan::Provider { catalog, view }))?;
        }
        let schema: Arc<dyn SchemaProvider> = match name {
            SYS => Arc::new(schema),
            pg_catalog::STANDARD => Arc::new(pg_catalog::Described::standard(catalog, schema)),
            _ => Arc::new(pg_catalog::Described::pg_catalog(catalog, schema)),
        };
        schemas.register_schema(name, schema)?;
    }
    Ok(Arc::new(schemas))
}

fn configuration() -> Result<SessionConfig> {
    // The cluster's partitions are all the parallelism that a query gets.
    let mut config =
        SessionConfig::new().with_target_partitions(1).with_default_catalog_and_schema(DATABASE, PUBLIC);
    let options = config.options_mut();
    options.execution.time_zone = Some("+00:00".parse()?);
    // It fails a plan whose operators are less sure than the planner was that a `CASE` is never null.
    options.execution.skip_physical_aggregate_schema_check = true;
    options.sql_parser.map_string_types_to_utf8view = false;
    options.sql_parser.enable_subquery_sort_elimination = false;
    options.explain.physical_plan_only = true;
    // Each of these has operators share memory, which a fragment on another store cannot.
    let optimizer = &mut options.optimizer;
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    optimizer.max_passes = 1;
    Ok(config)
}
