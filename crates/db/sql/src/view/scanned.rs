//! Views whose rows are read where they are. The type of what they give to partitions ends here.

use super::keys::Keys;
use super::shape::Batches;
use super::source::Source;
use super::wanted::{Piece, Wanted};
use crate::error::{Error, Result};
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use tablestack_engine::Database;
use tablestack_tables::View;
use tablestack_wire::codec;

pub trait Scanner: Sync {
    /// Runs on the coordinator. What each piece is given is encoded.
    fn plan<'a>(&'a self, wanted: &'a Wanted) -> BoxFuture<'a, Result<Vec<Piece<Bytes>>>>;

    /// Runs on the store that holds one piece's snapshot.
    fn open(&'static self, opening: Opening) -> Result<Box<dyn Reader>>;
}

/// What a store knows of its piece of a scan.
pub struct Opening {
    pub snapshot: Arc<Database>,
    pub columns: Vec<usize>,
    pub keys: Keys,
    pub given: Bytes,
}

/// One piece of a scan. It begins with the whole snapshot as its portion.
pub trait Reader: Send + Sync {
    /// Whether it reads so much that it must go [in portions](tablestack_tables::Portion).
    fn is_long(&self) -> bool;

    fn turn_to(&mut self, view: View<Database>);

    /// Up to `limit` rows of its portion.
    fn batches(&self, limit: usize) -> Batches<'_>;
}

/// The functions of a declared view that gives each partition a `G`.
pub struct Scanned<G> {
    pub plan: Plan<G>,
    pub is_long: fn(&Source<G>) -> bool,
    pub scan: for<'a> fn(&'a Source<G>, &'a [usize], usize) -> Batches<'a>,
}

type Plan<G> = fn(&Wanted) -> BoxFuture<'_, Result<Vec<Piece<G>>>>;

struct Opened<G: 'static> {
    view: &'static Scanned<G>,
    source: Source<G>,
    columns: Vec<usize>,
}

impl<G: Serialize + DeserializeOwned + Send + Sync + 'static> Scanner for Scanned<G> {
    fn plan<'a>(&'a self, wanted: &'a Wanted) -> BoxFuture<'a, Result<Vec<Piece<Bytes>>>> {
        Box::pin(async move { Ok(encode((self.plan)(wanted).await?)) })
    }

    fn open(&'static self, Opening { snapshot, columns, keys, given }: Opening) -> Result<Box<dyn Reader>> {
        let given = codec::decode(&given).map_err(Error::execution)?;
        let source = Source::new(View::whole(snapshot), keys, given);
        Ok(Box::new(Opened { view: self, source, columns }))
    }
}

/// Neighbours that are given the same share its encoding.
fn encode<G: Serialize>(pieces: Vec<Piece<G>>) -> Vec<Piece<Bytes>> {
    let mut encoded = Vec::new();
    for alike in pieces.chunk_by(|one, other| Arc::ptr_eq(&one.given, &other.given)) {
        let given = Arc::new(codec::encode(&*alike[0].given));
        let share =
            |&Piece { partition, size, .. }: &Piece<G>| Piece { partition, given: given.clone(), size };
        encoded.extend(alike.iter().map(share));
    }
    encoded
}

impl<G: Send + Sync> Reader for Opened<G> {
    fn is_long(&self) -> bool {
        (self.view.is_long)(&self.source)
    }

    fn turn_to(&mut self, view: View<Database>) {
        self.source.turn_to(view);
    }

    fn batches(&self, limit: usize) -> Batches<'_> {
        (self.view.scan)(&self.source, &self.columns, limit)
    }
}
