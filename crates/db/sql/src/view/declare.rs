//! How a view is declared. One declaration gives its schema, its documentation and its rows' values.

use super::scanned::Scanner;
use super::shape::Shape;
use super::wanted::Wanted;
use crate::error::Result;
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;
use std::sync::Arc;

pub struct View {
    pub shape: Shape,
    pub origin: Origin,
}

pub enum Origin {
    /// Its rows are read where they are.
    Scanned(&'static dyn Scanner),
    /// Each of its rows is put together from several places, by the coordinator.
    Gathered(Gather),
}

type Gather = fn(&Wanted) -> BoxFuture<'_, Result<Arc<dyn ExecutionPlan>>>;

/// Declares a [`View`]: `STATIC = "name", origin(functions) |row: Row| { column: Kind = value, ... }`. A value is null
/// if a `?` in it meets `None`.
///
/// | origin | its functions |
/// | --- | --- |
/// | `gathered(rows)` | `async fn rows(&Wanted) -> Result<Vec<Row>>`, on the coordinator |
/// | `scanned(plan, rows)` | `async fn plan(&Wanted) -> Result<Vec<Piece<G>>>` on the coordinator, and then `fn rows(&Source<G>) -> impl Iterator<Item = Row>` for each piece |
/// | `scanned(plan, rows, is_long)` | Likewise. If `is_long(&Source<G>)`, `rows` is called for each portion, and must keep to it |
///
/// If a row's values can be far longer than the row, `, weighed(bytes)` follows, where `fn bytes(&Row) -> usize` says by how
/// much. Only a few such rows are then written out at a time.
///
/// ```
/// use tablestack_sql::view::{Piece, Size, Source, Wanted, pieces};
/// use tablestack_sql::{Result, view};
///
/// view! {
///     /// One row for each partition.
///     CLOCKS = "clocks", scanned(plan, rows) |source: &Source| {
///         /// The partition.
///         partition_id: Integer = source.here().0,
///         /// The time of its latest entry.
///         at: Timestamp = source.snapshot.now(),
///     }
/// }
///
/// async fn plan(wanted: &Wanted) -> Result<Vec<Piece>> {
///     Ok(pieces(wanted.all_partitions().await?, (), Size::Few))
/// }
///
/// fn rows(source: &Source) -> impl Iterator<Item = &Source> {
///     std::iter::once(source)
/// }
/// ```
#[macro_export]
macro_rules! view {
    (
        $(#[doc = $doc:literal])+
        $view:ident = $name:literal, $origin:ident($($function:path),+) $(, weighed($weigh:path))? |$row:ident: $type:ty| {
            $($(#[doc = $column_doc:literal])+ $column:ident: $kind:ident = $value:expr,)+
        }
    ) => {
        pub static $view: $crate::view::View = {
            #[allow(clippy::needless_question_mark, reason = "that is how a value says that it may be null")]
            fn values(column: &str, rows: &[$type]) -> $crate::view::arrays::ArrayRef {
                match column {
                    $(stringify!($column) => $crate::view!(@array $kind)(rows.iter().map(|$row| Some($value))),)+
                    _ => unreachable!("the name is one of the view's own"),
                }
            }

            fn weigh(_row: &$type) -> usize {
                0 $(+ $weigh(_row))?
            }

            let shape = $crate::view::Shape {
                schema: $crate::view::PUBLIC,
                name: $name,
                doc: concat!($($doc),+).trim_ascii(),
                columns: const {
                    &[$($crate::view::Column {
                        name: stringify!($column),
                        kind: $crate::view::Kind::$kind,
                        doc: concat!($($column_doc),+).trim_ascii(),
                    }),+]
                },
            };
            $crate::view::View { shape, origin: $crate::view!(@$origin $view, values, weigh, $($function),+) }
        };
    };
    (@scanned $view:ident, $values:ident, $weigh:ident, $plan:path, $rows:path) => {
        $crate::view!(@scanned $view, $values, $weigh, $plan, $rows, |_| false)
    };
    (@scanned $view:ident, $values:ident, $weigh:ident, $plan:path, $rows:path, $is_long:expr) => {
        $crate::view::Origin::Scanned(&$crate::view::Scanned {
            plan: |wanted| Box::pin($plan(wanted)),
            is_long: $is_long,
            scan: |source, columns, limit| $view.shape.batches($rows(source).take(limit), columns, $weigh, $values),
        })
    };
    (@gathered $view:ident, $values:ident, $weigh:ident, $rows:path) => {
        $crate::view::Origin::Gathered(|wanted| Box::pin(async move {
            $view.shape.scan_of($rows(wanted).await?, &wanted.columns, $weigh, $values)
        }))
    };
    (@array Text) => { $crate::view::arrays::texts };
    (@array Integer) => { $crate::view::arrays::integers };
    (@array Real) => { $crate::view::arrays::reals };
    (@array Boolean) => { $crate::view::arrays::booleans };
    (@array Timestamp) => { $crate::view::arrays::timestamps };
}
