//! Moves conditions down, to the joins and the scans that can use them.
//!
//! None is dropped or merged with another, and columns are followed by their positions. A condition passes only
//! the operators that are listed here.

use super::constants::is_never_true;
use super::join_order;
use crate::view::Keys;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Case, EmptyRelation, Expr, Filter, Join, JoinType, LogicalPlan, Operator, lit,
};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use std::sync::Arc;

#[derive(Debug)]
pub struct MoveDown;

impl OptimizerRule for MoveDown {
    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        apply(Vec::new(), plan).map(Transformed::yes)
    }

    fn name(&self) -> &str {
        "move_conditions_down"
    }
}

/// Those of a plan's rows that meet all these conditions.
fn apply(conditions: Vec<Expr>, plan: LogicalPlan) -> Result<LogicalPlan> {
    if conditions.iter().any(is_never_true) {
        let schema = plan.schema().clone();
        return Ok(LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema }));
    }
    let (drawing, conditions): (Vec<_>, Vec<_>) = conditions.into_iter().partition(Expr::is_volatile);
    let plan = plan.map_subqueries(|subquery| {
        subquery.map_children(|rows| apply(Vec::new(), rows).map(Transformed::yes))
    })?;
    let (conditions, plan) = join_order::improve(&conditions, &plan.data)?.unwrap_or((conditions, plan.data));
    let (plan, mut kept) = match plan {
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            let all = [split_conjunction_owned(predicate), conditions].concat();
            (apply(all, Arc::unwrap_or_clone(input))?, Vec::new())
        }
        LogicalPlan::TableScan(mut scan) => {
            scan.filters
                .extend(conditions.iter().filter(|it| Keys::is_key(it) || Keys::is_bound(it)).cloned());
            (LogicalPlan::TableScan(scan), conditions)
        }
        LogicalPlan::Join(join) => apply_to_join(conditions, join)?,
        other => apply_to_inputs(conditions, other)?,
    };
    kept.extend(drawing);
    match in_turn(kept) {
        Some(all) => Filter::try_new(all, plan.into()).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

/// A condition that calls a function is tried only on the rows that meet the plain ones, and those before it.
/// So `n <> 0 AND total / n > 1` does not fail.
fn in_turn(conditions: Vec<Expr>) -> Option<Expr> {
    let calls = |it: &Expr| it.exists(|part| Ok(matches!(part, Expr::ScalarFunction(_)))).unwrap_or(true);
    let (calling, plain): (Vec<_>, Vec<_>) = conditions.into_iter().partition(calls);
    let mut all: Vec<_> = conjunction(plain).into_iter().chain(calling).collect();
    let last = all.pop()?;
    let exits: Vec<_> = all.into_iter().map(|it| (it.is_not_true().into(), lit(false).into())).collect();
    Some(if exits.is_empty() { last } else { Expr::Case(Case::new(None, exits, Some(last.into()))) })
}

/// Also returns the conditions that must stay above.
fn apply_to_inputs(conditions: Vec<Expr>, operator: LogicalPlan) -> Result<(LogicalPlan, Vec<Expr>)> {
    let schema = operator.schema().clone();
    let sources: Vec<_> = operator.inputs().into_iter().map(|input| sources(&operator, input)).collect();
    let may_pass = |condition: &Expr| {
        let has_source = |column: &Column| {
            let at = schema.maybe_index_of_column(column);
            sources.iter().all(|of_input| at.and_then(|at| of_input.get(at)?.as_ref()).is_some())
        };
        !sources.is_empty()
            && condition.any_column_refs()
            && condition.column_refs().into_iter().all(has_source)
    };
    let (passing, kept): (Vec<_>, Vec<_>) = conditions.into_iter().partition(may_pass);
    let mut sources = sources.iter();
    let operator = operator.map_children(|input| {
        let sources = sources.next().map_or(&[][..], Vec::as_slice);
        let source = |column: &Column| sources.get(schema.maybe_index_of_column(column)?)?.clone();
        let below =
            passing.iter().map(|condition| replace_columns(condition, source)).collect::<Result<_>>()?;
        apply(below, input).map(Transformed::yes)
    })?;
    Ok((operator.data, kept))
}

/// What each of an operator's first columns is in one of its inputs, if a condition on it may be applied there instead.
fn sources(operator: &LogicalPlan, input: &LogicalPlan) -> Vec<Option<Expr>> {
    let same = input.schema().columns().into_iter().map(Expr::from);
    let computed =
        |all: &[Expr]| all.iter().map(|it| (!it.is_volatile()).then(|| it.clone().unalias())).collect();
    match operator {
        LogicalPlan::Projection(projection) => computed(&projection.expr),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_), ..]) => {
            computed(&it.group_expr)
        }
        LogicalPlan::Window(window) => same
            .map(|column| {
                window.window_expr.iter().all(|it| is_partitioned_by(it, &column)).then_some(column)
            })
            .collect(),
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => same.map(Some).collect(),
        // The only extension puts a subquery's columns beside those of its input.
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::Extension(_) => {
            same.map(Some).collect()
        }
        _ => Vec::new(),
    }
}

