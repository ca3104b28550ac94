//! `LIKE`, and those regular expressions that mean the same to PostgreSQL and to the crate `regex`.

use super::catalog::Catalog;
use super::texts::lower;
use crate::dialect::types::Type;
use crate::dialect::values::Value;
use crate::error::{Error, Result};
use regex::{Captures, Regex, RegexBuilder};
use std::cell::RefCell;
use std::iter::Peekable;
use std::rc::Rc;
use std::str::Chars;

pub fn add(catalog: &mut Catalog) {
    functions! { catalog;
        "like"(text: Text, pattern: Text) -> Bool = like(text, pattern, Some('\\'))?;
        "like"(text: Text, pattern: Text, escape: Text) -> Bool = like(text, pattern, one_letter(escape)?)?;
        "ilike"(text: Text, pattern: Text) -> Bool = like(&lower(text), &lower(pattern), Some('\\'))?;
        "~"(text: Text, pattern: Text) -> Bool = compile(pattern, "", text)?.regex.is_match(text);
        "~*"(text: Text, pattern: Text) -> Bool = compile(pattern, "i", text)?.regex.is_match(text);
        "substring"(text: Text, pattern: Text) -> NullableText = extract(text, pattern)?;
        "regexp_replace"(text: Text, pattern: Text, new: Text) -> Text = replace(text, pattern, new, "")?;
        "regexp_replace"(text: Text, pattern: Text, new: Text, flags: Text) -> Text = replace(text, pattern, new, flags)?;
    }
    let text: &[Type] = &[Type::Text];
    catalog.refuse(&["substring"], &[text, text, text], "write substring(text from 'regular expression')");
}

fn one_letter(escape: &str) -> Result<Option<char>> {
    let mut letters = escape.chars();
    let first = letters.next();
    letters.next().map_or(Ok(first), |_| Err(Error::execution("an ESCAPE is one character, or none")))
}

/// On a mismatch, only the last `%` ever has to take one more letter. So this needs no memory.
fn like(text: &str, pattern: &str, escape: Option<char>) -> Result<bool> {
    if pattern.chars().rev().take_while(|&letter| Some(letter) == escape).count() % 2 == 1 {
        return Err(Error::execution("a LIKE pattern must not end with its escape character"));
    }
    let (mut text, mut pattern, mut retry) = (text.chars(), pattern.chars(), None);
    loop {
        let matches = match pattern.next() {
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
            escaping if escaping == escape => text.next() == pattern.next(),
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            letter => text.next() == letter,
        };
        if !matches {
            let Some((from, rest)) = &mut retry else { return Ok(false) };
            if from.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (from.clone(), rest.clone());
        }
    }
}

struct Compiled {
    source: (String, String),
    regex: Regex,
    /// PostgreSQL takes the longest match, and `regex` the first. They are the same without `|` and repeated groups.
    has_choices: bool,
    /// Outside ASCII, the two differ in what is a letter or a space, and in which letters are one another's capitals.
    needs_ascii: bool,
}

fn compile(pattern: &str, flags: &str, text: &str) -> Result<Rc<Compiled>> {
    thread_local!(static LAST: RefCell<Option<Rc<Compiled>>> = const { RefCell::new(None) });
    let last = LAST.take().filter(|last| last.source.0 == pattern && last.source.1 == flags);
    let compiled = last.or_else(|| translate(pattern, flags).map(Rc::new)).ok_or_else(|| {
        Error::Execution(format!(
            "the regular expression {pattern:?} is invalid, or has more than . [] () | ^ $ * + ? {{m,n}} \\d \\s \\w and the flags g and i"
        ))
    })?;
    LAST.set(Some(compiled.clone()));
    if compiled.needs_ascii && !(text.is_ascii() && pattern.is_ascii()) {
        return Err(Error::execution(
            "\\s, \\w and ignoring case work on ASCII text only; list the letters in []",
        ));
    }
    Ok(compiled)
}

