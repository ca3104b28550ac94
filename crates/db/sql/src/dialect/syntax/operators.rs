//! Operators, casts, literals, and the functions that have a grammar of their own.

use super::build::{call, give_type, refuse, string, take};
use crate::dialect::forms::MATCHES;
use crate::error::Result;
use datafusion::sql::sqlparser::ast::*;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

const LISTED: &str = "the manual lists the operators, functions and types";

/// For an expression whose operands have been translated.
pub fn translate(mut expression: Expr) -> Result<Expr> {
    Ok(match expression {
        Expr::Value(value) => literal(value)?,
        Expr::Nested(inner) => *inner,
        Expr::BinaryOp { left, op, right } => binary(*left, op, *right)?,
        Expr::UnaryOp { op: op @ (UnaryOperator::Plus | UnaryOperator::Minus), expr } => {
            call(&op.to_string(), [*expr])
        }
        Expr::IsDistinctFrom(left, right) => call("is distinct from", [*left, *right]),
        Expr::IsNotDistinctFrom(left, right) => call("is not distinct from", [*left, *right]),
        Expr::InList { expr, list, negated } => not_if(negated, call("in", [*expr].into_iter().chain(list))),
        Expr::Between { expr, negated, low, high } => {
            let (above, below) = (call(">=", [*expr.clone(), *low]), call("<=", [*expr, *high]));
            not_if(negated, binary(above, BinaryOperator::And, below)?)
        }
        Expr::Like { negated, any: false, expr, pattern, escape_char } => {
            not_if(negated, call("like", [*expr, *pattern].into_iter().chain(escape_char.map(|it| *it))))
        }
        Expr::ILike { negated, any: false, expr, pattern, escape_char: None } => {
            not_if(negated, call("ilike", [*expr, *pattern]))
        }
        Expr::SimilarTo { .. } => {
            return Err(refuse("SIMILAR TO", "use LIKE, or ~ with a regular expression"));
        }
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
            cast(*expr, &data_type)?
        }
        Expr::TypedString(TypedString { data_type, value, .. }) => cast(literal(value)?, &data_type)?,
        Expr::Interval(interval) => interval_literal(interval)?,
        Expr::Case { ref mut operand, ref mut conditions, ref mut else_result, .. } => {
            operand.iter_mut().chain(else_result).for_each(|it| give_type(it));
            conditions.iter_mut().flat_map(|it| [&mut it.condition, &mut it.result]).for_each(give_type);
            expression
        }
        Expr::Exists { .. } | Expr::InSubquery { .. } => tagged(expression),
        Expr::AnyOp { ref right, .. } | Expr::AllOp { ref right, .. }
            if matches!(**right, Expr::Subquery(_)) =>
        {
            tagged(expression)
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => not_if(true, *expr),
        Expr::IsNull(ref mut tested)
        | Expr::IsNotNull(ref mut tested)
        | Expr::IsTrue(ref mut tested)
        | Expr::IsNotTrue(ref mut tested)
        | Expr::IsFalse(ref mut tested)
        | Expr::IsNotFalse(ref mut tested)
        | Expr::IsUnknown(ref mut tested)
        | Expr::IsNotUnknown(ref mut tested) => {
            **tested = operand_of(Binding::Is, take(tested));
            expression
        }
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_) => expression,
        Expr::GroupingSets(_) | Expr::Cube(_) | Expr::Rollup(_) => expression,
        other => with_keywords(other)?,
    })
}

/// DataFusion calls every `EXISTS` by that word alone, and takes no two aggregates or keys of one name.
fn tagged(condition: Expr) -> Expr {
    let tag = BuildHasherDefault::<DefaultHasher>::default().hash_one(condition.to_string().to_lowercase());
    call("tagged", [condition, string(tag)])
}

/// The operators that are left to DataFusion, from the loosest to the tightest.
#[derive(PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Is,
}

/// DataFusion knows an expression by how it prints, which is without parentheses. So a tag stands for those.
fn operand_of(operator: Binding, operand: Expr) -> Expr {
    let own = match operand {
        Expr::BinaryOp { op: BinaryOperator::Or, .. } => Binding::Or,
        Expr::BinaryOp { op: BinaryOperator::And, .. } => Binding::And,
        Expr::UnaryOp { op: UnaryOperator::Not, .. } => Binding::Not,
        _ => return operand,
    };
    if own < operator { call("tagged", [operand, string("()")]) } else { operand }
}

fn with_keywords(expression: Expr) -> Result<Expr> {
    const WHOLE: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
    Ok(match expression {
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", [*time_zone, *timestamp]),
        Expr::Extract { field, expr, .. } => {
            call("extract", [string(field.to_string().trim_matches('\'')), *expr])
        }
        Expr::Ceil { expr, field } if field == WHOLE => call("ceil", [*expr]),
        Expr::Floor { expr, field } if field == WHOLE => call("floor", [*expr]),
        Expr::Position { expr, r#in } => call("strpos", [*r#in, *expr]),
        Expr::Substring { expr, substring_from, substring_for, shorthand, .. } => {
            let from = substring_from.map(|it| *it).or(substring_for.as_ref().map(|_| integer(1)));
            let arguments = [Some(*expr), from, substring_for.map(|it| *it)];
            call(if shorthand { "substr" } else { "substring" }, arguments.into_iter().flatten())
        }
        Expr::Trim { trim_where, trim_what, expr, trim_characters } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                Some(TrimWhereField::Both) | None => "btrim",
            };
            call(
                name,
                [*expr]
                    .into_iter()
                    .chain(trim_what.map(|it| *it))
                    .chain(trim_characters.into_iter().flatten()),
            )
        }
        _ => return Err(refuse("such form of expression, such as a row, an array or COLLATE", LISTED)),
    })
}

