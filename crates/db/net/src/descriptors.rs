//! Sharing out the process's file descriptors.
//!
//! Sockets must never leave a store unable to open its own files. So all shares together come to 12 sixteenths of
//! what it may have open. Its links to other stores count among its own files.

/// Each share, in sixteenths.
#[derive(Clone, Copy)]
pub(crate) struct Share(usize);

impl Share {
    /// For the strangers at each of three ports.
    pub const LOBBY: Share = Share(1);
    /// For the connections and tunnels of all credentials but the stores'.
    pub const CLIENTS: Share = Share(9);
    /// Of those, what any but an admin's may fill.
    pub const CLIENTS_BUT_ADMINS: Share = Share(8);
    /// Of those, what one worker's or admin's credential may have.
    pub const WORKER: Share = Share(7);
    /// Likewise for one submitter's.
    pub const SUBMITTER: Share = Share(4);
    /// Likewise for one observer's.
    pub const OBSERVER: Share = Share(2);
    /// Of those, what SQL sessions and their lines to the stores may have.
    pub const QUERIES: Share = Share(4);
    /// Of that, what any but an admin's may fill.
    pub const QUERIES_BUT_ADMINS: Share = Share(3);

    /// This share of the files that the process may have open, but no more than `most`.
    pub fn at_most(self, most: usize) -> usize {
        let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        files.map_or(most, |files| (files as usize / 16 * self.0).clamp(1, most))
    }
}

/// How many of its own files a store may keep open only to save opening them again.
pub fn most_kept_files() -> usize {
    Share(1).at_most(usize::MAX)
}

/// How many idle connections to holders a client may keep. Its program may have several clients, and files of its own.
pub fn most_kept_links() -> usize {
    Share(1).at_most(usize::MAX)
}
