//! Which of the idle processes that a program has left may only be waiting for their turn to write an output.
//!
//! No rule tells them all from daemons. But a subshell is a part of the program that has commands left to run, and a
//! process whose arguments name an output has been told of it. Neither counts if it is, or waits for, a server.

use crate::remains::{Process, descendants, living};
use nix::unistd::Pid;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

/// Each table of sockets in `/proc`, what its fourth column says of one that listens, and the column of the inode.
const LISTENERS: [(&str, &str, usize); 3] = [("tcp", "0A", 9), ("tcp6", "0A", 9), ("unix", "00010000", 6)];

#[derive(Default)]
pub struct Sleepers {
    has_subshell: bool,
    /// Those of all, without the programs' names. Each ends with a NUL.
    arguments: Vec<u8>,
}

impl Sleepers {
    pub fn find() -> Sleepers {
        let (keeper, processes) = (Pid::this(), living().collect::<Vec<Process>>());
        let mut sleepers = Sleepers::default();
        for orphan in processes.iter().filter(|process| process.parent == keeper) {
            let mut branch = descendants(orphan.id, &processes);
            branch.insert(orphan.id);
            if branch.iter().any(|&process| listens(process)) {
                continue;
            }
            // A daemon forks too, but then leaves the session.
            sleepers.has_subshell |= orphan.has_only_forked && orphan.session == keeper;
            for process in branch {
                let line = fs::read(format!("/proc/{process}/cmdline")).unwrap_or_default();
                sleepers.arguments.extend(line.into_iter().skip_while(|&byte| byte != 0));
            }
        }
        sleepers
    }

    pub fn may_write(&self, output: &Path) -> bool {
        self.has_subshell || output.file_name().is_some_and(|name| has_word(&self.arguments, name.as_bytes()))
    }
}

fn has_word(text: &[u8], word: &[u8]) -> bool {
    let is_border = |byte: &u8| byte.is_ascii() && !byte.is_ascii_alphanumeric() && !b"._-".contains(byte);
    text.windows(word.len() + 2).any(|window| {
        matches!(window, [before, middle @ .., after] if middle == word && is_border(before) && is_border(after))
    })
}

fn listens(process: Pid) -> bool {
    let links = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let files = links.filter_map(|link| fs::metadata(link.path()).ok());
    let sockets: Vec<_> =
        files.filter(|file| file.file_type().is_socket()).map(|socket| socket.ino().to_string()).collect();
    let has_listener = |(table, state, inode): (&str, &str, usize)| {
        let table = fs::read(format!("/proc/{process}/net/{table}")).unwrap_or_default();
        String::from_utf8_lossy(&table).lines().any(|row| {
            let column = |index| row.split_whitespace().nth(index);
            column(3) == Some(state) && sockets.iter().any(|socket| column(inode) == Some(socket))
        })
    };
    !sockets.is_empty() && LISTENERS.into_iter().any(has_listener)
}
