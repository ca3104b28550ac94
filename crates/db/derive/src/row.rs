//! `#[derive(Row)]`.

use crate::columns::{Columns, Source, fields_of};
use proc_macro2::TokenStream;
use quote::quote;
use syn::{DeriveInput, Result, WherePredicate, parse_quote};

pub fn derive(input: &DeriveInput) -> Result<TokenStream> {
    let sources = fields_of(input)?.filter_map(|field| Source::of_field(field).transpose());
    let sources = sources.collect::<Result<Vec<_>>>()?;
    let columns = Columns { schema: quote!(::tablestack_schema), sources: &sources };

    let mut generics = input.generics.clone();
    if !generics.params.is_empty() {
        let bounds = columns.bounds().map(|bound| -> WherePredicate { parse_quote!(#bound) });
        generics.make_where_clause().predicates.extend(bounds);
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();

    let name = &input.ident;
    let width = columns.width();
    let list = columns.list();
    let cell = columns.cell();
    Ok(quote! {
        #[automatically_derived]
        impl #parameters ::tablestack_schema::Row for #name #arguments #bounds {
            const WIDTH: usize = #width;

            fn columns() -> ::std::vec::Vec<::tablestack_schema::Column> {
                #list
            }

            fn cell(&self, column: usize) -> ::tablestack_schema::Cell {
                let row = self;
                #cell
            }
        }
    })
}
