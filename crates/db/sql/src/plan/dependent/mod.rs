//! `EXISTS`, `IN`, `ANY` and `ALL`, and any subquery that depends on the row.
//!
//! DataFusion would turn these into joins, often of another meaning, so none is left for it. Each becomes a column
//! beside the rows of the operator that uses it. The few forms that are [tied](tied) to the row by their `WHERE` alone
//! get that column from a join. Any other is run for [each row](each_row), which is what SQL says that it means.

mod each_row;
mod listed;
mod references;
mod runs;
mod steps;
mod tied;

pub use each_row::Planner;
pub use references::check_aggregates;

use super::once;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    Aggregate, Expr, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Sort, Subquery,
    Window, binary_expr, lit, when,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::scalar::ScalarValue;
use references::{as_outer, is_closed, is_lateral, map_named, named_in};
use steps::{beside, filtered, subquery_of};
use tied::{Tied, Total};

/// The first rule of the analyzer. It works from the top down, so no operator that it meets depends on a row.
#[derive(Debug)]
pub struct Unnest;

impl AnalyzerRule for Unnest {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let mut names = Names(0);
        plan.transform_down_with_subqueries(|operator| names.unnest(operator).map(Transformed::yes)).data()
    }

    fn name(&self) -> &str {
        "unnest_subqueries"
    }
}

/// Makes up names that no query can have.
struct Names(usize);

impl Names {
    fn next(&mut self) -> String {
        self.0 += 1;
        format!("\u{1}subquery {}", self.0)
    }

