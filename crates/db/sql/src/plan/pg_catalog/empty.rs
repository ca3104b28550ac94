//! The catalogs of objects that this database never has. They have no rows, but their columns are known, so that a
//! misspelt one is an error even in a part of a query that is [taken out](super::absence).

use crate::dialect::headings::folded;
use crate::error::{Error, Result};
use crate::visiting::{visit, visit_expressions};
use datafusion::sql::sqlparser::ast::*;
use std::convert::Infallible;
use std::ops::ControlFlow;

/// With the columns of PostgreSQL 15.
pub const CATALOGS: [(&str, &str); 14] = [
    ("pg_am", "oid amname amhandler amtype"),
    ("pg_attrdef", "oid adrelid adnum adbin"),
    (
        "pg_collation",
        "oid collname collnamespace collowner collprovider collisdeterministic collencoding collcollate \
        collctype colliculocale collversion",
    ),
    (
        "pg_constraint",
        "oid conname connamespace contype condeferrable condeferred convalidated conrelid contypid \
        conindid conparentid confrelid confupdtype confdeltype confmatchtype conislocal coninhcount \
        connoinherit conkey confkey conpfeqop conppeqop conffeqop confdelsetcols conexclop conbin",
    ),
    ("pg_depend", "classid objid objsubid refclassid refobjid refobjsubid deptype"),
    ("pg_enum", "oid enumtypid enumsortorder enumlabel"),
    (
        "pg_index",
        "indexrelid indrelid indnatts indnkeyatts indisunique indnullsnotdistinct indisprimary \
        indisexclusion indimmediate indisclustered indisvalid indcheckxmin indisready indislive \
        indisreplident indkey indcollation indclass indoption indexprs indpred",
    ),
    ("pg_inherits", "inhrelid inhparent inhseqno inhdetachpending"),
    ("pg_opclass", "oid opcmethod opcname opcnamespace opcowner opcfamily opcintype opcdefault opckeytype"),
    ("pg_policy", "oid polname polrelid polcmd polpermissive polroles polqual polwithcheck"),
    (
        "pg_proc",
        "oid proname pronamespace proowner prolang procost prorows provariadic prosupport prokind \
        prosecdef proleakproof proisstrict proretset provolatile proparallel pronargs pronargdefaults \
        prorettype proargtypes proallargtypes proargmodes proargnames proargdefaults protrftypes prosrc \
        probin prosqlbody proconfig proacl",
    ),
    ("pg_sequence", "seqrelid seqtypid seqstart seqincrement seqmax seqmin seqcache seqcycle"),
    ("pg_tablespace", "oid spcname spcowner spcacl spcoptions"),
    (
        "pg_trigger",
        "oid tgrelid tgparentid tgname tgfoid tgtype tgenabled tgisinternal tgconstrrelid tgconstrindid \
        tgconstraint tgdeferrable tginitdeferred tgnargs tgattr tgargs tgqual tgoldtable tgnewtable",
    ),
];
/// Every table of PostgreSQL has the first of these. The others are keywords, which can be parsed as names.
const ALWAYS_KNOWN: &str =
    "cmax cmin ctid tableoid xmax xmin current_catalog current_role current_schema current_user";

/// Refuses a name that can only mean a column of an empty catalog, and is none.
pub fn check_columns(statement: &Statement) -> Result<()> {
    let mut names = Names::default();
    let ControlFlow::Continue(()) = visit(statement, &mut names);
    let outcome = visit_expressions(statement, |expression| {
        let is_unknown = match expression {
            Expr::Identifier(word) => {
                let word = folded(word);
                let is_table = names.tables.iter().any(|it| it.alias.as_ref() == Some(&word));
                !is_table && !names.outputs.contains(&word) && all_lack(names.tables.iter(), &word)
            }
            Expr::CompoundIdentifier(words) if let [.., table, column] = &words[..] => {
                all_lack(names.tables.iter().filter(|it| it.alias == Some(folded(table))), &folded(column))
            }
            _ => false,
        };
        if is_unknown { ControlFlow::Break(expression.to_string()) } else { ControlFlow::Continue(()) }
    });
    outcome.break_value().map_or(Ok(()), |name| Err(Error::Invalid(format!("there is no column {name}"))))
}

fn all_lack<'a>(tables: impl Iterator<Item = &'a Source>, column: &str) -> bool {
    let lacks = |list: &str| !list.split(' ').any(|it| it == column);
    let mut tables = tables.peekable();
    lacks(ALWAYS_KNOWN) && tables.peek().is_some() && tables.all(|it| it.columns.is_some_and(lacks))
}

/// Something that a query or one of its subqueries reads.
struct Source {
    alias: Option<String>,
    /// `None` unless it is an empty catalog.
    columns: Option<&'static str>,
}

#[derive(Default)]
struct Names {
    tables: Vec<Source>,
    /// `ORDER BY` and `GROUP BY` may use these.
    outputs: Vec<String>,
}

impl Visitor for Names {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        let catalog = match table {
            TableFactor::Table { name, alias, args: None, .. }
                if alias.iter().all(|it| it.columns.is_empty()) =>
            {
                CATALOGS.iter().find(|(it, _)| *it == last_word(name))
            }
            _ => None,
        };
        self.tables.push(Source { alias: alias_of(table), columns: catalog.map(|(_, columns)| *columns) });
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        self.outputs.extend(select.projection.iter().filter_map(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
            SelectItem::UnnamedExpr(Expr::Function(call)) => Some(last_word(&call.name)),
            _ => None,
        }));
        ControlFlow::Continue(())
    }
}

pub fn last_word(name: &ObjectName) -> String {
    name.0.last().and_then(ObjectNamePart::as_ident).map(folded).unwrap_or_default()
}

pub fn alias_of(table: &TableFactor) -> Option<String> {
    match table {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(folded(&alias.name))
        }
        TableFactor::Table { name, .. } => Some(last_word(name)),
        _ => None,
    }
}
