//! Arithmetic. Nothing wraps, and nothing becomes infinite.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::{Numeric, Rounding, Value, division_by_zero, fit, float};
use crate::error::{Error, Result};

pub fn add(catalog: &mut Catalog) {
    add_integers(catalog);
    add_numerics(catalog);
    add_floats(catalog);
}

fn add_integers(catalog: &mut Catalog) {
    functions! { catalog;
        "+"(a: Integer) -> Integer = a;
        "-"(a: Integer) -> Integer = fit(a.checked_neg(), "int8")?;
        "+"(a: Integer, b: Integer) -> Integer = fit(a.checked_add(b), "int8")?;
        "-"(a: Integer, b: Integer) -> Integer = fit(a.checked_sub(b), "int8")?;
        "*"(a: Integer, b: Integer) -> Integer = fit(a.checked_mul(b), "int8")?;
        "/"(a: Integer, b: Integer) -> Integer = fit(a.checked_div(divisor(b)?), "int8")?;
        "%" | "mod"(a: Integer, b: Integer) -> Integer = a.wrapping_rem(divisor(b)?);
        "abs"(a: Integer) -> Integer = fit(a.checked_abs(), "int8")?;
        "gcd"(a: Int4, b: Int4) -> Int4 = fit(gcd(a, b).checked_abs(), "int4")?;
        "gcd"(a: Int8, b: Int8) -> Int8 = fit(gcd(a, b).checked_abs(), "int8")?;
        "&"(a: Integer, b: Integer) -> Integer = a & b;
        "|"(a: Integer, b: Integer) -> Integer = a | b;
        "#"(a: Integer, b: Integer) -> Integer = a ^ b;
        "<<"(a: Int4, bits: Int4) -> Int4 = ((a as i32) << shift(bits, 32)?).into();
        "<<"(a: Int8, bits: Int4) -> Int8 = a << shift(bits, 64)?;
        ">>"(a: Int4, bits: Int4) -> Int4 = a >> shift(bits, 32)?;
        ">>"(a: Int8, bits: Int4) -> Int8 = a >> shift(bits, 64)?;
    }
    catalog.refuse(&["<<", ">>"], &[&[Type::Int2], &[Type::Int4]], "cast it to int4");
}

fn add_numerics(catalog: &mut Catalog) {
    functions! { catalog;
        "+"(a: Numeric) -> Numeric = a;
        "-"(a: Numeric) -> Numeric = a.negate();
        "+"(a: Numeric, b: Numeric) -> Numeric = a.add(b)?;
        "-"(a: Numeric, b: Numeric) -> Numeric = a.subtract(b)?;
        "*"(a: Numeric, b: Numeric) -> Numeric = a.multiply(b)?;
        "/"(a: Numeric, b: Numeric) -> Numeric = a.divide(b)?;
        "%" | "mod"(a: Numeric, b: Numeric) -> Numeric = a.remainder(b)?;
        "abs"(a: Numeric) -> Numeric = if a.sign() < 0 { a.negate() } else { a };
        "sign"(a: Numeric) -> Numeric = Numeric::from(a.sign());
        "round"(a: Numeric) -> Numeric = a.round(0, Rounding::Nearest)?;
        "round"(a: Numeric, places: Int4) -> Numeric = a.round(places, Rounding::Nearest)?;
        "trunc"(a: Numeric) -> Numeric = a.round(0, Rounding::TowardZero)?;
        "trunc"(a: Numeric, places: Int4) -> Numeric = a.round(places, Rounding::TowardZero)?;
        "round"(a: Integer, places: Int4) -> Numeric = Numeric::from(a).round(places, Rounding::Nearest)?;
        "trunc"(a: Integer, places: Int4) -> Numeric = Numeric::from(a).round(places, Rounding::TowardZero)?;
        "floor"(a: Numeric) -> Numeric = a.round(0, Rounding::Down)?;
        "ceil" | "ceiling"(a: Numeric) -> Numeric = a.round(0, Rounding::Up)?;
        "trim_scale"(a: Numeric) -> Numeric = a.trimmed();
    }
    let numeric: &[Type] = &[Type::Numeric];
    catalog.refuse(&["sqrt", "exp", "ln", "log", "log10"], &[numeric], "cast it to float8, as in x::float8");
    catalog.refuse(&["^", "power", "pow"], &[numeric, numeric], "cast one to float8, as in x::float8");
    catalog.refuse(&["gcd"], &[numeric, numeric], "cast both to int8");
    catalog.refuse(
        &["width_bucket"],
        &[numeric, numeric, numeric, &[Type::Int4]],
        "cast the first to float8",
    );
    catalog.refuse(&["log"], &[numeric, numeric], "write ln(x::float8) / ln(base::float8)");
}