fn is_partitioned_by(window: &Expr, column: &Expr) -> bool {
    match window {
        Expr::Alias(alias) => is_partitioned_by(&alias.expr, column),
        Expr::WindowFunction(call) => call.params.partition_by.contains(column),
        _ => false,
    }
}

fn apply_to_join(conditions: Vec<Expr>, mut join: Join) -> Result<(LogicalPlan, Vec<Expr>)> {
    use JoinType::*;
    let schemas = [join.left.schema().clone(), join.right.schema().clone()];
    // Rows that are padded with nulls need not be made if a condition would drop them.
    let drops_padding = schemas.each_ref().map(|side| conditions.iter().any(|it| rejects_nulls(it, side)));
    join.join_type = match (join.join_type, drops_padding) {
        (Left, [_, true]) | (Right, [true, _]) | (Full, [true, true]) => Inner,
        (Full, [true, false]) => Left,
        (Full, [false, true]) => Right,
        (same, _) => same,
    };
    // The sides that are never padded with nulls, and those whose rows are dropped if they have no partner.
    let (is_whole, needs_partner) = match join.join_type {
        Inner => ([true, true], [true, true]),
        Left | LeftSemi | LeftAnti | LeftMark => ([true, false], [false, true]),
        Right => ([false, true], [true, false]),
        _ => ([false, false], [false, false]),
    };
    let side_of =
        |condition: &Expr, may: [bool; 2]| (0..2).find(|&side| may[side] && is_of(condition, &schemas[side]));
    let (mut below, mut ties, mut kept) = ([Vec::new(), Vec::new()], Vec::new(), Vec::new());
    for condition in join.filter.take().into_iter().flat_map(split_conjunction_owned) {
        side_of(&condition, needs_partner).map_or(&mut ties, |side| &mut below[side]).push(condition);
    }
    for condition in conditions {
        match side_of(&condition, is_whole) {
            Some(side) => below[side].push(condition),
            None if join.join_type == Inner => ties.push(condition),
            None => kept.push(condition),
        }
    }
    let keys: Vec<_> = below.iter().flatten().chain(&ties).filter(|it| Keys::is_key(it)).cloned().collect();
    join.filter = conjunction(ties);
    // What a key says of a column holds of its equal in a partner.
    for (key, (one, other)) in keys.iter().flat_map(|key| equal_columns(&join).map(move |pair| (key, pair))) {
        let implied = replace_columns(key, |column| (column == one).then(|| other.clone().into()))?;
        if let Some(side) = side_of(&implied, needs_partner).filter(|&side| !below[side].contains(&implied)) {
            below[side].push(implied);
        }
    }
    let [left, right] = below;
    join.left = apply(left, Arc::unwrap_or_clone(join.left))?.into();
    join.right = apply(right, Arc::unwrap_or_clone(join.right))?.into();
    Ok((LogicalPlan::Join(join), kept))
}

/// Whether a condition is surely not true if all these columns are null.
fn rejects_nulls(condition: &Expr, columns: &DFSchema) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_column = |operand: &Expr| operand.try_as_col().is_some_and(|column| columns.has_column(column));
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }) => {
            is_column(left) || is_column(right)
        }
        Expr::IsNotNull(operand) => is_column(operand),
        _ => Keys::is_key(condition) && is_of(condition, columns),
    }
}

/// The pairs of columns that are equal in any two partners, each both ways round.
fn equal_columns(join: &Join) -> impl Iterator<Item = (&Column, &Column)> {
    let written = join.filter.iter().flat_map(split_conjunction).filter_map(|tie| match tie {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((&**left, &**right)),
        _ => None,
    });
    let pairs = join.on.iter().map(|(left, right)| (left, right)).chain(written);
    let columns = pairs.filter_map(|(left, right)| left.try_as_col().zip(right.try_as_col()));
    columns.flat_map(|(left, right)| [(left, right), (right, left)])
}

fn is_of(condition: &Expr, rows: &DFSchema) -> bool {
    condition.column_refs().into_iter().all(|column| rows.has_column(column))
}

fn replace_columns(condition: &Expr, by: impl Fn(&Column) -> Option<Expr>) -> Result<Expr> {
    let replace =
        |part: Expr| Ok(part.try_as_col().and_then(&by).map_or(Transformed::no(part), Transformed::yes));
    condition.clone().transform_up(replace).data()
}
