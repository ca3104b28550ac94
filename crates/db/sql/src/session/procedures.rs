//! `CALL`: the only way in which SQL changes anything. A procedure takes effect at once, and no
//! `ROLLBACK` undoes it.

use crate::catalog::{Catalog, Procedure};
use crate::dialect::text_of;
use crate::error::{Error, Result};
use crate::snapshot::Cluster;
use datafusion::sql::sqlparser::ast::{Function, FunctionArg, FunctionArgExpr, FunctionArguments};
use std::sync::Arc;
use tablestack_wire::roles::Credential;

pub async fn call(
    catalog: &Catalog,
    cluster: &Arc<Cluster>,
    caller: Credential,
    call: &Function,
) -> Result<()> {
    let name = call.name.to_string().to_lowercase();
    let procedure = catalog.procedures().iter().find(|procedure| procedure.name == name);
    let (procedure, argument) = procedure.zip(only_argument(call)).ok_or_else(|| unknown(catalog))?;
    let outcome = match caller.role.require_for(procedure.stands_for) {
        Ok(()) => (procedure.run)(cluster, caller, &argument).await,
        Err(refusal) => Err(Error::Forbidden(refusal.to_string())),
    };
    match &outcome {
        Ok(()) => cluster.note(false, format!("{name}({argument:?})")).await,
        Err(Error::Forbidden(why)) => cluster.note(true, format!("{name}: {why}")).await,
        Err(_) => {}
    }
    outcome
}

/// How each procedure is called, in a phrase, if there is any.
pub fn list(catalog: &Catalog) -> Option<String> {
    let usage = |Procedure { name, argument, .. }: &Procedure| format!("{name}('{argument}')");
    let usages: Vec<_> = catalog.procedures().iter().map(usage).collect();
    match usages.split_last()? {
        (only, []) => Some(only.clone()),
        (last, others) => Some(format!("{} or {last}", others.join(", "))),
    }
}

fn unknown(catalog: &Catalog) -> Error {
    Error::Invalid(match list(catalog) {
        Some(procedures) => format!("there is no such procedure; CALL {procedures}"),
        None => "there are no procedures".into(),
    })
}

fn only_argument(call: &Function) -> Option<String> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] = &list.args[..] else { return None };
    text_of(argument)
}