    fn unnest(&mut self, operator: LogicalPlan) -> Result<LogicalPlan> {
        let shown = operator.schema().columns().into_iter().map(Expr::from);
        let uses_subquery = operator.expressions().iter().any(has_dependent);
        let wider = match operator {
            LogicalPlan::SubqueryAlias(_) => return once::share_if_marked(operator),
            LogicalPlan::RecursiveQuery(mut query) => {
                query.recursive_term = runs::share_among_runs((*query.recursive_term).clone())?.into();
                return Ok(LogicalPlan::RecursiveQuery(query));
            }
            LogicalPlan::Values(list) if list.values.iter().flatten().any(listed::has_subquery) => {
                let lifted = listed::lift_subqueries(list, self.next())?;
                return self.unnest(lifted);
            }
            LogicalPlan::Join(join)
                if is_lateral(&join.right) && depends(&join.right, join.left.schema())? =>
            {
                self.join_lateral(join)?
            }
            _ if !uses_subquery => return without_lateral_marks(operator),
            LogicalPlan::Join(join) => self.join_on_subquery(join)?,
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                self.filter((*input).clone(), predicate)?
            }
            LogicalPlan::Sort(sort) => self.compute_below(with_all_it_names(sort)?)?,
            _ => self.compute_below(operator)?,
        };
        LogicalPlanBuilder::from(wider).project(shown)?.build()
    }

    /// The plain conditions come first, so that a subquery is run only for the rows that meet them.
    fn filter(&mut self, rows: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
        let (dependent, plain) = split_conjunction_owned(condition).into_iter().partition(has_dependent);
        let mut rows = filtered(rows, plain)?;
        for condition in dependent {
            let condition = self.replace(condition, &mut rows).data()?;
            rows = filtered(rows, vec![condition])?;
        }
        Ok(rows)
    }

    fn compute_below(&mut self, operator: LogicalPlan) -> Result<LogicalPlan> {
        use LogicalPlan::{Distinct, Projection, Sort};
        if !matches!(
            operator,
            Projection(_) | Distinct(_) | Sort(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)
        ) {
            return not_impl_err!(
                "such a subquery cannot stand here; make it a column of a subquery in FROM"
            );
        }
        let mut rows = operator.inputs()[0].clone();
        let operator = map_named(operator, |expression| self.replace(expression, &mut rows)).data()?;
        match operator {
            LogicalPlan::Aggregate(Aggregate { group_expr, aggr_expr, .. }) => {
                Aggregate::try_new(rows.into(), group_expr, aggr_expr).map(LogicalPlan::Aggregate)
            }
            LogicalPlan::Window(window) => {
                Window::try_new(window.window_expr, rows.into()).map(LogicalPlan::Window)
            }
            other => other.map_children(|_| Ok(Transformed::yes(rows.clone()))).data()?.recompute_schema(),
        }
    }

    /// In an outer join, a subquery becomes a column of the one side that it depends on.
    fn join_on_subquery(&mut self, join: Join) -> Result<LogicalPlan> {
        let (mut left, mut right) = (unmarked((*join.left).clone())?, unmarked((*join.right).clone())?);
        let condition = join.filter.unwrap_or(lit(true));
        if join.join_type == JoinType::Inner {
            return self.filter(LogicalPlanBuilder::from(left).cross_join(right)?.build()?, condition);
        }
        let replace = |part: Expr| {
            if !is_dependent(&part) {
                return Ok(Transformed::no(part));
            }
            let named = named_in(&part)?;
            let has_all = |side: &LogicalPlan| named.iter().all(|it| side.schema().has_column(it));
            match (has_all(&left), has_all(&right)) {
                (true, _) => self.replace(part, &mut left),
                (_, true) => self.replace(part, &mut right),
                _ => not_impl_err!(
                    "in the ON of an outer join, a subquery can depend on only one side; use LATERAL"
                ),
            }
        };
        let condition = condition.transform_down(replace).data()?;
        LogicalPlanBuilder::from(left).join_on(right, join.join_type, [condition])?.build()
    }

    fn join_lateral(&mut self, join: Join) -> Result<LogicalPlan> {
        if !matches!(join.join_type, JoinType::Inner | JoinType::Left) {
            return not_impl_err!("LATERAL can follow only JOIN and LEFT JOIN");
        }
        references::check(&join.right, join.left.schema())?;
        let (left, condition) = ((*join.left).clone(), join.filter.unwrap_or(lit(true)));
        let columns = join.right.schema().columns();
        let named = |values: Vec<Expr>| {
            values
                .into_iter()
                .zip(&columns)
                .map(|(it, name)| it.alias_qualified(name.relation.clone(), &name.name))
        };
        if let Some(rows) = Tied::of(&join.right, &self.next())?
            && rows.has_own_values()
            && !has_dependent(&condition)
        {
            let right = beside(rows.rows, named(rows.values))?;
            let conditions = rows.ties.into_iter().chain([condition]);
            return LogicalPlanBuilder::from(left).join_on(right, join.join_type, conditions)?.build();
        }
        if let Some(total) = Total::of(&join.right, &self.next())?
            && (join.join_type == JoinType::Inner || condition == lit(true))
        {
            let (rows, values) = total.join_to(left)?;
            return filtered(beside(rows, named(values))?, vec![condition]);
        }
        let condition = as_outer(condition, left.schema())?;
        let one_row = LogicalPlanBuilder::empty(true);
        each_row::join(left, one_row.join_on((*join.right).clone(), join.join_type, [condition])?.build()?)
    }

    /// Replaces each subquery in an expression by columns that it adds to `rows`.
    fn replace(&mut self, expression: Expr, rows: &mut LogicalPlan) -> Result<Transformed<Expr>> {
        expression.transform_up(|part| match subquery_of(&part).filter(|_| is_dependent(&part)) {
            Some(subquery) => {
                references::check(&subquery.subquery, rows.schema())?;
                self.value_of(part, rows).map(Transformed::yes)
            }
            None => Ok(Transformed::no(part)),
        })
    }

    fn value_of(&mut self, expression: Expr, rows: &mut LogicalPlan) -> Result<Expr> {
        let joined = match &expression {
            Expr::ScalarSubquery(subquery) => match Total::of(&subquery.subquery, &self.next())? {
                Some(total) => {
                    let (wider, mut values) = total.join_to(rows.clone())?;
                    *rows = wider;
                    values.pop()
                }
                None => None,
            },
            Expr::Exists(Exists { subquery, negated }) => {
                match Tied::of(tied::as_far_as_any_exists(&subquery.subquery), &self.next())? {
                    Some(tied) => Some(not_if(*negated, tied.exists(None, rows, &self.next())?)),
                    None => None,
                }
            }
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                self.any(expr, Operator::Eq, subquery, rows)?.map(|any| not_if(*negated, any))
            }
            Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }) => {
                let is_all = *quantifier == SetQuantifier::All;
                match if is_all { op.negate() } else { Some(*op) } {
                    Some(op) => self.any(expr, op, subquery, rows)?.map(|any| not_if(is_all, any)),
                    None => return not_impl_err!("ANY and ALL take only a comparison"),
                }
            }
            _ => None,
        };
        if let Some(value) = joined {
            return Ok(value);
        }
        let name = self.next();
        let value = as_outer(expression, rows.schema())?.alias(&name);
        *rows = each_row::join(rows.clone(), LogicalPlanBuilder::empty(true).project([value])?.build()?)?;
        Ok(Column::from_name(name).into())
    }

    /// `value op ANY (subquery)`, which is null if no row matches, but a null on either side might.
    fn any(
        &mut self,
        value: &Expr,
        op: Operator,
        subquery: &Subquery,
        rows: &mut LogicalPlan,
    ) -> Result<Option<Expr>> {
        let Some(mut tied) = Tied::of(&subquery.subquery, &self.next())? else { return Ok(None) };
        tied.rows = once::share_if_unsteady(tied.rows)?;
        let (name, item) = (self.next(), tied.values[0].clone());
        *rows = beside(rows.clone(), [value.clone().alias(&name)])?;
        let value = Expr::from(Column::from_name(name));
        let has_match =
            tied.exists(Some(binary_expr(value.clone(), op, item.clone())), rows, &self.next())?;
        let has_null = tied.exists(Some(item.is_null()), rows, &self.next())?;
        let has_any = tied.exists(None, rows, &self.next())?;
        let might_match = has_null.or(value.is_null().and(has_any));
        when(has_match, lit(true))
            .when(might_match, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(false))
            .map(Some)
    }
}

