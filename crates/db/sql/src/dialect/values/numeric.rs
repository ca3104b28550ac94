//! PostgreSQL's `numeric`, as far as it fits into 256 bits. Beyond that there is an error.
//!
//! Each value has its own *scale*: the digits that it shows after the point. Arrow's decimals have one scale
//! for a whole column, so a value's own is kept in two more digits at its end.

use super::errors::{division_by_zero, out_of_range, unreadable};
use crate::error::{Error, Result};
use datafusion::arrow::datatypes::{DataType, i256};
use std::cmp::Ordering;
use std::fmt;
use std::sync::LazyLock;

const MAX_SCALE: i32 = 40;
const MAX_DIGITS: i32 = 76;
/// A quotient has at least about this many.
const SIGNIFICANT_DIGITS: i32 = 16;

static POWERS_OF_TEN: LazyLock<Vec<i256>> =
    LazyLock::new(|| (0..=MAX_DIGITS as u32).map(|exponent| i256::from(10).wrapping_pow(exponent)).collect());

#[derive(Clone, Copy, Debug)]
pub struct Numeric {
    digits: i256,
    scale: i32,
}

#[derive(Clone, Copy)]
pub enum Rounding {
    /// Halves go away from zero.
    Nearest,
    TowardZero,
    Down,
    Up,
}

impl Numeric {
    pub const PACKED: DataType = DataType::Decimal256(MAX_DIGITS as u8, MAX_SCALE as i8 + 2);

    pub fn new(digits: i128, scale: i32) -> Numeric {
        Numeric { digits: i256::from_i128(digits), scale }
    }

    pub fn pack(self) -> Result<i256> {
        let packed = self.digits_at(MAX_SCALE + 2)?;
        let fits = self.scale <= MAX_SCALE && packed.wrapping_abs() < POWERS_OF_TEN[MAX_DIGITS as usize];
        if fits { Ok(packed + i256::from(self.scale)) } else { Err(too_long()) }
    }

    pub fn unpack(packed: i256) -> Numeric {
        let scale = ((packed % i256::from(100)).as_i128() as i32).rem_euclid(100).min(MAX_SCALE);
        Numeric {
            digits: (packed - i256::from(scale)) / POWERS_OF_TEN[(MAX_SCALE + 2 - scale) as usize],
            scale,
        }
    }

    pub fn parse(text: &str) -> Result<Numeric> {
        let read = || {
            let (mantissa, exponent) =
                text.trim_ascii().split_once(['e', 'E']).unwrap_or((text.trim_ascii(), "0"));
            let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
            let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
            let digits = [whole, fraction].concat();
            let is_number = (1..=MAX_DIGITS as usize).contains(&digits.len())
                && digits.bytes().all(|digit| digit.is_ascii_digit());
            let digits = is_number.then(|| i256::from_string(&digits))??;
            let scale = fraction.len() as i32 - i32::from(exponent.parse::<i16>().ok()?);
            Some(Numeric { digits: if mantissa.starts_with('-') { -digits } else { digits }, scale })
        };
        let number = read().ok_or_else(|| unreadable(text, "-12.5"))?;
        number.with_scale(number.scale.max(0))
    }

    /// Keeps the fifteen digits that a float is sure to have.
    pub fn from_float(float: f64) -> Result<Numeric> {
        Ok(Numeric::parse(&format!("{float:.14e}")).map_err(|_| too_long())?.trimmed())
    }

    pub fn to_float(self) -> f64 {
        format!("{}e-{}", self.digits, self.scale).parse().unwrap_or(f64::NAN)
    }

    pub fn to_integer(self) -> Result<i64> {
        let whole = self.round(0, Rounding::Nearest)?.digits.to_i128();
        whole.and_then(|whole| whole.try_into().ok()).ok_or_else(|| out_of_range("integer"))
    }

    /// Without zeros at the end of its fraction.
    pub fn trimmed(mut self) -> Numeric {
        while self.scale > 0 && self.digits % i256::from(10) == i256::ZERO {
            self = Numeric { digits: self.digits / i256::from(10), scale: self.scale - 1 };
        }
        self
    }

    pub fn compare(self, other: Numeric) -> Ordering {
        // Whatever has been in a column can be put at the scale of any other such value.
        self.subtract(other).map_or(Ordering::Equal, |difference| difference.digits.cmp(&i256::ZERO))
    }

    pub fn sign(self) -> i64 {
        self.digits.signum().as_i128() as i64
    }

    pub fn negate(self) -> Numeric {
        Numeric { digits: self.digits.wrapping_neg(), ..self }
    }

    pub fn add(self, other: Numeric) -> Result<Numeric> {
        let scale = self.scale.max(other.scale);
        let digits = self.digits_at(scale)?.checked_add(other.digits_at(scale)?);
        Ok(Numeric { digits: digits.ok_or_else(too_long)?, scale })
    }

