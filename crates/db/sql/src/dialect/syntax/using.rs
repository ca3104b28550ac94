//! `JOIN ... USING` and `NATURAL JOIN`, written out with `ON`.
//!
//! Such a join has one column in the place of each pair: the left one, in a right join the right one, and in a full
//! join whichever is not null. `*` shows these first. DataFusion picks either of the pair, and leaves it where it is.
//! So the names that each `FROM` offers are found here, and wherever one means such a column, its value is put in.

use super::build::{quoted, select_all_from};
use super::order;
use super::outputs::{self, Output};
use super::scope::{self, Scope, Shown, Table};
use crate::dialect::headings::{folded, heading, name_of, with_suffix};
use crate::error::{Error, Result};
use crate::view::PUBLIC;
use crate::visiting::visit_mut;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use std::mem::take;
use std::ops::ControlFlow;

/// The columns of each table that a statement names.
pub type Tables = HashMap<ObjectName, Vec<String>>;

pub fn write_out(statement: &mut Statement, tables: &Tables) -> Result<()> {
    Walk { tables, named: Vec::new(), scopes: Vec::new(), depth: 0, right_sides: 0 }.visit(statement)
}

/// Whether a query around this one can name its columns.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Table,
    Values,
}

struct Walk<'a> {
    tables: &'a Tables,
    /// The `WITH` queries in sight, and the rows in sight. The nearest are last.
    named: Vec<(String, Vec<String>)>,
    scopes: Vec<Scope>,
    /// How far the visitor is inside subqueries, which have been walked by then.
    depth: usize,
    /// How many set operations have this part in their right side.
    right_sides: usize,
}

impl VisitorMut for Walk<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        if self.depth == 0 {
            super::flow(self.query(query, Use::Values).map(drop))?;
        }
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expression: &mut Expr) -> ControlFlow<Error> {
        if self.depth > 0 {
            return ControlFlow::Continue(());
        }
        if let Some(pair) = self.pair_named(expression) {
            *expression = pair;
        }
        super::flow(scope::pin_name(expression, &self.scopes))
    }
}

