//! The names that a `FROM` offers, and what a join with [`USING`](super::using) makes of them.

use super::build::{call, quoted, refuse};
use crate::dialect::forms::MATCHES;
use crate::dialect::headings::folded;
use crate::error::{Error, Result};
use crate::view::PUBLIC;
use datafusion::sql::sqlparser::ast::*;

/// What a `FROM`, or a part of one, offers.
#[derive(Clone, Default)]
pub struct Scope {
    /// Those that need no table before them, in the order of `*`.
    pub columns: Vec<Column>,
    pub tables: Vec<Table>,
    /// Those of the result, in a clause where only DataFusion would see them.
    pub aliases: Vec<String>,
}

#[derive(Clone)]
pub struct Table {
    /// What the query calls it. It has another name if this hides a table further out.
    pub called: Option<String>,
    /// Of a table that has no alias in the query, and so can be named with its schema.
    pub schema: Option<String>,
    /// Empty for a subquery that has none.
    pub name: Vec<Ident>,
    pub columns: Vec<String>,
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    Table(Vec<Ident>),
    Pair(Box<Expr>),
}

/// Which of a pair of columns a join shows.
#[derive(Clone, Copy)]
pub enum Shown {
    Left,
    Right,
    Either,
}

impl Column {
    pub fn is_pair(&self) -> bool {
        matches!(self.origin, Origin::Pair(_))
    }

    pub fn value(&self) -> Result<Expr> {
        match &self.origin {
            Origin::Pair(value) => Ok((**value).clone()),
            Origin::Table(table) => {
                Ok(Expr::CompoundIdentifier([named(table)?, &[quoted(&self.name)]].concat()))
            }
        }
    }

    fn is_of(&self, table: &Table) -> bool {
        matches!(&self.origin, Origin::Table(name) if *name == table.name)
    }
}

impl Table {
    /// Nothing, unless it has exactly one column of this name.
    pub fn identity(&self, column: &str) -> Option<Expr> {
        let is_unique = self.columns.iter().filter(|it| *it == column).count() == 1;
        is_unique.then(|| Expr::CompoundIdentifier([&self.name[..], &[quoted(column)]].concat()))
    }
}

impl Scope {
    pub fn of(table: Table) -> Scope {
        let column = |name: &String| Column { name: name.clone(), origin: Origin::Table(table.name.clone()) };
        Scope {
            columns: table.columns.iter().map(column).collect(),
            tables: vec![table],
            aliases: Vec::new(),
        }
    }

    pub fn beside(&self, right: &Scope) -> Scope {
        Scope {
            columns: [&self.columns[..], &right.columns].concat(),
            tables: [&self.tables[..], &right.tables].concat(),
            aliases: Vec::new(),
        }
    }

