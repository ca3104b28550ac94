//! Subqueries in `VALUES`. DataFusion works that list out while it plans, when no subquery has been run.

use super::steps::subquery_of;
use datafusion::arrow::datatypes::{DataType, Field, Metadata};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, LogicalPlan, LogicalPlanBuilder, Values, lit};

pub fn has_subquery(value: &Expr) -> bool {
    value.exists(|part| Ok(subquery_of(part).is_some())).unwrap_or(true)
}

/// Numbers the rows, and leaves each value that has a subquery to a `CASE` above them.
pub fn lift_subqueries(Values { schema, mut values }: Values, number: String) -> Result<LogicalPlan> {
    let mut shown = Vec::new();
    for (at, column) in schema.columns().into_iter().enumerate() {
        let null = lit(ScalarValue::try_from(schema.field(at).data_type())?);
        let mut lifted = Vec::new();
        for (n, row) in (0_i64..).zip(&mut values).filter(|(_, row)| has_subquery(&row[at])) {
            let is_its_row = Expr::from(Column::from_name(&number)).eq(lit(n));
            lifted.push((is_its_row.into(), std::mem::replace(&mut row[at], null.clone()).into()));
        }
        let listed = Expr::from(column.clone());
        shown.push(if lifted.is_empty() {
            listed
        } else {
            Expr::Case(Case::new(None, lifted, Some(listed.into()))).alias(column.name)
        });
    }
    (0_i64..).zip(&mut values).for_each(|(n, row)| row.push(lit(n)));
    let number = vec![Field::new(number, DataType::Int64, true)];
    let schema = schema.join(&DFSchema::from_unqualified_fields(number.into(), Metadata::default())?)?.into();
    LogicalPlanBuilder::from(LogicalPlan::Values(Values { schema, values })).project(shown)?.build()
}
