//! What a worker and a mount on its machine say, so that no attempt is done without its saves.
//!
//! The worker listens on an abstract socket for each keeper. A mount connects before it lets a process under that keeper
//! open a file for writing. At an attempt's end the worker sends each such mount one byte, and gets one back.

use std::ffi::CStr;
use std::{fs, io};

/// The name of the process above a task's own. A mount knows a task by it.
pub const KEEPER_NAME: &CStr = c"task-keeper";
const SOCKET_PREFIX: &str = "tablestack-keeper-";

/// Asks the mount to save all that was written under the keeper.
pub const SETTLE: u8 = b'?';
/// The same, once no process is left there.
pub const SETTLE_LAST: u8 = b'.';

/// All is saved, and the mount hangs up.
pub const SAVED: u8 = b'y';
/// All is saved, but a file is still open, so the mount must be asked after the next attempt too.
pub const SAVED_SO_FAR: u8 = b'o';
/// The cluster has refused a save, and the mount hangs up.
pub const REFUSED: u8 = b'n';

/// The name of a keeper's socket. It is the same inside the worker's container and outside.
pub fn socket_of(keeper: u32) -> io::Result<String> {
    let stat = fs::read_to_string(format!("/proc/{keeper}/stat"))?;
    let started = stat.rsplit(") ").next().and_then(|fields| fields.split(' ').nth(19));
    let started = started.ok_or(io::ErrorKind::InvalidData)?;
    let status = fs::read_to_string(format!("/proc/{keeper}/status"))?;
    let innermost =
        status.lines().find_map(|line| line.strip_prefix("NSpid:")?.rsplit('\t').next()?.parse().ok());
    Ok(format!("{SOCKET_PREFIX}{}-{started}", innermost.unwrap_or(keeper)))
}

/// Finds the socket of a keeper that `/proc` hides, among the sockets that the process `beside` can reach.
/// The keeper has one of `numbers` in its own PID namespace.
pub fn socket_of_hidden(numbers: [u32; 2], beside: u32) -> io::Result<Option<String>> {
    find_socket(numbers, || fs::read(format!("/proc/{beside}/net/unix")))
}

/// Linux's list can skip a socket while others come and go, so one miss proves nothing.
fn find_socket(
    numbers: [u32; 2],
    mut list: impl FnMut() -> io::Result<Vec<u8>>,
) -> io::Result<Option<String>> {
    let prefixes = numbers.map(|number| format!("{SOCKET_PREFIX}{number}-"));
    for _ in 0..3 {
        let sockets = list()?;
        let sockets = String::from_utf8_lossy(&sockets);
        let mut names = sockets.lines().filter_map(|line| Some(line.split_once(" @")?.1));
        if let Some(name) = names.find(|name| prefixes.iter().any(|prefix| name.starts_with(prefix))) {
            return Ok(Some(name.into()));
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_is_found_though_a_listing_skips_it() {
        let name = format!("{SOCKET_PREFIX}7-123");
        let mut listings = [String::new(), format!("0: 2 0 1 @{name}\n")].into_iter();
        assert_eq!(find_socket([7, 8], || Ok(listings.next().unwrap().into())).unwrap(), Some(name));
    }
}