impl Walk<'_> {
    fn visit(&mut self, part: &mut impl VisitMut) -> Result<()> {
        visit_mut(part, self).break_value().map_or(Ok(()), Err)
    }

    fn within<T>(&mut self, scope: &Scope, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.scopes.push(scope.clone());
        let outcome = work(self);
        self.scopes.pop();
        outcome
    }

    fn pair_named(&self, expression: &Expr) -> Option<Expr> {
        let name = bare_name(expression)?;
        let column = self.scopes.iter().rev().find(|scope| scope.has(&name))?.only(&name).ok()?;
        column.value().ok().filter(|_| column.is_pair())
    }

    /// Returns the names of its columns.
    fn query(&mut self, query: &mut Query, used: Use) -> Result<Vec<String>> {
        let in_sight = self.named.len();
        for With { recursive, cte_tables, .. } in query.with.iter_mut() {
            for Cte { alias, query, .. } in cte_tables {
                if let (true, SetExpr::SetOperation { left, .. }) = (*recursive, &mut *query.body) {
                    let first_term = self.body(left, None, Use::Table)?;
                    self.named.push((folded(&alias.name), renamed(first_term, alias)));
                }
                let columns = self.subquery(query, Some(alias))?;
                self.named.push((folded(&alias.name), renamed(columns, alias)));
            }
        }
        let columns = self.body(&mut query.body, query.order_by.as_mut(), used)?;
        if query.body.as_select().is_none() {
            let all: Vec<_> =
                columns.iter().map(|name| Output { is_implied: true, ..Output::named(name, None) }).collect();
            outputs::number_implied(&mut keys_of(query.order_by.as_mut()), &all)?;
        }
        self.visit(&mut query.limit_clause)?;
        self.named.truncate(in_sight);
        Ok(columns)
    }

    /// DataFusion cannot order by `t.n` beside a column named `n`. So a query with an order gets its names from outside.
    /// So does one with two columns of one name, of which DataFusion would rename only the second.
    fn subquery(&mut self, query: &mut Query, alias: Option<&mut TableAlias>) -> Result<Vec<String>> {
        let Some(alias) = alias else { return self.query(query, Use::Table) };
        let is_named_outside = !alias.columns.is_empty() || query.order_by.is_some();
        let names = self.query(query, if is_named_outside { Use::Values } else { Use::Table })?;
        let has_repeats = names.iter().enumerate().any(|(at, name)| names[..at].contains(name));
        if (is_named_outside || has_repeats) && alias.columns.len() <= names.len() {
            alias.columns = outputs::list(&renamed(names.clone(), alias))?;
        }
        Ok(names)
    }

    fn body(&mut self, body: &mut SetExpr, order: Option<&mut OrderBy>, used: Use) -> Result<Vec<String>> {
        match body {
            SetExpr::Select(select) => {
                let mut from = take(&mut select.from);
                let mut scope = Scope::default();
                for joins in &mut from {
                    let next = self.joins(joins, &scope)?;
                    scope = scope.beside(&next);
                }
                scope.check_tables()?;
                let columns = self.within(&scope, |walk| walk.select(select, order, &scope, used));
                select.from = from;
                columns
            }
            SetExpr::Query(query) => self.query(query, used),
            SetExpr::SetOperation { left, right, .. } => {
                self.right_sides += 1;
                self.body(right, None, Use::Values)?;
                self.right_sides -= 1;
                self.body(left, None, used)
            }
            SetExpr::Values(values) => {
                self.visit(values)?;
                let width = values.rows.first().map_or(0, |row| row.len());
                Ok((1..=width).map(|number| format!("column{number}")).collect())
            }
            _ => Ok(Vec::new()),
        }
    }

    /// For all but its `FROM`.
    fn select(
        &mut self,
        select: &mut Select,
        order: Option<&mut OrderBy>,
        scope: &Scope,
        used: Use,
    ) -> Result<Vec<String>> {
        let mut keys = keys_of(order);
        if used == Use::Values {
            outputs::uncover_columns(&mut select.projection, &keys, scope);
        }
        let outputs: Vec<_> = select
            .projection
            .iter()
            .flat_map(|item| outputs::of(item, scope, |value| self.pair_named(value).is_some()))
            .collect();
        if used == Use::Table {
            outputs::give_names(&mut select.projection, &outputs, scope)?;
        }
        outputs::hide_repeats(&mut select.projection, &outputs, scope);
        if self.right_sides > 0 {
            outputs::keep_from_naming(&mut select.projection, scope);
        }
        let (mut items, mut distinct) = (take(&mut select.projection), take(&mut select.distinct));
        let mut group_by = std::mem::replace(&mut select.group_by, GroupByExpr::Expressions(vec![], vec![]));
        let mut having = take(&mut select.having);
        self.visit(select)?;

        // A name that stands alone may mean a column of the result: in GROUP BY only if no table has it.
        let is_output = |name: &String| outputs.iter().any(|it| it.name == *name && !it.is_pair);
        if distinct == Some(Distinct::Distinct) {
            outputs::number_repeated(&mut keys, &outputs);
        }
        if let Some(Distinct::On(on)) = &mut distinct {
            keys.extend(on);
        }
        outputs::number_implied(&mut keys, &outputs)?;
        keys.retain(|key| !bare_name(key).is_some_and(|name| is_output(&name)));
        keys.into_iter().try_for_each(|key| self.visit(key))?;
        let (mut of_no_table, mut groups): (Vec<_>, Vec<_>) = order::groups_of(&mut group_by)
            .partition(|key| order::bare_name(key).is_some_and(|it| !scope.has(&it)));
        outputs::number_implied(&mut of_no_table, &outputs)?;
        groups.extend(
            of_no_table.into_iter().filter(|key| order::bare_name(key).is_none_or(|it| !is_output(&it))),
        );
        self.beside_aliases(&items, groups.into_iter().chain(&mut having))?;
        (select.distinct, select.group_by, select.having) = (distinct, group_by, having);

        for item in &mut items {
            let show = |name: &str, value| outputs::show(name, value, &outputs);
            match item {
                SelectItem::Wildcard(_) if scope.has_pairs() => select.projection.extend(scope.all(show)?),
                SelectItem::UnnamedExpr(name) if let Some(pair) = self.pair_named(name) => {
                    select.projection.push(show(&name_of(name), pair));
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    let mut words = words_of(name);
                    scope::pin_table(&mut words, &self.scopes);
                    *name = words.into();
                    select.projection.push(item.clone());
                }
                other => {
                    self.visit(other)?;
                    select.projection.push(other.clone());
                }
            }
        }
        Ok(outputs.into_iter().map(|output| output.name).collect())
    }

    /// Visits expressions in which DataFusion would look for a name among the aliases before it looks further out.
    fn beside_aliases<'a>(
        &mut self,
        items: &[SelectItem],
        parts: impl IntoIterator<Item = &'a mut Expr>,
    ) -> Result<()> {
        let own = self.scopes.len() - 1;
        self.scopes[own].aliases = outputs::aliases(items);
        parts.into_iter().try_for_each(|part| self.visit(part))?;
        self.scopes[own].aliases.clear();
        Ok(())
    }

    /// `before` is what a `LATERAL` subquery in them can see.
    fn joins(
        &mut self,
        TableWithJoins { relation, joins }: &mut TableWithJoins,
        before: &Scope,
    ) -> Result<Scope> {
        use JoinOperator::{FullOuter, Inner, Left, LeftOuter, Right, RightOuter};
        let mut left = self.table(relation, before)?;
        for Join { relation, join_operator, .. } in joins {
            let right = self.table(relation, &before.beside(&left))?;
            let (constraint, shown) = match join_operator {
                JoinOperator::Join(it) | Inner(it) | Left(it) | LeftOuter(it) => (it, Shown::Left),
                Right(it) | RightOuter(it) => (it, Shown::Right),
                FullOuter(it) => (it, Shown::Either),
                _ => (&mut JoinConstraint::None, Shown::Left),
            };
            let names: Vec<_> = match constraint {
                JoinConstraint::Using(names) => names.iter().map(only_word).collect::<Result<_>>()?,
                JoinConstraint::Natural => {
                    left.columns.iter().map(|it| it.name.clone()).filter(|it| right.has(it)).collect()
                }
                JoinConstraint::On(_) | JoinConstraint::None => {
                    left = left.beside(&right);
                    self.within(&left, |walk| walk.visit(constraint))?;
                    continue;
                }
            };
            (left, *constraint) = left.joined(&right, &names, shown)?;
        }
        Ok(left)
    }

    fn table(&mut self, table: &mut TableFactor, before: &Scope) -> Result<Scope> {
        let (name, columns, alias) = match table {
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let Some(alias) = alias.take() else { return self.joins(table_with_joins, before) };
                let subquery = select_all_from(table.clone()).into();
                *table = TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None };
                return self.table(table, before);
            }
            TableFactor::Derived { lateral: true, subquery, alias, .. } => {
                (Vec::new(), self.within(before, |walk| walk.subquery(subquery, alias.as_mut()))?, alias)
            }
            TableFactor::Derived { subquery, alias, .. } => {
                (Vec::new(), self.subquery(subquery, alias.as_mut())?, alias)
            }
            TableFactor::Table { args: Some(_), alias, .. } => {
                // A function's alias is also the name of its one column.
                if let Some(alias) = alias.as_mut().filter(|alias| alias.columns.is_empty()) {
                    alias.columns.push(TableAliasColumnDef { name: alias.name.clone(), data_type: None });
                }
                (Vec::new(), vec!["value".into()], alias)
            }
            TableFactor::Table { name, alias, .. } => {
                let named =
                    self.named.iter().rev().find(|(known, _)| only_word(name).is_ok_and(|it| it == *known));
                let columns = named.map(|(_, columns)| columns).or(self.tables.get(name));
                (words_of(name), columns.cloned().unwrap_or_default(), alias)
            }
            _ => return Ok(Scope::default()),
        };
        let called = alias.as_ref().map(|it| &it.name).or(name.last()).map(folded);
        let schema = alias.is_none().then(|| name.iter().rev().nth(1).map_or(PUBLIC.into(), folded));
        // DataFusion knows an outer row's column only by its table's name, which must then mean one table.
        if let Some(called) =
            called.as_ref().filter(|it| self.scopes.iter().any(|scope| scope.table(it).is_some()))
        {
            let name = quoted(&with_suffix(called, self.scopes.len()));
            let columns = alias.take().map(|alias| alias.columns).unwrap_or_default();
            *alias = Some(TableAlias { explicit: true, name, columns, at: None });
        }
        Ok(Scope::of(match alias {
            Some(alias) => {
                Table { called, schema, name: vec![alias.name.clone()], columns: renamed(columns, alias) }
            }
            None => Table { called, schema, name, columns },
        }))
    }
}

fn keys_of(order: Option<&mut OrderBy>) -> Vec<&mut Expr> {
    match order {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => {
            keys.iter_mut().map(|key| &mut key.expr).collect()
        }
        _ => Vec::new(),
    }
}

fn renamed(mut columns: Vec<String>, alias: &TableAlias) -> Vec<String> {
    columns.iter_mut().zip(&alias.columns).for_each(|(name, new)| *name = heading(&folded(&new.name)).into());
    columns
}

fn bare_name(expression: &Expr) -> Option<String> {
    if let Expr::Identifier(name) = expression { Some(folded(name)) } else { None }
}

fn words_of(name: &ObjectName) -> Vec<Ident> {
    name.0.iter().filter_map(ObjectNamePart::as_ident).cloned().collect()
}

fn only_word(name: &ObjectName) -> Result<String> {
    match &name.0[..] {
        [ObjectNamePart::Identifier(word)] => Ok(folded(word)),
        _ => Err(Error::Syntax(format!("USING takes names without a table, and not {name}"))),
    }
}
