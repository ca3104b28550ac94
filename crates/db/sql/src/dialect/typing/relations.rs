//! The operators of a plan: which of their expressions must have one type, and which are compared.

use super::draws;
use super::scope::{Scope, drop_repeats};
use crate::dialect::aggregates;
use crate::dialect::syntax::EXTRA_KEY;
use crate::dialect::types::Type;
use crate::mapping::map_expressions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, NullEquality, Result, not_impl_err};
use datafusion::functions::core::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::*;
use std::sync::Arc;

pub const MORE_THAN_ALL_ROWS: i64 = 1 << 48;

pub fn resolve(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|operator| resolve_operator(operator).map(Transformed::yes)).data()
}

/// For an operator whose inputs have been resolved.
fn resolve_operator(mut operator: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) = operator {
        // DataFusion gives a repeated key one column here, and two when it runs.
        let is_needed =
            |&(at, key): &(usize, &Expr)| *key != lit(EXTRA_KEY) && !group_expr[..at].contains(key);
        let keys = group_expr.iter().enumerate().filter(is_needed).map(|(_, key)| key.clone()).collect();
        operator = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, aggr_expr)?);
    }
    draws::check(&operator)?;
    check_sets(&operator)?;
    let columns = merge_schema(&operator.inputs());
    let scope = Scope(&columns);
    let mut operator = resolve_expressions(operator, scope)?;
    match &mut operator {
        LogicalPlan::Filter(filter) => scope.coerce_all([&mut filter.predicate], Type::Bool)?,
        LogicalPlan::Sort(sort) => scope.make_comparable(sort.expr.iter_mut().map(|sort| &mut sort.expr))?,
        LogicalPlan::Limit(limit) => resolve_limit(limit, scope)?,
        LogicalPlan::Join(join) => resolve_join(join, scope)?,
        LogicalPlan::Values(values) => resolve_values(values, scope)?,
        LogicalPlan::Union(union) => resolve_union(union)?,
        LogicalPlan::RecursiveQuery(query) => resolve_recursion(query)?,
        LogicalPlan::Distinct(Distinct::On(distinct)) => {
            let order = distinct.sort_expr.iter_mut().flatten().map(|sort| &mut sort.expr);
            scope.make_comparable(order.chain(&mut distinct.on_expr))?;
            drop_repeats(&mut distinct.on_expr, |key| key);
            distinct.sort_expr.iter_mut().for_each(|order| drop_repeats(order, |sort| &sort.expr));
        }
        LogicalPlan::Distinct(Distinct::All(rows))
            if types_of(rows.schema())?.iter().any(|it| it.has_synonyms()) =>
        {
            let all = rows.schema().columns().into_iter().map(Expr::from).collect();
            return group_synonyms(Aggregate::try_new(rows.clone(), all, Vec::new())?);
        }
        _ => {}
    }
    match operator.recompute_schema()? {
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) =>
        {
            count_repeats(join)
        }
        LogicalPlan::Filter(filter) => draws::keep_in_place(filter, fence),
        sorting @ (LogicalPlan::Sort(_) | LogicalPlan::Window(_)) => draws::draw_keys_first(sorting),
        LogicalPlan::Aggregate(aggregate) => {
            let has_total = matches!(aggregate.group_expr[..], [] | [Expr::GroupingSet(_)]);
            check_grouping(&aggregate)?;
            let grouped = group_synonyms(aggregate)?;
            if has_total { fence(grouped) } else { Ok(grouped) }
        }
        other => Ok(other),
    }
}

/// An expression that can be made from either of two keys is null in other rows for each, and PostgreSQL may take the other.
/// It takes no other constant for a key that is one.
fn check_sets(operator: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Aggregate(Aggregate { group_expr, .. }) = operator else { return Ok(()) };
    let [Expr::GroupingSet(sets)] = &group_expr[..] else { return Ok(()) };
    let keys = sets.distinct_expr();
    for key in &keys {
        if !key.any_column_refs() || key.exists(|part| Ok(part != *key && keys.contains(&part)))? {
            return not_impl_err!(
                "a key of ROLLUP, CUBE or GROUPING SETS cannot be constant or hold another; make it a column of a subquery in FROM"
            );
        }
    }
    Ok(())
}

