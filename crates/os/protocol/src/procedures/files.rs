use super::FILES;
use crate::content::NewContent;
use crate::cost::{BYTE_WEIGHT, Class, ROW_WEIGHT, Tally};
use crate::files::{DateDirectory, DirectoryTimes, FileOp, GetDirectoryTimes, List, Listing, Node, Transact};
use crate::procedure::{Call, Read};
use crate::roles::Right;
use crate::tickets::{Gives, Reach, Reaches};
use crate::{Inode, Name, Path, Refusal, limits, path};

tablestack_wire::procedures! {
    service FILES;
    0: Transact -> Vec<Option<Node>>, needs Write to "write files";
    1: List -> Listing, needs Read to "read files";
    8: DateDirectory -> DirectoryTimes, needs Write to "write files";
    9: GetDirectoryTimes -> Option<DirectoryTimes>, needs Read to "read files";
}

/// Clients remove up to so many names at a time.
const FEW_STEPS: usize = 1024;

impl Call for Transact {
    /// A path is looked up by a call, since its names may have to be borrowed. Anybody may do that.
    const LOOKUP_RIGHT: Right = Right::Read;
    const PARKS: bool = true;

    fn reach(&self, reach: Reaches) {
        let mut is_in_root = false;
        for op in &self.ops {
            op.reach(NewContent::size, reach);
            op.content().into_iter().for_each(|content| content.reach(reach));
            match op {
                FileOp::InDirectory(directory) => is_in_root = *directory == Inode::ROOT,
                _ if is_in_root => op
                    .paths()
                    .filter_map(|it| path::split(it.as_str()))
                    .for_each(|it| reach(Reach::Path(it.1))),
                _ => {}
            }
        }
    }

    fn hand_out(nodes: &Vec<Option<Node>>, give: Gives) {
        nodes.iter().flatten().for_each(|node| node.hand_out("", give));
    }

    /// A transaction that makes no names is vital if it has few rows or few steps, however deep their paths. A longer one
    /// keeps its loans for a while.
    fn class(&self) -> Class {
        let is_short = || self.ops.len() <= FEW_STEPS || rows_of_ops(&self.ops) <= limits::PAGE_ROWS;
        if self.ops.iter().all(FileOp::only_looks) {
            Class::Lookup
        } else if !self.ops.iter().any(FileOp::makes_names) && is_short() {
            Class::Vital
        } else {
            Class::Growth
        }
    }

    fn tally(&self) -> Result<Tally, Refusal> {
        self.ops.iter().try_for_each(FileOp::check)?;
        limits::LOOKUPS.check(self.ops.iter().filter(|op| op.answers()).count())?;
        Ok(Tally::rows(rows_of_ops(&self.ops)))
    }
}

impl Call for DateDirectory {
    fn reach(&self, reach: Reaches) {
        self.directory.reach(reach);
    }
}

impl Read for GetDirectoryTimes {
    fn reach(&self, reach: Reaches) {
        self.directory.reach(reach);
    }
}

impl Read for List {
    fn reach(&self, reach: Reaches) {
        self.directory.reach(reach);
    }

    fn hand_out(listing: &Listing, give: Gives) {
        listing.names.iter().for_each(|(name, node)| node.iter().for_each(|node| node.hand_out(name, give)));
    }

    fn weigh(&self) -> Result<usize, Refusal> {
        limits::PATH_PART.check(self.after.as_ref().map_or(0, Name::len))?;
        Ok(0)
    }
}

/// What these steps weigh while they wait for names.
pub fn weight_of_ops<C>(ops: &[FileOp<C>]) -> usize {
    let bytes = ops.iter().map(|op| match op {
        FileOp::Peek { name, .. } => name.len(),
        FileOp::Sign { path, appends: Some(it), .. } => path.as_str().len() + size_of_val(&it.signatures[..]),
        FileOp::MakeSpecial { path, special } => path.as_str().len() + special.target().map_or(0, str::len),
        _ => op.paths().map(|path| path.as_str().len()).sum(),
    });
    bytes.sum::<usize>() * BYTE_WEIGHT + rows_of_ops(ops) * ROW_WEIGHT
}

/// The most names that these steps can make or borrow.
pub fn rows_of_ops<C>(ops: &[FileOp<C>]) -> usize {
    let peeks = ops.iter().filter(|op| matches!(op, FileOp::Peek { .. })).count();
    peeks + rows_of_paths(ops.iter().flat_map(FileOp::paths))
}

/// Counts one row for each part of each path, except the directories that a path shares with the one before it.
pub fn rows_of_paths<'a>(paths: impl IntoIterator<Item = &'a Path>) -> usize {
    let mut names = 0;
    directories_of_paths(paths.into_iter().map(Path::as_str).inspect(|_| names += 1)) + names
}

/// Counts only those directories.
pub fn directories_of_paths<'a>(paths: impl Iterator<Item = &'a str>) -> usize {
    let (mut before, mut directories) = (&b""[..], 0);
    for path in paths.map(str::as_bytes) {
        let shared = path.iter().zip(before).take_while(|(ours, theirs)| ours == theirs).count();
        directories += path.iter().skip(shared.max(1)).filter(|&&byte| byte == b'/').count();
        before = path;
    }
    directories
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_counts_the_parts_that_the_one_before_has_not_made() {
        let rows = |paths: &[&str]| {
            let make = |path: &&str| FileOp::MakeDirectory { path: path.parse().unwrap(), existing_ok: true };
            rows_of_ops::<()>(&paths.iter().map(make).collect::<Vec<_>>())
        };
        assert_eq!(rows(&["/a/b/c"]), 3);
        assert_eq!(rows(&["/a/b/c", "/a/b/d", "/a/b/d"]), 5);
        assert_eq!(rows(&["/a/b/c", "/a/bb/c", "/z/b/c"]), 8);
    }
}