    pub fn has(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column.name == name)
    }

    pub fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.called.as_deref() == Some(name))
    }

    /// The same for all the ways to write one column.
    pub fn identity(&self, value: &Expr) -> Option<Expr> {
        match value {
            Expr::Nested(inner) => self.identity(inner),
            Expr::Identifier(name) if self.has(&folded(name)) => {
                self.identity(&self.only(&folded(name)).ok()?.value().ok()?)
            }
            Expr::CompoundIdentifier(words) if let [table @ .., called, column] = &words[..] => {
                let renamed = self.tables.iter().find(|it| it.name.split_last() == Some((called, table)));
                let table = renamed.or(self.table(&folded(called)));
                table.map_or(Some(value.clone()), |table| table.identity(&folded(column)))
            }
            _ => Some(value.clone()),
        }
    }

    /// DataFusion would take two tables of one name, if their columns differ.
    pub fn check_tables(&self) -> Result<()> {
        let names: Vec<Vec<_>> = self.tables.iter().map(|it| it.name.iter().map(folded).collect()).collect();
        let mut called =
            self.tables.iter().enumerate().filter_map(|(at, it)| Some((at, it.called.as_ref()?)));
        match called.find(|&(at, _)| names[..at].contains(&names[at])) {
            Some((_, name)) => {
                Err(Error::Invalid(format!("two tables are named {name}; give one another alias")))
            }
            None => Ok(()),
        }
    }

    /// Whether it is a column of these tables, and not of a query further out.
    pub fn owns(&self, value: &Expr) -> bool {
        match value {
            Expr::Identifier(name) => self.has(&folded(name)),
            Expr::CompoundIdentifier(words) => {
                matches!(&words[..], [.., table, _] if self.table(&folded(table)).is_some())
            }
            _ => false,
        }
    }

    pub fn has_pairs(&self) -> bool {
        self.columns.iter().any(Column::is_pair)
    }

    pub fn only(&self, name: &str) -> Result<&Column> {
        match self.columns.iter().filter(|column| column.name == name).collect::<Vec<_>>()[..] {
            [only] => Ok(only),
            _ => Err(Error::Invalid(format!("each side of USING must have exactly one column {name}"))),
        }
    }

    /// What a join on the columns of these names offers, and its condition.
    pub fn joined(&self, right: &Scope, names: &[String], shown: Shown) -> Result<(Scope, JoinConstraint)> {
        let (mut both, mut pairs, mut conditions) = (self.beside(right), Vec::new(), Vec::new());
        for name in names {
            let (left, right) = (self.only(name)?.value()?, right.only(name)?.value()?);
            let matches = || BinaryOperator::Custom(MATCHES.into());
            let (value, condition) = match shown {
                Shown::Left => (left.clone(), binary(left, matches(), right)),
                Shown::Right => (right.clone(), binary(right, matches(), left)),
                Shown::Either => {
                    (call("coalesce", [left.clone(), right.clone()]), binary(left, BinaryOperator::Eq, right))
                }
            };
            pairs.push(Column { name: name.clone(), origin: Origin::Pair(value.into()) });
            conditions.push(condition);
        }
        both.columns.retain(|column| !names.contains(&column.name));
        both.columns.splice(..0, pairs);
        let all = conditions.into_iter().reduce(|all, next| binary(all, BinaryOperator::And, next));
        Ok((both, JoinConstraint::On(all.unwrap_or(Expr::value(Value::Boolean(true))))))
    }

    /// What `*` stands for.
    pub fn all(&self, show_pair: impl Fn(&str, Expr) -> SelectItem) -> Result<Vec<SelectItem>> {
        let (mut items, mut tables) = (Vec::new(), self.tables.clone());
        for column in &self.columns {
            if column.is_pair() {
                items.push(show_pair(&column.name, column.value()?));
            } else if let Some(position) = tables.iter().position(|table| column.is_of(table)) {
                items.push(self.rest_of(&tables.remove(position))?);
            }
        }
        Ok(items)
    }

    /// Only DataFusion knows what it calls a subquery's columns that have no name.
    fn rest_of(&self, table: &Table) -> Result<SelectItem> {
        let is_paired = |name: &&String| !self.columns.iter().any(|it| it.name == **name && it.is_of(table));
        let paired: Vec<_> = table.columns.iter().filter(is_paired).map(|name| quoted(name).into()).collect();
        let opt_exclude = (!paired.is_empty()).then_some(ExcludeSelectItem::Multiple(paired));
        Ok(SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(named(&table.name)?.to_vec().into()),
            WildcardAdditionalOptions { opt_exclude, ..Default::default() },
        ))
    }
}

fn named(table: &[Ident]) -> Result<&[Ident]> {
    if table.is_empty() {
        Err(refuse("USING beside a subquery without a name", "give it an alias"))
    } else {
        Ok(table)
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

/// A name means the nearest row that has it. DataFusion would look further out if it is ambiguous there. And it
/// would take a table further out for a nearer column of that name.
pub fn pin_name(name: &mut Expr, scopes: &[Scope]) -> Result<()> {
    let mut outwards = scopes.iter().rev();
    match name {
        Expr::Identifier(name) => {
            match outwards.find(|it| it.has(&folded(name)) || it.aliases.contains(&folded(name))) {
                Some(nearest) if !nearest.has(&folded(name)) => Err(refuse(
                    format_args!("use of the result's column {name} in HAVING, or inside a key of GROUP BY"),
                    "repeat its expression, or put a table before the name",
                )),
                Some(nearest) if nearest.only(&folded(name)).is_err() => {
                    Err(Error::Invalid(format!("the column {name} is ambiguous; put its table before it")))
                }
                _ => Ok(()),
            }
        }
        Expr::CompoundIdentifier(words) => {
            let Some(column) = words.pop() else { return Ok(()) };
            if let Some(table) =
                words.last().and_then(|called| outwards.find_map(|it| it.table(&folded(called))))
                && table.columns.iter().filter(|it| **it == folded(&column)).count() > 1
            {
                return Err(Error::Invalid(format!(
                    "a subquery has two columns named {column}; name them apart with AS"
                )));
            }
            pin_table(words, scopes);
            words.push(column);
            Ok(())
        }
        _ => Ok(()),
    }
}

pub fn pin_table(words: &mut Vec<Ident>, scopes: &[Scope]) {
    if let [.., schema, called] = &words[..] {
        let is_meant = |it: &&Table| it.schema == Some(folded(schema)) && it.called == Some(folded(called));
        if let Some(table) = scopes.iter().rev().flat_map(|scope| &scope.tables).find(is_meant)
            && table.name.last().map(folded) != table.called
        {
            *words = table.name.clone();
        }
        return;
    }
    let [called] = &words[..] else { return };
    let (called, mut is_column) = (folded(called), false);
    for scope in scopes.iter().rev() {
        if let Some(table) = scope.table(&called) {
            let schema = (is_column && table.name.len() == 1).then(|| quoted(PUBLIC));
            *words = schema.into_iter().chain(table.name.clone()).collect();
            return;
        }
        is_column |= scope.has(&called);
    }
}
