//! Declaring tables. One declaration gives their checkpoints, deltas, digests, SQL columns and reference.

use crate::scan::{Cursor, Rows};
use crate::{Array, Fold, Persist, Portion, Shared, Table, Tree};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::iter;
use tablestack_schema::{Cell, Column};
use tablestack_wire::Since;

/// A group of tables. It is declared as a struct, whose doc comments become the reference.
///
/// ```
/// use serde::{Deserialize, Serialize};
/// use tablestack_tables::{Row, Tables, Tree, catalog};
///
/// #[derive(Clone, Serialize, Deserialize, Row)]
/// struct Account {
///     /// In cents.
///     balance: i64,
/// }
///
/// /// The bank's totals.
/// #[derive(Clone, Default, Tables)]
/// struct Bank {
///     /// One row for each open account.
///     #[table(key(holder))]
///     accounts: Tree<String, Account>,
///     /// What was paid in or out.
///     #[table(key(holder, number), value(amount))]
///     entries: Tree<(String, u64), i64>,
///     /// How many transfers there have been.
///     transfers: u64,
/// }
///
/// let tables = catalog([&Bank::default() as _]).unwrap();
/// assert_eq!(tables.iter().map(|table| table.name).collect::<Vec<_>>(), ["bank", "accounts", "entries"]);
/// ```
///
/// | on a field | it is |
/// | --- | --- |
/// | `#[table(key(a))]` | a [`Tree`] or an [`Array`]. Its columns are the key, and then those of its value, a [`Row`](crate::Row) |
/// | `#[tables]` | a nested group, whose tables keep their own names |
/// | `#[tables(key(a))]` | a `BTreeMap` of groups, which may be [`Shared`]. Each of their tables has the key's columns first |
/// | `#[scratch]` | not stored and not shown. A load and a delta leave it as it is |
/// | none of those | a *variable*, which is small, and is written whole every time |
/// | also `#[since(12)]` | new in that [format](tablestack_wire::format). From older data, it is loaded as its default |
///
/// | in `#[table(...)]` | means |
/// | --- | --- |
/// | `name = "a"` | The table is not named after its field. Fields with one name and the same columns are one table |
/// | `key(a, b)` | The key is a tuple, with a column for each part |
/// | `key(..)`, `key(.., b)` | The key, or that part of it, is a `Row` |
/// | `value(a)`, `value(a, b)` | The value is no `Row`, and its columns are named as a key's are |
/// | `secret(a)` | The value is one column, which is masked |
/// | `filter = Task::exists` | Only values that pass are shown. It hides the defaults with which an array fills its pages |
///
/// A group's variables are the columns of a table with one row, and take `#[column(...)]` as a row's fields do. That table
/// is named after the struct, in snake case, unless the struct has `#[variables(name = "a")]`.
///
/// The functions here are for derived code. Use [`catalog`](crate::catalog) and [`scan`](crate::AnyTables::scan).
pub trait Tables: Persist + Serialize + Sync {
    /// A table for the variables, if there are any, and then those of each field.
    fn declared() -> Vec<Table>;

    fn has(table: &str) -> bool;

    /// It is no method, so that it hides none of a [`Shared`] group's own.
    fn rows<'a>(group: &'a Self, cursor: Cursor<'a>) -> Rows<'a>;
}

impl<T: Fold + Tables + Send> Tables for Shared<T>
where
    T::Summary: Send + Sync,
{
    fn declared() -> Vec<Table> {
        T::declared()
    }

    fn has(table: &str) -> bool {
        T::has(table)
    }

    fn rows<'a>(group: &'a Self, cursor: Cursor<'a>) -> Rows<'a> {
        match group.open() {
            Some(tables) => T::rows(tables, cursor),
            None => cursor.folded(group),
        }
    }
}

/// What `#[table]` can be put on.
pub trait Stored {
    type Key;
    type Value;

    fn rows(&self, portion: Portion) -> impl Iterator<Item = (impl Borrow<Self::Key>, &Self::Value)> + Send;
}

impl<K: Ord + Clone + Send + Sync, V: Send + Sync, const PINNED: usize> Stored for Tree<K, V, PINNED> {
    type Key = K;
    type Value = V;

