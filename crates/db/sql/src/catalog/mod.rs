//! All that a query can name: the stored tables, the views, and the procedures of `CALL`.

mod columns;
mod holders;
mod partitions;
mod replicas;
mod stored;

pub use holders::AllHolders;
pub use replicas::Stores;

use crate::error::{Error, Result};
use crate::snapshot::{Allowance, Asked, Cluster, LongQuestion};
use crate::view::{Shape, View};
use bytes::Bytes;
use futures::future::BoxFuture;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_engine::{Application, Database};
use tablestack_wire::codec;
use tablestack_wire::procedure::Signature;
use tablestack_wire::roles::Credential;

/// The views that every application has.
static BUILT_IN: [&View; 7] = [
    &replicas::PARTITIONS,
    &replicas::REPLICAS,
    &holders::HOLDERS,
    &holders::VOLUMES,
    &partitions::STREAMS,
    &partitions::EVENTS,
    &columns::COLUMNS,
];

/// A program makes one, and keeps it in a static.
pub struct Catalog {
    /// The application's views, then the built-in ones, then the stored tables.
    views: Vec<&'static View>,
    /// Of the views, in the same order.
    shapes: Vec<Shape>,
    own_views: usize,
    questions: BTreeMap<&'static str, Answerer>,
    procedures: Vec<Procedure>,
}

type Answerer = fn(&[u8], &Database, &Allowance) -> Result<Bytes>;

/// What `CALL name('argument')` does.
pub struct Procedure {
    pub name: &'static str,
    /// What its one argument names.
    pub argument: &'static str,
    /// The caller must have the right to call this. The store makes the call with its own credential, so nobody else
    /// would check.
    pub stands_for: Signature,
    pub run: Body,
}

/// It is given the caller and the argument.
type Body = for<'a> fn(&'a Arc<Cluster>, Credential, &'a str) -> BoxFuture<'a, Result<()>>;

impl Catalog {
    /// The application's stored tables, and the views of the database's own state.
    pub fn new(application: &Application) -> Catalog {
        let stored = application.catalog().into_iter().map(stored::view_of);
        let views: Vec<_> = BUILT_IN.into_iter().chain(stored).collect();
        let shapes = views.iter().map(|view| view.shape).collect();
        Catalog { views, shapes, own_views: 0, questions: BTreeMap::new(), procedures: Vec::new() }
            .question::<replicas::TheMap>()
            .question::<holders::AllHolders>()
            .question::<holders::HoldingCounts>()
    }

    pub fn view(mut self, view: &'static View) -> Catalog {
        let Shape { schema, name, .. } = view.shape;
        assert!(self.find(schema, name).is_none(), "two views are named {name}");
        self.views.insert(self.own_views, view);
        self.shapes.insert(self.own_views, view.shape);
        self.own_views += 1;
        self
    }

    /// Lets views ask a question.
    pub fn question<Q: LongQuestion>(mut self) -> Catalog {
        let answerer: Answerer = |encoded, snapshot, allowance| {
            let question: Q = codec::decode(encoded).map_err(Error::execution)?;
            Ok(codec::encode(&question.answer_within(snapshot, allowance)?))
        };
        assert!(self.questions.insert(Q::NAME, answerer).is_none(), "two questions are named {}", Q::NAME);
        self
    }

    pub fn procedure(mut self, procedure: Procedure) -> Catalog {
        self.procedures.push(procedure);
        self
    }

    /// Describes every table of one schema, in Markdown.
    pub fn reference(&self, schema: &str) -> String {
        self.shapes.iter().filter(|shape| shape.schema == schema).map(columns::describe).collect()
    }

    pub fn shapes(&self) -> &[Shape] {
        &self.shapes
    }

    pub(crate) fn views(&self) -> &[&'static View] {
        &self.views
    }

    pub(crate) fn procedures(&self) -> &[Procedure] {
        &self.procedures
    }

    pub(crate) fn find(&self, schema: &str, name: &str) -> Option<&'static View> {
        self.views.iter().copied().find(|view| view.shape.schema == schema && view.shape.name == name)
    }

    pub(crate) fn answer(
        &self,
        Asked { name, encoded }: &Asked,
        snapshot: &Database,
        allowance: &Allowance,
    ) -> Result<Bytes> {
        let unlisted = || Error::execution(format!("this store's catalog does not list the question {name}"));
        self.questions.get(name.as_str()).ok_or_else(unlisted)?(encoded, snapshot, allowance)
    }
}