fn translate(pattern: &str, flags: &str) -> Option<Compiled> {
    let (mut letters, mut out) = (pattern.chars().peekable(), String::new());
    let (mut has_choices, mut needs_ascii, mut previous) = (false, flags.contains('i'), '(');
    while let Some(letter) = letters.next() {
        match letter {
            '*' | '+' | '?' | '{' if "*+?{(|^$".contains(previous) => return None,
            '{' => out += &read_bounds(&mut letters)?,
            '[' => out += &read_class(&mut letters)?,
            '\\' => match letters.next()? {
                'd' => out += "[0-9]",
                class @ ('s' | 'w') => (out, needs_ascii) = (format!("{out}\\{class}"), true),
                plain => out += &regex::escape(&plain.is_ascii_punctuation().then_some(plain)?.to_string()),
            },
            _ => out.push(letter),
        }
        has_choices |= letter == '|' || (previous == ')' && "*+?{".contains(letter));
        previous = letter;
    }
    let regex =
        RegexBuilder::new(&out).dot_matches_new_line(true).case_insensitive(flags.contains('i')).build();
    let source = (pattern.into(), flags.into());
    flags.chars().all(|flag| "gi".contains(flag)).then_some(Compiled {
        source,
        regex: regex.ok()?,
        has_choices,
        needs_ascii,
    })
}

fn read_until(letters: &mut Peekable<Chars>, end: char) -> Option<String> {
    let inside = std::iter::from_fn(|| letters.next_if(|&letter| letter != end)).collect();
    letters.next().map(|_| inside)
}

fn read_bounds(letters: &mut Peekable<Chars>) -> Option<String> {
    let bounds = read_until(letters, '}')?;
    let is_count = |count: &str| !count.starts_with('+') && count.parse::<u8>().is_ok();
    bounds.strip_suffix(',').unwrap_or(&bounds).split(',').all(is_count).then(|| format!("{{{bounds}}}"))
}

fn read_class(letters: &mut Peekable<Chars>) -> Option<String> {
    let class = read_until(letters, ']')?;
    let members = class.strip_prefix('^').unwrap_or(&class);
    let chains_ranges = members.chars().zip(members.chars().skip(2)).skip(1).any(|pair| pair == ('-', '-'));
    let is_plain =
        !members.is_empty() && !["[", "\\", "--", "&&", "~~"].iter().any(|special| members.contains(special));
    (is_plain && !chains_ranges).then(|| format!("[{class}]"))
}

fn without_choices(compiled: Rc<Compiled>) -> Result<Rc<Compiled>> {
    let advice = "a regular expression that extracts or replaces can have no |, and no repeated group";
    if compiled.has_choices { Err(Error::execution(advice)) } else { Ok(compiled) }
}

/// What the first group matches, or the whole expression if it has none.
fn extract(text: &str, pattern: &str) -> Result<Option<String>> {
    let found = without_choices(compile(pattern, "", text)?)?.regex.captures(text);
    Ok(found.and_then(|found| found.get(1).or(found.get(0))).map(|part| part.as_str().into()))
}

fn replace(text: &str, pattern: &str, new: &str, flags: &str) -> Result<String> {
    let compiled = without_choices(compile(pattern, flags, text)?)?;
    let (mut out, mut copied, mut from) = (String::new(), 0, Some(0));
    while let Some(found) = from.and_then(|from| compiled.regex.captures_at(text, from)) {
        let whole = found.get_match();
        out += &text[copied..whole.start()];
        expand(new, &found, &mut out);
        copied = whole.end();
        let step = if whole.is_empty() { text[copied..].chars().next().map(char::len_utf8) } else { Some(0) };
        from = step.map(|step| copied + step).filter(|_| flags.contains('g'));
    }
    Ok(out + &text[copied..])
}

fn expand(replacement: &str, found: &Captures, out: &mut String) {
    let mut letters = replacement.chars().peekable();
    while let Some(letter) = letters.next() {
        match letters.next_if(|next| letter == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
            None | Some('\\') => out.push(letter),
            Some(group) => {
                *out += found.get(group.to_digit(10).unwrap_or(0) as usize).map_or("", |it| it.as_str())
            }
        }
    }
}
