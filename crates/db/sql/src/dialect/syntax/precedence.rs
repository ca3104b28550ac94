//! Puts operators together as PostgreSQL's grammar does.
//!
//! The parser reads `-2 ^ 2` as `-(2 ^ 2)`, and `a IS DISTINCT FROM b AND c` as if `b AND c` were in
//! parentheses. Real parentheses are nodes of their own, so the tree can be rotated until it is right.

use super::build::take;
use datafusion::sql::sqlparser::ast::{BinaryOperator, CastKind, Expr, UnaryOperator};
use std::mem::swap;

/// From the loosest to the tightest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Or,
    And,
    Not,
    Is,
    Comparison,
    Like,
    Other,
    Sum,
    Product,
    Power,
    Zone,
    Sign,
    Cast,
}

/// An operator, with the operands that are its first and its last word, if it has such.
struct Edges<'a> {
    precedence: Precedence,
    left: Option<&'a mut Expr>,
    right: Option<&'a mut Expr>,
}

/// For an expression whose operands have been mended.
pub fn mend(expression: &mut Expr) {
    let Some(Edges { precedence, left, right }) = edges(expression) else { return };
    let has_left = left.is_some();
    if let Some(right) = right
        && edges(right).is_some_and(|it| it.left.is_some() && it.precedence <= precedence)
        && (has_left || edges(right).is_some_and(|it| it.precedence < precedence))
    {
        rotate(expression, |it| it.right, |it| it.left);
    } else if left.and_then(edges).is_some_and(|it| it.right.is_some() && it.precedence < precedence) {
        rotate(expression, |it| it.left, |it| it.right);
    }
}

/// Whether it is a chain such as `a < b < c`, which PostgreSQL refuses, or an operator after `ESCAPE 'x'`,
/// which PostgreSQL takes for a part of the escape.
pub fn needs_parentheses(expression: &mut Expr) -> bool {
    let Some(Edges { precedence, left: Some(left), .. }) = edges(expression) else { return false };
    match precedence {
        Precedence::Or | Precedence::And => false,
        Precedence::Is | Precedence::Comparison | Precedence::Like => {
            edges(left).is_some_and(|left| left.precedence == precedence && left.right.is_some())
        }
        _ => matches!(left, Expr::Like { escape_char: Some(_), .. }),
    }
}

type Side = for<'a> fn(Edges<'a>) -> Option<&'a mut Expr>;

/// The operand on one side becomes the root, and hands what it has on the other side to the old root.
fn rotate(root: &mut Expr, side: Side, other_side: Side) -> Option<()> {
    let slot = side(edges(root)?)?;
    let mut risen = take(slot);
    let inner = other_side(edges(&mut risen)?)?;
    swap(slot, inner);
    mend(root);
    swap(root, inner);
    *root = risen;
    mend(root);
    Some(())
}

fn edges(expression: &mut Expr) -> Option<Edges<'_>> {
    let (precedence, left, right) = match expression {
        Expr::BinaryOp { left, op, right } => (of_operator(op), Some(left), Some(right)),
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => (Precedence::Not, None, Some(expr)),
        Expr::UnaryOp { expr, .. } => (Precedence::Sign, None, Some(expr)),
        Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
            (Precedence::Is, Some(left), Some(right))
        }
        Expr::IsNull(left)
        | Expr::IsNotNull(left)
        | Expr::IsTrue(left)
        | Expr::IsNotTrue(left)
        | Expr::IsFalse(left)
        | Expr::IsNotFalse(left)
        | Expr::IsUnknown(left)
        | Expr::IsNotUnknown(left) => (Precedence::Is, Some(left), None),
        Expr::Between { expr, high, .. } => (Precedence::Like, Some(expr), Some(high)),
        Expr::Like { expr, pattern, escape_char, .. } | Expr::ILike { expr, pattern, escape_char, .. } => {
            (Precedence::Like, Some(expr), escape_char.is_none().then_some(pattern))
        }
        Expr::InList { expr, .. } | Expr::InSubquery { expr, .. } => (Precedence::Like, Some(expr), None),
        Expr::AnyOp { left, .. } | Expr::AllOp { left, .. } => (Precedence::Comparison, Some(left), None),
        Expr::AtTimeZone { timestamp, time_zone } => (Precedence::Zone, Some(timestamp), Some(time_zone)),
        Expr::Cast { kind: CastKind::DoubleColon, expr, .. } => (Precedence::Cast, Some(expr), None),
        _ => return None,
    };
    Some(Edges { precedence, left: left.map(|it| &mut **it), right: right.map(|it| &mut **it) })
}

fn of_operator(operator: &BinaryOperator) -> Precedence {
    use BinaryOperator::*;
    match operator {
        Or => Precedence::Or,
        And => Precedence::And,
        Eq | NotEq | Lt | LtEq | Gt | GtEq => Precedence::Comparison,
        Plus | Minus => Precedence::Sum,
        Multiply | Divide | Modulo => Precedence::Product,
        PGExp => Precedence::Power,
        _ => Precedence::Other,
    }
}
