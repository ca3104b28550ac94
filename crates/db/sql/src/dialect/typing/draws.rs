//! `random()`, which DataFusion would draw for other rows than PostgreSQL does.

use crate::mapping::map_expressions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result, not_impl_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::*;

/// A key would be drawn once to group or sort by, and again to be shown.
pub fn check(operator: &LogicalPlan) -> Result<()> {
    let is_drawn_twice = match operator {
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.iter().any(draws),
        LogicalPlan::Distinct(Distinct::On(DistinctOn { on_expr, sort_expr, select_expr, .. })) => {
            let mut keys = on_expr.iter().chain(sort_expr.iter().flatten().map(|sort| &sort.expr));
            keys.any(draws) && select_expr.iter().any(draws)
        }
        LogicalPlan::Join(join) if join.filter.iter().any(draws) => {
            return not_impl_err!("there is no random() in ON; put it in WHERE");
        }
        _ => false,
    };
    if is_drawn_twice {
        return not_impl_err!("there is no random() in such a key; make it a column of a subquery in FROM");
    }
    Ok(())
}

/// DataFusion would make a condition that draws the key of a join. So those are
/// applied last, above a `fence`.
pub fn keep_in_place(filter: Filter, fence: fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    if !draws(&filter.predicate) || (is_table(&filter.input) && !filter.predicate.contains_outer()) {
        return Ok(LogicalPlan::Filter(filter));
    }
    let (drawing, others): (Vec<_>, _) =
        utils::split_conjunction_owned(filter.predicate).into_iter().partition(draws);
    let apply = |all, rows: LogicalPlan| match utils::conjunction(all) {
        Some(condition) => Filter::try_new(condition, rows.into()).map(LogicalPlan::Filter),
        None => Ok(rows),
    };
    apply(drawing, fence(apply(others, LogicalPlan::clone(&filter.input))?)?)
}

/// A key of a sort or a window would be drawn anew each time that it is looked at. So it is made a column of their input.
pub fn draw_keys_first(operator: LogicalPlan) -> Result<LogicalPlan> {
    if !operator.expressions().iter().any(draws) {
        return Ok(operator);
    }
    let (shown, input) = (operator.schema().columns(), operator.inputs()[0].clone());
    let (name, mut drawn) = (|at: usize| format!("\0drawn {at}"), Vec::new());
    let mut as_column = |key: &mut Expr| {
        if draws(key) {
            let at = drawn.iter().position(|other| other == key).unwrap_or(drawn.len());
            drawn.extend((at == drawn.len()).then(|| key.clone()));
            *key = Column::from_name(name(at)).into();
        }
    };
    let (names, is_sort) = (NamePreserver::new(&operator), matches!(operator, LogicalPlan::Sort(_)));
    let with_columns = |mut whole: Expr| {
        if is_sort {
            as_column(&mut whole);
            return Ok(Transformed::yes(whole));
        }
        let name = names.save(&whole);
        let whole = whole.transform_up(|mut part| {
            if let Expr::WindowFunction(call) = &mut part {
                let order = call.params.order_by.iter_mut().map(|sort| &mut sort.expr);
                order.chain(&mut call.params.partition_by).for_each(&mut as_column);
            }
            Ok(Transformed::yes(part))
        });
        Ok(whole?.update_data(|whole| name.restore(whole)))
    };
    let operator = map_expressions(operator, with_columns).data()?;
    let keys = drawn.into_iter().enumerate().map(|(at, key)| key.alias(name(at)));
    let all: Vec<_> = input.schema().columns().into_iter().map(Expr::from).chain(keys).collect();
    let input = LogicalPlan::Projection(Projection::try_new(all, input.into())?);
    let operator =
        operator.map_children(|_| Ok(Transformed::yes(input.clone()))).data()?.recompute_schema()?;
    LogicalPlanBuilder::from(operator).project(shown.into_iter().map(Expr::from))?.build()
}

fn is_table(rows: &LogicalPlan) -> bool {
    match rows {
        LogicalPlan::SubqueryAlias(alias) => is_table(&alias.input),
        other => matches!(other, LogicalPlan::TableScan(_)),
    }
}

fn draws(value: &Expr) -> bool {
    let is_random = |part: &Expr| matches!(part, Expr::ScalarFunction(call) if call.name() == "random");
    value.exists(|part| Ok(is_random(part))).unwrap_or(true)
}