fn add_floats(catalog: &mut Catalog) {
    functions! { catalog;
        "+"(a: Float) -> Float = a;
        "-"(a: Float) -> Float = -a;
        "+"(a: Float, b: Float) -> Float = float::finite(a + b, [a, b])?;
        "-"(a: Float, b: Float) -> Float = float::finite(a - b, [a, b])?;
        "*"(a: Float, b: Float) -> Float = float::scaled(a * b, [a, b])?;
        "/"(a: Float, b: Float) -> Float = float::divide(a, b)?;
        "^" | "power" | "pow"(a: Float, b: Float) -> Float = float::power(a, b)?;
        "abs"(a: Float) -> Float = a.abs();
        "sign"(a: Float) -> Float = f64::from(i8::from(a > 0.0) - i8::from(a < 0.0));
        "round"(a: Float) -> Float = a.round_ties_even();
        // PostgreSQL lacks this one, and wants the cast written out.
        "round"(a: Float, places: Int4) -> Numeric = Numeric::from_float(a)?.round(places, Rounding::Nearest)?;
        "trunc"(a: Float) -> Float = a.trunc();
        "floor"(a: Float) -> Float = a.floor();
        "ceil" | "ceiling"(a: Float) -> Float = a.ceil();
        "sqrt"(a: Float) -> Float = unless(a < 0.0, "square root", a)?.sqrt();
        "exp"(a: Float) -> Float = float::scaled(a.exp(), [a, a])?;
        "ln"(a: Float) -> Float = unless(a <= 0.0, "logarithm", a)?.ln();
        "log" | "log10"(a: Float) -> Float = unless(a <= 0.0, "logarithm", a)?.log10();
        "width_bucket"(a: Float, low: Float, high: Float, count: Int4) -> Int4 = bucket(a, low, high, count)?;
        "pi"() -> Float = std::f64::consts::PI;
    }
}

fn gcd(a: i64, b: i64) -> i64 {
    if b == 0 { a } else { gcd(b, a.wrapping_rem(b)) }
}

fn bucket(value: f64, low: f64, high: f64, count: i64) -> Result<i64> {
    if count < 1 || value.is_nan() || low >= high || !(count as f64 * (high - low)).is_finite() {
        return Err(Error::execution("width_bucket takes a number, two rising bounds and a positive count"));
    }
    Ok(match value {
        _ if value < low => 0,
        _ if value >= high => count + 1,
        _ => (count as f64 * (value - low) / (high - low) + 1.0) as i64,
    })
}

fn divisor(integer: i64) -> Result<i64> {
    if integer == 0 { Err(division_by_zero()) } else { Ok(integer) }
}

/// What PostgreSQL does beyond the width depends on its processor.
fn shift(bits: i64, width: i64) -> Result<i64> {
    fit((0..width).contains(&bits).then_some(bits), "shift")
}

fn unless(is_undefined: bool, what: &str, argument: f64) -> Result<f64> {
    if is_undefined { Err(Error::Execution(format!("{argument} has no {what}"))) } else { Ok(argument) }
}
