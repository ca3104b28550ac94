//! The times that mounts show for directories.
//!
//! To update a directory's row with each new name would add work to every task, and a spread directory has no one row.
//! So a mount lists the directory when a program asks for its time, and records a new time here if the names differ
//! from those last seen. All mounts then show the same time.

use crate::tables::Files;
use tablestack_engine::{Query, Run, System, Txn};
use tablestack_protocol::files::{DateDirectory, DirectoryTimes, FileMisuse, GetDirectoryTimes};
use tablestack_protocol::{Refusal, ensure};

impl Run<Files> for DateDirectory {
    fn run(self, files: &mut Files, txn: &mut Txn) -> Result<DirectoryTimes, Refusal> {
        let DateDirectory { directory, times, overrides } = self;
        ensure(directory.maker() == txn.here() && files.knows(directory), FileMisuse::NoSuchDirectory)?;
        let known = files.directory_times.get_or_insert_with(&directory, || times);
        if overrides || known.digest != times.digest {
            *known = times;
        }
        Ok(*known)
    }
}

impl Query<Files> for GetDirectoryTimes {
    fn answer(&self, files: &Files, _: &System) -> Result<Option<DirectoryTimes>, Refusal> {
        Ok(files.directory_times.get(&self.directory).copied())
    }
}
