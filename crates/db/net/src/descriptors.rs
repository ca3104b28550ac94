//! Sharing out the process's file descriptors.

/// So many eighths of the files that this process may have open, but no more than `most`. Sockets must
/// never leave a store unable to open its own files.
pub(crate) fn share_of_files(eighths: usize, most: usize) -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(most, |files| (files as usize / 8 * eighths).clamp(1, most))
}
