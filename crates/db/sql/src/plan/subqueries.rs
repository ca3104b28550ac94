//! Scalar subqueries, which a store cannot run for itself.
//!
//! One that stands alone is run first, and a fragment is sent its value as a constant. Those that
//! [depend on the row](super::dependent) are gone by then.

use super::once;
use crate::mapping::map_expressions;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    ColumnarValue, Expr, JoinType, Literal, LogicalPlan, LogicalPlanBuilder, Subquery,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion_proto::physical_plan::to_proto::serialize_physical_expr_with_converter;
use datafusion_proto::physical_plan::{
    PhysicalExtensionCodec, PhysicalPlanDecodeContext, PhysicalPlanNodeExt, PhysicalProtoConverterExtension,
};
use datafusion_proto::protobuf::{PhysicalExprNode, PhysicalPlanNode};
use std::sync::Arc;

/// The value of a subquery that has been run.
pub fn value_of(expression: &Arc<dyn PhysicalExpr>) -> Option<ScalarValue> {
    let subquery = expression.downcast_ref::<ScalarSubqueryExpr>()?;
    match subquery.evaluate(&RecordBatch::new_empty(Schema::empty().into())).ok()? {
        ColumnarValue::Scalar(value) => Some(value),
        ColumnarValue::Array(_) => None,
    }
}

/// Encodes a plan as usual, but each subquery as its value.
pub struct AsConstants;

impl PhysicalProtoConverterExtension for AsConstants {
    fn physical_expr_to_proto(
        &self,
        expression: &Arc<dyn PhysicalExpr>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalExprNode> {
        let constant = value_of(expression).map(lit);
        serialize_physical_expr_with_converter(constant.as_ref().unwrap_or(expression), codec, self)
    }

    fn execution_plan_to_proto(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        codec: &dyn PhysicalExtensionCodec,
    ) -> Result<PhysicalPlanNode> {
        PhysicalPlanNode::try_from_physical_plan_with_converter(plan.clone(), codec, self)
    }

    fn proto_to_physical_expr(
        &self,
        encoded: &PhysicalExprNode,
        input: &Schema,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn PhysicalExpr>> {
        self.default_proto_to_physical_expr(encoded, input, context)
    }

    fn proto_to_execution_plan(
        &self,
        encoded: &PhysicalPlanNode,
        context: &PhysicalPlanDecodeContext<'_>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.default_proto_to_execution_plan(encoded, context)
    }
}

/// The second rule of the analyzer. The rules after it bring the schemas above each change up to date.
#[derive(Debug)]
pub struct Prepare;

impl AnalyzerRule for Prepare {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut drawing = 0;
        plan.transform_up_with_subqueries(|plan| rewrite(plan, |it| admit_null(it, &mut drawing))).data()
    }

    fn name(&self) -> &str {
        "prepare_scalar_subqueries"
    }
}

/// Replaces each scalar subquery in one operator's expressions, which keep their names.
fn rewrite(
    plan: LogicalPlan,
    mut replace: impl FnMut(&Subquery) -> Result<Option<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&plan);
    let mut visit = |expression: Expr| {
        let new = if let Expr::ScalarSubquery(subquery) = &expression { replace(subquery)? } else { None };
        Ok(new.map_or(Transformed::no(expression), Transformed::yes))
    };
    map_expressions(plan, |expression| {
        let name = names.save(&expression);
        Ok(expression.transform_up(&mut visit)?.update_data(|rewritten| name.restore(rewritten)))
    })
}

/// DataFusion takes a subquery for never null if its column is, though it may have no row at all. A column
/// that can be null now may turn out never to be, once it has been simplified, so every subquery is padded.
///
/// It also runs only one of two subqueries that look alike, so those that call `random()` are numbered.
fn admit_null(subquery: &Subquery, drawing: &mut usize) -> Result<Option<Expr>> {
    if subquery.subquery.schema().fields().len() != 1 {
        return Ok(None);
    }
    let rows = LogicalPlan::clone(&subquery.subquery);
    let mut one_row = LogicalPlanBuilder::empty(true);
    if once::is_random(&rows) {
        *drawing += 1;
        one_row = one_row.alias(format!("draw {drawing}"))?;
    }
    let rows = one_row.join_on(rows, JoinType::Left, [true.lit()])?.build()?;
    // What it lists as outer references were those of a `LATERAL` inside it.
    Ok(Some(Expr::ScalarSubquery(Subquery {
        outer_ref_columns: Vec::new(),
        ..subquery.with_plan(rows.into())
    })))
}
