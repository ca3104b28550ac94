//! Words that the parser would read otherwise than PostgreSQL does, and of which its tree keeps no trace.

use crate::error::{Error, Result};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use std::collections::{HashMap, HashSet};

/// PostgreSQL cuts a name off after so many bytes.
const NAME_BYTES: usize = 63;

pub fn check(tokens: &[Token]) -> Result<()> {
    let is_unicode_name = |three: &[Token]| matches!(three, [first, Token::Ampersand, Token::Word(name)] if word(first) == "u" && name.quote_style.is_some());
    if tokens.windows(3).any(is_unicode_name) {
        return Err(Error::Refused("there is no name with U&; write its letters".into()));
    }
    let tokens: Vec<_> = tokens.iter().filter(|token| !matches!(token, Token::Whitespace(_))).collect();
    for at in 1..tokens.len() {
        let is_name = *tokens[at - 1] == Token::Period || word(tokens[at - 1]) == "as";
        if let Some(advice) = misread(&word(tokens[at]), &tokens[at + 1..]).filter(|_| !is_name) {
            return Err(Error::Refused(format!("there is no such use of {}; {advice}", tokens[at])));
        }
    }
    check_long_names(&tokens)
}

/// The parser does not know `trim(both from x)`, which means the same without that word.
pub fn without_bare_from(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut before = Vec::<String>::new();
    tokens.retain(|TokenWithSpan { token, .. }| {
        let last: Vec<_> = before.iter().rev().take(3).map(String::as_str).collect();
        let is_in_trim =
            matches!(last[..], ["(", "trim", ..] | ["both" | "leading" | "trailing", "(", "trim"]);
        match token {
            Token::Whitespace(_) => {}
            Token::LParen => before.push("(".into()),
            other => before.push(word(other)),
        }
        !(is_in_trim && word(token) == "from")
    });
    tokens
}

/// The parser takes `x IN ((SELECT …), y)` for `IN` with a query, and fails at the comma. So such a first value
/// is put into a `coalesce`, which changes nothing.
pub fn with_plain_lists(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (starts, ends) = first_values(&tokens);
    // The tokens of a long statement take much of the session's memory, so they are not copied in vain.
    if starts.is_empty() {
        return tokens;
    }
    let mut plain = Vec::with_capacity(tokens.len() + 3 * starts.len());
    for (at, token) in tokens.into_iter().enumerate() {
        if starts.contains(&at) {
            plain.extend([Token::make_word("coalesce", None), Token::LParen].map(TokenWithSpan::wrap));
        }
        plain.push(token);
        plain.extend(ends.contains(&at).then(|| TokenWithSpan::wrap(Token::RParen)));
    }
    plain
}

/// Where those values start, and where they end.
fn first_values(tokens: &[TokenWithSpan]) -> (HashSet<usize>, HashSet<usize>) {
    let (mut starts, mut ends) = (HashSet::new(), HashSet::new());
    if !tokens.iter().any(|it| word(&it.token) == "in") {
        return (starts, ends);
    }
    let (places, words): (Vec<_>, Vec<_>) = tokens
        .iter()
        .map(|it| &it.token)
        .enumerate()
        .filter(|(_, it)| !matches!(it, Token::Whitespace(_)))
        .unzip();
    for at in 2..words.len() {
        if word(words[at - 2]) == "in"
            && *words[at - 1] == Token::LParen
            && let Some(last) = end_of_first_value(&words[at..])
        {
            starts.insert(places[at]);
            ends.insert(places[at + last]);
        }
    }
    (starts, ends)
}

/// If a list begins with parentheses and a query, and is no query itself: where the first of them is closed.
fn end_of_first_value(list: &[&Token]) -> Option<usize> {
    let first = list.iter().position(|token| **token != Token::LParen).filter(|&open| open > 0)?;
    if !matches!(&*word(list[first]), "select" | "values" | "with") {
        return None;
    }
    let mut depth = 0;
    let end = list.iter().position(|token| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth == 0
    })?;
    let next = *list.get(end + 1)?;
    let goes_on = "union intersect except order limit offset fetch for".split(' ').any(|it| it == word(next));
    (*next != Token::RParen && !goes_on).then_some(end)
}

fn misread(first: &str, rest: &[&Token]) -> Option<&'static str> {
    match (first, rest) {
        ("isnull", _) => Some("write IS NULL"),
        ("current_schema", [Token::LParen, Token::RParen, ..]) => None,
        ("current_role" | "current_schema", _) => Some("if it is a column, put it in double quotes"),
        ("interval", [Token::LParen, ..]) => Some("write interval '1.5 seconds', without a precision"),
        ("trim", [Token::LParen, side, rest @ ..])
            if matches!(&*word(side), "leading" | "trailing") && has_comma(rest) =>
        {
            Some("write ltrim(text, letters) or rtrim(text, letters)")
        }
        _ => None,
    }
}

/// Before the parenthesis that is open ends, and in no other.
fn has_comma(tokens: &[&Token]) -> bool {
    let mut depth = 0;
    let end = tokens.iter().find(|token| {
        depth += i32::from(***token == Token::LParen) - i32::from(***token == Token::RParen);
        depth < 0 || (depth == 0 && ***token == Token::Comma)
    });
    end == Some(&&Token::Comma)
}

fn check_long_names(tokens: &[&Token]) -> Result<()> {
    let mut seen = HashMap::new();
    for token in tokens {
        let Token::Word(name) = token else { continue };
        let whole = if name.quote_style.is_some() { name.value.clone() } else { word(token) };
        let kept = whole[..whole.floor_char_boundary(NAME_BYTES)].to_owned();
        if *seen.entry(kept).or_insert_with(|| whole.clone()) != whole {
            return Err(Error::Refused(format!(
                "another name has the first {NAME_BYTES} bytes of {name}; shorten it"
            )));
        }
    }
    Ok(())
}

/// Empty for all but a word without quotes.
fn word(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_ascii_lowercase(),
        _ => String::new(),
    }
}
