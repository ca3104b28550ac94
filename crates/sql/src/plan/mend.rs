//! Where DataFusion would silently give another answer than PostgreSQL.

use datafusion::arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};

#[derive(Debug)]
pub struct Mend;

impl FunctionRewrite for Mend {
    fn rewrite(
        &self,
        mut expression: Expr,
        input: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        match &mut expression {
            Expr::SimilarTo(_) => {
                return plan_err!("there is no SIMILAR TO; use LIKE, or ~ with a regular expression");
            }
            // The difference of two times would lose its fraction of a second.
            Expr::ScalarFunction(call) if call.name() == "date_part" => {
                if let [part, span] = &mut call.args[..]
                    && let Some(Some(Some(part))) = part.as_literal().map(|part| part.try_as_str())
                    && part.eq_ignore_ascii_case("epoch")
                    && let Ok(DataType::Duration(_)) = span.get_type(input)
                {
                    *span = cast(span.clone(), DataType::Interval(IntervalUnit::MonthDayNano));
                    return Ok(Transformed::yes(expression));
                }
            }
            _ => {}
        }
        Ok(Transformed::no(expression))
    }

    fn name(&self) -> &str {
        "mend"
    }
}
