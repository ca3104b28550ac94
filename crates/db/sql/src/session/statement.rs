//! From text to the few kinds of statement that there are. Whatever is not listed here is refused.

use super::copy::{self, Layout};
use super::words;
use super::{drivers, parameters, psql, size};
use crate::dialect::headings::{self, folded};
use crate::dialect::{parser_of, text_of};
use crate::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    self, CloseCursor, ContextModifier, Expr, FetchDirection, Ident, Set, TransactionAccessMode,
    TransactionMode,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer, TokenizerError};

#[derive(Clone)]
pub enum Statement {
    /// A query, or the `EXPLAIN` of one.
    Query(Box<ast::Statement>),
    /// Only to the client.
    Copy {
        query: Box<ast::Statement>,
        layout: Layout,
    },
    Begin {
        read_only: Option<bool>,
        tag: &'static str,
    },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    Set {
        name: String,
        value: String,
        is_local: bool,
    },
    /// Of one setting, or of all.
    Reset(Option<String>),
    Show(String),
    Call(Box<ast::Function>),
    /// Of one prepared statement, or of all.
    Deallocate(Option<String>),
    /// Opens a cursor, which is a portal by another name.
    Declare {
        cursor: String,
        query: Box<ast::Statement>,
    },
    /// Of so many rows, or of all.
    Fetch {
        cursor: String,
        rows: Option<usize>,
    },
    /// Of one cursor, or of all.
    Close(Option<String>),
}

pub fn parse(text: &str) -> Result<Vec<Statement>> {
    let text = drivers::translate(text);
    let translated = psql::translate(text);
    let text = translated.as_deref().unwrap_or(text);
    size::check_text(text)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let tokens = words::with_plain_lists(words::without_bare_from(tokens.map_err(ParserError::from)?));
    let statements =
        Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens).parse_statements()?;
    statements.into_iter().map(classify).collect()
}

/// Whether it ends in a semicolon that is outside strings, names and comments.
pub fn is_whole(text: &str) -> bool {
    let tokenize = |text: &str| Tokenizer::new(&PostgreSqlDialect {}, text).tokenize();
    let is_open =
        |error: &TokenizerError| ["Unterminated", "EOF"].iter().any(|it| error.message.contains(it));
    let tokens = tokenize(text).or_else(|error| match error.message.contains("Unterminated encoded") {
        // The tokenizer says that of a bad escape too. Without their letters and digits, none is bad.
        true => {
            let parts = text
                .split('\\')
                .map(|it| it.strip_prefix(char::is_alphanumeric).map_or(it.into(), |it| format!("z{it}")));
            tokenize(&Vec::<String>::from_iter(parts).join("\\"))
        }
        false => Err(error),
    });
    match tokens {
        Ok(tokens) => {
            tokens.iter().rfind(|it| !matches!(it, Token::Whitespace(_))) == Some(&Token::SemiColon)
        }
        Err(error) => !is_open(&error) && text.trim_end().ends_with(';'),
    }
}

fn classify(mut statement: ast::Statement) -> Result<Statement> {
    use ast::Statement as Parsed;
    size::check_statement(&statement)?;
    headings::name_subqueries(&mut statement);
    Ok(match statement {
        Parsed::Query(query) => Statement::Query(with_headings(query)),
        Parsed::Explain { statement: ref explained, ref options, .. }
            if matches!(**explained, Parsed::Query(_)) =>
        {
            if options.is_some() {
                return Err(Error::Invalid("write EXPLAIN [ANALYZE] [VERBOSE], without parentheses".into()));
            }
            Statement::Query(Box::new(statement))
        }
        Parsed::Copy {
            source, to: true, target: ast::CopyTarget::Stdout, options, legacy_options, ..
        } => {
            let layout = Layout::new(options, legacy_options)?;
            Statement::Copy { query: with_headings(copy::query_of(source)?), layout }
        }
        Parsed::Declare { stmts } => declare(stmts).ok_or(Error::Unsupported)?,
        Parsed::Fetch { name, direction, into: None, .. } => {
            fetch(&name, direction).ok_or(Error::Unsupported)?
        }
        Parsed::Close { cursor: CloseCursor::Specific { name } } => Statement::Close(Some(folded(&name))),
        Parsed::Close { cursor: CloseCursor::All } => Statement::Close(None),
        Parsed::Reset(ast::ResetStatement { reset }) => Statement::Reset(match reset {
            ast::Reset::ALL => None,
            ast::Reset::SessionAuthorization => return Err(Error::Unsupported),
            ast::Reset::ConfigurationParameter(name) => Some(name.to_string().to_lowercase()),
        }),
        Parsed::StartTransaction { modes, begin, .. } => {
            let tag = if begin { "BEGIN" } else { "START TRANSACTION" };
            Statement::Begin { read_only: is_read_only(&modes), tag }
        }
        Parsed::Commit { chain: false, .. } => Statement::Commit,
        Parsed::Rollback { chain: false, savepoint: None } => Statement::Rollback,
        Parsed::Savepoint { name } => Statement::Savepoint(folded(&name)),
        Parsed::ReleaseSavepoint { name } => Statement::Release(folded(&name)),
        Parsed::Set(Set::SingleAssignment { scope, variable, values, .. }) => {
            let values: Vec<_> =
                values.iter().map(|value| text_of(value).unwrap_or_else(|| value.to_string())).collect();
            let is_local = scope == Some(ContextModifier::Local);
            Statement::Set { name: variable.to_string().to_lowercase(), value: values.join(", "), is_local }
        }
        Parsed::Set(Set::SetTimeZone { local, value }) => {
            let value = text_of(&value).unwrap_or_else(|| value.to_string());
            Statement::Set { name: "timezone".into(), value, is_local: local }
        }
        Parsed::Set(Set::SetTransaction { modes, snapshot: None, session }) => {
            let (name, value) = match is_read_only(&modes) {
                Some(is_on) if session => ("default_transaction_read_only", is_on.to_string()),
                Some(is_on) => ("transaction_read_only", is_on.to_string()),
                // Whichever level is asked for, it is met.
                None => ("transaction_isolation", String::new()),
            };
            Statement::Set { name: name.into(), value, is_local: false }
        }
        Parsed::ShowVariable { variable } => {
            let words: Vec<_> = variable.iter().map(|word| word.value.to_lowercase()).collect();
            Statement::Show(if words == ["time", "zone"] { "timezone".into() } else { words.join(".") })
        }
        Parsed::Call(call) => Statement::Call(Box::new(call)),
        Parsed::Deallocate { name, .. } => Statement::Deallocate(
            Some(folded(&name)).filter(|word| word != "all" || name.quote_style.is_some()),
        ),
        Parsed::Set(_)
        | Parsed::Discard { .. }
        | Parsed::Commit { .. }
        | Parsed::Rollback { .. }
        | Parsed::Prepare { .. }
        | Parsed::Execute { .. }
        | Parsed::ShowTables { .. } => return Err(Error::Unsupported),
        _ => return Err(Error::ReadOnly),
    })
}

