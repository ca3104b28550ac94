//! The files that a task has read and written, and how a record packs them.

use serde::{Deserialize, Serialize};
use std::fmt;
use tablestack_protocol::codec::Encoded;
use tablestack_protocol::ids::stable_hash;
use tablestack_protocol::{Inode, Name};

/// A record's list is cut into sheets of about this size, so that no row is large.
const SHEET_BYTES: usize = 16 << 10;
/// About what an access takes, beside its path.
const ACCESS_BYTES: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Access {
    pub wrote: bool,
    /// The file's path at the time, or an outside object's URL.
    pub path: String,
    pub version: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Version {
    File(Inode),
    /// An outside object's URL, `#`, and the version that its store gave. Two objects may have one ETag.
    Outside(Name),
}

impl Version {
    pub fn outside(url: &str, version: &str) -> Version {
        Version::Outside([url, "#", version].concat().into())
    }

    /// Undoes `to_string`.
    pub fn parse(text: &str) -> Version {
        text.parse().map_or_else(|_| Version::Outside(text.into()), |inode| Version::File(Inode(inode)))
    }

    pub fn url(&self) -> Option<&str> {
        if let Version::Outside(text) = self { text.rsplit_once('#').map(|(url, _)| url) } else { None }
    }

    /// For a file on a shared disk: its inode, size and time, which are the same under each of its URLs.
    pub fn on_disk(&self) -> Option<&str> {
        let Version::Outside(text) = self else { return None };
        text.strip_prefix("file://")?.rsplit_once('#').map(|(_, version)| version)
    }

    /// The version by which readers and writers are joined. That of a file on a shared disk is its inode, its size, and the
    /// times of its last write and its last change of status. `chmod` or a hard link changes the last, and no byte.
    #[must_use]
    pub fn without_status(self) -> Version {
        let Version::Outside(text) = &self else { return self };
        let words = text.rsplit_once('#').map_or(0, |(_, version)| version.split(' ').count());
        let kept = text.rsplit_once(' ').filter(|_| words == 4 && text.starts_with("file://"));
        kept.map(|(kept, _)| Version::Outside(kept.into())).unwrap_or(self)
    }

    /// The key of an outside version in the index of those.
    pub(crate) fn own_hash(&self) -> Option<u64> {
        if let Version::Outside(text) = self.clone().without_status() {
            Some(stable_hash(&text))
        } else {
            None
        }
    }

    /// The key of an outside object in the index of URLs. All versions of a URL have the same.
    pub(crate) fn hash_of(text: &str) -> u64 {
        stable_hash(text.rsplit_once('#').map_or(text, |(url, _)| url))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Version::File(inode) => inode.0.fmt(f),
            Version::Outside(text) => text.fmt(f),
        }
    }
}

/// Each path is stored as the length of the start that it shares with the one before, and the rest.
pub(crate) type Sheet = Encoded<Vec<(usize, Access)>>;

pub(crate) fn pack(accesses: Vec<Access>) -> Vec<Sheet> {
    let (mut sheets, mut sheet, mut bytes) = (Vec::new(), Vec::with_capacity(accesses.len().min(64)), 0);
    let mut before = String::new();
    for Access { wrote, path, version } in accesses {
        let alike = path.bytes().zip(before.bytes()).take_while(|(one, other)| one == other).count();
        let shared = path.floor_char_boundary(alike);
        let outside_bytes = if let Version::Outside(text) = &version { text.len() } else { 0 };
        bytes += ACCESS_BYTES + path.len() - shared + outside_bytes;
        sheet.push((shared, Access { wrote, path: path[shared..].into(), version }));
        before = path;
        if bytes >= SHEET_BYTES {
            sheets.push(Encoded::new(&std::mem::take(&mut sheet)));
            (bytes, before) = (0, String::new());
        }
    }
    sheets.extend((!sheet.is_empty()).then(|| Encoded::new(&sheet)));
    sheets
}

pub(crate) fn unpack(sheet: &Sheet) -> impl Iterator<Item = Access> + use<> {
    sheet.decode().unwrap_or_default().into_iter().scan(String::new(), |before, (shared, access)| {
        before.truncate(before.floor_char_boundary(shared));
        before.push_str(&access.path);
        Some(Access { path: before.clone(), ..access })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_any_length_is_unpacked_as_it_was() {
        let access = |number: u64| Access {
            wrote: number > 4000,
            path: format!("/data/{}/{number}", ["é", "è"][number as usize % 2]),
            version: Version::File(Inode(number)),
        };
        let accesses = Vec::from_iter((0..5000).map(access));
        let sheets = pack(accesses.clone());
        assert!(sheets.len() > 1 && sheets.iter().all(|sheet| sheet.bytes().len() < 2 * SHEET_BYTES));
        assert_eq!(Vec::from_iter(sheets.iter().flat_map(unpack)), accesses);
    }
}
