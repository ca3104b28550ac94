//! Reading small pieces of SQL.

use datafusion::sql::sqlparser::ast::{self, Expr};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};

pub fn parser_of(text: &str) -> Result<Parser<'static>, ParserError> {
    Parser::new(&PostgreSqlDialect {}).try_with_sql(text)
}

/// The text of a string literal, which may be cast to text as a parameter is.
pub fn text_of(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Value(value) => value.value.clone().into_string(),
        Expr::Cast { expr, data_type: ast::DataType::Text, .. } => text_of(expr),
        _ => None,
    }
}
