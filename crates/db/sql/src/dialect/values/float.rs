//! `double precision`, which in PostgreSQL neither overflows nor underflows in silence.

use super::errors::{division_by_zero, out_of_range, unreadable};
use crate::error::{Error, Result};
use datafusion::arrow::datatypes::i256;
use std::fmt;

/// One zero, and one NaN, which is above all else.
pub fn canonical(float: f64) -> f64 {
    if float.is_nan() { f64::NAN.copysign(1.0) } else { float + 0.0 }
}

/// Refuses an infinity that came from finite arguments.
pub fn finite(result: f64, arguments: [f64; 2]) -> Result<f64> {
    let overflows = result.is_infinite() && arguments.iter().all(|argument| argument.is_finite());
    if overflows { Err(out_of_range("float8")) } else { Ok(result) }
}

/// Also refuses a zero that came from finite arguments that are not zero.
pub fn scaled(result: f64, arguments: [f64; 2]) -> Result<f64> {
    let underflows =
        result == 0.0 && arguments.iter().all(|&argument| argument != 0.0 && argument.is_finite());
    if underflows { Err(out_of_range("float8")) } else { finite(result, arguments) }
}

pub fn divide(dividend: f64, divisor: f64) -> Result<f64> {
    if divisor == 0.0 && !dividend.is_nan() {
        return Err(division_by_zero());
    }
    scaled(dividend / divisor, [dividend, divisor])
}

pub fn power(base: f64, exponent: f64) -> Result<f64> {
    if (base == 0.0 && exponent < 0.0) || (base < 0.0 && exponent.floor() < exponent) {
        return Err(Error::Execution(format!("{base} to the power of {exponent} is undefined")));
    }
    scaled(base.powf(exponent), [base, exponent])
}

/// Halves go to the even neighbour.
pub fn to_integer(float: f64) -> Result<i64> {
    let whole = float.round_ties_even();
    if (i64::MIN as f64..-(i64::MIN as f64)).contains(&whole) {
        Ok(whole as i64)
    } else {
        Err(out_of_range("integer"))
    }
}

pub fn parse(text: &str) -> Result<f64> {
    let float: f64 = text.trim_ascii().parse().map_err(|_| unreadable(text, "-1.5e3"))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let is_lost =
        (float == 0.0 || float.is_infinite()) && mantissa.contains(|digit| matches!(digit, '1'..='9'));
    if is_lost { Err(out_of_range("float8")) } else { Ok(float) }
}

pub fn write(float: f64, f: &mut fmt::Formatter) -> fmt::Result {
    if !float.is_finite() {
        return f.write_str(if float.is_nan() {
            "NaN"
        } else if float > 0.0 {
            "Infinity"
        } else {
            "-Infinity"
        });
    }
    let (digits, exponent) = shortest(float.abs());
    let sign = if float.is_sign_negative() { "-" } else { "" };
    let point = |after: usize| if digits.len() > after { "." } else { "" };
    match exponent {
        -4..0 => write!(f, "{sign}0.{}{digits}", "0".repeat((-exponent - 1) as usize)),
        0..15 => {
            let length = exponent as usize + 1;
            let (whole, fraction) = digits.split_at(length.min(digits.len()));
            write!(f, "{sign}{whole:0<length$}{}{fraction}", point(length))
        }
        _ => write!(f, "{sign}{}{}{}e{exponent:+03}", &digits[..1], point(1), &digits[1..]),
    }
}

/// The fewest digits that are nearer to this float than to any other, and the exponent of the first.
fn shortest(float: f64) -> (String, i32) {
    let split = |text: &str| {
        let (mantissa, exponent) = text.split_once('e').unwrap_or_default();
        (mantissa.replace('.', ""), exponent.parse().unwrap_or(0))
    };
    let fewest = split(&format!("{float:e}"));
    let mut candidates = (fewest.0.len() - 1..17).flat_map(|places| {
        let rounded = format!("{float:.places$e}");
        let own = (places < fewest.0.len()).then(|| fewest.clone());
        (rounded.parse() == Ok(float)).then(|| split(&rounded)).or(own)
    });
    candidates.find(|(digits, exponent)| !is_halfway(float, digits, *exponent)).unwrap_or(fewest.clone())
}

/// Rust writes `1e+23` for a float that it lies exactly halfway from, and PostgreSQL does not.
fn is_halfway(float: f64, digits: &str, exponent: i32) -> bool {
    if !(15..45).contains(&exponent) || digits.len() > exponent as usize + 1 {
        return false;
    }
    let exact = |float: f64| i256::from_string(&format!("{:.0}", 2.0 * float)).unwrap_or_default();
    let written = i256::from_string(&format!("{digits:0<0$}", exponent as usize + 1)).unwrap_or_default();
    [float.next_down(), float.next_up()]
        .into_iter()
        .any(|next| exact(float) + exact(next) == written * i256::from(4))
        && float >= 2f64.powi(53)
}
