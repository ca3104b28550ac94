//! The two forms of subquery that one join answers for all rows. In both, only the `WHERE` and what is selected name the row.
//!
//! The subquery's columns get names of their own first, so that none can be taken for another.

use super::references::is_closed;
use super::steps::{beside, filtered, subquery_of};
use crate::dialect::MORE_THAN_ALL_ROWS;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, FetchType, JoinType, Limit, LogicalPlan, LogicalPlanBuilder, Operator, lit,
    scalar_subquery,
};

/// `SELECT values FROM rows WHERE ties`, where the rows depend on nothing.
pub struct Tied {
    pub rows: LogicalPlan,
    pub ties: Vec<Expr>,
    pub values: Vec<Expr>,
}

/// `SELECT aggregates FROM rows WHERE inner = outer AND ...`, for all keys at once.
pub struct Total {
    groups: LogicalPlan,
    ties: Vec<Expr>,
    values: Vec<Expr>,
}

impl Tied {
    pub fn of(subquery: &LogicalPlan, name: &str) -> Result<Option<Tied>> {
        let (values, below) = selected(subquery)?;
        Tied::with_values(values, below, name)
    }

    fn with_values(values: Vec<Expr>, below: &LogicalPlan, name: &str) -> Result<Option<Tied>> {
        let (rows, ties) = match below {
            LogicalPlan::Filter(filter) => {
                let (ties, own) =
                    split_conjunction(&filter.predicate).into_iter().cloned().partition(Expr::contains_outer);
                (filtered((*filter.input).clone(), own)?, ties)
            }
            other => (other.clone(), Vec::new()),
        };
        if !is_closed(&rows) || !ties.iter().chain(&values).all(is_plain) {
            return Ok(None);
        }
        let schema = rows.schema().clone();
        let rows = renamed(rows, schema.columns().into_iter().map(Expr::from), name)?;
        let rename = |all| substitute(all, &schema, &columns_of(&rows));
        let (ties, values) = (rename(ties)?, rename(values)?);
        Ok(Some(Tied { ties: as_columns(ties)?, values: as_columns(values)?, rows }))
    }

    pub fn has_own_values(&self) -> bool {
        self.values.iter().all(|value| self.is_own(value))
    }

    fn is_own(&self, expression: &Expr) -> bool {
        expression.column_refs().into_iter().all(|column| self.rows.schema().has_column(column))
    }

    fn is_outer(&self, expression: &Expr) -> bool {
        !expression.column_refs().into_iter().any(|column| self.rows.schema().has_column(column))
    }

    /// Whether a row of `outer` has any of these rows that meets a further condition. This is never null.
    pub fn exists(&self, further: Option<Expr>, outer: &mut LogicalPlan, name: &str) -> Result<Expr> {
        let conditions = self.ties.iter().cloned().chain(further);
        let (own, ties): (Vec<_>, Vec<_>) = conditions.partition(|it| self.is_own(it));
        let (of_outer, ties): (Vec<_>, Vec<_>) = ties.into_iter().partition(|it| self.is_outer(it));
        let rows = filtered(self.rows.clone(), own)?;
        let found = if ties.is_empty() {
            let first = LogicalPlanBuilder::from(rows).limit(0, Some(1))?.project([lit(true).alias(name)])?;
            scalar_subquery(first.build()?.into()).is_not_null()
        } else {
            let rows = renamed(rows, columns_of(&self.rows), name)?;
            let ties = substitute(ties, self.rows.schema(), &columns_of(&rows))?;
            *outer =
                LogicalPlanBuilder::from(outer.clone()).join_on(rows, JoinType::LeftMark, ties)?.build()?;
            Column::new(Some(table(name)), "mark").into()
        };
        Ok(of_outer.into_iter().map(Expr::is_true).fold(found, Expr::and))
    }
}

impl Total {
    pub fn of(subquery: &LogicalPlan, name: &str) -> Result<Option<Total>> {
        let (values, LogicalPlan::Limit(fence)) = selected(subquery)? else { return Ok(None) };
        let LogicalPlan::Aggregate(total) = &*fence.input else { return Ok(None) };
        let is_total = total.group_expr.is_empty() && first_rows(fence) == Some(MORE_THAN_ALL_ROWS as usize);
        if !is_total || total.aggr_expr.iter().any(Expr::contains_outer) {
            return Ok(None);
        }
        let aggregates = total.aggr_expr.iter().cloned().map(Expr::unalias).collect();
        let Some(tied) = Tied::with_values(aggregates, &total.input, name)? else { return Ok(None) };
        let pairs: Option<Vec<_>> = tied.ties.iter().map(|tie| inner_and_outer(tie, &tied)).collect();
        let Some(pairs) = pairs.filter(|pairs| !pairs.is_empty()) else { return Ok(None) };

        let (keys, outer): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        let are_counts: Vec<_> = tied.values.iter().map(is_count).collect();
        let keys: Vec<_> = numbered(keys, "key").collect();
        let named_keys: Vec<_> = (0..keys.len()).map(|at| Column::from_name(format!("key{at}"))).collect();
        let groups = LogicalPlanBuilder::from(beside(tied.rows, keys)?)
            .aggregate(named_keys, numbered(tied.values, "total"))?
            .alias(table(name))?
            .build()?;
        let mut keys = columns_of(&groups);
        // A row that has no group gets the aggregates of nothing: 0 for a count, and null for any other.
        let totals = keys.split_off(outer.len()).into_iter().zip(are_counts);
        let totals: Vec<_> = totals
            .map(|(it, is_count)| if is_count { coalesce().call(vec![it, lit(0_i64)]) } else { it })
            .collect();
        let ties = outer.into_iter().zip(keys).map(|(outer, key)| outer.eq(key)).collect();
        Ok(Some(Total { groups, ties, values: as_columns(substitute(values, &total.schema, &totals)?)? }))
    }

