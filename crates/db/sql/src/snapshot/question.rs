//! Questions: what a view must learn from some partitions' snapshots before it can scan others.

use super::allowance::Allowance;
use crate::error::Result;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tablestack_engine::Database;
use tablestack_wire::{Name, codec};

/// It is answered on the store that holds the snapshot, whose [catalog](crate::Catalog::question) must list it.
pub trait Question: Serialize + DeserializeOwned + Send {
    /// Tells it from the catalog's other questions.
    const NAME: &'static str;
    type Answer: Serialize + DeserializeOwned + Send;

    fn answer(self, snapshot: &Database) -> Self::Answer;
}

/// A [`Question`] that may read all of a table, and whose answer may be too large to make.
pub trait LongQuestion: Serialize + DeserializeOwned + Send {
    const NAME: &'static str;
    type Answer: Serialize + DeserializeOwned + Send;

    fn answer_within(self, snapshot: &Database, allowance: &Allowance) -> Result<Self::Answer>;
}

impl<Q: Question> LongQuestion for Q {
    const NAME: &'static str = <Q as Question>::NAME;
    type Answer = <Q as Question>::Answer;

    fn answer_within(self, snapshot: &Database, _: &Allowance) -> Result<<Q as Question>::Answer> {
        Ok(self.answer(snapshot))
    }
}

/// A question as it travels.
#[derive(Serialize, Deserialize)]
pub struct Asked {
    pub name: Name,
    pub encoded: Bytes,
}

impl Asked {
    pub fn new<Q: LongQuestion>(question: &Q) -> Asked {
        Asked { name: Name::new_static(Q::NAME), encoded: codec::encode(question) }
    }
}
