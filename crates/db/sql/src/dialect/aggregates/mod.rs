//! The aggregates that compute something. [`count`](counted) and [`string_agg`](joined) are nearly DataFusion's.
//!
//! Most keep a [running](running) total, which a store can do beside its rows. The others [keep](kept) all
//! their values, as does any aggregate with `DISTINCT` or over a sliding window.

mod aggregate;
mod counted;
mod joined;
mod kept;
mod running;

pub use aggregate::Aggregate;
pub use counted::DistinctTexts;

use super::calls::any_arguments;
use super::types::Type;
use aggregate::NAMES;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, Signature, Volatility,
};
use datafusion::physical_expr::expressions::Literal;
use kept::Kept;
use running::{Running, Totals};
use std::sync::Arc;

pub fn all() -> impl Iterator<Item = Arc<AggregateUDF>> {
    NAMES
        .into_iter()
        .map(|(names, aggregate)| Arc::new(declare(names, aggregate)))
        .chain([Arc::new(joined::Joined::default().into())])
}

pub fn least(value: Expr) -> Expr {
    declare("min", Aggregate::Min).call(vec![value])
}

fn declare(names: &str, aggregate: Aggregate) -> AggregateUDF {
    let names = names.split(' ').map(Into::into).collect();
    Declared { aggregate, names, signature: any_arguments(Volatility::Immutable) }.into()
}

/// Whether an aggregate of this name keeps one value for each group, unless it is of distinct values.
pub fn is_running_total(name: &str) -> bool {
    Aggregate::named(name).is_some_and(Aggregate::is_running)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    aggregate: Aggregate,
    names: Vec<String>,
    signature: Signature,
}

impl Declared {
    fn running(&self, argument: &FieldRef) -> Result<Running> {
        let (takes, gives) = self.aggregate.types(Type::of(argument.data_type())?)?;
        Ok(Running { aggregate: self.aggregate, takes, gives })
    }
}

impl AggregateUDFImpl for Declared {
    fn name(&self) -> &str {
        &self.names[0]
    }

    fn aliases(&self) -> &[String] {
        &self.names[1..]
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    /// As for other [calls](super::calls), a type that does not fit is reported later.
    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        let types = given.first().and_then(|given| self.aggregate.types(Type::of(given).ok()?).ok());
        Ok(types.map_or(Type::Unknown, |(_, gives)| gives).arrow())
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let running = self.running(&call.input_fields[0])?;
        let field = |name, kind| Field::new(format_state_name(call.name, name), kind, true).into();
        Ok(if self.aggregate.is_running() && !call.is_distinct {
            vec![field("total", running.total_type().arrow()), field("count", DataType::Int64)]
        } else {
            vec![field("values", DataType::new_list(running.takes.arrow(), true))]
        })
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.groups_accumulator_supported(call.clone()) {
            return Ok(Box::new(Totals::new(self.running(&call.expr_fields[0])?, 1)));
        }
        self.create_sliding_accumulator(call)
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let fraction = match call.exprs.get(1).map(|it| it.downcast_ref().map(Literal::value)) {
            None => 0.0,
            Some(Some(&ScalarValue::Float64(Some(fraction @ 0.0..=1.0)))) => fraction,
            Some(_) => return plan_err!("a percentile must be a constant from 0 to 1"),
        };
        Ok(Box::new(Kept::new(self.running(&call.expr_fields[0])?, call.is_distinct, fraction)))
    }

    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        self.aggregate.is_running() && !call.is_distinct
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Totals::new(self.running(&call.expr_fields[0])?, 0)))
    }
}
