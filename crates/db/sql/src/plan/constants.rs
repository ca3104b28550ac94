//! Works out the expressions that name no column, so that they can be keys and limits. No other is simplified.

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, LogicalPlan, Operator, lit};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::physical_expr::create_physical_expr;

#[derive(Debug)]
pub struct Fold;

impl OptimizerRule for Fold {
    fn rewrite(&self, operator: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let names = NamePreserver::new(&operator);
        let fold_all = |expression: Expr| {
            let name = names.save(&expression);
            Ok(expression.transform_up(fold)?.update_data(|folded| name.restore(folded)))
        };
        operator.map_expressions(|expression| match expression {
            Expr::GroupingSet(_) => expression.map_children(fold_all),
            _ => fold_all(expression),
        })
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn name(&self) -> &str {
        "fold_constants"
    }
}

/// For an expression whose operands have been folded. One that fails is left to fail if a row needs it.
fn fold(expression: Expr) -> Result<Transformed<Expr>> {
    Ok(match expression {
        Expr::ScalarFunction(call) if call.name() == "coalesce" => {
            Transformed::yes(fold(first_not_null(call.args))?.data)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right })
            if [&left, &right].iter().any(|side| ***side == lit(op == Operator::Or)) =>
        {
            Transformed::yes(lit(op == Operator::Or))
        }
        _ if is_constant(&expression) => match evaluate(&expression) {
            Ok(value) => Transformed::yes(lit(value)),
            Err(_) => Transformed::no(expression),
        },
        _ => Transformed::no(expression),
    })
}

/// DataFusion can run `coalesce` only as a `CASE`.
fn first_not_null(mut values: Vec<Expr>) -> Expr {
    let last = values.pop().unwrap_or_default();
    if values.is_empty() {
        return last;
    }
    let cases = values.into_iter().map(|value| (value.clone().is_not_null().into(), value.into()));
    Expr::Case(Case::new(None, cases.collect(), Some(last.into())))
}

fn is_constant(expression: &Expr) -> bool {
    use Expr::*;
    let may_vary = |part: &Expr| match part {
        ScalarFunction(_) => Ok(part.is_volatile_node()),
        Literal(..) | BinaryExpr(_) | Cast(_) | Case(_) | InList(_) | Not(_) | IsNull(_) | IsNotNull(_) => {
            Ok(false)
        }
        IsTrue(_) | IsFalse(_) | IsUnknown(_) | IsNotTrue(_) | IsNotFalse(_) | IsNotUnknown(_) => Ok(false),
        _ => Ok(true),
    };
    !matches!(expression, Literal(..)) && expression.exists(may_vary).is_ok_and(|varies| !varies)
}

fn evaluate(constant: &Expr) -> Result<ScalarValue> {
    let (nothing, one_row) = (DFSchema::empty(), RecordBatchOptions::new().with_row_count(Some(1)));
    let row = RecordBatch::try_new_with_options(nothing.inner().clone(), Vec::new(), &one_row)?;
    let constant = create_physical_expr(
        constant,
        &nothing,
        &ExecutionProps::new(),
        &PhysicalPlanningContext::default(),
    )?;
    ScalarValue::try_from_array(&constant.evaluate(&row)?.into_array(1)?, 0)
}