    pub fn subtract(self, other: Numeric) -> Result<Numeric> {
        self.add(other.negate())
    }

    pub fn multiply(self, other: Numeric) -> Result<Numeric> {
        let digits = self.digits.checked_mul(other.digits).ok_or_else(too_long)?;
        Ok(Numeric { digits, scale: self.scale + other.scale })
    }

    /// The scale is chosen as by PostgreSQL's `select_div_scale`, which counts in digits of base 10,000.
    pub fn divide(self, divisor: Numeric) -> Result<Numeric> {
        let ((weight, first), (divisor_weight, divisor_first)) = (self.leading(), divisor.leading());
        let weight = weight - divisor_weight - i32::from(first <= divisor_first);
        let scale = (SIGNIFICANT_DIGITS - 4 * weight).max(self.scale).max(divisor.scale);
        let digits = quotient(self.digits_at(scale + divisor.scale)?, divisor.digits, Rounding::Nearest)?;
        Ok(Numeric { digits, scale })
    }

    pub fn remainder(self, divisor: Numeric) -> Result<Numeric> {
        let scale = self.scale.max(divisor.scale);
        let digits = self.digits_at(scale)?.checked_rem(divisor.digits_at(scale)?);
        Ok(Numeric { digits: digits.ok_or_else(division_by_zero)?, scale })
    }

    /// To so many places after the point, or before it if that is negative.
    pub fn round(self, places: i64, rounding: Rounding) -> Result<Numeric> {
        let scale = i32::from(i8::try_from(places).map_err(|_| too_long())?);
        if scale >= self.scale {
            return self.with_scale(scale);
        }
        let digits = quotient(self.digits, power_of_ten(self.scale - scale)?, rounding)?;
        Numeric { digits, scale }.with_scale(scale.max(0))
    }

    /// As a cast to `numeric(precision, scale)` does.
    pub fn limit(self, precision: i64, scale: i64) -> Result<Numeric> {
        let rounded = self.round(scale, Rounding::Nearest)?;
        let bound = POWERS_OF_TEN.get(precision as usize);
        let fits = (1..=1000).contains(&precision)
            && bound.is_none_or(|&bound| rounded.digits.wrapping_abs() < bound);
        if fits { Ok(rounded) } else { Err(out_of_range(format_args!("numeric({precision}, {scale})"))) }
    }

    /// The position and the value of its first digit in base 10,000.
    fn leading(self) -> (i32, i256) {
        let magnitude = self.digits.wrapping_abs();
        let length = POWERS_OF_TEN.partition_point(|&power| power <= magnitude) as i32;
        if length == 0 {
            return (0, i256::ZERO);
        }
        let weight = (length - 1 - self.scale).div_euclid(4);
        match 4 * weight + self.scale {
            below @ 0.. => (weight, magnitude / POWERS_OF_TEN[below as usize]),
            missing => (weight, magnitude * POWERS_OF_TEN[-missing as usize]),
        }
    }

    fn with_scale(self, scale: i32) -> Result<Numeric> {
        Ok(Numeric { digits: self.digits_at(scale)?, scale })
    }

    /// For a scale that is at least its own.
    fn digits_at(self, scale: i32) -> Result<i256> {
        if scale == self.scale {
            return Ok(self.digits);
        }
        self.digits.checked_mul(power_of_ten(scale - self.scale)?).ok_or_else(too_long)
    }
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Numeric {
        Numeric::new(integer.into(), 0)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let scale = self.scale as usize;
        let digits = format!("{:0>1$}", self.digits.wrapping_abs().to_string(), scale + 1);
        let (whole, fraction) = digits.split_at(digits.len() - scale);
        let sign = if self.sign() < 0 { "-" } else { "" };
        write!(f, "{sign}{whole}{}{fraction}", if scale > 0 { "." } else { "" })
    }
}

fn quotient(dividend: i256, divisor: i256, rounding: Rounding) -> Result<i256> {
    let truncated = dividend.checked_div(divisor).ok_or_else(division_by_zero)?;
    let (left, away) = ((dividend % divisor).wrapping_abs(), dividend.signum() * divisor.signum());
    let goes_away = match rounding {
        _ if left == i256::ZERO => false,
        Rounding::Nearest => left >= divisor.wrapping_abs() - left,
        Rounding::TowardZero => false,
        Rounding::Down => away.is_negative(),
        Rounding::Up => away.is_positive(),
    };
    Ok(if goes_away { truncated + away } else { truncated })
}

fn power_of_ten(exponent: i32) -> Result<i256> {
    POWERS_OF_TEN.get(exponent as usize).copied().ok_or_else(too_long)
}

fn too_long() -> Error {
    Error::execution(
        "a numeric has at most 34 digits before the point and 40 after it; round sooner, or cast to float8",
    )
}
