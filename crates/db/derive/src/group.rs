//! Parsing the declaration of a group of tables.

use crate::columns::{Shown, Source, doc_of, fields_of, name_of, named};
use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::parse::ParseStream;
use syn::{
    Attribute, DeriveInput, Error, Expr, Field, Ident, Index, LitInt, LitStr, Meta, Result, Token,
    parenthesized,
};

const KEY_DOC: &str = "Part of the key.";
const VALUE_DOC: &str = "Part of the value.";

pub struct Group<'a> {
    pub input: &'a DeriveInput,
    /// The name of the table of its variables.
    pub name: String,
    pub members: Vec<Member<'a>>,
}

pub struct Member<'a> {
    pub field: &'a Field,
    pub role: Role,
    /// The version of the format that added it.
    pub since: Option<LitInt>,
    /// Whether a frozen group leaves it out when it hands its rows over.
    pub is_dropped: bool,
}

pub enum Role {
    Variable(Source),
    Table(Table),
    Nested,
    /// A map of groups, with the columns of its key.
    Keyed(Vec<Source>),
    Scratch,
}

pub struct Table {
    pub name: String,
    /// They borrow from `key` and `value`.
    pub sources: Vec<Source>,
    /// A function that says whether a value is a row.
    pub filter: Option<Expr>,
}

impl<'a> Group<'a> {
    pub fn parse(input: &'a DeriveInput) -> Result<Self> {
        let mut name = input.ident.unraw().to_string().to_snake_case();
        for attribute in named(&input.attrs, "variables") {
            attribute.parse_nested_meta(|option| {
                if !option.path.is_ident("name") {
                    return Err(option.error("expected `name`"));
                }
                name = option.value()?.parse::<LitStr>()?.value();
                Ok(())
            })?;
        }
        let members = fields_of(input)?.map(Member::parse);
        Ok(Group { input, name, members: members.collect::<Result<_>>()? })
    }

    /// A group that has no columns, so that a table is no different from a nested group.
    pub fn frozen(input: &'a DeriveInput) -> Result<Self> {
        let member = |field: &'a Field| {
            let has = |attribute| named(&field.attrs, attribute).next().is_some();
            let role = if has("table") { Role::Nested } else { Role::parse(field)? };
            Ok(Member { field, role, since: None, is_dropped: has("dropped") })
        };
        Ok(Group {
            input,
            name: String::new(),
            members: fields_of(input)?.map(member).collect::<Result<_>>()?,
        })
    }

    /// The members that have such a role.
    pub fn members(&self, is_wanted: fn(&Role) -> bool) -> Vec<&Member<'a>> {
        self.members.iter().filter(|member| is_wanted(&member.role)).collect()
    }

    pub fn doc(&self) -> String {
        doc_of(&self.input.attrs)
    }

    /// Implements a trait for the group.
    pub fn implement(&self, name: TokenStream, items: TokenStream) -> TokenStream {
        let group = &self.input.ident;
        let (parameters, arguments, bounds) = self.input.generics.split_for_impl();
        quote!(#[automatically_derived] impl #parameters #name for #group #arguments #bounds { #items })
    }
}

impl<'a> Member<'a> {
    fn parse(field: &'a Field) -> Result<Self> {
        let since = named(&field.attrs, "since").next().map(Attribute::parse_args).transpose()?;
        Ok(Member { field, role: Role::parse(field)?, since, is_dropped: false })
    }

    pub fn name(&self) -> &'a Ident {
        self.field.ident.as_ref().expect("the fields are named")
    }
}

impl Role {
    fn parse(field: &Field) -> Result<Role> {
        let is = |attribute: &Attribute, name: &str| attribute.path().is_ident(name);
        let is_ours =
            |it: &&Attribute| ["table", "tables", "scratch", "column"].iter().any(|name| is(it, name));
        match field.attrs.iter().filter(is_ours).collect::<Vec<_>>()[..] {
            [attribute] if is(attribute, "table") => Table::parse(field, attribute).map(Role::Table),
            [attribute] if is(attribute, "tables") => Role::parse_nested(field, attribute),
            [attribute] if is(attribute, "scratch") => Ok(Role::Scratch),
            [] | [_] => Ok(Source::of_field(field)?.map_or(Role::Scratch, Role::Variable)),
            [_, second, ..] => Err(Error::new_spanned(
                second,
                "a field takes one of `table`, `tables`, `scratch` and `column`",
            )),
        }
    }