/// DataFusion selects the further columns that a sort names, but not those that its subqueries do.
fn with_all_it_names(mut sort: Sort) -> Result<LogicalPlan> {
    if let LogicalPlan::Projection(selected) = &*sort.input {
        let mut values = selected.expr.clone();
        for key in &sort.expr {
            for column in named_in(&key.expr)? {
                if !selected.schema.has_column(&column) && !values.contains(&column.clone().into()) {
                    values.push(column.into());
                }
            }
        }
        sort.input = LogicalPlanBuilder::from(selected.input.clone()).project(values)?.build()?.into();
    }
    Ok(LogicalPlan::Sort(sort))
}

/// DataFusion marks a `LATERAL` subquery, which it would try to unnest though it depends on no row any more.
fn without_lateral_marks(operator: LogicalPlan) -> Result<LogicalPlan> {
    match operator {
        LogicalPlan::Join(_) => operator.map_children(|side| unmarked(side).map(Transformed::yes)).data(),
        other => Ok(other),
    }
}

fn unmarked(side: LogicalPlan) -> Result<LogicalPlan> {
    match side {
        LogicalPlan::Subquery(subquery) => Ok((*subquery.subquery).clone()),
        LogicalPlan::SubqueryAlias(_) => side.map_children(|it| unmarked(it).map(Transformed::yes)).data(),
        other => Ok(other),
    }
}

fn depends(plan: &LogicalPlan, row: &DFSchema) -> Result<bool> {
    Ok(references::free(plan)?.iter().any(|(column, _)| row.has_column(column)))
}

fn not_if(negated: bool, condition: Expr) -> Expr {
    if negated { !condition } else { condition }
}

/// DataFusion is left only with a value that is the same for all rows.
fn is_dependent(expression: &Expr) -> bool {
    match expression {
        Expr::ScalarSubquery(subquery) => !is_closed(&subquery.subquery),
        other => subquery_of(other).is_some(),
    }
}

fn has_dependent(expression: &Expr) -> bool {
    expression.exists(|part| Ok(is_dependent(part))).unwrap_or(true)
}
