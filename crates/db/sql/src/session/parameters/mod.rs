//! Gives each parameter of a statement one type, which the parameter has in all its uses.
//!
//! If the client names no type, the rule is PostgreSQL's: the first use decides. To learn what each use asks for, we
//! plan a [sketch](sketch) of the query, which is never run. Usually all uses agree, and one plan is enough. Otherwise
//! the parameter that comes first in PostgreSQL's [order] gets the type of its first use, and the query is planned
//! again, because that type can change what the other parameters need.

mod numbers;
mod order;
mod sketch;

use crate::dialect::Type;
use crate::error::{Error, Result};
use crate::plan::Engine;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::sqlparser::ast::Statement;
use numbers::{MARKED, number_in};
pub use numbers::{count, for_each};
use order::Use;
use std::collections::BTreeMap;
use std::time::SystemTime;

/// Fills in the types that the query decides. Returns a plan that has the query's columns, and must not be run.
pub async fn infer(engine: &Engine, query: &Statement, types: &mut [Option<Type>]) -> Result<LogicalPlan> {
    loop {
        let plan = plan_sketch(engine, query.clone(), types).await?;
        let mut asked = asked_types(&plan)?;
        asked.retain(|number, _| types.get(number - 1) == Some(&None));
        let is_disputed = |it: &Use| asked.get(&it.number).is_some_and(|all| !agree(all));
        let disputed: Vec<_> = order::uses(query).into_iter().filter(is_disputed).collect();
        let Some(&Use { number, .. }) = disputed.first() else {
            asked.into_iter().for_each(|(number, all)| types[number - 1] = all[0]);
            return Ok(plan);
        };
        let known: Vec<_> = asked[&number].iter().flatten().copied().collect();
        let uses = disputed.iter().filter(|it| it.number == number);
        let kind = if agree(&known) { known[0] } else { first_type(engine, query, types, uses).await? };
        types[number - 1] = Some(kind);
    }
}

/// The type that the first of these uses asks for. A use such as `$1 IS NULL` asks for none.
async fn first_type(
    engine: &Engine,
    query: &Statement,
    types: &[Option<Type>],
    uses: impl Iterator<Item = &Use>,
) -> Result<Type> {
    let ask = async |marked| {
        let plan = plan_sketch(engine, marked, types).await?;
        Result::<_>::Ok(asked_types(&plan)?.remove(&MARKED).unwrap_or_default())
    };
    for used in uses {
        let asked = match ask(sketch::mark(query, used)).await {
            Ok(asked) => asked,
            // An expression that repeats a key of `GROUP BY` must stay equal to that key.
            Err(_) => match ask(sketch::mark_with_repeats(query, used)).await {
                Ok(asked) if agree(&asked) => asked,
                _ => break,
            },
        };
        if let Some(&Some(kind)) = asked.first() {
            return Ok(kind);
        }
    }
    Err(Error::Refused("a parameter is used as two types; send it with a type, or as two parameters".into()))
}

async fn plan_sketch(engine: &Engine, query: Statement, types: &[Option<Type>]) -> Result<LogicalPlan> {
    engine.plan(sketch::draw(query, types)?, SystemTime::UNIX_EPOCH).await
}

/// For each parameter, the type that each of its uses in the plan asks for.
fn asked_types(plan: &LogicalPlan) -> Result<BTreeMap<usize, Vec<Option<Type>>>> {
    let mut asked = BTreeMap::<_, Vec<_>>::new();
    let mut note = |part: &logical::Expr| {
        if let logical::Expr::Placeholder(parameter) = part
            && let Some(number) = number_in(&parameter.id)
        {
            let kind = parameter.field.as_ref().and_then(|field| Type::of(field.data_type()).ok());
            asked.entry(number).or_default().push(kind.filter(|kind| *kind != Type::Unknown));
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|operator| operator.apply_expressions(|it| it.apply(&mut note)))?;
    Ok(asked)
}

fn agree<T: PartialEq>(all: &[T]) -> bool {
    all.windows(2).all(|two| two[0] == two[1])
}
