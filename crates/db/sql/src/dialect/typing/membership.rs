//! `IN (SELECT ...)`, which is null where no row matches but a null might.
//!
//! DataFusion makes a join of it, which forgets that in all but the simplest cases. The others become `= ANY` or
//! `<> ALL`, which it gets right, by comparing each row with each.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr::{InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

/// For a condition whose rows are dropped alike if it is false and if it is null.
pub fn mend_filter(condition: Expr) -> Result<Expr> {
    match &condition {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            condition.map_children(|part| mend_filter(part).map(Transformed::yes)).data()
        }
        Expr::InSubquery(InSubquery { negated: false, .. }) => Ok(condition),
        Expr::InSubquery(InSubquery { expr, subquery, .. })
            if matches!(**expr, Expr::Column(_)) && subquery.outer_ref_columns.is_empty() =>
        {
            Ok(condition)
        }
        _ => mend(condition),
    }
}

pub fn mend(expression: Expr) -> Result<Expr> {
    let spell_out = |node| {
        let Expr::InSubquery(InSubquery { expr, subquery, negated }) = node else {
            return Ok(Transformed::no(node));
        };
        let (op, quantifier) =
            if negated { (Operator::NotEq, SetQuantifier::All) } else { (Operator::Eq, SetQuantifier::Any) };
        Ok(Transformed::yes(Expr::SetComparison(SetComparison { expr, subquery, op, quantifier })))
    };
    expression.transform_up(spell_out).data()
}
