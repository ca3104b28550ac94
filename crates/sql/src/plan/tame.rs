//! Which work may run inside a store.
//!
//! A store cannot be killed for what a query does, so it takes only operators whose cost for one batch
//! is known to be small: few expressions, none of which makes a value much longer than it was given. What
//! they keep between batches counts against the limit on memory. Any other operator stays in the
//! session's runner and is sent its rows, which is slower and gives the same answer.

use super::subqueries;
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CaseExpr, CastExpr, Column, DynamicFilterPhysicalExpr, InListExpr, IsNotNullExpr, IsNullExpr,
    LikeExpr, Literal, NegativeExpr, NotExpr, TryCastExpr,
};
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use std::sync::Arc;

const FUNCTIONS: &str = "abs btrim ceil character_length coalesce date_bin date_part date_trunc ends_with \
    floor greatest least left ln log10 lower ltrim nullif octet_length power right round rtrim split_part \
    sqrt starts_with strpos substr to_unixtime trunc upper";
const AGGREGATES: &str = "approx_distinct approx_median approx_percentile_cont avg bool_and bool_or count \
    first_value last_value max median min percentile_cont stddev stddev_pop sum var var_pop";

/// What a fragment may cost, where one number that is made for each row costs 1.
pub const BUDGET: usize = 1024;
const TEXT_COST: usize = 24;
const MAX_LITERAL_BYTES: usize = 1 << 10;

/// What one operator costs for each row, if that is known.
pub fn cost(operator: &Arc<dyn ExecutionPlan>) -> Option<usize> {
    let (input, output) = (operator.children().first()?.schema(), operator.schema());
    let mut total = output.fields().iter().map(|field| cost_of(field.data_type()).unwrap_or(TEXT_COST)).sum();
    let mut add = |expression: &Arc<dyn PhysicalExpr>| {
        total += expression_cost(expression, &input).unwrap_or(BUDGET + 1);
        Ok(TreeNodeRecursion::Continue)
    };
    operator.apply_expressions(&mut add).ok()?;
    let Some(aggregate) = operator.downcast_ref::<AggregateExec>() else { return Some(total) };
    // A third argument is the size of a sketch.
    let is_tame = |name, arguments| is_among(name, AGGREGATES) && arguments <= 2;
    let all_tame = aggregate.aggr_expr().iter().all(|it| is_tame(it.fun().name(), it.expressions().len()));
    all_tame.then(|| total * aggregate.group_expr().groups().len().max(1))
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
    Some(total)
}

fn is_small(constant: &ScalarValue) -> bool {
    constant.size() <= MAX_LITERAL_BYTES
}

fn is_tame(expression: &Arc<dyn PhysicalExpr>) -> bool {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch, StringConcat};
    if let Some(binary) = expression.downcast_ref::<BinaryExpr>() {
        return match binary.op() {
            StringConcat => false,
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => binary.right().is::<Literal>(),
            _ => true,
        };
    }
    if let Some(call) = expression.downcast_ref::<ScalarFunctionExpr>() {
        return is_among(call.name(), FUNCTIONS);
    }
    expression.is::<CaseExpr>()
        || expression.is::<CastExpr>()
        || expression.is::<TryCastExpr>()
        || expression.is::<DynamicFilterPhysicalExpr>()
        || expression.is::<InListExpr>()
        || expression.is::<IsNullExpr>()
        || expression.is::<IsNotNullExpr>()
        || expression.is::<LikeExpr>()
        || expression.is::<NegativeExpr>()
        || expression.is::<NotExpr>()
}

fn cost_of(kind: &DataType) -> Option<usize> {
    match kind {
        DataType::Utf8 | DataType::Utf8View | DataType::LargeUtf8 => Some(TEXT_COST),
        DataType::Null | DataType::Boolean => Some(1),
        other => other.is_primitive().then_some(1),
    }
}

fn is_among(name: &str, names: &str) -> bool {
    names.split(' ').any(|known| known == name)
}
