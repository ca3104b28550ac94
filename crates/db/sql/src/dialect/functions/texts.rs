//! Functions on text. Positions and lengths count characters, from 1.

use super::catalog::Catalog;
use crate::dialect::types::Type;
use crate::dialect::values::{Numeric, Rounding, Value, fit};
use crate::error::{Error, Result};

/// Clients choose by this what to ask.
pub const SERVER_VERSION: &str = "15.0 (Tablestack)";

/// PostgreSQL's limit. The limit on a session's memory is usually met first.
const MAX_TEXT_BYTES: usize = (1 << 30) - 5;

pub fn add(catalog: &mut Catalog) {
    functions! { catalog;
        "||"(a: Text, b: Bool) -> Text = format!("{a}{b}");
        "||"(a: Bool, b: Text) -> Text = format!("{a}{b}");
        "||"(a: Text, b: Any) -> Text = format!("{a}{b}");
        "||"(a: Any, b: Text) -> Text = format!("{a}{b}");
        "length" | "char_length" | "character_length"(text: Text) -> Int4 = length(text);
        "octet_length"(text: Text) -> Int4 = text.len() as i64;
        "bit_length"(text: Text) -> Int4 = 8 * text.len() as i64;
        "initcap"(text: Text) -> Text = with_capitals(text)?;
        "quote_literal"(text: Text) -> Text = quoted(text);
        "lower"(text: Text) -> Text = lower(text);
        "upper"(text: Text) -> Text = upper(text);
        "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();
        "ascii"(text: Text) -> Int4 = text.chars().next().map_or(0, |letter| u32::from(letter).into());
        "chr"(code: Int4) -> Text = character(code)?;
        "to_hex"(it: Int4) -> Text = format!("{:x}", it as i32);
        "to_hex"(it: Int8) -> Text = format!("{it:x}");
        "pg_size_pretty"(bytes: Int8) -> Text = pretty_size(bytes.into())?;
        "pg_size_pretty"(bytes: Numeric) -> Text = pretty_size(bytes)?;
        "version"() -> Text = format!("PostgreSQL {SERVER_VERSION}");

        "starts_with"(text: Text, prefix: Text) -> Bool = text.starts_with(prefix);
        "strpos"(text: Text, part: Text) -> Int4 = text.find(part).map_or(0, |at| length(&text[..at]) + 1);
        "substr" | "substring"(text: Text, from: Int4) -> Text = after(text, from - 1);
        "substr" | "substring"(text: Text, from: Int4, count: Int4) -> Text = substring(text, from, count)?;
        "left"(text: Text, count: Int4) -> Text = first(text, if count < 0 { length(text) + count } else { count });
        "right"(text: Text, count: Int4) -> Text = right(text, count)?;
        "split_part"(text: Text, separator: Text, number: Int4) -> Text = split_part(text, separator, number)?;
        "btrim"(text: Text) -> Text = text.trim_matches(' ');
        "ltrim"(text: Text) -> Text = text.trim_start_matches(' ');
        "rtrim"(text: Text) -> Text = text.trim_end_matches(' ');
        "btrim"(text: Text, letters: Text) -> Text = text.trim_matches(|it| letters.contains(it));
        "ltrim"(text: Text, letters: Text) -> Text = text.trim_start_matches(|it| letters.contains(it));
        "rtrim"(text: Text, letters: Text) -> Text = text.trim_end_matches(|it| letters.contains(it));

        "repeat"(text: Text, times: Int4) -> Text = repeat(text, times)?;
        "replace"(text: Text, old: Text, new: Text) -> Text = replace(text, old, new);
        "translate"(text: Text, old: Text, new: Text) -> Text = translate(text, old, new);
        "lpad"(text: Text, width: Int4) -> Text = padding(text, width, " ")? + first(text, width);
        "lpad"(text: Text, width: Int4, fill: Text) -> Text = padding(text, width, fill)? + first(text, width);
        "rpad"(text: Text, width: Int4) -> Text = [first(text, width), &padding(text, width, " ")?].concat();
        "rpad"(text: Text, width: Int4, fill: Text) -> Text = [first(text, width), &padding(text, width, fill)?].concat();
    }
    let text: &[Type] = &[Type::Text];
    catalog.add_variadic("concat", &[text], text, |parts| Ok(join(parts, "")));
    catalog.add_variadic("format", &[text], text, |arguments| match arguments {
        [Value::Text(pattern), values @ ..] => format(pattern, values).map(Value::Text),
        _ => Ok(Value::Null),
    });
    catalog.add_variadic("concat_ws", &[text, text], text, |arguments| match arguments {
        [Value::Text(separator), parts @ ..] => Ok(join(parts, separator)),
        _ => Ok(Value::Null),
    });
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

fn first(text: &str, count: i64) -> &str {
    text.char_indices().nth(count.max(0) as usize).map_or(text, |(end, _)| &text[..end])
}

fn after(text: &str, count: i64) -> &str {
    &text[first(text, count).len()..]
}

fn right(text: &str, count: i64) -> Result<&str> {
    // PostgreSQL overflows in negating the least count, and then takes nothing away.
    let count = fit((count > i32::MIN.into()).then_some(count), "int4")?;
    Ok(after(text, if count < 0 { -count } else { length(text) - count }))
}

fn substring(text: &str, from: i64, count: i64) -> Result<&str> {
    if count < 0 {
        return Err(Error::execution("a substring's length cannot be negative"));
    }
    Ok(after(first(text, from - 1 + count), from - 1))
}

/// Letter by letter, as in the locale `C.UTF-8`.
pub fn lower(text: &str) -> String {
    text.chars().map(|letter| letter.to_lowercase().next().unwrap_or(letter)).collect()
}

/// A letter whose capital is several letters, such as `ß`, stays as it is.
fn upper(text: &str) -> String {
    let capital = |letter: char| match letter {
        // These Greek letters also have a capital that is one letter.
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => char::from_u32(u32::from(letter) + 8),
        'ᾳ' | 'ῃ' | 'ῳ' => char::from_u32(u32::from(letter) + 9),
        _ => Some(letter.to_uppercase()).filter(|all| all.len() == 1)?.next(),
    };
    text.chars().map(|letter| capital(letter).unwrap_or(letter)).collect()
}

/// Beyond Latin-1, the C library and Unicode differ over what belongs to a word.
fn with_capitals(text: &str) -> Result<String> {
    if text.contains(|letter: char| !letter.is_ascii() && !('À'..='ÿ').contains(&letter)) {
        return Err(Error::Refused("initcap takes only Latin letters; use upper and lower".into()));
    }
    let words = text.split_inclusive(|letter: char| !letter.is_alphanumeric());
    Ok(words.map(|word| upper(first(word, 1)) + &lower(after(word, 1))).collect())
}

fn quoted(text: &str) -> String {
    let mark = if text.contains('\\') { "E" } else { "" };
    format!("{mark}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn format(pattern: &str, values: &[Value<&str>]) -> Result<String> {
    let (mut letters, mut values, mut text) = (pattern.chars(), values.iter(), String::new());
    let mut value = || values.next().ok_or_else(|| Error::execution("format has too few arguments"));
    while let Some(letter) = letters.next() {
        match (letter == '%').then(|| letters.next()) {
            None | Some(Some('%')) => text.push(letter),
            Some(Some('s')) => text += &value()?.to_string(),
            Some(Some('L')) => match value()? {
                Value::Null => text += "NULL",
                known => text += &quoted(&known.to_string()),
            },
            _ => return Err(Error::Refused("format takes only %s, %L and %%".into())),
        }
    }
    Ok(text)
}

fn character(code: i64) -> Result<char> {
    let letter = u32::try_from(code).ok().filter(|&code| code > 0).and_then(char::from_u32);
    letter.ok_or_else(|| Error::Execution(format!("there is no character {code}")))
}

fn split_part<'a>(text: &'a str, separator: &str, number: i64) -> Result<&'a str> {
    if number == 0 {
        return Err(Error::execution("the parts of a text are counted from 1, or from -1 at its end"));
    }
    if separator.is_empty() {
        return Ok(if number.abs() == 1 { text } else { "" });
    }
    let position = if number > 0 { number - 1 } else { text.split(separator).count() as i64 + number };
    Ok(usize::try_from(position).ok().and_then(|position| text.split(separator).nth(position)).unwrap_or(""))
}

