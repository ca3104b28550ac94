//! The types of the parameters for which a client has named none.

use crate::dialect::Type;
use crate::error::{Error, Result};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// These give another value for a wider integer.
const SHOW_WIDTH: [&str; 2] = ["<<", "to_hex"];

/// PostgreSQL gives a parameter the type of its first use in all the others. A plan does not say which is the
/// first, so they must agree.
pub fn infer(plan: &LogicalPlan, number: usize) -> Result<Option<DataType>> {
    let (name, mut uses) = (format!("${number}"), Vec::new());
    let mut shows_width = false;
    let mut note = |part: &Expr| {
        shows_width |= matches!(part, Expr::ScalarFunction(call) if SHOW_WIDTH.contains(&call.name()));
        if let Expr::Placeholder(Placeholder { id, field: Some(field) }) = part
            && *id == name
        {
            uses.extend(Type::of(field.data_type()).ok().filter(|kind| *kind != Type::Unknown));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|operator| operator.apply_expressions(|it| it.apply(&mut note)))?;
    uses.sort();
    match uses[..] {
        [one, .., other]
            if one != other && (shows_width || !uses.iter().all(|it| Type::INTEGERS.contains(it))) =>
        {
            Err(Error::Refused(format!(
                "{name} is used as {one} and as {other}; send it with a type, or as two parameters"
            )))
        }
        _ => Ok(uses.last().map(|kind| kind.arrow())),
    }
}
