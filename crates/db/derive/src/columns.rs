//! Where columns come from, and the code that lists and computes them. Rows, keys and variables all share it.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Data, DeriveInput, Error, Expr, ExprLit, Field, Fields, Ident, Lit, LitStr, Meta, Path,
    Result, Token,
};

/// A field, or a part of a key or a value.
#[derive(Clone)]
pub struct Source {
    pub name: String,
    pub doc: String,
    pub ty: TokenStream,
    /// An expression that borrows it.
    pub access: TokenStream,
    pub shown: Shown,
}

#[derive(Clone)]
pub enum Shown {
    Plain,
    /// Through the module that `#[serde(with)]` names.
    With(Path),
    Flattened,
    Secret,
}

impl Source {
    /// The field of a struct that is called `row`. None, if serde skips it.
    pub fn of_field(field: &Field) -> Result<Option<Source>> {
        let mut shown = Shown::Plain;
        for option in serde_options(field)? {
            if option.path().is_ident("skip") || option.path().is_ident("skip_serializing") {
                return Ok(None);
            }
            if option.path().is_ident("with") {
                let module: LitStr = syn::parse2(option.require_name_value()?.value.to_token_stream())?;
                shown = Shown::With(module.parse()?);
            }
        }
        let mut options = named(&field.attrs, "column");
        if let Some(attribute) = options.next() {
            shown = match attribute.parse_args::<Ident>() {
                Ok(option) if option == "flatten" => Shown::Flattened,
                Ok(option) if option == "secret" => Shown::Secret,
                _ => return Err(Error::new_spanned(attribute, "expected either `flatten` or `secret`")),
            };
        }
        if let Some(second) = options.next() {
            return Err(Error::new_spanned(second, "a field takes one `column` attribute"));
        }
        let ident = &field.ident;
        Ok(Some(Source {
            name: name_of(field),
            doc: doc_of(&field.attrs),
            ty: field.ty.to_token_stream(),
            access: quote!(&row.#ident),
            shown,
        }))
    }
}

/// Generates code for a run of columns.
pub struct Columns<'a> {
    /// The path of the schema crate.
    pub schema: TokenStream,
    pub sources: &'a [Source],
}

impl Columns<'_> {
    /// An expression for how many there are.
    pub fn width(&self) -> TokenStream {
        let widths = self.sources.iter().map(|source| self.width_of(source));
        quote!(0usize #(+ #widths)*)
    }

    /// An expression for their `Vec<Column>`.
    pub fn list(&self) -> TokenStream {
        let schema = &self.schema;
        let lists = self.sources.iter().map(|Source { name, doc, ty, shown, .. }| {
            let kind = match shown {
                Shown::Flattened => return quote!(<#ty as #schema::Row>::columns()),
                Shown::Plain => quote!(#schema::Kind::of::<#ty>()),
                Shown::With(module) => quote!(#schema::Kind::read_by::<#ty>(#module::deserialize)),
                Shown::Secret => quote!(#schema::Kind::Text),
            };
            quote!([#schema::Column { name: #name, kind: #kind, doc: #doc }])
        });
        quote!(::std::iter::empty::<#schema::Column>() #(.chain(#lists))* .collect::<::std::vec::Vec<_>>())
    }

    /// The body of a function that returns the cell at position `column`.
    pub fn cell(&self) -> TokenStream {
        let schema = &self.schema;
        let steps = self.sources.iter().map(|source @ Source { ty, access, shown, .. }| {
            let cell = match shown {
                Shown::Flattened => quote!(<#ty as #schema::Row>::cell(#access, column)),
                Shown::Plain => quote!(#schema::Cell::of(#access)),
                Shown::With(module) => quote!(#schema::Cell::written_by(|to| #module::serialize(#access, to))),
                Shown::Secret => quote!({ let _ = #access; #schema::Cell::secret() }),
            };
            let width = self.width_of(source);
            quote!(let ::std::option::Option::Some(column) = column.checked_sub(#width) else { return #cell };)
        });
        quote!(#(#steps)* ::std::panic!("the column is {column} beyond the row's end"))
    }

    /// What the sources' types must implement.
    pub fn bounds(&self) -> impl Iterator<Item = TokenStream> {
        let schema = &self.schema;
        let serde = quote!(#schema::derived::serde);
        self.sources.iter().filter_map(move |Source { ty, shown, .. }| match shown {
            Shown::Flattened => Some(quote!(#ty: #schema::Row)),
            Shown::Plain => Some(quote!(#ty: #serde::Serialize + #serde::de::DeserializeOwned)),
            Shown::With(_) | Shown::Secret => None,
        })
    }

    fn width_of(&self, Source { ty, shown, .. }: &Source) -> TokenStream {
        let schema = &self.schema;
        if let Shown::Flattened = shown { quote!(<#ty as #schema::Row>::WIDTH) } else { quote!(1) }
    }
}

pub fn fields_of(input: &DeriveInput) -> Result<impl Iterator<Item = &Field>> {
    match &input.data {
        Data::Struct(data) if !matches!(data.fields, Fields::Unnamed(_)) => Ok(data.fields.iter()),
        _ => Err(Error::new_spanned(&input.ident, "expected a struct with named fields")),
    }
}

pub fn name_of(field: &Field) -> String {
    field.ident.as_ref().expect("the fields are named").unraw().to_string()
}

/// A doc comment, as one line.
pub fn doc_of(attributes: &[Attribute]) -> String {
    let lines = named(attributes, "doc").filter_map(|doc| match &doc.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
        _ => None,
    });
    lines.collect::<Vec<_>>().join(" ").split_whitespace().collect::<Vec<_>>().join(" ")
}

pub fn named<'a>(attributes: &'a [Attribute], name: &'a str) -> impl Iterator<Item = &'a Attribute> {
    attributes.iter().filter(move |attribute| attribute.path().is_ident(name))
}

fn serde_options(field: &Field) -> Result<Vec<Meta>> {
    let mut options = Vec::new();
    for attribute in named(&field.attrs, "serde") {
        options.extend(attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)?);
    }
    Ok(options)
}