    fn rows(&self, portion: Portion) -> impl Iterator<Item = (impl Borrow<K>, &V)> + Send {
        self.window(portion).iter().map(|(key, value)| (key, value))
    }
}

impl<V: Send + Sync> Stored for Array<V> {
    type Key = u32;
    type Value = V;

    fn rows(&self, portion: Portion) -> impl Iterator<Item = (impl Borrow<u32>, &V)> + Send {
        self.iter_portion(portion)
    }
}

/// What `#[tables(key(...))]` can be put on. It names the types behind an alias.
pub trait Keyed {
    type Key;
    type Group;
}

impl<K, G> Keyed for BTreeMap<K, G> {
    type Key = K;
    type Group = G;
}

/// A variable that has `#[since(VERSION)]`.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize", deserialize = "T: Deserialize<'de> + Default"))]
pub struct Added<const VERSION: u8, T>(#[serde(with = "Since::<VERSION>")] pub T);

/// A variable that has `#[dropped]`.
#[derive(Serialize, Deserialize)]
#[serde(bound(serialize = "T: Serialize"))]
pub struct Dropped<T>(#[serde(serialize_with = "tablestack_wire::format::dropped")] pub T);

/// The tables of keyed groups, each with the key's columns first.
pub fn keyed_by(key: &[Column], tables: Vec<Table>) -> Vec<Table> {
    tables.into_iter().map(|table| Table { columns: [key, &table.columns].concat(), ..table }).collect()
}

/// Names the type at one position of a tuple.
#[diagnostic::on_unimplemented(message = "`{Self}` is not a tuple of {LEN} parts, but that many are named")]
pub trait Tuple<const POSITION: usize, const LEN: usize> {
    type Part;
}

macro_rules! tuple {
    ($len:literal: $($position:literal $part:ident),+) => {
        tuple!(@each $len, ($($part),+), $($position $part),+);
    };
    (@each $len:literal, $parts:tt, $($position:literal $part:ident),+) => {
        $(tuple!(@one $len, $parts, $position $part);)+
    };
    (@one $len:literal, ($($parts:ident),+), $position:literal $part:ident) => {
        impl<$($parts),+> Tuple<$position, $len> for ($($parts),+) {
            type Part = $part;
        }
    };
}

tuple!(2: 0 A, 1 B);
tuple!(3: 0 A, 1 B, 2 C);
tuple!(4: 0 A, 1 B, 2 C, 3 D);
tuple!(5: 0 A, 1 B, 2 C, 3 D, 4 E);
tuple!(6: 0 A, 1 B, 2 C, 3 D, 4 E, 5 F);

/// How a scan enters each kind of field.
impl<'a> Cursor<'a> {
    pub fn stored<S: Stored>(
        &self,
        table: &'a S,
        is_row: fn(&S::Value) -> bool,
        cell: fn(&S::Key, &S::Value, usize) -> Cell,
    ) -> Rows<'a> {
        let cursor = self.clone();
        let rows = table.rows(self.scan.portion).filter(move |(_, value)| is_row(value));
        Box::new(rows.filter_map(move |(key, value)| cursor.row(|column| cell(key.borrow(), value, column))))
    }

    pub fn keyed<K: Sync, G: Tables>(
        &self,
        groups: &'a BTreeMap<K, G>,
        key_width: usize,
        key_cell: fn(&K, usize) -> Cell,
    ) -> Rows<'a> {
        let outer = self.clone();
        let rows = groups.iter().enumerate().filter_map(move |(position, (key, group))| {
            let mut inner = outer.clone();
            inner.keys.extend((0..key_width).map(|column| key_cell(key, column)));
            inner.scan.portion = outer.scan.portion.rotated(position);
            inner.has_wanted_keys().then(|| G::rows(group, inner))
        });
        Box::new(rows.flatten())
    }

    /// A folded group is one page, which only one portion should have to unfold.
    fn folded<T: Fold + Tables>(mut self, group: &'a Shared<T>) -> Rows<'a> {
        if !self.has_single_page() {
            return Box::new(iter::empty());
        }
        self.scan.portion = Portion::WHOLE;
        T::rows(group, self)
    }
}
