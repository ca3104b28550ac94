//! Every function, operator and cast that there is.
//!
//! Each is written here for the types of its arguments, after PostgreSQL's. Where PostgreSQL has an overload
//! that we lack, and a call would fall to another one, that overload is listed as [refused](Catalog::refuse).

/// Adds functions whose result is null if an argument is: `"name"(argument: Type, ...) -> Type = value;`.
///
/// `Integer`, `Moment` and `Any` each stand for several types, and make one function for each of those.
macro_rules! functions {
    ($catalog:ident; $($($name:literal)|+ ($($argument:ident: $takes:ident),*) -> $gives:ident = $value:expr;)*) => {$(
        $catalog.add(&[$($name),+], &[$(functions!(@types $takes)),*], functions!(@types $gives), |arguments| {
            #[allow(unreachable_patterns, unreachable_code)]
            match *arguments {
                _ if arguments.iter().any(Value::is_null) => Ok(Value::Null),
                [$(functions!(@pattern $takes $argument)),*] => Ok(functions!(@value $gives $value)),
                _ => Err(Error::execution("a function was given arguments of other types than it was planned for")),
            }
        });
    )*};
    (@types Integer) => { Type::INTEGERS };
    (@types Moment) => { &[Type::Timestamp, Type::Timestamptz] };
    (@types Any) => { Type::ALL };
    (@types NullableText) => { &[Type::Text] };
    (@types $type:ident) => { &[Type::$type] };
    (@pattern Int4 $name:ident) => { Value::Integer($name) };
    (@pattern Int8 $name:ident) => { Value::Integer($name) };
    (@pattern Moment $name:ident) => { Value::Timestamp($name) | Value::Timestamptz($name) };
    (@pattern Any $name:ident) => { $name };
    (@pattern $type:ident $name:ident) => { Value::$type($name) };
    (@value Int2 $value:expr) => { Value::Integer($value) };
    (@value Int4 $value:expr) => { Value::Integer($value) };
    (@value Int8 $value:expr) => { Value::Integer($value) };
    (@value Moment $value:expr) => { Value::Timestamp($value) };
    (@value Text $value:expr) => { Value::Text($value.into()) };
    (@value Any $value:expr) => { $value };
    (@value NullableText $value:expr) => { $value.map_or(Value::Null, Value::Text) };
    (@value $type:ident $value:expr) => { Value::$type($value) };
}

mod casts;
mod catalog;
mod choices;
mod numbers;
mod patterns;
mod system;
mod texts;
mod times;
mod to_char;

pub use catalog::Function;
pub use system::{DATABASE, PUBLIC_OIDS, TYPES};
pub use texts::SERVER_VERSION;

use catalog::Catalog;
use std::sync::LazyLock;

pub static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    for add in [
        casts::add,
        choices::add,
        numbers::add,
        patterns::add,
        system::add,
        texts::add,
        times::add,
        to_char::add,
    ] {
        add(&mut catalog);
    }
    catalog
});