fn is_read_only(modes: &[TransactionMode]) -> Option<bool> {
    modes.iter().rev().find_map(|mode| match mode {
        TransactionMode::AccessMode(access) => Some(*access == TransactionAccessMode::ReadOnly),
        TransactionMode::IsolationLevel(_) => None,
    })
}

fn with_headings(mut query: Box<ast::Query>) -> Box<ast::Statement> {
    headings::name_columns(&mut query.body);
    Box::new(ast::Statement::Query(query))
}

/// Only a cursor that gives text, goes forward and ends with its transaction.
fn declare(mut declarations: Vec<ast::Declare>) -> Option<Statement> {
    let ast::Declare { names, binary, scroll, hold, for_query, .. } = declarations.pop()?;
    let statement = Statement::Declare { cursor: folded(names.first()?), query: with_headings(for_query?) };
    (![binary, scroll, hold].contains(&Some(true))).then_some(statement)
}

fn fetch(cursor: &Ident, direction: FetchDirection) -> Option<Statement> {
    let rows = match direction {
        FetchDirection::Next | FetchDirection::Forward { limit: None } => Some(1),
        FetchDirection::Count { limit } | FetchDirection::Forward { limit: Some(limit) } => {
            Some(limit.to_string().parse().ok().filter(|&rows| rows > 0)?)
        }
        FetchDirection::All | FetchDirection::ForwardAll => None,
        _ => return None,
    };
    Some(Statement::Fetch { cursor: folded(cursor), rows })
}

impl Statement {
    /// Puts an expression in the place of each of `$1`, `$2` and so on. So they are planned as constants,
    /// and a lookup by a parameter is as narrow as one by a literal.
    pub fn bind(&self, constants: &[String]) -> Result<Statement> {
        let constants = constants.iter().map(|text| parser_of(text)?.parse_expr());
        let constants = constants.collect::<Result<Vec<_>, _>>()?;
        let replace = |number: usize, place: &mut Expr| *place = constants[number - 1].clone();
        let mut bound = self.clone();
        match &mut bound {
            Statement::Query(query) | Statement::Declare { query, .. } | Statement::Copy { query, .. } => {
                parameters::for_each(query, replace)
            }
            Statement::Call(call) => parameters::for_each(call, replace),
            _ => {}
        }
        Ok(bound)
    }

    pub fn parameter_count(&self) -> Result<usize> {
        match self {
            Statement::Query(query) | Statement::Declare { query, .. } | Statement::Copy { query, .. } => {
                parameters::count(query)
            }
            Statement::Call(call) => parameters::count(call),
            _ => Ok(0),
        }
    }

    pub fn ends_transaction(&self) -> bool {
        matches!(self, Statement::Commit | Statement::Rollback)
    }
}

pub fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

/// The query that stands for a `SHOW`.
pub fn constant(setting: &str, value: &str) -> Result<ast::Statement> {
    let capitalized = ["DateStyle", "IntervalStyle", "TimeZone"];
    let column = capitalized.into_iter().find(|it| it.eq_ignore_ascii_case(setting)).unwrap_or(setting);
    let text = format!("SELECT {} AS \"{column}\"", quote(value));
    Ok(parser_of(&text)?.parse_statement()?)
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Error {
        Error::Syntax(error.to_string())
    }
}
