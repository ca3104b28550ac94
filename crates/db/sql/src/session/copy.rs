//! `COPY … TO STDOUT`: its query, and how its rows are laid out. No other `COPY` is taken.

use crate::dialect::parser_of;
use crate::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption, CopySource};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum CopyFormat {
    #[default]
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Default)]
pub struct Layout {
    pub format: CopyFormat,
    pub has_header: bool,
    delimiter: Option<char>,
    null: Option<String>,
}

pub fn query_of(source: CopySource) -> Result<Box<ast::Query>> {
    let text = match source {
        CopySource::Query(query) => return Ok(query),
        CopySource::Table { table_name, columns } if columns.is_empty() => {
            format!("SELECT * FROM {table_name}")
        }
        CopySource::Table { table_name, columns } => {
            format!(
                "SELECT {} FROM {table_name}",
                Vec::from_iter(columns.iter().map(ToString::to_string)).join(", ")
            )
        }
    };
    Ok(parser_of(&text)?.parse_query()?)
}

impl Layout {
    /// `older` are the options that are written without parentheses.
    pub fn new(options: Vec<CopyOption>, older: Vec<CopyLegacyOption>) -> Result<Layout> {
        let unknown = |option: String| {
            Error::Refused(format!(
                "COPY does not take {option}; it takes FORMAT, HEADER, DELIMITER and NULL"
            ))
        };
        let mut layout = Layout::default();
        for option in options {
            match option {
                CopyOption::Format(name) => {
                    layout.format = match &*name.value.to_lowercase() {
                        "text" => CopyFormat::Text,
                        "csv" => CopyFormat::Csv,
                        "binary" => CopyFormat::Binary,
                        _ => {
                            return Err(Error::Invalid(format!(
                                "COPY writes text, csv or binary, and not {name}"
                            )));
                        }
                    }
                }
                CopyOption::Header(has_header) => layout.has_header = has_header,
                CopyOption::Delimiter(delimiter) => layout.delimiter = Some(delimiter),
                CopyOption::Null(null) => layout.null = Some(null),
                other => return Err(unknown(other.to_string())),
            }
        }
        for option in older {
            match option {
                CopyLegacyOption::Binary => layout.format = CopyFormat::Binary,
                CopyLegacyOption::Csv(more) if more.iter().all(|it| *it == CopyLegacyCsvOption::Header) => {
                    layout.format = CopyFormat::Csv;
                    layout.has_header |= !more.is_empty();
                }
                CopyLegacyOption::Header => layout.has_header = true,
                CopyLegacyOption::Delimiter(delimiter) => layout.delimiter = Some(delimiter),
                CopyLegacyOption::Null(null) => layout.null = Some(null),
                other => return Err(unknown(other.to_string())),
            }
        }
        layout.check().map(|()| layout)
    }

    pub fn delimiter(&self) -> char {
        self.delimiter.unwrap_or(if self.format == CopyFormat::Csv { ',' } else { '\t' })
    }

    pub fn null(&self) -> &str {
        self.null.as_deref().unwrap_or(if self.format == CopyFormat::Csv { "" } else { "\\N" })
    }

    /// Refuses a layout that could not be read back.
    fn check(&self) -> Result<()> {
        let (delimiter, null) = (self.delimiter(), self.null());
        let is_ambiguous = match self.format {
            CopyFormat::Text => matches!(delimiter, '\\' | '.' | 'a'..='z' | '0'..='9'),
            CopyFormat::Csv => delimiter == '"' || null.contains('"'),
            CopyFormat::Binary if self.has_header || self.delimiter.is_some() || self.null.is_some() => {
                return Err(Error::Invalid("a binary COPY has no HEADER, DELIMITER or NULL".into()));
            }
            CopyFormat::Binary => false,
        };
        if is_ambiguous
            || !delimiter.is_ascii()
            || "\r\n".contains(delimiter)
            || null.contains(['\r', '\n', delimiter])
        {
            return Err(Error::Invalid(
                "rows with this DELIMITER and NULL could not be read back; choose others".into(),
            ));
        }
        Ok(())
    }
}
