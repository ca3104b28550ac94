//! Paths of any length, in memory that grows only with their number.
//!
//! Moves can nest directories without end, and the paths of such a chain grow with the square of its depth. So the start
//! of a long path is kept once, as a *stem*, and all paths below it refer to that. They are written out a batch at a time.

use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::iter;
use tablestack_protocol::limits::MAX_PATH_BYTES;

/// Below a stem, a directory becomes the next stem once it has added this much.
const STEM_BYTES: usize = 256;

/// A path has no `/` at its end, so the root's is empty.
#[derive(Clone, Serialize, Deserialize)]
pub struct Path {
    /// The position of its start among the [`Stems`], and the length of that start.
    stem: Option<(usize, usize)>,
    /// It is not built if the query has no use for it.
    rest: Option<String>,
}

/// Those of one scan. Unless moves have made some path longer than a new one may be, there are none.
#[derive(Default, Serialize, Deserialize)]
pub struct Stems(Vec<Path>);

impl Path {
    pub fn new(text: Option<&str>) -> Path {
        Path { stem: None, rest: text.map(String::from) }
    }

    pub fn join(&self, name: &str) -> Path {
        Path { stem: self.stem, rest: self.rest.as_deref().map(|rest| [rest, "/", name].concat()) }
    }

    /// Without its stem.
    pub fn own_bytes(&self) -> usize {
        self.rest.as_ref().map_or(0, String::len)
    }

    pub fn stem_bytes(&self) -> usize {
        self.stem.map_or(0, |(_, bytes)| bytes)
    }

    pub fn text<'a>(&'a self, stems: &'a Stems) -> Option<Cow<'a, str>> {
        if self.stem.is_none() {
            return self.rest.as_deref().map(Cow::from);
        }
        let upwards = iter::successors(Some(self), |path| stems.0.get(path.stem?.0));
        let parts = Vec::from_iter(upwards.filter_map(|path| path.rest.as_deref()));
        Some(parts.into_iter().rev().collect())
    }

    /// The text of a name in this directory.
    pub fn text_with(&self, name: &str, stems: &Stems) -> Option<String> {
        Some([&self.text(stems)?, "/", name].concat())
    }
}

impl Stems {
    /// Makes a directory's path a stem, if it is too long to be repeated in all that lies below.
    pub fn shorten(&mut self, path: &mut Path) {
        if path.own_bytes() > if path.stem.is_some() { STEM_BYTES } else { MAX_PATH_BYTES } {
            let stem = Some((self.0.len(), path.stem_bytes() + path.own_bytes()));
            self.0.push(std::mem::replace(path, Path { stem, rest: Some(String::new()) }));
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Path::own_bytes).sum()
    }
}
