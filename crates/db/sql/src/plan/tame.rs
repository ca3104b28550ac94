//! Which work may run inside a store.
//!
//! A store cannot be killed for what a query does, so it takes only what is listed here, with the options
//! that are listed here. That is any number of operators that keep nothing, and at most one above them that
//! keeps rows and counts them against the limit on memory. They have few expressions, none of which makes a
//! value much longer than it was given, and work on one [slice](super::memory::slices) at a time.
//! Any other operator stays in the session's runner and is sent its rows, which is slower and gives the same answer.

use super::scan::ScanExec;
use super::subqueries;
use crate::dialect;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, DynamicFilterPhysicalExpr, InListExpr, IsNotNullExpr, IsNullExpr,
    Literal, NotExpr, TryCastExpr,
};
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use std::sync::Arc;

/// In all their overloads these take little memory, and make no value much longer than their arguments.
const FUNCTIONS: &str = "+ - * / % ^ & | # << >> abs ascii bool btrim ceil ceiling char_length character_length \
    comparable date date_bin date_part date_trunc exp extract float8 floor greatest ilike int2 int4 int8 interval \
    least left length like ln log log10 lower ltrim mod nullif numeric octet_length pow power reverse right round \
    rtrim sign split_part sqrt starts_with strpos substr text timestamp timestamptz timezone to_timestamp trunc upper";

/// What a fragment may cost, where one number that is made for each row costs 1.
const BUDGET: usize = 1024;
const TEXT_COST: usize = 24;
const PATTERN_COST: usize = 4;
const MAX_LITERAL_BYTES: usize = 1 << 10;
/// A sort that keeps its first rows may make room for them before it has any.
const MAX_KEPT_ROWS: usize = 10_000;

/// A store decodes nothing that is nested over 100 deep. An operator takes two of those levels, and an expression up to three.
const MAX_OPERATORS: usize = 10;
const MAX_NESTING: usize = 24;

/// The scan at the bottom of `plan`, if all of `plan` may run beside that scan's rows.
pub fn scan_under(mut plan: &Arc<dyn ExecutionPlan>) -> Option<&ScanExec> {
    let (mut budget, mut above) = (BUDGET, 0);
    while above < MAX_OPERATORS && (keeps_nothing(plan) || (above == 0 && counts_what_it_keeps(plan))) {
        budget = budget.checked_sub(cost(plan)?)?;
        plan = plan.children().first()?;
        above += 1;
    }
    plan.downcast_ref()
}

fn keeps_nothing(operator: &Arc<dyn ExecutionPlan>) -> bool {
    // DataFusion encodes a limit in 32 bits.
    operator.fetch().is_none_or(|rows| u32::try_from(rows).is_ok())
        && (operator.is::<FilterExec>() || operator.is::<ProjectionExec>() || operator.is::<LocalLimitExec>())
}

fn counts_what_it_keeps(operator: &Arc<dyn ExecutionPlan>) -> bool {
    if let Some(sort) = operator.downcast_ref::<SortExec>() {
        return sort.fetch().is_some_and(|rows| rows <= MAX_KEPT_ROWS);
    }
    operator.downcast_ref().is_some_and(|aggregate: &AggregateExec| {
        matches!(aggregate.mode(), AggregateMode::Partial | AggregateMode::Single)
            && aggregate.limit_options().is_none_or(|options| options.limit() <= MAX_KEPT_ROWS)
    })
}

/// What one operator costs for each row, if that is known.
fn cost(operator: &Arc<dyn ExecutionPlan>) -> Option<usize> {
    let (input, output) = (operator.children().first()?.schema(), operator.schema());
    let mut total = output.fields().iter().map(|field| cost_of(field.data_type()).unwrap_or(TEXT_COST)).sum();
    let mut add = |expression: &Arc<dyn PhysicalExpr>| {
        let cost = (nesting(expression) <= MAX_NESTING).then(|| expression_cost(expression, &input));
        total += cost.flatten().unwrap_or(BUDGET + 1);
        Ok(TreeNodeRecursion::Continue)
    };
    operator.apply_expressions(&mut add).ok()?;
    let Some(aggregate) = operator.downcast_ref::<AggregateExec>() else { return Some(total) };
    // A batch's state is counted only once it has been made, so that of each group must be small and fixed.
    let is_total = |name| name == "count" || dialect::is_running_total(name);
    let all_tame = aggregate.aggr_expr().iter().all(|it| is_total(it.fun().name()) && !it.is_distinct());
    all_tame.then(|| total * aggregate.group_expr().groups().len().max(1))
}

fn nesting(expression: &Arc<dyn PhysicalExpr>) -> usize {
    1 + expression.children().into_iter().map(nesting).max().unwrap_or(0)
}

fn expression_cost(expression: &Arc<dyn PhysicalExpr>, input: &Schema) -> Option<usize> {
    let own = cost_of(&expression.data_type(input).ok()?)?;
    if let Some(literal) = expression.downcast_ref::<Literal>() {
        return is_small(literal.value()).then_some(0);
    }
    if expression.is::<ScalarSubqueryExpr>() {
        // Until it has been run, its value is taken to be small.
        return subqueries::value_of(expression).is_none_or(|value| is_small(&value)).then_some(0);
    }
    if expression.is::<Column>() {
        return Some(0);
    }
    let children = expression.children().into_iter().map(|child| expression_cost(child, input));
    let mut total = own + children.sum::<Option<usize>>().filter(|_| is_tame(expression))?;
    if expression.is::<ScalarFunctionExpr>() || expression.is::<CaseExpr>() {
        // These may copy each constant for each row.
        let kinds = expression.children().into_iter().map(|child| cost_of(&child.data_type(input).ok()?));
        total += kinds.sum::<Option<usize>>()?;
    }
    Some(total + backtracking(expression)?)
}

/// For each letter of its text, `LIKE` may go through all of its pattern after the first `%`.
fn backtracking(expression: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    match expression.downcast_ref::<ScalarFunctionExpr>() {
        Some(call) if matches!(call.name(), "like" | "ilike") => {
            let pattern = call.args().get(1)?.downcast_ref::<Literal>()?.value().try_as_str()?;
            Some(PATTERN_COST * pattern.and_then(|it| it.split_once('%')).map_or(0, |(_, rest)| rest.len()))
        }
        _ => Some(0),
    }
}

fn is_small(constant: &ScalarValue) -> bool {
    constant.size() <= MAX_LITERAL_BYTES
}

fn is_tame(expression: &Arc<dyn PhysicalExpr>) -> bool {
    if let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() {
        return FUNCTIONS.split(' ').any(|known| known == call.name());
    }
    if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
        use Operator::*;
        return matches!(
            binary.op(),
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom
        );
    }
    expression.is::<CaseExpr>()
        || expression.is::<CastExpr>()
        || expression.is::<TryCastExpr>()
        || expression.is::<DynamicFilterPhysicalExpr>()
        || expression.is::<InListExpr>()
        || expression.is::<IsNullExpr>()
        || expression.is::<IsNotNullExpr>()
        || expression.is::<NotExpr>()
}

fn cost_of(kind: &DataType) -> Option<usize> {
    match kind {
        DataType::Utf8 => Some(TEXT_COST),
        DataType::Null | DataType::Boolean => Some(1),
        other => other.is_primitive().then_some(1),
    }
}
