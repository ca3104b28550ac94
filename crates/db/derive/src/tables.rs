//! A group in the catalog and in scans.

use crate::columns::{Columns, Source, doc_of};
use crate::group::{Group, Member, Role, Table};
use proc_macro2::TokenStream;
use quote::quote;

/// What one member adds to each function of the trait.
struct Entry {
    /// An expression for its tables.
    declared: TokenStream,
    /// Whether `table` is one of those.
    has: TokenStream,
    /// An expression for its rows of that table.
    rows: TokenStream,
}

pub fn tables(group: &Group) -> TokenStream {
    let entries: Vec<Entry> =
        variables(group).into_iter().chain(group.members.iter().filter_map(entry)).collect();
    let declared = entries.iter().map(|entry| &entry.declared);
    let has: Vec<_> = entries.iter().map(|entry| &entry.has).collect();
    let rows = entries.iter().map(|entry| &entry.rows);

    let ours = quote!(::tablestack_tables);
    let items = quote! {
        fn declared() -> ::std::vec::Vec<#ours::Table> {
            ::std::iter::empty() #(.chain(#declared))* .collect()
        }

        fn has(table: &str) -> bool {
            false #(|| #has)*
        }

        fn rows<'scan>(group: &'scan Self, cursor: #ours::derived::Cursor<'scan>) -> #ours::Rows<'scan> {
            let table = cursor.table();
            let mut found = ::std::vec::Vec::<#ours::Rows<'scan>>::new();
            #(if #has { found.push(#rows); })*
            #ours::derived::concatenate(found)
        }
    };
    group.implement(quote!(#ours::Tables), items)
}

fn variables(group: &Group) -> Option<Entry> {
    let sources = group.members.iter().filter_map(|member| match &member.role {
        Role::Variable(source) => Some(source.clone()),
        _ => None,
    });
    let sources: Vec<Source> = sources.collect();
    let cell = columns(&sources).cell();
    let rows = quote!(cursor.variables(group, |row, column| { #cell }));
    (!sources.is_empty()).then(|| one_table(&group.name, &group.doc(), &sources, rows))
}

fn entry(Member { field, role, .. }: &Member) -> Option<Entry> {
    let ident = &field.ident;
    let ty = &field.ty;
    let ours = quote!(::tablestack_tables);
    match role {
        Role::Variable(_) | Role::Scratch => None,
        Role::Table(Table { name, sources, filter }) => {
            let cell = columns(sources).cell();
            let filter = filter.as_ref().map_or(quote!(|_| true), |filter| quote!(#filter));
            let rows = quote!(cursor.stored(&group.#ident, #filter, |key, value, column| { #cell }));
            Some(one_table(name, &doc_of(&field.attrs), sources, rows))
        }
        Role::Nested => Some(Entry {
            declared: quote!(<#ty as #ours::Tables>::declared()),
            has: quote!(<#ty as #ours::Tables>::has(table)),
            rows: quote!(#ours::Tables::rows(&group.#ident, cursor.clone())),
        }),
        Role::Keyed(sources) => {
            let inner = quote!(<<#ty as #ours::derived::Keyed>::Group as #ours::Tables>);
            let key = columns(sources);
            let list = key.list();
            let width = key.width();
            let cell = key.cell();
            Some(Entry {
                declared: quote!(#ours::derived::keyed_by(&#list, #inner::declared())),
                has: quote!(#inner::has(table)),
                rows: quote!(cursor.keyed(&group.#ident, #width, |key, column| { #cell })),
            })
        }
    }
}

fn one_table(name: &str, doc: &str, sources: &[Source], rows: TokenStream) -> Entry {
    let list = columns(sources).list();
    let declared = quote!([::tablestack_tables::Table { name: #name, doc: #doc, columns: #list }]);
    Entry { declared, has: quote!(table == #name), rows }
}

fn columns(sources: &[Source]) -> Columns<'_> {
    Columns { schema: quote!(::tablestack_tables::schema), sources }
}
