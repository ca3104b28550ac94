//! The arguments, orderings and frames of aggregates and window functions.

use super::scope::{Scope, drop_repeats};
use crate::dialect::aggregates::{Aggregate, DistinctTexts};
use crate::dialect::types::Type;
use datafusion::common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{Expr, WindowFrameBound, WindowFrameUnits};
use std::sync::Arc;

impl Scope<'_> {
    pub(super) fn resolve_aggregate(
        self,
        AggregateFunction { func, params }: &mut AggregateFunction,
    ) -> Result<()> {
        self.resolve_arguments(func.name(), &mut params.args)?;
        self.coerce_all(params.filter.as_deref_mut(), Type::Bool)?;
        self.make_comparable(params.order_by.iter_mut().map(|sort| &mut sort.expr))?;
        drop_repeats(&mut params.order_by, |sort| &sort.expr);
        params.distinct &= !matches!(func.name(), "min" | "max");
        match &mut params.args[..] {
            [counted] if params.distinct && func.name() == "count" => {
                self.make_comparable([&mut *counted])?;
                if self.type_of(counted)? == Type::Text {
                    *func = Arc::new(DistinctTexts::default().into());
                }
                Ok(())
            }
            [value, ..] if params.distinct && self.type_of(value)?.has_synonyms() => {
                not_impl_err!(
                    "only count, min and max take DISTINCT values of this type; use SELECT DISTINCT in a subquery"
                )
            }
            _ => Ok(()),
        }
    }

    pub(super) fn resolve_window(self, WindowFunction { fun, params }: &mut WindowFunction) -> Result<()> {
        self.resolve_arguments(fun.name(), &mut params.args)?;
        self.coerce_all(params.filter.as_deref_mut(), Type::Bool)?;
        self.make_comparable(
            params.order_by.iter_mut().map(|sort| &mut sort.expr).chain(&mut params.partition_by),
        )?;
        let frame = &params.window_frame;
        let has_offset = [&frame.start_bound, &frame.end_bound]
            .into_iter()
            .any(|bound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow);
        if frame.units == WindowFrameUnits::Range && has_offset {
            return not_impl_err!("there is no RANGE with a distance; use ROWS or GROUPS, or a join");
        }
        Ok(())
    }

    fn resolve_arguments(self, name: &str, arguments: &mut [Expr]) -> Result<()> {
        match (name, Aggregate::named(name), arguments) {
            (_, Some(aggregate @ Aggregate::Percentile { .. }), [value, fraction]) => {
                self.coerce_all([fraction], Type::Float)?;
                let (takes, _) = aggregate.types(self.type_of(value)?)?;
                self.coerce_all([value], takes)
            }
            (_, Some(aggregate), [value]) => {
                let (takes, _) = aggregate.types(Type::common([self.type_of(value)?])?)?;
                self.coerce_all([value], takes)
            }
            ("lag" | "lead" | "first_value" | "last_value" | "nth_value", _, [value, ..])
                if self.type_of(value)? == Type::Unknown =>
            {
                plan_err!("{name} needs a value of a known type; cast it")
            }
            ("string_agg", _, both @ [_, _]) => self.coerce_all(both, Type::Text),
            ("lag" | "lead", _, [value, rows, default]) => {
                self.unify([value, default])?;
                self.require_constant(name, rows)
            }
            ("lag" | "lead" | "nth_value", _, [_, rows]) | ("ntile", _, [rows]) => {
                self.require_constant(name, rows)
            }
            ("count" | "lag" | "lead" | "first_value" | "last_value", _, [_]) | ("grouping", ..) => Ok(()),
            ("row_number" | "rank" | "dense_rank" | "percent_rank" | "cume_dist", _, []) => Ok(()),
            (_, _, all) => plan_err!("{name} does not take {} arguments", all.len()),
        }
    }

    fn require_constant(self, function: &str, rows: &mut Expr) -> Result<()> {
        match rows {
            // Its value is checked when it is bound.
            Expr::Placeholder(_) => self.coerce_all([rows], Type::Int4),
            Expr::Literal(ScalarValue::Int16(Some(1..)) | ScalarValue::Int32(Some(1..)), _) => Ok(()),
            _ => not_impl_err!("{function} takes a number from 1 up, written as a constant"),
        }
    }
}