    fn parse_nested(field: &Field, attribute: &Attribute) -> Result<Role> {
        if let Meta::Path(_) = attribute.meta {
            return Ok(Role::Nested);
        }
        let ty = &field.ty;
        let key = Whole::key(quote!(<#ty as ::tablestack_tables::derived::Keyed>::Key));
        let mut sources = Vec::new();
        attribute.parse_nested_meta(|option| {
            if !option.path.is_ident("key") {
                return Err(option.error("expected `key`"));
            }
            sources = key.parse_parts(&option)?;
            Ok(())
        })?;
        Ok(Role::Keyed(sources))
    }
}

impl Table {
    fn parse(field: &Field, attribute: &Attribute) -> Result<Table> {
        let ty = &field.ty;
        let key = Whole::key(quote!(<#ty as ::tablestack_tables::derived::Stored>::Key));
        let value = Whole::value(quote!(<#ty as ::tablestack_tables::derived::Stored>::Value));

        let mut table = Table { name: name_of(field), sources: Vec::new(), filter: None };
        let mut values = vec![value.source(None)];
        attribute.parse_nested_meta(|option| {
            match option.path.require_ident()?.to_string().as_str() {
                "name" => table.name = option.value()?.parse::<LitStr>()?.value(),
                "filter" => table.filter = Some(option.value()?.parse()?),
                "key" => table.sources = key.parse_parts(&option)?,
                "value" => values = value.parse_parts(&option)?,
                "secret" => values = value.parse_parts(&option)?.into_iter().map(masked).collect(),
                _ => return Err(option.error("expected `name`, `key`, `value`, `secret` or `filter`")),
            }
            Ok(())
        })?;
        if table.sources.is_empty() {
            return Err(Error::new_spanned(attribute, "name the key's columns, as in `key(job, number)`"));
        }
        table.sources.append(&mut values);
        Ok(table)
    }
}

fn masked(source: Source) -> Source {
    Source { shown: Shown::Secret, ..source }
}

/// A key or a value, which may be a tuple of parts.
struct Whole {
    ty: TokenStream,
    access: TokenStream,
    doc: &'static str,
}

impl Whole {
    fn key(ty: TokenStream) -> Whole {
        Whole { ty, access: quote!(key), doc: KEY_DOC }
    }

    fn value(ty: TokenStream) -> Whole {
        Whole { ty, access: quote!(value), doc: VALUE_DOC }
    }

    /// Parses a list such as `(job, ..)`.
    fn parse_parts(&self, option: &ParseNestedMeta) -> Result<Vec<Source>> {
        let list;
        parenthesized!(list in option.input);
        let names = list.parse_terminated(parse_name, Token![,])?;
        match names.len() {
            0 => Err(option.error("expected a name or `..` for each part")),
            1 => Ok(vec![self.source(names[0].as_ref())]),
            count => Ok((0..count).map(|at| self.part(at, count).source(names[at].as_ref())).collect()),
        }
    }

    fn part(&self, position: usize, count: usize) -> Whole {
        let Whole { ty, access, doc } = self;
        let index = Index::from(position);
        let ty = quote!(<#ty as ::tablestack_tables::derived::Tuple<#position, #count>>::Part);
        Whole { ty, access: quote!(&#access.#index), doc }
    }

    /// One column of that name. Without a name it is a row, and is flattened.
    fn source(&self, name: Option<&Ident>) -> Source {
        Source {
            name: name.map(|name| name.unraw().to_string()).unwrap_or_default(),
            doc: self.doc.into(),
            ty: self.ty.clone(),
            access: self.access.clone(),
            shown: if name.is_some() { Shown::Plain } else { Shown::Flattened },
        }
    }
}

/// A column's name, or `None` for `..`.
fn parse_name(input: ParseStream) -> Result<Option<Ident>> {
    match input.parse::<Option<Token![..]>>()? {
        Some(_) => Ok(None),
        None => Ident::parse_any(input).map(Some),
    }
}
