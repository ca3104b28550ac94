//! The macros that declare rows and groups of tables. The crates that export them teach their use:
//! `tablestack-schema` for `Row`, and `tablestack-tables` for `Tables` and `FrozenTables`.
//!
//! The modules, from the bottom up: `columns`, `row`, `group`, `storage` and `tables`.

mod columns;
mod group;
mod row;
mod storage;
mod tables;

use proc_macro::TokenStream;
use syn::{DeriveInput, Error, parse_macro_input};

#[proc_macro_derive(Row, attributes(column))]
pub fn derive_row(input: TokenStream) -> TokenStream {
    row::derive(&parse_macro_input!(input as DeriveInput)).unwrap_or_else(Error::into_compile_error).into()
}

#[proc_macro_derive(Tables, attributes(table, tables, scratch, variables, column, since))]
pub fn derive_tables(input: TokenStream) -> TokenStream {
    let input = parse_macro_input!(input as DeriveInput);
    let derived = group::Group::parse(&input).map(|group| {
        [storage::persist(&group), storage::serialize(&group), tables::tables(&group)].into_iter().collect()
    });
    derived.unwrap_or_else(Error::into_compile_error).into()
}

/// Tables of an older format, which are loaded, saved and handed over, and which SQL never sees. `#[table]` marks a table
/// or a nested group. `#[dropped]` marks a member that the live tables no longer have.
#[proc_macro_derive(FrozenTables, attributes(table, scratch, dropped))]
pub fn derive_frozen_tables(input: TokenStream) -> TokenStream {
    let input = parse_macro_input!(input as DeriveInput);
    let derived = group::Group::frozen(&input)
        .map(|group| [storage::persist(&group), storage::serialize(&group)].into_iter().collect());
    derived.unwrap_or_else(Error::into_compile_error).into()
}
