//! Limits on a statement's shape.
//!
//! Parsing and planning are recursive, and in places exponential: in how deep calls are nested, and in how
//! often one `WITH` query uses the one before. They can be stopped only by ending the session, after its
//! timeout. These limits refuse the known shapes at once, and say why.

use super::words;
use crate::error::{Error, Result};
use crate::visiting::visit;
use datafusion::sql::sqlparser::ast::{Expr, Query, Select, Statement, TableFactor, Visitor};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use std::collections::HashMap;
use std::ops::ControlFlow;

const MAX_TEXT_BYTES: usize = 128 << 10;
const MAX_TOKENS_READ: u64 = 1 << 20;
const NOT_CALLS: [Keyword; 6] =
    [Keyword::AND, Keyword::AS, Keyword::FROM, Keyword::IN, Keyword::JOIN, Keyword::OR];
/// The deepest that expressions may be nested. A chain such as `a or b or c` is as deep as it is long.
const MAX_DEPTH: usize = 200;
/// The deepest that calls, casts and the like may be nested.
const MAX_NESTING: usize = 16;
/// Those of a `WITH` query count each time that it is used.
const MAX_SELECTS_AND_TABLES: usize = 500;

pub fn check_text(text: &str) -> Result<()> {
    require(text.len() <= MAX_TEXT_BYTES)?;
    let mut tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().map_err(ParserError::from)?;
    if let Some([number, word]) =
        tokens.windows(2).find(|two| matches!(two, [Token::Number(..), Token::Word(_)]))
    {
        return Err(Error::Syntax(format!("{number}{word} is neither a number nor a name")));
    }
    words::check(&tokens)?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    // Each takes kilobytes once it is parsed.
    let is_select = |token: &&Token| matches!(token, Token::Word(word) if word.keyword == Keyword::SELECT);
    let mut statements = tokens.split(|token| *token == Token::SemiColon);
    require(statements.all(|tokens| tokens.iter().filter(is_select).count() <= MAX_SELECTS_AND_TABLES))?;
    // How often the parser reads what is inside each open parenthesis: a call's arguments, twice.
    let (mut readings, mut total) = (Vec::new(), 0u64);
    for (position, token) in tokens.iter().enumerate().skip(1) {
        let here = readings.last().copied().unwrap_or(1);
        match (&tokens[position - 1], token) {
            (Token::Word(word), Token::LParen) if !NOT_CALLS.contains(&word.keyword) => {
                readings.push(2 * here)
            }
            (_, Token::LParen) => readings.push(here),
            (_, Token::RParen) => _ = readings.pop(),
            _ => {}
        }
        total += here;
        require(total <= MAX_TOKENS_READ)?;
    }
    Ok(())
}

pub fn check_statement(statement: &Statement) -> Result<()> {
    require(visit(statement, &mut Size::default()).is_continue())
}

fn require(fits: bool) -> Result<()> {
    let advice = "the statement is too long, nested too deeply, or has too many parts; split it up";
    if fits { Ok(()) } else { Err(Error::TooLarge(advice.into())) }
}

#[derive(Default)]
struct Size {
    depth: usize,
    nesting: usize,
    parts: usize,
    /// `parts` as it was when each enclosing query began.
    begun_at: Vec<usize>,
    /// The names of `WITH` queries, and the parts of those that have been visited.
    names: HashMap<*const Query, String>,
    named_parts: HashMap<String, usize>,
}

impl Size {
    fn check(&self) -> ControlFlow<()> {
        match self.depth > MAX_DEPTH || self.nesting > MAX_NESTING || self.parts > MAX_SELECTS_AND_TABLES {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

fn nests(expression: &Expr) -> bool {
    !matches!(
        expression,
        Expr::BinaryOp { .. }
            | Expr::Nested(_)
            | Expr::Value(_)
            | Expr::Identifier(_)
            | Expr::CompoundIdentifier(_)
    )
}

impl Visitor for Size {
    type Break = ();

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.depth += 1;
        self.nesting += usize::from(nests(expression));
        self.check()
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        self.depth -= 1;
        self.nesting -= usize::from(nests(expression));
        self.check()
    }

    fn pre_visit_select(&mut self, _: &Select) -> ControlFlow<()> {
        self.parts += 1;
        self.check()
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, .. } = table
            && let Some(name) = name.0.last().and_then(|part| part.as_ident())
        {
            self.parts += self.named_parts.get(&name.value.to_lowercase()).unwrap_or(&0);
        }
        self.parts += 1;
        self.check()
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|with| &with.cte_tables);
        self.names
            .extend(named.map(|named| (&raw const *named.query, named.alias.name.value.to_lowercase())));
        self.begun_at.push(self.parts);
        self.check()
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let own = self.parts - self.begun_at.pop().unwrap_or(0);
        if let Some(name) = self.names.remove(&std::ptr::from_ref(query)) {
            *self.named_parts.entry(name).or_default() += own;
        }
        self.check()
    }
}