    /// The same rows with more columns, and the subquery's values.
    pub fn join_to(self, outer: LogicalPlan) -> Result<(LogicalPlan, Vec<Expr>)> {
        let joined = LogicalPlanBuilder::from(outer).join_on(self.groups, JoinType::Left, self.ties)?;
        Ok((joined.build()?, self.values))
    }
}

/// Leaves out what makes no difference to whether there is a row.
pub fn as_far_as_any_exists(subquery: &LogicalPlan) -> &LogicalPlan {
    match subquery {
        LogicalPlan::Limit(limit) if first_rows(limit).is_some_and(|rows| rows > 0) => {
            as_far_as_any_exists(&limit.input)
        }
        LogicalPlan::Projection(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            as_far_as_any_exists(subquery.inputs()[0])
        }
        other => other,
    }
}

fn first_rows(limit: &Limit) -> Option<usize> {
    match limit.get_fetch_type() {
        Ok(FetchType::Literal(rows)) if limit.skip.is_none() => rows,
        _ => None,
    }
}

/// What a subquery selects, in terms of the first operator that does more than that.
fn selected(subquery: &LogicalPlan) -> Result<(Vec<Expr>, &LogicalPlan)> {
    match subquery {
        _ if is_closed(subquery) => Ok((columns_of(subquery), subquery)),
        LogicalPlan::Projection(projection) if projection.expr.iter().all(is_plain) => {
            let (values, below) = selected(&projection.input)?;
            let own = projection.expr.iter().cloned().map(Expr::unalias).collect();
            Ok((substitute(own, projection.input.schema(), &values)?, below))
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => selected(subquery.inputs()[0]),
        _ => Ok((columns_of(subquery), subquery)),
    }
}

fn inner_and_outer(tie: &Expr, tied: &Tied) -> Option<(Expr, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = tie else { return None };
    let is_pair = |(inner, outer): &(&Expr, &Expr)| {
        tied.is_own(inner) && inner.any_column_refs() && tied.is_outer(outer)
    };
    [(&**left, &**right), (right, left)]
        .into_iter()
        .find(is_pair)
        .map(|(it, outer)| (it.clone(), outer.clone()))
}

fn is_count(aggregate: &Expr) -> bool {
    matches!(aggregate, Expr::AggregateFunction(call) if call.func.name() == "count")
}

/// Whether it may be evaluated elsewhere, and any number of times.
fn is_plain(expression: &Expr) -> bool {
    !expression.is_volatile()
        && expression.exists(|part| Ok(subquery_of(part).is_some())).is_ok_and(|has| !has)
}

fn renamed(rows: LogicalPlan, values: impl IntoIterator<Item = Expr>, name: &str) -> Result<LogicalPlan> {
    LogicalPlanBuilder::from(rows).project(numbered(values, "column"))?.alias(table(name))?.build()
}

fn numbered(values: impl IntoIterator<Item = Expr>, word: &str) -> impl Iterator<Item = Expr> {
    values.into_iter().enumerate().map(move |(at, value)| value.alias(format!("{word}{at}")))
}

fn table(name: &str) -> TableReference {
    TableReference::bare(name)
}

fn columns_of(rows: &LogicalPlan) -> Vec<Expr> {
    rows.schema().columns().into_iter().map(Expr::from).collect()
}

/// Puts the value at the same position in the place of each of these columns.
fn substitute(expressions: Vec<Expr>, columns: &DFSchema, values: &[Expr]) -> Result<Vec<Expr>> {
    replace_parts(expressions, |part| {
        Some(values[columns.maybe_index_of_column(part.try_as_col()?)?].clone())
    })
}

/// In a join, the outer row's columns are columns like any other.
fn as_columns(expressions: Vec<Expr>) -> Result<Vec<Expr>> {
    replace_parts(expressions, |part| match part {
        Expr::OuterReferenceColumn(_, column) => Some(column.clone().into()),
        _ => None,
    })
}

fn replace_parts(expressions: Vec<Expr>, replace: impl Fn(&Expr) -> Option<Expr>) -> Result<Vec<Expr>> {
    let part = |part| Ok(replace(&part).map_or(Transformed::no(part), Transformed::yes));
    expressions.into_iter().map(|expression| expression.transform_up(part).data()).collect()
}