/// DataFusion does not find a key for `grouping` once that has been given a name, or made comparable.
fn check_grouping(aggregate: &Aggregate) -> Result<()> {
    let (keys, scope) =
        (utils::grouping_set_to_exprlist(&aggregate.group_expr)?, Scope(aggregate.input.schema()));
    for call in aggregate.aggr_expr.iter().map(|it| it.clone().unalias()) {
        let Expr::AggregateFunction(call) = call else { continue };
        for key in call.params.args.iter().filter(|_| call.func.name() == "grouping") {
            if !keys.contains(&key) || scope.type_of(key)?.has_synonyms() {
                return not_impl_err!(
                    "grouping takes columns of GROUP BY, and no numeric, float or interval; make the key a column of a subquery in FROM"
                );
            }
        }
    }
    Ok(())
}

/// `EXCEPT ALL` and `INTERSECT ALL`, which DataFusion takes for plain joins. Here the repeats of a row are numbered
/// on each side, so that each has at most one partner.
fn count_repeats(mut join: Join) -> Result<LogicalPlan> {
    let shown: Vec<_> = join.schema.columns().into_iter().map(Expr::from).collect();
    let (left_keys, right_keys) = join.on.iter().cloned().unzip();
    let [left, right] =
        [(&mut join.left, left_keys, "\0left repeat"), (&mut join.right, right_keys, "\0right repeat")].map(
            |(rows, keys, name)| {
                let number = row_number().partition_by(keys).build()?.alias(name);
                *rows = LogicalPlan::Window(Window::try_new(vec![number], rows.clone())?).into();
                Result::<_>::Ok(Expr::from(Column::from_name(name)))
            },
        );
    join.on.push((left?, right?));
    LogicalPlanBuilder::from(LogicalPlan::Join(join).recompute_schema()?).project(shown)?.build()
}

/// No filter is moved below a limit. None may be below a total, which has a row even so.
fn fence(total: LogicalPlan) -> Result<LogicalPlan> {
    LogicalPlanBuilder::from(total).limit_by_expr(None, Some(lit(MORE_THAN_ALL_ROWS)))?.build()
}

/// Those that the operators above know by name keep their names.
fn resolve_expressions(operator: LogicalPlan, scope: Scope) -> Result<LogicalPlan> {
    let names = match operator {
        LogicalPlan::Sort(_) | LogicalPlan::Values(_) | LogicalPlan::Distinct(_) => None,
        _ => Some(NamePreserver::new(&operator)),
    };
    let resolve = |expression: Expr| {
        let name = names.as_ref().map(|names| names.save(&expression));
        let resolved = scope.resolve(expression)?;
        Ok(Transformed::yes(name.into_iter().fold(resolved, |resolved, name| name.restore(resolved))))
    };
    let each = |expression| match expression {
        Expr::GroupingSet(_) => expression.map_children(resolve),
        _ => resolve(expression),
    };
    map_expressions(operator, each).data()
}

fn resolve_limit(Limit { skip, fetch, .. }: &mut Limit, scope: Scope) -> Result<()> {
    scope.coerce_all(skip.iter_mut().chain(&mut *fetch).map(|it| &mut **it), Type::Int8)?;
    // So that `OFFSET 0` stays, and keeps conditions out of its subquery as in PostgreSQL.
    if skip.is_some() {
        let limits = fetch.take().map(|it| *it).into_iter().chain([lit(MORE_THAN_ALL_ROWS)]);
        *fetch = Some(coalesce().call(limits.collect()).into());
    }
    Ok(())
}

fn resolve_join(join: &mut Join, scope: Scope) -> Result<()> {
    if join.null_equality == NullEquality::NullEqualsNull {
        widen_integers(join)?;
    }
    let (left_scope, right_scope) = (Scope(join.left.schema()), Scope(join.right.schema()));
    for (left, right) in &mut join.on {
        // These come from INTERSECT and EXCEPT, whose result has the left one's type here.
        let types = [left_scope.type_of(left)?, right_scope.type_of(right)?];
        let common = Type::common(types)?;
        if types[0] != common && !Type::INTEGERS.contains(&common) {
            return not_impl_err!("{} cannot be matched with {} here; cast the first", types[0], types[1]);
        }
        for (scope, key) in [(left_scope, left), (right_scope, right)] {
            scope.coerce_all([&mut *key], common)?;
            scope.make_comparable([key])?;
        }
    }
    scope.coerce_all(&mut join.filter, Type::Bool)
}

/// `INTERSECT` and `EXCEPT` give rows of their left side, so that gets the wider of two integers.
fn widen_integers(join: &mut Join) -> Result<()> {
    let mut types = types_of(join.left.schema())?;
    for (left, right) in types.iter_mut().zip(types_of(join.right.schema())?) {
        if Type::INTEGERS.contains(left) && Type::INTEGERS.contains(&right) {
            *left = Type::common([*left, right])?;
        }
    }
    coerce_rows(&mut join.left, &types)
}

