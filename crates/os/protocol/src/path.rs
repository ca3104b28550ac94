//! Absolute paths in the cluster's one namespace.

use crate::limits::{MAX_PART_BYTES, MAX_PATH_BYTES};
use serde::{Deserialize, Deserializer, Serialize, de};
use std::fmt;
use std::str::FromStr;

/// A valid path: `/`, or `/` before each of its parts. There are no links, so a path that is a prefix
/// of another names its ancestor.
///
/// The path of a new name has at most [`MAX_PATH_BYTES`], and so has any that is parsed. But a move cannot know what lies
/// below its directory, so what exists may have a path [of any length](Path::of_any_length).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Path(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPath {
    #[error("a path must start with /")]
    Relative,
    #[error("a path may have at most {MAX_PATH_BYTES} bytes")]
    TooLong,
    #[error("each part of a path must have 1 to {MAX_PART_BYTES} bytes")]
    PartLength,
    #[error("a path may not have . or .. as a part")]
    Dots,
    #[error("a path may not contain NUL")]
    Nul,
}

impl Path {
    pub fn root() -> Path {
        Path("/".into())
    }

    /// The path of something that exists.
    pub fn of_any_length(text: &str) -> Result<Path, BadPath> {
        Path::check_parts(text).map(|()| Path(text.into()))
    }

    pub fn check(text: &str) -> Result<(), BadPath> {
        if text.starts_with('/') && text.len() > MAX_PATH_BYTES {
            return Err(BadPath::TooLong);
        }
        Path::check_parts(text)
    }

    fn check_parts(text: &str) -> Result<(), BadPath> {
        let rest = text.strip_prefix('/').ok_or(BadPath::Relative)?;
        // Nearly every path is short and has none of these pairs, which one vectorized pass can tell.
        let pairs = text.bytes().zip(rest.bytes());
        let is_odd =
            |(before, byte): (u8, u8)| (byte == 0) | ((before == b'/') & ((byte == b'/') | (byte == b'.')));
        let is_plain = !pairs.fold(false, |odd, pair| odd | is_odd(pair)) && !rest.ends_with('/');
        if is_plain && rest.len() <= MAX_PART_BYTES {
            return Ok(());
        }
        if text.as_bytes().contains(&0) {
            return Err(BadPath::Nul);
        }
        rest.as_bytes().split(|&byte| byte == b'/').try_for_each(|part| match part {
            b"." | b".." => Err(BadPath::Dots),
            _ if part.is_empty() || part.len() > MAX_PART_BYTES => Err(BadPath::PartLength),
            _ => Ok(()),
        })
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn join(&self, name: &str) -> Result<Path, BadPath> {
        format!("{}/{name}", self.0.trim_end_matches('/')).try_into()
    }

    /// Whether `other` is this path or lies below it.
    pub fn contains(&self, other: &Path) -> bool {
        let rest = other.0.strip_prefix(self.0.trim_end_matches('/'));
        rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

/// Decodes a field that holds the path of something that exists.
pub fn any_length<'a, D: Deserializer<'a>>(from: D) -> Result<Path, D::Error> {
    let text = String::deserialize(from)?;
    Path::check_parts(&text).map_err(de::Error::custom)?;
    Ok(Path(text))
}

/// The parent (empty for a child of the root) and last part of a path. The root has neither.
#[inline]
pub fn split(path: &str) -> Option<(&str, &str)> {
    // On strings this short, a plain loop is several times faster than `rsplit_once`.
    let slash = path.bytes().rposition(|byte| byte == b'/')?;
    Some((&path[..slash], &path[slash + 1..])).filter(|(_, name)| !name.is_empty())
}

/// Like `split('/')`, which is several times slower on parts this short.
#[inline]
pub fn parts(text: &str) -> impl Iterator<Item = &str> {
    let mut rest = Some(text);
    std::iter::from_fn(move || {
        let whole = rest?;
        let end = whole.bytes().position(|byte| byte == b'/').unwrap_or(whole.len());
        rest = whole.get(end + 1..);
        Some(&whole[..end])
    })
}

/// A directory and all those above it, nearest first. The last is the root, which is empty.
#[inline]
pub fn ancestors(directory: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(directory), |ancestor| Some(split(ancestor)?.0))
}

/// The deepest directory that has all these paths under it, which is empty if that is the root.
pub fn common_directory<'a>(mut paths: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let first = split(paths.next()?)?.0;
    paths.try_fold(first, |common, path| {
        ancestors(common)
            .find(|ancestor| path.strip_prefix(ancestor).is_some_and(|rest| rest.starts_with('/')))
    })
}

impl TryFrom<String> for Path {
    type Error = BadPath;

    fn try_from(text: String) -> Result<Path, BadPath> {
        Path::check(&text).map(|()| Path(text))
    }
}

impl FromStr for Path {
    type Err = BadPath;

    fn from_str(text: &str) -> Result<Path, BadPath> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A list of paths in one allocation, each followed by NUL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Paths(Box<str>);

/// A query sees a list.
impl Serialize for Paths {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            to.collect_seq(self.iter())
        } else {
            to.serialize_newtype_struct("Paths", &self.0)
        }
    }
}

impl Paths {
    /// Allocates once, where collecting must guess at the size.
    pub fn of<'a>(paths: impl Iterator<Item = &'a str> + Clone) -> Paths {
        let mut text = String::with_capacity(paths.clone().map(|path| path.len() + 1).sum());
        for path in paths {
            text.push_str(path);
            text.push('\0');
        }
        Paths(text.into())
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &str> {
        // This takes a third of the instructions of `split_terminator`.
        let mut rest = &*self.0;
        std::iter::from_fn(move || {
            let whole = Some(rest).filter(|rest| !rest.is_empty())?;
            let end = memchr::memchr(0, whole.as_bytes()).unwrap_or(whole.len());
            rest = whole.get(end + 1..).unwrap_or_default();
            Some(&whole[..end])
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl<'a> FromIterator<&'a str> for Paths {
    fn from_iter<I: IntoIterator<Item = &'a str>>(paths: I) -> Paths {
        Paths(paths.into_iter().flat_map(|path| [path, "\0"]).collect::<String>().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bad_paths_are_told_apart() {
        assert_eq!(Path::check("a/b"), Err(BadPath::Relative));
        assert_eq!(Path::check("/a//b"), Err(BadPath::PartLength));
        assert_eq!(Path::check("/a/"), Err(BadPath::PartLength));
        assert_eq!(Path::check("/a/../b"), Err(BadPath::Dots));
        assert_eq!(Path::check("/a\0"), Err(BadPath::Nul));
        assert_eq!(Path::check(&"/abc".repeat(1025)), Err(BadPath::TooLong));
        assert_eq!(Path::check("/"), Ok(()));
    }

    #[test]
    fn a_common_directory_is_made_of_whole_parts() {
        let common = |paths: &[&'static str]| common_directory(paths.iter().copied());
        assert_eq!(common(&["/a/b/c/d", "/a/b/e", "/a/b/c/f"]), Some("/a/b"));
        assert_eq!(common(&["/a/b/c", "/a/bb/c"]), Some("/a"));
        assert_eq!((common(&["/a/b", "/c"]), common(&[])), (Some(""), None));
    }

    #[test]
    fn a_path_contains_whole_parts_only() {
        let path = |text: &str| text.parse::<Path>().unwrap();
        assert!(path("/a").contains(&path("/a/b")) && path("/a").contains(&path("/a")));
        assert!(path("/").contains(&path("/a")));
        assert!(!path("/a").contains(&path("/ab")));
    }
}
