//! Questions: what a view must learn from some partitions' snapshots before it can scan others.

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

/// A question as it travels.
#[derive(Serialize, Deserialize)]
pub struct Asked {
    pub name: Name,
    pub encoded: Bytes,
}

impl Asked {
    pub fn new<Q: Question>(question: &Q) -> Asked {
        Asked { name: Name::new_static(Q::NAME), encoded: codec::encode(question) }
    }
}
