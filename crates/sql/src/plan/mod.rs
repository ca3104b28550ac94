//! DataFusion, set up to read the cluster and nothing else.
//!
//! [`scan`] gives it the tables, and [`remote`] moves the bottom of each plan to where the rows are,
//! as far as it is [`tame`], and once its [`subqueries`] have their values.

mod keys;
mod memory;
mod mend;
mod remote;
mod scan;
mod subqueries;
mod tame;

pub use keys::Keys;
pub use remote::run_fragment;

use crate::error::Result;
use crate::snapshot::Snapshot;
use crate::tables::TABLES;
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{
    FunctionRegistry, SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
};
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::Analyzer;
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;
use std::sync::Arc;

pub struct Engine {
    state: SessionState,
}

impl Engine {
    pub fn new(memory_bytes: usize) -> Result<Engine> {
        let runtime = RuntimeEnvBuilder::new()
            .with_memory_pool(Arc::new(memory::Memory::new(memory_bytes)))
            .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled));
        let mut analysis = Analyzer::new().rules;
        analysis.insert(0, Arc::new(subqueries::Prepare));
        let state = SessionStateBuilder::new_with_default_features()
            .with_config(configuration())
            .with_runtime_env(runtime.build_arc()?)
            .with_analyzer_rules(analysis)
            .with_physical_optimizer_rule(Arc::new(remote::PushDown));
        let mut context = SessionContext::new_with_state(state.build());
        context.register_function_rewrite(Arc::new(mend::Mend))?;
        for table in TABLES {
            context.register_table(table.name, Arc::new(scan::Provider(table)))?;
        }
        Ok(Engine { state: context.state() })
    }

    /// What another store's fragments run in.
    pub fn context(&self) -> Arc<TaskContext> {
        self.state.task_ctx()
    }

    /// Resolves names and types. This reads no partition.
    pub async fn plan(&self, query: ast::Statement) -> Result<LogicalPlan> {
        Ok(self.state.statement_to_plan(Statement::Statement(Box::new(query))).await?)
    }

    pub async fn run(
        &self,
        plan: &LogicalPlan,
        snapshot: Arc<Snapshot>,
    ) -> Result<SendableRecordBatchStream> {
        let mut state = self.state.clone();
        state.config_mut().set_extension(snapshot);
        state.mark_start_execution();
        Ok(execute_stream(state.create_physical_plan(plan).await?, state.task_ctx())?)
    }
}

fn configuration() -> SessionConfig {
    // The cluster's partitions are all the parallelism that a query gets.
    let mut config = SessionConfig::new()
        .with_target_partitions(1)
        .with_information_schema(true)
        .with_default_catalog_and_schema("tablestack", "public");
    let options = config.options_mut();
    options.execution.time_zone = Some("+00:00".into());
    options.sql_parser.map_string_types_to_utf8view = false;
    options.explain.physical_plan_only = true;
    // Each of these has operators share memory, which a fragment on another store cannot.
    let optimizer = &mut options.optimizer;
    optimizer.enable_dynamic_filter_pushdown = false;
    optimizer.enable_topk_dynamic_filter_pushdown = false;
    optimizer.enable_join_dynamic_filter_pushdown = false;
    optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    config
}