fn literal(value: ValueWithSpan) -> Result<Expr> {
    Ok(match &value.value {
        Value::Number(number, false) if number.parse::<i64>().is_err() => call("numeric", [string(number)]),
        Value::Number(_, false) | Value::Boolean(_) | Value::Null | Value::Placeholder(_) => {
            Expr::Value(value)
        }
        Value::SingleQuotedString(_) | Value::EscapedStringLiteral(_) | Value::DollarQuotedString(_) => {
            Expr::Value(value)
        }
        other => return Err(refuse(format_args!("literal such as {other}"), LISTED)),
    })
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Result<Expr> {
    use BinaryOperator::*;
    let (negated, name) = match op {
        Or => return Ok(Expr::BinaryOp { left: left.into(), op, right: right.into() }),
        And => {
            let [left, right] = [left, right].map(|side| operand_of(Binding::And, side).into());
            return Ok(Expr::BinaryOp { left, op, right });
        }
        Eq | NotEq | Lt | LtEq | Gt | GtEq | StringConcat | PGRegexMatch | PGRegexIMatch => {
            (false, op.to_string())
        }
        Plus | Minus | Multiply | Divide | Modulo | PGExp => (false, op.to_string()),
        BitwiseAnd | BitwiseOr | PGBitwiseXor | PGBitwiseShiftLeft | PGBitwiseShiftRight => {
            (false, op.to_string())
        }
        Custom(name) if name == MATCHES => (false, name),
        PGRegexNotMatch => (true, "~".into()),
        PGRegexNotIMatch => (true, "~*".into()),
        _ => return Err(refuse(format_args!("operator {op}"), LISTED)),
    };
    Ok(not_if(negated, call(&name, [left, right])))
}

fn cast(value: Expr, to: &DataType) -> Result<Expr> {
    use DataType::*;
    let name = match to {
        Bool | Boolean => "bool",
        SmallInt(None) | Int2(None) => "int2",
        Int(None) | Integer(None) | Int4(None) => "int4",
        BigInt(None) | Int8(None) => "int8",
        DoublePrecision | Float8 | Float(ExactNumberInfo::None) => "float8",
        Real | Float4 => return Err(refuse(format_args!("type {to}"), "use float8")),
        Numeric(size) | Decimal(size) | Dec(size) => {
            let (precision, scale) = match *size {
                ExactNumberInfo::None => return Ok(call("numeric", [value])),
                ExactNumberInfo::Precision(precision) => (precision, 0),
                ExactNumberInfo::PrecisionAndScale(precision, scale) => (precision, scale),
            };
            return Ok(call("numeric", [call("numeric", [value]), integer(precision), integer(scale)]));
        }
        Text | Varchar(None) | CharacterVarying(None) => "text",
        Date => "date",
        Timestamp(None, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => "timestamp",
        Timestamp(None, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => "timestamptz",
        Interval { fields: None, precision: None } => "interval",
        Time(..) => return Err(refuse("type time", "write to_char(x, 'HH24:MI:SS')")),
        _ => return Err(refuse(format_args!("type {to}"), LISTED)),
    };
    Ok(call(name, [value]))
}

/// `INTERVAL '1 day'`, or `INTERVAL '1' DAY` with a whole number.
fn interval_literal(interval: Interval) -> Result<Expr> {
    let is_plain = interval.last_field.is_none()
        && interval.leading_precision.or(interval.fractional_seconds_precision).is_none();
    let text = match (&*interval.value, &interval.leading_field) {
        (Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }), unit) if is_plain => {
            match unit {
                None => Some(text.clone()),
                // PostgreSQL takes any other word for the column's name.
                Some(unit)
                    if "YEAR MONTH DAY HOUR MINUTE SECOND".split(' ').any(|it| it == unit.to_string()) =>
                {
                    text.parse::<i32>().ok().map(|count| format!("{count} {unit}"))
                }
                Some(_) => None,
            }
        }
        _ => None,
    };
    let text = text
        .ok_or_else(|| refuse("such interval", "write interval '90 minutes', or n * interval '1 minute'"))?;
    Ok(call("interval", [string(text)]))
}

fn integer(value: impl ToString) -> Expr {
    call("int4", [string(value)])
}

fn not_if(negated: bool, condition: Expr) -> Expr {
    if !negated {
        return condition;
    }
    Expr::UnaryOp { op: UnaryOperator::Not, expr: operand_of(Binding::Not, condition).into() }
}
