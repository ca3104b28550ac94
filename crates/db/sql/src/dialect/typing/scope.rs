//! Resolves one expression, among the columns that it may name.

use crate::dialect::calls::{self, Unresolved};
use crate::dialect::columns::array_of;
use crate::dialect::forms::{COMPARISONS, MATCHES, forms};
use crate::dialect::functions::CATALOG;
use crate::dialect::types::Type;
use crate::dialect::values::Value;
use datafusion::arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::expr::{Case, Placeholder, ScalarFunction};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlanBuilder, Operator, Subquery, binary_expr, cast, lit,
};

/// The columns that an expression may name.
#[derive(Clone, Copy)]
pub struct Scope<'a>(pub &'a DFSchema);

impl Scope<'_> {
    pub fn resolve(self, expression: Expr) -> Result<Expr> {
        expression.transform_up(|node| self.resolve_node(node).map(Transformed::yes)).data()
    }

    /// For an expression whose operands have been resolved.
    pub(super) fn resolve_node(self, mut expression: Expr) -> Result<Expr> {
        use Expr::*;
        match &mut expression {
            ScalarFunction(call) => {
                if let Some(Unresolved(name)) = call.func.inner().downcast_ref() {
                    return self.resolve_call(name, std::mem::take(&mut call.args));
                }
            }
            // DataFusion has put it in by its own rules.
            Cast(cast) => return Ok(std::mem::take(&mut cast.expr)),
            BinaryExpr(self::BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                self.coerce_all([&mut **left, right], Type::Bool)?;
                if *op == Operator::Or {
                    // With a call around each link, the time to plan a chain would double with each.
                    [left, right].into_iter().for_each(|side| reveal(side));
                    return self.hide(expression);
                }
            }
            Not(it) | IsTrue(it) | IsFalse(it) | IsUnknown(it) | IsNotTrue(it) | IsNotFalse(it)
            | IsNotUnknown(it) => {
                self.coerce_all([&mut **it], Type::Bool)?;
            }
            Case(case) => self.resolve_case(case)?,
            InSubquery(test) => self.match_with_rows(&mut test.expr, &mut test.subquery)?,
            SetComparison(test) => self.match_with_rows(&mut test.expr, &mut test.subquery)?,
            AggregateFunction(call) => self.resolve_aggregate(call)?,
            WindowFunction(call) => self.resolve_window(call)?,
            Alias(_) | Column(_) | OuterReferenceColumn(..) | Literal(..) | Placeholder(_) => {}
            IsNull(_) | IsNotNull(_) | GroupingSet(_) | ScalarSubquery(_) | Exists(_) => {}
            other => return not_impl_err!("there is no such expression as {other}"),
        }
        Ok(expression)
    }

    pub(super) fn resolve_call(self, name: &str, mut arguments: Vec<Expr>) -> Result<Expr> {
        if !forms().any(|form| form == name) {
            return self.call(name, arguments);
        }
        if matches!(name, "untyped" | "tagged") {
            return Ok(arguments.remove(0));
        }
        if name == "coalesce" {
            self.unify(&mut arguments)?;
            // DataFusion would draw once to see whether a value is null, and again to give it.
            if arguments.iter().rev().skip(1).any(Expr::is_volatile) {
                return self.call("first known", arguments);
            }
            return Ok(datafusion::functions::core::coalesce().call(arguments));
        }
        if let (MATCHES, [shown, other]) = (name, &arguments[..]) {
            let types = [self.type_of(shown)?, self.type_of(other)?];
            let common = Type::common(types)?;
            if types[0] != common && !Type::INTEGERS.contains(&common) {
                return not_impl_err!("USING cannot match {} with {}; cast the first", types[0], types[1]);
            }
        }
        if let ("in", [value, list @ ..]) = (name, &arguments[..])
            && list.iter().any(may_name_columns)
        {
            self.check_pairs(value, list.iter())?;
        }
        self.match_up(&mut arguments)?;
        let first = arguments.remove(0);
        match COMPARISONS.iter().find(|(known, _)| *known == name) {
            Some(&(_, same @ Operator::IsNotDistinctFrom)) => {
                self.hide(binary_expr(first, same, arguments.remove(0)))
            }
            Some(&(_, operator)) => Ok(binary_expr(first, operator, arguments.remove(0))),
            None if arguments.len() == 1 => Ok(first.eq(arguments.remove(0))),
            None => self.hide(first.in_list(arguments, false)),
        }
    }

    /// Wraps a condition in a call that does nothing. The optimizer would look into an `OR` for a join's keys,
    /// and among several joins take `IS NOT DISTINCT FROM` for `=`.
    pub(super) fn hide(self, condition: Expr) -> Result<Expr> {
        self.call("bool", vec![condition])
    }

    /// Calls the overload that suits these arguments.
    pub fn call(self, name: &str, arguments: Vec<Expr>) -> Result<Expr> {
        let given = arguments.iter().map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?;
        let function = CATALOG.resolve(name, &given)?;
        // As in PostgreSQL, a literal that cannot be read is an error even if it is never used.
        if let [Expr::Literal(ScalarValue::Utf8(Some(text)), _)] = &arguments[..]
            && name == function.gives.name()
            && function.gives != Type::Text
        {
            let value = array_of(function.gives, [function.run(&[Value::Text(text)])].into_iter())?;
            return Ok(lit(ScalarValue::try_from_array(&value, 0)?));
        }
        // A cast is what gives a parameter its type.
        if let [parameter @ Expr::Placeholder(_)] = &arguments[..]
            && name == function.gives.name()
            && given == [Type::Unknown]
        {
            return self.coerce(parameter.clone(), function.gives);
        }
        let coerced =
            arguments.into_iter().enumerate().map(|(at, it)| self.coerce(it, function.parameter(at)));
        let call = ScalarFunction::new_udf(calls::resolved(function), coerced.collect::<Result<_>>()?);
        Ok(Expr::ScalarFunction(call))
    }

    pub(super) fn resolve_case(self, case: &mut Case) -> Result<()> {
        if let Some(operand) = &case.expr {
            self.check_pairs(operand, case.when_then_expr.iter().map(|(when, _)| &**when))?;
        }
        let conditions = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
        match &mut case.expr {
            Some(operand) => self.match_up(conditions.chain([&mut **operand]))?,
            None => self.coerce_all(conditions, Type::Bool)?,
        }
        let results = case.when_then_expr.iter_mut().map(|(_, then)| then).chain(&mut case.else_expr);
        self.unify(results.map(|result| &mut **result)).map(drop)
    }

    /// PostgreSQL compares the value with each of these in the type of those two, and we in the type of all.
    /// That matters where a string is read as another type, or a float has too few digits.
    fn check_pairs<'a>(self, value: &Expr, others: impl Iterator<Item = &'a Expr>) -> Result<()> {
        let is_null = |it: &Expr| it.as_literal().is_some_and(ScalarValue::is_null);
        let types =
            others.filter(|it| !is_null(it)).map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?;
        let own = self.type_of(value)?;
        let all = Type::common(types.iter().copied().chain([own]))?;
        for other in types {
            let pair = Type::common([own, other])?;
            let is_read = [own, other].contains(&Type::Unknown) && !Type::INTEGERS.contains(&all);
            let is_rounded = all == Type::Float && matches!(pair, Type::Int8 | Type::Numeric);
            let is_text = pair == Type::Text;
            if pair != all && (is_read || is_rounded || is_text) && !is_null(value) {
                return not_impl_err!(
                    "one value would be compared as {pair} and as {all}; cast all to one type"
                );
            }
        }
        Ok(())
    }

    /// Makes a value and the one column of a subquery comparable with each other.
    pub(super) fn match_with_rows(self, value: &mut Expr, subquery: &mut Subquery) -> Result<()> {
        let rows = subquery.subquery.clone();
        let (inside, column) = (Scope(rows.schema()), Expr::from(rows.schema().qualified_field(0)));
        let common = Type::common([self.type_of(value)?, inside.type_of(&column)?])?;
        *value = self.comparable(self.coerce(std::mem::take(value), common)?)?;
        let matched = inside.comparable(inside.coerce(column.clone(), common)?)?;
        if matched != column {
            subquery.subquery =
                LogicalPlanBuilder::from(rows).project([matched.alias("comparable")])?.build()?.into();
        }
        Ok(())
    }

    pub fn type_of(self, expression: &Expr) -> Result<Type> {
        match expression {
            Expr::Literal(ScalarValue::Utf8(Some(_)), _) => Ok(Type::Unknown),
            _ => Ok(Type::of(&expression.get_type(self.0)?)?),
        }
    }

    /// Casts, if PostgreSQL would do so unasked.
    pub fn coerce(self, expression: Expr, to: Type) -> Result<Expr> {
        let from = self.type_of(&expression)?;
        match expression {
            _ if !from.promotes_to(to) => plan_err!("{to} is needed where there is {from}; cast it"),
            _ if expression.get_type(self.0)? == to.arrow() => Ok(expression),
            Expr::Placeholder(Placeholder { id, .. }) if from == Type::Unknown => Ok(Expr::Placeholder(
                Placeholder::new_with_field(id, Some(Field::new("", to.arrow(), true).into())),
            )),
            // DataFusion cannot get these wrong, and can see through them.
            _ if from == to || [from, to].iter().all(|it| Type::INTEGERS.contains(it)) => {
                Ok(cast(expression, to.arrow()))
            }
            _ if expression.get_type(self.0)?.is_null() => Ok(cast(expression, to.arrow())),
            _ => self.call(to.name(), vec![expression]),
        }
    }

    pub(super) fn coerce_all<'a>(
        self,
        expressions: impl IntoIterator<Item = &'a mut Expr>,
        to: Type,
    ) -> Result<()> {
        expressions.into_iter().try_for_each(|it| replace(it, |it| self.coerce(it, to)))
    }

    /// Casts them all to their common type.
    pub(super) fn unify<'a>(
        self,
        expressions: impl IntoIterator<Item = &'a mut Expr>,
    ) -> Result<Vec<&'a mut Expr>> {
        let mut all: Vec<_> = expressions.into_iter().collect();
        let common = Type::common(all.iter().map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?)?;
        self.coerce_all(all.iter_mut().map(|it| &mut **it), common)?;
        Ok(all)
    }

    /// Makes them comparable with each other.
    pub(super) fn match_up<'a>(self, expressions: impl IntoIterator<Item = &'a mut Expr>) -> Result<()> {
        self.make_comparable(self.unify(expressions)?)
    }

    pub(super) fn make_comparable<'a>(
        self,
        expressions: impl IntoIterator<Item = &'a mut Expr>,
    ) -> Result<()> {
        expressions.into_iter().try_for_each(|it| replace(it, |it| self.comparable(it)))
    }

    pub(super) fn comparable(self, expression: Expr) -> Result<Expr> {
        if self.type_of(&expression)?.has_synonyms() {
            self.call("comparable", vec![expression.unalias()])
        } else {
            Ok(expression)
        }
    }
}

/// A key that comes again decides nothing, but DataFusion's aggregates would count it in one place and not in another.
pub(super) fn drop_repeats<T>(keys: &mut Vec<T>, expression: fn(&T) -> &Expr) {
    for key in std::mem::take(keys) {
        if keys.iter().all(|earlier| expression(earlier) != expression(&key)) {
            keys.push(key);
        }
    }
}

/// Any subquery is taken to, since DataFusion does not list those that its own subqueries name.
fn may_name_columns(expression: &Expr) -> bool {
    use Expr::{Column, Exists, InSubquery, ScalarSubquery, SetComparison};
    let may = |it: &Expr| {
        matches!(it, Column(_) | ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_))
    };
    expression.exists(|part| Ok(may(part))).unwrap_or(true)
}

/// Undoes [`Scope::hide`].
fn reveal(condition: &mut Expr) {
    if let Expr::ScalarFunction(call) = condition
        && let ("bool", [hidden @ Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. })]) =
            (call.func.name(), &mut call.args[..])
    {
        *condition = std::mem::take(hidden);
    }
}

fn replace(expression: &mut Expr, change: impl FnOnce(Expr) -> Result<Expr>) -> Result<()> {
    *expression = change(std::mem::take(expression))?;
    Ok(())
}
