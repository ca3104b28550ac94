//! Works out the expressions that name no column, so that they can be keys and limits. Beyond that,
//! it only drops the branches that a constant rules out, and writes a few comparisons as the plain ones that they mean.

use crate::mapping::map_expressions;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, Filter, Join, LogicalPlan, Operator, lit};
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
        let mut folded = map_expressions(operator, |expression| match expression {
            Expr::GroupingSet(_) => expression.map_children(fold_all),
            _ => fold_all(expression),
        })?;
        if let LogicalPlan::Filter(Filter { predicate, .. })
        | LogicalPlan::Join(Join { filter: Some(predicate), .. }) = &mut folded.data
        {
            folded.transformed |= drop_is_true(predicate);
        }
        Ok(folded)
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
            Transformed::yes(first_not_null(call.args).transform_up(fold)?.data)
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
        Expr::Case(case @ Case { expr: None, .. })
            if case.else_expr.is_some()
                || case.when_then_expr.iter().any(|(when, _)| **when == lit(true)) =>
        {
            Transformed::yes(open_branches(case))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::Eq | Operator::NotEq), right })
            if is_truth_value(&left) || is_truth_value(&right) =>
        {
            let (condition, truth) = if is_truth_value(&right) { (left, right) } else { (right, left) };
            Transformed::yes(if *truth == lit(op == Operator::Eq) { *condition } else { negated(*condition) })
        }
        Expr::BinaryExpr(BinaryExpr { ref left, op: Operator::And, ref right }) => {
            only_value(left, right).map_or(Transformed::no(expression), Transformed::yes)
        }
        Expr::Not(condition) => Transformed::yes(negated(*condition)),
        _ => Transformed::no(expression),
    })
}

fn is_truth_value(expression: &Expr) -> bool {
    matches!(expression.as_literal(), Some(ScalarValue::Boolean(Some(_))))
}

fn negated(condition: Expr) -> Expr {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Expr::not_eq(*left, *right),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::NotEq, right }) => Expr::eq(*left, *right),
        other => Expr::Not(other.into()),
    }
}

/// For a condition that rows must meet, where null is as good as false. Tells whether it had an `IS TRUE`.
fn drop_is_true(condition: &mut Expr) -> bool {
    match condition {
        Expr::IsTrue(tested) => {
            *condition = std::mem::take(tested);
            drop_is_true(condition);
            true
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
            drop_is_true(left) | drop_is_true(right)
        }
        _ => false,
    }
}

/// `n = 2`, for `n >= 2` and `n <= 2`. The value may also be a column.
fn only_value(lower: &Expr, upper: &Expr) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::GtEq, right }) = lower else { return None };
    let (column, value) = (Expr::from(left.try_as_col()?.clone()), (**right).clone());
    let is_exact = value.try_as_col().is_some()
        || matches!(
            value.as_literal()?,
            ScalarValue::Int32(_) | ScalarValue::Int64(_) | ScalarValue::Utf8(_)
        );
    (is_exact && *upper == column.clone().lt_eq(value.clone())).then(|| column.eq(value))
}

/// So that `job = coalesce($1, job)` is a key.
fn open_branches(mut case: Case) -> Expr {
    case.when_then_expr.retain(|(when, _)| when.as_literal().is_none() || **when == lit(true));
    if let Some(sure) = case.when_then_expr.iter().position(|(when, _)| **when == lit(true)) {
        case.else_expr = case.when_then_expr.drain(sure..).next().map(|(_, then)| then);
    }
    match case.else_expr {
        Some(only) if case.when_then_expr.is_empty() => *only,
        _ => Expr::Case(case),
    }
}

/// DataFusion can run `coalesce` only as a `CASE`.
fn first_not_null(mut values: Vec<Expr>) -> Expr {
    let last = values.pop().unwrap_or_default();
    if values.is_empty() {
        return last;
    }
    if values.len() == 1 && last == lit(false) {
        return values.remove(0).is_true();
    }
    let cases = values.into_iter().map(|value| (value.clone().is_not_null().into(), value.into()));
    Expr::Case(Case::new(None, cases.collect(), Some(last.into())))
}

/// A condition on a column that is a constant can become such, as in one branch of a union.
pub fn is_never_true(condition: &Expr) -> bool {
    is_constant(condition) && matches!(evaluate(condition), Ok(ScalarValue::Boolean(None | Some(false))))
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