fn repeat(text: &str, times: i64) -> Result<String> {
    let times = times.max(0) as usize;
    if text.len().saturating_mul(times) > MAX_TEXT_BYTES {
        Err(Error::OutOfMemory)
    } else {
        Ok(text.repeat(times))
    }
}

fn replace(text: &str, old: &str, new: &str) -> String {
    if old.is_empty() { text.into() } else { text.replace(old, new) }
}

fn translate(text: &str, old: &str, new: &str) -> String {
    let swap =
        |letter| old.chars().position(|it| it == letter).map_or(Some(letter), |at| new.chars().nth(at));
    text.chars().filter_map(swap).collect()
}

fn padding(text: &str, width: i64, fill: &str) -> Result<String> {
    if width > (MAX_TEXT_BYTES / size_of::<char>()) as i64 {
        return Err(Error::OutOfMemory);
    }
    let (missing, each) = (width - length(text), length(fill).max(1));
    Ok(repeat(fill, missing / each)? + first(fill, missing % each))
}

fn join(parts: &[Value<&str>], separator: &str) -> Value {
    let known = parts.iter().filter(|part| !part.is_null()).map(Value::to_string);
    Value::Text(known.collect::<Vec<_>>().join(separator))
}

/// In the first unit of which it is less than 10,240, once rounded.
fn pretty_size(bytes: Numeric) -> Result<String> {
    let whole = bytes.round(0, Rounding::TowardZero)?.to_integer()?;
    if whole.unsigned_abs() < 10_240 {
        return Ok(format!("{bytes} bytes"));
    }
    let rounded = |power: u32| (whole / (1 << (10 * power - 1)) + whole.signum()) / 2;
    let power = (1..5).find(|&power| rounded(power).abs() < 10_240).unwrap_or(5);
    Ok(format!("{} {}B", rounded(power), ["k", "M", "G", "T", "P"][power as usize - 1]))
}
