//! `generate_series`, of integers or of timestamps. DataFusion makes the rows, in a column named `value`.

use super::types::Type;
use super::typing;
use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::catalog::{TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference, plan_err};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::functions_table::generate_series::GenerateSeriesFunc;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, col, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use std::sync::Arc;

pub const NAME: &str = "generate_series";

#[derive(Debug)]
pub struct Series;

impl TableFunctionImpl for Series {
    fn call_with_args(&self, call: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let nothing = DFSchema::empty();
        let scope = typing::Scope(&nothing);
        let given = call.exprs().iter().map(|it| scope.resolve(it.clone())).collect::<Result<Vec<_>>>()?;
        let types = given.iter().map(|it| scope.type_of(it)).collect::<Result<Vec<_>>>()?;
        let (gives, takes) = match (types.len(), Type::common(types.iter().copied().take(2))?) {
            (2 | 3, Type::Int4 | Type::Int8) => (Type::common(types)?, [Type::Int8; 3]),
            (3, Type::Timestamp) => (Type::Timestamp, [Type::Timestamp, Type::Timestamp, Type::Interval]),
            (3, Type::Date | Type::Timestamptz) => {
                (Type::Timestamptz, [Type::Timestamptz, Type::Timestamptz, Type::Interval])
            }
            _ => return plan_err!("{NAME} takes two or three integers, or two timestamps and an interval"),
        };
        let arguments = given.into_iter().zip(takes).map(|(argument, kind)| {
            let is_open = matches!(argument, Expr::Placeholder(_)) && kind == Type::Int8;
            scope.coerce(argument, if is_open { gives } else { kind })
        });
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        if arguments.iter().any(has_parameter) {
            return sketch(arguments, gives);
        }
        let constants = arguments.into_iter().map(constant).collect::<Result<Vec<_>>>()?;
        let rows =
            GenerateSeriesFunc {}.call_with_args(TableFunctionArgs::new(&constants, call.session()))?;
        // DataFusion takes two scans of one name for the same, and would run only one of two such subqueries.
        let name = TableReference::bare(format!("{NAME}{constants:?}"));
        let rows = LogicalPlanBuilder::scan(name, provider_as_source(rows), None)?;
        let value = typing::Scope(rows.schema()).call(gives.name(), vec![col("value")])?;
        Ok(Arc::new(ViewTable::new(rows.project([value.alias("value")])?.build()?, None)))
    }
}

fn has_parameter(argument: &Expr) -> bool {
    argument.exists(|part| Ok(matches!(part, Expr::Placeholder(_)))).unwrap_or(false)
}

/// Stands in for a series whose parameters have no values yet. Its plan shows their types, and is never run.
fn sketch(arguments: Vec<Expr>, gives: Type) -> Result<Arc<dyn TableProvider>> {
    let mut tests = arguments.into_iter().map(Expr::is_null);
    let rows = tests.try_fold(LogicalPlanBuilder::empty(false), LogicalPlanBuilder::filter)?;
    let value = lit(ScalarValue::try_from(gives.arrow())?).alias("value");
    Ok(Arc::new(ViewTable::new(rows.project([value])?.build()?, None)))
}

fn constant(argument: Expr) -> Result<Expr> {
    let Expr::Literal(value, _) = ExprSimplifier::new(SimplifyContext::default()).simplify(argument)? else {
        return plan_err!("the arguments of {NAME} must be valid constants");
    };
    if let ScalarValue::IntervalMonthDayNano(Some(step)) = value {
        let parts = [step.months.into(), step.days.into(), step.nanoseconds];
        if parts.iter().any(|&part| part < 0) && parts.iter().any(|&part| part > 0) {
            return plan_err!("all parts of the step of {NAME} must have the same sign");
        }
    }
    let value = match value.data_type() {
        DataType::Timestamp(_, zone) => value.cast_to(&DataType::Timestamp(TimeUnit::Nanosecond, zone))?,
        _ => value,
    };
    Ok(Expr::Literal(value, None))
}