fn resolve_values(Values { schema, values }: &mut Values, scope: Scope) -> Result<()> {
    let unify =
        |column| scope.type_of(scope.unify(values.iter_mut().map(|row: &mut Vec<_>| &mut row[column]))?[0]);
    let types = (0..schema.fields().len()).map(unify).collect::<Result<Vec<_>>>()?;
    let types = types.into_iter().map(|kind| Type::common([kind])).collect::<Result<Vec<_>, _>>()?;
    *schema = with_types(schema, &types)?;
    Ok(())
}

fn resolve_union(Union { inputs, schema }: &mut Union) -> Result<()> {
    let each = inputs.iter().map(|input| types_of(input.schema())).collect::<Result<Vec<_>>>()?;
    let common = |column: usize| Type::common(each.iter().map(|types| types[column]));
    let types = (0..schema.fields().len()).map(common).collect::<Result<Vec<_>, _>>()?;
    *schema = with_types(schema, &types)?;
    inputs.iter_mut().try_for_each(|input| coerce_rows(input, &types))
}

/// The recursive term was planned with the types that the first term seemed to have.
fn resolve_recursion(query: &mut RecursiveQuery) -> Result<()> {
    let types = types_of(query.static_term.schema())?;
    if types != types_of(&query.schema)? || types.contains(&Type::Unknown) {
        return not_impl_err!("cast each column of the first term of {} to its type", query.name);
    }
    if query.is_distinct && types.iter().any(|kind| kind.has_synonyms()) {
        return not_impl_err!(
            "a recursive UNION cannot tell numerics, floats or intervals apart; write UNION ALL"
        );
    }
    coerce_rows(&mut query.recursive_term, &types)
}

/// Groups by comparable values, and shows one of each group's own.
fn group_synonyms(aggregate: Aggregate) -> Result<LogicalPlan> {
    let scope = Scope(aggregate.input.schema());
    let keys = utils::grouping_set_to_exprlist(&aggregate.group_expr)?;
    let types = keys.iter().map(|key| scope.type_of(key)).collect::<Result<Vec<_>>>()?;
    if !types.iter().any(|kind| kind.has_synonyms()) {
        return Ok(LogicalPlan::Aggregate(aggregate));
    }
    if matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) {
        return not_impl_err!(
            "ROLLUP, CUBE and GROUPING SETS take no numeric, float or interval; cast it to text"
        );
    }
    let mut shown: Vec<_> = aggregate.schema.columns().into_iter().map(Expr::from).collect();
    let (mut groups, mut aggregates) = (Vec::new(), aggregate.aggr_expr.clone());
    for (position, (key, kind)) in keys.into_iter().cloned().zip(types).enumerate() {
        if !kind.has_synonyms() {
            groups.push(key);
            continue;
        }
        let ((table, field), name) =
            (aggregate.schema.qualified_field(position), format!("__shown_{position}"));
        groups.push(scope.comparable(key.clone())?.alias(format!("__key_{position}")));
        aggregates.push(aggregates::least(key.unalias()).alias(&name));
        shown[position] = Expr::from(Column::from_name(name)).alias_qualified(table.cloned(), field.name());
    }
    let grouped = LogicalPlan::Aggregate(Aggregate::try_new(aggregate.input.clone(), groups, aggregates)?);
    Ok(LogicalPlan::Projection(Projection::try_new(shown, grouped.into())?))
}

fn coerce_rows(rows: &mut Arc<LogicalPlan>, types: &[Type]) -> Result<()> {
    let schema = rows.schema();
    if schema.fields().iter().zip(types).any(|(field, kind)| *field.data_type() != kind.arrow()) {
        let columns = schema.columns().into_iter().zip(types).map(|(column, &kind)| {
            Ok(Scope(schema)
                .coerce(column.clone().into(), kind)?
                .alias_qualified(column.relation, column.name))
        });
        *rows = LogicalPlan::Projection(Projection::try_new(columns.collect::<Result<_>>()?, rows.clone())?)
            .into();
    }
    Ok(())
}

fn types_of(schema: &DFSchema) -> Result<Vec<Type>> {
    schema.fields().iter().map(|field| Ok(Type::of(field.data_type())?)).collect()
}

fn with_types(schema: &DFSchema, types: &[Type]) -> Result<DFSchemaRef> {
    let fields = schema.iter().zip(types).map(|((table, field), kind)| {
        (table.cloned(), Arc::new(field.as_ref().clone().with_data_type(kind.arrow()).with_nullable(true)))
    });
    Ok(DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())?.into())
}
