//! A group in checkpoints, deltas and digests.
//!
//! The variables are written whole, as one page. The tables follow in the order of their declaration. The format of
//! that first page says which tables there are.

use crate::group::{Group, Member, Role};
use proc_macro2::TokenStream;
use quote::quote;

pub fn persist(group: &Group) -> TokenStream {
    let variables = group.members(|role| matches!(role, Role::Variable(_)));
    let tables = group.members(|role| matches!(role, Role::Table(_) | Role::Nested | Role::Keyed(_)));
    let writing = writing(&variables, &tables);
    let reading = reading(&variables, &tables, &group.members(|role| matches!(role, Role::Scratch)));
    group.implement(quote!(::tablestack_tables::Persist), quote!(#writing #reading))
}

fn writing(variables: &[&Member], tables: &[&Member]) -> TokenStream {
    let ours = quote!(::tablestack_tables);
    let borrowed = nested_pairs(variables, |name| quote!(&self.#name));
    let exists = exist_in(quote!(#ours::derived::Format::in_force()), tables);
    let tables: Vec<_> = tables.iter().map(|table| table.name()).collect();
    quote! {
        fn save(&self, sink: &mut dyn #ours::Sink) {
            #ours::save_value(&#borrowed, sink);
            #(if #exists { #ours::Persist::save(&self.#tables, sink); })*
        }

        fn diff(&self, earlier: &Self, delta: &mut #ours::DeltaWriter) {
            delta.put_value(&#borrowed);
            #(if #exists { #ours::Persist::diff(&self.#tables, &earlier.#tables, delta); })*
        }

        fn pack(&mut self, sweep: &mut #ours::Sweep) {
            #(#ours::Persist::pack(&mut self.#tables, sweep);)*
        }

        fn sample(&self, sampler: &mut #ours::Sampler) {
            sampler.take_value(&#borrowed);
            #(if #exists { #ours::Persist::sample(&self.#tables, sampler); })*
        }
    }
}

/// Its own names begin with underscores, since a variable may be called `source`, `delta` or `format`.
fn reading(variables: &[&Member], tables: &[&Member], scratch: &[&Member]) -> TokenStream {
    let ours = quote!(::tablestack_tables);
    let result = quote!(::std::result::Result);
    let bound = nested_pairs(variables, |name| quote!(#name));
    let exists = exist_in(quote!(__format), tables);
    let [variables, tables, scratch] =
        [variables, tables, scratch].map(|members| members.iter().map(|it| it.name()).collect::<Vec<_>>());
    quote! {
        fn load(&mut self, __source: &mut dyn #ours::Source) -> #result<(), #ours::LoadError> {
            let (#bound, __format) = #ours::derived::load_with_format(__source)?;
            #(self.#variables = #variables;)*
            #(if #exists { #ours::Persist::load(&mut self.#tables, __source)?; })*
            #result::Ok(())
        }

        fn with_delta(&self, __delta: &mut #ours::Delta) -> #result<Self, #ours::LoadError> {
            let (#bound, __format) = __delta.take_with_format()?;
            #result::Ok(Self {
                #(#variables,)*
                #(#tables: match #exists {
                    true => #ours::Persist::with_delta(&self.#tables, __delta)?,
                    false => ::std::clone::Clone::clone(&self.#tables),
                },)*
                #(#scratch: ::std::clone::Clone::clone(&self.#scratch),)*
            })
        }
    }
}

pub fn serialize(group: &Group) -> TokenStream {
    let stored = group.members(|role| !matches!(role, Role::Scratch));
    let names = stored.iter().map(|member| member.name().to_string());
    let fields = stored.iter().map(|member| versioned(member, |name| quote!(&self.#name)));
    let count = stored.len();
    let name = group.input.ident.to_string();

    let serde = quote!(::tablestack_tables::schema::derived::serde);
    let items = quote! {
        fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::std::result::Result<__S::Ok, __S::Error> {
            let mut fields = to.serialize_struct(#name, #count)?;
            #(#serde::ser::SerializeStruct::serialize_field(&mut fields, #names, &#fields)?;)*
            #serde::ser::SerializeStruct::end(fields)
        }
    };
    group.implement(quote!(#serde::Serialize), items)
}

/// For each member, an expression for whether that format has it.
fn exist_in(format: TokenStream, members: &[&Member]) -> Vec<TokenStream> {
    let exists = |member: &&Member| match &member.since {
        Some(version) => quote!(#format.has::<#version>()),
        None if member.is_dropped => quote!(#format != ::tablestack_tables::derived::Format::HANDOVER),
        None => quote!(true),
    };
    members.iter().map(exists).collect()
}

/// An expression or a pattern for a member, which is wrapped if only some formats have it.
fn versioned(member: &Member, plain: fn(&syn::Ident) -> TokenStream) -> TokenStream {
    let plain = plain(member.name());
    match &member.since {
        Some(version) => quote!(::tablestack_tables::derived::Added::<#version, _>(#plain)),
        None if member.is_dropped => quote!(::tablestack_tables::derived::Dropped(#plain)),
        None => plain,
    }
}

/// `(a, (b, ()))`, which is encoded like `(a, b)`. Serde knows no tuple of more than 16 parts.
fn nested_pairs(members: &[&Member], plain: fn(&syn::Ident) -> TokenStream) -> TokenStream {
    let parts = members.iter().map(|member| versioned(member, plain));
    parts.rfold(quote!(()), |rest, part| quote!((#part, #rest)))
}
